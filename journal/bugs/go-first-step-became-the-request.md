# A Go handler's first call was taken for its request

**Found by** a tester of the clients. Under a middleware that only reads the headers, a survived 404 stored 20 of 20 healthy requests as errors.

**Cause.** A span of any kind could replace the stand-in.

**Fix.** Only a server span can. Any other becomes the stand-in's child, and `Handler` finds the stand-in under such a middleware. A stand-in that has ended can no longer be replaced, which would have repeated its ID.

**Test.** `TestAStepUnderAMiddlewareThatOnlyReadsHeadersIsTheRequestsChild`.
