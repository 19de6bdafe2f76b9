# Node: later versions, and pipelined requests

**Found by** running the tests on Node 22 and 24, and by sending 38 kinds of request to the plug-in on three versions of Node, to that of 0.5.0 and to the stock SDK. The responses' bytes never differed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| From Node 22 on, a gRPC stream that its client left fired `failed`. | A write that is cut off gets an error there, and grpc-js answers it with INTERNAL. The plug-in took that for a response that cannot be encoded. | INTERNAL counts only on an open stream. |
| A pipelined request whose connection closed stayed open. Its 500 fired nothing, and the process's exit fired `crash`. | Before Node 24, a response that waits behind another never closes. | The plug-in ends its span with the connection. |
| On Node 24 such a request fired `failed` when its client left. | Node destroys the response with an error of its own. | That error is not the handler's. |
| A short body behind another response fired nothing. | The earlier response's bytes were counted as its own. | The count begins when it gets the socket. |
| A quick span threw if its parent was a string. | `#field in value` throws for a primitive. | The type is checked first. |

**An early abort.** The stock instrumentation never ends the span of a call that gets `abort()` before it has a socket. Its visit ran until that span was collected, and the call was `unanswered`.
The plug-in now records an empty reply for a request that is destroyed without a socket, and ends an aborted one's span: "a call that is aborted before it has a socket has its reply, and ends".

**Tests.** In `plugins/node/test`: the last two of `responses.test.js`, "a gRPC stream whose write fails" and "a parent that is no span context".
