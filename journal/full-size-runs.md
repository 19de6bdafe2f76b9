# Full-size runs of the new coordinator

## The question

One machine of 32 cores now stores 25,000 traces/s from 200 hosts, all `complete` in 10 s. It cannot play 2,000 hosts at three times that rate: their pools alone take 750 GB.
So it leaves this open: **with 2,000 links on each coordinator, a real network and 150 s of storm, does any part run out before 75,000 traces/s?** The suspects are those that only a long, wide run shows:
full tables of watches, pools that evict, the term index, the ledger's pending triggers, and disks that write 125 MB/s each for minutes.

The smallest fleet that answers it has 6 coordinators of 8 cores, 12 store nodes of 4, a checker, and 56 machines of 8 cores for the hosts. Thinning would save only a third of the cores, since default pools need the memory anyway.
