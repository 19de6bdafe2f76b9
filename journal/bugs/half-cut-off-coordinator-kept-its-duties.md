# A coordinator that was half cut off kept duties that it could not do

**Found by** the tester of the core, on 0.6.0.

**Symptom.** Traces stayed `complete` for good without a retry or a late callee:

| The coordinator | Kept | Traces |
| --- | --- | --- |
| reached the store, and no host could dial it | Its watches, so a new host was never told of them | 14 of 40 |
| reached its hosts, and not the store | Its subscriptions, so hosts offered their late work to nobody | 10 of 30 |
| had no weight, and was the first to sync after another's restart | That one's watches, as its heir | 20 of 20 |

**Cause.** Three places judged a coordinator's health, each by one link. Weights looked at both links, the choice of an heir only at syncs, and a pin only at pings.

**Fix.** One rule, beside `RELIEVED_AFTER_MS`. A coordinator that does not sync, or hears far fewer hosts than its peers, has no weight, and after 2 s it is relieved.
The store then gives its watches to an heir, which must have weight, and agents stop counting on its subscriptions.
Those still kept their pins, so an agent also hangs up after 15 s, as it does on a silent coordinator (`a_coordinator_that_is_cut_from_the_store_keeps_no_pin_for_good`).

**What was not taken.** Relieving every coordinator with no weight would have been simpler. But one that is only slow in a storm has its weight cut and raised every few seconds,
and each succession reads minutes of its seals. So the store asks why the weight is 0. Agents cannot tell, and offer such a coordinator's pins elsewhere, where their traces have moved anyway.
A new process gets 10 s to be dialled, or each restart would cause two successions.

**Tests.** `a_process_that_syncs_and_hears_no_host_gets_an_heir_and_is_none`, `late_work_does_not_wait_for_a_subscriber_that_has_no_weight`.

## Why the simulator found none of it

- It judged late work only after every fault had healed, by when the coordinator had made up for its absence.
- It cut one host from one coordinator at a time, and a relay mended that. No fault cut a coordinator from all its hosts.
- A host either joined or left, and never did both.
- Its check for lost late work passed over a host that had joined after the seal or had left, and no store was ever quite full.

`cut_tests.rs` now has those faults, and the check has no such exceptions.
