# Full-size runs of the new coordinator

## The question

One machine of 32 cores now stores 25,000 traces/s from 200 hosts, all `complete` in 10 s. It cannot play 2,000 hosts at three times that rate: their pools alone take 750 GB.
So it leaves this open: **with 2,000 links on each coordinator, a real network and 150 s of storm, does any part run out before 75,000 traces/s?** The suspects are those that only a long, wide run shows:
full tables of watches, pools that evict, the term index, the ledger's pending triggers, and disks that write 125 MB/s each for minutes.

The smallest fleet that answers it has 6 coordinators of 8 cores, 12 store nodes of 4, a checker, and 56 machines of 8 cores for the hosts. Thinning would save only a third of the cores, since default pools need the memory anyway.

## The first run failed

Commit 87b17f48, `backtrail-lab machine … --hosts 2000 --stores 12 --coordinators 6 --phases 10,10,150 --check-seconds 15`, unthinned, with TLS and the two giants. One run.
The pools had 384 MiB, which was the lab's setting and not the product's default; the lab now uses the default. The machines were shared: two coordinators and a store node lost
27 to 30% of their CPU time to other work, and six machines of hosts over 20%. Their network is tunnelled, which took another core of each coordinator's machine.

| | |
| --- | --- |
| Flagged; stored; `complete` in 10 s | 11,430,000; 3,970,521; **18%** |
| Stored a second in the storm; in its best five seconds | 27,100; 64,700 |
| Triggers refused | 14.8 million of 24.3, with 4.9 million errors |
| Slowest pin | 3.4 s |
| Cores in the storm: agents, coordinators, store nodes | 88, 17.3, 18.2 |
| The same at 0.1% flagged | 68, 3.4, 2.2 |
| History in the pools | 28 to 88 s, with a median of 78 |

No part had run out of CPU: the coordinators' and store nodes' machines were about a third idle. The lab read back 0.5% of the traces before its time ran out, and found no false `complete` among them.
It did find 4,612 traces that read `unknown` and were not stored. The ledger had nothing pending, so these were probably refused and not named.

**What began it.** The first misses were sealed 5 s into the storm, without their wait for a first export. The busiest hosts are in a seventh of all traces, or 10,700 a second, so the wait
keeps 67,000 pins on each. A host asked for its pins back at half of its 87,000. Most traces touch such a host, so most were sealed with a gap and collected again 7 s later, from the store's disks.
That doubled the work. The store nodes read 100 to 170 MB/s each, commits slowed, and the limit on work in hand swung between full and nearly empty. This is inferred from the times and the arithmetic, since no metric says why a wait was skipped.

Our wrong guess was that the wait costs memory only on the coordinators. The busiest of 200 hosts at 25,000 traces/s is just under that bound, so one machine never showed it.

| option | result |
| --- | --- |
| Give pins back at 7/8 of the same room | 76,000 against 67,000 leaves no slack. |
| Leave a pin's trigger out of the journal | It would triple the room. But a restarted host could not offer a trace whose origin and coordinator had both died. |
| Take 20 MiB from the history | About 5 s less of it on the median host. |
| **Add 20 MiB to the default pool for pins, and give them back at 3/4** | Chosen: 164,000, which holds twice the storm. A quiet agent never touches those pages, though it reserves them. |
