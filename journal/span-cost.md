# What a span costs the request thread

The target is 300 ns for a visit: trail in, 3.33 spans of 500 B with eight attributes each, and trail out. It is met on
a quiet Zen 5 core and missed on Zen 3, where the published figures are taken. The tables of the first two passes
below did not record which processor they ran on.

## The design

A tracer usually keeps a span as an object with owned strings, and encodes it on another thread. Here a span is OTLP
protobuf from its first moment, in a reused buffer, and ending it is one copy into the ring. Nothing is allocated, and
nothing has to run later in a process that may be about to crash. In one run on one thread, a span took 104 ns, against
701 ns with fastrace and 339 ns with the OpenTelemetry SDK, neither of which had encoded anything yet. fastrace took
250 ns when every value was `'static`, which is its best case and not one that request data can meet.

- **A draft, not the ring itself.** Writing straight into the ring would save the copy. But a parent is open while its
  children end, and moves between threads, so its bytes cannot lie in one piece in any thread's chunk.
- **Repeated keys.** Setting a key again must replace it, and searching the encoded span would cost more than writing it.
  A 256-bit Bloom filter, whose bits the compiler works out for a literal key, leaves the search to real repeats.
- **Lengths.** Long text gets two-byte lengths throughout, even where one would do, so nothing is moved afterwards.
- **One counter.** A visit needs its count of handles and its count of records. They share one atomic word, so a span
  costs two atomic operations and not four, and the last handle takes the allocation back for reuse.
- **Begin goes to the ring at once.** Holding it until the first span would save an append, and a request in flight
  would then vanish with its process.

## Where the time goes

Each part was switched off in turn at 0d699d2, in 25 interleaved rounds. These are the best rounds, on a machine where
the whole visit took 414 ns.

| without | ns | saved |
| --- | --- | --- |
| the 27 attributes, and so most of the bytes | 254 | 160 |
| the appends to the ring | 303 | 111 |
| reading the inbound headers | 374 | 40 |
| the clock (`rdtsc`, 10 ns alone, 6.7 times) | 390 | 24 |
| writing the outbound headers | 406 | 8 |
| all five | 128 | 286 |

Hindsight's client is handed encoded bytes and reads no clock. In two runs it took 218 and 386 ns at best, where a visit
here took 471 and 489 ns. On four threads it took 1,597 and 1,758 ns in the median, against 582 and 757 ns. So on one
thread the gap is about the price of encoding, which its users pay elsewhere.

## Attempts

| change | result |
| --- | --- |
| Prefetch the ring's next lines for writing; check trails and copy long text in blocks (f88e418) | Atomic operations had been waiting for stores to lines that the agent's core held. |
| The agent stores a byte back into each line that it has read (bd5a9f1) | A line left shared is not fetched by the writer's prefetch. |
| Keep values and the ends of short text off the stack; one bounds check a write (aa2a194) | A visit's attributes went from 1,630 instructions to 1,385. In five alternating pairs the best visit went from 539-555 ns to 501-523, and the best span from 113-117 to 103-105. |
| Copy the two ends of short text as slices | Worse. The compiler merged all the sizes into one call of `memcpy`. |

The two changes to the ring were measured again at 6cd3dad by taking them out, in 12 alternating rounds:

| ring | ns a visit: median (range) of each round's best run |
| --- | --- |
| as it is | 393 (385-408) |
| without the prefetch | 423 (400-563) |
| without the stored byte | 750 (513-816) |
| without either | 742 (566-879) |

So the prefetch alone did nothing, and it is the agent's extra stores that halve the application's cost. A benchmark
whose collector runs on the recording thread would never have shown it.

## A second pass, by the instruction

Callgrind counted about 4,100 instructions a visit outside `memcpy`, and two thirds were not attributes. Each row adds to
the one above. Times are the range of six alternating rounds' best runs, on the faster machine.

| change | ns a visit | ns a span |
| --- | --- | --- |
| 2b9670e | 371-387 | 74-76 |
| A draft holds its first 2 KiB in itself. A thread's state has no destructor and no `RefCell`. Begin, Call and Reply are put together in the ring. Waking a parked chunk and wrapping round are left to a slow path (cd37c20) | 329-348 | 67-69 |
| A span's header, times and End record go straight to the ring; the usual `traceparent` skips the general checks | 309-339 | 64-67 |
| `tracestate` is written at fixed places, so that returning it need not copy 516 bytes | 301-326 | 64-67 |
| The slow path's arguments are built only when it is taken (7c61fb6) | 296-305 | 62-69 |

Several of these removed a stall and no instructions: a wide load of bytes that several narrow stores have just written.

The bolder designs were priced first, by breaking the code at cd37c20 to see the most that each could give:

