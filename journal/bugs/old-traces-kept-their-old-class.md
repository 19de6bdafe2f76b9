# Old traces kept their old class in searches

**Found by** a tester of upgrades.

**How it showed.** After the upgrade from 0.5.0, 2,000 traces read as errors, and `class=error` found 1,703.

**Cause.** A node indexes its shards as soon as it starts. If a pack's body lay in a shard that was not up yet, the failed read passed for a lost block, and the row kept 0.5.0's class for good.

**Fix.** Only a block that is damaged on every replica is passed over. Any other failure holds up that shard's index, which searches report. At its first start, a node drops the segments and runs that 0.6.0 made of older packs.

**Test.** `a_pack_of_0_5_0_that_cannot_be_read_for_a_while_is_indexed_once_it_can` and `segments_that_0_6_0_made_of_older_packs_are_made_again_once`.

A new version of the segments' format would have mended them too. But every store would then rebuild its whole index, although few still have such traces.
