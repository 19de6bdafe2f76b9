# Late work waited as an orphan

**How it showed.** In a history of the profile `everything`, on a crowded machine, two late visits were stored 10.3 and 10.4 s after their ends. Their coordinator had been killed 5.2 s into their wait for a first export.

**Cause.** A host whose subscriber vanishes waits 2 s before it offers the trace again, so that the origin of the trigger goes first. Late work has no such origin: the host that found it is the only one that knows. So it waited for nobody.

**Fix.** A host that offered its own late work offers it again as soon as the link closes. My first version did so for a link that was only silent too. Seed 4647 then stored a first revision 0.3 s late, since a host that lost packets took
the trace to a second coordinator while the first was about to seal it.

Test: `late_work_whose_coordinator_vanishes_is_offered_again_at_once_by_the_host_that_found_it`.
