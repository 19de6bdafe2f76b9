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
