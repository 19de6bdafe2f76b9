# A rollback that nobody declares

## The problem

A volume that is rolled back keeps its inodes, so it does not show as a copy. With other voters, [the rejoin handshake](old-and-empty-disks.md) covers that.
A folder from when its node was alone has nobody to ask. It denied later traces, acknowledged new ones, and lost those when the others returned.

## Options

The rolled-back folder and the honest one are the same bytes, so only something outside the disk can tell them apart.

| option | result |
| --- | --- |
| A sole voter that ever had peers awaits an operator at every start | Safe after an abandon, but the survivor no longer restarts unattended, which a test and the manual require. It does nothing for a folder from before the growth, which never had peers. |
| It waits only for abandoned nodes that are still in its `--peers` | The survivor stalls at its first restart unless someone has edited the settings. |
| **The same, unless a coordinator vouches for the folder** | Chosen. A survivor stalls only if its settings are stale and every coordinator has restarted too. |
| **A node that was always alone treats every start as a possible copy** | Chosen. It denies nothing until a coordinator has called, and waits for that coordinator's `--stores`. |

A coordinator vouches if it has seen the fleet's group with a leader and knows no newer layout. Having the same layout is not enough: a new coordinator takes it from the
rolled-back node, and would vouch at that node's second start.

Two mistakes showed only with real callers:

- **A command vouched too.** A `stores backup` saw the rolled-back node lead, and cleared its doubt before any coordinator had named the other nodes. Now only a coordinator counts.
- **A lone node waited for itself.** A new coordinator with two names for it calls each silent in its first poll of the other. The node then hung up on itself at that name, and stalled until an abandon.
  Letting the node follow the name fails where only the coordinator can reach it, as with a mapped port. So the coordinator now says which names have turned out to be the node's own.

If the operator abandons the awaited nodes, or a copy grows again before anyone has confirmed it, the groups are founded anew. Two tests had expected `unknown` there, for traces that had been acknowledged.

## The simulation

The decisions moved from `node/members.rs` into `membership::Member`, which has no I/O and no clock, and the choice of a generation into `Rejoin::start`. `membership/simulation` runs them with the real handshake, layout and steering,
on four simulated nodes and one coordinator. The model check of the handshake was not extended: it has 200,000 states for two restarts, and these faults need a growth, an abandon, a rollback and several restarts in one history.

A history has 20 faults and takes about 15 ms. The first schedule rolled a sole voter back 16 times in 500 histories, and found nothing. With snapshots taken whenever a node is a sole voter it was 73 times, and 18 of 4,500 histories denied an
acknowledged trace. The cluster tests had all passed.

| what it found | fix |
| --- | --- |
| A folder from after an abandon was declared, but before it committed, ran alone. | Declared nodes are doubted like abandoned ones. |
| A restart between an abandon and the new founding forgot to note the loss. I had seen that window and judged it too short to matter. | The folder keeps the groups that must note it. |
| A rolled-back sole voter took a newer layout from a peer that was then abandoned. It noted no loss, because by that layout it was not alone. | Any stalled sole voter notes it. |

Two other kinds of failure were the simulation's own. Its candidates did not adopt a higher vote from a refusal, as openraft's do, so five histories never recovered. And its coordinator took a node that it had never polled for one that answers.

Each guard was then switched off, under 1,000 histories. None fails with all of them.

| switched off | histories that fail |
| --- | --- |
| A node that was always alone doubts its folder | 22 |
| Only a coordinator that has seen a leader vouches | 23 |
| An abandon notes the loss | 6 |
| A survivor waits for abandoned nodes in its `--peers` | 3 |
| A coordinator's newer layout names the members | 1 |

The simulation has one group, changes voters in single steps, and copies the order of the calls in `node/members.rs` and `replica/rejoin.rs` by hand. It does not run the witness rule, receipts, removals or the restore command.

## What cannot be known

If the coordinators' settings go back with the node's, and the other nodes are down, every running part is in a state that a store of one node really has. That store must serve.
`a_rollback_that_takes_every_setting_with_it_cannot_be_noticed` finds such a history. A coordinator that was cut off for the whole growth vouches wrongly for the same reason, and a volume whose named peers are all emptied
grows again like any lone node. [The promises](../docs/promises.md#where-the-promises-stop) list these.

No record can help where every machine goes back: the whole system is then in a state that it really had, with the same bytes. The store [says so in a caveat](time-that-the-store-cannot-account-for.md).

If the newer nodes return, their history wins. The lone node exits with its folder untouched, and its traces read `maybe_lost`. A trace that both histories stored has two first revisions, of which only one can be kept.
Writing the other traces to the winning history was not tried. It would have to filter each pack by trace and replay the decrees, from a node that must not serve meanwhile. [That has since been built](handing-over-a-lost-history.md).
