# A failure just before a kill was lost, without the agent's folder

**Found by** a review of the manual's limits, and shown by a tester of the clients.

**How it showed.** A process that could not write to the folder failed a request and was killed. 0 of 3 were stored or counted.

**Cause.** Lines waited up to 0.2 s for a thread or a timer.

**Fix.** Python writes a failed entry's span to a new non-blocking connection before the application goes on, and its thread reads the
answer later. The agent now finishes a request whose client has closed. Node cannot connect without a turn of its event loop, so it keeps a connection
open, where a write reaches the kernel at once. It sends the span again the usual way, and the agent drops the repeat. A reviewing tester found that a write
which a paused agent did not take kept the process from ending, so such a write now closes the connection. The visit's other spans are still lost in such a kill, which is a gap.

**Tests.** `test_without_the_folder_a_failure_leaves_at_once_and_is_not_sent_again` in Python, and
`without the folder, a failure just before a kill reaches the agent` in Node.

**Cost.** Without the folder, a failed Python request makes a connection, up to 16 in 0.2 s. A Node process keeps one more connection, and sends each failure twice.

**Afterwards.** A tester of the fixes saw that gap called `evicted`, in 24 of 64 traces, since the visit had its End and lacked records. A failure now takes its visit's unsent lines with it, and
0 of 64 have that gap. They are sent again the usual way. Test: `a_failure_takes_its_visits_unsent_lines_with_it`, in both plug-ins.

Only 48 KiB go with the failure, since more might not fit in the socket's buffer, and the failure would be lost too. Up to 1 MiB more follow on a second connection, whole or not at all.
Test: `what does not fit beside a failure follows it at once`, in both plug-ins.

**Still open.** What the kernel does not take at once could only be saved by making the request wait for its agent, which may be paused.
The failure still fires, with a gap, and [the promises](../../docs/promises.md#where-the-promises-stop) say so.

**Java and Go** did not inherit the fix, as a tester of those plug-ins showed: a failure only woke another thread. Both now write it to a new connection before the application goes on.
They bound the unanswered connections, at 32, and not their rate, so the last failure of a burst leaves too. Test: `without_the_agents_folder_a_failure_just_before_an_exit_fires`.
Its first form passed on the old Java plug-in, whose thread won the race with the exit. The case now keeps that thread waiting.
