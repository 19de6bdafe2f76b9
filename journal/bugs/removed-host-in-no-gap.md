# A host that had left was in no gap of a request that nothing dates

**Found by** a review of the promises, which had gained a sentence for it. A scripted test showed it.

**How it showed.** A host served a part of a request and was removed. Over a minute later the rest arrived: a stock SDK's root whose export had been held up, or a message that had waited in its queue.
The trace lacked that part, and no gap named the host. It was never `complete`, since a stock SDK is always in doubt. A request that was merely long was not affected: a span's length counts towards its age.

**Cause.** To end [a needless gap](needless-gaps-and-wrong-reasons.md), a departure counted for only a minute unless a caller was known to be missing.

**Fix.** That exception is gone, from the proof and from the promise. A departure counts like any other loss.

**Not chosen.** Dating the request by the root's own timestamp would rest a verdict on the exporter's wall clock, and would not date a message.

**Test.** `a_host_that_was_removed_long_ago_is_listed_where_nothing_dates_the_request`. It replaces the test that required the exception.

**Cost.** For a week after a host has left, such traces have one more `unverified` gap. After ten minutes it names no host.
