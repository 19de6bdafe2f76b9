# A damaged membership cut a sole survivor's log

**Found by** a tester of the store as a lead, which had been answered only by reading. Writing its test showed the bug.

**How it showed.** Two of three nodes were abandoned. The page that made the survivor its group's only voter was zeroed, and every trace after it read `maybe_lost`, with its record intact.

**Cause.** A log is cut at such damage if it has other replicas to get the rest from. That was judged by its newest intact membership, which still named three.

**Fix.** A node whose layout has every other member abandoned cuts nothing. The group is then founded anew once more, so its older traces warn of a loss.

**Test.** `a_sole_survivor_keeps_its_traces_when_the_entry_that_made_it_the_only_voter_is_damaged`.

## Open: damage among a lone node's last writes

A first version of that test crashed a lone node within a second of its writes, and they read `unknown`. A record that is not known to be committed may be torn, and then ends the log. The file that says what is committed is
written twice a second and not synced. Keeping whatever follows a bad record would turn each ordinary loss of power into a lost entry, with 503 for the shard's absent IDs for a retention. Telling the two apart needs each record to say
whether it began a sync, which changes the log's format, and was not tried. With replicas nothing is lost. The test is `known_issue_a_lone_node_keeps_what_follows_a_damaged_record_among_its_last_writes`.
