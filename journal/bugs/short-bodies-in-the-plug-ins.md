# A response that ended before its `Content-Length` fired nothing

**Found by** a tester of the fixes. Flask and Node promised 1,000 bytes, and ended after 500 with no error.

**Cause.** The plug-ins saw only exceptions, and counted no bytes.

**Fix.** Python counts the bytes of WSGI, ASGI and Django bodies, and reads aiohttp's own count. Tornado raises by itself. Node counts in each response's `_send`, which lies beneath
the `write` and `end` that compression replaces. A response does not fail if it may have no body, leaves its file to a proxy, or is ended after its client has left.

**Wrong guesses.** That every ASGI server raises: a tester of the clients showed that daphne and granian do not. The socket's count alone falls short whenever a client leaves. aiohttp's count misses a file that goes by `sendfile`, so files are left out.

**Tests.** `test_a_body_that_ends_before_its_length_fails_its_request` in Python, and `a response that ends before its length…` in Node.

**Cost.** Node measures each string that a response writes.
