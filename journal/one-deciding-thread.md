# One thread decides, and never sees a span

**Problem.** A storm is 900,000 pieces a second and 1.5 GB/s. The design asks for few, large coordinators, because each one
costs every agent a connection and a frame for each flush. The proof, though, is easiest to get right, and to simulate, as one
state machine.

| option | why not, or why |
| --- | --- |
| A state machine for each core, owning traces by hash | Each needs its own view of 2,000 hosts' silence, credit and roll calls, or a lock on a shared one. Frames from one agent would be split between cores and joined again. Not built. |
| One state machine that also parses records | Parsing, decompressing and packing are about four fifths of a coordinator's CPU, so one core would stop near 7,000 traces/s, by the profile; not built. |
| Link tasks parse; one thread sees only facts; other threads pack | Chosen. |

**What went wrong first.** Each piece crossed to the deciding thread as its own little tree of vectors. Over a third of the
coordinator's own time was then in the allocator and in cache misses on memory that another core had written and a third
would free. Commit cc9c448 puts all the pieces of one read in five flat arrays and one buffer of spans, and lets a seal borrow
its spans. With the cheaper packer of the same hour, `walk` went from 85–120 µs a trace to 46, and `storm` from 230 to 147.

Sharing one buffer has a price: a trace that waits seconds for a silent host would keep its neighbours' bytes alive. So a trace
that has waited 1.5 s copies its spans out.

**What did not help.** Postcard's writer called `memcpy` for each byte of an ID, 4% of `walk`. Replacing it removed those
samples from the profile and left the total the same within noise: the time was the cache miss, which moved to the next reader.

**Where it ended.** With 2,000 hosts the deciding thread took about 70 µs a trace on the fleet, and 45 on one machine. It now has
[three more to call on](deciding-in-parts.md).
