# The agent's process tests failed now and then on a loaded machine

**Found by** repeating them: 3 runs in 140 waited a minute for an agent that was never ready.

**Cause.** A test finds free ports by listening on them for a moment. If another test started its agent in that moment, the new child held a copy of the listeners until its `exec`, and the first agent found its port taken.
The error went unseen, since the child is a test program too, and its harness swallowed `eprintln!`.

**Fix.** One lock covers finding the ports and starting the child, and the child writes its error past the harness. The product was not at fault.

**A second cause** showed beside a busy disk. The tests of snapshots had to rewrite a file within 5 ms, and truncating it took longer for a whole minute. They now write in place, and check the file's own time of change.
