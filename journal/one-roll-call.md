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

A host's `notes` are the fingerprints for which a record has come. The coordinator keeps them for 10 s, and matches them when the closing round is answered.
Hosts that note every trace, and so need no first roll call either, would fit the same seam: they differ only in which rounds they are covered for.

## Which round is `as_of`?

The watch begins with the round that names the trace, and a revision promises 60 s from `as_of`. Stating the closing round's time would have needed 70 s of watches on
every host, two ends for each round in the log, and a replay that sends a fingerprint once though two rounds have it. So `as_of` is the first round's time, as in 0.4.0. The seal is then
finished at its one verdict. The search still reaches the closing round. The simulator holds each revision to that later time, since the stated one would have let it pass over the whole wait.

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
