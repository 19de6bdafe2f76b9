# Scanning OTLP instead of decoding it

An agent core should take 850,000 spans/s by OTLP and keep them: 1,180 ns a span for the socket, the intake, the
triggers and the pool together. A record in the pool is an OTLP span already, so the intake needs only its IDs, kind and
status, and to know that the rest is well formed.

| for each of 32,768 spans of 500 B, not in the nearer caches | ns, best and median of 41 rounds on a busy machine |
| --- | --- |
| copy it | 69, 81 |
| scan and copy it (`span::append`) | 179, 198 |
| decode it with prost, on mimalloc | 1,020, 1,260 |
| decode it and encode it again | 1,417, 1,710 |

Decoding alone would take the whole budget. It is also wrong for this job. prost refuses a whole batch for one byte that
is not UTF-8, and the generated JSON types refuse forms that real exporters send. With no decoded message, tonic has
little left to do, so gRPC is a five-byte prefix and a trailer on the same hyper server as HTTP.

## Why not only copy

Copying would save another 110 ns. But a resent span is recognised by its bytes, and exporters differ in the order of
fields, in writing defaults, and in JSON against protobuf. A malformed span that reached the store would also break
every later read of its trace. So each span is checked and put in one canonical form. Nearly all are canonical already,
and are copied in runs. The rest take a slow path driven by one schema table, which the JSON reader uses too.

The first scanner sent each attribute through the general field reader, and took 232 ns a span. Matching the bytes of a
plain attribute (`4a len 0a len key 12 len …`) took it to 124 ns (04ecfe7; another machine than the table's).

## What fuzzing found

`fuzz/targets/otlp_span.rs` demands that whatever prost reads from a span, it reads the same from what was kept. The
seeded test makes the same comparison on damaged copies of one span, and had passed. The fuzzer soon wrote a span with
two `status` fields. Protobuf merges them, so an explicit code of zero in the second clears the first one's error; but
the canonical form dropped that zero as a default. Fixed in 2a0b0ca, after which 3.5 million inputs passed.

It also showed the limit of the canonical form: a single-valued field that is sent twice is kept twice. Such a span reads
correctly, but is not recognised as a resend of the same span written once. No exporter that we tested writes one.
Merging would mean copying a message at each of up to 100 levels, so it was left.

## Where the time goes now

An agent core takes about 700,000 spans/s by gRPC (664,000 to 736,000 at 6cd3dad), so the figure is missed by 18%. An
earlier run, at 0d699d2, gave 787,000; the two were not on one machine. The scanner is no longer the place to look.

| part of the agent's thread, by gRPC at 0d699d2 | share |
| --- | --- |
| compressing blocks into the pool | 26% |
| the rest of the pool, the index and the triggers | 21% |
| the kernel | 18% |
| hyper, the allocator and generic code | 12% |
| the scanner | 11% |
| `memcpy` and `memcmp` | 11% |

Storing blocks uncompressed while the agent is flooded should meet the figure. It was not tried, because it gives up
history exactly when the pool holds least. With gzip an agent core took 376,000 spans/s at that commit.
