# Related requests

## The problem

A batch consumer begins a trace of its own, and only links to its producers. That caused two faults.

- A flagged consumer brought none of its producers, though a bad message is the usual reason that a batch fails.
- A flagged producer waited for a receiver that could never be found, because every record of the consumer is under another
  trace ID. After the last roll call it got an `unanswered` gap, which was untrue.

## The false gap

| Option | Outcome |
| --- | --- |
| A message owes no receiver | Not built. A message that is still in its queue would be `complete` at once, and revision 1 would lack a consumer that joins the trace a second later. |
| A stand-in span in the producer's trace | Not built. It is a foreign span, against promise 3. |
| A table of links beside the pool | Not built. It needs its own eviction, restart, roll-call answer and watch. |
| **A receipt: an empty visit that the consumer's agent writes into the producer's trace** | Built. The pool, the roll call, the watch for late work and the stored facts carry it as they carry any visit. |

A receipt is a Begin and an End with one flag: 89 bytes and the link's trail, before the pool compresses it. Spans have a flag
for having links, so the agent parses no other span for this.

The first idea was a plain empty visit with no flag, which needs no change to the proof. Reading the matching code showed three faults in it.
A link to a span that sent nothing would be a missing parent. A link could answer for a request that timed out. And the visit would stand for a
real one that a trail names on that host. So a receipt matches only a message, never closes an edge, and is not work: a trace
of receipts alone is refused as `not_found`.

Not every link is a receipt. A span that sends a batch may link to its messages, and `QueueHistory` links to requests that were only
ahead in a queue. So the span must be a consumer's, or the link must have the message's own trail. A link without a trail is matched by
count, so two links to one message can answer for a second message from the same span. The roll call still follows, so no visit is hidden by that.

## Collecting the related traces

The agent that sends a span with links fires an ordinary trigger for each linked trace. The other choices were not built:

- **Fire when the trigger does.** The span with the links is often on another host than the trigger, or has not ended yet. It would also
  multiply the load by 33 just when the coordinators are refusing traces. A span that is being sent has had its turn.
- **Let the coordinator fire.** It would have to read inside spans, and it keeps no ledger of its own.
- **A fourth class.** It is the cleaner model, but the number of classes is in the store's snapshots and log, in the ring's lanes, in roll calls and in
  the ledger's JSON. A reserved *kind* of the class `slow` gives the lower priority with one function in the admission queue and one test in the agent.

The reserved kind has costs. The ledger and searches count related traces under `slow`. A full store, and the pins of hosts other than the one that
fired, treat them as equal to slow traces. A slow trigger that comes after a trace was stored as related is merged, and is not listed.

`QueueHistory` makes links, and fires nothing. A request does not know, when it leaves a queue, whether it will end up slow or failed, and
links cost nothing further unless it does.

## Measured

Two hosts, three coordinators and three store nodes on loopback, in the dev profile, on a 32-core machine with a load average of about 170.
A batch links to 32 producers on the other host, and fires an error trigger. The time runs until all 32 have been read, one after another.

| | Batches | Producers complete in revision 1 | Time |
| --- | --- | --- | --- |
| Links followed, receipts switched off | 2 | 0 of 64, each `unanswered` | 6.06 and 6.13 s |
| With receipts | 20 | 640 of 640 | 0.22 to 0.48 s, median 0.36 s |

Not measured: the agent's CPU for a link, and a storm of failed batches. Each related trace that the firing host did not serve needs a roll call.
The simulator and the model check make no links.
