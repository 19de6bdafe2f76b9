# An orderly restart forwarded 4 to 5% of traces twice

**Found by** a tester of the connectors.

**How it showed.** Three store nodes were restarted in turn with SIGTERM at 100 traces a second, and 124 to 161 of 3,000 arrived twice.

**Cause.** The cursor was saved once a second, and the forwarder was cancelled wherever it stood when its node stopped or lost the lead.

**Fix.** A leader that steps down finishes its commit and saves its cursor, with 0.8 s for each. A new leader waits 2 s before it reads
the cursor. Leadership also moves when a node comes back, so the handover is tied to the loss of the lead and not only to shutdown.

**Test.** `an_orderly_restart_sends_nothing_twice`.

**Cost.** Forwarding begins 2 s later after each change of leader, and a node can take 1.6 s longer to stop. A crash still repeats up to a second.

**What is left.** A tester of forwarding showed that a backend which takes 2 s outlasts the handover: 238 to 419 of 3,000 traces came twice over three restarts.
Waiting out a request's 30 s would hold up every stop and every change of leader, for a delivery that is at least once anyway. So it stays.
