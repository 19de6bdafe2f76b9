# One slow connection

**Problem.** On real machines a plain storm stored 0.3 to 0.6% of its traces after 10 s, with most cores idle. The late share was the same for
small and large traces, so no host was the cause; a large trace has more hosts. It was about one coordinator's part of one shard. Sampling the
sockets showed a few connections to store nodes with 3.5 MB waiting to be sent, and nothing waiting to be read at the other end.

The machines use BBR over a tunnel that drops packets. Their shortest round trip was 1 to 3 ms and the loaded one 20, so I guessed that BBR's
window was too small.

Each row is one storm of 75,000 traces/s on 2,000 hosts, on the same machines within half an hour.

| design | complete in 10 s, of 2,394,000 |
| --- | --- |
| Version 0.1.0 | 2,366,048 |
| One connection for each coordinator and shard | 2,378,763 with 7 coordinators; 2,386,854 with 8 |
| Reno on every connection (8e73e38), with 7 | 2,266,194 |
| Each pack takes the idlest of four connections (5dd6ee1) | 2,393,994 twice, and then 2,349,708 |

The guess was not borne out: Reno was worse, and was removed in the next commit. Why a connection crawls is still unknown. Packs need no order, so
the client now avoids one that does. That is not the whole cure. In the third run the backlog grew by 2,500 traces/s, four times
as fast as before, which would fit a crawling connection between two replicas. [Raft's traffic](replicating-over-many-connections.md) has since been spread too.

**Later, `ss -ti` during a storm showed the cause, and it was not loss.** One flow between two of these machines carries 54 to 80 MB/s, four
to one peer 108, and four to four peers 366. A leader needs 45 to each follower, so those connections were busy 70 to 90% of the time, and a slightly
slower pair fell behind. The losses that I had seen were [the coordinators' own](pacing-frames.md).

## At full size

Three runs had 2,000 hosts with nothing thinned ([fleet runs](fleet-runs.md#full-size)). They found two more things.

- When the machines were a quarter slower, requests ran for seconds, walks stayed open, and admission took their number for a queue. It refused 14%
  while answers took only 130 to 200 ms. Open walks now count only while answers take over 260 ms. That was not run again at full size.
- A request that keeps calling new hosts is never between asks, so it is sealed late, and at the first moment when a host is 300 ms late. Not fixed.
  Asks made after the last call could give `running` at once.

A founding race also showed, probably twice: a store node that heard of the cluster before its own bootstrap request joined empty, and if all three of a
shard did, it never began. The sign was eleven twelfths of traces stored and no node ready. Ninety tries did not reproduce it, so the cause is from reading. Bootstrap now prepares
every disk first. A test that holds three founders' requests for 0.7 s (7ee3bc3) fails without that.
