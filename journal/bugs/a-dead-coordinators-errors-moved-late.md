# A dead coordinator's errors waited 5.4 s to move

**Found by** a review of [the pacing of a failover](../pacing-a-failover.md), which had brought it in.

**How it showed.** In a storm, a trace whose coordinator had died stayed on its hosts alone until 5.4 s after its trigger. A host that died in that time took its spans with it, and the trace got a gap.

**Cause.** Pacing treated every class alike. It rests on the fact that no heir can seal sooner, but an heir can pull sooner.

**Fix.** An error or a manual trigger leaves a dead or silent coordinator as it does outside a storm. It still waits for a coordinator that answers, since that one has a copy of its spans. Its offer still says that it is pinned, so the heir sends no hold.

**Test.** `an_error_leaves_a_dead_coordinator_as_soon_as_it_would_outside_a_storm`. `survivors_with_narrow_links_store_every_error_in_time` had failed on three or four of eight seeds. With this change alone it passed on all eight, which it now runs.

**Cost.** Heirs get up to six seconds of the dead coordinator's errors at once, and a stall of 700 ms has them collected twice. In the simulator's loss of power, about 2% of the storm's traces now need a hold, where 0.3% did. Slow traces are still paced, so they can still lose a host's spans in that time, with a gap.
