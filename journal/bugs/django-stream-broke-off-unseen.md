# A Django response that broke off fired nothing

**Found by** a tester of the clients.

**How it showed.** A `StreamingHttpResponse` raised after its first row. None of six such requests was stored or counted.

**Cause.** The instrumentation ends the span before the body is made, and the plug-in watched only Flask's bodies. Falcon and Pyramid end theirs as early.

**Fix.** The plug-in watches Django's streams, plain and asynchronous, and the bodies that Falcon and Pyramid return. The first version watched only their generators, and a reviewing tester broke a `map` unseen. aiohttp keeps no span with its request, so the plug-in remembers each task's last one. Files are left alone, so that servers can still send them quickly.

The same tester found it in FastAPI behind `@app.middleware("http")`, which sends the last message and only then raises. An exception that leaves an ASGI application now fails its request even after that message.

**Tests.** `test_an_aiohttp_body_that_raises_fails_its_request_unless_its_client_has_left`, `test_a_body_that_raises_fails_its_request` and `test_an_asgi_application_that_raises_after_its_last_message_has_failed`.

**Cost.** A Starlette background task that raises looks the same, so it fails its request too.

**Files.** Another tester of the clients found that a download from an object with `read`, such as an object store's answer, still broke off unseen. Every file had been left alone, to keep `sendfile`.
Now only one on disk is. Tests: the two `read_file` cases of `test_a_body_that_raises_fails_its_request`, and `test_a_file_on_disk_is_left_to_the_server`.
