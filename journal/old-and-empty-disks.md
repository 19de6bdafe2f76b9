# Rejoining with an old or empty disk

## The problem

Raft assumes that a node remembers its votes and what it acknowledged. A node restored from a snapshot of its disk, or
started on a new one, does not, and cannot tell. Say A and B hold a committed trace and C lags. B comes back empty and A is
slow: B and C elect C, and the trace is overwritten. One lost node has then lost an acknowledged trace.

## Options

These were weighed by argument and by fault tests. There is nothing to time.

| rule | why not |
| --- | --- |
| Trust the disk, and give an empty one a new ID | An old copy has the old ID, and looks like any other restart. |
| A clean-shutdown mark, or a counter on the disk | It is copied with the disk. |
| Hear from one other replica | That one may be C. |
| Hear from both, and catch up before voting | Safe, but after a power cut nobody has a leader to catch up from. And with one node dead, restarting another stalls the shard until an operator acts. |

## The rule

No start trusts the disk. A replica hears from every other *voter*, takes their highest vote, and from then on backs no
candidate whose log is behind the best of theirs (`hearing.rs`). Any quorum that it was once part of had another voter in
it, so this recovers all that it may have forgotten. It need not catch up first: refusing to vote is enough, and three
nodes that start together go straight on. It never resumes a term that it led, since it may have forgotten its own proposals.

## Taking the vote from a dead node

To shorten the stall, a leader demotes a dead node to a learner. Two voters commit on both disks, which is what two live
nodes of three did anyway. But now either can restart with only the other to hear from, and that other has everything.

The price is that the demoted node cannot help form a quorum when it returns, until it is promoted. So a refused
connection, which shows that the process is gone, demotes after 2 s, and mere silence only after 30 s: a node that was cut
off could otherwise have taken over from a second failure at once.

A stall remains when a second node restarts before the demotion commits, or two are gone. Reads of committed traces go
on, and `backtrail stores abandon` ends it. Guessing would be the only automatic way out.

## What went wrong

- A sole voter hears from no quorum while idle, so a cluster of one stopped answering after two seconds (4259af4).
- A node that was starting when the operator abandoned another never heard of it, and went on waiting (d39f3bc).
- Serving committed revisions without a quorum is safe only for what a replica has. Claims about what it lacks were
  wrong twice: `no_such_revision` (b7f97cf), and `revision=latest`, where a history check with network cuts found 92
  stale answers in eight seeds (c8d9a77). Both now need a quorum.
- The tests of rival seals passed with the leader's claims switched off, because one client put both in one pack (0d699d2).
