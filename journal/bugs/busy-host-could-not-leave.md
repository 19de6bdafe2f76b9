# A host with one failure a second could not leave

**Found by** a tester who read the change that makes every trace wait for a new stock SDK. It was a regression from that change.

**How it showed.** After `POST /api/v1/leave`, the agent exited at 25 s and stayed registered, so every later trace was `unverified`.

**Cause.** An agent says goodbye at a moment when no trigger is pending. Triggers now stay pending for 5.4 s, so with one every few seconds no such moment came.

**Fix.** For the second half of its 25 s, the agent answers roll calls as a host that is short of pins does, and its traces are sealed without the wait. Doing so from the start would give a needless gap to the last traces of every quiet host.

**Test.** `a_host_leaves_although_its_service_fails_more_often_than_a_trace_waits`, which failed without the fix.

**That was half of it.** A tester of the fix found that a host which was only the callee of 15 failures a second still stayed, in three runs of three. It looked for a moment with no pin at all, and otherwise only once, at 25 s, for one at which it could say goodbye.
It now takes any such moment in its last 7 s. The tester's script then left in 3 of 3 runs as that callee, and in 3 of 3 with 8 failures a second of its own. With 15 it stayed, as 0.4.0 did.
The test is `a_host_that_always_has_a_pin_leaves_without_waiting_for_its_last_moment`.

**Cost.** Such a host leaves after 13 to 19 s, and its last traces have the gap for a first export in revision 1. One that always has a trigger pending still stays registered, as the manual says, and the traces of its last 7 s then stay `unverified` until it is back.
