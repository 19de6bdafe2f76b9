# Go: a visit begins at the server's boundary

## The problem

The plug-in saw only what `Handler` and `Transport` wrapped, and its host vouched all the same. A bare server passed for an outside API, and a bare client's callee was missing from a `complete` trace.
Each earlier fix inferred a little more from outside: a walk of the stack, a search of the server's connections, headers parsed again from a read buffer, a watch on `httptrace`'s context key.
Each made a new bug, as [this one](bugs/go-server-without-handler.md) shows, and eight known issues were left. Who had cut a response was [guessed](bugs/go-mistook-who-cut-a-response.md) too, from whether the server was stopping.

## Options

| Option | Result |
| --- | --- |
| More inference | It cannot work. If a handler starts no span, no code of the plug-in's runs. |
| `go:linkname` to `testHookServerServe` | Tried earlier. The linker refused it. |
| `-toolexec` | Not built. It would also serve a toolchain inside `GOMODCACHE`, but it puts a program of ours around every compiler call. |
| An overlay that wraps each server in `Handler` | A prototype. Eight of 61 tests failed, mostly because their stand-in servers were now traced. It also changed otelhttp's spans, and the old hooks counted a call twice. |
| An overlay whose span only stands in | Chosen. |

The overlay adds one file to net/http and makes 16 insertions in four of its files. None adds a line, so stack traces stay true. Each anchor must occur exactly once, or the build fails.
The plug-in finds the hooks by a type assertion, so the same source builds without them.

The boundary starts a stand-in span. The first middleware that reads the headers and starts a span takes the stand-in's ID and place, so a request has one span whatever traces it.
The hooks also keep the first error of each connection and stream. That error gives `backtrail.ended_by`, and anything that it does not prove is `unknown`.

## What was deleted

`served/{callers,exchange,grpc,header,http1,http2}.go` and `visits/{hooks,leaving,servers}.go` went, with the stack walk, the reads of net/http's connections and streams, and each blame that rested on a stopping server.

The plug-in did not shrink. Without tests and the cases' service it had 5,509 lines and has 5,623. Of those, 205 are the overlay.
The same change added the watch for stalled bodies, the process's header, and the spool and signature for a start before the agent.
Some reflection is left in `served`. It walks contexts and wrapped writers, to find gRPC's connection and a `TimeoutHandler`, and to learn who cancelled a request in a build with no overlay.

The boundary's cost for each request was not measured. The figures for Go in docs/performance.md are from before it.

## Labels that changed

The 40 Go rows of the table of failures kept their classes and rules. These cases in the plug-in's own tests changed:

| Case | Before | With the overlay | Without it |
| --- | --- | --- | --- |
| A gRPC stream is cut by `Stop` or its connection's age | error | undecided | undecided |
| A gRPC client closes its whole connection during a stream | nothing | undecided | undecided |
| `Close` cuts an HTTP/2 response | error | error | undecided |
| An HTTP/2 client disconnects as its server stops | error | nothing | undecided |
| Only the last chunk misses the `WriteTimeout`, in HTTP/1 | error | error | undecided |
| A hijacked Unix socket is closed unanswered | nothing | undecided | undecided |

## What is weaker without the overlay

[Later work](the-plug-ins-last-rows.md) mended the first and last of these, and several points of the next section.

The aim was that such a build would record and fire as before. It falls short of that, because the deleted reads were what saw past `Handler`.

- A 5xx, a panic or a delay in a middleware outside `Handler` is not seen. 0.7.0 fired for those.
- A call with no `Transport` leaves no gap of its own, and a bare server passes on a trail that it copies.
- A refused call is `unanswered` if the base of its `Transport` sets client hooks, as before.
- A response that outlives a deadline which an outer middleware has lifted is flushed early, so it can lose its automatic `Content-Length`.

So the build reports itself `unfit`, and its host is `unverified`. `BACKTRAIL_WRAPS_ALL=true` lifts that, on the operator's word alone.

## Not handled

- x/net's `h2c` serves a whole connection inside one request, so the boundary passes that request over and never sees its streams. They need `Handler`, and nothing notices if they lack it. x/net's own HTTP/2 client is unseen too.
- Go refuses an overlay for a toolchain inside `GOMODCACHE`.
- A URL that a middleware excludes gets the stand-in's span, since the boundary cannot tell an exclusion from no middleware.
- The gap says `no_counts`, as for a stock SDK. Only the agent's log gives the cure.

## Whose job a worker does

A call with no context was known only by its goroutine's ancestry. Two more hand-overs are exact, and the overlay now follows them.
`time.AfterFunc` carries the mark of the goroutine that set it. A channel that hands a value to a waiting goroutine names the sender's request as that goroutine's giver.
A giver counts only while its request is open, since net/http's read loops keep an old request's mark and wake every poller.

The rest cannot be both sound and quiet. Take a goroutine that wakes, reads a word of memory and makes a call while a request is open. If the request wrote that word, the call is its job. If not, the goroutine is a poller. The runtime and net/http see the same events in both programs, so only a trace of memory accesses could tell them apart.

