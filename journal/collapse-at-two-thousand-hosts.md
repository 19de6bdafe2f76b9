# Why the storm collapsed at 2,000 hosts, and what stops it

*The shedding and credit described here were replaced in 0.4.0 by [delay before refusing](delay-before-refusing.md).*

**Problem.** Every scenario passed at 100 to 200 hosts. The first storm on 2,000 hosts and real machines stored 18% of its
traces complete in time, and most cores were idle. No one part was too slow. Each of several reactions to slowness, right
for one slow host, made everything slower when the slowness was general.

All runs: 75,000 traces/s, TLS, 8-core virtual machines whose network is tunnelled in user space. One run each.

| commit | coordinators, store nodes | faults | result |
| --- | --- | --- | --- |
| before 7c99849 | 6, 9 | none | 18% complete in 10 s unthinned, 23% thinned |
| b736f0f | 6, 6 | none | 40%; stable for 8 s, then throughput fell to a tenth |
| 77ff276 | 7, 12 | none | 2,336,997 of 2,337,000; p99 1.2 s |
| eef03be | 7, 12 | [four](fleet-runs.md#full-size-with-four-faults) | 18% refused, 6% late, and a coordinator sealed nothing partial for 40 s |
| 293626d | 7, 12 | the same | 0.2% refused, 0.7% late, no wrong answer |
| 0994683 | 10, 12 | the same, with the store node destroyed | 14% seen late |
| d7b0b1c | 10, 12 | the same | 1 of 51,202 late |

The third row changed code, machines and warm memory at once, so it does not say how much each gave.

## The loops

| when things were slow | which made them slower because | now |
| --- | --- | --- |
| Agents pinged, heard nothing from a busy core, and turned to the next coordinator | every trace was collected twice | Link tasks answer pings |
| Unread answers made hosts look silent | each trace then waited 4 s and went to the fleet | A crowd of silent hosts is taken for a delay here |
| A trace older than 600 ms copied its spans out of shared buffers | 20 kB a trace went to [untouched pages](first-touch-memory.md) on the deciding thread: 37% of the profile | Only a trace that waits for something does |
| A walk older than 700 ms went to the fleet's roll call | 10 kB a trace doubled the coordinator's output | After 1 s, and only 2 MB of them a round |
| Frames left every 50 ms whatever happened | 40,000 frames/s filled the tunnel | Every 100 ms, and not before the last is answered |
| Every trace listed every silent host | 200 gaps a trace, found again each second | Over 32 share one gap |
| A tick over 500 ms counted as a stall, and earned a second's grace | with 90,000 traces due, every tick did, so no seal ever gave up on a host | At most 500 decisions a tick |
| Shedding began after 5 s of backlog | twenty times the capacity admitted 100 s of work first | A flood is refused at once past 3 s of work |
| A leader waited 250 ms for a lagging follower | a destroyed follower lags for 30 s | Silent followers are not waited for |

The lesson: a reaction to one slow trace needs a budget, so that it stops when all traces are slow.

## Wrong guesses

- **TLB misses.** Huge pages for the warm heap and reading ahead for a frame's traces took the deciding thread from about
  80 µs a trace to 72. It is still cache misses, spread evenly over a dozen functions, and it is still the limit.
- **Hosts that have lost records can share a gap too.** `eviction` at 100 hosts showed 67 traces whose missing host was
  hidden in that gap. Unlike silent hosts they will never say more, so they are listed again.
- **Fewer polls can only make the lab stricter.** True, and useless: with one poll near the deadline, a slow answer turned
  traces stored at 7 s into failures. The polls at 7.5 and 9 s are back.
- **One machine would do.** On 32 cores, 2,000 agents took 16 cores at 40,000 traces/s and starved the coordinators; about a
  quarter came out complete. That measures the scheduler.

## Left in version 0.1.0

[Shedding on delay](shedding-on-delay.md) and [a host that comes back](a-host-comes-back.md) take these up.

Past saturation, throughput holds but waits reach 14 s, and agents can still turn away from a coordinator whose network is
merely congested. A coordinator costs about 0.65 cores before its first trace, for its 2,000 links, so adding coordinators
raises the total. Splitting the deciding thread would allow fewer, larger ones.

The last pass over all scenarios failed four. In `stores-killed` and `store-old-disk` the lab was wrong: it read an unreachable store as "not stored",
and so a pin released after its acknowledgement as missing. With that mended (1a6e96c) both pass on the same seeds. `overload-all` starves its
machine. `host-cut-off` saw late pins for a trace fired 0.3 s before the host came back. The lab times pins from a request's first trigger, which may have been
on that host, but this was not confirmed.
