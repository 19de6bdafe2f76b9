# `unknown` hid that a trigger may have died unreported

**Found by** a review of the manual's limits, by reading.

**How it showed.** A request fails, and its host loses its pool before any report. Or its trigger is refused, and the ID does not fit a ring, a report or the store's queue. The read said "no trigger for it is known", as for a request that never failed.

**Cause.** No node has the ID, and an ID says nothing of its host or time. So no answer about that one trace is possible. But the store knows when it was blind, and did not say.

**Fix.** `unknown` now lists the stretches of the last retention in which a host lost its pool or was silent, and the last time at which a refusal was counted without its ID. The fleet's state keeps each pool's counted refusals
less its named ones. A leader whose queue has dropped rows commits that before it moves a shard past them.

Answering `maybe_lost` was dropped. In 2,000 hosts one pool is lost in every retention, so every absent ID would read so, and the state would say nothing.

**Tests.** `unknown_says_when_a_trigger_may_have_died_unreported_or_lost_its_id`, and the two tests of blind spots in `ledger_tests.rs`.

**Cost, and what is left.** A read of an absent ID passes over the roster once. A host counts as silent only after 15 s.
