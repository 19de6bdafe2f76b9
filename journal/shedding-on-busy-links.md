# Shedding when the busiest links queue

*These shedding rules were replaced in 0.4.0 by [delay before refusing](delay-before-refusing.md).*

**Problem.** On 2,000 hosts, `overload-small-tier` had 29 late pins and stored 89% of its best. It refused errors beside slow traces, and its ledger was 26
short of the store. The two coordinators used half of their cores, and their median answer took 80 to 520 ms. One's rate swung between 14,000 and 92,000
traces/s, in a cycle of four or five seconds. With coordinators held to one core, the scenario had no late pin at 100 to 2,000 hosts, so CPU was not the cause.

## Making it fail on one machine

The lab ran in a network namespace. There `tc` held what each coordinator receives to 420 Mbit/s, with an `htb` class for each of 256 groups of source ports, so that links
share the cap equally:

```sh
backtrail-lab run overload-small-tier --hosts 400 --rps 12000 --coordinators 2 --coordinator-cores 2
```

That gave every symptom, and worse. An equal share is plenty for a quiet host, so the whole queue stands on the links of the hosts that most traces pass. Each trace waits there, but
only a small share of answers do. Admission looked at the median answer, and only while a thread was busy, so it let 73,000 traces in. Walks that share a queue end together,
and admission took that burst for the tier's rate.

Each row but the last is one run.

| signal | late pins | untrue gaps | ledger short by | share of best | wait p99 |
| --- | --- | --- | --- | --- | --- |
| The median, while a thread is busy | 942 | 450 | 2,140 | 56% | 9.1 s |
| Also the 95th percentile less the median, once walks last 0.5 s; refusals remembered for 15 s | 0 | 0 | 0 | 89% | 2.5 s |
| That, multiplied by the walks' length; a slower mean of the rate in the budget | 0 | 0 | 0 | 93% | 2.2 s |
| The same, steered to 130 ms in place of 260 | 0 | 0 | 0 | 96% | 1.8 s |
| The same, less one and a half medians. Kept; three runs | 0 | 0 | 0 | 92% (89–94) | 2.0 s (1.9–2.3) |

The percentile alone came late. A link that is held up gives fewer answers, and so drops out of the slowest twentieth: it read 360 ms while walks lasted 1.4 s. The walks' length
alone is what refused 14% of [a storm whose requests ran long](one-slow-connection.md#at-full-size). Their product needs both. The last step spares a fleet whose hosts are all slow, where the percentile was
about 1.4 medians.

Answers that a host owed during a second's silence do not count. When forty of 2,000 hosts come back, theirs could otherwise be most of a period's.

I suspected passing traces on of driving the cycle. With it turned off, the rate and its swing were the same.

## Errors beside slow traces

Coordinators begin to shed at different moments, so one admitted slow traces for a second or two while the other refused errors. Agents hear from both, and now refuse slow traces for
all while any refuses errors. The price is that one coordinator which cannot reach the store keeps slow traces out of the others for as long as it refuses errors.

Admission also divided a period's errors by 250 ms, though periods last about 300. So errors could be refused at 61% of the tier's rate, not 75%.

On the fleet, one coordinator's backlog was nearly all for three shards, and its errors waited up to 11 s. Only slow traces were refused by shard. Common errors now are too, while errors are shed anyway.
Only a unit test has shown that.

## The ledger

An agent repeats an unanswered offer after 2 s, and a coordinator remembered a refusal for one to two. On a link with a longer queue, the first offer was refused and the repeat admitted. The trace was
stored, and its trigger counted as refused. A refused trigger is now remembered for 15 s. Remembering the host and trace for that long worked as well, but would refuse new triggers that could be stored.

The lab had allowed the ledger to be short wherever anything was refused. It now allows that only with faults, or in an untimed run. It can still happen when an agent takes a coordinator for dead and the next refuses,
or when a host fires again over a second later on a link that is further behind than that.

## On the fleet again

On slower machines the scenario stored 93% of its best, favoured errors and gave no untrue gap. It still had 47 late pins, as the load doubled, and the ledger was 18 short. Two changes followed, both
from reading. Neither failure had shown in that form on one machine.

- The first window is about what is already in hand, and errors could fill 1.6 windows. A coordinator that stored 20,000 traces/s had 39,000 under way. The bound on walks now holds with a window too.
- When a slow trigger was refused, its host offered an error of the same trace afresh, perhaps to another coordinator, which could refuse what the first was storing. The first offer now stands.

## Still short

With coordinators on one core, the share of the best is 68 to 96%. That core is full throughout, and its speed is not steady on a shared machine: the same 4,500 traces/s took
0.39 to 0.63 of it in different runs, while the agents' cost rose from 0.77 to 1.13 cores. At 2,000 hosts on 8 cores the player also fell up to 10 s behind.

Telling agents of thresholds does not show in a profile at 2,000 hosts. The kernel's work for the links is 30 to 32% of the coordinator, at the storm's rate and at twice that.
The profile did show compression, at 16% of a full core. Its effort followed the rate, so a tier that slowed down compressed harder. A coordinator that is short of CPU now
uses LZ4, and the share was 9% in one profile at 100 hosts. The noise hid any gain in rate.

One of three runs of `overload-small-tier` at 100 hosts had five late pins as the flood began; one was 18 calls deep. After the core's speed rose in one run, the window took eight seconds to follow.

`overload-all` at 100 hosts needs more than 8 cores. Before these changes its gateways' agents got an eighth of a core each, their rings overflowed, and they were given gaps as silent. It was not run again.
