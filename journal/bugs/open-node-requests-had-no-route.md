# `[[ignore]]` could not spare a Node route from `still_open`

**Found by** a tester of the clients.

**How it showed.** A healthy long poll under Express was stored, with `still_open` on `GET`, though `GET /poll` was ignored.

**Cause.** The agent knows an open request by the name in its Begin. Node's stock span gets its route only as it ends.

**Fix.** Once an entry has gone a second without a response, the plug-in adds a span with its current name and `backtrail.names_request`, and the agent takes that name. Python does the same for a span that was renamed.
A second Begin would have been a second running node in the digest.

**Tests.** `an_open_request_goes_by_the_name_that_a_later_span_gives_it` in the agent, `a request that stays open tells its route once` in Node, and `test_a_request_that_stays_open_tells_its_new_name_once`.

**Cost.** Such a request has one more span, of no duration, which no exporter gets. The gap of a request that has crashed still has its first name.
