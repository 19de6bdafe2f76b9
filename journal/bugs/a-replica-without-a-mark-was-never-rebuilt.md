# A replica without a mark was never rebuilt

**Found by** CI, in `nodes_that_all_restart_do_not_wait_for_ever_for_one_that_cannot_read_a_file`.

**How it showed.** In one of 150 runs, the node with the unreadable log never gave it up, and its shard stalled.

**Cause.** It gives a log up only if another has reached its `committed` mark, which is written once a second. In the run that was logged, the node crashed a quarter second after it was ready, so we infer that it had none.

**Fix.** The last commit that a coordinator saw counts as a mark too. With neither, the node still waits for an operator.

**Test.** `a_coordinators_word_stands_in_for_the_mark_of_a_replica_that_cannot_read_its_log`.
