# Sealing on time without blaming a live host

*These rules for the seal were replaced in 0.4.0 by one deadline and the obligations of [the proof](the-proof.md).*

**Problem.** Three findings had one root: the seal took 300 ms of silence for evidence once a trace was 7 s old.

- On 2,000 hosts, a request that kept calling new hosts was never between asks. It was sealed after 10 s, and whichever host was
  late at that moment was `unreachable`: 6 to 34 traces a run, and 1,323 late traces with 31 untrue gaps under faults.
- After every coordinator had died, an overdue trace was sealed before agents had dialled again. The
  [history check](independent-check.md) failed two runs on it.
- A scripted test then stalled one link for 2 s at each moment of a running request. From 5.7 s on, its host was blamed.

The simulator had seen none of this. Its visits took 20 ms, and its oracle excused a gap for any trouble of the host *or of the
coordinator*. With long requests (`--stalling`) and only the host's own lasting trouble as an excuse, 0.2.0 fails 217 of 2,000 seeds.

## Which asks hold the seal

| option | why not, or why |
| --- | --- |
| Seal at 7 s whatever is open | It cuts off a giant, and every overdue trace, whose whole walk comes after 7 s. |
| No ask made after the last call holds the seal | The same for overdue traces: their hosts would be `running` for visits long ended. |
| Drop records that arrive after a cut | It does not bound a chain, in which each first answer names one more host. |
| **No ask that late work caused holds the seal** | Chosen. Late work is a piece on a stream that had drained, a piece younger than the collection, or a fresh or repeated offer. |

Such asks still get 600 ms, or 2.1 s if no visit is open, since then their answers can make the trace complete.

## How long a silence must be

2.1 s, but never past 9.3 s after the trigger. The last asks and the last roll call now go out together at 6.4 s. One after the
other, two stalls took a trace past 10 s. Running hosts are pinged while the trace waits, so a host that dies early costs no time.

**Cost.** A host that dies in the 1.5 s before the last call delays its running traces to as late as 8.7 s, which leaves less time for
a store failover at the same moment. Under 30% packet loss 2 of 30,000 seeds still stored at 10.2 and 10.3 s. One was repeated offers, since
fixed. The other was a chain of roll calls, each made stale by a flapping host. Ending that needs a gap that names nobody, which is no better.

A coordinator that has just read the roster waits up to 4 s for its hosts, past any deadline. Agents redial within a second, so it
waits that long only for a host that is really gone.

## What failed

- **Sending late offers away** from a closing walk (c570f82, removed in 97a7a45). It hid a caller whose callee was already streaming. Taking
  them as asks that hold nothing is simpler and names more.
- **Three times, an old visit passed for late work** and was called `running`: on a host that came back with a trigger (harsh 304592), one
  that a verdict had named before it had a link (harsh 341173), and one that repeated its offer (1537687).

## Judging less often

Each piece of a running request brought a verdict on all its evidence, a quarter of the deciding thread on the fleet. No verdict can seal
while a visit is open, so the next now waits for that visit's End or a timer. A scripted request of 110 calls in 5.5 s takes 39 verdicts
instead of 131, and 7 roll calls at most instead of 10.

## Callees after the seal

The history check found a callee that no revision brought. Its caller was `running` at the seal, and lost its pool while a shedding
coordinator kept its late work waiting. The design has such a caller mark its calls, which needs a way from the agent into the request
thread. Instead, the last roll call of a running request goes to the fleet and is watched. It costs 5 bytes a host for each such trace.

## A wait with no end

In one full-size run 2 traces were never stored, and 10 triggers were still pending 30 s after the load. A trace that was already 10 s late waited for
a silent host's full patience, counted from its last word. A host that lags far behind speaks all the time, so that moment never came. Two scripted cases were still
unsealed after two minutes. 8cbe644 counts from the last ask instead. It fits that run's overloaded machine, but the run left no proof.

## A queue behind the seal

With four faults at full size, 1,302 traces were not readable in 10 s. I expected the returning hosts to be the cause. But 151 of the 153 examined were on two shards
whose queue was about 3 s long, and 107 came from one coordinator with a slow path to them. Each had waited 7 s for a host and then queued behind traces that had 9 s to
spare. A coordinator's queue to a shard is now in order of deadline (b780b59). The age comes from the trigger's wall clock, which can change nothing but that order.

## Taken over at the last moment

The history check stored one trace at 10.17 s: a host was cut off, then its coordinator at 8.3 s, then another host. The new coordinator gave its roll call the
usual second. It now stops at 9.7 s if it took the trace over between 7 and 9.2 s (3dafa32). At first I kept the full second for other traces, for fear of naming
live hosts under overload. Then a request that ended at 9.13 s was stored at 10.19 s, so any roll call that begins by 9.2 s now stops there too. A later seed did the same with an owner that woke from a pause, which now counts as a takeover. One after 9.2 s is still late, and the manual says so: only sealing everything sooner would cure it.

## Records that arrive after the last roll call

A verdict wants a roll call after its latest fact, and a fact was dated by its arrival. So a finished visit that a lossy link held up until just before the deadline
made its host `running`. That was 4 of the 7 failures in 4,000 simulated seeds. Waiting for one more roll call would break the deadline, and using a half-answered one
would blame live hosts, so I built neither. A piece now says when its newest record reached the agent, and after the last call that date counts. All four seeds then passed.
Before the last call the arrival still counts, since there is time for a roll call and it can find more.

The changed timing showed one more cause: the deadline cut off a piece that a live host had claimed and not begun to send. A later revision has no time to keep, so it
now waits. A first revision still does not.
