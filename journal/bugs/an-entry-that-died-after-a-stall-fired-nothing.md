# An entry that died after a stall fired nothing

**Found by** a tester.

**How it showed.** An entry's agent stalled for 6 s, and its machine died 5 s later. 10 of 10 requests in flight read `unknown`.

**Cause.** The coordinator dropped the pool's list when it declared the first loss. The agent went on sending only changes to that list.

**Fix.** The list is kept for as long as its link lasts.

**Cost.** None.

**Test.** `a_pool_that_stalls_and_is_heard_again_on_its_link_keeps_its_list`.
