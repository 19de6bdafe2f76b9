# A failing disk passed as writable

**Found by** a tester of the store.

- `fsync` gave EIO on one node of three, and the process exited.
- One node of four could write small files but no pack. After six times `--rebuild-after` it still held its replicas, and 6 were missing.

**Cause.** The probe wrote 64 KiB and did not sync. So the disk passed, the node never reported a capacity of zero, and a second failed open ended it.

**Fix.** The probe writes as a log does, syncs, and is as long as the append that failed. A replica that cannot open waits.

**Tests.** `a_folder_whose_files_take_writes_but_no_sync_is_not_writable`, and
`a_store_node_that_can_write_small_files_but_no_pack_reports_no_capacity_until_it_can` on real processes.

**Cost.** One more sync for each group at a start.
