# Delay before refusing

## The problem

Version 0.3.0 had 46 constants for admission and credit, and each had been added for one failure. It refused a trace once its backlog was 800 ms old, although the hosts could
have kept that trace pinned for minutes. The lab's `burst` scenario had it refuse 19,310 triggers, and one slow coordinator of three made it refuse a third of a storm.

## The design

- **One limit** on the span bytes in hand, driven by queueing delay. CPU, bandwidth and a slow store all show as delay, so none has a rule of its own.
- **One order**: class, then turns between kinds, then newest first. Oldest first would make every trace late in an overload. Newest first makes only the excess late.
- **A waiting trace is pinned by its fingerprint**, in the [log of roll calls](the-proof.md). The other way is a walk that asks for crumbs and no bytes. I did not build that,
  because a walk does not reach hosts behind a proxy or a queue, and because the log was there already. The section on 2,000 hosts shows what that choice cost.

## What separate machines showed

All runs are single, with TLS and thinned traffic. The machines were shared: the same coordinator stored 22,000 traces/s in one run, and 10,000 ten minutes later.

### 500 hosts, with one of three coordinators held to 200 Mbit/s at the peak

| change | refused | not complete in 10 s | p99 | slowest pin | untrue gaps |
| --- | --- | --- | --- | --- | --- |
| Weights cut by delay alone (3d9d7d5) | 0 | 22 | 3.2 s | 1.6 s | 111 |
| Cuts bounded by throughput (b41f1ad) | 0 | 0 | 2.9 s | 2.5 s | 120 |
| Waiting traces follow the weight, and a slow coordinator is more patient (8cf0518) | 0 | 0 | 1.9 s | 2.0 s | 0 |

**A delay outlasts its cause.** The first balancer divided a weight by the ratio of delays four times a second. A coordinator that was a little short went to zero, and
its peers were overloaded in turn: one of three ended up with the whole storm. At twice the storm, the tier's total fell from 38,000 to 24,000 traces/s. Throughput does not
have that fault, since a coordinator that works off a queue shows exactly what it can do. So delay now says when to cut, and throughput says how far.

**The median host hides a full link.** With one coordinator cut off and the other two saturated, the median round trip stayed near 130 ms and the limit never bound. Meanwhile the
25 busiest hosts were seconds behind, and 13% of the traces were late. Most traces cross a busy host, so the limit now follows the upper quartile by traffic. The next
run of that case passed, but before this change was in it, on machines that had become quicker. So the change rests on the reasoning, and not on a pair of runs.

### 500 hosts, with twice the storm for 15 s

No run refused anything, and none passed its gate.

| run | result |
| --- | --- |
| Thinned (3d9d7d5) | All whole in the end, and two errors late. 53 gaps called a busy host unreachable. |
| Thinned, on two sets of machines (0.4.0) | 36,000 traces/s, with a p99 of 1.2 and 2.2 s. 7 and 134 traces were never whole. The lab fired fewer than it had planned, so some hosts may have started late. |
| Unthinned (49c4343) | The hosts' machines fell 6.7 s behind the schedule. 5,281 traces were never whole, and 4,310 gaps were untrue. |

With a tenth of the hosts, a coordinator and a store node cut off for 20 s, the traces on unharmed hosts were all whole, with a p99 of 2.4 s. But 23 other traces were late.

### 2,000 hosts, six coordinators and twelve store nodes

The storm of 75,000 traces/s was more than these machines could carry in either version. The likely limit is their virtual network: one thread in user space, which was 98% and 75% busy on the two
coordinators that I looked at.

| version | stored a second in the storm | refused | MB/s between nodes |
| --- | --- | --- | --- |
| 0.3.0 | 40,500 | 43% | 1,420 |
| A queue of 500,000 (8cf0518) | 4,700, and under 100 at the end | 90% | 1,170 |
| A queue bounded by its fingerprints | 29,700 | 54% | 1,700 |
| The same, with the limit paced by a trace's time (8b66ebd) | 28,400 | 55% | 1,550 |
| The same, with a budget for traces that begin to wait (501a1d6) | 33,400 | 51% | 1,540 |
| The same, with [values on links](values-on-links.md) (49c4343) | 39,700 | 43% | 1,660 |

**"Pins are cheap" was my wrong guess.** A fingerprint is 5 bytes, but 2,000 hosts make that 10 kB, and a trace is held twice in its first five seconds. That is more than collecting it
costs. So the first traces to wait took bandwidth from the rest, more had to wait, and the tier stored nothing within ten seconds of the storm's start. At 500 hosts
the same code had stored twice the storm with nothing refused, and no run on one machine could have shown it.

Bounding the queue by the bytes of one pass over it ended the collapse, and left the tier a quarter behind 0.3.0. Pacing the limit was meant to stop it from swinging, and gained
nothing that one run could show. The queue still turned over, and every trace that entered it cost its fingerprints. So the traces that begin to wait now have a budget too.

The total is now level with 0.3.0, but **the choice of what to keep is worse**: 14% of the error triggers were refused, against 3%. I have not found out why. Coordinators on the
weaker machines had full queues while the stronger ones did not, so uneven weights are the first suspect.

The first of those runs also had a coordinator that never got any weight. It had measured 322 ms while 2,000 hosts were shaking hands, and with no traces it never measured again.

## Sustained overload on one core

`overload-small-tier` offers 18,000 traces/s for 21 s to a coordinator that can store 6,000 to 8,000. It must store 90% of its best five seconds meanwhile, and it does not.

| build and machine | stored a second in the overload | best | share | p99 wait of fresh traces afterwards, s |
| --- | --- | --- | --- | --- |
| f86a047, 8 cores to itself | 5,808 | 7,806 | 74% | 15.5 |
| Fresh traces first, crumbs left unread (e93bc7a), a busy machine | 4,918 | 6,218 | 79% | 1.4 |

The three phases of the second run fit a cost of 168 µs for a stored trace and 10 µs for an offered one. So the offers take 18% of the core, and 90% needs them under 4 µs. Version 0.3.0
refused them and reached 86 to 89%. A waiting trace costs an ask, an empty piece, two or three holds, and a whole collection's memory. The next thing to try is a compact record for it, with the hold as the
answer to its offer. `overload`, with two coordinators on that core, stored 53 and 54%, but on machines that were short of CPU as a whole.

**Class before age was wrong.** The backlog of errors went before every fresh slow trace, so those were 15 s late long after the overload had ended. Traces that can still be in time now go first.
They still wait 1.4 s against 0.5 s, because the backlog keeps the queueing at its target. The scenario allows twice the wait, so that misses too.

**Errors were refused while slow traces were stored.** I found two ways by reading, and fixed both. Slow traces that had begun kept an error waiting whenever the limit shrank, and the budget for holds then
refused it. And an ask carried the trace's first trigger, so a host judged the pin of a slow trace that had later failed as slow. The first may be the cause of the 14% at 2,000 hosts, which I have not run again.

## Pinning by a walk

I had planned it as the next step, and [decided against it](busy-coordinators.md#options).
