# A host that was cut off unpinned errors that still waited

**Found by** a tester of the limits.

**How it showed.** Over 1,000 errors waited in a coordinator's queue. One host was cut off for 70 s and went on serving. 341 of 370 sampled errors lost its spans.

**Cause.** A hold lapsed 45 s after its last renewal. The host took the lack of a renewal for a refusal, though it could hear no coordinator.

**Fix.** A hold's time runs only while its coordinator is live, or has lost its weight while another is live. It also stands still while the agent is paused. A host pings the coordinator of a hold that has missed a renewal, since nothing else may show that the link is cut.

**Cost.** One more pass over the pins in each sweep. A dead coordinator's holds stay until the store has taken its weight away.

**Test.** `a_hold_outlasts_any_time_in_which_its_coordinator_cannot_be_heard`.
