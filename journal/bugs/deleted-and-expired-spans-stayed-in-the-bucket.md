# Deleted and expired spans stayed in the bucket

**How it showed.** Three testers found six ways. A deleted trace's spans stayed in a trial's copy, in the file of an upload whose node was killed, in the old cluster's part after the restore of an early backup, and on a server that refuses `If-Match`. A folder's marker among the deletions brought deleted traces back after a restore. And a server that refuses bulk deletes kept every expired object, with no alert.

**Cause.** Erasure, the sweep and the restore each had a listing of their own. They knew owners only from the manifest, took every name for theirs, and assumed all of Amazon's requests.

**Fix.** `crates/archive/src/inventory.rs` lists an hour at a time, ignores foreign names, and removes unfinished uploads. A shard owns the objects of every earlier cluster that restores link it to. It also erases from owners that have no record, such as old trials, and never sweeps those. A trial moves nothing. Objects are deleted singly, and a sweep that fails counts as overdue.

When a conditional upload fails, the leader tries a true condition on a small object of its own, with and without the ETag's quotes. It leaves the condition out only if the server refuses both and takes a plain upload. Falling back on any refusal would let a deposed leader undo an erasure. Trying at the node's start would not work while the bucket is away.

**Cost.** One request for each deleted object, and one listing for each hour and class in an erasure. A trial's traces stay on its disks.

**Tests.** The three in `crates/store/tests/cluster/bucket/inventory.rs`, and `a_trial_restore_deletes_none_of_the_live_clusters_objects`.
