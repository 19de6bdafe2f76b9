# A simulator as the protocol's adversary

**Problem.** The promises must hold through any mix of faults, and a test written by hand covers only the mixes that its
author thought of. The coordinator passed its own tests when the simulator first ran it; 26 of the first 500 seeds failed.

## Choices

- **Ground truth, not a second prover.** The oracle keeps every span made and every fault, and never reads a trail. A
  second implementation of the proof would have shared the first one's blind spots.
- **Few features a seed.** Each seed picks one to four kinds of fault, about a quarter of the kinds of call, and at most 12 hosts. With everything on, nearly
  every trace has some gap, and a false `complete` has no chance to show.
- **No Raft.** The store's real decisions run on one perfect replica behind delays, duplicates and outages. The Raft
  library brings its own runtime and clock, so replication is tested on real processes.
- **Bugs planted in messages.** Patch files would go stale with each edit and need a build each. Rewriting messages
  runs in `cargo test`. Of 500 seeds, the eleven bugs fail between 17 (`hide-losses`) and 380 (`lose-spans`).

## What it found

| kind | bugs |
| --- | --- |
| false `complete` | a hop with no trail, before its SDK's first export or after it dropped its spans; a lost caller taken for a parent from outside; a recheck of a trace with no spans; hosts behind a plug-in's lost visit |
| host not named or pinned | calls among a visit's lost records; no roll call without the roster; hosts behind a silent or lossy receiver; a later revision that forgot a loss when the store was slow or the coordinator new; a late answer to a roll call |
| wrong reason | a paused host, a lost pool, an unexported visit and a forged crumb each called `evicted`; a dropped End called `running` |
| stuck or late | a pin given up during a seal that then lost its race; a host that could send but not receive; idle agents that never noticed a vanished coordinator |
| locked out | a coordinator with a stale link marked a host's new pool as lost, and rejected the host for good |
| unflagged trace stored | a Begin that outlived its End in the pool; a Begin that an exporter sent twice |

The lock-out took 17,617 seeds to appear, and the one-way stall 53,587.

## What it missed

The lab found one first: with every piece evicted a trace had no age, so a host that had forgotten evicting it passed
for a sure no. The simulator's small pools evicted but never forgot, and its oracle excused any host that had evicted.
With background traffic and the stricter rule, 52 of 3,000 seeds failed until the agent reported an upper bound on the age.

## Where the oracle gave way

Each of these first failed a seed, and is now excused because no message could tell the coordinator. They are stated in
[the promises](../docs/promises.md#where-the-promises-stop).

- An OpenTelemetry SDK that the fleet has never heard from, and a plug-in's visit that is lost whole with no neighbour
  to show it.
- Work over a second older than anything found, where the entry was lost and looks like a parent from outside.
- A visit that begins after the seal on a host whose watch was lost with its pool.
- A host with one visit collected and another lost without trace may be `unverified`, since no evidence shows the second.
- A coordinator's machine that is back within 3 s, before keep-alive has ended its old links.
- A host that answers slowly through heavy packet loss is waited for, and once took a first revision to 10.9 s.

## 200,000 seeds

The first 100,000 seeds failed 18 times. Each fix below was checked by following the seed's own trace to its new verdict.
The oracle did not change.

| kind | cause |
| --- | --- |
| false `complete` | a plug-in's late visit passed for a second parent from outside; a trace's age came only from each host's first answer; a `running` gap hid its host's lost pool from the next revision |
| host not named | a trace's age was too low with no entry, with no Begin, or with records dated by their export; a stored host evicted a later visit; a pool was lost before it registered; an unanswered call's receiver had called others |
| wrong reason | a lost replier called `running`; a host that answered and had more to send called `unreachable` |
| stuck or late | an evicted trace was noted only at its first eviction, so after a restart a Begin with no End held its pin; a slow host's silence and answer each started another roll call |

Once those seeds were down to one failure, the next 100,000 failed 5 times.
Two were false `complete`s. Three are fixed, so that range is no longer held out, and a fresh one should
be expected to find a few more. The fixes cost precision: in the first range, `unverified` gaps rose from 1,102,271 to
1,352,627, and complete revisions fell from 1,801,263 to 1,799,347.

At 4c7ac22:

| command | flagged traces | revisions | failing seeds |
| --- | --- | --- | --- |
| `seeds 100000` | 2,372,529 | 2,806,780 | 11805 |
| `seeds 100000 --first 100000` | 2,393,886 | 2,814,782 | 150772, 167894 |

- **11805 and 150772, `Ledger`.** A host loses its pool twice and is then rejected until its pool is removed. Epochs have
  no order, so when the older pool's registration reaches the store last, the live pool is marked as lost. In 11805 the
  pools are 0.1 s apart; in 150772, which was not followed as far, a coordinator is paused. A fix needs two parts: the store
  ignores a change of epoch from a coordinator whose roster is out of date, and that coordinator hears from the host
  again before it repeats the change.
- **167894, `HostNotNamed`.** A host that replied and dropped the whole visit is `unverified`, where it should be `evicted`.
  The cause is not confirmed. Two calls share a parent span there, and a match by parent alone clears a replier that has any
  other visit.
