# What notes overlooked

A review of [notes](../notes.md) found four ways to a false `complete`. Each was reproduced in a scripted test. The simulator had shown none.

## Fixed

**A goodbye overtook the last notes.** Notes wait up to 250 ms, and a goodbye did not send them. Late work of a trace that the host was never sent has no pin, so the host left at once and the trace kept its verdict.
The notes now go first, which gives a gap. A followed host also waits 1.5 s before it leaves, and until 10 s after it has lost a follower, so that a look can pin such work and its spans are stored, as they were without notes.

**A restart forgot that the host was followed.** An heir reads a goodbye's fingerprints only if the host says that it was. An agent that takes over a pool now says so for two watches, and so does one whose notes are recalled.

## Open

**A marked ID does not show that this root made it.** `Inbound::root`, a Go context with only a trace ID, or an application's own generator can begin a second root under an earlier request's ID. The trace is then dated by the second root.
The look-up skipped notes from over a second before that. It now reads all 10 s of the index, which is about four times the chains, and was not timed. An older request is still missed.

| option | why it is not built |
| --- | --- |
| A flag in Begin that says that the root made its ID | It changes the Rust SDK, each plug-in, the spool and the facts. It is the exact fix. |
| The ID holds its time | It changes three generators, and takes random bits from an ID that has 96. |
| A filter of older notes | It needs the replay that notes were designed to avoid. |

**An heir trusts a goodbye that it did not hear.** A sealer gives such a host a doubt, since it knows which rounds it narrowed. No seal records that, so an heir that did the same would doubt a minute of traces for every host
that left before a restart of the coordinators, notes or not. The roster could carry the goodbye's `was_followed`, which changes a stored type.
