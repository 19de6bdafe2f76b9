# An outsider's trail silenced its failure and earned host IDs

**Found by** a review of the manual's limits, and shown by a tester of the clients.

**How it showed.** A failed request that carried a made-up `bt` member fired nothing, and its reply named the host.

**Cause.** Any well-formed trail made a visit an inner one. Only Rust had a switch, and it was off.

**Fix.** A trail ends in 48 bits of SHA-256 over a key and the trace ID. The key comes from the cluster's, and the agent leaves it beside
the rings, so a process has it from its first request. The signature is shorter than a crumb, so earlier readers pass over it. A trail with
no signature is still recorded, since its sender may be an older SDK or have no key yet, but its visit is an entry and gets no trail back.
SHA-256 was chosen because Python and Node both have it built in.

**Tests.** The `signed` vectors, in all three languages, and `an_outsiders_trail_neither_silences_a_failure_nor_earns_a_reply_trail` in
`crates/sdk/tests/layers.rs`. Earlier tests that wrote an inner request's trail by hand now sign it.

**Cost.** One hash for each Rust visit that has a trail or makes a call, and one for each trail and call in the plug-ins. Until all callers
are upgraded, their callees fire for inner failures too. With the default cluster key of 0 the signature keeps nobody out.
