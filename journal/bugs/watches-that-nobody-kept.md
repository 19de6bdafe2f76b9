# Late work was lost where a host did not keep the watch

**Found by** a tester of the core, in four scripts. In the first three the trace stayed `complete`.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A host with a full table of watches got late work, and left. | It had pinned nothing, so it said goodbye, and the looks that it was owed were dropped. | The goodbye says whether the watches were kept. If not, each watched trace that it lists is judged again, also by an heir. | `a_host_that_could_not_watch_and_leaves_with_late_work_gets_its_gap` |
| Under `--all-calls-direct`, a storm pushed a trace out of its host's table of stored traces. | That table was its only watch, and no round had its fingerprint. | The host stops vouching when it forgets a trace early. Rounds keep those fingerprints, and send them to such a host. | `a_host_that_has_had_to_forget_stored_traces_does_not_vouch_for_their_watch`, `a_trace_that_had_no_roll_call_is_put_to_a_host_that_has_not_kept_its_watches` |
| Under the same flag, a long request's last revision stated a new watch. | Hosts whose piece was stored were not asked, so theirs ended 70 s after the first revision. | Such a revision hears all the trace's hosts. | `a_later_revision_with_no_roll_call_hears_every_host_of_its_own` |
| An heir doubted one host at its goodbye, and never named a second that lost its pool. | Doubting emptied the batch, which [the fix for goodbyes](goodbyes-were-trusted-too-far.md) had begun to do while its watch still ran. | A goodbye copies the traces, once. | `an_heir_that_has_doubted_a_host_which_left_still_notices_the_next_lost_pool` |

**Not chosen.** Refusing to say goodbye with a full table is simpler, but would keep a host that was retired during a storm in every trace.

**Cost.** Five more bytes in the log for each closed trace. A closed trace's hosts send their pieces again for each later revision with new spans. A goodbye with a full table has the last minute's rounds searched.
