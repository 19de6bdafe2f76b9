# A drop during a commit left its trace `complete`

**Found by** a reviewer, with a real agent among scripted hosts. It came with the ring that names the traces that it drops, and was never released.

**How it showed.** A ring dropped a second visit while the trace's seal was on its way to the store. The host did not watch the trace, since all calls were declared direct or it had no room. The trace stayed `complete` for good.

**Cause.** The agent owed a revision its word of a named drop only for a trace that was watched or known to be stored. A pin with a subscriber was neither. Its piece told of the loss, but the collection that got that piece had sealed already.

**Fix.** A trace that a coordinator is pulling may be stored at any moment, so its loss is owed to a revision too.

**Test.** `a_visit_that_a_ring_drops_before_the_release_leaves_a_gap`.
