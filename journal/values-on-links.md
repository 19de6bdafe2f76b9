# Facts and values on links, and why values stop at the packer

## The problem

The new proof and the digest made collection dearer. At quarter size on separate machines it took 5.79 coordinator cores, 2.22 store cores and 558 MB/s,
against 4.21, 2.01 and 525 for 0.3.0. The aim was half of 0.3.0's cores, 0.7 of its bytes and 0.8 of its disk. **None of the three was reached.**

A profile of `storm --hosts 100` with TLS was flat. The kernel had 18%, the allocator about 11%, and the digest about 7%. Unsqueezing, splitting and
compressing spans had about a quarter. No function of ours had 4%.

## The roofline

A trace has 40 spans. Their fresh IDs and numbers are 2.6 kB, and templates leave 103 B of values a span, or 4.1 kB. A pack adds 0.7 kB of search filter,
and about 1.3 kB of evidence, skeleton and directory. It crosses the network three times.

So with templates free of charge, a pack is about 5.9 kB and a trace moves about 25 kB, where 0.3.0's packs are 5.2 kB. This arithmetic said before any code
that values could not reach the byte targets on the lab's traffic. I built them for the CPU, and expected a fifth off a coordinator.

## What was built

1. **Facts** (kept). The agent reads its own records, and sends facts, a digest and span bytes. The deciding thread reads the facts straight into the trace,
   and digests wait as bytes until the seal. Facts refer to each other by place, so a closed visit with its call takes under 40 bytes, on a link and in a skeleton.
2. **Values on links** (kept). A span crosses as the pool holds it. The lab cuts statements at any length, so a host has about 25 templates for each, and each
   link must be sent them all. A template is therefore defined as an edit of the longest one of its family. This replaced `squeeze`.
3. **Values on disk** (removed). The packer copied the values and hashed search terms from them, and only readers made OTLP. A coordinator numbered all
   templates in one growing list. It wrote that list to a shard as a dictionary, once repeated definitions had cost that shard as much as the list would.
   A leader refused a pack whose dictionary was missing or old, and a trace expired with its dictionary.

The commit "Split spans again when packing, and drop the dictionaries" removed the third. Its parent has it whole, with tests for a lost leader, a lost disk and expiry.

## Measurements

`backtrail-lab run storm --untimed`, without TLS, one run each. The three builds ran at the same time, on 32 threads with a load average over 200. CPU is each role's whole
time over the flagged traces, start-up included. Bytes are the coordinators' counters. Trust the bytes; the CPU can show only a large difference.

| a trace | 0.3.0 | facts | facts, and values to the disk |
| --- | --- | --- | --- |
| **40 hosts, 25 s** | | | |
| Bytes from agents | 8,821 | 9,224 | 6,829 |
| Bytes of packs | 5,191 | 5,420 | 5,407, of which 84 dictionaries |
| Coordinator µs | 337 | 370 | 409 |
| Agent µs | 274 | 413 | 473 |
| **100 hosts, 15 s** | failed its checks | | |
| Bytes from agents | | 9,289 | 7,085 |
| Bytes of packs | | 5,816 | 6,178, of which 124 dictionaries |
| Coordinator µs | | 265 | 278 |
| Agent µs | | 455 | 510 |

The last column's build also has the pool's templates and the bounded searches, which the middle one lacks. So its agents' CPU is not the link's doing alone.

The design that was kept has the last column's links and the middle column's packs. By their sum it moves 24.1 kB a trace with 40 hosts, against 25.3 for 0.3.0.
**It was not itself measured in a release build.** Nor was the first step measured fairly against its parent: its coordinators took 1.47 times the store's CPU in one
run, and the parent's 1.7 and 2.0 times in two, at different loads.

## Why values on disk lost

- **The splitter was already good.** It finds a statement's tail in the same block, where values repeat it in each span. At 100 hosts values took 6% more.
- **Templates miss the cache.** A block of 16 traces meets hundreds of different ones. Walking them for search terms took 9% of a coordinator's samples, where
  splitting and unsqueezing had taken 16%. But zstd then spent longer on the values, which hardly shrink, and the two profiles' totals differed by 5%.
- **It cost a promise.** A trace must not outlive its dictionary, so shards had to keep everything up to a hundredth of the retention longer.

## Wrong guesses

- **"A block can carry its own templates."** By my estimate 35 of a trace's 40 spans have a template that is new to their block, at 400 B each. That was rejected on paper.
- **"Agents should send search terms."** A trace has about 330, and a filter needs all 64 bits of each. That is 2.6 kB, more than values save on the link. Not built.
- **"Moving the reading to agents is free."** They do it with colder caches than a coordinator has. Agents are now dearer than under 0.3.0 in a storm, by a share
  that these runs cannot separate from the other changes.

## What is left

The packer decodes values and splits them again, so a span is still encoded twice. Leaving the values uncompressed would give the third design the CPU that it was built
for, at more disk. Idle links, the skeleton's 600-byte digest, and upload straight to the store were not worked on.

[Format 7](values-in-packs.md) stores values after all, with no dictionary.
