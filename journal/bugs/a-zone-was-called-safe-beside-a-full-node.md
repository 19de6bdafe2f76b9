# A zone was called safe to lose beside a full node

**Found by** a tester of disks and the operator's tools.

**How it showed.** One of three zones' nodes was 96% full. Another zone was said to be safe to lose, and once it was lost every error was refused.

**Cause.** The outlook counted the voters that keep up, and not whether they have room.

**Fix.** A voter counts for a shard only if it is under 90% full.

**Test.** `no_zone_is_called_safe_to_lose_if_a_node_that_would_be_left_has_no_room_for_errors`.

The first fix asked only whether the node took errors at that moment. The tester's case still failed: its node was 94.97% full, and passed 95% within seconds. The first test proved nothing either,
since its coordinators had no zone, which alone made every zone unsafe. Running it without the fix showed that.
