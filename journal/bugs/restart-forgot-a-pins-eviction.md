# A restart forgot that a pinned trace had lost records

**Found by** the simulator, in seeds 20007902 and 20002765.

**How it showed.** A visit of 5 ms read `running` for ever, and its pin never ended. Its piece said `evicted` before the agent restarted, and not after.

**Cause.** The visit's Begin was carried round the log and its End was evicted. Only the table of evicted traces said so after a restart, and the pin outlasted that entry.

**Fix.** The pin's journal entry has the mark, and a restarted agent takes no visit of such a trace as surely running.

**Test.** `a_pin_remembers_its_eviction_over_a_restart_and_its_lone_begin_does_not_run`.
