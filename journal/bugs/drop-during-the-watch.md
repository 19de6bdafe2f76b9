# A full ring during the watch left the trace `complete`

**Found by** a tester of the clients. A message was delivered again to a consumer whose ring was full. Revision 1 stayed the latest, with no gap.

**Cause.** A dropped record names no trace, so the host had nothing to offer, and no coordinator asked again.

**Fix.** When an answer tells of a new drop, the coordinator judges again each trace that was watched then, with a new roll call. The host
is then `unverified` with the cause `evicted`. Such a revision starts no further one, or drops on different hosts could keep a trace going for ever.

**Test.** `a_host_that_drops_records_during_the_watch_is_in_doubt_once`.

**Wrong guess.** At first such a revisit could join a collection that was under way. Near its deadline that gave a `running` gap with no host,
and the simulator showed it. Queueing each behind the collection then ran them one after another for minutes. They are now merged into one.

**Cost.** One drop makes a revision of each of the last minute's traces, at no more than 2,000 a second for each coordinator, while nothing else waits.
