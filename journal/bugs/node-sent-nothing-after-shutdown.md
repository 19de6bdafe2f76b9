# Without the agent's folder, a Node process sent nothing after SIGTERM

**Found by** a tester of the clients.

**How it showed.** A server drained for 3 s after SIGTERM and then exited. All 5 visits of that time were lost, and their traces said `running`.

**Cause.** The stock `register` shuts the SDK down at SIGTERM, and the plug-in stopped its timer then. Spans still reached its outbox, and nothing sent them.

**Fix.** A shutdown only flushes. The timer never kept a process alive.

**Test.** "without the folder, a visit that ends after the SDK's shutdown is still sent" failed without the fix. The link's own tests had used `stop` to make each tick themselves, and now stub the timer.
