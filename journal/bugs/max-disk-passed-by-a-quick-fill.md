# A store node that filled quickly passed its `--max-disk`

**Found by** a rerun of a tester's script, which fills three nodes of 100 MB with traces of 400 spans.

**How it showed.** Errors are refused from 95%. In one run a folder stood just over 100% when the traffic had stopped, and it did not grow afterwards. Ten other runs ended between 95 and 99%.

**Cause.** A node admitted packs by the bytes that were on its disk already. Three things came on top. A shard's search rows stay in memory until they fill a segment of 3 to 8 MiB, and are then written without asking for room.
The folder is measured only every 2 s or more, so such a segment went uncounted for a while. And neither the entries that waited for the disk nor the pack itself counted. Which of them tipped that one run is not known; a segment alone is 3 to 8% of that disk.

**Fix.** All of these count as used at once, and a pack that would take a majority of the voters past their capacity is refused as `store_full`.

**Wrong guess.** It looked like a regression. Side by side, two runs each of 32be1e9, e9bf414 and 4650670 all ended at 97.4%.

**Tests.** `search_rows_count_as_used_before_they_are_written` and `a_pack_that_would_pass_the_capacity_is_refused`. Both failed without the fix.

**A hole in that fix.** A review found that rows in memory outlived their traces, and now kept a small idle store full for ever. A draft is made again once half of its positions have been deleted.
The test is `search_rows_stop_counting_once_their_traces_are_deleted`.

**Cost.** Refusals begin earlier by the rows in memory, about 2 MiB a shard.

**What is left.** A follower stops at 98% by its own count, and a leader knows its followers' disks by their last statuses. So a node whose disk is far smaller than its fellows' can pass its limit by the append that it takes last. Refusing that append was not done: the node would not count as full, so it would keep its vote, and a group that needed it could not even commit the expiry that makes room.
The test is `known_issue_a_node_with_a_smaller_disk_than_the_others_takes_no_pack_that_passes_its_capacity`.
