# A `node:http2` handler's `grpc-status: 13` fired nothing

**Found by** a tester of the clients, as a lead.

**Cause.** Only the HTTP status judged such a response, and that is 200.

**Fix.** A code in the header or the trailers that blames the server fails the request, as in Go and Rust.

**Test.** "a gRPC status in a header judges an HTTP/2 request" and its neighbours.
