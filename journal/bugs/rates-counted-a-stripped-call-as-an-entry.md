# The rates counted a call with no trail as entering the fleet

**Found by** a review of the rates.

**How it showed.** Behind a proxy that strips `tracestate`, each call counted as a further request of the fleet, in a `complete` point.

**Cause.** A server with no signed trail is an entry. Its parent's ID has Backtrail's mark, but so has that of a caller in another Backtrail fleet, whose requests do enter here.

**Fix.** No record tells those two apart, so the answer says so. Such requests are `unattributed` in the fleet's sum, and the point is not `complete`.

Going by the parent's mark alone would have spoilt every point of a large fleet: one outside parent in 65,536 has it, and a point has 750,000 requests. So a request is doubtful if its trace's ID has the mark too, or if two other marked parents came among the host's last thousand entries.

**That left rare calls out.** If the trace began outside, the first two such calls that an agent sees count as entries, as do those that are rarer than one entry in a thousand. One of them and an outsider's request with a chance mark leave the same records.

**Second fix.** The agent no longer guesses for each request. Every marked parent is `unattributed`, and the reader keeps a point `complete` while their number is within four standard deviations of chance: 24 in a point of 750,000, and none in one of under 3,600. A stripped call is thus never counted twice. The price is that `requests` lacks the outsiders that have the mark by chance, and `unattributed` says so.

**Cost.** A comparison for each entry, and a flag in a report's rows from version 11.

**Tests.** `a_call_whose_trail_was_stripped_does_not_enter_the_fleet_again` and `requests_that_may_be_calls_from_inside_leave_the_fleets_sum_incomplete`. The second fix has `a_rare_call_whose_trail_was_stripped_does_not_enter_the_fleet_again` and `as_many_marked_parents_as_chance_gives_leave_the_fleets_sum_complete`.
