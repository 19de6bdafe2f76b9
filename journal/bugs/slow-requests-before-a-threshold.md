# Slow requests fired nothing until their host had a threshold

**Found by** the tester who checked histories against the promises.

**How it showed.** With default rules and a plain restart of an agent, 0 of 10 requests that took a hundred times the p99 while it was down were stored, and none was counted. With no fault at all,
the first request of an operation on a host never fired, so a rare operation in a large fleet was mostly missed.

**Cause.** An agent learns a threshold only in answer to its own report of that operation. It judged each request once, as it read it, and took no threshold for not slow.

**Fix.** Such a request waits in memory, as its trace, name and duration, and is judged when the threshold comes. It is dropped 15 s after the next report, since the fleet then has no threshold either.
Reports are now held while no coordinator is linked; they used to be thrown away, and a restarted agent's first one is just that.

**Ruled out.** Saving the thresholds in the pool mends only the restart, and changes a format. Sending every host all 16,384 thresholds is too much for its table of 2,048.

**Test.** `a_slow_request_that_ends_before_its_host_has_the_fleets_threshold_fires_when_that_comes`, which failed without the fix.

**Afterwards.** A tester of the fix lost such a request by cutting or pausing the coordinators just as its report left: silence passed for "no threshold". Each new link now has the agent ask again, and a request is dropped only at a later report
(`a_threshold_is_asked_for_again_if_its_report_was_lost_with_a_link`). The tester also lost one by stopping the agent within that second. That needs the requests in the pool's journal, and was not tried: `known_issue_a_slow_request_that_waits_for_its_threshold_outlasts_its_agent`.

**Cost.** Up to about 6 MiB for short names, only while thresholds are missing. Such a trigger fires about a second late, or when a coordinator is back. At a fleet's cold start, the slowest of the last 15 s of requests now fire too.
