# A quiet job's end was in no revision, and a death fired nothing

**Found by** a tester of client histories.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A job was stored as `running`, was quiet for 90 s, and ended. Its span and its callee were never stored. A burst of errors had taken its pin. | A pin that was given up was put off only if it had unstored records. The watch then ended. | One with a running visit is put off too, if its trace may be stored. | `a_quiet_job_whose_pin_was_given_up_still_has_its_end_offered` |
| The same, after a later trigger for the trace was refused. | Only the watch said that the trace was stored, so after 70 s the refusal ended the pin. | The pin remembers. A restored pin with a running visit assumes it. | `a_quiet_job_whose_trace_has_a_later_trigger_refused_still_has_its_end_offered` |
| The same, when the table of visits was full at its Begin. | The visit did not count as running, so the release ended the pin. | On a host that has had such visits, a release looks for them in the pin, and tracks them past the table's limit. | `a_quiet_job_that_found_the_table_of_visits_full_still_has_its_end_offered` |
| A job recorded for 20 s after its host's pool was resized, and its death fired nothing. Another, whose Begin a full ring had dropped, had 10 spans and a `span_count` of 7. | Only a Begin made a visit known. The second job's pin ended at each release, so its stored spans were evicted, and its stream stopped growing. | A span of an unknown visit makes it known, once the pool has shown neither its Begin nor its End. | `a_death_fires_for_a_visit_that_has_recorded_since_its_begin_was_lost`, `a_visit_with_no_begin_is_no_crash_if_its_end_may_have_been_lost_too` |

**Ruled out.** Searching the pool at each death for spans with no Begin would read all of it once for every worker of a deployment. Tracking a visit from its first span on would make a crash of each
span that its End has overtaken, which is common with several threads.

**Wrong guess.** The first test passed without its fix, since it took the trace's first offer for a late one.

**Cost.** One look-up for each run of a visit's spans, and one store for each End, which were not timed. The table of visits can grow to twice its limit.

**What was left.** A visit that recorded no span after its Begin was lost stayed unknown, until each process got [a list of its open visits](../lists-of-open-visits.md).
A visit with no Begin fires no `still_open`, since nothing says that it is an entry.
