# A failed read counted as damage, and a hung one hung the API

**Found by** a tester of the store. One second of EIO at a lone node's start made 300 of 300 acknowledged traces `unknown` for
good, with the log intact. The same tester saw a node exit when it ran out of file descriptors, and reads hang on a node whose disk did.

**Cause.** `Log::read` called every failure damage, and a lone node applied a blank for damage. Any failure of the index had it
deleted. A second failed open ended the process. A read of the node's own replica had no deadline.

**Fix.** Only a bad checksum or missing bytes are damage. A sector counts as lost after it has failed for 10 s while the rest of its
file reads, and an index that lacks such an entry is rebuilt at a start that can read it again. Any other failure is tried again, or goes to another replica. A
replica that cannot open waits, while the node reports no capacity and goes on answering. A trace's read leaves a hung disk after 3 s, and at most
four such reads hold a thread for each replica.

A later tester saw that a failed read of the file `cluster` advised emptying the folder. It now advises checking the disk (`logs_whose_owner_is_not_on_record_are_refused`).

**Tests.** `a_lone_node_waits_for_a_segment_that_it_cannot_read`, `a_node_answers_while_a_replica_cannot_open_and_rebuilds_one_whose_base_is_damaged`
and `a_node_whose_reads_hang_answers_from_the_other_replicas`.

**Cost.** A lone node whose disk reads nothing waits, with 503.
