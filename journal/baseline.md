# The baseline

The tag `baseline` is commit ed503f7, the first in which a flagged request became a complete, replicated trace through
real processes. Later commits are compared with it on `steady` and `storm`, whose traffic a test pins.

Its first figures, from one run each on a 32-core virtual machine that was also compiling:

| scenario | complete in 10 s | p99 wait | cores |
| --- | --- | --- | --- |
| `steady --hosts 200` | 2,200 of 2,200 | 238 ms | not recorded |
| `storm --hosts 200 --seconds 10` | 75,000 of 75,000 | 430 ms | coordinators 3.1, stores 1.6, agents 5.4 |

A trace cost 38 kB between nodes. That is 630 µs of collection CPU a trace, three times the target of 213.

[The comparison with a later commit](../docs/performance.md#against-the-baseline) shows what was traded. A storm's CPU fell to under half, and the
median wait rose from 40 to 120 ms when quiet, since agents rest between turns and packs leave by a timetable. With 10 s allowed and 2,000 hosts
to serve, CPU was the scarcer.
