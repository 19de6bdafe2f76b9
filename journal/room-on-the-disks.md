# Room on the disks

**Problem.** Two ordinary troubles stopped ingest in 0.3.0. Both were reproduced with store processes and the `ingest` benchmark.

- *A rebuild ignored free space.* The layout counted replicas and nothing else. Four nodes had `--max-disk 200MB` and
  `--rebuild-after 5s`, and one was killed for 18 s.
- *One full disk was worse than a dead node.* A shard refused by its fullest replica, a failed write was tried again for ever, and
  opening a log needed to write. One of three nodes had a 300 MiB tmpfs, which `dd` filled under 1,000 traces/s.

| case | 0.3.0 | now |
| --- | --- | --- |
| From 66%, while the node is away | 89%; slow traces refused | 73 to 74%; three of nine shards rebuilt |
| ... 20 s after it is back | 68, 67, 75 and 59% | 68, 67, 67 and 67% |
| From 78%, while the node is away | 104%; errors refused | 79%; nothing rebuilt |
| ... 20 s after it is back | 79, 79, 88 and 69%; slow traces still refused | 79, 79, 80 and 78%; every class admitted |
| A neighbour fills one disk | the benchmark ended at the first refusal | nothing refused; p99 wait 272 ms |
| SIGTERM to that node | 3.1 s | 0.2 s |
| Starting it while full | exits, after deleting an index as damaged | starts, and answers reads and searches |
| The neighbour's file is removed | | no replica missing 12 s later |

Each figure is one run. The node that ignored SIGTERM altogether was reported and not seen in this run. By the code it takes a
log write that is failing at that moment, behind which the close waited.

## The layout

The fleet's leader plans again at every beat, from each node's capacity and each log's bytes. It used to plan only when a node
came or went, so a move that had to wait for room would never have been made.

A replica goes only where it leaves the node at most 75% full, and leaves a node that stays past 80%. The gap keeps it from moving back.
That puts accepting slow traces ahead of a third replica. Two replicas still keep the promise to survive the loss of one node, and
`missing_replicas` shows the state. Rebuilding right up to 80% was not built: the next write would be refused.

The uneven end in 0.3.0 was no matter of space. The fleet's group, which is tiny, counted as a whole replica, so ten shards on one
node and eight on another looked even. My first version had the same fault, and its own test found it. The fleet's group now counts as half a shard.

## A failed write is a crash of that replica

| option | |
| --- | --- |
| Keep retrying the write, and let a stop interrupt it | Not built. Raft's task waits for the write meanwhile, so calls pile up behind it. A retried `fsync` can also report success for lost pages. |
| A ballast file, deleted when the disk fills | Not built. A neighbour that is still writing takes that room too. |
| Close the replica, and open it again | Chosen. It is the path that every crash takes, with the same hearing of the other voters. |

A replica opens without writing, since a segment's table is only a cache, and serves what it has. It joins Raft once a trial write succeeds.
No error code is examined, so quotas, a lack of inodes and a read-only remount behave alike. The test uses a file size limit of zero, which needs no root.

## Admission by majority

A shard admits a class if a majority of its voters have room, and a full follower is sent no packs. One case needs an exception. If all
disks fill together, a pack that was admitted a moment ago could find no follower to take it. Nothing behind it could commit, including whatever frees
the space. So a full follower still takes uncommitted packs once its leader admits no more. I found that by reasoning, and no test forces the race.
