# Search

## The problem

Any attribute must be searchable, over 2 million traces in under a second, while 75,000 more arrive each second. A trace of
the pack benchmark has 313 distinct terms, and half of them are IDs that never recur. The storm has 213 µs of CPU a trace for
everything, and each of three replicas must be able to answer. The plan was to use an existing index or columnar library.

## What was chosen

Search is **not** built on one. The filters are Parquet's split-block Bloom filters, from the `sbbf-rs` library. The file
that holds them (`search/segment.rs`, about 260 lines) and the query path are our own.

The coordinator hashes terms in the pass that packs a trace, and puts a filter in the pack. A store node never decompresses or
parses a span to index it. It copies filters into segments, transposed so that a search reads 32 bytes a trace for each
term. Every candidate is then read and checked, so a false positive costs time and is never a result.

## Against an inverted index

Tantivy 0.25 was measured afterwards, on its best terms: 100,000 of the same traces, terms already hashed to `u64` and without
repeats, no positions or frequencies, nothing stored, one writer thread, a commit every 6,250 traces. Three runs each, as
process CPU time on a busy machine, which inflated our own figures by up to two times.

| | µs a trace a replica | cores in the storm, three replicas | bytes a trace | one term |
| --- | --- | --- | --- | --- |
| Tantivy, never merging | 666, 839, 681 | 153 | 3,151 | 0.09 to 0.17 ms, over 100,000 |
| Tantivy, default merges | 1,428, 1,511, 1,424 | 321 | 3,592 | 0.02 to 0.03 ms, over 100,000 |
| filters, on the store nodes | 2.1, 3.2, 3.4 | 0.7 | about 900 | about 100 ms, over 2 million |

Hashing terms costs the coordinator at most 10 µs more, once. Tantivy answers far faster, and would take ten times
the whole budget to do so. Searches are rare and traces are not.

A columnar file such as Parquet was not measured. It would have each replica decode every span, which alone is about 10 µs a trace,
and its filters cover a row group, so that a hit means scanning the group. Only the 56-byte rows of times and classes would suit it.

The price of our choice is that a search for a rare value is linear in the traces of its time range, and that only exact
values match. [A second level](skipping-segments.md) later removed the first of these.

## False candidates

They are most of a rare search's time, since each is a disk read and a block to decompress. Going to 20 bits a term cut them to
a third, for 2.5% more bytes in a pack (79f106d).

Searches for an absent value still had a long tail: on 500,000 traces, p50 78 ms and the slowest of forty 425 ms. Traces share
most of their common terms, so their filters are not independent, and a value whose bits overlap a common term's passes very many.
Salting the bits with the trace's ID (bca0583) keeps the choice of block, and so the transposition. False candidates in a
million traces, over 2,000 absent values, in three runs of the pack benchmark:

| | p50 | p99 | most |
| --- | --- | --- | --- |
| plain | 250, 250, 200 | 2,200, 2,900, 2,500 | 10,550, 16,000, 14,300 |
| salted | 350, 300, 300 | 1,050, 1,000, 1,050 | 1,300, 1,400, 1,250 |

On a quiet machine with 2 million traces, the slowest of fifty such searches then took 914, 425 and 180 ms in three runs, so a
tail remains. I suspect the 700 or so disk reads, which queue behind three replicas' writes there, and did not confirm it.
