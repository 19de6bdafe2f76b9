# Stored and expired traces counted as lost

**Found by** one run at 50,000 traces/s, in which the ledger refused 3,956 triggers as `lost` and the lab read some of their traces. No disk had failed.

**Likely cause.** It comes from reading, and the run was not repeated. A shard's leader names its term as it begins an answer to the ledger, and then waits to file refusals. If it loses the lead meanwhile, it goes on to list its successor's commits under its own term.
The next question then finds a later term among the counted positions, which is the sign of a log that was cut. The ledger takes those traces for lost, and counts them again.

**Fix.** The answer names the term of its last commit. No test forces an election into that wait.

**Expired traces.** The ledger keeps 64 stretches for each shard, and one expired only whole, so up to 3% of a shard's traces counted as lost after they had expired. The shard now counts the expired part of the oldest stretch, in the 2 s for which it stays on disk.
Counting what remains instead would read a 64th of the log at every step of the horizon. This reads each pack's head once more. A count that fails leaves the old bound. The test is `no_expired_trace_counts_as_lost`.

**Not done.** `lost` is still short for traces from before cluster version 11, for spans in another shard, and for a lone node's shard that goes back by itself. No field marks it as approximate then.
