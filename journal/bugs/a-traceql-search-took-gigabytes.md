# A TraceQL search took gigabytes

**Found by** a tester. One search that matched 16 traces of a million spans took a store node to 2.6 GB, and eight searches with `>>` took 8.9 GB.

**Cause.** Matching holds up to about 270 bytes for each span. Its reads were limited to 32 by number, and reserved nothing.

**Fix.** A large trace first takes its share of 512 MiB, by its count of spans, in order of arrival. Small traces never wait for that. The answers' own budget was not used, since it refuses after a wait, and a search would then report its shard as unreachable. The cost is that two such traces are matched at a time. The same search then added 860 MiB to the heap, which includes the blocks that other reads held. It took 10 s on a busy machine, and still gave one trace on its first page.

**Test.** `giants_are_matched_only_as_far_as_there_is_memory_for_their_spans`.
