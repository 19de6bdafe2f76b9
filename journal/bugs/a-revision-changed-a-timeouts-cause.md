# A revision with the same spans changed a timeout's cause

**Found by** a tester of the operator's tools.

**How it showed.** In the demo, `routing` timed out on `depots`, and revision 1 said so. A bystander then lost its pool, and the revision that only added its gap blamed `routing`, under another kind. That was 7% to 67% of timeouts, in four runs of four.

**Cause.** A later revision starts from the digest that was stored, which is reduced once it has over 16 nodes. A call that was given up has not failed, and its callee takes up its own time, so no rule kept it.

**Fix.** A reduction keeps the three longest calls that have no reply, whether or not anything has failed yet.

**Test.** `a_stored_digest_keeps_the_call_that_a_timeout_gave_up` failed without the fix.

**Cost.** Up to three more nodes in a digest. A trace with three longer unanswered calls elsewhere can still lose this one.
