# Parts decide on snapshots

## The problem

A coordinator had four parts. They took their turns side by side while the fleet's state stood still, and one thread then applied their effects. So every tick waited for its slowest part, and no frame left meanwhile.
Four cores stored 15,000 traces/s, a coordinator of any size seemed to end near 30,000, and one giant's verdict stopped every trace and every round.

Sharing the work is hard for one reason. A verdict reads much of the fleet's state, and a host's answer to a roll call may count only once the part has read that host's earlier pieces.

## Options

| option | verdict |
| --- | --- |
| More parts behind the same barrier | Not built. It raises the ceiling and keeps the stall. |
| A read-write lock on the fleet, held for slices of a turn | Not built. It is a finer barrier: a giant's verdict or a preempted reader still stops the writer. |
| Each part keeps its own copy of the fleet, fed the same messages | Not built. Every link would cost once for each part, and links are the larger cost at 2,000 hosts. |
| A round begins only when every part has said what it enters | Not built. One slow part would delay everyone's pins. |
| A part is lent to a worker with a copy-on-write snapshot and all its input up to then | Built. |

A *job* is a part, a snapshot and that input. The rule about answers then holds by construction, with no lock. The core still does no I/O: it hands jobs out and takes them back, so the simulator delays them as it likes.
Three of its coordinators in four lend, with one to four parts, and one turn in fifty takes up to 40 ms. On one core nothing is lent and no snapshot is made.

## What a late effect can get wrong

| effect | hazard | rule |
| --- | --- | --- |
| Entering a round | The round has begun, so its answers say nothing of this trace. That would be a false `complete`. | The trace goes in the next round, and its part is told before it sees another snapshot. |
| An ask | The link was replaced, and the new one would begin a stream that the part ignores. | A message names its link's generation. |
| A seal with silent bystanders | One has answered meanwhile, so no ruling would ever lift its gap. | The trace is judged again. |
| A watch with no roll call | A host has lost work meanwhile. | The trace is judged again. |
| A link closes | The lent part has not read its last pieces. | The link is forgotten only when it has. |
| A forgotten host's place is freed | A lent part refers to it. | That waits until all parts are back. The others take their turns in the tick meanwhile. |

Of 2,400 seeds (plain, churning, harsh and stalling) two failed: a needless gap for a first export, and a seal after 7.3004 s against a bound of 7.3. No verdict was falsely `complete`.

## What it costs

All runs are single, with 200 hosts and TLS, on ten cores of a machine whose load was 20 to 50. Repeats of one build differed by up to 8%.

| three coordinators, 7,500 traces/s in all | µs a trace | of it: links, parts |
| --- | --- | --- |
| One thread for each stage, nothing lent | 309 | 50, not apart |
| One for each stage, lent | 301 | 49, 132 |
| Four for each stage | 432, 463, 481 | 86 to 101, 178 to 206 |
| Four, woken once a step | 358, 386 | 82 to 89, 147 to 161 |

**Snapshots are cheap, and threads are not.** I had feared the copies. They were about 4% of the samples, mostly a round's tally. But four threads for each stage cost 43% more than one, and every function grew alike, which points at cold caches.

- **One wake-up a step.** A lane slept 2 ms at a time, whatever the beat. It now sleeps until the core has frames for it. The core ticks only when about 32 links are due, up to an eighth of the beat.
  Rounds had been more frequent than frames, and now are not. The budget of frames went from 8,000 a second to 4,000. I changed those four together, for about 20%.
- **As few workers as keep up.** At first each part had a thread of its own. Now one thread takes job after job, and another is woken for a job that has waited a tick. I had no quiet cores to measure this alone.

**Halving the frames made the agents dearer.** They went from 25 wake-ups a second to 46, and from 403 µs a trace to 421 and 457. A busy agent rested 40 ms, so with frames 50 ms apart it woke for the rest's end, for the first frame,
and again after gathering the others. It now rests 50 ms. That gain is not measured either.

## What is left

The ceilings on four and eight cores were not measured: the lab could not offer the load on the cores that I had. Three coordinators on one shared core stored 5,000 traces/s under overload and 7,200 while they drained.
The fleet's thread is 7% of the samples at 3,000 traces/s a coordinator, much of it for links. Links took 18 to 38 µs a trace in the busier runs, against a floor of 12. The rest is flat, and mostly cache misses:
packing 23 to 30%, making seals 16%, taking pieces about 10%, and the allocator 7%. A giant's verdict still holds up the traces of its own part, and on one core all of them.

## Later: one part a core, each on one thread

Two parts on four cores were both at work for three quarters of the time, while a core idled. With four, the coordinator used 3.8 cores. [The bounds on admission](three-bounds-on-admission.md) has the runs.

Parts used to hop between workers, and the allocator took 24% of their time, much of it freeing across threads. A thread for each part would bring back the cold wake-ups above. So a part's thread is its number modulo a *crew*,
which doubles when a job has waited 10 ms and halves when it is mostly idle. A job also drops its snapshot on the worker: the driver used to go on copying hosts for a finished job until it had read its result. Neither was measured alone.
