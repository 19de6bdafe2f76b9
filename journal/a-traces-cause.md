# A trace's cause

## The problem

Version 0.3.0 had three ideas of a cause. The store grouped traces by their trigger, so every failure behind one entry
became its `HTTP 500`. The page sampled five traces of each group and took their deepest failed span, which was FastAPI's
`http send`. The CLI counted failed ancestors. None could count: 3,000 failures in one service and then 15 in another gave
one row that pointed at the 15.

The cause must be stored with the trace, so it is worked out before the seal. A coordinator does not read span bytes, so
it must follow from a few bytes that each agent sends. Those come in any split and order, and sometimes twice.

## What a digest keeps

A digest is a pruned copy of the span tree, and merging is a union. All judging happens once, on the merged tree.

One verdict for each visit (its failure and its longest wait) was rejected on paper. A stock SDK has no visits, and a visit's
own span can arrive in another piece than its children, which makes its whole duration look like its own wait.

The 32 longest spans of the trace would merge exactly, and were rejected on paper too. Each healthy visit would send nearly all
its spans, since it cannot know that other hosts have longer ones.

So a piece keeps its title, its ends, its failures, its longest own time, and the calls that could beat that. It also keeps
the spans whose parent is elsewhere, since they shorten that parent's own time.

`cargo bench -p backtrail-digest`, one run on a busy machine, for a healthy trace of 12 visits and 47 spans:

| step | time | bytes |
| --- | --- | --- |
| An agent builds and encodes a piece's digest | 1.8 µs | 69 |
| A coordinator decodes and merges it | 0.3 µs | |
| It finishes the trace | 0.9 µs | |
| It compacts and encodes the digest for the next revision | 3.2 µs | 596 |

## Wrong guesses

Each test case runs with 200 random splits, repeats and orders, and with the digest stored once on the way.

- **"A span that has been subtracted from its parent can go."** The parent then arrived again with its whole duration, and
  took the wait. Keeping every long span mended it, and raised the stored digest from 361 to 596 bytes.
- **"A call with no reply was not answered."** A repeated call record outlived its reply, and a refused connection records a
  reply. The client span's own status code now decides where it has one.
- **"A queue task's spans share its visit."** A stock SDK's do not. They are now recognised by their process and time.
- **"A failed callee explains its caller's failure."** Two real FastAPI services showed otherwise: three requests timed out, and were counted
  under the 503 that their callee gave half a second later. A callee that outlasts a call with no answer is now `missing`.

## Where the spans cannot tell

A failure under a successful span is either handled, or passed up through a framework's span that never fails. It is taken as
handled, unless the visit gives only a status code and the failure is a call to another service in the visit's second half.
A failed child directly under a failed parent is always taken as its cause, even if the parent caught it and failed for another reason.

Another host's clock is believed only for queue tasks and when the entry is missing. In those two cases clock skew shows up in the duration.

## Counting exactly

The index's Bloom filters pass a few traces that do not match. In a list that costs a read, but in a count it invents kinds.

`cargo bench -p backtrail-api --bench query -- --traces 300000 --stores 1 --rate 1000 --rounds 20`, one run each on a busy
machine, counting one service's traces by kind:

| method | median | traces left unconfirmed in 20 counts |
| --- | --- | --- |
| Read every candidate, rarest kinds first, for up to 1.5 s (commit 954034c) | 1,549 ms | 82,704 |
| Put each service in the filter under three hashes, and read only the traces that pass the first alone | 78 ms | 0 |

A count with no filter took 40 and 47 ms in those runs. The extra hashes add two terms for each of a trace's services, to about 313.
Operations and attributes are too many for that, so they are still read, and the answer says how many were not.

## The time of a trace

Sorting by the latest activity would have reordered every ordinary search, and sorting by the start buries a new failure under an old
ID. So a trace matches any range that it overlaps, and is sorted by its start unless it was active over a minute later.

## A timeout leaves no error on its call

With the demo's `depots` service frozen, all 120 failed requests were put down to `routing GET /route: HTTP 504`, its healthy caller.
The timeout had cancelled the call, a cancelled call is no error, and so the chain of failures ended one step early. A failure now
points to an unanswered call that took half of its span's time or more and ended in the last tenth.

The first version also spared the loser of a hedge, by asking whether another call was answered at that time. That depended on how the
records were cut into pieces, since a reduction may drop the healthy winner. It was taken out, and a service that failed just after a hedge was put down to
the replica that never answered. The rule is back with what it lacked: a reduction keeps a call that may have won a hedge, and marks a span once its
reply is seen, since a call record that is sent again can outlive the reply. A timeout cancels every attempt, so a twin that succeeds as the call is given up shows a hedge.

The same run showed two more wrong answers. The outage read as two kinds, of 90 and 30, because the thawed service got to some of its
requests and those took its operation's name; the call now gives the name. And with only the agent of `rates` killed, a failure in `customs`
behind it was put down to `rates`. A callee that answered was running, so the chain now goes on at a visit with no known parent that failed
during the call. That compares two hosts' clocks; where they disagree, the cause stays at the gap.

## A refused call has only an address

A refused connection reaches no visit, so the trace cannot name the service, and an outage of twenty replicas read as twenty addresses. The coordinator now
asks the roster when it seals. Learning names from the answered calls of earlier traces was rejected on paper: each coordinator would learn at another
time, and one outage would be split into two kinds. The address stays where the roster has no single answer, as for a host with two services.
