# A stock SDK's request counted once for each instrumentation

**Found by** a review of the rates, after messages were found to count again.

**How it showed.** In a test, seven requests counted as 13. An HTTP library and a framework may each give one request a server span.

**Cause.** Every server span of a stock SDK is taken for a request.

**Fix.** A server span whose flags say that its parent is local notes that parent in a small table. If the parent then comes as a server span too, it adds at most the request's failure. A tester of the answers then showed the same for a consumer's `process` span inside its `receive` span, so consumers follow that rule too.

**Still open.** Both consumer spans count under a plug-in, or where `receive` ends first. Leaving out the later span would there leave the fleet's sum, or the operation `process`, with no requests.

**Rejected.** Leaving out every server span with a local parent needs no table, but omits all requests of a server that runs inside a span such as `main`.

**Test.** `a_stock_request_that_several_instrumentations_give_a_server_span_counts_once` and `a_stock_span_that_receives_messages_adds_nothing_to_those_inside_it`.
