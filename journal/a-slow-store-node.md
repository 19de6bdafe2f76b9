# A slow store node

**Problem.** One of six store nodes with a third of its usual bandwidth made 13% of a storm late, where a dead one costs an election.
It kept the lead of two shards, because it still answered every heartbeat. Four rules each caught one extreme: a
[deaf leader](deaf-leader.md), a leader that nobody could dial, a stalled disk, and a process under 10 s old.

**Method.** `backtrail-lab run store-slow --hosts 40`, which is 1,500 traces/s, built in the test profile. The slow node's link carried about 1.5 MB/s. Every figure
is one run on one shared machine of 32 cores whose load average was 45 to 150, so only large differences count. Runs marked * were at
normal priority, and the others at nice -10. Six more at a load of 190 to 245 refused traces, and were made again. Nothing here ran on separate machines.

## Three parts, and what each gains

1. **Takeover** (45a35b8). Nodes publish the delays that they measure, and the node that the long ones have in common is slow. Its
   follower calls an election. A handover would have to wait for entries that the slow leader cannot send.
2. **Free placement.** While a node lags, its shards' packs go to other shards, and only their heads go home.
3. **Proxied reads** (323d488). A slow node passes a read whole to a quick node, since a sixth of all reads arrive at it.

The parts were switched off one at a time in one build.

| one node at a third of its bandwidth | complete in 10 s | p99 wait, s | p99 read, ms | p99 search, s |
| --- | --- | --- | --- | --- |
| Before all three * | 86.9% | 4.6 | 934 | 10.7 |
| Takeover alone, in an earlier build * | 100% | 1.03 | 1,323 | 15.6 |
| Proxied reads alone | 86.8% | 16.7 | 299 | 1.0 |
| Takeover and proxied reads | 100% | 0.92 | 254 | 3.1 |
| Placement and proxied reads | 100% | 1.15 | 119 | 2.1 |
| Takeover and placement | 100% | 0.56 | 342 | 6.8 |
| All three | 100% | 0.82 | 173 | 1.0 |

| and another node killed at the peak | complete in 10 s | p99 wait, s |
| --- | --- | --- |
| Takeover and proxied reads | 90.6% | 0.69, of those seen |
| Placement and proxied reads | 100% | 1.20 |
| All three | 100% | 1.00 |

I expected takeover to be enough, and placement to be a refinement. But a slow follower falls further behind every second, and when
its shard loses another node, nothing commits until it has caught up. Only placement keeps it current. Placement alone also meets the gate. Takeover stays because
three nodes have no other shard to use, and because it replaces the four rules. The lab's scenario needs six nodes, so three were tested but not timed.

| all three, with the rewritten coordinator; all 100% in 10 s | p99 wait, s | p99 read, ms | read before *, ms |
| --- | --- | --- | --- |
| Bandwidth, from the start | 0.78 | 113 | 934 |
| Bandwidth, from the peak | 0.84 | 153 | 891 |
| Bandwidth, flapping | 0.95 | 175 | 714 |
| Bandwidth, recovering; it led its share again | 0.92 | 85 | |
| A tenth of the CPU | 0.81 | 188 | 351 |
| 5% loss and 50 ms | 0.89 | 155 | 263 |
| A slow disk | 0.60 | 19 | 32 |

Reads have little slack. After the change under "Overload", three runs at once beside a build gave waits of 1.1 to 1.4 s and reads of 231 to 245 ms.

## Reads through a lossy link

On separate machines, a node whose packets were delayed by 50 ms and lost at 5% took the p99 of reads to 236 and 351 ms, against a gate of 200. The lab's relay had
passed, because it charges a loss two round trips. TCP charges a lost packet that no other follows a round trip and 200 ms.

So I ran `backtrail-lab machine` with 30 hosts in two network namespaces, one store node alone in the second, and a tunnel between them that delayed and dropped what that
node sent. The MTU was 60,000, as on the separate machines. Every read was logged. A sixth of them are asked of the lossy node, and those were the whole tail. Each
sends two packets that may be lost: the request that it passes on, and its answer.

| one run each | p99 read, ms | over 200 ms, asked of the lossy node | asked of the others |
| --- | --- | --- | --- |
| Passed on to one node | 361 | 16 of 92 | 0 of 418 |
| Passed on to two at once | 160 | 8 of 101 | 1 of 444 |
| And `TCP_RTO_MIN_US` of 20 ms on the HTTP socket | 118 | 5 of 104 | 0 of 471 |

