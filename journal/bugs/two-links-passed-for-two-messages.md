# Two links to one message passed for two messages

**Found by** reading, and listed as a limit in 0.6.0. An audit of those limits pointed out that the verdict need not guess.

**Symptom.** One span sent two messages, and a consumer linked twice to the first, with no trail. The trace was `complete` while the second was still queued.

**Cause.** A bare link holds only the trace and the span, which the span's messages share, so links were matched by count.

**Fix.** Bare links prove one of a span's messages. Each further message that they may stand for is `unverified`, and any beyond their number is `unanswered`.

**Cost.** A span that sends several messages is never `complete` if its consumers' links drop `tracestate`.

**Not changed.** Consumers that join the trace with no trail are still matched by count. Each is a visit in the trace, so the reader sees what was taken.

**Test.** `two_links_with_no_trail_do_not_prove_that_two_messages_arrived`.
