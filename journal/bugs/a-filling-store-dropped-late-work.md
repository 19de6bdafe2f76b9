# A filling store dropped late work

**Found by** the tester of upgrades, on 0.6.0.

**Symptom.** Slow traces were stored `complete`, and the disks then passed 80%. Their late work was refused, its host rebooted after the watch, and 20 of 20 stayed `complete` with no gap and no refusal.

**Cause.** The store refused a later revision by its class, like a new trace. Only the host's pin then remembered the work.

**Fix.** A later revision needs only room for some class, so it is taken up to 98%. Past that, or if its chunks are refused, the coordinator drops the new records and stores a *correction*: the same spans, with a `running` gap and the host's claim.
A full store takes corrections. The host offers again until there is room, and if it loses its pool first the gap becomes `crashed`.

**Not chosen.** A ruling also passes a full store, but it names a whole round, and can only say `unverified`. Admitting every later seal with no spans would have let repeated triggers fill the last 2%.

**A mistake on the way.** The first correction blamed every host that had repeated a stored piece. The simulator's harsh seed 69 caught that.

**Cost.** A full store still grows by one small revision for each watched trace and host with late work.

**Tests.** `late_work_is_a_gap_until_the_store_has_room_for_it`, `late_work_that_is_lost_before_the_store_has_room_stays_a_gap`, `a_filling_disk_takes_later_revisions_and_a_full_one_takes_corrections`.
