# A refused backlog flooded the backend

**Found by** a tester, whose backend refused a backlog of 60,000 old spans. In 90 s no new trace was forwarded and no span was given up, and the backend got a flood of probes. **This is open, and no fix was tried.**

**Cause.** The outbox judges each span alone, by up to 18 refusals with one or two probes after each. All spans take turns, and no later commit is read while 8 MiB wait.

**A lead.** One probe could vouch for a whole round of refused spans. The chance that a backend which refuses at random loses a good span must stay as small.

**Test.** `known_issue_a_refused_backlog_costs_fewer_probes_than_it_has_spans`.
