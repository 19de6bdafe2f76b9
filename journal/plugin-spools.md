# A plug-in's visit must outlive its process

A Python worker ran a query and died within 200 ms, and nginx retried on another replica. All five such traces were called
`complete` without the first attempt. The plug-ins sent each Begin from a timer ([plugin-counts.md](plugin-counts.md)), so a kill
took the last 200 ms with it, and nothing told the agent of the death. The proof needs a host's "no" to be true: once the agent has
drained its inputs, it must know of every visit that has begun there, or report a loss.

That takes a write that is done before the application goes on and that needs no running agent, and a sign of death that needs no
running agent either. Neither plug-in may have native code.

## Where to write

One write of 600 bytes to tmpfs, as median and mean in µs, on a shared and busy AMD EPYC machine with Python 3.11 and Node 20.
"Busy" adds one Python thread that only computes.

| option | Python | Python, busy | Node | agent down |
| --- | --- | --- | --- | --- |
| Unix socket to a reader | 2.7, 3.8 | 73, **2,437** | 3.2, 4.4 | **lost** |
| Circular file, data then cursor (`mmap`; two `pwrite`s in Node) | 1.0, 1.2 | 0.8, 1.5 | 4.0, 4.4 | kept |
| Append-only file, `os.write` or `writeSync` | 1.7, 2.3 | 3.2, **1,134** | 2.2, 3.0 | kept |
| Append-only file, `write` through `ctypes.PyDLL` | 2.7, 3.3 | 2.9, 3.7 | | kept |

- The socket fails the requirement, whatever it costs.
- `os.write` gives up the GIL, and the request then waits out the other thread's 5 ms turn. `PyDLL` makes the same call and keeps the GIL.
- `mmap` is quickest by 2 µs a line, but Python has no store barrier to put between the data and the cursor on ARM, and a truncated
  file would kill the application with SIGBUS. The Rust ring itself was never a candidate: its chunks are claimed by compare-and-swap.

We chose the append-only file, the *spool*. The file's length is the cursor and the kernel publishes it, a line counts once its newline is
there, and both languages do the same thing. The agent punches holes behind itself, so a spool takes only the memory that is unread.
The price is that the writer and the agent share the inode's lock for the length of a system call.

## How to see a death

The ring uses `flock`, which Node lacks. A process ID means nothing across containers, and a heartbeat cannot tell a frozen process from a
dead one. A listening Unix socket beside the spool does what the lock does: the kernel closes it with the process, and a later agent gets
a refusal. A forked child closes its copy at once, or it would hide its parent's death.

## Spans go there too

The first plan kept spans on OTLP and spooled only Begin, Call, Reply and End. We dropped it before building it. A worker that calls
`os._exit` or `process.exit` after its work would lose its spans, and with them the error that should have flagged the request. The
killed worker's query would be a gap instead of a span. And the proof would still have needed an export delay for these hosts.

So the plug-ins encode spans themselves, and the agent treats a spool as it does a ring. Without the folder, the same lines go by OTLP from a
timer, which let us delete the code that sent each record by whichever of two ways came first.

## Cost

`cargo bench --profile dev -p backtrail --bench plugins`, with the two other variants added so that all ran at once. Each figure is the
median of seven rounds, in µs a request; the two columns under each heading are two runs. The machine had a load of 30 to 70 on 32
cores, so compare within a column only. The second stock service shows the noise.

| | Flask CPU | | Flask median | | Node CPU | | Node median | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stock | 6,036 | 6,906 | 7,889 | 7,626 | 2,448 | 1,936 | 2,885 | 2,164 |
| stock again | 6,060 | 6,820 | 7,992 | 7,581 | 2,440 | 1,950 | 2,865 | 2,140 |
| stamps over OTLP (0.3.0) | 6,567 | 7,495 | 8,044 | 8,042 | 2,768 | 2,112 | 3,092 | 2,302 |
| spool, and the SDK still exports | 6,806 | 7,560 | 8,519 | 8,263 | 2,794 | 2,166 | 3,109 | 2,286 |
| spool, and that export is skipped | 6,400 | 7,380 | 8,522 | 8,412 | 2,800 | 2,062 | 3,140 | 2,397 |

The CPU is about what it was, but the encoding has moved from the exporter's thread to the request, so the median rose by 5 to 6% in Flask
and 2 to 4% in Node. The p99 did not rise: 17.2 and 15.9 ms in Flask against 20.5 and 19.3 before, and 7.7 and 7.0 ms in Node against 8.1
and 7.6. Its range between rounds was wider than those differences. Skipping the SDK's own export to the agent saves 2 to 6% of Flask's CPU
and up to 5% of Node's. It reads the exporter's private endpoint, so it is only an optimisation: the agent ignores any copy that still comes.

In a tight loop, a visit with two spans and a call took a median of 229 to 246 µs in Python (stock 71 to 102, 0.3.0 133 to 185) and 58 to 74 µs in Node
(stock 14 to 17, 0.3.0 29 to 33), with no exporter. Its four writes are about 12 µs of that, and the rest is interpreter time.

## What went wrong

- A spool's draft first had the extension `.new`, like a ring's. The ring reader removes such files when nobody holds their `flock`, so
  now and then it removed a draft just before its rename. The worker fell back to OTLP and was killed, and the trace was `complete`
  without it. The nginx test caught that on its second run. Drafts have their own extension now, and a forked worker that cannot make a
  spool tells the agent before its first visit.
- The first tests sent a `traceparent` of their own, and let the hung Node replica notice that nginx had hung up. The outside parent and
  the aborted span each produced a gap, so two tests saw doubt for the wrong reason. They now take the trace ID from the replica's log,
  and the replica blocks its thread.
- The agent first wrote its crumb into the spool. A plug-in must ask the agent anyway whether a folder is really its own, since a container
  can have a private folder of the same name, so the crumb comes with that answer. Node asks once through a worker thread before it starts
  (78 ms in one run), because a script can finish before its event loop turns.

## What is still open

A process that has no folder and has never reached its agent is unknown to it, like a stock SDK that has never exported.
