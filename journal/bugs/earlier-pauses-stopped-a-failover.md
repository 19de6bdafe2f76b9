# Earlier pauses stopped a failover

**Found by** a tester's histories of an idle fleet. After two pauses of each coordinator, a third one moved nothing, and errors took 18 s. After one stall of each, pins took 3.9 s and slow traces 11 s.

**Cause.** An agent has three memories of silences, and each makes it slower to move a trace. They keep an overloaded tier from collecting everything twice, and they took any silence, and any heir's want of room, for an overload.

**Fix.** A coordinator tells its agents when it is *at ease*: it has under 4,000 traces, and for 7 s has had no bottleneck, no late hosts and no want of room but an heir's. No memory applies to a coordinator that is at ease. The state goes out with the shares, and only when it changes.

| Option | Result |
| --- | --- |
| Delete the memories | Not tried again: the simulator's overloaded tier stored 45 traces a second without one of them, against 128. |
| A pong that says whether its sender can collect twice, and a ping to every peer at each silence | Not built. It adds a round trip to each move and a message for each host. A starved coordinator's review follows its long turn, so its change of state leaves in the same frame as its pongs anyway. |
| **A state in the shares** | Errors took 6.8 s in place of 17.9, pins 0.4 s in place of 3.9, and slow traces 7.4 s in place of 11.2, in one run of each script. |

**Cost.** A storm behaves as before. Beside a coordinator of 0.8.0, which never says that it is at ease, so does an idle fleet.

**Tests.** `no_earlier_pause_keeps_a_trace_from_a_coordinator_that_is_at_ease`, `a_coordinator_is_at_ease_only_with_few_traces_and_no_recent_shortage`.
