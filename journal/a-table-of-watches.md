# A table of watches for the whole storm

## The problem

Each host watches every flagged trace for 60 s: 4.5 million in a storm. The default table had 4.7 million places, so it had no slack even with [one roll call](one-roll-call.md). Its index doubled
by linking every entry again, and all hosts reached each doubling together. A fingerprint cost 60 ns, against a floor of 12.

## Measurements

`cargo bench -p backtrail-agent --bench roll_calls` empties the processor's caches between rounds, as an application would. The machine was crowded, so compare the rows only with each other.
A visit costs about 310 ns when nothing is watched.

| step | a fingerprint: mean; median call, ns | a visit in the storm, ns | third slowest call, ms | watches last, s |
| --- | --- | --- | --- | --- |
| Before | 73 to 94; 38 to 45 | 447 to 573 | 17 to 35, and the slowest 50 to 102 | 61 |
| Six-byte entries, no relinking, a sieve in huge pages, the Elias-Fano code | 45; 25 | 677 | 1.9 | 73 |
| Tags in the pointers | 55; 32 | 767 | 1.7 | 73 |
| Whole chains fetched ahead | 40 to 44; 25 | 478 to 515 | 1.2 to 1.7 | 73 |

The second row's changes were not timed one by one.

## What each change is for

- **Six bytes.** An entry had 24 bits of its coordinator's ID. It now has a place in a table of 128 coordinators, so the same 36 MiB hold 80 s. Runs with a header would take five bytes, but ten for a quiet fleet's rounds of one.
- **No relinking.** Past 32,768 entries the index takes its final table, and keeps the old one until its entries have left. Doubling with several old tables was rejected: a look-up would read five of them during a storm's first minutes.
- **The Elias-Fano code.** A round of 2,500 takes 3.87 bytes for each fingerprint in place of 5, which is 2.3 kB a trace at 2,000 hosts. Decoding takes under 4 ns, and a coordinator codes each round once. Golomb's code would save half a bit more, and must be decoded in sequence.

## A wrong guess

I halved the index to 16 MiB and watched only the cost of a fingerprint. But every visit looks itself up in that index, and longer chains cost the 9,000 visits a second about what the 75,000 fingerprints had saved.
Tags in the pointers spare the reads of the pool, and alone they made it worse, because a walk then read each link unfetched. Fetching one step of all a batch's chains at a time brought a visit back to its old cost.

## What is left

The median is twice the floor. A fingerprint makes two cold touches, in the sieve and in the index, and the mean adds the first touch of each page and the sieve's rebuilding.
One or two calls in a run still take 8 to 33 ms. They were not profiled; the sieve is built in one step, from 1.7 million traces.
