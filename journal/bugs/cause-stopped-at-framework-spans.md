# The cause stopped at Express's spans, and blamed Node's caller for a dead callee

**Found by** a tester of the clients, twice, with the stock instrumentations as they come.

**How it showed.** A query that failed an Express request gave the cause `GET /quote HTTP 500`; the same handler on `node:http` gave the query.
A call to a service that was down gave `gateway tcp.connect` or `gateway GET /:port`, so 60 of 60 causes were wrong and two outages could not be told apart.

**Causes.**
- Express puts three spans between a request and its work, and at most one of them fails. The rule that looks past such spans took only calls to other services.
- The connection's own span fails under the call, and the walk went down into it.
- Node rounds a span's start to the millisecond and adds the exact duration. The call ended 0.15 ms after its visit, so it was no part of it.

**Fix.** A visit with only a status code is also explained by a failure in its second half whose parent succeeded and took over half of the visit. Reductions keep the three longest such parents.
The walk stops at a call that names a missing callee if the next span is a step of connecting. A span that begins in a visit may end up to 1 ms after it.

**Wrong guesses.** Timing alone cannot do it: a cache that fails and is passed over just before the end looks the same as the query, and only the length of its parent differs.
Stopping at every unanswered call would blame the callee for a request that failed while it was being signed, so the steps of connecting are listed by name.

The first version let the new failures compete with calls to other services. A tester of that change showed a caught cache timeout, and a log sink that was down, taking the place of the callee that had failed the request.
Calls to other services now come first, as they did: `a_failure_beside_a_failed_callee_under_framework_spans_does_not_take_its_place`.

**Tests.** `a_query_or_a_handler_that_fails_under_framework_spans_is_the_cause` and `a_call_that_could_not_connect_names_its_callee`. Both failed without the fix.

**Cost.** Up to three more nodes in the digest of a piece that has a failure. Kinds that were stored under the old cause do not merge with the new ones.
