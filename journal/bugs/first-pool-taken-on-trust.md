# A host's first known pool was taken for its first

**Found by** the simulator (harsh seed 98201465), and shown on processes by a tester of verdicts. A new host served a request's entry, lost its pool before it
had reached a coordinator, and then joined. The trace was `complete` without the entry. A tester of the whole cluster got the same ten minutes after
the entry's host had left in good order.

**Cause.** A crumb of an unknown pool or host was disowned as forged, so the request seemed to come from outside. The oracle had an excuse for the first case.

**Fix.** A host is `unverified` with the cause `crashed` if its first known pool is younger than the request, or if a crumb names another pool and the known
one is under a minute older than the request. A parent whose ID is marked is missing whatever its crumb says. The oracle's excuse is gone, and it accepts
that doubt for a host that joined during the request.

**Tests.** The first three in `witnesses.rs`, among the coordinator's tests.

**Wrong guess.** Comparing the pool with the early bound of the request's start put every host in doubt in a cluster's first seconds, whenever a stall,
an export or an eviction had blurred the date. The late bound is used.
A later revision has only the early one, and the history check saw it list every host. There the hosts that began the cluster are left out.

A host that was only dialled was also called `crashed` for joining late, though it may never have had the call. It is `unanswered` and in doubt.

**Cost.** A host that joins is listed in the traces of the requests that began before its agent.

**Later.** If the entry itself was in that pool and left no crumb, nothing dated the request, and the host was in no gap: 15 of 8,000 harsh seeds. Such a trace now
doubts each first pool of the minute before its oldest record. The hosts that began the cluster together are left out, or every host would be listed in its first minute.
The test is `a_host_that_has_just_joined_is_in_doubt_for_a_request_whose_entry_is_missing`.

That left a host which had joined earlier. Where a caller is missing and nothing names its host, one gap now names every host that is in no other doubt
(`a_caller_that_nothing_names_may_have_been_lost_before_any_host_joined`, harsh seed 40004002). A gap for each was tried first, and hid the one host that was known to have lost something.
Harsh seeds 40003246 and 40000636 showed two more ways to miss a newcomer: a later revision took the request to have begun as late as the first one's seal, and a trace with no record at all counted as dated.

Last, that gap was given only for a caller that nothing names, and left out the cluster's founders behind a named one. So the host of that caller's own caller could be in no gap, as could any host if no record was left (harsh seed 90033348).
It is now given wherever the entry may be missing with a known part, and names every host that is in no other doubt.
Tests: `a_host_that_began_the_cluster_is_named_where_it_may_have_lost_a_missing_callers_caller` and `a_host_that_joined_long_ago_is_named_where_no_record_of_the_request_is_left`.
The cost is one more `unverified` gap in each partial trace that has lost its entry. Sixteen scripted verdicts gained it, and the three checkers accept it there.
