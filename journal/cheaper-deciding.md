# Cheaper deciding

## The problem

The `parts` threads took about half of a coordinator's 250 µs a trace. The aim for them was 35 µs, and 8 kB for a trace that waits. **Both are missed.**

At 2,000 hosts no function had over 6.5% of the process's samples. On one machine the allocator had a quarter of these threads' samples. The hottest instructions were reads of a stream or a host that had left the cache,
and copies that waited behind stores to cold memory. In the full-size run a fifth of the settling traces were reopened, and no metric said why.

## Measuring

The machine was shared, at load averages of 60 to 1,000, and one build's cost varied by a third from minute to minute. So `cargo bench -p backtrail-coordinator --bench parts` plays 2,000 scripted hosts at 12,500 traces/s on one thread, and times only the turns.

Builds that ran side by side, each on its own core, still changed places between runs: two gave 72 and 80 µs, and then 83 and 67. **Moving every process to the next core each 150 ms** made two copies of a build agree within 2%.
Figures compare only within a row. All but rows 2 to 4 had huge pages, as a coordinator does; the benchmark by itself has none.

## Each change by itself

| Change | µs before | after | Gain |
| --- | --- | --- | --- |
| 1. A settling trace commits and releases its hosts without becoming a collection again. | 87.1, 88.6 | 77.7, 79.7 | 10% |
| 2. Asks and decisions read a table of 16 bytes a host. A repeated crumb reads no stream. | 80.9, 82.0 | 79.3, 79.1 | 3% |
| 3. Three triggers need no allocation of their own, and nor does the message that covers one. | 79.3, 79.1 | 79.0, 77.2 | 1%, which is within the noise; 460 bytes |
| 4. Facts and digests are appended as bytes, and read at the verdict. | 79.0, 77.2 | 75.9, 74.4 | 4% |
| 5. A piece stays in the buffer in which it came. Its spans are copied once, at the verdict. This replaced the buffer of row 4. | 59.8, 59.1 | 56.5, 56.3 | 5% |
| 6. The next traces are prefetched while one is handled, and not eight at a time. | 56.5, 56.3 | 54.6, 54.4 | 3% |
| All of them, with the cheaper digests and skeletons of the same day | 87.1, 88.6; 87.7, 86.8 | 61.5, 61.4; 64.7, 65.2 | 28% |

Real clusters of 120 hosts ran side by side on twelve crowded cores, one pair each. At 4,000 traces/s these threads took 120 µs at 64dd4f9f and 78 at e8185054. That also includes keeping each part on one thread, and the cache of free blocks.
Rows 5 and 6 together gave only 3.5% and 0% in two such pairs at 6,000/s. A turn there has about two traces, so there is little to prefetch.

On a quiet machine, three alternating runs gave 67.1, 67.0 and 72.9 µs with row 1 alone, and 55.1, 58.2 and 54.2 at b421cb7d.

At full size, on 7cdb0fe3, the coordinators took 19.9 cores for 75,000 traces/s. These threads had 37% of the listed samples on one of them, which is about 95 µs a trace.

## Reopening

Nearly every reopening on a healthy cluster was a further trigger's offer. A settling trace now lists the trigger in its seal and answers it, unless it raises the class, changes the main trigger or names a new host.
That is sound because a subscribed host sends new records unasked, or claims them at the closing round.

| At 4,000 traces/s | Before | After |
| --- | --- | --- |
| Reopenings for a trace | 0.131 | 0.003 |
| Verdicts for a trace | 1.20 | 1.00 |

`reopened_total` now has the reason. In a run that was short of CPU, 0.48 a trace were for a late closing round, and 0.004 for anything else. So the fifth at full size may have been stalled hosts, which this change does not help.
Hits were under 0.002 in every run, so they got no shorter path.

## Memory

A waiting trace takes **12.9 kB, for 14.8**. That is the growth of the resident set between a storm with the wait and one without, at 4,000 traces/s. The benchmark gives 12.4 for 15.0.
Most of that gain is probably the skeleton, which no longer has a second copy of the digests.

The spans are 4.7 kB of it. By estimate the skeleton is 1.8, the seal with its triggers and headline 1.2, and the entry with its streams 1.7. The rest is the allocator's.
The first three are what the store is sent, and come to 7.7. So 8 kB needs the trace compressed before its wait, and no trimming of the entry reaches it.

## What failed, and wrong guesses

- **We expected cold memory to be most of the cost.** Rows 2 to 6 removed most of a piece's cold touches, and gained 15% together. What is left is spread thinly: making the seal is 29%, reading the pieces at the verdict 12%, taking them in 11%,
  offers 9%, the proof 5%, settling and releasing 7%, and most of the rest is prefetching.
- **Row 5 first cost 2.5 kB a trace.** A batch of two pieces kept a buffer of 8 kB alive. A buffer that is under half full is now copied, which takes 2% in the benchmark, whose batches are all small.
- Row 1 first forgot manual triggers, which then never ended. The scripted cases passed, and four of the simulator's seeds did not.

## Not built

| Idea | Why not |
| --- | --- |
| A small type for a walking trace, which becomes a collection only at its verdict | About 8% by the profile, for a second copy of asks, dates and timers. |
| Keeping the seal of a request that ran on, so that its second revision reads nothing | A ruling or another coordinator may have changed the trace since. A new seal would find that out, but a verdict of "unchanged" would not. |
| Lifting the gap for a first export by a ruling | It would save that read and the second seal. It needs a new kind of ruling, and a closing round for stored traces. **Requests that run on cost what they did.** |
