# Complete points miscounted a stock fleet's requests

**Found by** a tester, with no fault, in three ways.

| A `complete` point showed | Cause | Fix |
| --- | --- | --- |
| 0 of 600 requests, where a framework's server span lies under an HTTP library's, or `process` under `receive` | The pair counted in the lower span's row, whose probes rightly found a request above it. | A request keeps its lowest span's name, and is placed by its topmost span. It moves to another row when that comes. |
| No failure in 150 requests, for 150 in 450, where browsers export too | A browser's call passed for one from inside the fleet, and its click for the request. | A device's call has a mark of its own, and is outside. A device's spans are no entries. |
| 601 requests for 101, after one report had called an entry 500 times | Only rows that had left as calls were ever amended. | A row that left as entries is amended too, by the host's own finding or by a false entry that any look finds. |

Counting the pair in the upper span's row was simpler. But that span is often named only `GET`, so every route would have lost its rates.

**Cost.** One more hash lookup for a stock request that is nested or is a consumer's. A point can still say `complete` until its amendment comes, up to 30 s after the span.

**Tests.** `crates/agent/src/core/tests/callees.rs`, `only_the_span_just_below_a_devices_call_enters_the_fleet` and `an_amendment_gives_an_earlier_slice_a_later_version_with_doubtful_entries`.
