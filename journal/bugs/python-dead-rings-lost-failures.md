# Removed rings took their failures with them, uncounted

**Found by** a tester of the native modules.

**How it showed.** While an agent was down, 900 forked jobs failed. 244 were neither stored nor refused.

**Cause.** Past the host's limit a new process removes the oldest dead rings, and counted only their triggers. A plug-in writes no trigger: it leaves the agent to judge the entry's span.

**Fix.** The remover judges those spans by the agent's rule, and counts failed and cancelled requests. It also counts the visits that were open at the death, which would have fired `crash`; the Rust SDK lost those too.

**Test.** `a_removed_ring_counts_the_requests_for_which_its_agent_would_have_fired`.

**What is left.** The remover has no rules file. So it counts a failure that `[[ignore]]` would spare, and misses what only a rule or a threshold would fire.
