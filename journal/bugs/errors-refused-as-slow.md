# An error was refused for want of room for a slow trace

**Found by** a reviewer's runs of `backtrail-lab run overload --hosts 40`, which refused 8 and 11 errors as `pin_space` while it stored slow traces. On 12 shared cores it refused 21.

**Cause.** A request often fires `slow` on an inner host before it fires `error`. A full host gave up the slow pin, and said only which trace that was. The coordinator, which had had the error
meanwhile, refused the trace in its highest class. The window was wide for a trace that had begun, since hosts that had been asked never heard that its class had risen.
Reading found the same in the store: a seal or chunk that a full disk refused as slow took with it an error that had fired since.

**Fix.** A host says at which rank it had no room. If the trace has risen since, the coordinator ignores a lost hold, which it has renewed already, and collects the trace afresh after a lost stream or a refused write.
It also asks the hosts of a trace again when that rises.

A full agent also searched all its pins for each slow one that it gave up, if errors held the rest. It now keeps them in a heap while room is short.

**Tests.** `crates/coordinator/tests/verdicts/ranks.rs`, and `the_work_to_give_up_a_pin_does_not_grow_with_the_table`.

**Result.** Four runs of `overload --hosts 40` on 32 quiet cores refused 9,513 to 53,680 slow traces and none of their 68,000 errors, which were all stored within 10 s. `overload-small-tier` refused no error either.

**Dropped on paper.** Asking the one host again under the same ticket. Its stream begins again at the first record, and nothing tells those pieces from the former stream's.

**Cost.** One more ask and an empty piece for each host of a trace that rises while it is collected. The agents' links have a new format.
