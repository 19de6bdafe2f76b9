# Two choices of cluster that are still wrong

Open, with no fix tried. **Found by** the tester of the last fixes to that choice. Neither lost an acknowledged trace.

| It showed as | Cause | Known issue |
| --- | --- | --- |
| A restore ran with the store's clocks an hour ahead, and another after they were put right. The running coordinator stored 0 of 10 errors until it was restarted. | `is_earlier` orders restores by the wall clock. It came with the fix for a coordinator that turned to an earlier restore, and stays, since that lost traces. | `a_coordinator_follows_a_second_restore_after_the_clocks_were_set_back` |
| A member that had missed a removal started 3 s before the others, beside a trial on the removed machine. It exited, and advised moving its good folder away. | `may_yet_answer` takes a refused connection as final. | `a_member_that_missed_an_abandon_starts_alone_beside_a_trial` |
