# A missing object passed for expiry

**How it showed.** A tester replaced the nodes' disks while the guide of an old part was missing. Its five kept traces read `expired`, the part left the manifest, and the sweep deleted its data. Reading showed two more: a missing manifest dropped all of a quiet shard's kept traces, and a missing decree dropped a gap.

**Cause.** Four places took a missing object that was older than the retention for one that had been swept. The sweep spares what kept traces need.

**Fix.** That guess is gone. A part whose guide or decree is lost is *unread*: reads that may need it get 503, and the other parts answer. It expires only while every kept trace is found elsewhere.

**Cost.** An unknown ID gets 503 while a part is unread.

**Tests.** `a_kept_trace_past_its_retention_gets_503_while_any_of_its_objects_is_missing` and `a_lost_guide_holds_up_no_other_part_and_ends_with_its_retention`.
