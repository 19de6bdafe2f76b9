# Traces that expired before they were forwarded were counted nowhere

**Found by** a tester of the connectors.

**How it showed.** With the backend away for longer than the retention, 900 of 1,000 spans never arrived, and every counter stayed at zero.

**Cause.** The store skips expired commits without a word, and the forwarder only logged the few that it met half expired.

**Fix.** Comparing the cursor with the oldest position does not work, since the log also holds notes, and an idle shard would seem to
lose something. So while the sender is stuck, a second task counts the revisions ahead of it, one number for each 32 commits. What the
sender never meets has expired, and goes in `expired_revisions`.

The first version counted some twice: the counting task closed a page that the sender had already fetched, and the sender then found
the same traces expired. It now leaves those pages to the sender.

A tester of that fix found a hole. Requests in the outbox outlived their traces' expiry, and a restart then lost them uncounted. A request
is now dropped, and its revisions are counted, as soon as all its commits have expired.

**Tests.** `revisions_that_expire_unsent_are_counted` demands that sent and expired add up exactly. `a_revision_that_expires_in_the_outbox_is_counted_at_once`.

A tester of forwarding also read that the lag showed zero while a commit could not be read. That commit now counts as waiting: `a_commit_that_cannot_be_read_shows_in_the_lag`.

**Cost, and what is left.** A backlog's heads are read twice. What expires while no node leads the shard, or in a new leader's first seconds, is not counted. With a retention of 20 s
and a node paused every 13 s, that was 30%. A fix needs the store to keep a running count of revisions beside its cursor, and was not tried. Test:
`known_issue_a_revision_that_expires_while_no_node_forwards_is_counted`.
