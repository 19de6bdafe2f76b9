# A call to a host that had left stays `unreachable` after its return (open)

**Found by** two testers' histories. One of them kept 35 such gaps to its end.

**How it showed.** A host leaves in order. A request dials it, gives up and fails, and its gap is `unreachable`. The host comes back, and the gap stays. After a kill, the same gap becomes `unanswered`.

**Cause.** Not traced, and no fix was tried. The trace is partial either way, and names the host.

**Test.** `known_issue_a_dialled_host_that_had_left_is_no_longer_unreachable_once_it_is_back`, which first shows the kill as its control.
