# Racy tests and weak checks: which are mended

Reviews of 0.7.0 and of the work since had listed tests that depend on the machine's speed, and checks that could hide a bug.
The two lists pull against each other: a tighter bound on real time finds more bugs and fails more often by chance. So we tightened only what needs no new bound on real time.

## Racy tests

| Test | It was | It is |
| --- | --- | --- |
| The agent's relayed dial | Four of 20 greetings had to come within 20 ms. | Four in a row must come before the agent has answered three exports. A resting agent takes exports and nothing else. With its rests put back, the test fails. |
| The restored store's `pending` | It had to end within 3 s. | It must have ended once each host has reported a later trigger. No run showed `pending`, which needs a sync in flight. |
| The same test's `--confirm-roster` | It was tried once, and met an election in one of five runs at once on two cores. | It is tried once. The command itself asks again for 30 s while a node answers 503. A retry in the test had hidden that operators met the same failure. |
| `a_fresh_memo_does_not_silence_…` | It had 15 s. | It has the harness's limit for a hang. |
| The bucket's `a_body_stays_…`, `nothing_moves_to_a_bucket_…` and `an_absent_or_silent_…` | They awaited a leader's counter, which misses a move that commits across an election. | They await `bucket_age_seconds`. The last also revises and reads its moved trace after the recovery. |
| The same `nothing_moves_…` | It left the bucket to whichever node led at first. In one of four crowded runs the lead ended on a node without the bucket, and the test hung. | It leaves the bucket to the shard's first node, to which the lead returns. |
| The Node plug-in's headers | The asking thread gave up after 2 s, and the test's wait for it had no limit. | The test gives both 15 s. |
| The store's statuses and their 200 ms | | Unchanged. The time only excuses an unsure answer, so a slow machine cannot fail it. |

**Not changed:** the deadlines in the last step of `.ci/run`, the real clocks of the store's cluster tests, the one test of all the lab's scenarios, the search in `some_seed_shows`, and the bucket's other waits for that counter, such as `move_all`. `keys.rs` still retries its `--confirm-roster`.

The cluster tests of the store and of the program that are new since 0.7.0, apart from the store's bucket, were read for races. Most also ran three times or more on two crowded cores.

## Mended checks

| Check | It now requires | The fault that it was seen to catch |
| --- | --- | --- |
| Kills with a full table of pins | Kills during collection too, and every stored trace whole | Pieces marked as evicted |
| The history's deaths | The span of each call that had ended before the kill. One run of `applications` had 70 such calls, and lost none. | A doctored history without that span |
| The history's rates | A fault beside any claim that a point lacks requests, unless the point is the first or is recent | A doctored claim in a calm history |
| The history's goodbyes | No `crashed` doubt for a host whose goodbye was heard and that had no part | A doctored doubt |
| The history's revisions | The same bytes at every read, apart from the latest revision's number. Only an upgrade may reword a revision. One run each of `calm` and `everything` raised no false alarm. | A doctored revision with other bytes and the same content |
| `verdicts/timing.rs` and `silence.rs` | No blame where the queue begins with the trace | Patience that comes 400 ms late, which the former tests missed; 2.5 s late for `silence.rs` |
| `verdicts/notes.rs`, a full index | It is full at half of the memory, within 200 ms | An index of 55% |
| `verdicts/notes.rs`, a stock host | The host is told to watch, and its span makes a revision | A last look in place of the watch |

The profiles `calm`, `churn`, `applications`, `everything` and `upgrade-short` each passed the stricter judge once, the last three at a low rate.

The test of a full table also depended on speed. If no agent read a round before its kill, the backlog could outgrow the 2 MiB pool. With all 3,000 traces as one backlog, the agent refused every trigger as `pin_space`, though 1,474 fit when they come in rounds.
The cause was a bug. Before it reads a long backlog, the agent pins the trace of each trigger in it, and charges nothing yet for the trigger. Those pins filled the table, so no trigger found room, and each pin stayed until the backlog had ended.
Now a refused trigger gives its pin back, which makes room for the next. A real agent then stored 1,474 of the same backlog, and `a_backlog_with_more_triggers_…` covers it.
Reserving each trigger's room ahead would need its size before its message is shortened, and would give up lower pins for triggers that may never fire.
The test of kills still lets each agent read the earlier rounds, so that it does not depend on speed.

## Not mended

| Check | What is weak | Why it stays |
| --- | --- | --- |
| `lab/tests/slow_disks.rs` | Nodes restart in turn, and the kill waits for every replica. | The former timing is a race. |
| The store's `old_disks.rs` | Two tests clear `peers` before a survivor restarts. | It needs a change to the survivor's wait. |
| A clean stop's elections; unsure statuses | Any stall excuses a round, and slow unsure answers are not counted. | Both bounds would rest on real time. The store needs an injected clock first. |
| `upgrade-short`, and no `otlp` in CI | No orderly stop of a coordinator during exports | Each adds minutes and deadlines to CI. |
| Other commands during an election | Only `--confirm-roster` and `trace --wait` ask again. The others rely on each node's own wait of 4 s. | Not all of their calls are safe to repeat. |
| The simulator's dates | A loss of any age excuses a doubt of a stock entry. | Not tried |
| The simulator's lineage | No host loses that file. | Not tried. The agent no longer trusts a file beside its pool, and a unit test covers that. |
| The history's `entry_lost` | A silence of a second excuses it, and no profile requires it. | It needs a profile that kills a whole machine. |
| `verdicts/flow.rs`, `lateness.rs`, and the tier that is hung up on | A turn's time has no bound, and the strict bounds are known issues. | The coordinator must change first. |
