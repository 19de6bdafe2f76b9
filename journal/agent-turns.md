# How often an agent wakes

## The problem

In a storm a host serves 450 pieces a second to several coordinators. Answering each frame as it came, 100 agents took
3.5 cores. A wake-up finds every cache cold, and costs more than the few pieces that it serves.

## What was tried

| change | result |
| --- | --- |
| Rest 40 ms between turns, after a burst of 16 that lets a lone trace's walk run at full speed (9e24baa) | 3.5 to 1.3 cores for 100 agents |
| Fetch the compressor's tables and a piece's records in one stream before use (2593f79) | 0.81 and 0.91 to 0.72 and 0.79 cores for 70 |
| Rest 80 ms | 15% less CPU; p99 to stored from 301 to 420 ms. Not kept for all hosts |
| Rest 100 ms, with the rule for streams below unchanged | only 7% to 11% less |
| Let busy hosts rest, and rest 100 ms on a starved host (6614acf) | 1.08 and 1.01 to 0.91 and 0.84 cores for 70, with TLS |
| `timerfd` in place of the runtime's timer, whose wheel wakes twice for most 50 ms deadlines (6614acf) | an idle agent 0.31% to 0.26% of a core; 70 in `steady` 0.54 to 0.50 cores; no gain seen at 9,000 visits/s |

Runs in a row of this table were side by side on a busy machine, once or twice each, so only their ratios count.

The rest is a plain sleep of the thread. Waiting in the runtime would end with the next frame, which is the wake-up to
be saved. Rings are still drained on time during it, since a burst must fit in a ring.

**Why the longer rest first did so little.** A turn that sent 96 KiB was taken for a giant trace's stream, and skipped
its rest. But a busy host sends that much in any turn of a storm, and a longer rest made more hosts do so. A stream is
now a large turn that also ran out of credit.

**Why it depends on starvation.** Latency comes before cores, so a host with CPU to spare keeps 40 ms. One that wakes
the agent over 1 ms late on average is short of CPU, and its applications need what the longer rest saves. 100 ms keeps
four rounds of a walk inside the 700 ms after which it becomes a roll call.

**Drains** aim to find a ring 1/24 full, and come at least every 50 ms. At 100 ms a giant request had filled most of a
ring before the first drain (1c4c4ee). On a busy host they come sooner, to keep each one
short: see [latency-overhead.md](latency-overhead.md).

## What is left

The aim was 120 µs of agent CPU a trace, so that 2,000 agents in a storm would take 9 cores of one machine. It is missed.
With 200 hosts and two coordinators a trace takes 211 µs (203 to 213 in three runs), where 0605110 took 249 in between;
TLS makes it 225, and a machine that is oversubscribed 320 to 350.

The guess that system calls were to blame was wrong. A turn makes one wait, one read and one write a link,
and one `statx`, and without TLS the kernel had only a quarter of the time. The profile with TLS,
before the last change, is flat:

| part | share |
| --- | --- |
| Reading and writing links, TLS included | 20% |
| Encoding frames, mostly squeezing pieces | 16% |
| Draining and indexing | 17% |
| Squeezing into the pool, with the faults of its fresh pages | 13% |
| Building pieces, and the journal | 11% |
| Sleeping and polling | 9% |
| Asks and releases | 9% |

On a real host this is about 1% of a core. It matters only where a whole fleet shares a machine and its caches.
[Squeezing a record once](squeeze.md) for both pool and link would save little.

A faster compressor and reading each piece once did not move it. Side by side in a storm on 40 hosts, agents took 0.32, 0.33 and 0.33 cores at
2b9670e, and 0.30, 0.33 and 0.33 at d9bf43e. Those changes save instructions, and these agents wait for cold memory. Brief drains came in between,
and added a wake-up to most turns until a drain could wait half its interval for the next (d9bf43e; 0.32, 0.34 and 0.34 before it).

## A quiet agent

With eight links, TLS and 9 pieces a second, an agent takes 0.4% of a core (0.24 cores for 60, at 2b9670e and at 101adb9 alike).
System calls are a third of that: sleeping 13%, writing to links 13%, polling 7% and looking for new rings 5%. The rest is cold
caches. So the cost is in the number of wake-ups, and those have two causes.

- **Roll calls.** Eight coordinators with five rounds a second each keep an agent at its 25 turns a second, with nothing to send. Only
  they can change that, by keeping to a shared beat (b125f22).
- **Drains,** 20 a second. A doorbell needs a system call on the request thread, which the SDK promises not to make. Draining a quiet
  ring every 100 ms would save about 0.1% of a core, and halve the burst that is recorded without loss. Neither was built.

## Fetching ahead

| change | result, side by side |
| --- | --- |
| Fetch the index, pins and first records for 64 messages before handling them (8013b62, removed in 9a45dff) | Under 2% of 25 agents' time in a storm. A piece's misses already overlap, and the rest of the profile is flat. |
| Pins without inline lists, and 32 KiB of decompressed segments in place of 512 (a2fed61) | No CPU; those agents took 383 to 397 MiB, against 427 to 431. |
| Fetch the hot slot 2 KiB ahead of each record | 4.06 and 4.58% of a core at 9,000 visits/s, against 4.52 and 4.81. |

Two agents on neighbouring cores differed by up to a fifth with the same code, so the last row had both on one core.

A storm's agent is therefore no cheaper. A tenth of its time in a short run is the first touch of its pool, a tenth is waking, and an eighth is compression.
Decoding is 3% of a coordinator, so no change to the links' format could save it a core.