The socket option was not kept. A lost answer still took 235 to 313 ms with it, in place of about 380, so its better count is luck. It also needs Linux 6.15.

What is left is the answer itself, which the node cannot send twice: 5% of a sixth is 0.83% of the reads during the fault, and the p99 forgives 1%. So a run of a thousand reads
can still miss the gate by chance. Only a client that avoids the node, or hedges too, does better.

## Choices

- **The whole pack is the body.** Placing single seals would have changed the index, search and every reader. With the head at home, only the read of
  a block takes a detour. The price is a second commit and a second copy of the head, paid only while a node lags. Giants' chunks are not spread otherwise.
- **Only a lagging node moves packs.** My first version moved them for any slow node. A node that is merely far away would then skew the shards' sizes for good.
- **Layouts mix the nodes.** Six nodes used to form two fixed sets of three, so placement would have doubled the load of one set. An existing cluster keeps its sets.
- **Packs return over 10 s.** A node that gets no bytes looks quick, so only load can show whether it has recovered.

## What review found

- **A body could be deleted before its head expired.** A head may be 10 s younger, and its shard looks for a horizon up to 10 s later, but an expired pack stayed for only 2 s.
  A replica that holds bodies now keeps expired packs for those 20 s more. Dating the head by its body would not do, because expiry goes by log position.
- **A stuck pack could wait 30 s.** It was reported once, and the report was dropped if the node's poll was late at that moment. It is now reported until a copy is sent.
- **The tests made the node lag only by luck.** Their detour was 200 ms, and a replication delay is long from 250 ms. They now hold its packs until the test lets go.

## Overload

In `burst --hosts 10`, all three nodes' links are full. I had thought that comparing with the lower quartile would blame nobody then. But a new leader's
delays start at zero, so each takeover made the next node look slow, and resent its packs. The judge now remembers the median between blameless nodes.

| | takeovers | stored during the burst | never whole |
| --- | --- | --- | --- |
| No memory * | 195 | 65 traces/s | 248 |
| A half-life of 3 s | 2 | 311 traces/s | 0 |

That scenario still failed: 2,300 errors were late. Polls time out behind the packs, connections are reset, and 38 traces/s were stored after the burst. Nothing limited a
client's packs on the wire by their delay.

I tried such a limit, in the commit "Try a window on a client's packs that narrows while polls queue", and took it out again. It gave each
store node a window of 1 to 128 packs, which halved while a poll took over 250 ms. Each pair ran side by side at a load average of about 250, and the
lab fell 10 s behind its schedule, so these runs show only that the window is not enough. Each run measured its own link limit.

| `burst --hosts 10` | errors late | stored during the burst, traces/s | and after it |
| --- | --- | --- | --- |
| Seed 1, without | 417 | 213 | 146 |
| Seed 1, with the window | 511 | 275 | 134 |
| Seed 2, without | 573 | 215 | 167 |
| Seed 2, with the window | 1,195 | 234 | 171 |

With seed 1 the window ended the coordinators' missed polls. With seed 2 they came back, after takeovers, with shards that had no quorum. The window does not limit what a
new leader sends to its followers.

The metrics then showed what a window of calls had missed. Each client had about 45 packs under way, each on its own connection, and a narrow link is shared evenly by connections. Two rules now hold:

1. At most four packs are *in transit* to one node, from a client or a leader. A pack that has arrived no longer counts, so this limits the link's queue and not the disk's. It needs no feedback.
2. Nobody is blamed for a replication delay while the blameless nodes' own are over the slack. With full links, one follower of each shard falls ever further behind, and a takeover stalled shards for 10 s.

| `burst --hosts 10`, at a load average of 150 to 400 | errors late, in each run | missed polls in the coordinators' logs | stored during the burst, traces/s |
| --- | --- | --- | --- |
| Neither | 74 | 9, at one coordinator alone | 342 |
| Four in transit | 150, 0, 0 | none in the first run, which had takeovers | 379 |
| Both | 0, 0, 0 | not counted | not noted |

One of the last three runs still had a takeover, and passed.

Not covered: a path that is slow only between one coordinator and one node. Coordinators publish no delays.
