# A pair waited for an unreadable log

**How it showed.** Both voters of a group restarted, and one could not open a segment. The shard stalled and refused errors until an operator removed that folder.

**Cause.** A pair commits nothing without both, so the partner has every commit unless its disk is old. Nothing was taken to show that it is not: after a reboot there is no receipt, and after a restart the damaged node's receipt may name entries that never committed.

**Fix.** After a restart, the partner's status says that its log has all of its own receipt, which settles it. After a reboot, the group goes on if the partner has the damaged node's mark and all that a coordinator saw committed.
Only a partner that went back by less than the mark's lag of a second then loses a commit. So the folder is renamed and kept, and the [caveat of a cold start](../time-that-the-store-cannot-account-for.md) covers the reads.

**What was rejected.** Noting a loss each time would make every absent ID `maybe_lost` for three days, for one bad file.

**What is left.** The group still waits if the mark is unreadable too and no coordinator saw a commit, or if the partner lacks what the receipt names and has no receipt of its own.

**Tests.** `a_pair_that_reboots_goes_on_although_one_cannot_read_its_log` and `a_pair_that_restarts_goes_on_although_the_log_that_cannot_be_read_is_the_longer`.
