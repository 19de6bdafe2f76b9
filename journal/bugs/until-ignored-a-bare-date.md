# `--until` ignored a bare date

**Found by** the tester of the operator's tools. `--since 2027-01-07 --until 08:25` searched up to today's 08:25.

**Cause.** The command had its own reader of the start, which never learnt the bare dates that the API takes.

**Fix.** It calls the API's reader.

**Test.** `an_end_after_a_bare_date_is_on_that_day`.
