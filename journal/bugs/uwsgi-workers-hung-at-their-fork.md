# uWSGI's workers hung as they were forked

**Found by** a tester of the native modules.

**How it showed.** With `--max-requests 1`, 15 of 16 workers were stuck within 159 forks.

**Cause.** uWSGI's master forks in C after it has released the GIL. The plug-in's thread in that master woke five times a second. A worker that was forked while that thread held the GIL waited for it for ever.

**Fix.** The master runs no thread of the plug-in's. Each span's end does the link's work there, and a worker starts its own thread with its first span. The stock batch processor's thread has the same fault, more rarely, so its timer is stopped in the master if it exports to the agent.
uWSGI's Python module does not exist yet when `sitecustomize` runs, so the native module looks for one of uWSGI's C symbols.

**Test.** `test_no_thread_wakes_in_uwsgis_master_until_it_becomes_a_worker` and `test_without_the_folder_uwsgis_master_sends_each_span_as_it_ends` failed without the fix.

**Rejected on paper.** An `atfork` handler could take the GIL around the fork. But the child then inherits a waiter for the GIL that does not exist, and can hang as it hands the GIL over. `PyOS_AfterFork_Child` would mend that, but deletes uWSGI's other interpreters.

**Cost.** A uWSGI worker asks the agent for its crumb at its first request. Threads of the application's own, or for another backend or for metrics, can still hang a fork, as they do without the plug-in.