| Option for those calls | Why not |
| --- | --- |
| A gap in every open request | Each leader election, metrics push or credential refresh would spoil the traces in flight. A job that runs after its request would still be missed. |
| The same, only for goroutines that a request has ever woken | An error reporter's worker is such a goroutine, so each failure would spoil its neighbours. |

### Jobs that wait in a channel

**Wrong guess.** A mark for each slot of a buffered channel was first rejected as too costly. But the argument above does not cover a channel: the runtime does see who sent each value. A busy pool always takes its jobs from the buffer or from a blocked sender, so the gap was missing just when the service was loaded.

The overlay now notes the sender of each slot, and follows a blocked sender too. It makes nine more insertions in the runtime.

| On a shared machine, three runs | Before | After |
| --- | --- | --- |
| A buffered send and receive | 52 to 58 ns | 51 to 52 ns |
| `make(chan int, 1)` | 53 to 65 ns, 1 allocation | 118 to 150 ns, 3 |
| `make(chan error, 1)` | 92 to 103 ns, 2 allocations | 135 to 142 ns, 3 |

Each slot also took 16 bytes. A buffered `chan struct{}` has no notes: its values hold no job, and a semaphore would tie each poller to a request.

### Several requests may own a job

A worker may take its job and then an object from a pool that is a channel. The runtime cannot tell which of the two values is the job.

**Wrong guess.** A goroutine at first kept its last giver and its last waker. The gap went to the first of them that was open, and only the last giver went on with a value. A review found two false `complete`s that the overlay had not had before it followed queues. The pool's open request took the gap from the job's, and a second stage lost the job's request even if the pool's had ended.
The fix showed a third: work that outlived its request lost its late gap to any open request whose value it had taken from a buffer.

| Option | Result |
| --- | --- |
| Pass on both givers, and give both the gap | Not built. A second stage has a waker of its own, so two places still lose a request. Ended requests would displace a queued job's too. |
| Every open giver | Not built. Each channel operation would allocate under the channel's lock, at a cost that grows with the open requests. |
| The last waker, and the three newest givers that are still open | Chosen. |

The waker follows the rule from before queues were followed, so no number of queued values displaces it. A mark says whether its request has ended, and an ended one takes none of the other three places. All four go with each value, so a slot takes 32 bytes.
Each open giver gets the gap, and so does the ended request that started the goroutine. A goroutine of an open request passes on only that request, and gives only it the gap.

On a shared machine, in three alternating runs, a marked goroutine's buffered send and receive took 76 to 85 ns, against 57 to 71 ns with one mark a slot. Making a channel cost the same.

More givers mean more needless gaps, and two rules bound them. A request gets one gap from workers, however many calls they make. The goroutines of an HTTP/1 client's connection pass on no marks: a test showed that they gave a poller's calls to an open request that had used the same connection. That also ends the rare gap that was right by chance, when such a request had given its job through shared memory.
A worker that batches the values of open requests, such as a log shipper, still gives up to four of them a needless gap with each call, unless it uses `Transport` under [a new root](#a-traced-call-with-no-context). Before, it gave one.

These cases are left, and the known issue's test shows each:

- The job comes through shared memory. A buffered `chan struct{}` or a closed channel carries no mark either.
- The call comes after the giver has ended.
- The worker has since received the marks of three other open requests, and the job's request is no longer its last waker. One value can bring several marks.
- Another request started the worker and is still open. That one gets the gap. Counting givers there would give a neighbour a gap whenever a request's own goroutine has used a pool.
- The worker leaves the call to `time.AfterFunc`, which carries only its own mark.

## A traced call with no context

A call through `Transport` with `context.Background()` began a trace of its own, and its request was `complete` without the callee. The same call with no `Transport` left a gap.
The overlay's hook passed any call whose `traceparent` named its own span, and never asked whose goroutine made it. 0.7.0's manual said that Go cannot notice this. Java gives a gap for such work in a request's thread, and Python links the two traces.

| Option | Result |
| --- | --- |
| Make the call a child of its goroutine's request | Not built. A worker does other requests' jobs too, so a trace would get foreign spans. |
| A gap for every span that begins with no context, as in Java | Not built. Each database query with no context would spoil its request, though no visit is missing. |
| A check in `Transport` alone | Not built. It would miss otelhttp, gRPC, messages, and a call under a span that began with no context. |
| A check in the propagator, for a visit that began with no context | Chosen. The call's owners are those of a bare call. |

A first span that has `WithNewRoot` or a link, or that takes a request or a message, shows that the new trace is meant. The visit's origin keeps the answer, so a call after that span's end is checked too.

The cost is needless gaps. A traced poller or shipper that receives an open request's value on a channel now gives that request one, as a bare one does, until its root has `WithNewRoot`. How often a shared gRPC connection or a pool causes that was not measured.
Work that loses its context and makes no call still leaves no gap, and neither does any such call in a build with no overlay.
