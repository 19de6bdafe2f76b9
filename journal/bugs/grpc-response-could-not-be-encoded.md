# A gRPC response that could not be encoded fired nothing

**Found by** a tester of the clients in Python, and then by reading in Node.

**How it showed.** A handler returned `None`. Its client got `INTERNAL`, and its span said OK.

**Cause.** gRPC encodes a response after the stock instrumentation has ended the span, and answers the failure by itself.

**Fix.** Python watches the call's serializer, and fails the request by one more span. A handler that has set a code, such as `NOT_FOUND`, or whose client has left, need not return anything, and does not fail.
Node does the same when the call's status is `INTERNAL`. It first ended the span only after the answer was passed on, which a tester showed to miss an asynchronous interceptor.

**Tests.** `test_a_grpc_response_that_cannot_be_encoded_fails_its_request`, `test_a_grpc_handler_that_returns_nothing_has_failed_unless_it_has_set_a_code`, and Node's two cases of `what cannot be encoded`.

**Cost.** Both rely on private names.
