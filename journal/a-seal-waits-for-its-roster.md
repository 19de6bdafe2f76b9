# A seal waits for its roster

**The problem.** A coordinator trusted its roster however long the store had been unheard. One that was cut off sealed traces without a host that the store had listed meanwhile, and committed them after the cut. Testers showed 10 of 10 first revisions falsely `complete`, in two ways. Each earlier fix had mended such a seal after its commit, which cannot mend revision 1.

**The invariant.** A seal leaves only when a sync that was sent after its `as_of` has been answered, and no sync has shown a host that the store may have listed by then and that the seal's last tally lacked.

## Options

| Option | Why not |
| --- | --- |
| The store fences each seal by a count of joins | It needs a barrier of the fleet's group for each commit. With 20 joins a minute and commits of 0.5 s it would reject about 15% of the seals (computed), and a join after `as_of` makes no verdict false. |
| Call no roll while the store is unheard | Hosts forget in a minute, so an outage of five would leave every trace `unverified`. |
| Hold the trace before its verdict | Tallies are kept for 10 s, so this comes to the same. |
| Add the host to the old tallies | A settling seal notes only how many hosts were silent at its verdict, so one host's answer could hide another's arrival. |
| Seal errors at their deadline with a gap that names no host | When the whole store is away nothing can be committed anyway, and each such trace would be collected twice. |
| Ask for a sync after the closing round, and not only after `as_of` | That puts a sync on every seal's path: about 0.3 s in a storm, and 2 to 5 s when commits take that long (both computed). |
| **Make the seal as before, and hold it at the coordinator's exit** | Chosen. |

The seals wait after the window on commits, so admission sees an outage exactly as it did. A refuted seal takes the path of one that has lost a race. The roster dates each host's listing, so an outage of the whole store refutes nothing: no host can be listed in it.

## What it costs

- With the default wait for a first export, a first revision pays nothing, since a sync comes within those 5.4 s.
- Any other seal waits for one sync. It hastens that to one for each round, and at most 40 a second.
- That wait took one of the simulator's seeds past the 7 s. So a first revision that is within 0.5 s of its deadline does not wait. It takes the sending of the last sync for its `as_of`, if that is under a second old.
- A sync that proposes nothing now takes a barrier, since a deposed leader could otherwise answer with an old roster.
- Nothing that needs a roll call is stored while the fleet's group has no majority, even if the shards have one.

## What is left

A host that is listed after `as_of`, during a cut that began in the wait for a first export, is not in revision 1. Its work began after `as_of`, and a later revision has it. The manual promises the work of that wait too, so this is a known issue, shown by `known_issue_a_seal_covers_a_host_that_was_listed_during_its_wait_in_a_cut`. The sixth option would end it.
A host that only cut-off nodes know is still W1.
