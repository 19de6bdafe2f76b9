# A cleared trace hid a dead consumer

**Found by** a tester.

**How it showed.** A trace was `cleared` after its entry's cut. Its consumer's machine then died, and nothing fired.

**Cause.** An agent fired nothing for a trace that was stored with an error's priority, which an earlier `entry_lost` has too.

**Fix.** The agent remembers at which hosts each trace was stranded, and fires for a further one. It does not know that of a loss that only other callees saw, or after its own restart. That remains a known issue, shown by `known_issue_a_restarted_agent_fires_for_a_second_silent_host_of_a_stored_trace`.

**Cost.** Up to 10 MB for 17 minutes after a loss.

**Test.** `a_trace_that_was_stored_for_one_hosts_silence_fires_again_for_anothers`.
