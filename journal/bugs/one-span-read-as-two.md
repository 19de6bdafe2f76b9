# One span was read, or counted, as two

**Found by** testers of reads, of agents and coordinators, and of the connectors. Fuzzing had found the repeated field before.

**How it showed.** In four ways: a key was added to `redact` between two revisions; a batch was resent to another agent, which added its own
`host.name`; a resend had its name, kind or status twice; and a resend with its own `host.name` read as two spans with a `span_count` of four.
A lead had the opposite: a later revision left out a span that had an earlier one's bytes and another resource.

**Cause.** There were two identities, and neither was the span's. Readers hashed the redacted bytes and the resource. Coordinators hashed the
redacted bytes, by host. The canonical form kept every repeat of a single field.

**Fix.** `backtrail_model::identity` has one rule for both. Intake keeps the last of a single field, and merges a message's parts.
A mark keeps its old hash and gains an identity, so the proofs of stored revisions are still read. A visit counts no more calls and replies
than it has numbers for, since redaction now changes a call's bytes too.

Two simpler identities were rejected. A hash of the original bytes lets whoever has the store's files test guesses at a hidden value. The span's
IDs, name and times alone would merge two spans that differ only in an attribute, and both are promised.

**Tests.** `a_change_of_rules_between_revisions_doubles_no_span`, `a_batch_that_is_sent_again_to_another_agent_is_read_and_counted_once`,
`the_same_bytes_from_another_service_are_another_span_in_a_later_revision_too`, `a_single_field_that_comes_twice_does_not_change_the_bytes`,
`copies_of_a_record_count_once_whether_or_not_their_revision_kept_identities`.

**Cost.** 17 more bytes for each OTLP span on a link and in a proof. A read hashes each attribute, not each span; that was not timed.
A copy with other bytes is still stored, and left out when it is read. A stored revision that had such a duplicate now reads without it, and keeps its `span_count`.
