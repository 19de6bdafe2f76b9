# A point with a third of its time was complete

**Found by** a tester of the answers.

**How it showed.** With the coordinators down, a step of 30 s had 10 s of requests and read as a fall in traffic. With no fault the newest point did the same.

**Cause.** A point's time, and the whole range, were cut at the newest slice that the node held.

**Fix.** A point is judged by its whole step, and points go on to the last interval that is due. The command says how much time a line lacks.

**Cost.** A step that is still under way is now shaded on the page.

**Test.** `a_point_is_complete_only_with_all_its_time_and_missing_time_is_shown_up_to_the_present`.
