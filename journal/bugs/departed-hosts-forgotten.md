# Ten minutes after a host had left, the traces that it held were `complete` without it

**Found by** a tester of the operator's tools.

**How it showed.** A proxy tried one host and retried on another. The first host left the fleet. Flagged eleven minutes later, five of five
traces were `complete` without its visit.

**Cause.** The roster dropped a departed host after ten minutes, on the belief that no host remembers a trace for longer. A pool evicts only
when it is full, so a quiet host holds one for hours.

**Fix.** One entry, dated by the latest of them, stands for all the hosts that are no longer listed. A request that began before that date gets
an `unverified` gap with no host. Listing them by name for longer was rejected: a trace with no entry lists every loss ever, and would have
named a week of an autoscaler's hosts. The coordinator keeps the first date that it learns for a host, so it needed an exception for this entry.

**Tests.** `one_entry_dates_the_last_of_the_departed_hosts_that_are_no_longer_listed` and
`a_request_from_before_the_last_unlisted_host_left_is_not_complete`.

**Cost.** The gap names no host, and every request from before the departure gets it. After a week the store forgets the host altogether.
