# A store node with a full disk said that no request was counted

**Found by** a tester of the operator's tools.

**How it showed.** `backtrail rates` printed "No request was counted in this time" while the other nodes counted every request.

**Cause.** A slice that could not be written was dropped, and the answer covered only the slices that were held.

**Fix.** A slice is held in memory until its file is written, up to 64 MiB. Time that a node lacks, be it the newest or what other nodes list as older, is shown as incomplete points.

**Test.** `a_node_that_cannot_write_still_gives_the_rates_and_saves_them_once_it_can`.
