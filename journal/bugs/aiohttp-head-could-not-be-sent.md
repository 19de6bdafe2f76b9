# An aiohttp response whose head could not be sent fired nothing

**Found by** a tester of the clients.

**How it showed.** With a newline in a header, aiohttp dropped the connection, and nothing was stored.

**Cause.** The head is written after the span's end, and only the body was watched.

**Fix.** An error in `prepare` after the span's end fails the request too, unless its client has left.

**Test.** `test_an_aiohttp_response_whose_head_cannot_be_sent_fails_its_request`.
