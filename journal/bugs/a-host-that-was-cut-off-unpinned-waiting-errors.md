# A host that was cut off unpinned errors that still waited

**Found by** a tester of the limits.

**How it showed.** Over 1,000 errors waited in a coordinator's queue. One host was cut off for 70 s and went on serving. 341 of 370 sampled errors lost its spans.

**Cause.** A hold lapsed 45 s after its last renewal. The host took the lack of a renewal for a refusal, though it could hear no coordinator.

**Fix.** A hold's time runs only while its coordinator is live. It also stands still while the agent is paused. A host pings the coordinator of a hold that has missed a renewal, since nothing else may show that the link is cut.

A dead coordinator's holds must still end. The first fix let them run once it had lost its weight, and a second tester then cut off a coordinator together with its traces' origins: 190 of 349 errors lost their spans. A host cannot tell those two histories apart, so such a hold now runs at a twelfth of the speed, and at full speed only while pins are short.

**Cost.** One more pass over the pins in each sweep. A dead coordinator's holds stay for up to nine minutes while there is room.

**Test.** `a_hold_outlasts_any_time_in_which_its_coordinator_cannot_be_heard` and `a_lost_coordinators_hold_outlasts_a_cut_of_five_minutes_unless_pins_are_short`.
