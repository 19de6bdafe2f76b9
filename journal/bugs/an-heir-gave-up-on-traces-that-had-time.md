# An heir gave up on traces that had time

**Found by** CI. An expected failure of the simulator, about holds after a loss of power, began to fail at an earlier assertion: 4 of 2,455 traces were late with seed 5.

**Wrong guesses.** We blamed the new wait for the roster, and then the new turns for late work. The commit before both had the same late traces. Seeds 9 and 13, which no test played, had them too, at up to 13 s. Which earlier change brought seed 5 there was not found.

**Cause.** A queue serves the traces that can still be in time before those that cannot. It judges that by the present walk and commit, less a second. An inherited trace joins 5.4 s old, so a slow moment wrote it off, and it then waited behind every fresh trace, each of which had five seconds to spare.

**Fix.** A queue of under 3 s passes over only the traces that are late already. A longer one judges as before.

| Slowest slow trace | Seed 5 | Seed 9 | Seed 13 | The other 11 seeds |
| --- | --- | --- | --- | --- |
| Before | 11.1 s | 11.8 s | 13.1 s | At most 9.1 s |
| After | 9.3 s | 9.0 s | 9.3 s | At most 8.8 s |

**Test.** `an_heir_with_a_short_queue_gives_up_on_no_inherited_trace`.
