# Beside its peers

These figures are of 0.7.0, and chose much of the next release's work. Each is one run on four cores of a busy machine, so bytes are the surest and wall time the least sure.

Every system got the same 100,000 generated traces over OTLP, each with 40 spans of 508 bytes on 12 hosts. Backtrail had three store nodes, and the others were single processes with one copy. ClickHouse was given ready-made rows.

| Storing every trace | Backtrail 0.7.0 | Tempo 3.0.3 | VictoriaTraces 0.11.1 | ClickHouse 26.12, Bloom indexes |
| --- | --- | --- | --- | --- |
| CPU for a trace, µs | 1,770 | 4,010 | 1,410 | 1,090 |
| Disk for one copy, bytes | 6,000 | 5,020 | 4,370 | 2,550 |
| Read by ID, ms | 7 | 141 | 21 | 75 |
| Find a rare value, ms | 20 | 331 | 71 | 20 |
| A comparison with no match, ms | 11,400 | 1,240 | 11 | 443 |

| Keeping 1%, for each request | The Collector's tail sampler 0.155 | Backtrail, errors only | Backtrail, defaults |
| --- | --- | --- | --- |
| Kept | 1% | 1% | 11.6% |
| CPU, µs | 1,040 | 286 | 834 |
| Bytes between machines | 20,500, or 3,050 with gzip | 500 | 3,980 |

| Where 0.7.0 lost | What followed |
| --- | --- |
| Stock SDKs flagged ten times too much. | [Dismissal](dismissing-stock-triggers.md) |
| Any filter but equality was slow, and Grafana could only look up an ID. | [Quick filters](quick-filters.md) and [TraceQL](traceql.md) |
| Three copies took 18 kB of disk for a trace. | [A bucket](moving-to-a-bucket.md) |
