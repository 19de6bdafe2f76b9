# A message that a queue pushed with its trail failed unseen

**Found by** a tester of the clients.

**How it showed.** A queue delivered a message as an HTTP request with the message's own `tracestate`, and the handler answered 500. 0 of 25 were stored, over five languages.

**Cause.** A server span with a signed trail is an inner one, since its caller's failure should stand for it. But no caller waits for a message. The agent knew deliveries, but looked for them only as a flagged trace left.

**Fix.** The agent judges such a span like an entry's as it arrives. Doing it in each SDK would have taken five fixes, and none of them has the `[[push]]` tables. An inner span is not usually decoded, so the answer is kept for each template, and only spans that fail are each examined.

**Test.** `a_delivery_that_fails_fires_though_it_came_with_a_trail` failed without the fix.

**What is left.** Such a request fires no `still_open` or `cancelled`, since only its finished span shows it to be a delivery: `known_issue_a_delivery_that_hangs_fires_though_it_came_with_a_trail`. If one route takes both deliveries and plain calls, which only the user agent tells apart, a slow delivery may be missed.
