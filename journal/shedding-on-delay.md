# Shedding on delay, and only on our own

*This admission rule was replaced in 0.4.0 by [delay before refusing](delay-before-refusing.md).*

**Problem.** Admission counted traces in hand, and began to shed at 2.5 s of backlog or 30,000 traces. That kept memory
bounded, and broke promise 2. With two coordinators held to one core and the load doubled to 12,000 traces/s, shedding began 5.5 s
late. Stored traces fell to 5,105/s against a best of 7,345, the p99 wait was 11.9 s, 1,414 pins were late, and 908 errors were
refused though errors were a tenth of the load.

The count was of the wrong thing. Work that waits for the store waits once, with its pieces pinned. Work that waits in front of
the coordinator waits again in each of a walk's three or four rounds, and the pins wait with it.

Each row is one run of `backtrail-lab run`, on a machine that other work shared. They show what failed, and are too noisy to rank.

| commit | signal | what happened |
| --- | --- | --- |
| b125f22 | The median time from ping to pong | `overload`: p99 2.0 s and no late pin. But 31 errors were refused in the first gulp, which shut slow traces out for 3 s and idled the tier. |
| | The same; errors are refused only when they alone fill the tier | `overload` passed. A flood of errors pinned 3.0 s late: pings are stamped between ticks, so a long tick hid its own length. |
| 89d9b9b | The median time from an ask to its first answer | Still 3.2 s. A delay is seen one delay after it begins, and 9,000 traces had got in by then. |
| fc0841f | Also the walks under way, against a rate that has stopped rising | The flood of errors passed: slowest pin 1.4 s, 7,908 stored/s. |
| 3067f2e | The same, only while a thread here is 88% busy | Kept. See below. |

