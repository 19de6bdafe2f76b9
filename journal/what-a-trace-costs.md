# What a trace still costs, against its floor

## The problem

After [values on links](values-on-links.md), the quarter-size storm cost 1.41 times the agents' CPU of 0.3.0, 1.22 times the coordinators', 0.99 of the bytes and 1.04 of the disk.
The aims were 0.6, 0.5, 0.7 and 0.8. **They are still missed.** This entry says where the difference came from, what was removed, and what the rest is.

## Why it had become dearer

Shares of each role's samples in `storm --hosts 200` with TLS, at 499d723. Version 0.3.0 had no digest. It read facts on the coordinator, and sent squeezed records.

| work | agent | coordinator |
| --- | --- | --- |
| Making OTLP of each span's values | 11%, only to read the span's IDs, times and name | 8%, to split it again |
| The digest: making, reducing, merging and storing it | 9% | 8% |
| Gathering and writing facts | 4% | 1% |

It was not wake-ups or packets, which were as in 0.3.0.

**And roll calls go to every host.** A quarter of the storm's traces have an open edge: a proxy, a queue or a hedge. Version 0.3.0 believed the service's name, and put 191 of 10,053 traces to the whole fleet.
[The proof](the-proof.md) believes no name, and put 2,646 of 9,946 (40 hosts, one run each). With 500 hosts that took the bytes to agents from 1,050 a trace to 1,770.
With 2,000 it would be 2.6 kB more, a sixth of a coordinator's traffic, and 19,500 fingerprints a second for each agent. **This is the largest cost that a design could still remove**, and the only one that grows with the fleet.
It needs hosts to report the routes on which they have received calls, so that an empty answer can vouch for the other routes. That changes the proof, and was not built.

## What changed

1. **Agents [answer on the beat](answering-on-the-beat.md).**
2. **A piece is not decoded** (3ca72fe). Values begin with the IDs and times, and a link notes once for each template its name and whether its spans can show a failure. Only a span that can, or that
   came through an exporter and is known by its hash, is made OTLP. Allowances count a span with its template, which is about its length as OTLP. The digest's reduction stopped sorting and allocating.
3. **Digests and spans are read into the buffers that use them** (a10957d). A coordinator had copied each node three times and settled it twice, and copied each span three times before splitting it.
4. **Span IDs as steps.** The Rust SDK's IDs within a visit differ by a small multiple of a constant. The pool knew that; links and packs now write such an ID in one byte.
5. **zstd in a storm.** Packs had turned to LZ4 from 20,000 traces/s. By [earlier figures](foreseen-heads.md) zstd costs 7 µs more and saves 620 B, which is 11 µs on three replicas. A coordinator that is short of CPU still turns to LZ4.
   This changes nothing at the quarter size, and was not measured at the full size.

## Each change by itself

`backtrail-lab run storm --hosts 500 --coordinators 3 --stores 6 --untimed -- --tls`, with the store in memory, on one machine of 32 threads that ran nothing else. The builds took turns, twice.
CPU is from the kernel over 7 s of the steady storm, and bytes are from `ss`. Every run passed the lab's checks, on one trace in 200. Each row adds to the one before it, and all figures are for one trace.

| build | agents, µs | coordinators, µs | stores, µs | from agents, B | pack, B | all, B | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 266, 309 | 193, 225 | 80, 91 | 8,850 | 5,950 | 28,040 | 586 |
| The start, 537aca9 | 519, 414 | 290, 269 | 209, 96 | 7,050 | 6,120 | 27,560 | 713 |
| 1. On the beat | 464, 409 | 288, 278 | 165, 97 | 7,050 | 6,130 | 27,600 | 693 |
| 2. No decoding | 405, 353 | 264, 252 | 144, 91 | 7,010 | 6,080 | 27,430 | 688 |
| 3. Fewer copies, and kinds read from the values | 335, 320 | 250, 238 | 94, 88 | 7,040 | 6,080 | 27,480 | 686 |
| The SDK writes templates, e93bc7a | 308, 289 | 262, 247 | 96, 90 | 7,000 | 6,090 | 27,480 | 685 |
| 4. IDs as steps | 307, 292 | 261, 249 | 93, 89 | 6,810 | 5,910 | 26,660 | 684 |

Single figures are from the second round. The machine was slow in the first round's second to fourth runs, as the stores' column shows, and 0.3.0's two runs differ by a sixth.
Against their mean, the last row is **1.04 for agents, 1.18 for coordinators and stores together, 0.95 for bytes and 0.99 for the disk**.

**A mistake on the way.** The first version of the second change still decoded half the spans. The lab gives a server span and its children the same name, so their *kind* is in the values and not in the template. The third change mended that.

## The floor in bytes

A trace in the storm of 200 hosts, counted by message and by stream before the fourth change. The parts of a link are scaled to its total, and the first row of a pack is what the others leave.

| from agents | bytes | in a pack | bytes |
| --- | --- | --- | --- |
| Span values | 3,850 | IDs, hex, times and lengths, which do not shrink | 2,890 |
| Digests | 970 | Search filter and outline | 890 |
| Facts | 900 | Evidence, skeleton, sources and new words | 1,200 |
| Labels and groups' heads | 420 | Statements, as numbered words | 520 |
| Offers | 320 | Shape of the spans | 110 |
| Templates, statuses, roll calls, frames and TLS | 160 | Directory | 70 |
| **All** | **6,620** | **All**, sent three times | **5,680** |

Asks, releases and roll calls to agents are 1,230 more.

0.3.0's pack is 5,250 B here, so the aim for the disk is 4,200. The first two rows and the directory are 3,850 by themselves, before any evidence or statement. **No stored form reaches 0.8 at this size
with today's search filters.** With 2,000 hosts a block has few statements twice, 0.3.0's pack is 6,900 B, and a dictionary that packs share might. That design was [built and removed](values-on-links.md#why-values-on-disk-lost).

Three copies of a pack are 68% of all bytes, so nothing done to links alone can reach 0.7 either.

## Not built

| idea | what it would save | why not |
| --- | --- | --- |
| Send only the length of a statement's tail, where the link has had a longer one | About 900 B from agents | It serves the lab, which cuts statements at any length. Real tails are arguments and messages, which do not repeat. |
| Digests that refer to the facts for a visit's IDs, and to the source for its names | About 400 B from agents | It ties the digest to the link, and saves no CPU. |
| Releases without their trace ID, and a packed trigger in asks | About 400 B to agents | An agent would need a second table of pins. A frame to an agent is one packet either way. |
| A narrower digest in a complete revision's skeleton | 100 to 200 B a copy | A host with late work sends its whole piece again, and the long spans are what keep its callers from looking like the longest wait. |
| Store values as they are, with each block's templates | A sixth of a coordinator, less the search terms | A block's spans would grow by about 1 kB a trace. |

The savings in that table are estimates.

## The profile that is left

| agent (e93bc7a) | share | coordinator (a10957d) | share |
| --- | --- | --- | --- |
| Draining rings into the pool | 23% | Packing: decoding 8, splitting 7, zstd 8, words and filters 8 | 31% |
| Facts, digests and frames | 23% | Deciding and sealing | 26% |
| Pins, pieces, watches and the journal | 22% | Reading and writing links, with TLS | 23% |
| Reading and writing links, with TLS | 14% | Sleeping and waking | 9% |
| Sleeping and waking | 12% | The store's client | 5% |

These are of 200 hosts. No function of ours has 6% by itself. All the agents share one machine's caches in these runs, so each piece begins with every table cold.
