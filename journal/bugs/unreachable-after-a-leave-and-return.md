# A call to a host that had left stayed `unreachable` after its return

**Found by** two testers' histories. One of them kept 35 such gaps to its end.

**How it showed.** A host leaves in order. A request dials it, gives up and fails, and its gap is `unreachable`. The host comes back, and the gap stays. After a kill, the same gap becomes `unanswered`.

**Cause.** A coordinator dropped its list of the traces that wait for a host as soon as that host had left, as if it could not return.

**Fix.** The list is put aside, and is due when a host of that name joins, also after the roster has forgotten it. Up to 1,024 such lists are kept, and they are the first to make way.

**Test.** `a_dialled_host_that_had_left_is_no_longer_unreachable_once_it_is_back`.
