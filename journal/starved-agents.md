# An agent that is short of CPU

## The problem

`overload-all` flags every request: 30,000 a second on 40 hosts, with every node on 8 cores. At 2b9670e ten hosts overflowed their
rings, pins took up to 3.1 s and 473 traces named a live host as `unreachable`.

The first guess was that agents wasted their time on triggers that were then shed. It was wrong: a shed trigger was already refused
before any pin. The scheduler's counters showed that every busy thread was runnable all the time and ran for 15% to 40% of it. So
what mattered was the order of an agent's work, and how long it held things.

## What changed

| finding | change |
| --- | --- |
| Decoding was 18% of the agents' time. A pin decompressed its piece to learn the crumbs, and sending it decompressed it again. | A pin takes only the index. Crumbs are read for an offer, or for a piece that cannot go whole (e367351). |
| A turn answered every ask that had piled up before it drained a ring or read a frame again. | Links are served in slices. Answers to roll calls and pings wait in one queue behind the pieces that they vouch for (e367351). |
| A drain copied all of a ring and freed it only at the end, so a slow agent needed room for its backlog and for all that came meanwhile. | One snapshot of the cursors is read in slices of 128 KiB, each its own transaction (c38eb29). |
| The indexes grew by copying, into fresh pages, just as the flood began. | They are kept in pages (101adb9). |

A slice could instead take whatever is newest. A writer that outruns the agent would then keep it draining for ever, and an End could
come before records that another thread wrote earlier. With one snapshot, triggers and counts of drops come in the last slice, after all
the records that they may concern.

## Results

All on 8 cores that other work shared, so the rates are rough.

| commit | rings overflowed | slowest pin, s | `unreachable` gaps | stored/s in the flood |
| --- | --- | --- | --- | --- |
| 2b9670e | 10 | 3.1 | 473 | not reported |
| The first two changes (64ff5fb), two runs | 8, 17 | 3.0 in the first | 262 in the first | 13,998, 10,319 |
| All four, and coordinators that shed on delay (3bd2dd3), three runs | 0 | at most 1.5, 1.6, 1.4 | 0 | 22,903, 19,706, 18,313 |

The agent's order of work was not enough while coordinators admitted 30,000 traces in one gulp. The last two changes and the new
admission were not measured apart. Two of the last three runs still failed the scenario, by storing 80% of their best rate where it asks
for 90%.

On a machine with nothing else, a44f35a passed one run of three, storing 14,641 traces/s. Another stored 16,058 and missed only that rate. The first
run on that machine stored 6,672, had one pin missing at 2.4 s and overflowed one ring. Its agents used the most CPU for the least work, which points to
[untouched memory](first-touch-memory.md), but that was not confirmed. So the scenario is much better and not yet sound.

Letting an agent refuse its own triggers when it is behind was not built. In this flood five hosts fire nearly all of them, and they are
not the only ones that fall behind. Only a coordinator sees both.

## A giant piece

An agent rested 40 to 100 ms between turns unless its last one had been large, or an allowance had run out within 200 ms. In a storm,
other links' frames make small turns, and a round trip can take longer than that. It now stays awake for two seconds after sending part of
a piece that has over 1 MiB left. With 40 hosts at a storm's rate, eight coordinators and their wider first window (101adb9), a million spans
on one host took 2.4 s in one run. Loopback has no slow round trips, so that run does not show how much the change gave.

## The ring that overflowed in `wide`

With 2,000 hosts beside 16,500 traces/s, one ring overflowed. The guesses were a burst of wide requests and a long turn. It was neither, as far as can be told: that
run was not kept. At that size the lab gives most rings 2 MiB, a sixteenth of the default, and a visit's spans and their size both have heavy tails. Of 225 million
generated visits, 41 were over 1 MiB and 8 over 2 MiB, and the run has 4 million. Such a visit is recorded within 20 ms, between two drains.

`storm --hosts 2000 --rps 10 --seconds 6 --seed 23967` has a visit of 86 spans of 32 kB on host 126, and overflowed that ring with the agents all but idle. The
lab now makes each ring twice its largest visit (ffc1e1d), and the same run passes. Draining sooner would not do: a ring of 2 MiB lasts 13 ms at that rate.

A default ring did overflow once, under a giant's 100 MB/s with seven runnable threads for each core. It lasts 300 ms at that rate, and the loss was counted.
