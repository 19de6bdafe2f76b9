# What an operation's usual latency is

**Problem.** Version 0.5.0 took the p99 of the last hour's requests, incident included. Once 1.15% of the window is slow, the
threshold jumps into the incident. After a stall of 5 s, 0 of 30 requests at 40 times the usual were stored, and none was
refused. With one instance 800 ms slower, the threshold rose from 34 to 874 ms within a minute, and the chart showed a
recovery. The counts lived in coordinators' memory, so a restart of everything began again from 200 requests.

The threshold must stand still through half an hour of trouble, and must still follow a lasting change, a daily cycle, a
warm-up and a faster deploy.

## Designs

`cargo run --release -p backtrail-rules --example usual_latency` holds all five, and prints these tables.

- **Pooled:** the quantile of all requests in a window. One hour is 0.5.0's design.
- **Median:** the median of each minute's own quantile.
- **Kept apart (chosen):** a slice of time joins the usual only if it is like the usual. Others gather in a run, which becomes
  the usual once it has lasted. This column runs the product's own judge and merger.

Each cell is *caught; flagged*, in percent, over three seeds. *Caught* is of the incident's requests above the usual p99, or with no incident of
the true slowest 1%. *Flagged* is of all other requests, where 1.15 is the aim. Most series have 50 requests a second, and five calm hours
before their event. The log-normal has σ = 0.3, and the Pareto has α = 1.5.

| log-normal | pooled, 1 h | pooled, 24 h | median, 2 h | median, 20 min | kept apart |
| --- | --- | --- | --- | --- | --- |
| steady | 100; 1.1 | 100; 1.1 | 100; 1.1 | 100; 1.1 | 100; 1.1 |
| steady, 1/s | 99; 1.1 | 100; 1.1 | 99; 1.1 | 97; 1.3 | 99; 1.1 |
| 5 s stall at 2 min, then 1% at 40x | 18; 0.2 | 18; 0.2 | 100; 1.1 | 100; 1.1 | 100; 1.1 |
| 10% at 40x for 30 min | 58; 0.2 | 100; 0.7 | 100; 1.1 | 44; 0.4 | 100; 1.1 |
| the same from 2 min | 17; 0.0 | 17; 0.0 | 21; 0.1 | 21; 0.1 | 100; 1.2 |
| 1.5% at 40x for 30 min | 100; 0.8 | 100; 1.0 | 100; 1.1 | 90; 0.4 | 100; 1.1 |
| all at 10x for 30 min, 1/s | 13; 0.0 | 39; 0.0 | 100; 0.0 | 38; 0.0 | 100; 0.0 |
| ramp to 10x in 30 min, last 10 | 33; 0.0 | 83; 0.0 | 100; 0.0 | 71; 0.0 | 100; 0.0 |
| 3x for good, 70 to 130 min on | 100; 1.1 | 100; 4.6 | 100; 1.2 | 100; 1.1 | 100; 1.1 |
| daily cycle of 2x | 93; 1.2 | 40; 0.7 | 84; 1.3 | 99; 1.1 | 98; 1.1 |
| 1.5x from 9 to 17 h | 96; 1.2 | 53; 1.8 | 96; 1.7 | 99; 1.2 | 99; 1.8 |
| each minute off by up to 20% | 71; 1.1 | 73; 1.2 | 75; 1.4 | 76; 1.4 | 71; 1.1 |
| 20x for its first 30 s, 2 to 12 min | 0; 0.0 | 0; 0.0 | 100; 1.1 | 100; 1.1 | 100; 1.2 |
| deploy 5x faster, 15 to 60 min on | 0; 0.0 | 0; 0.0 | 0; 0.0 | 100; 1.1 | 100; 1.1 |
| rolled back after 30 min, next hour | 100; 1.9 | 100; 1.2 | 100; 1.2 | 100; 19.3 | 100; 5.6 |

