# A host with one failure a second could not leave

**Found by** a tester who read the change that makes every trace wait for a new stock SDK. It was a regression from that change.

**How it showed.** After `POST /api/v1/leave`, the agent exited at 25 s and stayed registered, so every later trace was `unverified`.

**Cause.** An agent says goodbye at a moment when no trigger is pending. Triggers now stay pending for 5.4 s, so with one every few seconds no such moment came.

**Fix.** For the second half of its 25 s, the agent answers roll calls as a host that is short of pins does, and its traces are sealed without the wait. Doing so from the start would give a needless gap to the last traces of every quiet host.

**Test.** `a_host_leaves_although_its_service_fails_more_often_than_a_trace_waits`, which failed without the fix.

**Cost.** Such a host leaves after about 13 s, and its last traces have the gap for a first export in revision 1. One that always has a trigger pending still stays registered, as in 0.4.0.
