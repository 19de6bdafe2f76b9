# The store waited without end for a disk, or for a trace that was gone

**Found by** a review, and shown by tests.

| fault | what waited | fix |
| --- | --- | --- |
| A lone node's `vote` or `base` is on a bad sector | Its start | After 10 s, if a new file can be written and read, the file counts as damaged. |
| A trace's block is damaged on every replica | A coordinator that was to revise it, and its hosts' pins | The store says that it is lost, and the trace takes no more revisions. |
| The index's disk hangs | The bulk status, on the API's own threads | It is read like a trace, with a deadline, and then from another replica. |
| A lone node's disk hangs | Each read | It gets 503 after 20 s. |

A search was suspected too, but has a deadline for each shard, and names those that miss it.

**Tests.** `a_lone_node_starts_although_its_small_files_are_on_bad_sectors` and `a_coordinator_is_told_that_a_trace_which_is_damaged_everywhere_cannot_be_revised`.
The two hangs have no test. A pipe in place of the index's files did not make the old code hang, because the index keeps them open.
With reads of the index delayed by a preloaded library, five bulk statuses had no answer in 20 s before, and were right after 3 s with the fix.

**Cost.** A short bulk status is handed to another thread. A trace whose spans lie in another shard, and are damaged there, is still asked for until it expires.
