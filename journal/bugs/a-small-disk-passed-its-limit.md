# A small disk passed its limit

**Found by** an earlier test, which was a known issue.

**How it showed.** A node with `--max-disk` of 2 MiB took a pack of 3 MiB, since the other two had room.

**Cause.** A replica asked only whether its disk was full already.

**Fix.** A node whose next packs do not fit counts as full, until they would or 30 s have passed. It so hands over its lead and its vote, as any full node does.

**Test.** `a_node_with_a_smaller_disk_than_the_others_takes_no_pack_that_passes_its_capacity`.

The first fix covered only followers, and the test failed in the one run of three in which the small node led.
