# A healthy gRPC stream fired `still_open`

**Found by** a tester of the clients.

**How it showed.** A stream that sent a message a second for 40 s was stored as hung.

**Cause.** Streams were known only by an HTTP status.

**Fix.** The plug-in wraps a streaming handler, and notes its first message. Node's plug-in notes a stream's first `write`.

**Tests.** `test_a_grpc_stream_is_marked_once_it_has_sent_a_message` in `plugins/python/tests/test_servers.py`.
