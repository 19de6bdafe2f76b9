# Python work after its request's span was detached was in no trace

**Found by** a tester of the clients.

**How it showed.** A failed request's trace was `complete` without some work and its callee.

| work | cause | fix | test |
| --- | --- | --- | --- |
| An aiohttp response's generator | it is read after the span's end | the span is current while the response is sent | `test_an_aiohttp_body_is_made_under_its_requests_span` |
| A Tornado handler after `finish()`, and `write_error` | the stock instrumentation detaches its span there | the context is put back | `test_a_tornado_handler_stays_in_its_trace_once_its_span_has_ended` |
| A `multiprocessing.Process` that is not forked | the child begins with no context | [later, a link](../detached-work.md) | `test_a_spawned_process_is_related_to_its_request` |

**Undone.** The `Process` object carried the span and its visit. That [put other requests' work in the trace](plug-in-fixes-that-put-work-in-the-wrong-trace.md).
