# A corrected inventory cost each coordinator a core for ten minutes

**Found by** a tester of the core.

**How it showed.** An inventory of 100,000 wrong names was replaced by the right one. Each coordinator then used a core and 400 MB for 100 failures a second, and on a busy machine those missed their 10 s.

**Cause.** The roster listed at most 64 expected hosts, but every host that was no longer expected. A coordinator answers each round in the place of each such entry.

**Fix.** The roster lists the latest 64. The entry for hosts that left long ago stands for the rest, and is dated by the latest of them, so requests from before the correction keep their doubt.

**Test.** `a_long_inventory_that_is_corrected_leaves_a_short_roster_that_still_dates_the_doubt` counts the entries, which are the work.
