# A Rust request that passed two server layers became two traces

**Found by** a tester of the clients, with nested routers and with a batch handler that calls a router by `oneshot`. The entry's trace was `complete` with none of its work.

**Cause.** The layer began a visit from the headers alone, though a visit was current.

**Fix.** The layer looks at what is current.

| What is current | The request | Result |
| --- | --- | --- |
| a layer's request | has passed a layer, as a mark in its extensions shows | no second span. The outer span gets the route if it lacks one |
| a layer's request | has no `traceparent` | a child span |
| any other visit | has no `traceparent` | its own trace, and the current visit gets an unanswered call |
| nothing, as behind tower's `Buffer` | has passed a layer, and has no `traceparent` | its own trace, and it counts as [a call with no owner](../calls-with-no-owner.md) |
| any visit | has a `traceparent` | a visit of that trace, as before |

Two simpler rules failed on paper. A child span for the same request would take the handler's `with_current(..).fail(..)`, which then fires nothing. A child under any visit would put every request of a server that runs in a `main` span into one trace.

**Cost.** One insertion into each request's extensions.

**Tests.** `crates/sdk/tests/layers/nesting.rs`, and `a_request_that_changes_its_task_between_two_layers_leaves_a_gap`.
