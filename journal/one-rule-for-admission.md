# One rule for admission

## The problem

Under pressure 0.7.0 stored fewer traces. On twelve cores with capped links, 2.1 times its capacity left 12% of that capacity in time.
A trace's pack uses the link 5.4 s after its pull, and four bounds, floods, shedding, `busy`, `full`, weights and pacing each reacted to that past after a delay of their own.
[The lab's `pressure-*` scenarios](../crates/lab/README.md) show it on one machine.

## What the numbers force

- **A link's capacity cannot be known before it is full.** A storm begins at 68 times the usual rate and must be in time, so the rate cannot be ramped up by proof: a proof takes 5.4 s. The first seconds of an overload are therefore always admitted.
- **So there must be a second place to say no,** where the late part of the cost falls. That is the queue of seals in `admission/commits.rs`. Errors pass slow seals there, and a flood refuses the slow ones. Only their pulls are wasted, and the link was idle then.
- **The cost of a trace need not be known.** If a pull costs *a* and a commit *p*, a full resource does *ax + py* = *C* at pull rate *x* and commit rate *y*. The capacity *C* / (*a* + *p*) is then a weighted mean of *x* and *y*. A wrong weight matters only while they differ. So no byte or cycle is counted, and the rule serves a link, a CPU, the store and the hosts alike.
- **The traces that a coordinator has, over its capacity, are the time that a new one will take** (Little's law). That charges the packs which fall due later, and it is the only figure that the shares use.

## What each step gained

All runs have 60 hosts, three coordinators with links of 6 MB/s, and a capacity of 2,830 traces/s. Each figure is one run on a machine that was also compiling, so read the large differences only.

`pressure-thrice`:

| Step | Errors late, of about 60,000 | Short of the capacity | Why |
| --- | --- | --- | --- |
| The rule and both windows | 36,047 | 63% | Pins filled 3.5 s into the overload, before any pack was due. 15,000 traces on each coordinator skipped their wait, and their second revisions passed the window and filled the link. |
| Shed slow traces while busy hosts are crowded; later revisions use the window; revisits get a twentieth | 5,746 | 24% | The capacity read 1,500 to 2,000 where it was 940, since a burst of pulls counted for 0.4 and every peak was taken as proof. |
| A pull counts for 0.25; a mean over 3 s; only the lower of the two rates is proof; demand is counted within the least recent share; crowded hosts end no wait | 1,540 | 7.7% | Hosts that were short of room for carried records never said that they were crowded, so 4,000 errors still skipped their wait. |
| `is_crowded` counts carried records; slow seals may fill only half of the window | 0 | 5.5% | |

`pressure-zone` passed from that step on, with 27 holds in the whole run, where 0.7.0 had tens of thousands at a larger size.

`pressure-slow`, in which one link falls to a quarter:

| Step | Traces late | Why |
| --- | --- | --- |
| New traces spill, within 0.7 s | 859 | The 3,000 traces that the coordinator already has need 10.4 s of its link. No rule that leaves offered traces where they are can pass. |
| It keeps 6.9 s of its work, and agents offer the rest to a peer too | 80 | Its own copies of the moved traces still took the link until their withdrawals came. |
| It keeps 5.4 s, and the least window is 400 | 73 | |
| It keeps 3 s | 16 | New slow traces waited to be pulled for as long as any spare copy waited for the store. |
| Pulls yield to seals only while too many traces come | 3 | Not examined. |

The moved traces are not dropped by their first owner, since a host may have died after it pulled them. They go last, and mostly end as conflicts.

`pressure-stalls`:

| Step | Not whole in 10 s | Triggers refused |
| --- | --- | --- |
| 0.7.0 | 74% | 77 |
| The rule | 46% | 19,200 |
| The rule with every share left whole | 71% | 0 |
| The window on commits closes only while the quickest quarter of commits is slow | 63% | 14,961 |
| A pinned trace outwaits a stall; a pause gives no trace away; no room for 3 s after a bottleneck | 30% | 0 |

Stalls are not a shortage, and the tier made one of them. Each silence of 700 ms moved a coordinator's whole six seconds of traces to its peers, at 8,000 offers a second.

## Where it stands

Each cell is one run on a busy machine, with a build from before the tester's fixes below. No case has had its three runs of three. [0.7.0's figures](pressure-on-one-machine.md#070) have the same sizes.

| Scenario | Links | CPU |
| --- | --- | --- |
| `pressure-zone` | Passes | Passes |
| `pressure-slow` | 3 traces late | 846 late. **0.7.0 passes.** |
| `pressure-twice` | Passes | Not run |
| `pressure-thrice` | Passes | 75 errors late |
| `pressure-errors` | 89% of the capacity, against 90% | Not run |
| `pressure-stalls` | 47 to 70% whole, and some runs refuse triggers | 58% whole. **0.7.0 has 70%.** |

`pressure-burst` and `pressure-outage` have not run with the rule.

## What failed, and wrong guesses

- **A window of one second's pulls collapses beside slow hosts.** With a quarter of the hosts 1.5 s late at any load, the window followed the rate down from 500 to 25 traces a second. That is one way in which pressure lowered the rate. Hosts that are late while the quickest quarter is prompt now get 2 s, and at least 2,000 walks.
- **A probe of the round trip misfires on a full link.** It takes a delay for the network's own if the delay stays while the work falls by 40%. In the simulator's narrow links it took 1 s of queue for that, and up to 138 errors were late. It now runs only while the quickest hosts are prompt, and the least window fell from 25 to 10.
- **Counting a stuck shard's seals by a fixed age ran away.** Once every commit took over 3 s, none counted, and commits took 9 s. A seal is now stuck only at four times the median.
- **The time of a sync is no measure of an idle commit on a full link.** Syncs took up to 2 s there, so the window uses the quickest of four.
- **The quickest hosts cannot show a narrow link of a coordinator that has few traces,** since idle links count as prompt. With that signal the window stayed at 8,000, and 428 traces were late in `pressure-slow`.
- **Dividing arrivals by the share overshoots.** Agents hear of a larger share late, so the demand read a third of the truth and the share jumped to 100%.
- **The window can hide the sign that it is full.** Slow seals may fill 0.7 s of it, and the store counted as behind only with a seal older than that. A load of 1.2 times the capacity was then never shed. The model in `admission/tests.rs` found that, and also a flood that began as an outage ended.
- I expected a token bucket at the capacity to be needed. It is not: in a flood the share is the pace, and outside one the windows are enough.

## What a tester who had not written it found

| Find | Fix |
| --- | --- |
| A store that came back slowly from an outage had 3,183 errors refused, where 0.7.0 refused none. The last 7 s of errors were compared with the present capacity, and everything older than 1.5 s was refused. | A period counts only if its errors outran its own commits, outside an outage. A flood refuses only what came with it. |
| With half of the shards leaderless after an outage, their seals filled the window for good. A slow trace's later revision could wait out a whole flood of errors. | A few seals leave out of turn. |
| Errors were refused for 15 s after the capacity was back. | While it sheds, the capacity returns quickly to the best rate of the last minute. |
| One coordinator's errors were refused while a peer stored slow traces. | Such an error goes to that peer. |
| A new coordinator was the only measure of reach beside loaded peers. | The measure is the median wait. |
| With pools of 6 MiB and no bottleneck, 1,676 slow traces were refused against 0.7.0's 366, though 89% were complete in time against 79%. With 8 MiB, 21 gaps for a first export were untrue. | None. Crowded hosts cut the share of slow traces straight to 1/64. A gradual cut is untried, and so is the cause of those gaps. |

Only the first was shown on processes. The fixes were checked in the model, and not on processes.

## The starved tier

The simulator's tier that takes 50 ms over each message ended its triggers within 40 minutes in 16 of 22 runs on 0.7.0, and in 9 of 20 with the rule. Repeating no offer to an overloaded coordinator gave 8 of 20.
The cause was the weights: every sync is late there, so each coordinator lost its weight in turn, and its whole queue moved. Agents now move nothing for a weight of zero while every coordinator is overloaded and late. All 20 runs then end.

## Options that were not built

| Option | Why not |
| --- | --- |
| Count bytes and CPU for each trace, and divide the resource by that | It needs the link's width, which shows no sooner than this rule's measure does, and one more estimate for each resource. |
| Send a pack's body early | No case needed it. |
| Hold slow traces until their wait is over, so that the whole cost falls at once | Every slow trace would need a hold, and would lose its spans with a dying host. |
| Refuse at the queue of seals by the share of IDs | It empties the queue at once and idles the link. Refusing by age keeps the link full. |

## Pins through an outage of every coordinator

Only a coordinator tells a trace's other hosts to pin it, so with none running they evict it after their horizon. To keep those pieces, the origin would have to send the fingerprint to the hosts in its trails itself,
and they to theirs. That needs links between agents, or a relay that needs no trust, and it still misses any host that no trail names.

## What is left

- The tests for load that decide a trace's patience (`is_storm`, `is_behind`, `is_overloaded` and the others in `fleet/mod.rs`) are still there, and are now fed by this rule.
- The agent's `backoff.rs` and `patience.rs` are still there, and an unanswered offer is still repeated after 2 s unless its coordinator is overloaded.
- Without pacing, 4% of traces need a hold after a loss of power, against 1.5% of slow ones before. An agent takes a trace for pinned 1.7 s after its trigger, where a coordinator used to say so.
- Nothing here has run at full size.
