# What notes overlooked

A review of [notes](../notes.md) found four ways to a false `complete`. Each was reproduced in a scripted test. The simulator had shown none.

**A goodbye overtook the last notes.** Notes wait up to 250 ms, and a goodbye did not send them. Late work of a trace that the host was never sent has no pin, so the host left at once and the trace kept its verdict.
The notes now go first, which gives a gap. A followed host also waits 1.5 s before it leaves, and until 10 s after it has lost a follower, so that a look can pin such work and its spans are stored, as they were without notes.

**A restart forgot that the host was followed.** An heir reads a goodbye's fingerprints only if the host says that it was. An agent that takes over a pool now says so for two watches, and so does one whose notes are recalled.

**A marked ID did not show that this root made it.** `Inbound::root`, a Go context with only a trace ID, or an application's own generator can begin a second root under an earlier request's ID. The second root then dated the trace,
and a first request from over 10 s before was not looked for. A root that has just made its ID now takes its visit ID from the trace ID's last 47 bits, and only such a root dates a trace. Any other trace goes to every host, as do those of 0.5.0's SDKs.

| option | verdict |
| --- | --- |
| **The visit ID repeats a part of the trace ID** | Kept. No format changes, each SDK needs a few lines, and a random visit ID passes for it once in 2^47. |
| A flag in Begin | As exact, but it changes the stamp, the spool and the facts too. That cost had put the fix off. |
| The ID holds its time | It changes three generators, and takes random bits from an ID that has 96. |
| A filter of older notes | It needs the replay that notes were designed to avoid. |

**An heir trusted a goodbye that it did not hear.** A sealer gives such a host a doubt, since it knows which rounds it narrowed. An heir that always did so would doubt a minute of traces for every host that left before a restart of the
coordinators, notes or not. So a bit of the seal's round now says that its sealer took notes, and the heir doubts only those seals.
The first idea was to put the goodbye's `was_followed` in the roster. But any agent that has just restarted says that, so fleets without notes would have had needless gaps.

The test for that showed a fifth way, for the sealer as well: the host was back with a new pool before the coordinator read the roster, which called the last pool's end orderly. Both now give the doubt.
