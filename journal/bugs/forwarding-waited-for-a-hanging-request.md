# A request that the backend never answered held up its shard's forwarding

**Found by** a tester of forwarding.

**How it showed.** The backend hung on one trace of two spans. At 100 traces/s, 810 good traces were over 70 s late after three minutes, and the number grew.

**Cause.** A shard has one request in flight, and took turns between one resend and 32 commits. Each half of the bad request came due while the other
hung for its 30 s, so the shard forwarded 32 commits every 30 s.

**Fix.** Turns are shared by time. While there is a backlog, it gets three times as long as the last resend took.

**Test.** `requests_that_hang_do_not_take_turns_with_a_backlog`.

**Cost, and what is left.** The shard's other traces still arrive up to 30 s late for as long as such a span is tried, and those of its own batch about two minutes
for each halving. In the tester's script 2 good traces were still late, where 810 had been. A second tester saw about 160 of one batch still waiting after three minutes. Sending side by side would end that, and was not tried.
Test: `known_issue_a_span_that_shares_a_request_with_one_that_hangs_is_soon_sent_alone`.

Cutting a slow failure into 16 parts at once, with one failure as evidence against a part, was worked through and not built. A backend that fails slowly at random would have every part cut again, since a
part that is cut is never seen to pass, and one request would become thousands that each take seconds.
