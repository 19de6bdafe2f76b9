# The page said more than it knew

**Found by** a tester, in a browser. "No value stands out" was said against one span. A search of restarted hosts did not say that their history was gone. `utm_source` in a shared link gave an error. At 1280 px, selected values, a cause's last words and a refusal's reason were cut off, and these now wrap.

**Cause.** The first had no least sample. The second looked only at hosts that evict. The third went to the API as a filter.

**Fix.** Under ten healthy spans the page says that they are too few. The note on history covers hosts that have lost a pool. Known tracking parameters are dropped, and other unknown ones are still refused.

**Test.** `lifetime.test.js` and `breakdown.test.js`.