Steering to 200 ms with a gain of 0.15, in place of 260 ms and 0.35, gave a p99 of 1.9 to 2.4 s in four runs against 2.4 and 2.6 s in
two, one of which pinned late. It was kept until a [fleet run](one-slow-connection.md#at-full-size) showed that 200 ms is an ordinary round trip there. Throughput could not be ranked: the one saturated core stored between 5,500 and 10,900 traces/s within a
run.

## The wrong guess

I took a slow round trip for overload. Then `wide` ran with 2,000 agents on a starved machine, and half of 330,000 traces were
refused while the coordinators used 1.8 cores. The agents were slow, shedding did not make them faster, and the controller kept cutting.
The count-based rule had a comment that warned of exactly this. A queue in front of a thread means that the thread never rests, so
link threads and the deciding thread now time their rests, and a delay counts only if one of them has none. The next run
refused nothing, on a less busy machine; the unit test holds the case exactly.

The price: a congested network, or agents that collection itself has starved, are seen only by the older counts. [The spread](shedding-on-busy-links.md) has since filled most of that hole.

## Throughput that crept up

All three overload scenarios then kept their promises, and stored only 85 to 89% of their best five seconds. I had blamed the machine's
neighbours. On a quiet machine the series showed otherwise: the rate rose through the whole overload, from 6,400 to 8,800 traces/s, on a
core that was full throughout. The further behind it fell, the larger its frames became. So a strained coordinator now sends an
eighth of the frames at once. `overload` went from 7,879 to 9,924 stored/s, and all three passed, in one run each.

## Two more needless refusals

- The history check refused 136 triggers at ordinary load, while some shards had no quorum. Their traces were backlog, and the other
  shards' progress kept the rule for an absent store from applying. A backlog now counts only if most traces that finish had queued too.
- A fleet run stored 343 more traces than its ledger said. A host offered two triggers for one trace, the first was refused and the
  second admitted, and the refusal ended both on the host. A coordinator now remembers a refusal for a second. In the next two overload runs the
  ledger's stored count was exact; an earlier one had been 10 short.

## A window in place of a rate

The three scenarios still stored 84 to 96% of their best, and the fleet's overload had a p99 of 13.5 s. A series for each second and
coordinator showed four causes.

| finding | change |
| --- | --- |
| The budget followed the round trip, which is known late, and every slow trace was refused while it was over 400 ms. Traces in hand swung between 3,200 and 7,800. | The delays only size a window. The budget follows the count in hand, which is known at once (6838813). It then stayed between 3,700 and 5,200. |
| `backtrail up` gives 100 hosts' coordinators 50 MiB of warm memory, so they grew by 800 MiB during the overload, on the one core that was being measured. With more, the warming itself took that core for half the run. | The scenarios use a coordinator's default, and a timed load waits for it (66d6436). |
| The backlog was steered to 1.2 s of the tier's work. If one of twelve shards is the bottleneck, all of it waits there, for 14 s. That fits the fleet's 13.5 s, but was not confirmed there. | The backlog is counted in 240 slices of the trace ID. A slice far longer than the others does not count against the rest, and its own slow traces are refused first. |
| A store whose disk stalled for 3 s at 1,200 traces/s looked like one that could take 20, and half of a short run was refused. | No backlog under 5,000 starts shedding, in place of 500 (201a816). |

For the slow shard I also thought of shrinking the window by the longest wait. It bounds the wait too, but holds every shard to the
slowest one's pace. Slices need no word from the store about its shards. In the unit test, with one shard at half pace and twice the
tier's rate offered, the tier stores 99% of what it can and the longest wait is under 7 s.

A first version corrected the window in full proportion to the delay, and the round trip still swung between 200 and 540 ms every five
seconds. It now uses the square root.

Refusing is not what costs throughput: in a profile at five times a core's rate, offers and admission took about 1.5% of the coordinator.

### On the fleet

`overload` then stored 120,000 traces/s and its waits recovered. Two other runs led to 5075602.

- In `store-outage` a coordinator reached 6.2 GiB, with 147,000 errors in hand. Errors never "filled the tier" while the store was away, and half of them were of
  kinds too rare to shed. All errors are now refused past 65% of `--memory`, while they come faster than the store takes them. With
  `--memory 512MiB` on one machine, memory was flat from then on.
- With two coordinators, 54,000 walks were under way before shedding began. The deciding thread read 83 to 87% busy on a full machine, under the 88% at which a
  delay counted. I tried 75%, and the unit test of slow agents on a tier that is 80% busy refused 99% of its slow traces. It is now 82%, and
  70% once there is a window. The window also holds walks to 0.9 s of the rate, since the median answer hides the five hosts that every trace passes.

### Still short

The rate on one machine was 82 to 93% of the best at 40 to 100 hosts, against 74 to 90% before, in runs at a load average of 25 to 200. That cannot rank
the two. With 2,000 links on one core it was 77%, with the core full and the window at its floor throughout. My guess is the cost of telling 2,000 agents of
each change of threshold, four times a second. [A profile](shedding-on-busy-links.md#still-short) did not bear that out.

In a storm at 2,000 hosts that starved its machine and shed, the ledger had 7 fewer traces stored than the store's 136,174. [A repeated offer](shedding-on-busy-links.md#the-ledger) would explain it.

## Not built

- **Sending an error to another coordinator when its owner sheds errors.** Coordinators decide alone, so a slow one can refuse errors while
  others admit slow traces. But a trace's triggers differ in class and kind, so they would choose different owners and collect it twice.
- **Withholding credit under load**, so that answers are small and walks quick. Each piece would be handled twice just when the
  deciding thread has least time.
- **Refusing a trace whose walk has passed 2 s.** It makes promise 2 true by throwing away traces that could be stored.

## A starved host, found on the way

With pins in time, 2,000 hosts at twice capacity still had a p99 of 5.7 s. A dump of the old traces showed 6,193 of them waiting
for one busy host, whose window was 391 kB, while another held 19 MB and used 380 kB of it. Windows doubled whenever a link said
"more", under load every link does, and the allowance went to whoever asked first. Granting a giant's whole window at once, added an
hour before, made it worse. Commit 3bd2dd3 sizes a window by twice what the link has lately sent, and keeps half the allowance from
windows over 4 MiB. The p99 fell to 2.3 s.
