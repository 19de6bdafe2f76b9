# Lost triggers lay outside the stretch that the ledger called unknown

**Found by** a tester of a changing fleet.

**How it showed.** The coordinators were paused for 6 s, requests failed on a host, and that host lost power. 33 of 40 failures read `unknown`, and the host's stretch began 2 s after its death.

**Cause.** A status had no time of its own, so a coordinator dated it as it read it. The stretch of a host that is only silent began later still, when the store applied the status.

**Fix.** A status carries its time on the host's boot clock. The coordinator turns that into the store's time as it sends the sync, since a link's first status comes before the clock is measured, and each step errs early. It also takes off a stock SDK's export delay. A silence begins at the same time.
A 0.6.0 agent's status is dated by the pong before it, and draws a ping so that the next one has a recent pong.

**Test.** `a_status_that_is_read_late_is_dated_no_later_than_it_was_made` and `a_silence_begins_when_the_last_status_was_made_and_not_when_it_came`.
