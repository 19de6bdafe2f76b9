# Room on the busiest host

## The problem

Three bounds of the pool were too small for the busiest host of a fleet.

- **Pins.** The busiest of 200 hosts is in over a quarter of all traces, and each pin lasts 6 s. At 50,000 traces/s that is about 87,000 pins. The lab's pools have 163 MiB there, and held 99,000 without triggers,
  so that host asked for its pins back and refused triggers as `pin_space`.
- **History.** At [full size](full-size-runs.md) the median pool kept 53 s, and the busiest 19.
- **The memory of evicted traces.** At three times the usual traffic it lasted about 40 s, and later revisions named those hosts in 12,709 needless gaps. By arithmetic their memory of stored traces lasted 28 s of a storm.

## Pins

A storm's pins depend on the fleet's rate and not on the pool's size, so the journal's share was the wrong rule.

| option | pins in 163 MiB | verdict |
| --- | --- | --- |
| As it was | 99,000 | |
| **The whole journal of 40 MiB from a pool of 160 MiB on** | 218,000 | Chosen. Such a pool loses a sixth of its history. |
| **And another host's trigger at fixed widths: 56 bytes for 72** | 280,000 | Chosen. Its fields are random bits, which varints only lengthen. |
| And a table of the triggers' hosts and epochs | 460,000 | Not built. It adds a cold look-up to each pin and release. |
| Slots that are written in place, with no second half | About twice as many | Not built. A pin's triggers must commit with the ledger, and one transaction can change every pin. |

These counts are by arithmetic. A test holds 160,000 pins, a quarter of them with triggers, and asks for none back. The storm of 75,000 traces/s on 200 hosts needs about 130,000. That storm has not been run with this change.

A pin takes 496 bytes of heap, now that its links, its bookmark and its sets are made only when needed. A second, smaller form for pins that only wait would save most of that, but every reader of a pin would have to know both.

**Passes over all pins.** The table now lists the pins that have an offer or a trigger. Each status and each change of weight passes only those; the statuses' pass had been 1.4% of a storm's agents.
Two full passes remain. A snapshot of the journal is paid for by the changes that come before it. A link that opens, closes or falls silent has every pin reviewed.

## History

| | before | now |
| --- | --- | --- |
| The default pool, MiB | 300 | 360 |
| The cold ring, MiB; the median history, by proportion | 212; 53 s | 252; 63 s |
| Evicted traces | 1.05 million | 2.05 million |
| Stored traces | 0.3 million | 1.05 million |
| Hot slots, MiB | 2 | 8 |

The hot slots held a third of a second, and at full size unfolding was 6 to 7% of the agents' CPU. With 8 MiB it was under 0.3% there. On one machine walks are quicker, and the larger slots cost 1 and 5% more in two runs.
That full-size run does not show agents to be cheaper: they took 95 cores in the storm against 99, and 78 against 68 when they only recorded. It was on other machines, and its agents also counted requests, which was 3% of their profile.

In one run of the `cost` benchmark with 5% flagged, the default pool kept 73 s at 9,000 visits/s, and the host gave 468 MiB in all.

## A host with ten times the traffic

No codec can keep its minute in the default pool. A visit has [about 300 bytes that cannot be foreseen](templates.md#the-roofline), so 90,000 a second need 1.6 GB.
A pool that grew by itself would take that memory from the application just when traffic peaks, and one that kept only some requests would lose flagged ones. Such a host needs a larger `--pool-size`.
