# What a slow trace waited for, and how it differs from a usual one

## The problem

When a database slowed down, every trace's cause read "rates SELECT: longest wait". On-call had to open spans to learn which database, and had no
healthy trace to compare with, since only flagged ones are stored. Nothing could alert on a kind of failure that was new.

None of the options below was measured. They were chosen by where their cost falls.

## Naming the dependency

| option | verdict |
| --- | --- |
| The agent's digest carries each client span's callee | Rejected. Healthy spans are digested from their templates without being decoded, and a storm would pay for this on every call. |
| The coordinator puts it in the cause, and so in the kind | Rejected. A later revision no longer holds the span, and kinds would split by address. |
| **A read looks up the cause's span** | Built. It costs a storm nothing, and works for every stored trace. |

The price is that a kind may mix dependencies. It therefore names only its newest trace's, and says so. A breakdown by `dependency` counts them all.
A draft in a list has no dependency, since the coordinator sends no spans with it.

## The usual trace

The newest baseline is a poor choice. Once a threshold has risen, an incident's slow requests count as healthy. The median of a uniform sample of the
day before is right while the incident has lasted under half of the time that has baselines.

Spans are aligned by their path of service, name and kind, with like siblings added up. Pairing siblings one by one would need an edit distance, and
would show a loop of 200 statements as 197 added rows, where one row says "more". Only a step's own time marks it as slower, since every
ancestor of a slow span is longer too.

## The standing baseline

| option | verdict |
| --- | --- |
| A setting on agents for the rule with `sample = 0.0001` | Rejected as the simple way. Its size grows with the load, a quiet service gets nothing, and it must reach every host. The rule remains. |
| **The store asks the hosts at intervals** | Built. It is at most 50 traces a round at any load, and uses the search that the page's button uses. |

Each round costs every host four searches of its pool. With 400 services and rounds of five minutes, a service has its own turn every 33 hours, so a
rare operation can still lack a baseline. The page then offers to take some.

## A metric for each kind

A counter on each shard's leader would be exact, but would move between nodes with the leaders, and would need to forget kinds to stay bounded.
A gauge of the last five minutes from the existing count is bounded by its limit, and has one source. Its weakness is that a small new kind is hidden while 200 larger ones are active.
