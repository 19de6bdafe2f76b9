# A call that was answered late was still `missing`

**Found by** a tester of reads and searches. A callee's host stood still for 40 s and then answered. Revision 2 was complete, and
its cause was that the callee was missing.

**Cause.** Revision 1's digest held the call. The next piece matched call and reply, dropped both and marked the span, but the
search for a missing callee did not read that mark.

**Fix.** One function gives a span's unanswered calls, and it reads the mark. A span is marked only when its piece has no open
call from it, so one answer does not hide another call's silence.

**Test.** `a_call_that_is_answered_after_a_revision_is_not_missing`, in `crates/digest/tests/digest/main.rs`.
