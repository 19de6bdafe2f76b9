# A unary Java gRPC handler that never completed passed for a stream

**Found by** a search for other hangs [before the first byte](go-hang-before-the-first-byte.md).

**How it showed.** A handler called `onNext` and not `onCompleted`. Its client waited for ever, and nothing fired.

**Cause.** The response counted as begun at its header, though a client that awaits one message gets nothing until the call is closed.

**Fix.** Such a response begins at its close.

**Test.** The row `gRPC answer with no end` in `plugins/cases/test_failures.py`.
