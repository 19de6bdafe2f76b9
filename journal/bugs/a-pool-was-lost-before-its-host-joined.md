# A visit that was lost just before its host joined had no gap

**Found by** an audit of the simulator's oracle, which had gained an excuse for it in the same commit as the product.

**How it showed.** A new machine took a mirrored call, lost its pool before any coordinator had heard of it, and joined 3 s later. The trace was `complete` without that visit.

**Cause.** A host that joined during a trace's wait was exempt from doubt, since nothing told it from a host that had lost nothing. So was one that had said goodbye and came back with a new pool.

**What would not do.** Doubting every newcomer is right, and was measured before: with a join every 4 s, [no trace was `complete`](../one-roll-call.md). The audit proposed to doubt a machine that had booted *before* the request.
That is nearly every newcomer, and misses the reboot.

**Fix.** The host now keeps the record that was lacking. Records wait in their rings until an agent reads them, so only an earlier pool or a reboot can have lost one.

- The agent notes each pool's epoch on disk, and a goodbye removes the note. Its `Hello` names a pool that ended with no goodbye, and the coordinator counts that as any lost pool. That also reaches the traces that are already stored and still watched.
- A newcomer with no such pool is exempt only for requests that began after its machine booted.
- An agent of 0.6.0, or one that cannot write the note, gets no exemption.

The oracle's excuse is gone. The simulated boot clock now starts at the reboot, and no longer 5 s before it. Emptying the folder of a host that has never had an agent loses nothing there, since the real SDK moves its unread records.

**Tests.** `a_visit_that_was_lost_just_before_its_host_joined_is_a_gap`, `a_host_that_had_left_and_is_back_during_the_wait_casts_doubt_only_if_it_may_have_lost_a_pool_in_between`, `a_pool_knows_of_the_one_before_it_unless_that_said_goodbye`.

**Cost.** One small synced file for each new pool, and a field in `Hello`. With neither `--host-key-dir` nor `--tls-dir`, which is possible only on loopback, the note lies in `--data-dir` and is lost with that whole folder.

**What it missed.** A tester of the fix had a pool say goodbye, run again unheard, and be lost. The coordinator knew that epoch, and so kept trusting the goodbye. A reported loss now overrides it: `a_pool_that_ran_again_after_its_goodbye_and_was_lost_unheard_is_a_gap`.
The same tester had an unused pool end with no link to hear its goodbye, which then put every watched trace in doubt. Its note is now removed too.

**Still open.** The Rust SDK and the plug-ins make their folder before the first agent has run. A stock SDK, or a plug-in that cannot reach that folder, has those spans only in memory. If that process dies first, the machine holds no sign of it, and looks like one that served nothing.
An [inventory](../../docs/inventory.md) that names the host closes this. Test: `known_issue_a_visit_that_an_exporter_lost_before_its_hosts_first_agent_is_a_gap`.

| History | What the host's first agent finds |
| --- | --- |
| A stock service takes a mirrored call, and is killed before its first export. | No ring, no spool and no export |
| The same service takes no call, and is killed. | The same |

A stock SDK writes nothing on its machine, and the kernel's counts of connections also include every health check and login. To doubt every newcomer would cost each trace near a join its `complete`.
It would not end the bug either, since the same host may join after the seal, or never.
