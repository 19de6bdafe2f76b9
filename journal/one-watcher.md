# One watcher, with one cursor for each host

**This design is written and not merged.** It is commit 9bb23307, and [the whole simulator has yet to run on it](#what-is-left-before-a-merge). The paths below are that commit's.

The watch for late work is written twice. A sealer keeps sets of rounds for each host, in `looks.rs` and `unkept.rs`. An heir keeps a position in its batches, in `inherited.rs`, with other rules. So [the watch that failed open](bugs/the-watch-failed-open.md) was fixed twice, and [an heir doubts a busy host](bugs/an-heir-doubts-a-busy-host.md) because only the sealer repeats its looks.

## The design

A `Watcher` has a list of watches in the order of their ends, and one `Cursor` for each host. The cursor passes a watch when the host has no late work of it that is unpinned and has no gap. A loss or a departure concerns the watches from the cursor on. Looks, losses, goodbyes and giving up are each written once.

A coordinator has two watchers, which differ only in their `Source`:

| | Its own rounds | The seals of the dead |
| --- | --- | --- |
| Who tells a pool of a watch | The round's first call | The replay, by the pool's cursors in the dead's logs |
| When a loss needs no ruling | The round still waits for that host, so its seals list the host | The sealer had finished with that host, or with its goodbye |

| Option | Verdict |
| --- | --- |
| The heir appends the dead's seals to its own log of rounds | Rejected. A round's watch ends 66 s after it is called, so inherited watches would be too long. Every host would also be sent their fingerprints again. |
| Each host reports `kept_through` for each sealer, in place of four fields of its answer | Not built. Agents of 0.7.0 must still be understood, so the four fields could not go in this release. The coordinator derives the same time, as `Vouched`. |
| One watcher over a plain list, with two sources | Chosen. |

We expected to save 700 lines. The code grew instead, by about 370 lines with the cursor. Most of the heir is not the watch but the past: which sealer had finished with which host, and who had heard which goodbye. That stays until the store holds each pool's cursor.

## The model check

`crates/proof/tests/watch.rs` drives the real cursor through 820,000 states: two watches, one piece of late work, and up to three faults, among them a lost answer, a full table, a lost pool and the watcher's death. Seven planted lies are all caught.
It does not model goodbyes, notes, or how an heir finds which watches the dead had finished with. The verdict tests and the simulator cover those.

Checking the first draft changed three things. By reading, the present watchers have the last two faults as well. Both need a pool that has overlooked a record, because its table of unpinned late work or of stored traces overflowed:

- A word that is given in the very moment of a watch's end must not cover that watch.
- A pool says only that it has overlooked nothing in the last 66 s. An heir took that for every older watch. `Vouched` now keeps the stretch that a pool's words cover without a break, and a pool tells an heir when it last overlooked a record.
- A sealer's last look ignored what the host had forgotten, if the host had overlooked a record and not declined the round.

The present watchers have since been mended without this design. A scripted test reproduced both faults. Each answer now says when its pool last overlooked a record.
A sealer and an heir take a last look at every watch that had begun by then, and count what the host has forgotten against it. An agent of 0.7.0 still speaks only for the last 66 s.

One planted lie was not caught at first: a new pool that passes for told of an ended watch. It does no harm after a crash, since the lost pool is already a gap. It matters after a goodbye, which the model lacks, so only a verdict test guards it.

## What it changes for users

An heir now repeats its looks at a host that had no room, so a busy host keeps no gap in the traces that are younger than its memory. An heir still does not know when the dead last looked, so it doubts that host in older traces. The cursor that a sealer leaves with each pool could carry that time.

An heir now waits five minutes for a host that only an inventory expects, as a sealer does. Looks are listed and not packed, so each fingerprint takes 5 bytes. A sealer keeps 21 more bytes for each watched trace. No cost was timed.

## For notes

A watch by notes is still kept in two places: `narrowing.rs` for a sealer and `inherited/recall.rs` for an heir. Both hold the cursor back by answering `Told::NotYet`, and both give their gaps through the watcher. A new way to keep a watch should be a `Source`, and no further watcher.
`latecomers.rs` asks one host about stored seals once, and could become a third source.

## What is left before a merge

The first run of the verdict tests failed 6 of 565. Three were slips in the new code, and one was the known issue of the busy host, which now passed. Two tests were changed, and need a second reader:

- `a_loss_during_the_watch_is_noticed_though_its_coordinator_has_died` filled a host's table after it had accepted the round. A sealer gives no gap for that, and now an heir does not. The test has the host overlook its watches instead.
- `an_heir_takes_a_last_look_at_a_declined_round_…` now counts a look of either kind, since the heir looks at once and the host then has room.

These have passed: the model check, 150 seeds, every planted bug, and the simulator's tests of cuts, stays and hung visits. The other seeds, the tests of overload and the agent's tests did not finish or were not run. Run those, and a few thousand seeds each of `--churning` and `--watching`. Then time a failover, since each tick now visits every host's cursor.
