# Dismissing a stock span's trigger

**Problem.** A stock SDK sends no trails, so every service passed for an entry. In the lab's `storm-stock`, 0.7.0 stored 32% of the healthy requests, and its rates counted each request 11.8 times.
Each export also outdated a trace's roll call and verdict.

## The designs

| Design | Why, or why not |
| --- | --- |
| Collect the trace, and dismiss it at the verdict | Not built. A dismissed request would cost all of a stored one but its commit. Its roll calls would leave watches, whose late work would be offered for a trace that no store has. And the ledger would name every such trigger to the store as pending. |
| Learn which operations are inner, and fire nothing there | Not built. It loses the outside failures of a mostly inner operation, and every request whose entry died. |
| Ask for one parent at a time | Not built. A chain of five hosts needs five round trips after the exports are due, and the 10 s have room for about three. |
| **Hold the trigger on its host, and ask for outlines** | Built. A held trigger is no trace, so admission, pins, watches and the store never hear of it, and 0.7.0's nodes need only never be sent one. |

The coordinator keeps enough of a held trigger to store its trace, since 0.7.0 stored a trace whose origin died 0.1 s after the export.
That trace now lacks the dead host's spans, and says so. Only a span with no parent, a consumer's span and a known entry are pulled at once.

## Evidence alone cannot find the top

I meant learning to decide only what is asked. But these two requests leave the same spans:

- An ingress that exports nothing calls `gateway`, which is healthy, above an inner error.
- `gateway` dies before it exports anything, and the service below it is healthy, above an inner error.

The first must be dismissed and the second stored. So a chain that ends in a missing parent is a proof only if that operation's parents have been outside in 16 findings, and in all of the last five minutes.
Learning can therefore only make a proof fail. A cold fleet behind an ingress stores its survived errors for its first seconds, and so does an operation that has just become an entry, for five minutes.

The agent learns, and not the coordinator. It needs the answer for three things of its own: firing at once, sparing `slow`, and placing rows of rates. No list is distributed, and no two coordinators can disagree.

## Measured

`storm-stock --hosts 24 --rps 300 --seconds 20 --coordinators 2 --stores 1`, on two cores of a busy machine. The CPU figures swing by half between runs, so only ratios within a run mean much.

| | 0.7.0 | With dismissal and probes, before traces rested |
| --- | --- | --- |
| Healthy requests stored | 32.3% | 1.7% |
| Failed requests whole in 10 s; the longest wait | All; 6.1 s | All; 7.8 s |
| Requests over their entry's p99 that are stored | All | 98.2% |
| Counts in the fleet's rates for a request | 11.8 | 0.97. The rest enter at an inner service, and are `unattributed`. |
| A survived error against a stored trace: the tier's CPU; its bytes | 1.17; 0.99 | 0.06; 0.06 |
| Roll calls and verdicts for a stored trace | 5.5 and 4.0 | 3.9 and 3.3 |

Each column is one run. Dismissal alone spares roll calls, since a collection now begins at the entry's export, and not at the first.
Sparing `slow` was not measured by itself. It changes only the number of questions, since evidence dismisses an inner `slow` in any case.

The first rest ended when the exports were due, 0.3 s before the last call, and applied only among 16 traces or more. `storm-mixed` then had 2.9 roll calls and 2.5 verdicts.
A round that had not settled by the last call was called again, and the last call judged before its round. So a trace now rests until the last call if that is near, and is judged after that round.

`storm-mixed` still took 2.54 roll calls. A log of each call's place in the code showed why: 60% of the traces had a second one at 0.2 s, before any export.
The first roll call finds the plug-ins' hosts that lie behind a stock SDK. Those read their rings as it arrives, so their records are newer than the round.
A trace now also rests if one of its visits has a parent that is not its caller's span, in a fleet with a stock SDK. That alone gave 1.93 roll calls, and 1.33 verdicts for 1.71.
It costs those traces the draft that they had until their first export. Resting every trace of such a fleet was simpler, but would have cost the drafts of traces that never meet a stock SDK.

`storm-stock` stored 1.93% and 1.92% at 24 hosts and 1.87% at 48, after 2.13% in an earlier run. Nothing was changed to lower that, so it has little room under its 2%. The slow threshold flags about 1.15%, and 3% of its requests enter at an inner operation, a quarter of them with a survived error. Those 0.75% cannot be dismissed, since their caller may have died.

## Wrong guesses

