# Cheaper digests

## The problem

Sealing took 33 µs of a coordinator's 313 a trace. A probe that stored the digests unmerged took 6, but made no headline.
The digest's benchmark had one trace that stayed in the cache, and did not use the coordinator's path. It now has 5,000 uneven traces, half of which fail, and prints a checksum of
every headline and stored digest. Those traces have a client span for each call, so their digests are twice the size of the lab's.

## Steps

µs a trace, each the least of seven passes on a shared machine. Each column includes the one before it. The first and last rows are three alternating runs with three seeds.
The others are one run each, scaled by the run of the old build beside it. The checksum was the old build's in every run.

| step | merging | with the headline | with the stored digest |
| --- | --- | --- | --- |
| Before | 6.3 to 8.1 | 12.6 to 15.4 | 23.7 to 24.7 |
| No copy for the headline unless a clock differs or a visit runs; names as 23 bytes and a tag; one codegen unit | 6.5 | 10.9 | 20.1 |
| Names as three words; pieces read without serde; all searches for children made together | 4.0 | 7.5 | 18.2 |
| Names of 24 bytes again, so that a node moves without a call | **3.9 to 4.0** | **6.2 to 6.4** | **16.2 to 16.9** |

Agents build the same digests in 21.5 to 22.8 µs against 23.0 to 24.3.

**A wrong guess.** A padded array of bytes was to make names cheap, and merging gained nothing by it. An array of 23 is copied with overlapping stores, and each later load waited for them.

## Not built

| idea | why not |
| --- | --- |
| Store a small trace's digests as they came | Reducing them is only 2% of a coordinator in the storm, or 4 µs. The unreduced ones are about 350 B longer, which by estimate costs zstd and three replicas as much, and the disk may not grow. |
| Store no digest, and make it again from the spans for a later revision | Spans do not say which calls had no reply, which visits still run, or what redaction hid. The answers would differ. |

[A later change](a-traces-bytes.md) stores small traces' digests as they came after all, less what their spans repeat.
