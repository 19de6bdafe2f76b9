# Limits that nothing can know or undo

**Found by** a review of the manual's limits. In each, the data or the knowledge is gone, so what is owed is an honest answer. The parts that had a fix have files of their own.

| Limit | Why no fix is possible | The answer | In the manual |
| --- | --- | --- | --- |
| `stores abandon` loses the traces that only the abandoned disks held. | Two copies are acknowledged, and both are gone. | For one retention, an ID that the shard lacks reads `maybe_lost`, and [reads and searches say what may be lost](abandon-hid-its-loss.md). | [When writes stall](../../docs/store.md#when-writes-stall) |
| A cluster of one loses a damaged entry for good. | There is no second copy. | 503, also for IDs and revisions that the entry may have held, and `failed_repairs_total`. | [Recovery](../../docs/store.md#recovery) |
| Pending triggers and late work die with their pool. | They were only in that machine's memory. Anything else would ship every request. | `origin_lost` for reported triggers, a stretch under the ledger's `unknown` for the rest, and a gap in each trace that was watched. | [The agent](../../docs/agent.md#stopping-restarting-and-leaving), [the ledger](../../docs/api.md#ledger) |
| A trace takes nothing more past 4,096 revisions, 8 GiB or 8 million records. | Requests that share an ID never end, so any bound can be reached. | An `evicted` gap. | [Limits of one trace](../../docs/promises.md#limits-of-one-trace) |
| A killed stock SDK loses its last 5 s, and a plug-in without the folder its last 0.2 s. With no agent, rings and spools fill. | The spans never left the process, or found no room. | Such a host is `unverified` in every trace, and open visits are `running`. What rings and spools drop is counted. | [OpenTelemetry](../../docs/opentelemetry.md#the-spool), [Instrumenting](../../docs/instrumenting.md#limits-and-failures) |
| A host with no agent is in no verdict. | Its replies are those of an outside API, and nothing else tells of it. | `complete` speaks of the hosts that `GET /api/v1/fleet` lists. | [Where the promises stop](../../docs/promises.md#where-the-promises-stop) |
| Work that begins after the seal is not in revision 1, and after the watch in no revision. | A message may be delivered again at any time, and a revision never changes. | Each read has `as_of`, `watched_until` and `latest_revision`. | [Revisions](../../docs/promises.md#revisions) |
| Past the ledger's bounds, a refusal is counted without its ID. | Refusals have no bound, and memory has. | It stays counted, even if its trace is stored later, and [`unknown` says so](unknown-said-too-much.md). | [The store's limits](../../docs/store.md#limits), [the ledger](../../docs/api.md#ledger) |
| One gap stands for many hosts, and past 4 million traces a gap outlasts its host's return. | Naming each would grow every trace with the fleet's history. | The trace keeps a gap, and is not `complete`. | [Gaps](../../docs/promises.md#gaps), [Bounds](../../crates/coordinator/README.md#bounds) |
| A count or a search can be inexact, or run out of time. | An exact answer may have to read every trace. | `unconfirmed`, `short_by`, `truncated` and `searched_back_to`, and warnings for Jaeger. | [Search](../../docs/api.md#search), [Jaeger](../../docs/integrations.md#jaeger) |
| Writes stall when one store node is gone and another is killed. | The restarted node cannot show that its disk is current, and the other may hold the only copy of a trace. | Nothing is acknowledged. Stored traces are served, other IDs get 503, and `BacktrailShardStalled` pages. | [When writes stall](../../docs/store.md#when-writes-stall) |
| Forwarding can deliver a span twice. | A sender that dies cannot know whether its last request arrived, and OTLP has no way to ask. | It is sent again with the same IDs, and not lost. | [Delivery](../../docs/integrations.md#delivery) |
