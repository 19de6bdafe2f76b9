# Rulings in place of sealing traces again

**Problem.** A host that loses its pool, drops records or leaves the roster may have lost late work of any trace that is
being watched. Version 0.5.0 read each such trace back, called the roll for it and sealed it again. It did the same for each
trace that a silent host had missed. With 120 hosts at 4,000 traces/s, one idle host that lost its pool cost 252,000
revisions, 1.3 GB and 335 CPU seconds, over 86 s. The coordinators managed 2,700 a second, and forgot their lists when they
restarted: 170 s after a death, 31% of the watched traces still read `complete`.

**Options.**

1. Raise the rate of revisits. The cost stays at hosts' losses × all traces: 4.5 million revisions for one reboot in the
   full storm. Not built.
2. One log for the fleet, joined to a trace when it is read. Closing a returned host's entry would make old spans `complete`
   before its piece is stored, and a restored log can lag its shards. Not built.
3. One entry in each shard's log that lists trace IDs, and that each replica turns into index keys. It is the simplest to read,
   but 16 bytes and a lookup for each trace on three replicas is still 72 MB for that reboot. Not built.
4. One entry in each shard's log that names seals by runs of their sealer's rounds. Chosen.

## What made it simple

**A ruling reaches only earlier seals.** The first plan had it reach the seals in flight too, by folding it into them as they
commit. But an entry expires before the entries after it, so a revision would have lost its doubt in its last seconds, and a
replica that was rebuilt then would have disagreed. Now a trace always expires before the rulings that it needs. The coordinator
repeats a ruling when a seal of that round is acknowledged after it. If it dies first, its heir rules anyway.

**A seal's base counts only seals.** If a ruling made a seal lose, then two resets a second would starve late work, which waits
5.4 s between its read and its seal. Readers count both, and the store carries an added doubt into later seals.

**Adds and lifts commute, and repeat harmlessly.** A lift ends only a seal's own gap. A doubt that a ruling added for a removed
host ends only with a later seal, which says up to which position it had read the rulings. So no ruling needs a date, several can be in
flight, and a stalled shard holds up no other. Lifting added doubts too would have needed clocks: a dead coordinator's late lift
could have cleared its heir's newer doubt. The price is that a removed host which returns with its pool has its watched traces judged again.

**The index alone gives the verdict.** A seal's filing has its round, the sum of its silent hosts' hashes, and whether it has other gaps. A trace is
complete when the lifted hosts add up to that sum. So polls and search read no block. A search row grew from 72 to 96 bytes.

**The round is the one that ended the search,** and not the last that the trace was in. A seal can go back to the round before,
and a loss between the two would have named only that one.

## What nearly gave a false `complete`

- A host's answer leaves out a trace that it has already sent to a collection, stored or not. So a lift leaves out every trace that
  the host has been asked for, and a seal whose walk had that host is in no cohort that a lift can name.
- A lift names a whole cohort, including seals that are committed and not yet acknowledged. So a seal joins its cohort's list when it is sent.
- A host that returns with a new pool needs its lift and its `crashed` in one entry.
- A read can miss a seal that commits while it looks, and then see a later ruling, which would take that seal's number. It now ignores
  the rulings after both the last seal that it saw and the last ruling from before it began.

## Wrong guesses

- Sealing again did one thing by accident: it turned `running` into `evicted` when a host had lost the visit's end. Seed 122 showed
  a visit that ran for ever. A ruling on lost records now has that host's running visits judged again.
- The heir first ruled only as each watch ended, where it had doubted before. That left verdicts wrong for up to a minute. It now rules on
  sight, but not before it has measured the host's clock, since until then a pool of any age seems new.
- Search by `host` was taught to find a ruling's host. That was dropped when `host` came to mean only a host that the trace ran on.

## What is still judged one by one

The traces that the host holds; partial and undated traces and crowds of over 64, when a silent host returns; every trace that
a returning stock host missed; and a dead coordinator's traces that wait for a silent host. With calls declared direct it is every watched trace, as before.

In that last case open traces get rulings, and a Bloom filter of 128 bits picks the closed traces that may have run on the host. This was first left on a branch, because it moved
the pinned seed 167894 onto an older fault: an agent dates a record by its block's last write, up to a second late, so a seal with no room to wait can say that a first export was not yet due.
That fault remains, but after the coordinator's rewrite the seed no longer meets it.

