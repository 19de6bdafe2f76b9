# A Python gRPC handler's plain `Exception` fired nothing

**Found by** a tester of the clients.

**How it showed.** Six calls failed with `UNKNOWN`, and none was stored or counted. A client that cancelled a stream fired an error.

**Cause.** gRPC aborts by raising a plain `Exception`, so the plug-in took each one for an abort. It did not know the bare `RpcError` that a cancelled stream raises.

**Fix.** The code tells an abort from a failure. `abort` puts it on the span. `abort_with_status` does not, so the plug-in notes it on the exception, and such an abort with a server's fault now fires too.

**Tests.** `test_a_grpc_handler_has_failed_by_a_plain_exception_but_not_by_its_clients_leaving` and `test_a_grpc_abort_with_a_status_is_judged_by_its_code`.
