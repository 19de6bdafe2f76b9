# A node that is killed beside a silent one

## The problem

A replica that starts hears every other voter first, because its disk may be old ([old-and-empty-disks.md](old-and-empty-disks.md)).
If C is silent and still has its vote when B is killed, B waits for C, and A alone cannot take C's vote away. Writes stall until
C is back or abandoned. With zones this matters more: in the first 30 s of a zone's outage, every group has a silent voter.

## Why the protocol alone cannot mend it

Say C led, and committed an entry with B that A never got. Whether B's disk is current or a copy from just before that entry,
A and B see exactly the same. In one case they should go on, and in the other going on loses an acknowledged trace. So the evidence has to
be outside B's disk, and has to be written before each acknowledgement.

| where the evidence is | verdict |
| --- | --- |
| The leader saw B die within its lease | Rejected earlier. It rests on clocks, and says nothing of groups that B or C led. |
| B tells A of each entry before it acknowledges | Every commit would wait for all three nodes. |
| The folder's inodes, or the mount's ID | A volume's snapshot keeps the inodes, and some file systems roll back without a new mount. |
| Take a silent node's vote sooner | It only narrows the window. |
| **A file in B's `/dev/shm`** | Chosen. It outlives the process, and no copy or snapshot of the data folder includes it. |

## Receipts

After each sync, and before Raft is told of it, a replica writes its vote and its last entry to its slot of that file. That is one `pwrite` of 256 bytes
to memory beside an `fdatasync`. A replica whose hearing has not ended after half a second, and whose disk has all of its receipt, goes on as
Raft's ordinary crash recovery would. Anything else hears every voter, as before.

- **The receipt also holds the floor.** A wiped node that has joined and is killed while it catches up has all that it acknowledged since, but still must not back a short log.
- **The log must hold the receipt's very entry.** Reaching a higher log ID is not enough: a copy can end in an entry of a later term that a new leader has since replaced.
- **It begins no generation.** A disk that is known to be current has no other history, and a new generation would depose a healthy leader.
- **It is valid for a minute of the boot clock.** A node can move to another machine, run there, and be started again on the first from its old folder. The receipt there
  would match that folder. All of that would have to happen within a minute, with the other holder of its newest entries silent. No other replica can rule it out, since each may have been cut off.
- **The minute must also hold by the other nodes' clocks.** The boot clock alone was a mistake. An operator who stops the node, snapshots its machine with its memory, and goes back to that
  days later brings back the receipt, the boot ID and the boot clock together. In a test, the node then voted and acknowledged traces read `unknown`. Version 0.5.0 was safe there. A clock that is over a minute off now costs only the wait.
- **It names a vote before the vote is synced.** A silent leader causes elections, so a kill during a vote's sync is likely just when the receipt is needed. The disk then had a vote that the receipt lacked, and the replica waited for good.
  Taking any higher vote would be simpler, but a higher vote is also the sign of a disk that has run elsewhere.
- **Other nodes name the processes that they have heard.** "No other replica can rule it out" was wrong. On another machine the node has no receipt, so it must have heard *every* voter, and each can remember that.
  A test put back the disk and the receipts a few seconds after the node had run on, and acknowledged traces read `unknown`. Each poll now carries its process's random number. The callee keeps each node's last eight
  beside its own receipts, and returns them. A receipt is void if a process came after its writer that the writer's machine does not know. One number would not do: a rolled-back node that crashed once more would
  be its own predecessor. A callee that has lost that list has lost its receipts too, and hears every voter itself. This costs 9 to 80 bytes a poll, and one write for each new process.
- **A receipt names its witnesses.** One loss was left, where 0.5.0 had none. B is killed and its machine snapshotted. It goes on by its receipt with C while A is cut off, and within a minute goes back and uses the
  same receipt with A, while C is silent. A test elected leaders without the acknowledged traces. Two uses of one receipt must meet in some other node. So a receipt lists the nodes that its writer heard last, up to 15, and a process that uses it must have called
  most of them, or half with the first. They need not hold the group. Only a node that has run since it heard the writer counts, so other nodes' lineages are no longer saved: two machines that went back together would have vouched for each other.

## Three nodes: coordinators break the tie

In a cluster of three, B has two witnesses. The one that it heard last used to decide, so writes stalled if that very node fell silent as B died, or while B was down.
No rule among store nodes avoids that. B's files are the same whichever of A and C falls silent, and if they let it go on with either, a snapshot of them does so with both.

| option | verdict |
| --- | --- |
| Go on with either witness | It lost acknowledged traces, as above. |
| A lease: every use of a receipt waits until T after its writer's last call, and must have begun before then | Safe if clocks run at the right rate. But each restart then stalls for T, and a later one stalls for good, even where B knew who was silent. |
| Ask A whether it heard B in between | A may have been cut off both ways. |
| **Coordinators are witnesses too** | Chosen. They poll every node already, and without one there are no writes to stall. |

A coordinator remembers each node's last eight processes, and sends that list with each poll. A receipt names up to seven coordinators that had heard its writer.
Most of the store nodes still decide, and the coordinators are counted only if exactly half of the nodes testify. A unit test checks that any two quorums share a witness.

- **A coordinator's word counts only once its list ends with the process that asks.** Otherwise B could go on by the word of one that never noted it, and that would tell a second B the same.
- **Only the very processes in the receipt count.** A restarted coordinator knows nothing, as a restarted node does not. A test rolls B back with its memory and replaces every coordinator, and B waits.
- **Coordinators are not equals of the nodes.** A plain majority of both would let a rolling restart of six coordinators stall a store whose nodes all agree.
- **A coordinator drops out of the receipt after 2 s of silence,** and a node after 5. So one that is lost together with C soon leaves the tie to the others.

## What remains

B still waits if most of its coordinators are lost or restart along with it and C. In one narrow case that is new: most coordinators fall silent together with C, under 2 s before B is killed. A alone used to decide there.
Two voters that restart together beside a silent third wait too.

A *reboot* beside a silent voter still waits, since it cannot be told from a machine that was restored from a snapshot. So does a pod that is replaced, as opposed to a container that is
restarted. A clean shutdown first has the silent node lose its vote, so this takes a loss of power in the 30 s before that happens by itself.
