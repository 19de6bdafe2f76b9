# A returned node had no vote

**Found by** a tester. Node C was away for 6 s in a restart, and B died meanwhile. With A and C up, no group had a leader until B was abandoned. **This is open.**

**Cause.** C lost its vote after 2 s of refused connections. A and B were then both needed, and only a leader can give a vote back.

**What was weighed.** Nothing was built.

| option | why not |
| --- | --- |
| A has every commit of the pair, so it goes on with C | It loses traces. A and C commit, and A's disk is then lost while C is silent. B comes back, still believing in the pair, and that is all that A has to hear. The two elect a leader that lacks those commits. |
| The same, and a pair's voter also hears the learner | That is safe, but then a voter cannot reboot beside a dead node, which is all that demotion is for. |
| Take the vote only after the minute for which a receipt lasts | It ends this stall for short restarts. But any reboot within a minute of another node's death then stalls, where today that window is 2 s. |

For an emptied A beside B, "C has been dead since its demotion" and "A and C went on without B" look alike. So no rule of these three nodes can both let a rebooted A go on without C and let C replace B.
A fix has to record C's return outside them, as with the coordinators, or choose the third row.

**Test.** `known_issue_writes_go_on_when_a_node_returns_after_another_has_died`.
