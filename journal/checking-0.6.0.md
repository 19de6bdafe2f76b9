# Checking 0.6.0's promises

An independent check, by recorded histories of what clients sent and got back. **It is not clean, and not whole.** No run lost an acknowledged trace,
changed a revision or gave a false `complete`. Some gaps were untrue or needless, a few traces were late, and every run was on a build from before the last changes.
No checker in the repository was changed, and no failed seed of `checks/` was run again.

## Promises

| Source | Promise | Checked by |
| --- | --- | --- |
| Brief, promise 1 | Complete, or each missing host with a true reason; later revisions bring the rest | Every history |
| Brief, promise 2 | Pins in 2 s; stored and whole in 10 s | Every history |
| Brief, promise 3 | An acknowledged trace survives a store node; reads are identical, with no duplicate or foreign span | `everything`, `cuts` |
| Brief, promise 4 | Errors are favoured; each refusal is counted and reported | `overload`, `overload-faults` |
| Brief, promise 5 | 3% of p99; the storm of 75,000/s; giant traces | Not checked here |
| Promise 6, store.md | A zone's loss loses nothing, and storing goes on | `zones` |
| store.md | Nodes recover from kills, pauses, cuts and old or empty disks | `everything`, `cuts` |
| upgrading.md | Rolling upgrade and rollback keep pools and triggers; a raise waits for old nodes, then refuses them | `upgrade` |
| upgrading.md, security.md | The authority changes under load | `authority` |
| promises.md | A stock SDK's trace is never `complete` | `otlp`, `mixed-dead`, `stock-dead` |
| doubt.md | A doubt is `near` or `remote` by its routes | Not checked here |

## Runs

One machine of 32 cores, at a load of 29 to 50. `zones` was a throwaway profile, and is not in `checks/`: three zones, three coordinators and six store nodes,
of which a whole zone, with its agents, was killed twice for 11 to 14 s. Its judge was made stricter, so that two store nodes of one zone stop no deadline.

| Build | Profile | Seed | Stored | Found |
| --- | --- | --- | --- | --- |
| 8d80beb0 | `upgrade` | 7101 | 4,999 | Nothing |
| 8d80beb0 | `authority` | 7102 | 11,034 | Nothing |
| 8d80beb0 | `everything` | 7103 | 12,071 | Nothing |
| 8d80beb0 | `cuts` | 7104 | 7,311 | 1 late |
| 8d80beb0 | `overload-faults` | 7105 | 8,357 | Nothing |
| 8d80beb0 | `otlp` | 7106 | 13,223 | **943 untrue `unverified`** |
| 8d80beb0 | `overload` | 7107 | 11,818 | Nothing |
| 8d80beb0 | `mixed-dead` | 7108 | 3,871 | 1 late |
| 8d80beb0 | `stock-dead` | 7109 | 1,128 | Nothing |
| 8d80beb0 | An older, separate history checker | 2 | 2,065 | **491 breaches** |
| 0c94284a | `zones` | 7201 | 7,158 | 5 late |
| 0c94284a | `otlp` | 7202 | 13,049 | **11 untrue `running`** |

`plugins/cases` ran against 0c94284a in all five languages: 109 passed, and one failed as expected. Its Go, Java, Node and Python plug-ins were earlier builds,
so ccf4bfea's change to Go and Java was not covered.

## Findings

- **Untrue `running`** (7202). In each, revision 1 says that a host which had just restarted "had yet to send its visit". The visit had ended, and a later revision brings it.
  This fits the known issue `a_finished_visit_can_be_called_running`.
- **Doubt from an earlier loss** (7106). 568 traces name a pool that was lost 6 to 29 s before the request. All came from stock SDKs, for which promises.md says that every loss counts, as it did in 0.5.0.
  The losses were real, but the judge dates such a request by its start. So the judge and the manual disagree, and `otlp` can fail on any seed that wipes a pool.
- **A late revision** (7104). A visit ended 1.5 s after its last overlapping cut had healed, and was stored 14.6 s later. Revision 1 rightly said `running`. The cause was not traced.
- **A late manual trigger** (7108). The trace's only host was dead, which promises.md lists among the things that no record shows.
- **Late in a zone's loss** (7201). All five had manual triggers, and all their hosts were in the lost zone: the same documented case. They were stored as it came back.

The older checker's breaches were each compared with its record:

| Breach | Count | Result |
| --- | --- | --- |
| Higher class not listed | 71 | An outdated rule. Every one lists its manual trigger. The rule ranks `manual` first, and the API ranks it after `error` and `slow`. |
| Untrue `crashed` | 4 | An outdated rule. Each lacks its entry, and names that host `unreachable`. The other gap is the `unverified` one with no host that promises.md describes for a missing entry. |
| First-export gap, where the request ran on for over 0.8 s | 318 | Documented. |
| First-export gap, where it ended in time | 98 | **Needless doubt,** and a known issue. All overlap a coordinator's fault. |

## Not covered

Hosts that join and leave: only the lab's churn scenario covers that, and it was not run here. Also near and remote doubt, the upgrade from 0.5.0, power loss, damaged records,
slow nodes, eviction, full disks, retention, clocks, an operator's changes of the store, and plug-ins under load.

Two later runs on 0c94284a were clean: `everything` with seed 7301, and `upgrade` with seed 7302.
