# A change of redaction rules still doubled a span

**Found by** a tester of the clients and a tester of the core, each on their own, after the fix for [one span read as two](one-span-read-as-two.md).

**How it showed.** Revision 1 was stored with a span's last attribute hidden. The rules then hid its status message instead, and revision 2 had the span twice.
With random changes of rules, 2 of 600 traces had a span too many.

**Cause.** A hidden value's place is the frame's hash so far. The status adds nothing to the frame, so its place equalled that of the attribute before it.
The two copies then had one mask and different values, which means two spans.

**Fix.** The status has a place of its own. No release has stored these identities, so nothing is migrated.

**Test.** `a_hidden_status_is_not_taken_for_a_hidden_last_attribute`.
