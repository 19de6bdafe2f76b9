# A restore that failed at its end left its nodes in a cluster

**Found by** a tester, as a lead.

**How it showed.** A node that restarted between the last two steps came back as a member of the restored cluster, so the restore could not be run again.

**Cause.** `Prepare` moved the logs into the data folder.

**Fix.** They stay in `restoring/`, with the new cluster's ID. A node moves them in when it is told to start, or hears of that cluster.

**Test.** `nodes_that_restart_just_before_the_last_step_of_a_restore_are_empty`.
