# A host that had been silent for a week was taken to have left

**Found by** a review of the manual's limits, by reading. It was not shown on a cluster, which would take a week.

**How it would show.** A host's agent stops for good, and its services go on. After a week the roster forgot the host, and traces were `complete` without its "no".

**Cause.** The week kept the roster tidy. It was as much a guess as the five minutes that [came before it](silence-was-taken-for-no.md).

**Fix.** Only a goodbye or an operator removes a host. The roster's bound of 100,000 still makes the longest silent give way to new hosts.

**Test.** `silent_hosts_stay_in_a_roster_of_bounded_length_until_they_are_removed`, seen to fail first. It used to demand the removal.

**Cost.** A dead host that nobody removes keeps every trace `unverified` for good, and not for a week.
