# A trace lists too few of its triggers

**Found by** an independent check, once in 36,472 traces, and shown by a tester of reads and searches in five ways. The ledger
counts every one of these triggers.

**Fixed.** The coordinator took triggers of one host, class and instant for one, so of two failed spans in one export it listed
one. It now tells them apart by ID. A stored note has no ID, and stands for one trigger that matches it. The test is
`triggers_of_one_instant_are_each_listed_once`, in `crates/coordinator/tests/verdicts/headlines.rs`.

**Still open,** each with a test that is expected to fail:

| what is left out | test |
| --- | --- |
| A trigger for a stored trace that brings no span and no higher class. It makes no revision, and an agent that knows this does not offer it. | `known_issue_a_trigger_that_brings_no_span_and_no_higher_class_is_listed` |
| Triggers past a revision's 32nd. | `known_issue_a_revision_lists_all_of_forty_triggers` |
| Triggers past the eighth that is pending on one host. | `known_issue_every_trigger_of_a_trace_is_offered_to_be_listed` |

No fix for these was tried. A revision for each trigger would use up a trace's revisions, so they need a count that agents
send and that is stored beside the revisions.
