# Reads and packing passed their memory

A tester of the API found three cases.

| case | growth before | after |
| --- | --- | --- |
| One read of 6,000 spans from two scopes in turn, with a resource of 200 kB | 2,329 MiB | 22 MiB |
| 28 readers of a trace with six spans of 15 MiB | 1,379 MiB | 221 MiB |
| A coordinator that packs 8,000 spans whose resource has 15,000 attributes | 1,297 MiB | 13 MiB |

**A shared resource.** OTLP repeats the resource for each group, and a whole entry was written into one buffer. A piece now ends with the
group that takes it past 4 MiB. The packer appended the resource's term hashes for each group, and now does so once for each entry.
Confirming a match and building the term index walked it for each group too, and no longer do. Jaeger's format repeats a scope on each span, so a
group is also cut where that would pass 4 MiB (`a_group_is_cut_where_its_scope_on_each_span_would_pass_a_piece`).

**Large spans.** A reservation took every chunk to have 1 MiB. An entry's real size is in no directory, so the reader learns it by
loading. If it is too large, the reader drops it and those loaded ahead, waits for a larger reservation, and loads it again. Waiting
with the entries in hand would have kept the same growth. Blocks that compress well also passed for small ones, and stayed in the
request's cache; the cache now goes by the decompressed size.

**Cost.** Two readers of 15 MiB spans are served at a time, and 22 of the tester's 28 got a 503. An answer that has begun can be broken
when it meets such a span on a busy node.

**Tests.** `a_large_resource_that_many_groups_share_is_sent_in_bounded_pieces`, `readers_of_large_spans_hold_memory_for_their_real_size`
and `a_source_gives_its_terms_once_to_each_entry`.
