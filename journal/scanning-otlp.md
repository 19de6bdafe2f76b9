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

## From 700,000 to 900,000

At 6cd3dad an agent core took about 700,000 spans/s by gRPC. The profile was flat: compressing 26%, the rest of the pool, the index and the
triggers 21%, the kernel 18%, hyper and the allocator 12%, the scanner 11% and copies 11%. Storing blocks uncompressed in a flood would have met
the figure, and was not tried, because it gives up history just when the pool holds least. So each part was cut a little.

| share before, on a busy machine | cause | change |
| --- | --- | --- |
| 25% | The encoder | [A second pass](squeeze.md) (8250dfe) |
| 12% | The scanner sent a span's first seven fields through one general loop | A straight path with a test for each; 7% after (64ff5fb) |
| 5% | Waking other processes: with an exporter about, the agent never rested, and sent offers after every batch | Rests hold, without stopping the thread; under 2% after (e367351) |
| 6% | The judge scanned all of a span, built two strings and searched three B-trees | It stops at the times, and uses hash maps (64ff5fb, 101adb9, 37c671d) |
| 3% | Two cache misses for each new trace, to see whether it is watched | They are fetched for a batch at a time (64ff5fb) |
| 2% | Blocks had left the cache when they were compressed | A flood uses one hot slot again and again (64ff5fb) |
| 2% | The sieve | [Only where it pays](roll-call-probing.md) (64ff5fb) |

| on a quiet machine, thousands of spans/s a core: median (range) of three runs | gRPC | HTTP |
| --- | --- | --- |
| 2b9670e, rounds of 2 s | 739 (602–772) | 801 (724–920) |
| 7e4d05a, in turn with that | 789 (718–983) | 1,098 (796–1,100) |
| a44f35a, rounds of 3 s, on another such machine | 893 (858–1,096) | 1,158 (869–1,195) |
| Rotel 0.0.1a15 in turn with that, discarding the spans | 247 (239–274) | 294 (264–306) |

The second row gained little by gRPC, which is measured first, while the pool and its indexes still grow. The indexes grew by an eighth at a time, each time into
fresh pages, so they are now kept in pages (101adb9), and their buckets have huge pages (37c671d). Those two were not measured alone. In
alternating rounds on a busy machine, 101adb9 took 1,377,000 by gRPC and 2b9670e 1,047,000. Batches of 64 KiB in place of 128 showed no gain above the noise.

What is left, at 101adb9: compressing 26%, the kernel 19%, copies 10% and the scanner 7%. Scanning hyper's buffers in place would save one copy, but a
small frame would then hold a large buffer outside the budget for bodies. With gzip an agent core took 376,000 spans/s at 0d699d2.
