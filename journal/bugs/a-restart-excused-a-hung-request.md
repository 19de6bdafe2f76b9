# A restart excused a hung request

**Found by** a tester of the history.

**How it showed.** A request was stored as `related` and went on hanging. Its agent was away from the 27th to the 33rd second, and `still_open` never fired.

**Cause.** A starting agent took each restored pin with an old visit for one that a hang had made.

**Fix.** The journal keeps the start of the latest visit that has had its turn to fire as hung, and a restart excuses only the visits up to that one.

**Cost.** One field in the pool's journal, from cluster version 13. A pool of version 12 behaves as before.

**Test.** `a_pinned_request_whose_hang_falls_due_while_no_agent_runs_fires_once`.
