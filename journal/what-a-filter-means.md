# What a filter means

## The problem

Two incidents were staged and searched as on-call would. Five answers were wrong, and each followed the manual.

| search | wrong answer | why |
| --- | --- | --- |
| `host=host-2`, a host that was down | 10 of 10 traces, none of which ran there | A doubt about a host was a term, as was a trigger's host. |
| `service=rates&attribute=service.version=1.4.0` | A trace in which only `quote` had that version | Each filter was met anywhere in the trace. |
| `class=error` after a manual trigger | 0 of 1 failures | A trace had the class with the highest priority. |
| `class=slow` | Related and sampled traces | Those have the priority `slow`. |
| `attribute=key!=value` | Nothing | It asked for the key `key!`. |

Traces that earlier releases stored had to give the right answers too, and a pack is never rewritten.

## Which spans a filter is about

| option | verdict |
| --- | --- |
| With a service, every filter is about that service's spans, as in Jaeger | Rejected. `service=gateway&attribute=parcel.id=8812` worked in 0.5.0 with the ID on any span, and would silently find nothing. |
| Only resources are tied to the service | Rejected. `service=rates&attribute=http.status_code=500` still finds a healthy `rates` under a failed caller. |
| The service decides if it has the key, and otherwise anything does | Rejected. A service with no version would borrow its caller's. |
| **The service decides if it has the key. Otherwise other spans may, and other resources never** | Built. A host narrows in the same way. Every span counts as having the key `error`. |

The index is unchanged by this. It still names the traces that have each term somewhere, and reading decides, so old packs need nothing.
A term for each pair of service and attribute would spare those reads, and nearly double every filter.

## Prefixes

A trailing `*` was the first choice, since rules use it. But `/api/*` and `SELECT *` are common exact values, and their searches would have
widened without a word. So a prefix is `^=`. `==` gives back the values that begin with an operator's sign. Two losses remain: a key that ends in
one of `! ^ < > ~ * $` or a space cannot be searched for, and neither can an empty key.

`!=` asks for a value that differs, as TraceQL's does. "No span has this value" would match every trace that lacks the key.

## The class

A class is a priority, and the ledger counts by it, so it stays. A trace gets a *category* from its triggers, which the API calls its class.
Matching any trigger's class was rejected: a failure that is also slow would be counted under both. Only `manual` is matched beside the category.

Nothing in a stored trigger says "sampled". It follows from the rule: a trigger of the class `slow` with no threshold and no built-in rule's name.
An application's own triggers all have the rule `explicit`, so they stay slow.

**A wrong guess:** that this was all. A span fires one trigger and a rule goes before `slow`, so a slow request that a rule also sampled left the
slow ones. Its trigger now has the threshold. For traces from before 0.6.0 that cannot be recovered, and formats before 4 have no threshold at all,
so their `min_duration` rules read as sampled.

## Old packs

An old note has the old class and kind, and its filter has no rules.

| option | verdict |
| --- | --- |
| Treat old rows as candidates for every class, and read them at each search | Rejected on paper. The page's first view counts with no filter, and would read every old trace each time. |
| **Restate an old seal from its evidence when it is indexed** | Built. It decompresses a block's listing and none of its spans, and adds a small second filter to the row. |

The cost is one rebuild of the index at the upgrade, during which searches answer 503. It was not timed on a large store.
A cause is not worked out again. Where a manual trigger had replaced a failure's cause with a wait, the error trigger's own cause stands in.

## Counts

A shard read up to 10,000 candidates, and counted the rest on the index's word. That was nearly right while the index was wrong only by a Bloom filter's
chance. It was wholly wrong for a term of an earlier revision (10,100 candidates, none true, 100 counted), and would be for `!=` or a version of another service.

Counting only what was read is never too high, but turns a storm of a million failures of one operation into "at least 10,000 a shard". So each kind is sampled first.
Its unread rest is counted, as `unconfirmed`, if over nine in ten of the sample matched and every filter is indexed. Otherwise the reading goes on for as long as
there is time, and what is left is `unread`. The two numbers bound the truth from both sides. No exact count of an unindexed condition fits in three seconds at every size.

## Speed

`cargo bench -p backtrail-api --bench query -- --traces 100000 --stores 1 --rate 1000 --rounds 20`, before and after in turn, on a busy machine. Each figure is one run's median in ms.

| search | before | after |
| --- | --- | --- |
| newest | 19.5, 19.7, 11.4 | 13.3, 21.6, 17.6 |
| host | 44.9, 46.8, 23.4 | 29.1, 38.9, 33.4 |
| service, class and duration | 5.6, 6.5, 4.5 | 3.8, 10.2, 5.1 |
| attribute of one trace | 24.0, 24.9, 13.5 | 18.2, 24.4, 19.0 |
| attribute of none | 19.3, 29.1, 18.1 | 13.6, 32.6, 16.8 |
| kinds | 35.4, 42.3, 29.3 | 27.3, 44.9, 31.3 |
| kinds of a service | 48.5, 48.6, 33.7 | 36.1, 54.0, 39.2 |

Runs of one version differ by more than the versions do, so these rule out only a large change. A search for a service and a value that mostly other services have
reads more traces than before, since it no longer takes them as results. That was not measured.
