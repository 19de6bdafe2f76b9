# What a coordinator pays for 2,000 links

**Problem.** Collection took 32 cores of a budget of 16, and coordinators 23 of them. One coordinator with 2,000 agents on one
machine showed the same: 286 µs a trace at 10,000 traces/s, and 215 at 18,000. The difference is a fixed cost of about 1.4 cores,
for one frame each way on every link, ten times a second.

The machine was shared, so I compared each thread's samples with the compressor's in the same profile. One to three runs each.

| change | result |
| --- | --- |
| rustls reads 4 kB to a system call, and the kernel acknowledges each. A 64 kB buffer beneath it (5c9f0ad). | Kept, and store nodes share it. Measured only with the next. |
| A task, a channel and buffers for each link, on eight work-stealing threads, became four threads that rest 2 ms and then serve all that has come (40f3d88). | Half the context switches, and 12% fewer samples. Kept. |
| Prefetching eight traces' memory at a time (aaca2cf). | 7% of the deciding thread with 2,000 hosts, 15 to 20% in `walk`. Kept. |
| Fat LTO with one unit a crate. | Nothing outside the noise. |
| Every coordinator sends on the same 100 ms beat of the wall clock (b125f22), so that an agent wakes once for all. | Kept. Not measured alone. |

With the faster packer, the 18,000 traces/s then took 150 µs each.

**Wrong guess.** I expected prefetching to halve the deciding thread, since its profile was cache misses. Most of the samples only
moved to the prefetch. Without hardware counters I could not tell why; page walks under a hypervisor would fit.

**What is left** is flat. A round trip costs about 40 µs, over half of it in the kernel and 9 µs in waking the agent. Only fewer frames
help:

- *A 200 ms beat* would save about 0.45 cores a coordinator, by that figure. It doubles each walk, and sends many more past the
  second at which they go to the whole fleet. Not built: the wait ranks above the cores.
- *Fewer coordinators* need [more than one deciding thread](deciding-in-parts.md) each. Six took 15.8 cores in the storm, and eight 17.3.
