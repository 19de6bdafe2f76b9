# A slow trigger could wait for its offer without bound

**Found by** the lab's `fleet-overload`; see [late pins](../late-pins.md).

**How it showed.** Offers waited up to 17 s for their window. Their traces had no pins on other hosts meanwhile, and lost spans to eviction.

**Cause.** Only a shedding coordinator's stale triggers were refused. But the window keeps the queue on the hosts, so the coordinator saw no flood and did not shed.

**Fix.** A slow trigger that any live coordinator's window has kept out for 1.5 s is refused as `overload`. One that fired before the link opened or woke is spared, since an outage's backlog shows no overload.
An offer also carries its time now, so its wait on the link counts towards the 350 and 700 ms after which a coordinator pins a trace everywhere.

**Test.** `a_trigger_in_an_overload_is_offered_or_refused_in_time_for_its_pins`, which was a known issue, and `the_backlog_of_an_outage_is_not_refused_for_want_of_a_window`.

**Cost.** A burst of slow triggers that one host cannot offer in 1.5 s is now cut short and counted, where it was stored late. Errors still wait for as long as it takes.
