# Wide requests took any amount of a coordinator's memory

**Found by** a tester of the limits.

**How it showed.** Six requests of 400,000 calls took a coordinator with `--memory 256MiB` to 2,259 MiB. With as many spans in six calls it took 95 MiB.

**Cause.** The limits counted only span bytes, which leave in chunks. A trace's facts stay until its seal and counted in no limit, so all the giants were pulled at once.

**Fix.** A trace that needs grants reserves 400 bytes for each fact that it will have, judged by the density of what has come. Grants go to the first traces whose reservations fit into `--memory`, over all parts, and always to the very first (`admission/wide.rs`). The order is worked out afresh in each turn, since an estimate grows as further hosts answer. A share for each part would not do: one giant can exceed it, so every part would still take one.

**Cost.** A wide request's first grant comes one turn later, and giants that do not fit together are stored one after another. One request can still exceed the memory by itself, up to the limit of 8 million facts.

**Test.** `wide_requests_get_their_grants_one_by_one_if_their_facts_would_not_fit_together`.
