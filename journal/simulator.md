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

11805 and 150772 were a host locked out after it lost its pool twice; see [which pool is live](which-pool-is-live.md). In
167894 a call was matched by its parent span alone, and any other visit on the replier's host then passed for the reply's.

## Harsh seeds

With those fixed, fresh seeds still failed a few times in 100,000, which is about 40 core-minutes. Nearly all of them needed lost
records, a late trigger and a call that crumbs do not show. `--harsh` adds those three to each seed and leaves the
oracle alone.

| seeds | code | failed |
| --- | --- | --- |
| 200,000 to 229,999 | 2b9670e | 2 of 30,000 |
| 230,000 to 299,999 | 37f4920 | 2 of 70,000 |
| 300,000 to 599,999 | a10c2a7 | 7 of 300,000 |
| harsh 0 to 57,999 | just before a10c2a7 | 16 of 58,000 |
| harsh 100,000 to 159,999 | 512d176 | 7 of 60,000 |
| 600,000 to 699,999 | 512d176 | 4 of 100,000 |
| 700,000 to 799,999 | 30a936c | 1 of 100,000 |
| harsh 200,000 to 229,999 | 3da30c2 | 1 of 30,000 |
| 800,000 to 899,999 | 3da30c2 | 0 of 100,000 |
| 900,000 to 939,999 | 4433c07 | 2 of 40,000 |
| harsh 230,000 to 249,999 | 4433c07 | 0 of 20,000 |
| 1,000,000 to 1,099,999 | 3f7e3ae | 2 of 100,000, both since fixed |
| 1,100,000 to 1,199,999 | 241ceb3 | 1 of 100,000 |

| kind | cause | rule now |
| --- | --- | --- |
| false `complete` | A host that had lost its pool no longer listed the service that it had run | A lost pool, or an empty list, makes a host a suspect for any service |
| false `complete` | A late consumer of a lost entry passed for a request from outside, a second old | A missing entry is from outside only if nothing says otherwise; this replaced three special cases |
| false `complete` | The store held a commit up, and the next revision dated the seal by it | A seal carries its coordinator's clock, and a counted loss is carried on |
| host not named | A match by parent span cleared a host that had some other visit | It clears only a host with a child of that span |
| host not named | A visit whose caller began after the last roll call | A new missing parent needs a new round, once the exports are in |
| never revised | A `running` gap whose missing records were all stored already; a refused pin whose dead coordinator's seal committed later | A `running` gap is judged again; a pin that was ever asked for keeps its late work |
| late | Late offers called roll after roll; a slow walk was not put to the fleet after a narrow roll call | One roll call after the deadline covers a partial trace; this replaced the rule for a flapping host |
| unflagged or stuck | The agent's table of visits had no room for an End that came before its Begin | Such a Begin fires nothing and is forgotten |

The oracle gained one rule: a `running` gap must be made good after any faults. Before, that was checked only in runs
with none. It found the two cases of a gap that was never revised. No rule was loosened.

Two of the fixes were wrong at first. The deadline rule accepted a roll call that had been made without the roster, which a
harsh seed showed. The carried losses included those that counted only while the entry was missing, which the oracle
allows and the [history check](independent-check.md) does not. A third never landed: letting the present pool's crumb
rule out `crashed` altogether failed 35 of 8,000 harsh seeds, so it does that only while the host is silent.

Each of these fixes, and each verdict fix from the first 200,000 seeds, has a test in `crates/coordinator/tests/verdicts` or beside the agent's or
store's code. For the coordinator, 34 rules were undone one at a time, and a test failed for each. Two tests had
to be rewritten for that, and a 35th rule proved to be redundant.

## The last known failures

0.2.0 was released with these failing. Three had not been explained.