| design | stand-in | ns a visit, against 334-358 |
| --- | --- | --- |
| Threads own their chunks, and a visit's count is biased to one thread | no atomic operation at all | 332-348 |
| A cheaper clock | no clock | 310-346 |
| Another prefetch distance | 1,536 bytes | 332-361 |

So none was built. The first would need a way to take a chunk back from an idle thread, and buys nothing. A coarse
clock would make short spans wrong.

Moving long text's encoding out of line, for smaller code, took 85 instructions a call and was undone.

What remains is about 3,100 instructions. By samples, `rdtsc` is 15% of a visit, attributes 22% and `memcpy` 10%; beginning the visit is
12%, and the rest of beginning, ending and appending spans and the call about 30%. An attribute takes about 45
instructions, since protobuf wants three lengths around it. Fewer would take keys sent by number and values of fixed
width, which the agent would have to turn into protobuf for every span. That was not tried: halving the attributes' 22%
would still leave about 350 ns.

## A third pass, by what waits

Runs of different builds were made to take turns every few milliseconds, and compared pair by pair. That shows a change
of 2% on a machine whose own speed swings by 60%. These are ratios of a visit's time on Zen 5, each to the row above.

| change | visit | span |
| --- | --- | --- |
| Varints and hex in vector registers, a window in the ring, span IDs from the visit's count, the clock's scale in the visit: 3,530 instructions became 2,940 | 0.93 | 0.89 |
| Bursts start again from the thread's home chunk ([ring.md](ring.md)) | 0.86 | 1.00 |
| Less drop glue, fewer bounds checks (e2110d5) | 0.97 | 0.97 |
| An attribute's start and key in one store (3d7140a) | 0.98 | 0.95 |
| A varint's length from a float's exponent, since `bsr` is slow on Zen 3 | 0.97 on Zen 3 | |

The wrong guess was that instructions were the cost: a sixth fewer gave a fifteenth of the time. A quarter of the samples
lay on atomic operations, which wait for the stores before them. The largest gain came from breaking the code to see what
was left: a ring of 8 KiB saved 10 to 18%, which pointed at the working set. Two million generated requests gave the same
headers and records as version 0.2.0, IDs and times aside.

The bolder designs, priced by stand-ins unless a commit is named:

| design | visit, Zen 5 | Zen 3 | why not |
| --- | --- | --- | --- |
| No clock | 0.89 | 0.85 | Every span needs its two times. |
| Attributes as raw words, which the agent turns into protobuf | 0.945 | | A new ring format, and more work in all than it saves. |
| A thread holds its chunk between appends | 0.94 | 0.97 | An idle thread strands its chunk, so a burst has less room. Taking it back needs `membarrier` and a list of threads. |
| Spans counted with a plain store on the visit's own thread (327c71b) | 1.00; a span 0.93 | | Releasing still needs an atomic operation, and now a loop. |
| No atomic operation at all | 0.89 | | Two threads that release at once could each miss that it was last. |

Writing straight into the ring was not built: the copy is under a tenth of a visit, and the reason under *The design*
stands. These changed nothing or cost more: reading the end time after the copy, reading the clock before the headers,
prefetching the headers, keeping the draft's length in a register, inlining a span's end, and prefetching 3 or 4 KiB
ahead. Prefetching 1 KiB ahead cost 10%, and copying 8 to 32 bytes without a branch 4%.

On Zen 3 the clock alone is 52 ns of a visit and 14 of a span. No stand-in, nor all of them together, comes
near the goal of 180 ns there.

In seven alternating runs on Zen 3, version 0.2.0 took 394 ns a visit (391-442) and 587 on 8 threads, against 337 (334-338) and 501 at 7c1503e. The best span
went from 83 to 76 ns, and the best request through the layers from 1,358 to 1,212. That row's median rose, from 1,397 to 2,147, with four runs of seven
in the machine's slow group against two; in seven earlier runs it fell from 1,750 to 1,337.

**The tower layers** hashed about a hundred bytes of header names a request, a byte at a time, and moved 256-byte buffers
by value. One pass over the headers and a smaller future took about a tenth off what they add (2d53c33). The rest is spread
thinly, much of it in `http`'s map and in allocating three header values.

**The `tracing` layer** got 4% slower on Zen 3, since its keys are not literals. Inlining its fields by type more than
made up for that.

## Measuring it

- Check the processor's family first. One machine was Zen 5, where an atomic operation takes 6 ns, and another Zen 3,
  where they hardly show.
- Runs fall into two groups about 1.6 times apart, for every tracer, most likely by whether the core's other hardware
  thread is busy. Compare the best of alternating runs, or instructions.
- The slowest 0.1% of spans seemed to take 5 µs. Those were page faults of the benchmark's own list of timings. With
  the list filled first, it is 340 ns.
- All this is with warm caches. In a real service the same code costs some twenty times as much, which matters more than
  anything above: see [latency-overhead.md](latency-overhead.md).
