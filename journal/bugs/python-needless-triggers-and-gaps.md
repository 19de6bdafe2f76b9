# Needless triggers and gaps in Python

**Found by** a tester of the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An inner service fired for an error that its caller handled | the SDK drops a whole `tracestate` for one member such as `1x=y`, so the service passed for an entry | the trail is read from the header by itself | `test_a_trail_is_read_beside_a_member_that_the_sdk_refuses` |
| Tornado's refused connection was `unanswered` | its span ends in a callback, with no exception being handled | the span's exception event is read | `test_a_refused_call_whose_span_ends_in_a_callback_has_a_reply` |
| Django's `Http404` and `PermissionDenied` fired `failed` | the stock instrumentation sets the error status for any exception | if the answer is a 4xx and the view set no status itself, Backtrail records the span with none. Exporters get it unchanged | `test_a_django_view_whose_exception_blames_its_client_has_not_failed` |
