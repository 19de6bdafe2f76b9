# A callee's backlog hides the loss of an entry (open)

**How it shows.** An entry's machine dies, and one of its calls waits 3 s in a callee's accept queue. That callee fires no `entry_lost`, for this
request or any other of that entry. Other callees still fire, so only requests that reached no other host are lost.

**Cause.** A call that begins over 2 s after the entry was last heard is taken as proof that only its agent was lost. See [lost entries](../lost-entries.md).
A trail has no time, so the callee cannot tell when a call was sent.

**Options, none built.**

- Drop the proof. Every agent that is paused or killed for 4 s would then fire errors on all its callees.
- Take no proof from a request that the last checkpoint lists. The requests of the entry's last second are not listed, and a backlog of 2 to 5 s delivers just those in time to count.
- Put the time of sending in the trail. That settles it, and changes the trail's format in every SDK and plug-in.

**Test.** `known_issue_a_lost_entrys_requests_fire_on_a_callee_with_a_backlog`.
