# A full ring refused errors and took slow triggers, and refusals lost their IDs

**Found by** a tester of agents and coordinators.

**How it showed.** With the agent paused and the ring full, 3,803 of 10,000 errors were refused, and 3,000 later slow triggers were all stored. The refused traces read `unknown`, and stayed
refused in the ledger after they were flagged again and stored. With the coordinator down, so did half of 32,154 errors that the agent refused.

**Cause.** An error could use its own lane and the records' room, but not the slow lane. A ring kept only a count of its refusals. The agent kept no more IDs than one status names.

**Fix.** A class may take a lower one's lane, and a lower class is refused for as long as a higher one's refusals are unread. The application keeps refused IDs on its heap, and names
them in the ring once the agent has counted them. The agent keeps one ID for each 512 bytes of pool, and reports them over several statuses.

The first version queued the IDs in a channel, which allocates, and the test that forbids system calls on a request thread killed it.
Firing the refused triggers late would keep more traces. But a process that died first would lose them uncounted, so they stay refusals.

**Tests.** `errors_take_the_slow_lane_and_no_slow_trigger_is_taken_while_they_are_refused`, `refused_triggers_are_named_once_the_agent_reads_again`,
`more_refusals_than_one_status_names_are_all_reported_and_none_is_counted_again`.

**Cost, and what is left.** An application reserves 2 MiB for each class with a ring of 32 MiB, and touches it only after a refusal. Memory is bounded and refusals are not, so past either bound, or if the process dies first, a refusal
is still only counted: `known_issue_every_refused_trigger_is_named`.
No fix can name them all, since an ID is 16 random bytes. A ring of the default size names 131,072 of each class.
