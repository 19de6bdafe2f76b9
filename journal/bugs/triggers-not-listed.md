# A trace lists too few of its triggers

**Found by** an independent check, once in 36,472 traces, and shown by a tester of reads and searches in five ways. The ledger
counts every one of these triggers.

**Fixed.** The coordinator took triggers of one host, class and instant for one, so of two failed spans in one export it listed
one. It now tells them apart by ID. A stored note has no ID, and stands for one trigger that matches it. The test is
`triggers_of_one_instant_are_each_listed_once`, in `crates/coordinator/tests/verdicts/headlines.rs`.

**Fixed later.** A trigger for a stored trace that brought no span and no higher class made no revision, and an agent that knew this did not offer it. Each trigger
that is not listed now makes a revision, also one that comes while a seal is in flight. A revision lists 32, so this cannot use up a trace's revisions. It costs a
read of the store and a small seal for each late trigger. The tests are the two that follow the first in `headlines.rs`.

**Still open,** each with a test that is expected to fail:

| what is left out | test |
| --- | --- |
| Triggers past a revision's 32nd. | `known_issue_a_revision_lists_all_of_forty_triggers` |
| Triggers past the eighth that is pending on a host whose room for pins is half taken. Each costs the room of a pin, which another trace needs more. With room, a host offers 32: `every_trigger_of_a_trace_is_offered_to_be_listed`. | `known_issue_a_host_that_is_short_of_pins_offers_every_trigger_of_a_trace` |

Higher limits would only move these. They need a count that agents send and that a seal stores, which changes the pack's format, and was not tried.
A read does say when the list is full (`a_full_list_of_triggers_says_that_there_may_be_more`).

**Afterwards.** A tester of the fixes found that a trigger which fired within 60 ms of its trace's release was merged on its host, and so never listed. A release now ends only the triggers that
have been offered. Test: `a_trigger_that_fires_just_before_its_traces_release_is_still_offered`.
