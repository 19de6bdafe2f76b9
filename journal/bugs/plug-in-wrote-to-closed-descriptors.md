# The Python plug-in wrote spans into the application's files

**Found by** a tester of the clients.

**How it showed.** A program closed all its descriptors to become a daemon, with no fork, and opened eight files. Three got span text or
were closed.

**Cause.** The spool, its socket and the connection to the agent were kept as bare numbers.

**Fix.** A descriptor is closed only if `fstat` still shows its file. Before each write `lseek` must give the spool's own offset, since
`fstat` would give up the GIL. A process whose descriptors were closed opens its spool again. No connection to the agent is kept between
requests. A thread that closes and reuses a number between a check and its use can still win that race.

The agent then took the closed socket for a death, so a visit that was open at that instant fired `crash`. The process now also holds a `flock`
on its spool through a mapping, which no `close` ends and no child inherits. The agent sees a death only when both are gone.

**Tests.** `test_descriptors_that_the_application_has_closed_are_left_alone` and the last two tests of `plugins/python/tests/test_link.py`, and
`a_process_that_has_closed_its_socket_lives_while_its_spool_is_locked` in the agent.

**Cost.** One more system call for each line, and a new connection for each request to the agent.
