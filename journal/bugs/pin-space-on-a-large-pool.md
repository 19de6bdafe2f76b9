# The oracle called true `pin_space` refusals needless

**Found by** the simulator, in seed 90445684: hosts with pools of 64 MiB refused triggers as `pin_space`, behind coordinators with far too little memory.

**Cause.** The refusals were right. A build that printed each pin as it was given up showed the carried bytes within a sixteenth of their limit of 30 MB each time, held by 4 to 23 pins.
Redelivered messages had grown single traces to 31 MB on one host. The oracle assumed that only a pool of 128 KiB can run out.

**Fix.** The oracle works out from the spans that were made whether a host may have run out: its pool evicted, and was given a third of its size in flagged spans. The product is unchanged.

**Test.** `a_few_large_traces_are_refused_for_pin_space_only_once_they_fill_a_pool` stages the same on pools of 4 MiB. The old oracle fails it with `NeedlessRefusal`.
