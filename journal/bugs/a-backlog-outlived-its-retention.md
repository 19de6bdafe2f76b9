# A backlog outlived its retention

**How it showed.** A tester gave a bucket to a quiet store with 70 hours of traces. Twenty were still read 59 hours after `expires_at`.

**Cause.** A move ended only at a size, and a part expires with its newest trace.

**Fix.** A move covers at most ten minutes of the log. Parts that exist stay as they are.

**Cost.** Three days of backlog take 432 moves for each shard.

**Test.** `a_backlog_moves_in_parts_that_expire_with_their_own_traces`.