| Pareto | pooled, 1 h | pooled, 24 h | median, 2 h | median, 20 min | kept apart |
| --- | --- | --- | --- | --- | --- |
| steady | 100; 1.2 | 100; 1.2 | 100; 1.2 | 100; 1.2 | 100; 1.1 |
| steady, 1/s | 99; 1.2 | 100; 1.2 | 99; 1.2 | 95; 1.3 | 99; 1.2 |
| 5 s stall at 2 min, then 1% at 40x | 24; 0.2 | 24; 0.2 | 100; 1.1 | 100; 1.1 | 100; 1.1 |
| 10% at 40x for 30 min | 52; 0.3 | 99; 0.7 | 100; 1.1 | 44; 0.4 | 100; 1.1 |
| the same from 2 min | 17; 0.1 | 17; 0.1 | 21; 0.2 | 21; 0.2 | 100; 1.2 |
| 1.5% at 40x for 30 min | 100; 0.8 | 100; 1.1 | 100; 1.1 | 80; 0.5 | 100; 1.1 |
| all at 10x for 30 min, 1/s | 25; 0.0 | 57; 0.0 | 88; 0.0 | 28; 0.0 | 96; 0.0 |
| ramp to 10x in 30 min, last 10 | 37; 0.0 | 82; 0.0 | 100; 0.0 | 21; 0.0 | 100; 0.0 |
| 3x for good, 70 to 130 min on | 100; 1.1 | 100; 3.0 | 100; 1.2 | 100; 1.2 | 100; 1.1 |
| daily cycle of 2x | 100; 1.1 | 84; 1.0 | 100; 1.1 | 100; 1.2 | 100; 1.1 |
| 1.5x from 9 to 17 h | 99; 1.1 | 94; 1.2 | 98; 1.1 | 100; 1.2 | 100; 1.1 |
| each minute off by up to 20% | 97; 1.1 | 98; 1.2 | 97; 1.2 | 97; 1.2 | 97; 1.1 |
| 20x for its first 30 s, 2 to 12 min | 15; 0.1 | 15; 0.1 | 100; 1.1 | 100; 1.1 | 100; 1.2 |
| deploy 5x faster, 15 to 60 min on | 30; 0.3 | 11; 0.1 | 11; 0.1 | 100; 1.2 | 100; 1.1 |
| rolled back after 30 min, next hour | 100; 1.8 | 100; 1.3 | 100; 1.2 | 100; 3.3 | 100; 1.8 |

A pooled window fails at any length: a day's window survives 10% of requests for half an hour, but not all of them, and it misses
most of the tail in a daily cycle. The median has one knob, and each setting loses: two hours is an hour late for a faster deploy, and 20 minutes
takes an incident for the usual. Neither protects an operation that is younger than the incident. Keeping slices apart
separates the two times, so the usual can fade in 15 minutes while a slowdown waits an hour.

**What it costs.** A daily step of 1.5x is a slowdown for an hour each morning, so 1.8% of a narrow distribution is flagged, against 1.2%. A
rollback flags most requests for three minutes. A change that is meant, such as a slower release, flags every request for an hour,
and agents then refuse what does not fit and count it. A test floods the smallest pool so, and every error is still offered at once.

Judging and reporting a request took 67, 74 and 66 ns in 0.5.0, and 83, 74 and 109 ns now, in alternating runs on a busy machine, with 30 operations at 9,000 requests a second. The
merger's share fell from 21 to 29 µs a second to 3 to 5. A saved history has about 530 bytes.

With real processes, three hosts went from 300 requests a second to 4,500, all 20 times slower, for 25 s. All 112,500 fired: 102 were refused for pin space, and the rest were stored. Each of
75 errors among them was readable within 6.4 s. Every node was then killed and started, and all of the next 1,500 fired too.

## What failed on the way

