# A rate limit made forwarding send one span at a time

**Found by** a tester who read the fix for [dropped spans](forwarding-dropped-spans.md).

**How it showed.** Against a backend that limits requests a second, forwarding cut its batches down to single spans, and so fell further
behind the harder it tried. In the test, 8 batches became 23 requests.

**Cause.** A request was halved after three failures between which the backend took others. That was meant to single out a request
that can never pass, but under a rate limit every request looks so. Nothing paused after such a failure either, and every fresh
commit became one more small request in the outbox.

**Fix.** What tells a rate limit from a bad request is that requests which had failed are later taken as they are. Those give the rate
of passing failures, and a request is halved only when its own run of failures has a chance of under one in 1,000 at that rate.
A failure that is not the request's own pauses the shard. At most four
unsuspected requests wait, so the backlog stays in the store, and is read from there in full batches.

The first version let any such recovery wipe the evidence against every other request. A tester of forwarding broke that within
minutes: with 3% of passing 503s, a request that always got 500 was never halved, and four of them stopped a shard. No alert read the lag, either.

Comparing a request's size with the largest lately taken was considered. It says nothing when content is at fault, or when only small
traces come.

**Tests.** `a_limit_on_the_rate_of_requests_does_not_multiply_them`, `a_span_that_never_passes_is_found_among_passing_failures`, and the last case of `a_span_is_given_up_only_while_the_backend_takes_others`.

**Cost.** The more often good requests fail, the longer a bad one takes to be singled out, unless the answer blames the data.
