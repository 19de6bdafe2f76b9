# A storm's agents, and a hot host's

## The problem

Agents are the largest cost of a storm. The aim was 0.55 of 0.7.0's CPU, and [ruling out the search for secrets](agents-cpu.md) had reached 0.82.
At full size, the five hosts with ten times the usual traffic also answered roll calls late, and their cost was mostly the recording of unflagged requests.

**The storm now takes 0.65 of 0.7.0's CPU, so the aim is missed.**

## Method

The machine's load was 100 to 200. So two or three builds were the agents of one storm of 24 hosts at 3,000 traces/s, which is the real storm's rate for a host. Host *n* ran build *n* modulo their number,
and the builds took each group of hosts in turn. A ratio is the geometric mean over those turns, and a gain under 2% is not shown. The hot hosts were `storm-unthinned --hosts 6 --rps 12000`.

## Against the floor

These are µs for a trace, from the shares of one profile before and one after. The floors are estimates, at 100 ns a cache miss.

| Stage | Before | After | Floor |
| --- | --- | --- | --- |
| Reading a piece from the pool, and checking it for secrets | 55 | 26 | 10 |
| Its facts, digest and frame | 85 | 77 | 17 |
| Draining rings, with their triggers | 82 | 81 | 15 |
| Pins, offers, roll calls, the journal, sockets and waking | 82 | 76 | 25 |
| The lab's questions about pins | 16 | 16 | |

## Each change by itself

| Change | Storm | Hot host |
| --- | --- | --- |
| 1. A small piece is copied on trust in one pass, and begun again if a record may have a secret. A source is judged once. A template with no slot to search checks its values by one word. Facts and groups copy less. | 0.86 | |
| 2. A batch's watches are looked up together, and only the few candidates again. An eviction unfolds only the segments that it carries. Other traces' records are skipped by their headers. | 1.00 | 0.92 |
| 3. One codegen unit for each of seven crates. Only the agent's and the wire's were kept, and those were not timed apart. | 0.97 | |

The parts of a row were not timed apart. In profiles, nearly all of row 1 is the check for secrets. In row 2 the watches fell from 6.6% of a hot host to 1.3%, and carrying from 9.7% to 4.7%.

Before row 1 a span's template was read from memory three times over: its entry, its slots and its name. The samples lay on those loads, so templates evidently leave the cache between turns.

## On a quiet machine

`backtrail-lab run storm --seconds 25 --coordinators 3 --stores 6 --hosts 200 --rps 25000`, in turn, on 32 cores.

| Run | 0.7.0's agents, cores | Now | Ratio | Seconds for which the virtual CPUs waited for their host |
| --- | --- | --- | --- | --- |
| 1 | 13.64 | 7.93 | 0.58 | 48 and 14 |
| 2 | 13.53 | 6.72 | 0.50 | 119 and 2 |
| 3 | 9.99 | 6.46 | **0.65** | 14 and 4 |

The medians give 0.50, but 0.7.0's first two runs were disturbed and failed their gates. Only the third pair counts. All three new runs passed.

## What failed, or was not kept

| Try | Result |
| --- | --- |
| A beat of 100 ms at 200 hosts, in place of 50 | 6.28 cores against 6.46 in one run, and the slowest pin took 610 ms against 355. |
| A rest of 100 ms after every turn of a storm | 0.99, though the crowded machine had probably brought that rest on already. |
| The coordinator's caches of free blocks | 0.98, for memory that an agent would keep. |
| Huge pages for the heap; and for the pool | 1.03; 1.01, in single runs. [They had failed before](one-wake-up-a-beat.md#what-failed). |

**Wrong guess.** A tenth of the rate still cost 0.26 cores against 0.90, so we expected half as many turns to save an eighth. They saved 3%.

## What is left

No line has over 2.3% of the storm's profile. These were not built:

- The digest of a whole visit with no failure could skip the general reduction. The digest is a tenth of the agent.
- A piece could be encoded as soon as it is read, which would spare its buffer and its message. That is about 3%.
- One long span or new template has its whole frame compressed, which is 3%. Compressing less would make links fatter.
- A hot host spends 13% on folding, 8% on its table of visits, and 5% on unfolding a segment for each piece.
