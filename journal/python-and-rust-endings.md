# How Python and Rust requests end

[undecided.md](undecided.md) has the rule. These are the choices that it left to each client.

## Rust

hyper drops a request's future in the same way whether its client left, its task was aborted or an outer layer timed out.

| Option for evidence of a leaving client | Result |
| --- | --- |
| `ConnectInfo`, with a flag for each connection | Needs a change to the router as well as the listener, and takes the one slot that applications use for the peer's address. |
| The kernel's table of sockets | A probe saw only 47 of 104 cuts. |
| **A wrapped connection notes its task's ID at an end of file** | Chosen. An HTTP/1 server drops the request in the same poll of the same task, so one thread-local is enough, and a request that ends well pays nothing. |

HTTP/2 runs each stream in a task of its own, so tonic's cancelled calls are `undecided`.

A first draft reported every body that was dropped unfinished. A `HEAD`, a 304 from an outer layer and a test's `oneshot` all drop a body that was never asked for. Only a body that has been polled and has more to give now counts.

A consumer's `tracing` span failed for any panic inside it, also one in a spawned task that the consumer survived. The span now fails only if it closes during the unwinding. Three tests had real panics whose spans outlived them, and those are `aborted` now, since they leave the same records.

## Python's gRPC

The timer that ran just before gRPC's own is gone. A stop now only notes a time or a set of calls, and the end of each call's span looks at whether the call was cut:

| The call was cut, and | Side |
| --- | --- |
| its deadline has come | client |
| the server had begun to cancel all calls | server |
| neither | unknown |

A client that cancels a stream is therefore `undecided`: grpcio shows a handler the same thing for a connection's age. A synchronous call that its connection's age cut off used to store nothing at all.

## Python's boundary

The plan was to begin a visit with no span as the server calls the application, and to let the framework's span join it. That needs a second way to begin a visit in the native module, and costs every request.
The boundary instead keeps a small object for each request. If no instrumentation has claimed the request by its end, or after a second, it gets a span. The price is that a process which is killed in an outer middleware's first second fires nothing there.

Wrapping the application as the server loads it failed on paper: gunicorn's aiohttp worker needs the object itself, and a plug-in that is installed while the application is imported comes too late. The hooks wrap it at each server's first request instead.

## A folder before any agent

A process now makes the agent's folder if there is none. In a container with no mount that folder is private, so doing only that would have lost spans that the stock exporter used to deliver. When the agent names another folder, the process reads its own ring and sends the spans.

That still lost every span of a process whose endpoint is a Collector. No agent ever answered, nobody read the ring, and the exporter's spans had the stamp `copy`, which an agent ignores. Python and Node now make no folder once the endpoint has answered 404 or in another protocol. A closed connection was tried as evidence too, but a proxy before an agent that is down does the same.
Two costs remain. A process that starts before its Collector still makes the folder. And with no agent at all, each process leaves a ring there: three runs of 30,000 spans left 22 MB.