- The first probes carried trace and span IDs. The manual promises that only hashes of an unflagged request leave its host, so they are 5-byte keyed hashes now, which are also shorter.
- A built-in `failed` hides any rule of the file's on the same span. Dismissing it would have silenced `spans = "any"` rules, so the span is judged once more as an inner one.
- I took a finding for delivered once it was sent. A host that was killed just then lost one trace of twelve in a trial, so the coordinator now answers for a trigger until its host says that it has fired.
- I thought that dismissal would end the known issue of a sidecar's call whose parent comes after 20 s. It cannot: a parent that is still running looks like one that died, and doubt stores.
- I took any healthy server span above a failure for a request that had survived it. Black-box OTLP showed two shapes that 0.7.0 stored and dismissal lost, five of five each. A proxy or an HTTP layer shows 200 around an RPC that failed, so the top must now lie across a call. A browser's failed call lies under the request for its page, so a device's call now ends the chain.

## Three losses that a tester found

Each stored a failed request in 0.7.0, and lost it with the first dismissal.

**A host and its coordinator that die together** lost 8 held triggers of 12 in a trial.

| Option | Why, or why not |
| --- | --- |
| A standby coordinator has each suspect | It costs about 50 bytes whatever the fleet's size. But 0.7.0 also survives the loss of a host with all coordinators, or with the only one. |
| A few hosts keep each whole suspect, and give it to an heir | As cheap, and evidence would decide even then. It survives only as long as one of those few does. It is the lead if the bytes below matter. |
| **Every host keeps the fingerprints** | Chosen, since any host that 0.7.0 would have asked can then fire. A host keeps the packed list as it came, and reads it only after a loss. It costs about 4 bytes a host for each held trigger: 8 kB at 2,000 hosts (computed), where 0.7.0 sent that much in each of 6.9 roll calls. |

A coordinator's death alone must not store every survived error of its last 6 s. Living hosts give their suspects to an heir, whose lists replace the lost ones. A list is settled at the beat after its dismissals, so only that beat's requests are stored for nothing.
The renewal goes by trace. So a lost trigger goes unfired if a living host holds another of the same trace and that one is dismissed, which needs a branch that the request did not wait for.

**A call that outlasts its request** now ends the chain, as a producer does. The host compares the two ends, and the coordinator does if a Collector has sent them to different hosts. This also stores a hedged or abandoned call that fails, which plug-ins do not store. A call that nobody awaited, and that happens to end first, looks like a survived error to every tracer.

A second tester found that this was still too trusting. An outbox's call succeeds, and the request that it queued fails seconds later. A proxy with a client span shows 200 on both its spans around a failed RPC.
Comparing the callee's times with its caller's would catch only the first, and across two clocks. So an error is now dismissed only if some caller on the chain has a failed span, which replaces the rule that any call would do.
A service that marks its own span as failed and answers 200 is therefore stored. The ends had also wrapped after 36 minutes, and now do after 25 days.

**A new gateway that dies before it exports.** The belief that an operation is called only from outside is the one place where learning decides what is stored. Without it, a fleet behind an ingress stores all its survived errors. So it is now tested from both ends:

- The callee probes every span while the host's allowance lasts. That is exact up to 10 requests a second.
- Each operation's roots are probed too, and every look's whole tree is checked. A new gateway's first export therefore ends the belief on all hosts, however small its share of the callee's traffic.

A probe for every request would be exact, but costs a roll call for each. And nothing can tell a gateway that has never exported from an ingress.

The fleet's rates had forgiven one outside finding in 32, since exporters drop spans. One now makes the operation `unattributed` for five minutes. A report could wait for its interval's findings, but coordinators would then list every interval as incomplete for 3 s.

## What is left

- **Restarted witnesses and rare callers** have [a file of their own](a-census-of-stock-requests.md).
- **A request with an outside parent is put to every host,** since a new gateway may have appeared above the known entry. That is one fingerprint for each host: about 8 kB at 2,000 hosts, against 32 kB for a stored trace (computed). Notes could narrow it.
- **The questions are handled on the deciding thread.** `Ancestry` shares nothing with the parts, so it can move to a thread of its own. It was not measured above 2,000 requests a second.
- **A plug-in that a stock SDK calls with no trail** still counts as an entry, in triggers and rates. Holding its triggers would delay every real failure behind a mesh's inbound proxy, and would judge its routes by the proxy's one threshold.
- **An operation that is called from both sides** is `unattributed` in the fleet's rates. Counting it exactly takes a question for each request.
- **A request that runs on for 2 s after an inner error** may be stored, and one that runs on for 7 s always is.
