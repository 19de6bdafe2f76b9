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
An offer says how many it stands for, and is made again after its release if that rose. Offering it at each rise broke the bound on a flood's offers. Offers are repeated freely, so the seal keeps a hash of each one's ID with its highest number, and any coordinator can go on from that.
A highest sequence number for each host was dropped, since offers are read by rank and not in order.

It costs pack format 6, about 11 bytes a trace, and a revision for a late trigger past the 32nd. Counting stops at 4,096 IDs or after revision 256, so that it cannot use up a trace's revisions, and a read then says that there may be more.
The tests are `a_revision_counts_each_trigger_that_it_has_no_room_to_list_once`, `counting_triggers_does_not_use_up_a_traces_revisions`, `triggers_that_a_host_has_no_room_to_keep_apart_are_offered_to_be_counted`
and `a_read_counts_the_triggers_and_says_when_there_may_be_more`. They replace two known issues' tests, which asked for longer lists.

Testers of the count found two faults. A trace from before it was called exact unless it listed 32, though older agents merged triggers unlisted. It now always says that there may be more, which the tests of stored packs check.

**A count that was too low, and called exact,** was the second. A release settled every offered trigger. The last offer of a flood, and a trigger that came while the seal was in flight, were then only in the coordinator's memory, and one that was killed left 34 of 200 counted.
Reading for the same mistake found two more. A full store, or a full coordinator, answered `Stored` for a trigger that no revision had. And the last revision of a trace that had reached a limit called its count exact.

A coordinator now names the triggers that the store has, in a `Covered` message before the release, and an agent drops no other. The rest count as merged and stay in its journal to be offered, so they also outlive its restart. A last revision stops the count.
The first version left them pending in the ledger too. Beside a store that stays full they would have had no outcome for as long.
A digest of the covered triggers would have fitted in the release, but would never match during a flood. A sum could let an old trigger stand in for a missing one.
It costs link version 9, pool format 15, one message of about 40 bytes for each origin of a revision, and a pin that stays while the store is too full for a late trigger's revision.
Tests: `a_trigger_is_offered_until_a_revision_has_counted_it`, `a_trigger_that_was_offered_too_late_for_a_seal_outlives_its_release`, `a_host_is_told_of_only_the_triggers_that_the_store_has`.

**Only 8 were listed** from a host whose room for pins was half taken. A review found that this had become a limit in the promises, with no fix. A host now keeps 32 apart while it has any room. One that finds none is counted with an earlier one, where it used to be refused.
The cost falls on a host where every trace has 32 triggers: the default pool then pins about 1,800 of them, not 4,400, by calculation. Folding triggers later, when the room is needed, was ruled out, since one that has been offered would count twice.
Test: `every_trigger_of_a_trace_is_offered_to_be_listed`.

**A refused trigger was in no revision's count,** though the ledger calls it merged once its trace is stored. The first plan was for the shard to note the refusal, and for reads to set `may_have_more_triggers` from that.
It was dropped before it was written: the field would change within one revision, whose body readers and our own checks take to be fixed. Keeping the pin of every refused trigger would keep the load that the refusal is there to shed.

So a host keeps its last 4,096 refused triggers in memory for a horizon, with no pin. It offers one again when the trace is asked for, which puts it in the revision that is being made anyway, or 10 s after each refusal if it knows the trace to be stored.
The first version revived it within 2 s and at every ask, and the existing test of late work showed the fault: the trigger's offer took the place of one that is never refused.
A trigger that is lost with its pool cannot be counted, so a revision with a `crashed` or `unreachable` gap now says that there may be more.
Tests: `a_refused_trigger_of_a_stored_trace_is_in_its_count` and the one after it.

**Afterwards.** A tester of the fixes found that a trigger which fired within 60 ms of its trace's release was merged on its host, and so never listed. A release now ends only the triggers that
have been offered. Test: `a_trigger_that_fires_just_before_its_traces_release_is_still_offered`.
