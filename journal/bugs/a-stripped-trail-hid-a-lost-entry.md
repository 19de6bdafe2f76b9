# A stripped trail hid a lost entry

**Found by** the tester of clients' histories.

**How it showed.** An entry's machine died with a request open, whose call had passed a proxy that drops `tracestate`. The callee fired nothing. Nor did one with a stock SDK.

**Cause.** A callee fired only for visits whose trail named the lost pool, although the entry's list of open requests names the trace by itself.

**Fix.** A listed request also fires on any host that has a stock SDK's span of it, or a visit with a parent and no trail.
One look at the pool missed the spans that were still running. So a host that is known to have a stock SDK looks every 2 s, for the 80 s in which it remembers the loss.

**What it broke.** A tester of the fix killed an entry's agent for 8 s, and 45 healthy requests were stored as errors. A call with no trail could fire, and could never show that its host was still serving.
Such a request now waits until the pool has been silent for 20 s, and fires as `slow`. It is therefore stored about 26 s after a death, and a longer outage of an agent stores its listed requests once.

**Still open.** A request that is too young for the list:

| History | What the callee sees |
| --- | --- |
| Host A calls it through the proxy, and dies 50 ms later. | A visit with an unknown parent, and A's loss |
| The live host B calls it through the proxy, and A dies. | The same |

To fire for both would flag a second of all such traffic in the fleet at each loss of any host.

**Tests.** `a_lost_entrys_listed_request_fires_once_though_its_stock_callee_exports_late`, `a_lost_entrys_listed_requests_fire_on_callees_that_got_no_trail_unless_it_is_soon_heard_again`, `known_issue_a_lost_entrys_young_request_fires_on_a_callee_that_got_no_trail`.

**Since then** a trace ID that is made in the fleet [names its entry](../what-a-lost-entry-can-show.md#calls-with-no-trail), and records are matched as they come. The wait of 20 s is gone, and only outside IDs stay open.
