# Needless gaps and wrong reasons, where more was known than was used

| what showed | found by | cause | fix | test |
| --- | --- | --- | --- | --- |
| A removed host was listed for a week in requests that entered at a stock SDK. | A tester of forwarding | Nothing dates such a request, so every loss counted. | Counting a departure for only a minute was [undone](removed-host-in-no-gap.md): the gap is true. | |
| The gap for a first export stayed if its coordinator died. | A tester of the fixes | Only that coordinator knew to look again. | The pack's directory marks such a seal, in the byte that marked a silent host. An heir takes those of the last 45 s, last of all its work. | `the_heir_closes_the_gap_for_a_first_export_unless_hosts_have_forgotten_that_time` |
| An heir doubted a trace for a pool that was lost after its watch. | The same | Only a later seal showed that the dead had seen the watch end. | The store's leader tells of their last syncs. A leader that is new knows none, and the doubt is then given as before. | `an_heir_doubts_a_trace_for_a_pool_that_was_lost_after_its_watch_only_if_its_sealer_had_died_by_then` |
| A reboot just before a request made it `unverified`. | The simulator | A slow link dates a pool late. | A pool is older than its first greeting. | `a_pool_that_was_lost_just_before_a_request_casts_no_doubt_however_slow_its_link` |
| A first pool was doubted 40 s after one slow answer. | Harsh seed 60000241 | An idle link never measured the clock again. | It is pinged every 5 s until the clock is known to 250 ms. | `a_clock_that_one_slow_answer_has_blurred_is_measured_again` |
| A visit whose beginning went with a pool was `evicted`. | Harsh seed 60000521 | The pool was lost before the oldest record. | A host that has lost nothing but pools is `crashed`. | `a_visit_whose_beginning_went_with_an_old_pool_is_not_called_evicted` |
| A newcomer was in no gap of a trace whose entry was partly evicted. | Harsh seed 80004479 | The request was dated by its trigger. | It is dated by what was evicted. | `a_host_that_joined_after_an_evicted_entry_may_have_begun_is_in_doubt` |
| A partial trace that had no room to wait for a new stock SDK did not say so. | Seed 90096156 | Any other gap stood for that one. | It has the gap, and is judged again. | `a_partial_trace_that_had_no_room_to_wait_says_so_too` |
