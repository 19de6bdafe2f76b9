# Python records through the Rust SDK

A span cost 53 µs with the plug-in of 0.5.0, and a Flask request 1,300 µs, which added 40% to the p99 of a 9 ms handler. A profile had no peak: the plug-in's logic took 32%,
JSON and the spool 17%, the stock SDK 18%, the stock instrumentation 22% and the API 11%. So no one layer could be fixed alone. Trails, signatures, counts and the failure rule were also written again in Python.

## What each change gained

`plugins/benchmark/run.py` made the request figures: CPU added in µs, with its share of what the stock SDK added in the same run. The machine had 32 cores and a load of 25 to 100, so
only the shares mean much, and their 95% intervals are about ±0.06. A span has ten attributes, and its figure is the best of 300 warm batches.

| step | a span | Flask | FastAPI |
| --- | --- | --- | --- |
| 0.5.0, from an earlier experiment | 53 | 1,300 (1.29) | 1,660 (1.39) |
| Native spans under the stock hooks, from that experiment's prototype | 0.9 | 450 (0.45) | 530 (0.45) |
| Native spans, and hooks of our own | 1.8 | 325 (0.30) | 643 (0.37) |
| Secrets looked for only in the query; a native first status | 1.9; with a status 3.0, from 6.1 | 370 (0.35) | 620 (0.38) |
| Headers read only if a length differs; `getenv` for `os.environ.get` | | 345 (0.29) | 526 (0.34) |

The last two steps are within the noise for a request. The earlier experiment turned off ASGI's spans for messages, and this benchmark leaves them on. The second row was not run again with the real module.

A span with `with` takes 2.7 µs, with an event 3.2, with a link 8, and under the application's sampler 4.5. Links still go through the SDK's containers.

**A wrong guess: that a warm loop predicts a request.** With no sockets, tracing added 68 µs to Flask and 104 to FastAPI. In a real server the same code adds five times that.
`perf` showed no function of the native module above 0.1% of the process, and `py-spy` put 12 to 14% in the hooks with the spans that they make. The likely cause is that each line runs once a request, from cold caches.
So the goal of 150 µs needs fewer lines of Python, and a quicker span will not reach it. The next step is to gather a request's attributes and wrap ASGI's `send` natively.

## The span

| option | for | against |
| --- | --- | --- |
| Keep the SDK's span, and write a binary spool | small | saves a fifth at most |
| A provider of our own | quickest, 0.9 µs | the application's provider, samplers, limits and processors would each need a second implementation |
| **A native base class under the SDK's own `Span`** | anything unusual runs the SDK's own method, so it has that version's behaviour | relies on the SDK's private fields, and checks the tracer's settings for each span |

The plug-in compares its span with the SDK's at start-up. If a field is missing, it leaves the SDK alone and sends heartbeats, which make the host `unverified`.

The Rust SDK's own `Span` did not fit. Python must read attributes back, choose IDs, and hold a span after its end. Also, a reference must not keep a visit open in a language with a collector.
So `sdk::manual` takes a finished span whole, and the `plugin` crate counts who is inside a visit. The agent still judges each entry span. The process fires by itself only when the ring has dropped the span.

## The hooks

Hooks beside the stock instrumentation would have had to suppress it, and to copy its settings. Ours replace functions inside it, and give any unusual request to the function that they replaced.
The attributes that rarely change come from the stock function, through a cache. `tests/test_quick.py` compares 52 exchanges with the stock SDK's, under each of three conventions. It was first blind to logs, and so missed a
warning on every ASGI request. The hooks apply only to the versions that were compared.

Metrics, and the application's own hooks, are left to the stock code. Django and the plain WSGI middleware keep their stock flow, with our attributes and spans.

## What a ring lacked

| a spool could | so a ring now |
| --- | --- |
| take little memory in each of dozens of workers | can be sparse. A chunk is allocated by `MADV_POPULATE_WRITE`, since a plain write to a full tmpfs raises SIGBUS, and Python's `faulthandler` would get that first. A forked child's first span takes 3 to 4 ms. |
| survive `os.closerange` | checks its descriptor before it uses or closes it |
| name hundreds of scopes | leaves out a repeated resource once its table is a quarter full. Past that table, a span gets `otel.scope.name`. |
| give way to OTLP | can be private. A relay reads it and stamps the spans, so there is one way to record. |

A full spool also kept 4 MiB for failed requests' spans. At first a full ring kept their triggers and lost the spans. Now a sparse ring keeps one chunk of 4 MiB for those spans and their visits' Ends, which needs no change to its format.
Trying the reserve only after a drop would have counted a loss that never was, so the process applies the failure rule to every entry span before it appends it.

## Found on the way

- **A daemon thread aborted the process at exit.** Python ends such a thread by `pthread_exit`, and glibc aborts when that unwinds a frame of Rust. PyO3 guards only its own requests for the GIL, and not a call back into Python. `crates/python/src/exit.rs` puts the thread to sleep instead.
- Linux can keep a dead process's `flock` for up to 50 ms after `waitpid`, when only a mapping holds it. A test must wait for it.
- The tests had never run on Python 3.10, where they found two older bugs. A Cython frame hid every failure of an asynchronous gRPC handler, and that Python's Tornado raised when the plug-in cleared a doubled header.
  Python 3.10 has no `Task.cancelling`, so a gRPC handler that awaited a cancelled future looked like one whose client had left. The plug-in counts the calls of that task's `cancel` itself.
- **A span processor's changes were partly lost.** The native span kept its tracer's resource and scope, so a processor that named a service for each tenant had no effect. Links that `on_end` scrubbed were recorded too. A span can now have an origin of its own.
- SDK 1.45 drops a full span's oldest attributes, and later ones drop the newest. A gRPC handler that set 128 attributes and then raised had lost its code, and fired nothing. Running the tests on the oldest SDK that the plug-in allows found it.
- **A truncated ring killed a process that had enabled `faulthandler`.** That handler restores ours and raises the signal again, with no address. Ours now returns from the first such signal, so the access faults once more. Python still prints "Fatal Python error", and goes on.
- Under uWSGI an idle worker takes 30 s to exit, and under gevent the batch processor's thread prints a `KeyError` at exit. The stock SDK does both without the plug-in.

## FastAPI, again

Counting bytecodes found what sampling had not. Tracing added 11,300 to a request, and half were in the import system: httpx fails to import `sniffio` several times a call if it is not installed, and
`opentelemetry-instrument` makes the path longer. The plug-in now takes the launcher's own folder off the path, and matches a plain route by its pattern alone. Together they leave 7,200. About three quarters of that
gain is the path's, which an application with `sniffio` never paid for.

On an otherwise idle machine FastAPI then added 0.24, 0.29 and 0.22 of the stock SDK's CPU, and Flask 0.21 and 0.23. That machine did not run the code from before, so the change's own gain in CPU is not known.
