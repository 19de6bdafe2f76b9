# Spans as templates and values, on the host

## The problem

At 9,000 visits/s an agent took about 4% of a core, and the host 478 MiB for a minute of history. A profile gave half of the time
to [squeeze](squeeze.md), and the same spans were then encoded again for the link and for the pack. The aims were 0.45 of the CPU, 360 MiB,
and one form of a span from the host to the disk.

The memory was reached, nearly. **The CPU was not**, until [the SDK wrote the values itself](values-from-the-sdk.md).

## The roofline

A visit is 3.33 spans of 500 B and four small records, about 2,000 B in the ring. Each span has 48 B of hex IDs once they are packed, and about 15 B of
numbers and times. With the trace's ID, the visit's, and five crumbs, a visit holds about 300 B that cannot be foreseen. That is 155 MiB for a minute.

The ring, the indexes, the watches, the journal and the evicted set take about 150 MiB whatever the codec. So 360 MiB leaves 410 B for a visit.
Eight records' headers are 235 B by themselves, which meant from the start that templates alone would not do.

0.45 of the CPU is about 1,950 ns a visit. In the old profile, everything other than compression already took 2,000.

## The format

A template lists a span's fields, each with its key and a constant start. The values hold the IDs, the times and each field's rest.

**A template holds only bytes that each of its spans has.** The lab cuts one statement at any length, so a template with the longest text, of
which a span takes a part, would have needed one template for a statement where we need about 25. It would also have sent text of unflagged
requests off the host, and hosts would not have agreed on it. With the rule, redaction needs no knowledge of templates either.

Bytes and nanoseconds for a span, from `cargo bench -p backtrail-agent --bench codec` at 9b80f7d, which still had a row for squeeze. Every column includes the record's header.
Each codec learns from half of a corpus and is measured on the other half, in units of 4 KiB. The real spans are from the stock instrumentations of Flask, FastAPI,
SQLAlchemy, requests and Express (`real/capture.py`), with UUIDs, statements that have their arguments written in, and stack traces. Sizes are exact.
Times are the best of seven rounds on a machine with four runnable threads for each core, and moved by half between runs.

| corpus | OTLP | zstd 1, trained | squeeze | templates | templates, folded |
| --- | --- | --- | --- | --- | --- |
| Lab, 500 B each | 511 | 114, 1,682 ns | 126, 334 ns | 117, 291 ns | **94**, 352 ns |
| Lab, sizes vary | 504 | 129, 1,743 | 142, 389 | 137, 332 | **114**, 366 |
| Express | 261 | **43**, 279 | 88, 158 | 83, 107 | 44, 130 |
| FastAPI | 458 | 48, 373 | 87, 217 | 78, 199 | **46**, 214 |
| Flask | 502 | 51, 406 | 91, 229 | 80, 207 | **48**, 223 |
| Never repeats: random letters | 556 | **315**, 1,967 | 416, 326 | 416, 155 | 395, 387 |
| Never repeats: words | 550 | **141**, 2,020 | 218, 1,023 | 410, 304 | 195, 772 |
| Never repeats: words and keys | 603 | **179**, 1,673 | 416, 977 | 603, 163 | 297, 1,005 |

Real spans take half of what squeeze gave, and about what zstd gives with a dictionary trained for the service. Spans that never repeat take
fewer bytes than under squeeze. They take about its time: a fifth more for random letters, which LZ4 tries in vain.

## Learning

For each layout and name, a field starts as constant and can only move down a list: a few whole values, a few starts, a few families, one common start. It moves when
its shape has asked for 256 new templates. That bounds the templates that any field can cause.

The first list had no families, and looked right on the lab's spans and on web spans. With SQLAlchemy it gave **245 and 292 B** of values a span, where squeeze gave 87 and 91 in all.
One field mixed three fixed statements with one that had a UUID well before its end. That one pushed the field to the bottom of the list, and the three lost their templates with it.
Keeping what each family of values begins with gave 44 and 46 B. The first capture had hidden this, because the installed SQLAlchemy was too new for its instrumentation.

## The pool

| step | bytes a visit | how it was measured |
| --- | --- | --- |
| Templates, with folded headers, names and times | 427 | 205 MiB of cold ring held 56.1 s |
| And span IDs that the SDK derived from the visit's, in a byte | 410 | 212 MiB held 60.3 s |

The default pool went from 432 to 280 MiB. The watches keep their 35 MiB, since they must hold a storm. The journal went from 32 to 20 MiB, which
costs pins: about 56,000 in place of 90,000. The whole was **364 MiB** in that run, with 52 of heap, so 4 over the aim. Packing crumbs' base64 would save
another 8 MiB, and 6 bytes for a watch 9.

A template is retired when no block that was open at its last use is left. That needs no count of references and no search of the pins. The
price is that one long pin delays every retirement, and new kinds of span then stay OTLP until it ends.

## CPU: what failed

**The wrong guess was that templates are much cheaper than squeeze.** Both walk every field of the protobuf, and the walk is the cost.

| matcher | share of the agent's time | agent, ns a visit, beside the old pool's 4,355 |
| --- | --- | --- |
| Scan into fields, then compare with the template (be32ccf) | not run in an agent; 246 ns a span where squeeze took 242 | |
| Match a compiled pattern, and scan only on a miss (80ff740) | 32% | 4,355 |
| The same with a cursor, vector comparisons and no jump tables (1466bb6) | 37% | 4,193 |

The last profile is flat: the matcher 42% with its hash and comparison, copying from the ring 14%, parsing and the index 16%, folding 9% and the kernel 8%. Even a free matcher leaves over half.

**Waking half as often gained more than the codec.** Each drain starts with cold caches. Three runs of each, all nine side by side on a machine with five runnable threads for each core:

| | ns a visit | against the old pool |
| --- | --- | --- |
| The old pool, drained every 15 ms | 3,700 (3,610–4,285) | |
| Templates, every 15 ms | 3,492 (3,280–3,645) | 0.94 |
| **Templates, every 30 ms (kept)** | 2,772 (2,536–2,892) | 0.75 |

One run at 45 ms was no better than one at 30 (3,096 and 2,831). The price is a drain of about 0.75 ms at that rate in place of 0.5, for which a request on the agent's core waits.

**Having the SDK write values was left for [later](values-from-the-sdk.md).** The matcher takes 100 to 300 ns a span, and the SDK records a whole span in about 100, so running it on the request thread would at least double a visit.
A writer that checks each attribute against a template as it is set might not, but it needs templates that an application and an agent both hold across each other's restarts.
It is the only design that we know of that could reach the aim, since it removes both the matcher and two thirds of the copy.

## Against 0.3.0

Three alternating runs on a quiet machine of 32 cores, with drains two or three times further apart on the new side. The runs were short, so they say nothing of the p99.

| | 0.3.0 | templates |
| --- | --- | --- |
| A visit on the request thread, ns | 346 (343–478) | 362 (350–487) |
| CPU added to an HTTP visit on four cores, µs: service; agent | 11.1 (6.2–11.3); 6.8 (6.4–6.8) | 11.0 (10.0–12.2); 6.7 (6.3–7.5) |
| The same on one core | 7.3 (6.9–9.0); 8.3 (7.8–11.0) | 7.8 (7.4–14.8); 8.5 (8.2–8.9) |
| OTLP intake over gRPC, spans/s a core | The benchmark was stopped before it ended | 892,000 (870,000–1,215,000) |

So an HTTP visit costs what it did, and longer intervals between drains did not help it. Promise 5 is still not shown on hosts of one core.
