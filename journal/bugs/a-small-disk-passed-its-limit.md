# A small disk passed its limit

**Found by** an earlier test, which was a known issue.

**How it showed.** A node with `--max-disk` of 2 MiB took a pack of 3 MiB, since the other two had room.

**Cause.** A replica asked only whether its disk was full already.

**Fix.** A node whose next packs do not fit counts as full, until they would or 30 s have passed. It so hands over its lead and its vote, as any full node does.

**Test.** `a_node_with_a_smaller_disk_than_the_others_takes_no_pack_that_passes_its_capacity`.

The first fix covered only followers, and the test failed in one run of three, where the small node must have led.

It then failed once in about 80 runs, with no log. By reading, the node took the third voter for absent, by a status from before that one had joined, and so took the pack as a voter that its group needs.
That exception now waits 5 s. It remains for a group that really has no other majority, whose expiry would otherwise stop.
