# An agent did not start again after a bad edit of its rules

**Found by** a tester of the operator's tools. The manual stated it as a limit.

**How it showed.** The agent ran on after the edit. After a crash it exited with status 1, and the host stored nothing.

**Cause.** The last good rules were only in memory.

**Fix.** The agent keeps a copy of them in its folder, under the file's path, and starts with that if the file is bad. The old copy is removed before the new one is written, so a failed write cannot
bring back rules that redact less. With no copy the start still fails, since running would end the redaction.

**Test.** `an_agent_that_restarts_after_a_bad_edit_keeps_its_last_good_rules`.

**What is left.** A folder on `tmpfs` loses the copy at a reboot.
