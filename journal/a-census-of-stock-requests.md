# A census of stock requests, and witnesses that restart

**Problem.** [Dismissal](dismissing-stock-triggers.md) may lose no failed request that 0.7.0 stores, and the fleet's rates must count each request once. Three known issues broke that.
A black-box script showed each on real processes, with OTLP from three or four hosts. Each cell is one run.

| Case | 0.7.0 | Before | Now |
| --- | --- | --- | --- |
| 32 requests fail at an entry with an outside parent. Every agent and coordinator is killed 2 s later, and all but the entry's host restart. | 32 stored | 0 | 32 |
| An entry has 300 requests a second from outside. A busy gateway calls it once, and 10 s later dies in five such calls, above an inner error. | 5 stored | 0 | 5 |
| One request from outside meets an inner operation that has 300 calls a second. | Counted, as is every inner call | Missing, and the point is `complete` | That interval has it in `unattributed`, and is not `complete` |

## Witnesses

By then 0.7.0 had a journaled pin on each host of the trace. It had also named the trigger to the ledger, which stores nothing by itself.

| Option | Why, or why not |
| --- | --- |
| The coordinator tells the store of each held trigger | Not built. It costs a replicated write for a quarter of all requests, and another for each dismissal. |
| A witness pins each listed trace | Not built. It must search its pool for every list, and a quarter of all requests would take pins. |
| **A witness keeps its open lists in its journal** | Chosen. A list is copied as it came, and settling it takes a few bytes. |

Two more holes were of the same kind. A host whose link came up after a list was sent never had it, so the greeting now has every open list.
And an agent that had been away for 30 s would have fired for all its lists before it reached any coordinator, so it waits 2 s after its start.

A trace with no other host is lost on both releases. With the host and all coordinators killed 2 s or 5 s after the export, each stored 0 of 16, and after 6.5 s each stored 16.
0.7.0's ledger then has them as `pending` for good, and this one has no count. A trigger that needs the last look is held until 7 s, so it can be lost for about a second longer than on 0.7.0 (not run).

## Rare callers

The other two issues have one cause: probes are a sample, and the host trusts what they show for every request.

| Option | Why, or why not |
| --- | --- |
| Probe every request of a trusted entry | Not built. A probe is put to every host, which is 8 kB at 2,000 hosts (computed), and each of the trace's hosts reads its spans. |
| Probe once for each caller's address | Not built. A mesh gives all callers one address, and many spans have none. |
| Join every call's ID with every request's parent at a coordinator | Not built. It is exact, also in a browser's trace. But any span can be a remote parent, so it costs bytes for each span, and plug-ins must take part. It is the way to end the row that is left. |
| **Count each trace's entries** | Chosen. It costs 5 bytes for each stock visit, whatever the fleet's size. |

A trace enters the fleet once. So hosts list each stock request as an entry or a call, and a trace with two entries or none contradicts some host's belief. The census only chooses what is looked into, and a look still decides.

- **Harmless causes must not hide a true one.** A service that is called from both sides gives most traces two entries. So the coordinator looks at one trace of each *set* of operations in a minute, and a rare set is looked at whatever the common ones do.
- **A stray is no fair sample.** Long jobs would teach an inner operation that it is seldom inner, and its errors would take pins. So a stray's finding teaches only if it shows an outside caller.
- **The rates are amended, and do not wait.** A report that waited for its census would leave every point of every stock fleet incomplete for ten more seconds. The next report instead moves the operation's requests of that interval to `unattributed`.

The census has a price. One request from inside the fleet in five minutes now ends an entry's standing, unless a browser's trace with the same operations takes its look, and its survived errors are stored meanwhile.

`storm-stock --hosts 24 --coordinators 2 --stores 1` ran with each seed before and after, both at once on four cores of a crowded machine:

| | 300 a second for 20 s, seed 433181275 | 1,000 a second for 40 s, seed 1 |
| --- | --- | --- |
| Healthy requests stored | 2.15% and 2.15% | 1.82% and 1.83% |
| Looks at all hosts for a request | 0.41 and 0.55 | 0.29 and 0.31 |
| A survived error against a stored trace: CPU; bytes | 0.12 and 0.14; 0.08 | 0.06 and 0.07; 0.07 |

I first chose a trace as soon as its set of entries was new. In a cold fleet every operation passes for an entry, so each subset of the twelve got a look. The census now waits for the whole set, which alone took that 0.55 to 0.43.
An agent's CPU for a stock span was not measured again, and neither was the census above 1,000 requests a second.

The short run misses its 2% with or without the change. Its 5,700 healthy requests give a standard error of 0.18%, and the gate has less room than that. `storm-mixed` passed, with 0.97% stored.

## What no rule can end

Take an entry E that only an ingress has ever called, and the ingress exports nothing. These two histories give every agent the same bytes:

1. The ingress calls E. An inner call fails, E answers 200, and the user gets that answer.
2. A gateway with a stock SDK calls E for the first time. The same call fails, E answers 200, and the gateway dies before it exports. The user gets an error.

In both, E's span has a parent that no host has. The gateway's silence shows nothing, since it may be new, idle or behind a Collector. So a rule stores both or neither, and 0.7.0 stores both.
In `storm-stock`, 48.5% of the requests come through such an ingress, and a quarter of those survive an error. Storing the second history therefore stores 12% of the healthy requests, against a limit of 2%.
0.7.0 keeps that request only by luck, since it stores nothing if the same gateway dies above no inner error.

The loss is now limited to an entry that no request in the fleet was seen to call in the last five minutes. A restart of the entry's agent forgets that too, and the news takes about 7 s after the gateway's export.

## Moving from an existing pipeline

[The guide](../docs/moving.md#what-has-been-run) was run with `init`'s certificates, and a Collector that was built from its Go modules. The same run tried `status`, `clear-service`, and `rules --set` with a host that was away. It found three faults:

- `backtrail trace` did not name the stock services in a bystander's gap, though the API and the web page did.
- A syntax error in the fleet's rules came out with `\n` in place of its line breaks. It is now one line, like the other errors of a rules file.
- After the last step the SDKs went on exporting to the stopped Collector, and Python logged each failure.
