# A seal that lost its race passed for the latest revision

**Found by** a tester of the core. A coordinator was cut off with complete seals on their way, and another stored the same traces with a silent host. After a restart of the
coordinators that host returned, and most of its gaps were never judged again.

**Cause.** A pack goes into the log whole if any of its seals wins. The store listed a dead coordinator's watched traces from the packs' directories, losers included, and the heir took the last for the latest.

**Fix.** Only the seals that the commit names are listed.

**Test.** `the_watched_seals_of_dead_processes_are_read_back_after_every_node_has_restarted` has a loser now.

**Cost.** The whole head is read for each pack of a dead coordinator, where its directory was enough.
