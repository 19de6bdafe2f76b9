# The ring between an application and its agent

The request thread may not wait, allocate or make a system call. Either side may be killed or frozen at any instruction,
the records written just before a crash are the ones that matter most, and the agent must survive a client that
scribbles on its file. The layout is in `crates/ring/src/layout.rs`, and the protocol in `cursor.rs`.

## Who owns a chunk

Only the last of these was built.

| option | why not, or what it costs |
| --- | --- |
| Buffers taken from and returned to shared queues, as in Hindsight | Every visit goes through the same cache lines. Its client measured 341 ns a visit on one thread and 1,597 ns on four. |
| One queue, with space reserved by an atomic add | The same line again, and a writer killed between reserving and writing leaves a hole that hides every later record. |
| A chunk for each thread, for the thread's life | No atomic operation at all. But a pool of 512 blocking threads needs 512 chunks, and an idle thread keeps its memory. |
| A chunk for the length of one append | One compare-and-swap on a line that is normally the thread's own. |

A thread goes back to the chunk that it used last, so it owns it in practice. If that is busy or full, it tries the next
and never waits. One word holds the committed position and the busy bit, so a single release store both publishes the
record and frees the chunk. A writer that dies in an append loses that record only, since the reader never takes a
chunk. In the run above, a visit took 684 ns on one thread and 582 ns on four.

The usual append is one inlined path that refuses anything else: a parked chunk, a record that would wrap, a thread's
first record. A thread remembers the free bytes that it last saw, its *window*. Positions only grow, so one
compare-and-swap from the remembered position proves that they are still free, and the append reads nothing else of the
ring. A window names its mapping by a number that is never used again, since a lane outlives writers.

Threads' homes are 17 chunks apart, because a burst overflows into the next chunk, where a neighbour would be. At first a
thread that overflowed stayed where it had moved to. Bursts then walked through all 45 small chunks, 11 MB for each
thread. Looking from home again whenever the window is used up took 14% off a visit (e2110d5). We take that for TLB and
cache misses, though the machine has no counters to show it. A thread that never fills its chunk between two drains had
no such cost to lose.

The window first made a thread that changes between 40 recorders, as the lab's do, 6% slower than before: each change
took the slow path, which prefetches nothing. Opening the window at the new ring's position made it 3 to 6% quicker than
before instead (b1b2324). The fuzzer found that an empty append on a new lane chose no chunk; after the fix it ran
127,000 sequences.

Chunks differ in size because the needs conflict. Many threads want many chunks, and a span of megabytes wants one large
one. So 45 of the ring's 128 units are small chunks, 80 make five large ones, and three are lanes for triggers, one a
class. A flood of spans or of slow triggers therefore cannot crowd out an error.

The first default, 16 MiB, was wrong: a request of a million spans filled it between two drains. It is 32 MiB (506b994).

## Order between threads

An End record may be in one chunk, and the span that it counts in another that the reader has just passed. The agent
would then see a visit that ended short. A sequence number shared by all threads would fix that, and bring back the
contended line. Instead the reader reads all the cursors until two readings agree. Positions only grow, so the two were
true at one instant. After four tries it says so, and the agent drains again at once.

Reading 53 cursors of every ring on every drain is mostly waste, so the reader *parks* idle chunks and looks only at a
word of active bits. That is the one subtle race: a writer's setting of its bit must not be undone by the reader's
clearing. Both sides change the cursor by a read-modify-write, so one always sees the other. `tests/ordering.rs` compiles
the same `cursor.rs` against loom, in the ordinary test run, and checks that no byte is shared, overwritten unread or
hidden by parking. Every 250 ms an audit ignores the bits, since a client can damage them too.

## Exactly once across an agent's death

Freeing ring space before the pool has the records loses them, and freeing it after doubles them. A doubled span breaks
the counts just as a lost one does. So a drain first *stages* its new positions in the ring under a sequence number, the
pool commits that number with the records, and only then is the space freed. A new agent takes the staged positions if
the pool has their number.

## Death and damage

- The writer holds a `flock` on its file. A process ID would mean nothing across containers, and can be reused.
- The reader copies, and checks the copy. The geometry follows from the file's length, so no field of the file is ever
  used as an offset.
- Truncating a mapped file raises SIGBUS in both processes. A sealed `memfd` cannot be truncated, but it needs a socket
  to reach the agent, and it vanishes if the application dies while no agent runs. So the ring is a file, and a handler
  maps zero pages over a ring that faults.
- A replaced ring at first forgot its agent's crumb. With the folder removed and no agent running, trails then named no
  host, and no gap could either. The writer now keeps the host's half (438f0cf).

The fuzzer ran 118,000 sequences of arbitrary appends, overwrites and restarts, and found nothing.
