# The page looked live, and forgot refusals, while the store was in trouble

**Found by** a tester who used the page in a browser on the demo.

**How it showed.** With two of three store nodes stopped, the fleet view kept dead hosts up. With the page's own node paused, nothing changed for 36 s.
After that node restarted, the header showed no refusals.

**Cause.** A failed refresh added the error and left the last answer in place, undated. The only sign of a silent node was a request's 30 s timeout.
The header subtracted the first sample of the ledger's history from the last, and a node keeps that history in memory, so after a restart both held the same refusals.

**Fix.** The fleet view says when its data is from, and shows each host as `unknown`. A banner appears once the page has waited 4 s with no answer to any
request. One slow search does not raise it, since the header's requests are still answered. Refusals that are already in a young node's first sample are shown as refused before its time.

**Tests.** The three in `crates/api/web/test/outage.test.js`. Each failed on the old page.

**Cost.** For five minutes after a node starts, its header also shows refusals that may be days old.
