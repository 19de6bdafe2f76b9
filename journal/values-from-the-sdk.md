# The SDK writes templates' values

## The problem

With [templates made by the agent](templates.md), recording at 9,000 visits/s cost 0.71 to 0.75 of what it did in 0.3.0, and 0.45 was required. The Rust SDK wrote
protobuf, and the agent took it apart again. The matcher, with its hash and comparison, was 42% of the agent's time, and copying from the ring 13%.

## The roofline

| | ns a visit |
| --- | --- |
| 0.3.0's agent | 4,560 |
| The aim, 0.45 of that | 2,050 |
| The agent that matches | 3,260 |
| That without the matcher, and with a third of the bytes to copy (estimated) | 1,600 |
| To copy 700 B twice and enter one trace in a hash table (estimated) | 330 |

A cheaper matcher could not leave any slack, so the work had to go. The request thread had no room for it either: a span took 60 ns there, of which 20 are two readings
of the clock and about 15 are atomic operations, and the matcher takes 100 to 300.

## The design

- **A draft is a layout and values.** The layout has the keys and types. The values are already in the form that a template without constants takes.
- **The background thread learns**, with the agent's own `Learner`, from up to 128 KiB of samples every 200 ms. So both make the same templates. It publishes a *plan* for each:
  which bytes to compare, and which to copy or pack. Plans are only ever added, so request threads read them with no lock and no `unsafe`.
- **A span that no plan fits goes inline**, with its layout, and the agent treats it as OTLP. Events, links and nested values take the same way, so the SDK has one form of a span.
- **Templates lie in the ring**, as sources do. That settled their life: a restarted agent, or one with a new pool, reads them again, and a new process has a new ring.
  The pool takes a template by its content, and the agent changes two bytes of each record.
- **Rules and redaction did not change.** The agent decodes a span only if a rule applies to its flags. Putting the rules' inputs into the End record was not needed, and would not have served a rule that is loaded later.

Hashes only propose a plan. Every key and constant is compared, since a collision could otherwise put one request's text into another's span.

**The SDK retires nothing.** To reuse a plan's memory it must know that no thread is paused inside it. A reference count costs two shared atomic operations a visit, and
a count held by spare visits lets one idle thread stop all retirement. So a full table sends new kinds of span inline, and the agent, which does retire templates, learns those.

A later review found one sound way, and did not build it. Each thread marks the two short stretches in which it reads a plan, and `membarrier` lets the background thread see those marks. Once the agent has read every record with an old number,
the whole table starts again under a new generation. That takes a new version of the ring, and a mistake would give a span another's fields. Every span would also go inline for some seconds, at about three times its size in the ring.

Two other designs were not built. If the agent published plans, applications would have to trust memory that another process writes. If the SDK sent only a layout's number, the agent would
still walk and hash every span, which we estimated at 2,000 ns a visit.

## The agent

Side by side on a busy machine, in runs of 16 s unless they give a history:

| | ns a visit | against 0.3.0 | MiB | history, s |
| --- | --- | --- | --- | --- |
| The agent matches (499d723) | 3,832 | 0.66 | 362 | 54.0 |
| The SDK writes values (e3d685c) | 2,284 | 0.39 | 358 | 54.3 |
| And four sightings to a set, two runs of 66 s | 1,695 and 1,715 | not run beside it | 364 | 60.5 |
| And an evicted set of under 2^20, three runs of 66 s | 1,834 (1,757–1,894) | 0.39 | 360 | 60.7 |

**The history showed a fault in the learner that was there before.** A third of the spans took 128 B where 80 would do. The learner counted sightings in a table with one slot for each hash.
Two statements that shared a slot and came in turn pushed each other out, so each seemed new for ever, and their field was demoted. Among 120 statements and 8,192 slots, one such pair is to be expected.

What is left is flat: parsing and the index 29%, folding 21%, copies 12%, and pairing Begin with End 7%. The agent still handles a visit as eight records and not as one. The SDK cannot
hold them back, since each must survive a crash from the moment at which it ends.

## The request thread

A visit of 3.33 spans with eight attributes each, on Zen 5, with the ring drained by the same thread. Times are the tenth percentile of bursts, in the runs that had a core to themselves.

| design | ns | instructions, without `memcpy` |
| --- | --- | --- |
| 0.3.0: protobuf | 234–238 | 2,440 |
| Write the layout; hash it, look it up and compare it at the span's end (e3d685c) | 317–319 | not counted |
| Guess the plan from the name, and compare each key in place of writing it | 272–276 | not counted |
| And send values from where they lie, if the template has only the name | 277–279 | 3,060 |
| And compare the name at the start, where it is a literal | 276–282 | 2,860 |
| And take the duration's length from branches (ca13965) | 267–272 | |

**There the visit is about 14% slower than in 0.3.0.** The `record` benchmark on the same busy machine gave 404 ns against 332, or 21%, and a request through both tower layers took a tenth longer.
On an idle machine with another EPYC model the two versions cannot be told apart: 346 ns (340–352) against 342 (341–352), and 370 against 467 on eight threads. We did not find out why the machines differ.
At worst the application pays 70 ns a visit, and the agent spends 2,800 less than in 0.3.0.

The wrong guess was that bare values would be quicker to write than protobuf, and so pay for the look-up. An attribute takes 43 instructions either way: comparing a key costs what storing it and its three lengths did.
The rest is about 100 instructions a span to guess the plan, check it and encode the duration. Two steps removed instructions and no time, because the ring's claim had come to wait for the clock: the record's length depends on the duration.
Comparing a key's first bytes together with its type saved no instruction, and was dropped.

Atomic operations are still a fifth of the visit. [Removing all of them](span-cost.md) would close the gap, and no sound way to do that is known.

The benchmark's values never recur, which is the best case. A span whose statement chooses its template also hashes and compares that statement, and one that departs from its name's usual keys takes a call for each further attribute.
