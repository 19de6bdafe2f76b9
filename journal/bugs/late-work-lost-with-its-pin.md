# A late visit that was evicted after its pin was given up left its host only `unverified`

**Found by** the simulator, in 2 of about 300,000 seeds: 90091603 on e9bf414 and 90303664 on 1884415. Both have pools of 128 KiB and overloaded coordinators.
Pins are bounded, so the visit itself cannot always be kept. But the trace read "nothing known to be missing", where its host knew of a loss.

**Causes.** A host tells of such a loss with a `LateAndLost` offer. That failed in three ways.

- In the first seed the coordinator had no room for the offer, and answered `Later`. It then collected the trace for another host, and this host took that release for a revision that told of the loss. An offer that was lost with its link did the same.
- In the second, the host never saw the loss. It reasoned that a pool evicts oldest first, so that nothing unstored was gone while an older record was left. But a pin carries old records round the log, ahead of newer ones.
- Found by reading: a release that covered only part of a stream made the pin forget that it had any dated unstored record.

The same reasoning also told of a loss where there was none, if work that had been put off was stored and evicted before its retry.

**Fix.** The log tells its keeper of each extent that it drops, so a loss is seen as it happens. Any answer but `Stored`, or the end of the link, makes a loss untold again.
After a partial release, the pin dates the first part that the revision surely lacks.

**Tests,** in `crates/agent/src/core/tests/watch.rs`. Each failed before the fix.

- `a_loss_whose_offer_found_no_room_is_offered_again`, `a_loss_whose_offer_went_with_its_link_is_offered_again`
- `late_work_is_offered_as_lost_though_an_older_record_was_carried_past_it`
- `late_work_that_came_during_a_seal_and_then_lost_its_pin_is_offered_as_lost`
- `late_work_that_was_put_off_and_then_stored_is_not_lost_by_its_eviction`

**Wrong guess.** The first seed was blamed on a coordinator that lost the race to seal. That only explains why the pin was given up.

**Left as it is.** What was put off is not in the journal. After an agent's restart such a loss is found by the last look, and the host is `unverified` with the cause `evicted`.

**Cost.** Two look-ups for each evicted extent, in tables that are nearly always empty. No message changed.
