# A new host's first spans met none of the fleet's rules

**Found by** a tester. A new host was cut off for its first 5 s. None of 20 failures that met a fleet's `[[rule]]` was stored or counted.

**Cause.** A span is judged as it arrives. The host held back what it sends until it had the rules, but judged nothing again.

**Fix.** When its first rules come, the host judges its pool by their `[[rule]]` and `[[push]]` tables. A trace gets one trigger, unless it has one of that class already.

**Cost.** One reading of the pool, if there are such tables. A trigger that an `[[ignore]]` would have prevented stays fired, and no baseline is taken from that time.

**Test.** `a_new_host_judges_its_earlier_spans_by_the_fleets_rules_once`.
