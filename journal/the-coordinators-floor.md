# Why a coordinator stays at three times its floor

## The problem

The aim was 0.6 of 0.7.0's coordinator CPU in the storm, with no more bytes and no dearer agents or store nodes. The floor is 0.22. **The aim is missed, and none of the designs below comes near it.**

## The profile

One coordinator at 4,000 traces/s from 100 hosts, without TLS, on four cores of a crowded machine. It took 175 µs a trace. The floors assume that no cache is missed twice and no branch is mispredicted.

| Stage | Share | µs | Floor, µs |
| --- | --- | --- | --- |
| Packing; of it zstd | 44%; 11% | 77; 19 | 20 |
| The verdict and the seal; of them the digest and headline | 19%; 8% | 33; 14 | 14 |
| Pieces, offers and the walk | 16% | 28 | 5 |
| Links | 12% | 21 | 8 |
| The fleet's thread and the store's client | 9% | 16 | 3 |

The shares are rounded from three profiles. Outside the packer, only two source lines had over 0.4% of the samples, and both wait for memory. The aim needs 70 µs, which is nearly all of packing.

**A limit on the data segment hides huge pages.** Under `ulimit -d` of 12 GiB the kernel refuses the second arena's 16 GiB of address space, and the coordinator silently uses small pages. Our first profiles had that fault, and overstated the parts by a quarter.

## Measuring

The machine's load was 100 to 200, and one build's time varied by half. So the old packer and the new were linked into one program, and took turns on each pack of 170 real traces from a storm, 9,155 in all.
Each figure is the median ratio of some 200 such pairs or more. Two copies of one packer gave 0.997 to 1.010 in thirteen runs. Every trace's note had the same bytes in every variant.

## Designs

| Design | Packer's time | Bytes a trace | Kept |
| --- | --- | --- | --- |
| 0.7.0 | 1 | 5,092 | |
| **Share more between traces** | | | |
| Blocks twice as large | 0.94 | 4,865 | Nearly |
| Four times | 0.90 | 4,677 | No |
| One block for a pack | 0.89 | 4,550 | No |
| One block for 1,000 traces, which bounds a shard's dictionary | Not paired | 4,389 | No |
| **Work once for each template** | | | |
| A template has its constants' hashes, and a known constant is not copied. Its first span tells whether all have failed, where no value can change that. Distinct terms are counted in one pass. | 0.97 | 5,087 | Yes |
| With those, digits are hashed in a later pass, so that no load waits for a store | 0.96 | 5,087 | No |
| **Compress less** | | | |
| Only Huffman coding for the rows' codes; the words' codes; the listing | 0.96; 0.99; 0.93 | 5,250; 5,127; 5,652 | No |
| zstd takes longer steps in those three | 1.00 each | 5,145; 5,117; 5,173 | No |
| **Compile better** | | | |
| x86-64-v3, against 1.01 for the same build without it | 1.01 | | No |
| Profile-guided, trained on these very traces, likewise | 0.99 | | No |
| **What was kept, with the later pass** | **0.91** | **4,893** | |

The last two compiler rows cover only the packer's own crate. The deciding code is larger and colder, and was not tried.

**A dictionary for each shard would not reach the aim.** Sharing eight times as much removes only a ninth, because most of the time goes into values that never repeat.

**Blocks have about 38 usual traces in place of 22.** That takes 200 B off each of three copies and two crossings between zones. The price is that a read or a prior opens 1.7 times the bytes.
We stopped there because an heir reads thousands of priors a second. Blocks of spans with no template are as large as before.

**The shared outcome gains little in the lab,** where few spans have a status. It serves spans whose status or response code is part of their template, each of which was made OTLP to find one term.

## Wrong guesses

- We took the packer for bound by its instructions. Neither wider instructions nor a guided compiler moved it, so it is more likely bound by mispredicted branches. The machine has no counters to show that.
- We suspected that the host forbids loads to pass earlier stores. A loop whose stores had late addresses ran as fast as one without.
- One load, of freshly written digits, had 6% of the rows' samples. Removing its wait gained under 1% of the packer.

## What is left

Each remaining item that we found is about 1% of a coordinator or less: writing the facts again for the skeleton, reading them twice, listing a digest's hosts, and serialising asks a byte at a time.
Only less work for a trace would give more, and each such design has a price that was ruled out: no terms until the store's later pass, or no headline and skeleton until a trace is read.

## In a storm

In [three alternating runs](packs-cross-twice.md#measurements) at 25,000 traces/s, the coordinators took 4.69, 4.15 and 4.13 cores, against 5.11, 4.00 and 4.28 without these changes.
**That shows no gain.** The packer's figures predict 3 to 4%, which is within the noise. Packs were 3 to 4% smaller. A read's p99 was 18.1 and 18.7 ms against 17.4 and 17.7, and a search's 108 and 91 against 90 and 87, in the two pairs that did not stall.
Each store node held about 170 MiB more, which is within its default warm memory.
