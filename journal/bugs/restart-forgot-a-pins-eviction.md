# A restart forgot that a pinned trace had lost records

**Found by** the simulator, in seeds 20007902 and 20002765.

**How it showed.** A visit of 5 ms read `running` for ever, and its pin never ended. Its piece said `evicted` before the agent restarted, and not after.

**Cause.** The visit's Begin was carried round the log and its End was evicted. Only the table of evicted traces said so after a restart, and the pin outlasted that entry.

**Fix.** The pin's journal entry has the mark, and a restarted agent takes no visit of such a trace as surely running.

That mended only the first seed. In the second the trace had been stored and pinned again, and such a pin has no mark. So a pin also notes whether anything was evicted before it was made.

**Tests.** `a_lone_begin_that_is_pinned_again_after_it_was_stored_does_not_run_after_a_restart` and `a_pin_remembers_its_eviction_over_a_restart_and_its_lone_begin_does_not_run`.
