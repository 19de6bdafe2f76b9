# The proof: obligations and witnesses

**Problem.** In 0.3.0 a trace was `complete` when no rule objected. Every pass of fresh simulator seeds found another case that no rule covered, and each fix was one
more rule: the proof lay in 11 files, and the manual listed 19 exceptions. Real processes then showed five false `complete`s that 130,000 seeds had not. When
[the oracle](an-oracle-that-can-fail.md) lost its excuses, that logic failed 2,202 of 5,000 seeds, 101 of them with a false `complete`.

**What was built.** `crates/proof`, about 900 lines with no clock. It returns the list of open obligations, and complete means that the list is empty. The coordinator turns
the list into words and waiting times in `trace/reasons.rs`, and asserts that the gaps are empty exactly when the list is. The coordinator went from 7,891 lines and 158 constants
to 6,416 and 87, admission included.

## Choices

**Ask every host, or learn routes.** 0.3.0 asked only the hosts of the service that a call named, which a mirror to `rates-canary` defeats. Tags that let agents learn who
is on a route are sound only under five further conditions, and change the trail's format. They were not built. Every open edge goes to the fleet, at 5 bytes a host. On real machines
(500 hosts, 18,750 traces/s) the storm's traffic went from 525 to 558 MB/s, with the larger skeleton and the cause included. The price is in a mesh at full size: 10 kB a trace at 2,000
hosts, worked out and not measured. Routes remain the way to get that back.

**A roll call is the only confirmation.** 0.3.0 asked doubtful hosts again, called the roll, and had rules for which of the two could stand for the other. Any open obligation now needs a
roll call after the last fact, since missing records may be calls. So every reason is given from one tally, and `confirm` and its signatures went.

**One tally for a round.** A literal "no more" from each of 2,000 hosts for each trace would be 150 million obligations a second in a storm. The tally keeps answers sorted by their latest loss, so a
trace walks only the hosts that are in doubt.

**Dates from a host's own clock.** Ages ("lost a record 300 ms ago") blur by however long the message was delayed, and 0.3.0 documented that as a limit. Hosts now send times on
their boot clock, and each pong narrows two bounds on the offset. A pong held up for 7 s leaves a date right to 20 ms (`fleet/clock.rs`).

**How old is a request with no entry?** This rule gave wrong answers, and [marked span IDs](the-last-wrong-answers.md) have since replaced it wherever the parent is inside the fleet. Strictly nothing dates it, so no trace with a parent from outside could be complete once any host had ever forgotten an eviction, which every busy host does all the
time. A lost pool or a drop now counts from 60 s before the oldest record. What a host has forgotten counts from 10 s before, and only where an outside parent is all that is missing. I first used the 10 s wherever
the entry was missing. With tiny pools and late triggers the simulator then found hosts that should have been listed and were not, in 12 of 1,000 seeds; the narrower rule left 3, which had other causes.

**A hit pins.** A hit used to pin nothing until an ask followed. Now the host pins at once, and offers the trace itself if no ask comes. That one change makes an old round safe to send again: its answer needs no
state on the coordinator. So one log of rounds replaced three tables of returning hosts, and the same fingerprints keep delayed traces pinned ([admission](delay-before-refusing.md)).

**Clearing a doubt.** A record that clears a host's doubts in all traces at once would change what a read of revision 1 says. A later revision does it instead, at up to 2,000 traces a second, and only while nothing else waits.

**Skeletons in layers.** Each revision stored all the trace's facts, so requests that share an ID cost the square of their number, and past 200,000 facts the evidence was dropped but its weight kept. Storing only what is
new would make revision 4,000 read 4,000 blocks. Revision *n* now stores the facts since *n* less its lowest set bit, as a Fenwick tree does. For 300 revisions of one span each that is 257 kB in all, heads included, against
1.4 MB of facts alone, and a read takes at most 12 blocks.

**A crowd of doubts.** One gap for each of 700 hosts in a lost zone would more than double every trace with an open edge, in the incident that needs the tier most. Past 64 they share a gap that names them.

## What I got wrong

The oracle was written without sight of the kernel, and its first 1,000 seeds on it failed 776 times. The [model check](checking-the-proof.md) found three more faults after those were mended. The kernel's structure held: no fix
added an exception to "complete means no open obligation". But these were real:

| Mistake | Effect |
| --- | --- |
| An agent treated "a revision took all that I hold" as "nothing of mine was evicted unseen" | A paused host's eviction reached no revision, and a later one could be complete. |
| `as_of` used the middle of the bounds on the store's clock | It was up to 3 ms late, which made visits begun in those 3 ms part of the verdict. It now uses the early bound. |
| A host could be named under one epoch only | A forged crumb hid the true one, and `crashed` became `unverified`. |
| Any visit with a stripped trail made the request undated | Needless doubt for losses up to 60 s old, in 37 of 3,000 seeds. |
| "Records that are due are never cut off" also covered unanswered asks, and a second closing round | A lossy host took seals to 8 s and a stalling one to 10.3 s. Only a stream that is flowing passes the deadline now. |
| The first roll call waited 700 ms even when every visit had ended | A finished request with a timeout was stored that much later than under 0.3.0. |

## A million seeds

The first million fresh seeds (9a4a2b7) had one false `complete`, and six traces that left out a host ([the list](../crates/sim/README.md#seeds-that-still-fail)).

**The false `complete`.** A host joined late, served a request's entry, and lost its pool before the roster had it. It came back with a new pool, which the cluster took for its first.
A host's first pool has lost nothing, so its "no" disowned the old crumb, and the request seemed to have come from outside.

I tried the plain cure: a pool that was made after the request's oldest record cannot disown another pool's crumb, and the gap is `crashed`. That seed passed, and **101 of 16,000 others failed**, nearly all with an
untrue `crashed`. I did not trace those. The simulator forges crumbs, and the oldest record's time errs early by design, so a young pool and a forged crumb would look just the same. I took the change out. The two cases
cannot be told apart, so the true answer is a doubt and not a loss, and the oracle must learn to accept that doubt.

**The hosts left out.** In the four that I read, the entry's spans came from a stock SDK. In three, that host's agent was paused for seconds, and another host lost its pool soon after the request. A loose span is dated by its
arrival less the export delay, so the request seems younger than it is, and the loss seems to come before it. Such a span should not date a request at all. That is not fixed.
