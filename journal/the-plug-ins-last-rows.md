# The plug-ins' last rows of lost data and wrong answers

Each fix has a test that failed on the code before it, unless this page says otherwise. Nothing here was timed.

## A folder is the agent's only on evidence

A process that starts before anything answers cannot know whether its endpoint will be an agent or a Collector. Python and Node stamped the exporter's spans `copy` as soon as they had a ring, and Go did so if any process had made the folder. Behind a Collector, the agent then ignored them all.

| Option | Why not |
| --- | --- |
| Stamp nothing until an agent answers | A first agent would take the exporter's retries for a stock SDK's, for a week. |
| Hold the exporter's spans until the endpoint answers | An endpoint with TLS may never give an answer that the plug-in can read. |
| Post the ring to the Collector | Its other backends would get the notes, and a gRPC port takes no HTTP/1. |
| Let the receiver decide | Chosen. |

The stamp `copy RING PROCESS` names what would make the span a copy. An agent that knows neither number takes a stock span, and so does one of 0.7.0. No span now depends on recognising a Collector. That only removes the ring or spool.
Go and Java already had this rule, by the visit in the trace state. Python's and Node's test of an early export guards the new stamp, and passes on the old code too.

A process whose endpoint never answers still leaves its spool, within the host's bound for dead processes. It looks exactly like one whose first agent has yet to start.

## Go

**Without the overlay,** the reads of net/http's private state are back for three facts: the final status, a panic and a missed deadline. The guesses about a stopping server stay deleted. This also ends the early flush that cost a response its `Content-Length`. An outer middleware that never calls `Handler` is unseen, as in 0.7.0.

**x/net's `h2c`** lies in the module cache, which no overlay may patch. Its handler keeps the application's in an exported field, so the boundary serves a copy with itself inside. Behind a middleware it is out of reach, and the plug-in reports itself unfit when the connection is hijacked.
The boundary had passed over every request with `Upgrade: h2c`. Java's `HttpClient` sends that to every cleartext server, so a bare Go server was unseen by such callers with no `h2c` at all.

**A goroutine's request** was known by the address of its profile labels, which `pprof.Do` replaced, and which was forgotten as the handler returned. A real label would have split every profile by request. The overlay now adds one field to the runtime's goroutine, in three insertions.
A poller that a request starts keeps the mark for good, so only its first late call is a gap. A query to an HTTP database excuses a call with no context only if that goes to the query's address.
A pool's worker remains: nothing in the process says whose job it is doing.

## Java

**Quarkus** needs no step from its users: `beans.xml` makes it find a bean that adds a first route. Vert.x's own service provider was rejected on reading, since its interface differs between versions 4 and 5, and a misfit would stop any Vert.x program that has the jar.
The first bean observed the `Router`, and a Quarkus with no HTTP server then failed to start. The bean now finds it by name, which was checked by hand with such a program.
Of 18 cases, two short bodies fired nothing, five leaving clients had a wrong label, and a copied trail got out. Only Quarkus 3.33 has been run. Its clients' responses are still not read, so a call to an outside API leaves a gap.

**Grizzly's** stock advice begins a span for any read that finds no context, and each read that the handler does not make has fresh attributes. So every later part of an upload was a request, after any early answer.
The first fix looked for the request in the read's attributes, and changed nothing. The connection keeps it now.

## Python

Only known instrumentations claimed a request from the boundary. Now the native start of any server span does. A first version did that in Python, and failed the test that a usual request runs none. Uvicorn's WSGI adapter drops the context, so the plug-in carries the request into its thread.

## Naming the services that keep no counts

The first plan put the names in `HostInfo`. A coordinator compares that with the store's copy, which lacks new fields until the cluster version is raised, so it would have registered such hosts for ever. `HostStatus` would have written the names to the log each second.
A `Hello` already names the stock services to every coordinator. It gains the plug-ins' reasons, and the API asks a coordinator by an inquiry. So the store and the pool have no new field, and both commands work before the version is raised.

Clearing marks the service's sources as dead. A host refuses within a horizon of the last export, since a trace may still need those spans. A host that has no link is listed with no names once its coordinator has restarted, and cannot be cleared until it returns.
Python's and Node's heartbeats carry no reason, so they are listed like a stock SDK, and only their own logs say why.

## What a check by someone else found

**Clearing made partial traces `complete`.** An idle stock service served two calls, was killed before its export, and was cleared at once, as the operator may. Both traces were then `complete` without its spans. The horizon guards only the last export, and an idle SDK's last visit can be later than that.
Waiting a horizon after the command would not cover a later manual trigger. So the clearing counts as a loss of records, and the host vouches only for later requests.

**`test_a_grpc_server_answers_a_stray_trail` failed now and then,** in 8 of 250 calls to a server that aborts. gRPC's asyncio client sets empty initial metadata when a stream's status is handled first, and then discards the real ones. With a synchronous client none of 1,000 calls failed.
The plug-in's own asyncio client lost the reply in the same way. It now wraps the function of gRPC's Cython layer that receives the metadata, so it reads the reply before the call discards it. Repeating the reply among the trailers would have needed a change to every language's server.

**A proxy that answers 404** until the first agent starts cost a Python service the failed request that it served meanwhile. With 503 nothing was lost. Node had the same fault.
A 404 for the crumb shows only that the endpoint is no agent now. Both plug-ins now keep their spans in the outbox, as Go does, until the endpoint takes an empty export. The exporter still gets its copies, since a Collector behind a path or TLS may never pass that test.
