# A damaged pack was sent for ever

**Found by** a tester, by reading.

**How it showed.** It was never seen. A pack that was damaged in a coordinator's memory would keep its traces pending, and one of its shard's four places.

**Cause.** The client sent a pack until a leader took it.

**Fix.** After each 10 s without an answer the client checks its pack. The traces of a damaged one are refused and counted, as `overload`, and the log names the cause.

**Test.** `a_pack_that_no_leader_would_take_is_refused_and_not_sent_for_ever`.

Packing them again would mean keeping every seal beside its pack until the commit.
