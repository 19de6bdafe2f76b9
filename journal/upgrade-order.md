# Agents are upgraded first

**Problem.** Nodes of 0.5.0 and 0.6.0 refuse each other, and an agent does not keep a pool of 0.5.0. The manual's order ended with the agents.

| order | failures while the store was down |
| --- | --- |
| Store nodes, coordinators, agents | 0 of 3 stored. They waited in the old pool, and then read `unknown` with a caveat. |
| Agents, store nodes, coordinators | All stored: 109 of 109 over the whole upgrade, with the store down for 15 s and for 100 s. An application with the SDK of 0.5.0 ran throughout. |

Both were run by hand with real processes and TLS. The second had one host, so it does not show what other hosts' pools evict meanwhile.

**Choice.** Agents first. The cost is that they are not ready until the coordinators are back, so a rolling update of a DaemonSet stalls.

**Also checked.** A store of 0.5.0 was filled with errors, slow, manual, sampled and related traces, later revisions, a dead host and a removed one. Each revision, 35 searches,
the kinds, the ledger and the roster were compared after the upgrade, a second restart, a rebuilt replica and a backup's restore.
They differed only as the changelog and the manual say. A restore from copies of the old folders served their revisions too. A store that had been killed also opened, with one node, or with a dead, a removed or an abandoned one of four.
