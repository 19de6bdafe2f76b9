# A response that hung before its first byte passed for a stream

**Found by** a tester of the clients, with real frameworks.

**How it showed.** A Node handler called `writeHead` and a Flask view returned a generator, and both then stalled. Their clients had no byte for 38 s, and nothing fired.

**Cause.** The plug-ins took a response for begun once it had a status. Neither Node nor a WSGI server sends the head before the body's first part.

**Fix.** Node goes by the first write to the socket, both for `still_open` and for `cancelled`. Python goes by the body's first part, or by a call of WSGI's `write`, under Flask, Django, Falcon, Pyramid and plain WSGI.

**Test.** `test_a_wsgi_body_is_marked_only_after_its_first_part`, "a response whose head is only stored is not marked as a stream" and "... if its client gives up after a head that was never sent" failed without the fix.

**What is left.** Under ASGI a response has begun with `http.response.start`, since the stock instrumentation makes the span that says so. uvicorn sends the head then, but ASGI lets a server hold it back.
