# A trace is judged once, and then waits in a queue

## The problem

In 0.5.0 a trace was judged 10.4 times, which took 40 of its 313 µs. It waited 5.4 s for a first export as a whole collection of 28 kB, and was sealed only afterwards, where the limit on work could not see that cost.
The defaults had room for 5,450 traces/s to wait. A storm of 25,000/s on three coordinators was 45 to 52% `complete` in 10 s.

`Collection` had 51 fields. `collect` had 144 lines and called itself in four places, and the order of its early returns was the protocol.

## What was done, and what each step gained

| Decision | Its gain | How that is known |
| --- | --- | --- |
| The roll is called with no verdict, since none can seal without it. A visit that runs on a live host is waited for with no verdict either. A waiting trace has no heartbeat. | 1.06 verdicts a trace, for 10.4. The 0.06 are reopened traces and batches with news. | `verdicts_total` in one lab storm of 100 hosts: 58,370 for 54,846 traces. The simulator's `cost` gives 1.00. |
| The seal is made at the verdict, and waits in a queue by due time. A batch leaves on one comparison of two tallies. | About 10.5 kB a trace, for 28. No timer, and no look at it. | See below. |
| Traces may wait in three quarters of the memory and table, for one quarter. | Three times the room. With spans counted in real bytes, that is about 54,000 traces/s. | Computed from 5.5 kB and 5.4 s. |
| A host that misses the closing round is named, and a ruling lifts that as it answers. | The trace is `complete` within 0.5 s of the answer, for 7 s after the seal. Needless gaps for a first export went from at least 6 seeds of 5,400 to none. | The simulator, from seed 7000000 |
| A trace that runs on is judged again 5.4 s after its end, for 6 s, where that keeps the 10 s. | A request may end 4.4 s after its trigger, for under 4. | A scripted test |
| A round waits at most 2.4 s for a host that sends nothing, whatever its coordinator's weight. | 2.4 s, for up to 5. Failing `--slow` seeds did not rise: 3 of 600 after, and 7 before, with other changes between. | A scripted test; the simulator |
| A new link holds a seal for at most 270 ms past the deadline. | 7.27 s, for up to 7.75 | A scripted test. It and an older one leave only 250 to 300 ms. |
| Phases, named timers, and types for instants, durations and bounds | 15 fields. A decision is a list of steps, with no recursion. The types found no bug. | |

Together with the closing round, the span buffer and the new threads, that storm of 25,000/s was 100% `complete` in three runs of three on a quiet machine. **The coordinators' CPU did not fall there:** 6.95 cores, against 7.0 to 7.2.
The CPU that this change alone saves was not measured. Nor was one coordinator at 25,000/s: on the crowded machine the lab made only 14,400/s, and 40% were in time.

## Memory

The aim was 8 kB, and **it is missed**. Spans take 5.5 kB in the lab. The other figures are means in the simulator.

| Part | Bytes |
| --- | --- |
| The skeleton | 1,516 |
| The pieces' digests | 886 |
| The entry itself | 768 |
| The seal, its triggers and its headline | 796 |
| The streams, at 32 bytes for 152 | 373 |
| The triggers' counts and the groups' visits, estimated | 600 |

The process grew by about 19 kB for each trace in its table, with walking traces, links' buffers and the allocator's slack. The next things to try are to compress the spans before the wait, and to make the skeleton's digest only as the seal leaves.

## Options that were dropped

- **Reopening from the skeleton alone.** Its digest is reduced to a width of three, so a reopened trace would get a worse headline. The pieces' digests are kept instead. The facts are read back from the skeleton,
  but only if each visit is whole and came on one stream: the skeleton forgets streams, and counts that added up across two could make a short visit look whole. Any other trace keeps its whole collection in the queue.
- **Committing and releasing without a collection.** That needs second copies of filing, conflicts and releases. Unpacking a trace as it leaves is 0.5% of the coordinator's samples, without its allocations.
- **Adding a batch's doubts with no verdict.** A doubt can change others: routes clear stock hosts only if no other host is in doubt. So such a batch is judged again, and only its gaps and search are replaced.
- **Waiting out a stall past the deadline.** A stall of 1.9 s can end after 7 s, which is promised. So the first revision names the host.
- **Dividing a giant's verdict** was not tried. A giant has fewer verdicts now, but each still holds up its part.

## Wrong guesses

- A quiet closing round was taken to change no verdict. But declared routes clear a host by its stock services, which no tally shows. A host that gained a service during the wait left the trace `complete`.
  Reading the verdict's inputs found this, and the simulator did not. With routes and a stock host, each batch is now judged again.
- A batch first waited 3 s for a stalled host, as the last call does for a change of relay. With a short export delay that broke the promised 2 s, in 9 seeds of 3,000.
- After a lost race, a closing round still counted though the roll call that it stood on was older than the winner's search. Live hosts were then in doubt for one revision (harsh seed 7000291).
- Naming a host that misses the closing round was taken to be always fair. When the coordinator that relays for a host was paused for 3 s, 26 of 720 first revisions named that live host. With the gap that names no host, none did.
  So that gap is back for a host that has only just stalled, and the trace is judged again as soon as the host answers. That takes a read and a seal for each such trace, where a ruling took none.
- Seed 7000830's needless wait was put down to lost weight. It remains: two hosts lose packets, and each of the trace's roll calls waits for them.

## Running the old cases with the wait

Most scripted cases had run only with no wait. They now run a second time with it, in a process of their own. The rig then draws out each stretch of time until a trace that only waits is sealed, and hides the gap for a first export.
Nine cases time a fault against the seal, or count rounds, and run only without the wait. The second run found no wrong verdict.
