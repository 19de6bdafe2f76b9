# Plug-in fixes put work in the wrong trace, and failed whole responses

**Found by** a review of the fixes for [lost work](python-work-after-the-span-was-detached.md), [callbacks](python-pool-callback-joined-another-request.md) and [cut responses](responses-that-their-server-cut-off-fired-nothing.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A spawned queue worker put later requests' jobs in the first one's trace | the child kept its starter's span for life | undone | `test_a_spawned_process_does_not_keep_the_span_of_a_request_that_it_may_outlive` |
| A server that was spawned inside a span, before its agent's first start, ignored every `traceparent` | the same, and that span had no place in a visit | undone; in a pool's worker the span keeps its place | the same, and `test_a_server_in_a_pools_worker_takes_new_requests_although_its_starter_had_no_visit` |
| A callback that began the next queued job put it in the earlier request's trace | it ran in the context that added it | it runs in none, unless that request calls it | `test_a_futures_callback_is_in_a_trace_only_if_the_request_that_added_it_calls_it`, `test_a_pools_callback_is_in_no_other_requests_trace` |
| An `imap`'s generator lost its own span after the first item | the caller's context was attached again for each item | one context lasts for the iterator | `test_an_imaps_generator_keeps_its_own_span_between_items` |
| A whole HTTPS response fired `ResponseBrokenOff` if Node then destroyed its socket | under TLS, `writableLength` falls only in a later callback | undone for TLS | "an HTTPS response that is sent before the server destroys its socket has not failed" |

**Rejected.** Leaving callbacks alone: they then have the context of whichever request made the pool's thread or finished the future. Lending them the span while its visit is open: the first request may still be open when the next job begins.

**Cost.** Three known issues: a spawned process and a callback start traces of their own, and an HTTPS response that is cut off after `end()` fires nothing.

**Later.** All three have been mended, and so has a forked worker that kept its request's context: see [detached work](../detached-work.md) and [cut responses](responses-that-their-server-cut-off-fired-nothing.md).
