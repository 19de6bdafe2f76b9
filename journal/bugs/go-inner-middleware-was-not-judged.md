# A span that failed under gin fired nothing

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** otelgin can only lie inside `Handler`. Without a `traceparent`, its failed span fired nothing. With one, a healthy stream fired `still_open`.

**Cause.** One request had two server spans. The outer one was judged and saw the response, and the inner one had the route and the status. With a `traceparent` they were two entries.

**Fix.** Reading an open request's headers again now keeps its span as the parent, so there is one visit. The inner span passes its route and its failure outwards.
Only the first inner server span does so, or one with the same path, since a batch handler may route requests of its own and survive them.

**Wrong guess.** That an inner span with a route has `http.route`. otelhttp's only changed its name.

**Test.** `TestAMiddlewareInsideHandlerGivesTheRequestItsRouteAndItsFailure`.

## What the fix broke

Its tester found that the first inner server span failed the request whatever it was: a batch's first part, a primary before its fallback, or a library's span. 15 of 15 answers of 200 fired `failed`.
An inner span now stands for the request only if it is HTTP's, and its path ends the request's. Its 5xx is not passed on, since the outer span sees one that reaches the client.
The test is `TestARequestThatSurvivesAnInnerServerSpanHasNotFailed`.
