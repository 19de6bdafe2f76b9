# A large trace that the backend refused stopped its shard's forwarding

**Found by** a tester who read the fix for [dropped spans](forwarding-dropped-spans.md).

**How it showed.** A backend answered 400 to every span of one 12 MB trace, as one with a limit on a trace's size does. No later trace of
that shard arrived, and nothing was counted.

**Cause.** A span was given up only after the backend had taken another request. The refused spans filled the outbox, so no other request
was read, and the evidence never came. The same flaw had been seen in small, as a bad span on an idle node, and its test had been
given traffic to make it pass. That should have been the warning.

**Fix.** When a failure cannot be judged, the forwarder sends a probe: one fresh span in a trace of its own. Halving on a 400 now waits for
such evidence too, so a backend that refuses everything no longer shreds the backlog. Since evidence is now easy to get, giving up takes three
lone failures instead of one. Halves go depth first, and the outbox keeps sums instead of scanning itself for each of thousands of spans.

Parking the rest of the giant and reading on was considered. It does not help when the outbox is full of many small traces that are all
refused, as for their age. Sending a taken span again as the probe would have put duplicates in real traces.

**Tests.** `a_refused_trace_that_is_larger_than_the_outbox_is_counted_and_stops_no_other`. `a_refused_span_is_counted_and_takes_no_others_with_it`
no longer feeds traffic.

**Cost.** The backend gets probes, at most one a second for each shard while spans are being refused. A refused span takes five requests.
