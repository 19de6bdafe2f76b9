# The last wrong answers

**Problem.** With [the kernel](the-proof.md) and [the stricter oracle](an-oracle-that-can-fail.md) in place, 11 of 20,000 fresh plain seeds still failed, 9 of 5,000 harsh and 2 of 1,000 slow.
The manual also admitted two wrong answers: a forgotten parent, and a host that had been silent for five minutes.

## A parent that is not here

A visit whose parent is not found came either from outside the fleet or from a caller that its host has evicted and forgotten. The proof assumed the first unless some host had forgotten
records from the 10 s before. A message that waits longer in a queue which strips its trail was then `complete` without its producer.

| Option | Why not, or why |
| --- | --- |
| A longer margin | Any margin is a guess: a queue can hold a message for hours. |
| Count every loss there has ever been | Every busy host forgets all the time. Behind a load balancer that sets `traceparent`, no trace would ever be complete. |
| Count every loss for consumers only | A queue that pushes over HTTP makes an ordinary request, and the records do not mark consumers. |
| **Mark the span ID** | A proxy that strips `tracestate` still passes on the parent ID. So that ID can say "inside", with no further header. |

Only the last was built. The mark is 16 fixed bits, which leaves 47 random ones in the Rust SDK. By arithmetic, one outside parent in 65,536 gets a needless gap, and one million-span trace in 300 has two
spans with one ID, which are both kept. A stock SDK marks nothing, but its host is always listed anyway.

The seed that showed the fault (7012572) was simpler than I had guessed. Its trail had survived, but the caller had not yet met its agent, so the trail held no crumb, and only crumbs counted as
evidence. The simulator had no stripped message at all. Adding one made 75 of 20,000 seeds give a needless gap, for a fault that I had not suspected. Calls that share a span were matched to receivers by counting, and answered
calls went first. So a call to a database took the message's consumer, and the message was `unanswered`. Letting the message go first would call a trace complete while it was still in its queue. The order stayed, and the gap is now
`unverified`, which is all that the records show.

## A host that stays silent

No message tells a dead machine from one whose agent is cut off while it serves, so only a person can end that doubt. The host now stays listed until it is removed. A week of silence counts as
removal, so that a fleet which nobody tends still recovers. I considered taking a live host's claim to the same address as proof, but containers share bridge addresses.
An expired host is sent no rounds, and no trace waits for it. Coordinators are told of 64 such hosts and one entry for the rest, so that neither their tables nor a trace's gaps grow with the churn.

## `running` at the deadline

Most failing seeds called a host `running` whose visits had long ended. Their records had come late, and some other host was holding up the roll call that had to follow them. The seal then used the
older roll call, and blamed the wrong host. Now the newer one starts at once, and at the deadline it is used as far as it has got, so the hosts that are late for it are the ones in doubt.

| Tried | Result |
| --- | --- |
| A congested coordinator gives that roll call its whole patience | A stalling seed was sealed after 8.9 s. One slow host makes a small fleet's coordinator seem congested. It now gets a quarter. |
| Call the trace complete as of the older roll call | Not built. It is within the stated time, but the answers would be older than the calls that they vouch for. |

The same look showed that every hit cost a second roll call, though the records found were nearly always older than the first. A first revision now dates them by their host's clock.

## A full table of watches

A full table forgot its oldest watches, which revisions had already promised for 60 s, and the oracle excused the loss. It now keeps those and declines new rounds, whose revisions state no watch.
That left one hole: a new pool is sent the last minute's rounds after their seals, and may have no room for them. With a table of 256 entries, 1 of 20,000 seeds lost late work in that way, and 1 waited needlessly. Sending
declined rounds again each second would close it, but costs the most where the storm is worst, and was not built. The least table now has 2,048 entries, and the oracle has no excuse. So the simulator
seldom fills a table any more, and a unit test covers that.

## What else fresh seeds found

| Fault | Effect |
| --- | --- |
| A coordinator woke from a pause and called the roll before it had read the roster | A false `complete`, in 1 of 20,000 seeds, without a host that had joined meanwhile. |
| A later revision ignored a record that was up to 1 s older than the stored ones, to allow for dating those again | A loss in that second no longer counted, which could make a false `complete`. Only a host's own stored records now get an allowance, from its clock's bounds. |
| One host gave up its pin while a later revision waited | All the late work that had arrived was thrown away, and its hosts then evicted it. It is now sealed first. |
| A coordinator with less weight has more patience, so it counted dead hosts as answering for longer | Its peers then seemed to reach too few hosts, and lost their weight. With three of nine hosts dead, the weights changed several times a second. |
| An answer to a roll call leaves out the evictions that its host remembers | The host's own crumb was taken to be forged, and `evicted` became `unverified`. |
| A hit was applied after the piece that followed it, if both came in one batch | The host was asked again, and was `running` at the deadline. |
| An agent gave up on an End that a full ring may have dropped, and told nobody | `running` for ever. |
| A coordinator refused a trigger for a trace that another had stored, on a host that had since lost its pool | The host dropped its pin, and the late work with it. |

## What is left

Of fresh seeds, 8 in 30,000 plain ones fail, 3 in 15,000 harsh, 1 in 4,000 stalling and 9 in 3,000 slow ([the list](../crates/sim/README.md#seeds-that-still-fail)). The goal was none in a million.

Most that I read come from one question that a coordinator cannot answer alone: is the slow link its own or the host's? If it blames the host, a gap is untrue. If it suspects itself, the seal is late, and
with four of five hosts silent at once it waited 13 to 16 s. On one range of 3,000 slow seeds, 24 failed at the start and 11 at the end.

| Tried on slow seeds | Result |
| --- | --- |
| A later revision waits for any host that is still being heard | Kept, since it has no deadline. |
| A first revision does too, if its coordinator has lost weight | Removed. A slow or stalled host can lower one coordinator's weight, and its seals were then late. |
| A link that has sent nothing since its ping no longer counts as this coordinator's delay | 11 of 3,000 failed with it and 10 without. Kept, because dead hosts otherwise make their coordinator seem slow. |

The agents could settle the question, since each can compare its links to several coordinators. That was not built.
