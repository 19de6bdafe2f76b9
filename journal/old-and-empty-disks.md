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

## Checking the rule with a model

Until 0.4.0 the rule rested on the argument above and on fault tests, although openraft's FAQ warns against both of the things
that it permits. `hearing/model.rs` is a small Raft with openraft's order of votes and joint consensus, whose replicas rejoin
through the real `judge`. Stateright visits every state within a budget. Driving whole replicas in the simulator would have
tested more code, but they use real threads and files, and random runs are unlikely to make the 17 exact steps below.

| group | elections, writes, restarts | states | in the tests |
| --- | --- | --- | --- |
| Three voters, one of which may be demoted | 2, 0, 1 | 288,338 | yes |
| One voter that grows to two | 3, 0, 2 | 181,253 | yes |
| Two voters, with a disk copied at any moment | 2, 1, 1 | 62,070 | yes |
| Three voters | 2, 1, 1 | 357,333 | run once |
| Three voters | 3, 0, 1 | 1,146,381 | run once |
| Three voters | 2, 0, 2 | 2,206,790 | run once |
| Three voters and a learner | 2, 0, 1 | 2,384,344 | run once |

Each election also writes an entry. None of these loses a committed one. Four planted bugs each do: no floor, not adopting the
vote, hearing from only a majority, and forgetting the membership that was heard. The model leaves out `abandon`, which loses
data by design, as well as snapshots and the move of a replica to a fourth node.

The first version had 270,810 states for three voters, two elections and one restart. A replica that had joined went on listening
one peer at a time. Making that later hearing one step left 75,497.

**The fourth planted bug is 0.3.0's own rule.** A cluster is founded by A alone and grows. A is wiped, hears the others and starts to
catch up. It gets entry 0, which says that A is the only voter, and restarts. Its floor was in memory, and by its log there is
nobody to hear from, so it elects itself. This is the FAQ's warning on reused IDs, which the floor had covered for only one start.
A replica now saves the membership that it heard. It drops it once its log has passed it: an uncommitted membership that was
kept for ever would have it wait for a node that never got a vote.

## A copy from when the node was alone

I first had to exclude this case from the model, so I tried it on a whole cluster, and A answered `unknown` for acknowledged traces in two
runs of three. Nothing on A's disk names another node, but the others poll it. So a node that knew no other waited 2.5 s for a call. That
passed six runs of six, and later failed once on a loaded machine. That run left no log, but the code had two ways to fail: the call could
come late, or A could give up its first poll of the caller after 2 s and judge without it. The second also applied to a copy that named a learner.

No timeout can be right. With the same disk, the same settings and a silent network, a restored copy and a real cluster of one are in the
same state, and the real one must lead. So something outside the disk has to change when the cluster grows. These were weighed by argument:

| option | why not |
| --- | --- |
| Wait longer | Peers that are down or cut off outlast any wait. |
| Recognise a copy by its inode or creation time | A block snapshot keeps both. A real cluster of one would stall after its folder is moved. |
| Have an operator confirm each start of a lone node | A cluster of one would not come back from a reboot. |
| **Grow only to a node that `--peers` names, and have a sole voter hear from all that it knows of** | Chosen. |

It costs one restart with a new setting when a cluster of one grows, and a lone survivor has to be told again after each restart that the others are
abandoned. Settings that are rolled back with the disk defeat it. The model now restores such copies: one voter that is copied and grows has 226,765
states, and loses an entry only if it hears from nobody. With the new rule, the earlier one that grows to two has 205,652.

## openraft's storage suite

It needed two changes, neither of which a running store had shown. The state machine now keeps its own membership, where it had
looked it up in the log. A full read starts at the first entry that the log has. The suite does not catch the empty answer to a
limited read, which the trait forbids and the library only logs, so that has its own test, and is now an error.