| First attempt | What happened | Change, and its gain alone |
| --- | --- | --- |
| Each slice is either clearly slower or alike. | On the Pareto a minute has too few tail requests to be sure, so each doubtful slice joined the usual and raised the bar for the next. | A doubtful slice stays open for up to ten lengths. Caught: the ramp from 51% to 100%, and 1.5% of slow requests from 91% to 100%. One case fell, from 98% to 96%. |
| Hosts send exact buckets only near the threshold. | A run lies far from it, so the new threshold came from buckets 19% wide. After a warm-up 1.4% were flagged. | A report also keeps exact buckets near its own p99. Caught after the Pareto's warm-up, measured with the change above: from 84% to 100%. |
| A service's pool keeps the first 200 requests of each operation. | Three endpoints of 1 ms set it, and a later route of 50 ms with IDs in its names was an incident: all of its 6,000 requests were flagged. | An operation that gets its own threshold withdraws its weight from the pool, which learns again if little is left. At most 220 are flagged. |
| A slice that is like the usual needs 200 requests to close. | At two requests a minute, 80 calm minutes stayed in one slice, which the next incident closed as slower. That incident became the usual within minutes, so 15% of it was caught, and on-call saw a slowdown throughout the calm. | While there is a run, 20 requests in ten lengths close a slice, and a slower slice counts for ten lengths at most. Four incidents of 30 minutes are each caught whole. |

Two simpler tests for "unlike" were rejected by reasoning, and not run. The share above the threshold itself trips on a daily cycle when durations are
nearly equal. The slice's own p99 misses one slow instance of 80, whose 1.25% sits on the edge and lets the threshold slip into the slow mode.

## Incidents among names with IDs

A name with no threshold learnt from whatever it saw. In an incident its own median rose after ten requests, and its first threshold came from the incident. Each name that got one also
withdrew from the pool, which emptied and learnt the incident too. The table has the share caught in minutes 15 to 30 of an incident at 40 times the usual, with 40 requests a second.

| names | before | no learning in trouble, while over 256 names are held | the same, once 256 have been held (chosen) |
| --- | --- | --- | --- |
| Zipf over 100,000 | 86% and 94%, after 10 and 60 calm minutes | 100% | 100% |
| 300, evenly | 3% | 100% | 100% |
| each polled 30 times | 46% | 84% | 100% |
| each polled 250 times | 1% | 100% | 100% |

*Trouble* is four times the usual share of slow requests in the pool's last ten seconds or so, of which the name has under a quarter. One new slow operation has nearly all of them, so it still
learns, and 9 of its requests were flagged. The middle column fell short when a full table was swept, and then held few names. The pool's own slowdown would come up to a minute late, and was not tried as the sign.

**What it costs.** Five or more slower routes that appear together in such a service are a slowdown for an hour. A service with fewer names is left alone, since there a release that renames every span would be one too.
A coordinator that has restarted must see 256 names again.

## Other choices

- **A young usual holds for the hour too.** It once held for 30 times its age, in case of a quiet start, and [took an early incident for the usual](bugs/young-threshold-followed-an-incident.md).
- **Only reported time counts,** and at most ten minutes of one silence. Otherwise a night or an outage would make a slowdown "last".
- **Failures give no duration.** Quick refusals would pull the usual down, and timeouts up. That also ends the second duration of a request
  that fails after its response, with no new stamp role, for which the record's flags have no bit left. Counts of requests and failures would still need to tell that span apart.
- **Coordinators compute, and the store keeps bytes.** Computing in the fleet's group would put every sketch through consensus. Each coordinator
  saves an operation when on-call would see a difference, or after five minutes, by compare-and-set. The losers take the winner's history,
  so a slice that one coordinator judged differently cannot split them for good. The exchange rides on the sync, which does not wait for its commit.
- **A coordinator answers nothing until it has read the store,** and then answers every report, even with no threshold. So an agent
  can tell "not yet" from "none", and only "none" starts a waiting request's 15 s.
- **Waiting requests are not journalled.** The pool has them, so the journal keeps one time and a restart reads on from there.
- **The coordinator does the pooling for names with IDs.** Only it knows that a name has no threshold anywhere. A restarted agent that judged by
  its service's pool at once would flag every request of a slow operation. The pool holds only requests of names with no threshold, since a busy health check would otherwise set it.
- **Names come from stored traces.** A sketch's key is SipHash under the cluster key, and a coordinator hashes the names in each committed seal. Sketches and
  `OperationKey` are the place for true rates too, which can show a name by the same rule.
