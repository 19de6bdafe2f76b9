# Paging from "10 s ago" skipped traces

Found by a tester of the API: 100 traces matched `start=10s`, and pages read 4 s apart gave 50.

Each request worked out "ago" afresh. The page token now carries the first page's time. Tokens of earlier versions get a 400.

**Test.** `every_page_counts_a_duration_ago_from_the_time_of_the_first`.
