# What failures have in common

**Problem.** In two staged incidents Backtrail named the cause. Finding "country NO on version 1.5.0", or the one slow host, still meant opening traces and guessing one filter at a time.

## Options

| Design | Cost | Verdict |
| --- | --- | --- |
| A column of the cause's values in the index | CPU and bytes for every stored trace, in the storm | Not built. Storing is the bottleneck, and a breakdown is rare. |
| Read the newest matches | Nothing until asked | Not built. In a storm 2,000 traces cover 30 ms. |
| A uniform sample: the lowest hashes of the trace ID (chosen) | One scan of the index's rows, as for kinds, and up to 2,000 reads | Any first part of the sample is uniform too, so reading can stop at a deadline. |

`cargo bench -p backtrail-api --bench rare -- --traces 10000000 --rate 75000` times it on one store node, with one-span traces and its folder in memory. Each cell is the median and the slowest of three, on a crowded machine.

| Request | Alone | Beside 75,000 traces/s |
| --- | --- | --- |
| `by=` | 0.75 s; 0.87 s | 0.84 s; 1.1 s, and 1.6 s in another run |
| `by=` with a service | 0.88 s; 1.05 s | 1.05 s; 1.1 s |
| Distinctive values | 0.38 s; 0.41 s | 0.47 s; 0.48 s |

Among 6,611 replayed traces of 36 spans on two live store nodes, the two forms took 0.2 s and 0.07 s. A host with 75.0% of the causes had 73.9% of the sample. A cold disk was not measured.

## What is usual

Healthy requests leave their hosts only when asked, so the first look has no baseline. It once compared with the same operation's successes in traces that were kept for trouble elsewhere.
In the demo those gave the country a usual share of 11% and the version 45%, and a baseline gave 9% and 46%. But for the other incident they [misled](bugs/unusual-requests-were-the-usual.md), so only a baseline is used now, and the bar below is higher.

A value stands out if its share exceeds the usual one by ten points and by more than chance explains. The list is ordered by that excess. A ratio would put a rare value first.

## What failed on the way

| First attempt | What happened | Change |
| --- | --- | --- |
| Spans are comparable if service and name are equal. | The lab's inner spans share their visit's name. Three attributes stood out at 100% against 0%, with no fault staged. | The span's kind must be equal too. The three went. |
| A baseline samples each whole pool. | Hosts held 57 s and 82 s. The first had 25% of the requests and 17% of the baseline, and stood out for no reason. | A baseline takes the last 30 s, and older requests only to fill up. |
| Order by excess alone. | An instance's port and URL came before its host, by a fraction of a point. | The version and the host get 3 and 2.5 points. |
| Three standard errors rule out chance. | They do not among many rare values. With 20 random keys and 200 usual requests, 150 simulated searches each of 5, 15, 30 and 100 failures showed an innocent value in 82, 95, 49 and 8%. | A G-test whose bar rises with the number of values: 18, 3, 2 and 1%. A value of all 15 failures and half the usual requests is still always found. Two failures now seldom suffice. |

Where one service has several spans of one name and kind in a trace, the first stands for the usual. An attribute that tells them apart then stands out.
