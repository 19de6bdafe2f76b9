# One dropped record put a minute of traces in doubt

**Found by** a review of the design, after a healthy run at full size had under 1% of its traces `complete`. On one machine, a ring that overflowed once left 55% of the other hosts' traces in a 15 s storm `unverified` for good.

**Cause.** A ring counted its drops and did not say whose they were, so coordinators had to doubt the host for every trace that it watched.

**Fix.** [The ring names those traces](../naming-drops.md), and the agent counts each as evicted.

**Cost.** A 16th of the ring holds IDs instead of records.

**Tests.** `crates/ring/tests/drops.rs`, the agent's `full_rings.rs`, the simulator's `--overflowing`, and the lab's `ring-full`, which 0.8.0 fails.
