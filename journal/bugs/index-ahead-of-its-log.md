# An index that was ahead of its log gave other traces' spans

**Found by** testers of the store, of the operator's tools and of reads.

- All nodes were restored from copies of running folders, each log copied before its index. 19 of 500 IDs answered 200 with another trace's spans.
- A lone node's log was cut by a zeroed sector. 1 of 3,600 IDs did the same.
- A lone node's folder was put back and its newer `search/` stayed. Search found none of 50 new traces, with no warning.

**Cause.** The index and the search segments name log positions, and were trusted by position alone. A shorter log used those
positions again. A block has a checksum, but does not say whose it is.

**Fix.**

- A saved index holds the Raft ID of its last entry, and exactly the keys up to it. It is saved only once that entry is on the disk. At a start, one whose entry the log lacks is rebuilt.
- IDs alone are not enough: a restored lone node leads the same term again. So every lookup also checks each part against its pack's directory, which lists trace IDs. A mismatch gives 503 and a rebuild. The check is in `Replica::histories`, through which the API's reader, search and priors all get their locations.
- At a start, the newest search segment's last row is compared with the commit at its position, and segments are dropped until one fits. That needed no new format, so an upgrade rebuilds nothing. While a replica replays, `commits` says so, in place of seeming to end.

**Tests.** `restore.rs` among the store's cluster tests, and `segments_of_a_log_that_a_restore_replaced_are_dropped` in the API.

**Cost.** A lookup of a stored trace reads and parses one directory for each pack that it touches. That was not measured.
