# A response that ended before its `Content-Length` fired nothing

**Found by** a tester of the fixes. Flask and Node promised 1,000 bytes, and ended after 500 with no error.

**Cause.** The plug-ins saw only exceptions, and counted no bytes.

**Fix, in part.** Python counts the bytes of the lazy WSGI bodies that it watches. One with no byte does not fail, since it answers a `HEAD` or leaves its file to a proxy. A body that is a list is not counted.
Test: `test_a_wsgi_body_that_ends_before_its_length_fails_its_request`.

**Still open.** Node keeps no count of a body's bytes, and its socket's count also falls short when a client leaves, which would fire false errors. Wrapping `write` and `end` of each response would do, and was not tried.
Test: `a_node_response_that_ends_before_its_length_fails_its_request`.
