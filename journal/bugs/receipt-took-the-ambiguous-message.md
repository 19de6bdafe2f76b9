# A database call made a delivered message `unanswered`

**Found by** a tester of the core, in a history with real SDKs. One span made a database call and sent two messages. One stock consumer joined the trace, and another linked to it. The trace was `partial` for good.

**Cause.** A consumer with no trail is matched by its parent alone, and went to the database call. That rightly marked one message as perhaps received. The link's receipt was then spent on that same message, which left the other as surely unanswered.

**Fix.** After the receipts, the marks pass to the span's calls that are still open.

**Test.** `a_receipt_for_the_message_that_may_have_had_a_consumer_leaves_that_doubt_to_another`, seen to fail first. It covers a receipt that names its message too.

**Later.** A tester of the fixes found the same with a call that had timed out. Its stock receiver went to the message, which a link then answered for too, and the call was `unanswered`.
Such a receipt now leaves the call in doubt: `a_receiver_that_was_given_to_a_receipted_message_may_be_the_unanswered_calls`, seen to fail first.
