# A Next.js middleware hid every failure

**Found by** a tester of the clients, with real frameworks.

**How it showed.** With any middleware, 0 of 20 requests that answered 500 were stored.

**Cause.** Next.js runs the middleware under a server span that ends with 200, and starts the page's server span inside it. Only the outer one was judged.

**Fix.** A request is judged by its response. If its first span ends early, a server span inside it that goes on takes its place. With none, the record waits for the response to close, and a 5xx fails it. Judging both spans would have missed hangs and clients that give up.

**Test.** Three cases of "a request whose first span ends before its response" failed without the fix.

**The same kind.** A span took whichever request had arrived last. Next.js starts its span later, so under load that could be another's response. The request now travels in an `AsyncLocalStorage`: "a span that starts after another request has arrived is judged by its own response".

**A call that never was.** Next.js also calls `inject` for each page's `<meta>` tags, which left an `unanswered` gap. That use, and one whose carrier is a response, no longer counts: "the context for a Next.js page's tags is none".

**Cost.** A second `AsyncLocalStorage` in each Node process.

**A regression,** which a tester of the fix found. An inner server span was judged even if the response had finished, so a sub-request that failed after a fallback's 200 fired. Now only an unfinished response is handed on: "a server span that outlasts a finished response is not judged".
