# Traces were refused as `store_full` just after an abandon

**Found by** CI. `after_an_abandon_no_trace_is_acknowledged_with_one_copy` failed once there, and then in 5 of 24 runs on a busy machine. The disks were nearly empty.

**Cause.** A shard with one copy waited if the layout gave it a second node, and otherwise refused, taking that for a lack of room. But the layout also leaves out a node that is silent or is opening a log,
and the others open theirs again when a shard is founded anew. A refusal is final. The two questions were also asked at different moments, so a layout that changed between them could refuse a pack too.

**Fix.** One function decides. It refuses only if every other active node has counted its bytes and has no room for the shard, and otherwise the pack waits. A shard that has no places at all no longer refuses related traces either.

**Test.** `a_shard_with_one_copy_refuses_only_while_the_other_node_is_known_to_be_full`, which silences the other node and so needs no race.

**Cost.** Beside a full node that has also died, a shard with one copy holds its traces up, where it refused them.
