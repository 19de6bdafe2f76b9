# The main job, the number and the target

**The job.** A request is flagged. On-call finds and opens its complete, durably stored trace, or is told exactly what
is missing.

**The number.** The share of flagged requests that are complete and readable within 10 s, during a storm. Refusals
count as misses. After it come the p99 wait, then cores, memory and network bytes.

**The target.** 100% at 2,000 hosts and 75,000 traces/s (40 spans of 500 B over 12 hosts: 1.5 GB/s and 900,000
pieces/s), with a p99 wait of 2 s, on 16 cores of coordinators and stores with three replicas. The goal is the same at
150,000 traces/s, 0.5 s and 8 cores.

**Why that number.** Hindsight (Zhang et al., NSDI 2023) showed that recording everything locally is cheap. What it
leaves open is the storm, when tracing matters most and the buffers overwrite what is being chased, and honesty: it has
no verdict, so a trace with a third of its hosts missing looks like a whole one. A share of *complete* traces can only
be measured by a system that knows which are complete, so the number forces both.

**What follows from it.**

- 900,000 pieces/s on 16 cores is 17 µs a piece for everything, three disk writes included. A round trip costs about
  7 µs on loopback, so nothing may cost a message for each piece. Everything is batched by peer.
- 1.5 GB/s leaves no time to decode spans. They are written once, by the SDK, as OTLP protobuf, and only scanned
  after that.
- The checker shares no verdict logic with the product. It compares what the services recorded with what the HTTP API
  returns.
