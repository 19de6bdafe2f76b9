# A pack crosses between zones twice

## The problem

Bytes between zones are a user's largest bill. At 2,000 hosts a trace sent about 26 kB across three zones, which at $0.02 a GB and 16,500 traces/s is about $22,000 a month (computed).
So 1 kB a trace costs more than all of the coordinators' cores.

Packs were half of those bytes. Each must reach two other zones, but two packs in three crossed a third time: a coordinator sent the pack to a leader in another zone, and that leader sent it back to the follower beside the coordinator.

## The options

Only the last was built. The others' figures are computed, for a pack of 5 kB a trace.

| Design | Saves across zones | Why not |
| --- | --- | --- |
| Write the pack as a [body](a-slow-store-node.md) to a shard that is led from the coordinator's zone | 0.6 kB | It saves 3.3 kB, but the head has the search filters, and those 1 kB then cross 2.7 times more. Every read would need two shards. |
| The coordinator sends a second copy to its zone's follower | 3.3 kB | The coordinator's link carries 3.3 kB more, and that link is what binds after a zone's loss. |
| Agents offer a trace to a coordinator in the zone of its shard's leader | 3.3 kB | Leaders move, and zones have unequal coordinators. Admission would depend on the store's balancer. |
| **The pack goes through the follower in the coordinator's zone, which keeps it** | **3.3 kB** | |

## What was built

The follower is the coordinator's *gateway*. It keeps the pack under a random token, and passes both to the leader. The leader's append to that follower has the token in place of the bytes.
A pack still makes three trips, so no link carries more. Logs, elections and reads do not change.

**A token can stand only for the bytes that the leader took.** The leader holds the buffer that it was passed, and names the token only for an entry with that very buffer, to that very follower, once.
We rejected the pack's own checksum as a key, since it covers only the directory. A follower that has forgotten a pack says so before it touches its log, and is sent the append whole.

**The gateway only saves bytes.** A pack gets one try through it, and then goes straight to the leader as before. The coordinator ends that try if the gateway is found slow, is late where the leader is not, or loses sight of the leader.
The gateway ends it if its own path to the leader holds a pack for 0.7 s. A commit that is merely slow ends nothing, since a second copy would add to an overload.

The existing relay was not reused. It gives up after 2 s, and shares its turns with appends, which a passed pack's answer waits for.

## What it costs

A follower that stalls used to delay no write. It now delays the packs that it has at that moment, until the coordinator gives up on it. That takes 0.6 s if it is silent, and about 2 s if only its packs are stuck.

## Measurements

`backtrail-lab run storm --seconds 25 --coordinators 3 --stores 6 --hosts 200 --rps 25000 -- --zones 3`, on a quiet machine of 32 cores, three alternating runs of each build. The new build also has [larger blocks](the-coordinators-floor.md).
Every trace was `complete` in 10 s, and the lab read a sample back. The machine stalled in the first pair, and there the old build had seven untrue gaps.

| For a trace | Before | After |
| --- | --- | --- |
| Across zones, in all, B | 19,516; 19,651; 19,588 | **15,778; 15,961; 15,970** |
| From coordinators to the store | 3,404; 3,381; 3,367 | 25; 21; 18 |
| Between store nodes, which only the larger blocks changed | 10,400; 10,361; 10,312 | 10,024; 10,037; 10,047 |
| Store nodes, cores | 3.80; 1.90; 1.66 | 3.25; 1.75; 1.72 |
| Store nodes, MiB in all | 3,647; 3,736; 3,738 | 4,722; 4,714; 4,885 |
| Stored after, p99, ms | 6,442; 6,268; 6,272 | 6,347; 6,268; 6,266 |

The memory is not the gateway's: one build took 1,713 MiB on three nodes with three zones, and 1,670 with one. That leaves the larger blocks, but we did not find where.

The gateway saves 3.3 kB and the blocks 0.3. At 2,000 hosts the same saving takes 26 kB to about 22, before any change to roll calls (computed).

With three zones and 24 hosts, on a crowded machine, one run each passed `store-slow-at-peak` for bandwidth, CPU and loss, and `store-killed` with TLS. `fleet-zone-lost` passed twice, with as many traces whole as before.
`pressure-zone` with capped links passed, but its slowest trace took 8.6 s against 7.5 before. The machine starved both builds' `pressure-twice`, so that says nothing.
