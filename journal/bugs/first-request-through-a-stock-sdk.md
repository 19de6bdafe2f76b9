# The first request through a new stock SDK was `complete` without it

**Found by** a review of loosened tests, and shown by a tester of the clients.

**Cause.** Until its first export nothing on its host knows of the SDK. Its reply has no trail, like that of an outside API, so the roll call's "no" closed the call.

**Fix.** A call that has such a reply and no receiver holds the seal until `--export-delay` after the trace's last record, or until 5.4 s after the trigger. Only a roll call
after that counts. A stock SDK exports within 5 s by default, so its host then has the span.

**Tests.** `a_reply_with_no_trail_waits_for_the_first_export_of_a_new_stock_sdk`. The simulator's oracle now owes such a visit, and allows the wait.

**Not chosen.** A doubt on every such call would leave no trace with an outside API `complete`. Remembering which addresses have proved to be outside
would miss the usual case, a service that gets its SDK and keeps its address.

**What the fix broke.** A tester of these fixes found two things. Pins lasted 6 s, so a host with 2,000 such failures a second and a 16 MiB pool refused 23% of them. Where a host
has over about 250 traces a second at one coordinator, the seal then did not wait, and had an `unverified` gap that says so. And the only roll call that counted was the last,
which cannot wait out a stall, so the wait now ends 0.4 s before it.

**Cost.** A trace with a call to an outside API, or one that failed to connect, is sealed after 5.4 s instead of about 0.3 s, with three roll calls
instead of one. Its spans wait in the coordinator meanwhile. `--export-delay 0s` turns that off.

[The same SDK as a caller](new-stock-sdk-as-a-caller.md) was fixed later.

The simulator then showed such a call matched to a visit further down, since a stock SDK passes the trail on (seed 40001593). A trace with such a missing hop waits too.
