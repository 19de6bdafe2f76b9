# Replicating over many connections

**Problem.** In one storm of three a shard fell behind with its cores idle ([one slow connection](one-slow-connection.md)). A leader had
one append under way to each follower, on one connection, and waited for the follower's sync before the next. On the fleet one TCP flow
carries 54 to 80 MB/s and a shard needs 45, so each link was busy for 70 to 90% of the time. The network turned out to lose almost
nothing: 118 retransmissions in 3.7 million segments.

**Method.** Three store nodes with three shards and eight clients at 18,750 traces/s, which is a quarter of the fleet's store. They ran
in a network namespace whose packets passed through a small tunnel of mine, with a round trip of 20 ms. It had three forms:

- *Crawling:* 1% loss, and 30% of the flows policed to 2 MB/s for 5 s at a time.
- *Capped:* 1% loss, and every flow policed to 20 MB/s.
- *Full:* no loss, small send buffers, and one shared queue with about 15% to spare.

Each cell is the p99 wait for a commit, in seconds, in one run or in each of two. The machine was shared and its load average
was 35 to 200, so only large differences count.

| design | crawling | capped | full |
| --- | --- | --- | --- |
| One append at a time | 1.5 | 15.2, at 7,400 traces/s | |
| Eight appends, each on its own connection, never sent again | 21.2, 22.6 | 2.1, 1.5 | 1.8, 1.1 |
| That, and a copy when a probe is late by a timer (818530c, c3f9dc9) | 3.5, 4.0 | 2.2, 3.7 | 3.0, 4.3 |
| That, but a copy only when later calls outrun it (9c6383f) | 1.3 | 0.8 | 1.0 |
| That, with a budget of one copy in three calls (7584484) | 1.4, 2.1 | 1.0, 0.9 | 1.1, 1.0 |

Pipelining alone is far worse than nothing when flows crawl. One stuck append holds up all behind it, and with eight connections a
follower nearly always has one that is stuck. Before, it took both followers' connections to crawl.

**Wrong guess.** I thought that a timer would do, if it followed how long probes had lately taken. A mean rose until stuck calls were no
longer sent again, and a filter that fell faster sent copies into a network that was merely full. No timer tells the two apart. A later call that
arrives first does, as it does for TCP's own loss detection.

Appends now arrive out of order, so one that may overtake carries an extra empty part, and the follower waits for the earlier
entries. An older node ignores the part and reports a conflict, which is safe, so the protocol's version stands.

**Not built.** Cutting each append into stripes needs a new message and a buffer for reassembly, and still waits for each sync.

## Losing a node

With pipelining the fleet's storm passed. Then a store node was destroyed, and three shards had no quorum for a minute. Three rebuilds
began at once on two survivors, eight appends deep, and heartbeats queued behind them. By my reading of the code the clients then kept it
going: a leader whose lease has lapsed refuses a pack at once, and each was sent again whole after 25 ms. Both survivors also
missed polls of their own addresses, which the network does not explain.

7584484 gives a node's rebuilds one window that follows the delay, makes refused packs back off, and starts each stream with one append.
With one of four nodes killed behind a shared queue, the p99 wait was 1.8 s with the timer, 1.0 s with 9c6383f, and 0.7 s with this, in one run
each. That set-up never lost its quorum, so it shows the direction and not the cure.

A leader also used to pause each pack for up to 250 ms when any live follower was 32 MiB behind. It now does so only while its own disk is behind too.

On the fleet the same fault then cost no quorum, and no node that was alive missed a poll.

## A congested path

Two coordinators of eight stored a third of their load with idle cores. Idle, their machines could send 300 MB/s. In the storm `ss -ti` showed 40
connections to store nodes, each with a megabyte in flight, round trips of 350 to 600 ms and up to a tenth of the bytes sent again by TCP. On top of that,
about a quarter of the packs were copies: in a queue that long, some later call is always twice as quick.

| design | result |
| --- | --- |
| One window of 8 to 64 packs for all shards, following the delay (b4d2f6e) | Those two stored about 3,000 traces/s, at full size. In the tunnel above it took the median commit from 0.18 to 0.40 s. Removed. |
| No window | 3,000 to 6,800 traces/s, thinned. |
| A copy only of a call that is twice as slow as all of the last eight | 4,600 to 9,900, thinned. Kept. |

I first blamed the window for those two, and was wrong: they were as slow without it. Each row is one run, and the first is not comparable. Nothing now
bounds the packs on the wire but four for each shard, so a coordinator with a backlog can still delay its own asks to agents.

## After an outage

In `store-outage` the store nodes answered 0.2 s after they woke. The backlog was slow in the client, which chose its compression by
what was *arriving*, and so packed 30 s of traces with the slow setting, oldest first. With 100 hosts on four cores it drained in 7 s
in two runs, and in 3 s after a779bae; traces complete in 10 s went from 35 and 38% to 42%.

Reading that path showed a worse fault. The fleet's leader gave up every node that had not yet answered again, and moved its
replicas. With four nodes a test shows it (7ee3bc3); the lab's three have nowhere to move them.
