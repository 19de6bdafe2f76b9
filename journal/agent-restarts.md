# An agent that can be killed at any instant

## The problem

An agent is upgraded, runs out of memory or is killed, and its host's last minute is the only copy. A restart must lose
no record and count no trigger twice, with no system call or checksum added to each record.

## The design

The pool is a file on tmpfs. A killed process loses no store that it has executed, so the only thing to get right is
the *order* of stores, and a compiler fence does that. A reboot takes tmpfs with it, so power loss need not be handled.

| state | how it survives | why not otherwise |
| --- | --- | --- |
| Records | Each block's header has its last transaction, and its length before that. | A redo log would write every byte twice. |
| Pins, triggers, ledger, sources | A journal of changes in one half of a region, and snapshots into the other. | Tables in shared memory would make every insertion a crash protocol. |
| Position in the rings | Staged in each ring under a number, which commits with the records. | Freeing first loses a batch; committing first repeats it. |
| Evicted, stored and watched sets | Appended in place, with no transaction. | An entry too many errs towards a gap or a late offer. |
| Indexes | Not at all. They are rebuilt. | They are an eighth of the memory and most of the random writes. |

One 8-byte store commits the journal, and with it the records, the triggers and the rings' positions. Messages leave
only after the commit that they tell of. Any doubt about a pool gives a new epoch, which coordinators read as `crashed`.

## How it is tested

All writes to the pool go through one type, which in tests can copy the memory halfway through a chosen write.
`a_kill_during_any_write_loses_and_duplicates_nothing` kills the agent in every write of a workload that laps the pool
several times, over 3,000 kills, and checks each heir. Another test damages 1,500 pools at random, and a third sends a
real process SIGKILL 60 times under load.

## What went wrong

- A damaged epoch went unnoticed, so the header got a checksum (95e6307).
- Carrying a pinned block forward can take another trace's Begin past its End. A restart then found an open visit, and
  fired for a hang that never was (e3b51c5).
- Rebuilding the index of a full pool took 0.6 to 0.9 s, about as long as a busy application's ring lasted. Three threads
  now decompress while one indexes (dee421a), and a restart takes about 0.4 s.
- The test with real kills failed now and then on a busy machine, and looked like a hang in a new event loop. The agent
  had exited at once: another program's outgoing connection had taken its port (ce1ed92). Looking for the hang did
  find that turns which were always due would never have yielded to the sockets.
