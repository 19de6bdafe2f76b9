# Failures of a `node:http2` server fire nothing

**Found by** the tester of the clients. In each case, none of five failed requests fired an error. **Fixed** by [Node's boundary](../node-reports-who-ended-a-response.md).

| Case | Cause, by reading |
| --- | --- |
| A 500 from the `stream` event | Only `request` is watched. |
| `session.destroy()`, or the server's `setTimeout` | `watchStream` takes a destroyed session for a client that left. |
| A body under its `Content-Length` | HTTP/2's bytes are not counted. |
| Any 500, after one request has started a consumer's span with a remote parent | `tracedServers` takes that span for the server's own instrumentation. |

**Tests.** `a_500_in_the_stream_event_of_http2_has_failed`, `an_http2_request_whose_server_destroys_its_session_has_failed` and those after them in `plugins/node/test/http2.test.js`.
