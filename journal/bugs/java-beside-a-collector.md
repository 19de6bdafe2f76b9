# Java beside a Collector kept an old key, had no crumb, and fell silent

**Found by** a tester of the clients, who followed the steps for moving from a Collector.

| What showed | Cause | Fix |
| --- | --- | --- |
| After a revocation, 10 of 10 healthy requests were stored as errors | the key was read again only after a 401 | the key is read from the folder whenever no agent has answered |
| 0 of 10 young requests fired when their entry's machine died | only the endpoint gave the crumb | so is the crumb |
| `clear-service` cleared a running unfit service, and later traces were falsely `complete` | `unfit` was repeated only after an introduction | it is repeated once a second without one too |
| Without the folder, 10 of 10 whole traces were `partial` | the plug-in sent trails, though its records reached no agent | it passes its caller's trail on, as a stock SDK does |

The link had used a known crumb to mean that the endpoint is an agent, which also stops the stock exporter. Its state now says what the endpoint is, so a crumb from the folder leaves the Collector its spans.

**Cost.** Such a process reads two small files five times a second.

**Tests.** `LinkTest`.
