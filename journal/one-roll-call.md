# One roll call, and a closing round

## The problem

In 0.5.0 every trace was put to every host twice: when its walk ended, and 5.4 s later, when a new stock SDK's first export was due. At 2,000 hosts those
fingerprints were 20 of a trace's 48 kB. Each went into the host's table of watches twice, so the default table held 31 s of a storm. The second roll call also
replaced the first. A host that joined in between had a pool younger than the request, so with one host joining every 4 s no trace was `complete`.

## Options

| option | verdict |
| --- | --- |
| Rely on the `Late` offer that a watched trace's next record causes | Unsound. An offer waits for a pin, for the link's window and for a hold to end, and it may go to another coordinator. |
| At each answer, the host looks through the records that came since the last | It costs each of six links a look-up for each of 9,000 visits a second. |
| A closing round names earlier rounds, and repeats those to a host that did not watch them | A round is closed by three or four later ones, so such a host would get more than in 0.5.0. A hit would also arrive in a round that its trace is not in. |
| The trace enters a second round as before, but a covered host is sent nothing for it | Kept. A host that is not covered gets exactly the old second roll call, and rulings needed no change. |

A host's *notes* (since renamed *alerts*, to free the word for [notes](notes.md)) are the fingerprints for which a record has come. The coordinator keeps them for 10 s, and matches them when the closing round is answered.
Hosts that note every trace, and so need no first roll call either, would fit the same seam: they differ only in which rounds they are covered for.

## Which round is `as_of`?

The watch begins with the round that names the trace, and a revision promises 60 s from `as_of`. Stating the closing round's time would have needed 70 s of watches on
every host, two ends for each round in the log, and a replay that sends a fingerprint once though two rounds have it. So `as_of` is the first round's time, as in 0.4.0. The seal is then
finished at its one verdict. The search still reaches the closing round. The simulator holds each revision to that later time, since the stated one would have let it pass over the whole wait.

That first left the watch at 60 s, so it ended about 5 s sooner after a request than in 0.5.0. A host keeps a watch 10 s longer where it has room, which hid this. But with a full table, a stopped agent or a lost
pool, a message that came again 61 to 65 s after the trigger could be lost with no gap. Every watch now lasts 66 s. One length for all rounds keeps one end for each, and costs a tenth more of each table of watches.

## What the model check found

A covered host with no note has had no record since its "no", so what it has forgotten does not matter. My first version ignored every covered host's forgetting, since a note leads to an ask,
and an empty piece to another roll call. The model found this order in seven moves: a record comes, is evicted and is forgotten; the note brings an empty piece; the deadline forbids
another roll call. The trace then has a gap, but not for that host. Now forgetting is ignored only where the round has no note from the host. Three planted bugs keep this honest: a lost note,
a new link that stays covered, and a noted host that may forget.

## The waiver

A host that was outside the roster at the first round casts no doubt for its young pool, unless the trace lacks its entry, a caller or a receiver. The same goes for a host that had said goodbye and
boots again. Either would cast none on a seal made at once. Both still answer for what they hold.

## What no checker found

A seal is filed under its closing round, but a host with no room to watch is asked again only about the round that named the trace. If it forgot records between two such looks, the ruling
went to that first round and reached no seal. I found this by reading; 9,000 seeds had passed, since the simulator excuses late work that a host may have evicted. The ruling now names the closing rounds too.

## Results

One run each of the lab at 120 hosts and 4,000 traces/s, with the rewritten coordinator:

| scenario | 0.5.0 | now |
| --- | --- | --- |
| `fleet-churn`: `complete` in 10 s while a host joins and another leaves every 4 s | 0% | 92.7%, and all whole |
| `fleet-resets`: whole in 10 s | 56 to 92% | 95.9% of all, and 100% of those on unharmed hosts |

The second run failed its checks in two ways. One status read timed out. And 1,628 gaps were called untrue: the three that were printed gave old lost pools to a request whose entry was missing,
which is the documented rule. The lab's checker has since learnt that rule.

## Gaps for a first export

A check of client histories flags each such gap on a revision that lacks nothing. With no fault it found 314 in 2,094 traces, and every one was of a request that had work over 0.8 s after its trigger.
Those cannot be removed. The work may have called an unknown stock SDK, whose export is due 5 s later, and so after the last call. The seal would have to miss its deadline, leave out spans that it has, or say
`complete` without knowing.

With faults about 230 more were of requests that had ended in time. The three that I read had waited in a ring for an agent that was down or paused, which dated them by their arrival. The agent now dates a whole
visit that waited by its spans' ends. Those are on the wall clock, so it does that only if the visit's two start stamps show that the clock has not been stepped since.
With the same seed and faults, one run each, those gaps fell from 231 to 55. The rest were not read. [Spans no longer date it](bugs/a-spans-end-shortened-the-wait.md).

The first version also dated a visit of which only the beginning had waited. A span with an early end, which an application can set, then cut the wait short by seconds. Now all its records must have come
within a second. A visit that ran wholly while its agent was down is still dated by such an end.
