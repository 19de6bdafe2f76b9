# Nothing named the cluster

**Found by** a tester of the operator's tools, in five ways:

- A node started on its folder from an earlier cluster. The other two lost 23 of 60 traces, and served 17 of that cluster's.
- Two nodes of a retired store started again, and merged with the new store that had reused the third's address.
- An emptied node was bootstrapped alone. The two intact nodes lost 24 of 60.
- The store was made anew with 24 shards under a running coordinator. 61 of 100 committed traces read `unknown`.
- A fourth machine started with the first's settings. Five groups seemed to have no leader.

**Cause.** A folder was checked only for its address, any layout with a higher version was believed, and the higher term won.

**Fix.** The layout has a cluster ID, which each folder and call carries. A node of another cluster counts as dead. A founder
refuses a bootstrap that leaves out one of its peers. A leader refuses another shard's traces, and a coordinator follows a
new store or exits. Each process draws a number, and exits if another answers at its address.

The ID cannot be random from the start: `up` prepares each founder apart, and older folders have none. The first idea was to
derive theirs from the cluster key, but a foreign folder is started with the new cluster's key. So the fleet's leader draws
it, and folders without one belong until every member has saved it. Until then, another older cluster's folder would pass.

**Tests.** `identity.rs` in the store's cluster tests, and `two_bootstraps_at_once_both_succeed_and_one_that_leaves_out_a_peer_is_refused`.
The stores of 0.2.0, 0.3.0 and 0.4.0 go through the migration in `upgrade.rs`.

**Cost.** The folder's format is 3 and the store's protocol 5, so older programs refuse both. That also mends a smaller find:
0.3.0 ran on folders of 0.4.0 and logged errors without end. A call is about 25 bytes longer. A backup from before the upgrade
can be restored only to all nodes.
