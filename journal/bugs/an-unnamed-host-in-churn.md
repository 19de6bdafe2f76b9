# An unnamed host in churn

Open. The cause is unknown, and no small run or test has been tried. Both full-size runs with churn that were read show it.

| | 115 s of load | 165 s of load, later code |
| --- | --- | --- |
| Missing host not named | 19 | 44 |
| Spans of a live host never stored | 26 | 97 |
| Neither stored nor refused | 109 | 293 |
| Fired triggers that the ledger lacks | 84,169 | 93,160 |
| Triggers refused for `pin_space` | 344,980 | 0 |
| Hosts in the examples | 1602, 848 | 1215, 1605 |

The first three rows count only traces that were checked, and a report keeps three examples of each. The ledger's shortfall is no measure of loss: in the first run the lab itself held 277,012 triggers in doubt.

## The gateways

Hosts 1215, 1602 and 1605 are gateways, and no fault was aimed at them in the run in which they failed. Their entry visits are missing, and their triggers read `unknown`, over about 40 s. The example revisions are not `complete`. They have a gap with no host, `unverified (crashed)`, as `earlier_pools` in the coordinator's `trace/reasons.rs` gives when a first part may have gone with a pool from before its host joined.

These guesses do not fit:

- The lab signalled another process. `Who::includes` compares whole names, and no machine reported that these agents had ended.
- The hosts ran out of pins, or their rings overflowed. The second run had neither.

What remains, untested: the agent answers roll calls but no longer reads its ring or reports; the coordinators' rosters lack a live host; or the lab counts spans that reached no ring. In each run the metrics of another agent timed out (hosts 400 and 424). The next run should keep each agent's status, metrics and whole log, and the roster.

## Host 848

Its visit began 0.3 s after the signal to shut down. The lab routes around a leaver by planned times, and ran up to 10 s behind, which can explain the late visit. It does not explain why no gap named the host: the spans count as recorded, and the agent ran until about 74 s.

## Pins

Why hosts ran out of pins was not found. In the second run none did, but the ledger still had 13,814 triggers pending.
