# Trimming a flat profile

**Problem.** `walk` gave 23,500 traces/s a coordinator core against a required 30,000, and the storm's coordinators took 16 to 20 cores.
[The last attempt](foreseen-heads.md#the-rest-of-the-walk) had left no function above a tenth of the profile.

## Measuring

On a shared Zen 5 machine one build gave 25,600 to 41,200 within ten minutes, so alternating runs could not show a 5% change.
Two clusters ran at the same time on the same six cores instead, each with `walk --hosts 12 --seconds 6 --rps 22000`. The ratio within
such a pair mostly varied by 2 or 3 points. Four of some 70 runs failed when the cores fell behind; the one that was examined, of the old build, had refused traces.

| step | gain in each pair |
| --- | --- |
| The first two commits below, against 5a8efcd | 12, 9 and 6% |
| The third, against those | 3, 4 and 6% |
| All three, against 5a8efcd | 8, 2, 9, 11, 11 and 11% |
| The same in `storm --hosts 100 --coordinators 1` | 5, 3 and 4% |

1. **cf06277.** Evidence, asks and releases are written field by field, with varints spread in a register. The bytes are postcard's, which tests check.
   A piece's squeezed records are borrowed from the frame.
2. **ed5c409.** A walk's first 16 hosts and crumbs are found by one vector compare. Timers for the same time share an entry. A read's buffer has room for its spans, not
   for all its records. A source lies apart from its reference count, which three threads write. The packer copies a whole entry before it splits any of it.
3. **e96d548.** An ended collection's arrays go to the next one, and the first place in each is prefetched.

The simulator plays the same 53,910,611 events in 3,000 seeds before and after.

## The profile

Percent of a coordinator's samples, by function, one run each. The storm is `--hosts 200`, whose rate calls for zstd.

| | `walk` before | after | Storm before | after |
| --- | --- | --- | --- | --- |
| Deciding | 31 | 32 | 16 | 15 |
| Reading frames and pieces | 18 | 19 | 17 | 17 |
| Kernel | 14 | 12 | 26 | 24 |
| Splitting spans, and filters | 10 | 11 | 14 | 16 |
| Allocator | 11 | 9 | 9 | 8 |
| Compressor | 6 | 7 | 11 | 12 |
| Copies | 4 | 5 | 4 | 4 |
| Serialising, where it is not inlined | 5 | 2 | 2 | 1 |
| Runtime | 2 | 3 | 2 | 2 |

With 600 links and TLS on one coordinator the kernel is 30%, a third of that in waking threads and agents. None of these changes reaches it, so the storm's budget is still missed.

## What failed

| attempt | gain in each pair | why not |
| --- | --- | --- |
| Vector compares for a piece's crumbs, whole-vector stores of keys, and more inlining | 1, 2, 0 and 3% | Too little for the code. |
| Link threads that rest 4 ms, not 2 | 0 to 2%; 3 to 5% in the small storm | It is a fixed cost, so a large fleet gains less, and every hop waits longer. |
| `--threads 2`, which is one link thread and not three | 9, 8 and 5% | A small fleet's giant traces would have one core to read them. |
| mimalloc keeps full pages with their thread | −4, −1 and −2% | |
| `--warm-memory 512MiB` | 8, 13 and 5% | See below. |

`backtrail up` gives a coordinator of twelve hosts 32 MiB of warm memory, and `walk` uses about 250. So the benchmark pays for first touches and small pages,
which a deployed coordinator's default of 2 GiB spares it. The scenario was left alone, so that its figures still compare with the earlier ones.

**Wrong guesses.** I expected writing by hand to remove the 7% that serialising took, and about 4% is left. The hottest instruction in deciding was no miss on a
collection but a copy through the stack, which waited for earlier stores. Prefetching for those stores moved half of its samples to the prefetch.

## On a quiet machine

Five alternating runs of `walk --hosts 12 --seconds 5` on 32 Zen 3 threads, in traces/s a coordinator core. The required 30,000 is missed by 12%.

| | 5a8efcd | f3ed6db |
| --- | --- | --- |
| As the scenario is | 23,300 (22,400–24,500) | 26,500 (24,800–27,800) |
| With `--warm-memory 2GiB` | 24,200 (23,300–26,500) | 26,200 (25,600–29,400) |

So warm memory's gain on six shared cores did not carry over, and does not explain the miss.
