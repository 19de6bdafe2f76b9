# A removed spool was taken for a crash

**Found by** a tester of the clients.

**How it showed.** The spool files were removed under two live applications, and 10 of 10 requests that got 200 were stored as `crash`.

**Cause.** The plug-in closed the old spool's socket and began under a new name, which is how a death and a birth look.

**Fix.** The new file takes the old name and sources, and the socket stays. The agent sees the new inode, finishes the old file and goes on.
Lines that were written into a truncated file are moved over. A line that is written only in part is now overwritten by the next, and not
joined to it.

**Tests.** `a_process_that_replaces_its_spool_keeps_its_open_visits_and_the_lines_of_both_files` in the agent, and `an emptied spool is
replaced under its name…` in both plug-ins.
