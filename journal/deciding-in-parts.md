# Four parts that decide side by side

**Problem.** [One thread](one-deciding-thread.md) made every decision. On the fleet it took 53 µs a trace while all was well, and over 100 once
the hosts' machines fell behind and requests ran long. In that run it was full at 9,400 traces/s, an eighth of the storm, and 6% of the
traces were refused with half of each coordinator's cores idle.

I had put the cost down to page walks. A pointer chase on those machines took 170 to 210 ns a step in only 16 MB, with huge pages or
without, and 220 to 400 in 256 MB. Their last cache is shared with other tenants and is of almost no use, so whatever does not fit the
second level costs a trip to memory. The profile was flat, and prefetching had been tried.

| option | why not, or why |
| --- | --- |
| Two coordinators on each machine | Doubles the links, which already [cost more than the deciding](link-threads.md). Not built. |
| Several whole state machines behind one link | No serial part. But pings, roll calls, credit and registration would each need splitting and joining in the shell, which the simulator does not run. Not built. |
| Sorting a beat's pieces by trace, so that each trace is fetched once | A trace has three or four pieces a round, so perhaps a third could be saved. Not built. |
| One state machine, whose table of traces is split in four | Chosen (3eaee1f). |

A tick has three steps. One thread handles what concerns links: registrations, pongs, credit, answers to roll calls. Then each part takes its
pieces, offers and store replies and decides, while the fleet and the roll calls are read-only. Last, one thread applies what the parts asked for.
Only admission is behind a lock. There are always four parts, so the simulator and the tests run the same code as a busy coordinator, one
part after another.

A part cannot see what the others do in the same turn. It judges a shared bound as if all had done what it has. That let each of four parts take
a table's last place, which an existing test caught, so near the bound input is no longer left waiting (45fc909).

## What it gave

| one coordinator, 2,000 agents, 9,400 traces/s; one run each | deciding, cores | links, cores |
| --- | --- | --- |
| One thread | 0.50 | 1.06 |
| Parts shared above 300 items a tick; link threads batch their reads and share one buffer beneath TLS | 0.64 | 1.02 |

**It saves no CPU.** Threads that spin and wake, and traces that move between cores, cost a quarter more. The `walk` scenario lost a tenth, so
the parts now stay on one thread until that is 85% busy (cfac44a). What it gives is room: six coordinators carried the storm at 12,500 traces/s each with none
refused, where five had refused 7.5% at 15,000.

**Wrong guesses.** I expected batching to remove most of the link threads' allocator time, and the shared buffer a cold copy. The allocator's
samples fell by a third, the copies did not move, and parsing took up the difference. I also hoped for four coordinators. At 17,000 traces/s an
8-core machine was 86% busy, a sixth of it in the network's tunnel.
