# Plug-ins for Java and Go

## The problem

A host with a stock SDK cannot say that it holds nothing of a trace. So one Java or Go service made every trace of its fleet `unverified`.
The aims were `complete` for both languages, no more CPU than the stock SDK with its exporter, and promise 5 for a handler of 2 ms.

The first aim is met. The second is met in Go with the plug-in's own HTTP hooks, and missed in Java. The third is missed in both.

## Decisions

**Both keep the stock SDK and write a spool.** Binding the Rust SDK, as Python does, needs cgo and JNI, and its SIGBUS handler would have to live beside each runtime's own. That was not built.

**A spool's line is a protobuf span with the usual stamp.** The agent already scans such spans without decoding them, and a process with no folder posts the same bytes, so a plug-in has one encoder.
Writing the pool's own records would save the agent a little, but need a second encoder for OTLP. Each encoder is written by hand, and tested against the stock exporter's output.

**A visit's identity rides in the span's trace state.** Work that begins after its request needs the ID of the visit that it came from. Node keeps that in a weak map.

| Option | Why not |
| --- | --- |
| A value in the context | Go's `OnStart` cannot add one, and `ContextWithSpanContext` and `Span.wrap` would lose it. |
| A weak map | It needs a weak reference for every span, and a bare span context in Go is a value. |
| A bounded table of ended spans | Work that comes after the table has turned over gets a gap. |
| The visit's ID inside the span's | 48 bits cannot number both a million spans and ten thousand visits. |

So the sampler replaces the inbound `bt` member with one of version `0`, which holds the visit's ID and its trail. The SDK copies that to every descendant. The price is that other backends see the member.
Only a span that has been open for a second gets a weak reference, by which a forgotten span is found.

**The application's sampler is read by reflection.** Neither SDK has a getter. Overriding the sampler would have sent every span to a vendor that was getting 1%.
Each plug-in finds the private field by its type, and reports itself unfit if there is none.

**The failure rule is still copied.** It was meant to move into the agent. But it decides who gets the last room in a full spool, and a spool is full when the agent is down. A rough hint would
have made the ledger count refusals that were no failures. The copy now runs only for a span that finds the spool full, or has no spool, and the shared vectors test it.

**A response that no hook has read is not a reply.** Taking its status code for a reply with no trail would hide a stray trail, and so call a cut trace complete. The call stays unanswered, and only the receiver's visit closes it.
Java reads replies through the agent's header capture, where a missing header and a broken capture look the same. So it also captures `date` and `content-length`.

**A failed gRPC call has its trail in the trailer.** Sending a header commits the call, so the client would stop retrying it.

## Cost

The machine was shared, with a load average of 20 to 140 on 32 cores. So no p99 interval was narrower than about ±15%, and only CPU can be compared.
A request has two spans and one call, and 250 arrive a second. These are µs added to a request by `plugins/cases/bench.py`, one run each:

| | Handler | Control | Stock SDK | Plug-in |
| --- | --- | --- | --- | --- |
| Go, with a `pwrite` for each line (medians) | 2 ms | +35 | +152 | +168, or +204 inside otelhttp |
| Go, mapped | none | −3 ± 28 | +116 ± 30 | +117 ± 29, or +155 ± 28 |
| Go, mapped | 2 ms | −7 ± 31 | +127 ± 37 | +121 ± 40, or +129 ± 33 |
| Spring Boot under the Java agent | none | −2 ± 32 | +124 ± 42 | +198 ± 55 |
| The same | 2 ms | −31 ± 33 | +103 ± 38 | +234 ± 62 |
| Java, SDK built by hand | none | −12 ± 23 | +25 ± 22 | +88 ± 25 |
| The same | 2 ms | −18 ± 32 | +41 ± 37 | +76 ± 40 |

The agent spends about 20 µs on such a request, against 5 to 10 for a stock exporter's.

The wrong guess was that a request would cost what its spans cost in a tight loop, a few µs. At half load the core sleeps between requests, and every line of code runs cold. The profiles are flat:
in Go the SDK's own `Start` and `End` take about 30 µs, and allocation 20. Three percent of the p99 at 2 ms allows about 30 µs in all, so no plug-in on the stock SDK can meet it on this machine.

| Change, by `perf` at 250 requests a second | µs a request |
| --- | --- |
| Go: the transport hands the dialled address over, and its carrier has ready-made header names | `Inject` fell from 26 to 17 |
| Go: map the spool in windows of 128 KiB, in place of four `pwrite`s | The writes took 20. All tracing fell from 138–151 to 115–120, beside 116–156 for the stock SDK |
| Java: compile the link's patterns once, and check the spool with fewer calls | Not measured alone. The two background threads took 21 before |

Java's 83 µs on the request's thread, against 25 for the stock SDK, include 22 in four writes. Mapping the spool would save those, but the JVM reports a fault in mapped memory as an `InternalError` at some later
point, which may be in the application. Go turns the same fault into a panic on the spot. Encoding on another thread would run warm, like the stock exporter, but then `kill -9` would lose finished spans.

To reach 2 ms, a plug-in must implement OpenTelemetry's API itself, as Python's does. Under the Java agent the stock instrumentation would still be too much.

An otherwise idle machine gave the same picture in three runs: Go 0.97 to 1.18 of the stock SDK, Spring Boot 1.7 to 2.1, and a hand-built Java SDK 1.6 to 3.3. In a profile of Spring Boot the plug-in's own code took about 110 µs:
35 in writes, 18 in its two threads, and 10 to 14 each in settling a call, injecting, sampling, extracting and encoding. Even free writes would leave it above the stock SDK, so no second design was built.
Settling now looks up fewer attributes, which was not measured.

Half of the agent's 20 µs is its idle cost, spread over only 250 requests a second. Back to back, as Python and Node are measured, it takes 5 to 7 µs.

## What misled the measurements

- The first caller opened a connection for each request, so each Go request also grew a new stack, for 45 µs.
- After 40,000 requests the JVM was still compiling, on the measured core. The stock agent then seemed to *save* 450 µs. The benchmark now moves the compiler threads away and leaves them out.
- A median of rounds hides exports and collections that only some rounds have, so CPU is a mean.

## Faults found before release

- Go's response wrapper first wrote the start of an `io.Copy` itself. A test that compares raw responses showed that this turned a chunked response into one with a length.
- A request that came after the SDK's shutdown had no span and no trail, so its caller would have taken the service for an outside API. The propagator now reports a loss.
- AWS's client spans use another propagator and have no captured headers, so each would have left a gap.
- A JVM's resource can hold its class path. A copy for each scope could fill the spool's table of sources, so later sources share the first one's resource.
- On Java 11 the extension stopped the whole Java agent, and traces were `complete` without the service. One class is now built for Java 8, and leaves the stock SDK running.
- The Java agent shuts its SDK down while Spring Boot still finishes its requests. Their later spans were never made, and their traces were `complete`. Such a visit now counts a record too many.
  Reporting a loss would have put the whole fleet's traces in doubt at each deploy. Holding up the SDK's shutdown would have kept the spans, but delayed the exit of a server that does not wait.
- Go took a global provider of any unknown type for a wrapper, so a no-op one hid otelhttp's spans from a `complete` trace. The watcher now starts a span there, and sees whether its own sampler is asked.
- Spring's WebClient wraps the exception of a refused connection, which left a needless gap. Go's gRPC streams gave trails to the application through `grpc.Header` and `grpc.Trailer`.
