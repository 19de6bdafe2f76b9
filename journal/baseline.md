# The baseline

The baseline is commit ed503f7, the first in which a flagged request became a complete, replicated trace through
real processes. Later commits are compared with it on `steady` and `storm`, whose traffic a test pins.

Its first figures, from one run each on a 32-core virtual machine that was also compiling:

| scenario | complete in 10 s | p99 wait | cores |
| --- | --- | --- | --- |
| `steady --hosts 200` | 2,200 of 2,200 | 238 ms | not recorded |
| `storm --hosts 200 --seconds 10` | 75,000 of 75,000 | 430 ms | coordinators 3.1, stores 1.6, agents 5.4 |

A trace cost 38 kB between nodes. That is 630 µs of collection CPU a trace, three times the target of 213.

## Against f3ed6db

The baseline and commit f3ed6db, alternately, three runs each on one machine. Each cell is before → after. Batching trades waiting for CPU.

| `backtrail-lab run` | `steady --hosts 200` | `storm --hosts 200 --seconds 10` | `walk --hosts 12 --seconds 5` |
| --- | --- | --- | --- |
| Complete in 10 s | 100% → 100% | 100% → 100% | 99.5% (98.8–99.5) → 100% |
| Wait p99, ms | 195 (178–198) → 323 (320–327) | 262 (261–267) → 404 (403–407) | 225 (211–246) → 331 (326–338) |
| Coordinator cores | 0.47 (0.46–0.47) → 0.39 (0.38–0.40) | 3.61 (3.40–3.86) → 1.54 (1.49–1.57) | 2.55 (2.50–2.57) → 1.18 (1.10–1.20) |
| Store cores | 0.71 (0.70–0.72) → 0.52 (0.50–0.54) | 1.42 (1.35–1.54) → 0.78 (0.76–0.79) | 1.42 (1.31–1.58) → 0.68 (0.66–0.68) |
| Agent cores | 2.22 (2.17–2.23) → 1.31 (1.30–1.31) | 5.91 (5.67–6.24) → 2.02 (1.97–2.05) | 2.40 (2.37–2.43) → 1.88 (1.76–1.93) |
| Between nodes, MB/s | 4.9 → 4.0 | 254 → 203 | 139 → 189 |

The baseline overflowed rings in every `walk`, and failed those runs.

The comparison shows what was traded. A storm's CPU fell to under half, and the
median wait rose from 40 to 120 ms when quiet, since agents rest between turns and packs leave by a timetable. With 10 s allowed and 2,000 hosts
to serve, CPU was the scarcer.
