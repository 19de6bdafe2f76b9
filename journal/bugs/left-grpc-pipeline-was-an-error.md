# A Node gRPC stream that its client left was an error, if it was a pipeline

**Found by** a tester of the fixes.

**How it showed.** A healthy handler passed on its pipeline's `ERR_STREAM_PREMATURE_CLOSE`, and each client that left fired `failed`.

**Cause.** A handler's error after its client had left counted as a failure, unless it was an `AbortError`.

**Fix.** Nor do Node's errors for a closed stream count then.

**Test.** `a gRPC stream whose pipeline breaks since its client has left has not failed` in `plugins/node/test/visits.test.js`.
