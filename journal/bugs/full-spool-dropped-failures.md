# A full spool dropped failed requests uncounted

**Found by** a tester of the clients.

**How it showed.** With the agent paused and the spool full, 20 requests failed. None was stored or counted.

**Cause.** A ring keeps room for triggers, and a spool did not.

**Fix.** Failed entries have 4 MiB more. Past that the header counts them, in the upper half of its count of drops, and the agent enters
them as refused. Without the folder the room is there too, but nothing counts what does not fit. That is still open.

**Tests.** `a full spool keeps room for failures…` in both plug-ins, `failures_that_a_full_spool_dropped_are_refused_triggers` in the agent,
and `test_known_issue_a_failure_that_a_full_outbox_drops_is_made_known_to_the_agent`.
