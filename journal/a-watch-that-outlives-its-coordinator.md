# A watch that outlives its coordinator

**Problem.** A revision promises that work which begins in the next minute comes in a later one. A host that is silent, rebooted or new learns what to watch from the
log of roll calls, which was only in the sealing coordinator's memory. If that coordinator stopped too, even cleanly, the work was lost. The simulator lost late work
in 15 of 1,000 seeds.

The cure has two halves: a copy of the fingerprints that survives, and knowing which hosts need it. A storm's minute is 4.5 million fingerprints, or 22 MB. Sending
one coordinator's third of that to 2,000 hosts at each restart would be 15 GB. These figures are computed; only the chosen design was built.

## Where the copy is

| option | why not |
| --- | --- |
| Send each round to the fleet's leader with the next sync | A seal can commit 200 ms before its round is sent. Making it wait adds that to every trace with an open edge, and the leader's memory goes at an election. |
| Copy another host's table of watches | It needs a host that had every round and kept its pool. That table ends after 60 s, and a host may be away for five minutes. |
| **Name the round in the seal** | Chosen. The fingerprint is exactly as durable as the promise, and costs the pack's directory about 9 bytes a trace. |

The store reads only the directories of its last five minutes of packs, and not their notes. It does so a page at a time, for one coordinator, after each death and each
change of the fleet's leader. That reading has not been timed in a storm. If it proves too heavy, the hosts' cursors can bound how far back it goes.

## Who needs it

- **Hosts that the live coordinator saw silent or new.** This is not exact: a host can be cut off from the dead one alone, and a coordinator that has just started has seen nothing.
- **Every host, for the traces that were not complete.** With one host down that is every trace with an open edge, which is the 15 GB again.
- **A cursor on each host.** Chosen. Each round tells the host the first round that it has yet to be sent. The heir asks for the cursors with one empty round, and sends only later
  rounds whose watch had not ended when the host's pool began. A host that kept up gets nothing more.

Cursors are in the agent's memory. An agent that restarts within five minutes of a coordinator's death may be sent that coordinator's traces again, which is harmless.

## Result

| | before | after |
| --- | --- | --- |
| Seeds that lose late work, of 1,000 | 15 | 3 |
| Redeliveries stored in the lab's `redelivery-after-two-deaths`, of 15 | 0 | 15 |

Those three have pools of 128 KiB, whose table of watches is too small for their storms. In the one that was read, the host had answered the round and no coordinator died.

The list of traces to judge again when a silent host is back still dies with its coordinator. Their doubts then stay until something else makes a revision, but no span is lost.
