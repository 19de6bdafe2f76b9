# A kill at a restore's end stranded a node

**Found by** a tester, who killed a node in the milliseconds in which it moved restored logs into place. The restore succeeded, that node exited at every start, and the others waited for it.

**Cause.** The logs are renamed one by one and the owner is saved last. A folder with logs and no owner is refused.

**Fix.** A node that starts finishes the move. It does so only if the folder has no owner, `restoring/` has one, and each of that owner's logs is in exactly one of the two. Any other folder is refused as before.

**Test.** `a_node_that_crashes_while_it_moves_restored_logs_in_starts_again`.
