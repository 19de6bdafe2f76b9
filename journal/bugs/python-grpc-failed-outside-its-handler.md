# A Python gRPC request that failed outside its handler fired nothing

**Found by** a tester of the clients.

**How it showed.** The client got `INTERNAL` or `UNKNOWN`, or waited for its deadline, and the server's host fired nothing.

| case | cause | fix |
| --- | --- | --- |
| A request cannot be decoded | no handler is called, so no span begins | the deserializer is watched, and a failed server span is made from the call's metadata |
| A message of a stream cannot be decoded | a synchronous handler gets the same `RpcError` as when its client leaves | the watched deserializer fails the handler's span |
| Trailers or initial metadata break the protocol's rules, as a capital in a key or a newline in a value does | gRPC's core fails the call and tells Python nothing | the plug-in checks them by the same rules, the trailers just before the span ends |

**Wrong guess.** That a failure to send trailers can be caught. Only a value of the wrong type raises; for the rest, even `grpc.aio`'s done callback shows no code.

**Tests.** `test_a_grpc_request_that_cannot_be_decoded_has_failed`, and `test_a_grpc_request_has_failed_if_its_metadata_cannot_be_sent`, which holds the plug-in's rules to the code that a real client gets.

**A test that hung.** Its handler returned while gRPC was aborting the call. gRPC then sends a second status and its server never stops, with or without the plug-in. The handler now waits for the call's end.

**Cost.** Exporters also get the span for a request that could not be decoded.
