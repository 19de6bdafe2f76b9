# An extreme duration panicked, some errors were not JSON, and some filters were ignored

**Found by** a tester of reads and searches.

**How it showed.** `min_duration=18446744073709551615s 1000ms` dropped the connection, and made the command line exit with 101. An unknown path or a wrong
method got an empty answer. `fleet?state=silent` listed every host. `--since` with an offset made `--until` count from now.

**Cause.** `humantime` overflows when a sum's nanoseconds carry into the greatest number of seconds, and it reads only UTC. The router left its
rejections to axum, and the handlers with no parameters never looked at the query.

**Fix.** Durations are parsed one part at a time and cut to 200 years, which also keeps every flag from overflowing a clock. Refusing long numbers would
not do, since the same sum can be made of short ones. One middleware rewrites axum's refusals, and another refuses parameters where none are taken. The
command line reads times with `jiff`, as the API does.

**Tests.** `a_duration_is_the_sum_of_its_parts_and_fits_any_clock`, `every_refusal_is_json_and_no_filter_is_ignored` and
`a_start_may_have_an_offset_or_lie_at_the_end_of_time`.
