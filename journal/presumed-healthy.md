# Requests that are only presumed healthy

**Problem.** [Dismissal](dismissing-stock-triggers.md) treated a belief as proof, and what it dropped by mistake was in no count. A tester lost failures and slow requests in four ways with no fault.
No rule can store them all, since [two histories can leave the same spans](a-census-of-stock-requests.md#what-no-rule-can-end). But none need go in silence.

**Invariant.** Every flagged stock span ends in `Agent::conclude`. It fires, is dismissed on its own trace's evidence, or is presumed healthy. A presumed one is stored within an allowance or counted as refused.

## What to do with a presumed error

| Option | Why, or why not |
| --- | --- |
| Fire it | It stores 12% of the healthy requests in `storm-stock`, where half come through an ingress. |
| Only count it | A quiet service would lose the rare failure that costs nothing to keep. |
| The allowance of `undecided` triggers | That has an error's priority, and no bound past it. |
| **256 at once for each host, and then one a second** | Chosen. At 750 requests a second for each host it stores 0.13% of them (computed), and at most 2,000 traces a second in a fleet of 2,000 hosts. |

- **Rare kinds first.** A kind with `n` traces in the last minutes may use `128 + 128 / (1 + n)` of the burst. A flood therefore holds the allowance near its middle, and a new kind finds the other half. I first gave each kind a small allowance of its own, but ten flooding kinds would have drained the reserve.
- **The priority.** The rank of related traces is told by a trigger's kind, which searches group by. So a presumed trace is a slow one, and the host fires it only while no coordinator sheds and its pins have spare room. I first required every coordinator to have room for its peers' traces. A history that killed coordinators then refused a failure at 20 requests a second.
- **Naming.** A shard keeps a row for each named refusal for as long as it keeps traces. Naming 12% of the peak would be 180,000 rows a second, which is over twice the storm. A host names two a second, after 1,024. The store already gave an unknown trace a caveat when refusals went unnamed.
- **The ledger.** A refusal counts in the class `error`, so that it can be told from a spared slow trigger. A stored one counts in `slow`, which is its priority. A row of refusals had a fixed length, so a row with the new reason begins with a new mark. Agents write it only once the cluster version is 13, and count such triggers as dismissed until then.

## Slow triggers below an unknown caller

Sparing now needs 32 slow looks with no want of proof. An operation that is called from both sides ends some chains in a missing parent, which would have ended the sparing of everything below it, and stored each such slow call.
The topmost span's own trigger judges its duration, so such a slow trigger is presumed. An error there still fires, since its gateway may have died.

## The cost

A small fleet behind an ingress passes 2% by the allowance alone. The lab's scenarios therefore report presumed traces apart, and hold them to the allowance.
My first checker excused every `undecided` trace, and a tester showed that it would pass a build that dismissed nothing. It now excuses only requests that came through the ingress and survived an error.
`storm-stock --hosts 12 --rps 40 --seconds 14 --seed 1` stored 12.0% of its healthy requests as presumed, and 2.8% for other reasons. `storm-mixed` stored 6.9% and 1.5%.

`storm-stock --hosts 24 --rps 300 --seconds 20 --coordinators 2 --stores 1 --seed 1175307796` ran once with each release, on three cores of a crowded machine. Nothing was run at full size.

| | 0.8.0 | Now |
| --- | --- | --- |
| Healthy requests stored as presumed; for other reasons | 0; 1.70% | 12.2%; 1.75% |
| Requests over their entry's p99 that are stored | 89.3% | 96.4% |
| Suspects, and looks at all hosts, for a request | 0.56 and 0.45 | 0.61 and 0.48 |
| A survived error against a stored trace: CPU; bytes | 0.13; 0.07 | 0.80; 0.54 |

The last row now misses its limit of a third at this size. The allowance of 24 hosts is larger than all the run's presumed errors, so about half of the survived errors are stored.

## Why other fleets store over 2%

A tester's three fleets stored 3.1, 3.4 and 6.0% of their healthy requests. One run of four Python services had six shapes of request at 20 a second each, and a quarter of each survived an error. These shares were stored after the first 30 s:

| The request | As `error` | As `undecided` | As `slow` |
| --- | --- | --- | --- |
| begins at a gateway | 0 | 0 | 1.1% |
| comes through an ingress to an entry | 0 | 6.2%, and 19.3% were refused | 1.4% |
| reaches an operation that is called from both sides, from inside | 0 | 0 | 0.9% |
| reaches that operation from outside | 23.5% | 0 | 0.9% |
| comes from outside, after a deploy has removed its gateway | 23.5% | 0 | 1.5% |
| has a queue's consumer | 0 | 0 | 3.0% |

So the share is about 1.2% for each request or message in a trace, since each has a threshold of its own. To that come all survived errors of outside requests to an operation that the fleet has called in the last five minutes.
Those leave the same spans as a request whose gateway died. Presuming them would bound them by the allowance, but would refuse failures that are stored today, so I left them.

## Histories

Two histories of nine hosts, six of them stock, ran under kills of applications, machines and coordinators, with 5,100 requests. Every failed request that had been exported was stored or counted, apart from those that the checker excuses for a fault on their host.

- One inner error had been neither stored nor refused in each earlier run of one seed. Its own call showed success, and its caller had failed for another reason. It is now presumed.
- One such trigger is not listed in its trace, which was stored as slow. A presumed error does not change the class of a trace that is kept anyway.
- The checker called 76 traces' `crashed` doubts untrue. Each had an outside parent, and a loss 60 to 135 s before it. In a fleet with a stock SDK, that parent may be a span that the SDK dropped, so nothing dates the request. The checker allows only 61 s.
