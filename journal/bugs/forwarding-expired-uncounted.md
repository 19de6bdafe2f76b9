# Traces that expired before they were forwarded were counted nowhere

**Found by** a tester of the connectors.

**How it showed.** With the backend away for longer than the retention, 900 of 1,000 spans never arrived, and every counter stayed at zero.

**Cause.** The store skips expired commits without a word, and the forwarder only logged the few that it met half expired.

**First fix, since replaced.** While the sender was stuck, a second task counted the revisions ahead of it, and what the sender never met had expired.
Its first version counted some twice. A tester then found that requests in the outbox outlived their traces, so that a restart lost them uncounted, and
that the lag showed zero while a commit could not be read. With those mended, it still missed what expired while no node forwarded the shard: with a
retention of 20 s and a node paused every 13 s, 30%. Counts in one leader's memory cannot cover a change of leader.

**Fix.** The order is turned round. A replica on a node that forwards deletes an expired commit only once the replicated cursor has passed it
(`replica/unforwarded.rs`). The sender passes expired commits without the backend, and counts them. So any leader finds them, and the counting task is gone.

Two ways for that to fill a disk are closed: the hold ends when the disk is full, and after five minutes with no word from a forwarder, as when the leader has none.
A sender whose waiting request is only partly expired repeats its cursor, so that it counts as heard.

**Wrong guesses.** Holding back the horizon, and not the deletion, leaves the same hole between the two. Moving an idle shard's cursor up to the horizon never settles, since
saving the cursor is itself an entry that moves the horizon. So the replica looks for the first commit after the cursor.
The first test, on one node, passed without the fix: the forwarder won the race by a fraction of a second.

The change showed one more miscount. A request's range of commits included the commit that was being read when the request was sent, so a trace with
revisions in both was counted as expired and also sent. The range now ends at the last commit with spans in the request.

**Tests.** `traces_that_expire_while_no_node_forwards_them_are_counted_and_then_deleted`, on three store nodes, counted 24 of 30 without the fix.
`revisions_that_expire_unsent_are_counted` demands that sent and expired add up exactly. Also `a_revision_that_expires_in_the_outbox_is_counted_at_once`,
`a_revision_that_expires_while_no_node_forwards_is_counted` and `a_commit_that_cannot_be_read_shows_in_the_lag`. Three of these run on a stand-in for the store, which now hides
expired commits as the real one does, where it had deleted them.

**Cost.** While a backlog expires, its segments are deleted a second or two later, or up to five minutes later if the nodes' settings differ.

**What is left.** What is deleted when the hold ends in either of those ways is counted nowhere: `known_issue_a_revision_that_is_deleted_while_no_node_forwards_is_counted`.
A review pointed out that the first version of this fix had dropped that test.

A full disk alone is not enough. A test of one node with a full disk and a failing backend counted all 30 with no change, since the grace for reads outlasts the forwarder's pass.
Counting at deletion was worked through and not built: each replica deletes for itself, so two would count the same traces, and none knows which of them a leader without a forwarder has sent.

**Later: counted at deletion after all.** A count that may be too high is better than none. A replica that stops waiting counts what it releases as `abandoned_revisions`, apart from the exact count.
With three full nodes, one of which leads a shard and does not forward, the exact count was 15 of 30, and the two forwarding nodes abandoned 30 each.
Reporting a cursor that lies below the log's base was rejected on paper: an idle shard's cursor lies there too, with nothing lost, and nothing would be said until a forwarder came back.
The test is `a_revision_that_is_deleted_while_no_node_forwards_is_counted`, on real store nodes, since the stand-in store has no hold to end.
