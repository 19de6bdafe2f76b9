# The rates counted messages and late calls as requests, and missed others

**Found by** a tester of the answers, and two more cases by reading the plug-ins.

**How it showed.** 100 requests with three messages each read as 400, so 20% of failures read as 5%. A call after the response counted as a second request. A background task's failure, and a queue worker whose span has no kind, were not counted at all.
By reading: an HTTP request with an internal span was omitted, and a server span that outlasts the one around it, as in Next.js, counted twice.

**Cause.** The rates had a rule of their own, by the span's kind. The flag `ENTRY` also marks consumers, and a late failure is a visit of its own once the request's visit has ended.

**Fix.** `Role` in `crates/rules/src/request.rs` says once what a span is, and every span that the triggers judge is a request or a request's sequel. A message enters the fleet only if neither its parent's ID nor its trace's has the fleet's mark. A sequel is known by its local parent and the attributes that it copies from its request, so the plug-ins of 0.6.0 need no change.

**Rejected.** The marks could also decide for server spans. But then a fleet whose callers are all in another Backtrail fleet would count no request, so servers go by the trail's signature, as the triggers do.

**Cost.** Two hashes and a write to a table of 32 KiB for each request. Late work's spans are now decoded.

**Test.** `each_sort_of_failed_span_counts_as_what_it_is`, in which seven of thirteen cases failed, and `a_server_span_that_outlasts_the_one_around_it_is_the_same_request`.