| seeds | cause | what was done |
| --- | --- | --- |
| 718322, 907443, 1119014; harsh 139127 | False `complete`. A host starts another service while it is silent, and takes a second copy of a call. | [A later revision](what-complete-assumes.md#a-service-that-starts-on-a-silent-host). |
| 1235486; harsh 114793, 200545 | A clock was set back while its host had no agent, so the request seemed younger than another host's loss. Eviction, the first guess for 1235486, had no part. | The pool and each ring keep the wall clock's lead over the time since boot, and a step back is added to ages. Dating such records from the host's last link needs no clock, but after ten minutes' absence it leaves every open edge `unverified`. |
| 1279754 | A plug-in's unexported reply was called `evicted`, for a pool lost before the one that issued its crumb. | The rule for callers now covers repliers. |
| harsh 37234 | A plug-in's Begin is exported again into a new pool, and fires `still_open`. | A Begin from before the pool fires nothing. A hung request from then was mostly missed already, with the Begin that the last pool held. |
| 909979, 1276312 | A pool of 128 KiB watches 256 traces, and had forgotten this one. | Nothing: the table must have a bound. Sending a horizon of watches again to a new pool was not built, since in a storm it is 22 MB a host. |

Fresh seeds then found three more that were older than these changes. A plug-in dropped a second delivery whose callee's ring was full,
and the trace was `complete` (1352270). An agent offered an unknown running trace for 75 s (1519386). A caller whose SDK had never exported was only
`unverified` (stalling 31877). The rest were [faults in the new timing](sealing-on-time.md#what-failed).

| change to the oracle | direction |
| --- | --- |
| A host may be named for silence only for its own trouble, and in a revision 1 sealed by 9.2 s only if that began 2 s before the seal and lasted to it | Stricter |
| A visit on a service that its troubled host had not announced to the sealer or the roster, and those behind it, may be missing from a verdict | Looser |
| The last revision must have them, even with other gaps, unless the sealer stopped within 9.2 s of the host's return | Stricter |
| A late visit is not owed by a host that was asked to watch more than its table holds | Looser |
| A caller that began after 6.4 s, in the last 2.8 s before a `running` seal, need not be named for a callee whose trail does not name it | Looser |

| seeds | code | failed |
| --- | --- | --- |
| 1,300,000 to 1,329,999; harsh 300,000 to 319,999 | 02832c0 | 0; 1 |
| 1,330,000 to 1,429,999; harsh 320,000 to 359,999 | dac961b | 3; 1 |
| 1,500,000 to 1,549,999; harsh 400,000 to 419,999; stalling 30,000 to 39,999 | 4a0200b | 2; 0; 2 |
| 1,600,000 to 1,699,999; harsh 420,000 to 439,999; stalling 40,000 to 49,999 | 381e4aa | 0; 0; 0 |

The history check's `overload-faults` 20 failed twice more on the way, each time for another cause: [a callee after the seal](sealing-on-time.md#callees-after-the-seal),
and 45 refused IDs that no store node had. By reading, a coordinator that woke from a pause sent those to its list of live nodes, which was
empty. That fix (11d328f) has no test of its own. With it, `overload-faults` 20 and 21, `otlp` 50 and `coordinators` 50 passed once each.

## Three more from 120,000 fresh seeds

- **2092571, a false `complete`.** A request with a parent from outside had late work on a host that evicted it, and a callee of that work with its trail stripped. The callee passed for a second
  entry from outside. That had counted against hosts that evicted only where the fleet has exporters. It now always does.
- **Harsh 2108535.** A host served a visit in a pool that was lost before it could register, so its crumb looked forged, and the host was only `unverified`.
- **Harsh 2117875.** A host answered, was cut off, and served again in a new pool. Its silence began after the last ask, which made that crumb look forged too.
  My first fix called such a host `running`, and three seeds with real forgeries failed. It is `unreachable`.

## What a seed costs

A plain seed took 75 ms of CPU in an optimised build on a crowded machine, so a million take 21 hours of one core. The profile has no easy gain: coordinators' ticks take half, choosing the slots for notes is 11% of the whole, and no function has over 6%.
