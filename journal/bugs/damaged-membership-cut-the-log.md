# A damaged membership cut a sole survivor's log

**Found by** a tester of the store as a lead, which had been answered only by reading. Writing its test showed the bug.

**How it showed.** Two of three nodes were abandoned. The page that made the survivor its group's only voter was zeroed, and every trace after it read `maybe_lost`, with its record intact.

**Cause.** A log is cut at such damage if it has other replicas to get the rest from. That was judged by its newest intact membership, which still named three.

**Fix.** A node whose layout has every other member abandoned cuts nothing. The group is then founded anew once more, so its older traces warn of a loss.

**Test.** `a_sole_survivor_keeps_its_traces_when_the_entry_that_made_it_the_only_voter_is_damaged`.

A first version of that test showed [another bug](damage-taken-for-a-torn-write.md).
