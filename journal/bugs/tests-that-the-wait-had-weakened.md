# Tests that the wait for a first export had weakened

**Found by** an audit of changed tests. When [every trace began to wait 5.4 s](new-stock-sdk-that-nothing-points-to.md), many tests were moved to `--export-delay 0s`, and limits grew by the wait.
Faults, slow nodes, wide and giant requests and late work then had almost no cover on the defaults. That hid late work that was `complete` only after its 10 s, and [a 503](node-with-slow-polls-refused-reads.md).

| what was weak | now |
| --- | --- |
| Only nine of the lab's scenarios waited. | All do, but for those below. `cargo test` plays 20 with faults or late work both ways, since a short load is over before any trace's wait is. |
| The lab accepted the gap for a first export on any trace. | The scenario must have faults or lack room, or the request must run on, or have 10,000 spans, whose last are read late. |
| That gap could pass for the `unverified` gap by which a scenario shows that its fault struck. | The report counts it apart, as `first_export`. |
| The lab's limits for giants grew to 15.4 and 11.4 s. | They stop at 10 s. |
| "At most twice the wait of other traces" allowed about 12 s. | Only what passes the 5.4 s is doubled. |
| All slow-node profiles of `checks` ran at `0s`. | They run on the defaults, and one for each role also at `0s`. |
| On the defaults, those profiles measured a node's usual rates before any trace was stored. A third of that is nearly a cut. | They measure from the sixth second, and run 6 s longer. |
| In `checks`, a fault of any host at any time excused the gap. | Another host's fault must reach past the end of the wait. |

**Still at `0s`.** The lab's slow-node scenarios and `burst` measure usual rates in their first seconds. `mirrors`, `mirrors-in-overload`, `storm-late-mirrors`, `retry-on-new-host`,
`redelivery-after-reboot` and `redelivery-after-two-deaths` need work that comes after a seal, within seconds of the trigger. Played with the wait, the last three broke no promise, but had no later revision.

**Still loose.** In a lab scenario with a fault, any trace may have the gap, whenever the fault struck. In `checks` a coordinator's fault excuses it for every trace that was under way, since a history does not say who owned which.

**Tests.** `a_gap_for_a_first_export_needs_a_strained_cluster_or_a_request_that_ran_on`, `the_wait_for_a_first_export_is_not_doubled`, `test_a_gap_for_a_first_export_needs_a_fault_that_could_cut_the_wait_short`.