A ruling can repeat a doubt that the seal already has, since the index does not list a seal's doubts. That costs a revision number and no bytes.
Forwarding sends only a changed verdict. At two resets a second it would otherwise send 120 markers for each trace.

## Results

The storm is the one above, on ten cores that compilers shared. Each row is one run, and 0.5.0's figures are from an earlier day.

| case | 0.5.0 | rulings |
| --- | --- | --- |
| An idle host loses its pool | 252,000 seals, 1.3 GB and 335 CPU seconds, over 86 s | No seal, no measurable disk, and about 1 CPU second. The cost of the next 30 s rose 1.01 times. |
| The same, earlier and beside more compiling | | The same counts, but the cost rose 1.26 times. The agents' CPU rose alike, which points at the neighbours. No control was run. |
| A host dies and is removed, and the coordinators restart in turn | 31% of the watched traces lack its gap 170 s later | In two runs, none lacks it at the end. Each run showed one trace's date, which was under 0.3 s after the removal. |

The first row, and the second run of the last, used a build with `rulings-direct`, whose changes need a flag that was off.

The simulator fails as often as before, and in the same ways: needless gaps and waits. No seed gave a false `complete`, an unnamed host or lost late work, apart from seed 122 above.

| seeds from 350,000,000 | 0.5.0 fails | rulings fail |
| --- | --- | --- |
| 12,000 plain | 6 | 6 |
| `--harsh` | 9 of 6,000 | 12 of 13,000 |
| 1,000 `--stalling` | 0 | 0 |
| 600 `--slow` | 3 | 3 |

A lift with no exceptions gave a false `complete` in 4 of 2,500 seeds. That is too rare for a planted bug, so a scripted test stands for it.

## Found after it landed

**Decrees in memory.** The first docket held every decree until it expired, on each replica of each shard, and read them all at a start.
One host that keeps dropping records has each coordinator write a decree every 300 ms. With six coordinators that is 5 million in 72 hours, or
over 2 GB a shard at about 450 bytes each (computed, not measured). Merging old rulings would have changed revision numbers. So the index now files
each ruling under its sealer's runs of 256 rounds, and the docket holds only what is unsaved, and a cache of runs. The cache's key includes the last saved
position, so a save needs no invalidation and cannot race a load.

**A lost entry moved revision numbers.** Seals are numbered by their key, but rulings by counting. So when a seal or a decree was damaged on every replica
and the index was rebuilt, the next ruling took its number, with other spans or gaps. A damaged decree was even replayed as a blank, which could bring back
`complete`. A decree's record now has a kind of its own, and is declared lost as a pack is. The rulings after a lost entry cannot be read by number.
Hiding them altogether was rejected, since search and polls would then have shown the verdict from before them.

**Forwarding scanned the log for each decree,** from 30 s before its oldest round. At 20 decrees a second that reads each commit 600 times or more, mostly from the disk.
A sender now remembers which commits have seals of each round, and forgets a round once a ruling has doubted it for good. It scans only what came before it started.
In a test of 100 decrees on 40 traces, the commits read fell from 23,386 to under 1,200.

**The history check** dated a ruling's `running` gap by when the ruling was stored, and called it untrue while the visit's end waited for its own seal.
A ruling holds as of its seal. Judging the trace again at each ruling would have undone the saving, so the check now uses that date.

## On a quiet machine

Three runs of each, alternately: 120 hosts, 3 coordinators and 6 store nodes at 4,000 traces/s on ten cores of an AMD EPYC, beside two other storms on other cores. The version with rulings is commit 4dfe4335.

| | 0.5.0 | rulings |
| --- | --- | --- |
| A bystander loses its pool: further seals | 251,362 to 251,773, over 86 s | 0 |
| Their disk | 1,259 to 1,282 MB | 2 to 3 MB |
| Their CPU seconds, all nodes | 303; 328; 345 | 1 in each |
| A host dies and is removed, and the coordinators restart: watched traces still `complete` 45 s after the load | 78; 48; 69% | 0 in each |
| Traces whose late work was lost and whose host was not named by then | 125; 86; 127 | 0 |
