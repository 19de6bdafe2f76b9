# An independent check of recorded histories

## The problem

The lab and the simulator passed, but their checkers were written beside the product and had been adjusted along with
it. One had just been given an excuse for an evicted host that no gap names. Most of the lab's scenarios inject one kind
of fault, at a fixed moment. A passing run said little about what nobody had thought of.

So [`checks/`](../checks/README.md) was written from the design and the documentation, by a model that had written none
of the product. It draws faults at random in several lanes at once, records what its clients see, and judges afterwards.

## Choices

| choice | instead of | why |
| --- | --- | --- |
| Record, then judge | Assert while running | A rule can be corrected and the same history judged again, and `show` gives a whole story for one trace. |
| Python, at 300 to 2,000 requests/s | More Rust in the lab, at storm rates | No shared types or parsers. Every finding below showed at these rates: they needed coincidences, not load. |
| A rule for each sentence of the docs | A general linearizability checker | A trace is a write-once register with a growing revision number, so real-time order is one comparison. The hard part is whether a gap is true, which no such tool knows. |
| A relay between the nodes | SIGSTOP alone | A node that is cut off still answers readers. That is how the stale `latest` first showed. |
| Print the machine's own stalls beside each finding | An untimed mode | Nothing is excused. On a shared machine the longest were 0.03 s for a CPU and 0.22 s for a sync, so lateness was the product's. |

## What it found

On 0d699d2, where every other test passed, the first run with a wiped agent failed.

| finding | needs | outcome |
| --- | --- | --- |
| The entry visit is missing, and the verdict is "nothing known to be missing" | A request that runs while its host has no pool, so that its trail names nobody | Fixed in fdebb8d, 438f0cf and ccff8d2. With the pool lost twice, in 77ff276. |
| A manual trigger is refused as `not_found`, though a host holds the trace | That host is restarting | Fixed in fdebb8d. The simulator had never checked that refusal; it does since 4f18ab0. |
| Stored after 10.2 to 11.6 s, on a machine with no stall | A consumer that begins just as the 7 s seal is due; or an owner that is paused during the export delay | Fixed in fdebb8d. Each had restarted a wait. |
| `evicted` for a host that had lost its pool | A delayed trigger on a wiped host | Fixed in fdebb8d and ccff8d2. |
| `crashed` for a callee that had not begun yet | A host wiped 3 s before the request, and a delayed coordinator | Fixed in ccff8d2. |
| `crashed` for a host that never served the request | A host that misses the roll call and comes back with a new pool | Fixed in 77ff276. |
| A trace lists a trigger from `api` that never fired | Coordinators killed while it is pending | Fixed in 77ff276. |
| `revision=latest` goes back from 2 to 1 | A store node that is cut off or has an old disk | Fixed in c8d9a77: it is a 503 without a quorum. A numbered read may still show too low a `latest_revision`, which the API now says. |
| One store node says `unknown` for ever where the others say `refused` | It was paused during the refusal | Fixed in 2c58f9e. |
| A stored trace never gets its late visit | Overload, and a further trigger of that trace that is refused | Fixed in ad9f784 and db06e1f: 15, then 5, then no traces on one seed. |
| `span_count` differs from the spans | A visit that outlives its pool | Too low before fdebb8d, and since then it can be too high. Documented. |
| `unverified` for a host that lost its pool 2.6 to 6.8 s before the request | Another host or the coordinator is delayed, which makes the trace seem older | Documented. It errs toward doubt. |
| `unanswered` beside a callee whose spans are all there | The callee's first record was lost | Documented. |

Nearly all of these need two things at once, and most need a pool to be lost while requests keep running on that host.

## Where it stands

In all, 90 runs checked 1,051,831 stored traces and 11.3 million reads through 2,836 faults. No acknowledged trace was
lost, changed or denied. No span was duplicated or foreign, no unflagged request was stored, no partial trace was called
complete, and the ledger always balanced.

The last 23 runs cover every profile: 20 at 77ff276, and `crowd` twice and `everything` at 293626d. They checked 265,478
traces, 2.9 million reads and 421,189 pin probes. Twenty found nothing. These three were still open:

| profile and seed | finding | how often |
| --- | --- | --- |
| `pauses` 20 | Stored after 11.2 s. The owner was paused 6 s after the first trigger, and its successor seems to have counted from a second one. | 1 of 12,266 traces |
| `overload-faults` 20 | A visit ended 0.1 s after the seal, and its `running` gap was never revised. The store stalled and every coordinator was killed afterwards. The cause is not known. | 1 of 14,921 traces |
| `cuts` 20 | Healthy nodes answer `revision=latest` with 503 for about a second, when a leader can send but not hear. | 31 reads |

## Wrong guesses

- **The paused coordinator.** It was suspected of waking up and sealing live hosts as `unreachable`. That never showed,
  even with the only coordinator paused 13 times at 1,500 requests/s. It may need a storm's backlog.
- **The lab's excuse for forgotten evictions** was no longer needed after 1b58d10. Without it `eviction` passed on six
  seeds (6,720 flagged traces), and fdebb8d removed it.

## The check's own mistakes

Each rule began as strict as the docs could be read. These were corrected, since the rule was at fault:

- The first relay looked for the owner of every new connection among all the nodes' open files. With a store node cut
  off, waiting readers made those lists long, the relay starved, and one run showed 5,940 late traces. The relay now
  looks less and records its own delays. The same seed then showed only the stale `latest`.
- A restarted store node waits for an absent voter, as documented. Not modelling that gave 247 false reports of 503s.
- A trace with no entry has no known age, so an older loss does count against it.
- A full coordinator refuses errors and slow requests alike, so 2 of 67 against 3 of 121 in one second is chance. Shares
  are now compared by their standard error, and over a whole run errors must do clearly better.
- A revision made by a trigger of a higher class was timed as if it were the first complete one.
- A pin was expected of a host that had been wiped just before it answered.
- OTLP exports that a dead agent never took were counted as refused errors.

Where a finding became a documented limit, its rule was widened by exactly that limit, and a doctored history shows
that it reaches no further. A 503 that a later read makes good was first counted as a wrong answer. It is now counted
as late, which still fails the run.
