# Some refusals were in no metric, and one node could mask a stalled store

**Found by** testers of the operator's tools and of the connectors.

**How it showed.** Twenty manual triggers refused as `store_full`, and twenty errors refused as `origin_lost`, raised no alert. With every
group leaderless, `BacktrailShardStalled` stayed quiet while one store node was in no cluster.

**Cause.** The alert on refusals read only the agents' counters, and no agent sees those two kinds. The alert on stalls takes the least
value over the nodes, so that one node that is cut off does not page, and a node with no layout exported zero.

**Fix.** Store nodes export the ledger's refusals, and both alerts on refusals read them too. It is a gauge, compared with its own least
value over five minutes: a refusal is withdrawn when its trace is stored after all, and `increase` would take that fall for a restart.
`leaderless_groups` has no value until the node has a layout.

**Tests.** `the_ledger_adds_up_every_origin_and_epoch`, `a_store_node_outside_any_cluster_does_not_say_that_every_shard_has_a_leader` and
`deploy/prometheus/alerts.test.yml`.

**Cost.** A few dozen series for each store node.
