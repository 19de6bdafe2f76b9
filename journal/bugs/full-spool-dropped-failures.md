# A full spool dropped failed requests uncounted

**Found by** a tester of the clients.

**How it showed.** With the agent paused and the spool full, 20 requests failed. None was stored or counted.

**Cause.** A ring keeps room for triggers, and a spool did not.

**Fix.** Failed entries have 4 MiB more. Past that the header counts them, in the upper half of its count of drops, and the agent enters
them as refused. Without the folder the room is there too, and a note with the stamp `dropped N` tells the agent of what did not fit.

**Tests.** `a full spool keeps room for failures…` in both plug-ins, `failures_that_a_full_spool_dropped_are_refused_triggers` in the agent,
`failures that a full outbox drops…` in both plug-ins, and `failures_that_a_plug_in_says_it_has_dropped_are_counted_once`.

**Cost.** A note whose answer is lost just as the agent restarts is counted twice.
