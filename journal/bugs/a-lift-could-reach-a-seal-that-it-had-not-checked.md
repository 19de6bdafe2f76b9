# A lift could reach a seal that it had not checked

**Found by** reading, while [late hosts](../late-hosts.md) were redesigned. It was never seen on a cluster.

**How it would show.** A part makes a seal on a snapshot in which a host is silent. The host answers before the seal is noted, and claims that trace. The seal was then left to be read back, but it still named its cohort.
If other seals of that cohort had been noted earlier, the ruling that lifted their gap reached this one too, and the trace was `complete` without the host's visit until its next revision.

**Cause.** A ruling's exceptions came from the cohort's list of traces, and its reach from the cohort that each seal names. The two could differ for the length of one turn.

**Fix.** An answer waits until every seal from an earlier snapshot has been noted, so the two are the same. That also deleted the read.

**Tests.** `a_silent_host_that_answers_while_the_seal_is_made_loses_its_gap`, which now allows no read, and `a_silent_host_that_claims_a_trace_while_its_seal_is_made_keeps_its_gap`.
The scripted store holds one trace, so neither shows the old wrong answer itself.

## What the fix broke

A reviewer showed a false `complete` with a turn of over 10 s. The round's tally expired during that turn, so a host that came back was sent the round without its fingerprints, and its empty answer lifted the gap.
The deleted read had covered that case. A tally is now kept while any job that may seal on it is lent, and a seal on a round of over 10 s is not lifted: `a_host_that_returns_at_the_end_of_a_very_long_turn_is_not_cleared_of_its_visit`.
