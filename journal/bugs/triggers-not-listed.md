# A trace lists too few of its triggers

**Found by** an independent check, once in 36,472 traces, and shown by a tester of reads and searches in five ways. The ledger
counts every one of these triggers.

**Fixed.** The coordinator took triggers of one host, class and instant for one, so of two failed spans in one export it listed
one. It now tells them apart by ID. A stored note has no ID, and stands for one trigger that matches it. The test is
`triggers_of_one_instant_are_each_listed_once`, in `crates/coordinator/tests/verdicts/headlines.rs`.

**Fixed later.** A trigger for a stored trace that brought no span and no higher class made no revision, and an agent that knew this did not offer it. Each trigger
that is not listed now makes a revision, also one that comes while a seal is in flight. A revision lists 32, so this cannot use up a trace's revisions. It costs a
read of the store and a small seal for each late trigger. The tests are the two that follow the first in `headlines.rs`.

**The count.** Two limits still left triggers out: a revision's 32, and a host's 8 while its room for pins is half taken, of which a read said nothing. Higher limits would only move them, so a revision now counts its triggers.
An offer says how many it stands for, and is made once more at its release if that rose. Offering it at each rise broke the bound on a flood's offers. Offers are repeated freely, so the seal keeps a hash of each one's ID with its highest number, and any coordinator can go on from that.
A highest sequence number for each host was dropped, since offers are read by rank and not in order.

It costs pack format 6, about 11 bytes a trace, and a revision for a late trigger past the 32nd. Counting stops at 4,096 IDs or after revision 256, so that it cannot use up a trace's revisions, and a read then says that there may be more.
The tests are `a_revision_counts_each_trigger_that_it_has_no_room_to_list_once`, `counting_triggers_does_not_use_up_a_traces_revisions`, `triggers_that_a_host_has_no_room_to_keep_apart_are_offered_to_be_counted`
and `a_read_counts_the_triggers_and_says_when_there_may_be_more`. They replace two known issues' tests, which asked for longer lists.

Testers of the count found two faults. A trace from before it was called exact unless it listed 32, though older agents merged triggers unlisted. It now always says that there may be more, which the tests of stored packs check.

**Still open** is the second. A release settles every offered trigger. The last offer of a flood, and a trigger that came while the seal was in flight, are then only in the coordinator's memory, and one that was killed left 34 of 200 counted.
A fix needs a release that says what the revision has counted, and a pending trigger that the ledger has already settled. It was not tried. The test is `known_issue_a_trigger_is_offered_until_a_revision_has_counted_it`.

**Afterwards.** A tester of the fixes found that a trigger which fired within 60 ms of its trace's release was merged on its host, and so never listed. A release now ends only the triggers that
have been offered. Test: `a_trigger_that_fires_just_before_its_traces_release_is_still_offered`.
