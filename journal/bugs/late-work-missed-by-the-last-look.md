# Late work that the last look passed over

**Found by** a tester of verdicts, in three ways. In each, the host still held a visit that began inside the watch, and no revision had it.

| The host | Cause |
| --- | --- |
| was down for 70 s | A round over 60 s old went as a last look, which skipped records over 60 s old, though this host had never had the round. |
| lost its pool and was cut off for 70 s | A new pool got only the last 60 s of rounds. |
| lost its pool just before the watch ended | The look was skipped if the host had vouched in the last second. That was the old pool, and before the end. |

**Fix.** A repeated round says from when it asks, and a pool that has never answered is asked for everything. A new pool gets every
round for which the old one was owed a look. A host's word counts only if it was asked for after the watch had ended. A restarted agent
vouches for nothing for a minute, because the late work that it had put off is not in its journal. Reading also showed that the log dropped
a round that was sent and not yet answered; it now keeps it.

**Tests.** `watch.rs` among the coordinator's tests and among the agent's.

**Cost.** The last look comes 3 s later, and agents keep watches 10 s longer where they have room.
