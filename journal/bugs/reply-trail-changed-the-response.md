# Adding the reply's trail changed the application's response

**Found by** a tester of the clients.

**How it showed.** In Node, `res.writeHead` with header pairs killed the process, and a repeated `Set-Cookie` lost a value. In Python, a
constant FastAPI `Response` gained a header with each call until every call failed, and ASGI headers that were a tuple gave a 500. A Flask
proxy passed on its callee's trail, and so did a Node gateway that used `rawHeaders`.

**Cause.** Node's plug-in called `setHeader` before the handler ran, after which `writeHead` reads its arguments another way. Python's used
the instrumentation's setter, which appends to the application's own list. Node took the callee's trail off only one of a response's three
views of its headers, and Python off none.

**Fix.** Node adds the line in the response's `_storeHeader`, through which every head is written. That method is private, but wrapping
`writeHead` would have meant copying Node's rules for each form of argument. Python gives the ASGI instrumentation a copy of each message,
and removes any trail before it sets its own. Falcon's response has a method of its own for that. Tornado's is offered before its handler runs, and
plain WSGI's and aiohttp's never, so the plug-in wraps the call that sends their headers. The first version gave a Tornado response the trail of whichever request was current, so a long poll
got its waker's; a reviewing tester found that. Taking the trail off in each HTTP client was
considered, but aiohttp's headers are read-only there.

**Tests.** `headers given to writeHead as … gain only the trail` and `http records a call…` in `plugins/node/test/visits.test.js`, and the
first tests and the proxies' tests of `plugins/python/tests/test_servers.py`.

**Cost.** Both plug-ins now depend on private names. Python warns and goes on if an instrumentation lacks one.
