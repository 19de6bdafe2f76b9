# A dead host's held trigger was refused unseen

**Found by** a review of the design.

**How it showed.** Only in a test: a coordinator took up the trigger of a host that had died, and later refused its trace. No refusal was reported.

**Cause.** The host that would count the refusal was dead, and the coordinator reported only a refusal that came at once.

**Fix.** A part lists the triggers that it has adopted until their traces end, and reports them in the one function that notes every refusal.

**Cost.** None for other traces.

**Test.** `a_dead_hosts_held_trigger_that_is_refused_after_its_admission_is_reported`.
