# TraceQL

## The problem

Nobody could ask which calls from one service to another took over a second. A search's filters may each be met by another span, know no
scopes and no types, and cannot see a span's duration. Grafana's Tempo data source could only look up an ID.

## The parser

| option | verdict |
| --- | --- |
| Tempo's grammar | Rejected. It is AGPL. Only the language's manual was read. |
| `traceql-parser` 0.3.0 | Rejected. It is AGPL, and lacks `\|\|`, `>` and `duration`. |
| `packdb-traceql-parser` 0.2.0 | Rejected. It is unpublished, and refuses `traceDuration`, `.key` and `event.`. |
| **Recursive descent of our own** | Built. It lexes the signs and calls that it does not support too, so it can refuse each by name. |

The manual gives no precedence for `&&` and `||`, so they have the usual one. Grafana's Search tab always writes brackets.

A query crosses the network as its text, so no syntax tree became a format. A node of 0.7.0 would skip the new field and count too many.
Counts and searches of drafts therefore use new variants, on which it fails. A list needs none: the old shard only names candidates.

## One matcher

A span is a stream of *facts*, each a subject and a typed value. A search turns facts into *marks*: for each comparison, "has a value of this
type" and "has one that meets it". Marks combine by OR, in any order. That one property gives the rest:

- A source's marks, a template's constants' marks and the whole trace's are each worked out once, and joined with a span's own.
- `!=` is "has, and none meets", which is the manual's rule for arrays, and `= nil` is "has not".
- The older filters are marks too, so they lost their own walk. OTLP and a block's rows are two sources of the same facts.
- Only `>`, `>>` and `span:childCount` keep a list of spans, at 40 bytes each. Other queries keep a bit for each selector.

Two facts need several fields at once: whether a span failed, and an event's time since the start. Rows make OTLP of a span only if such a fact is
wanted and the span's layout can have it.

A seeded test runs 4,000 random queries on 400 random traces, through rows, plain rows, OTLP and drafts, against a naive matcher over decoded spans.
It also checks that the index's terms and bounds admit every match. It passed on its first run.

## Choices that could have gone the other way

| question | choice | why |
| --- | --- | --- |
| Is `status = error` Backtrail's "failed"? | No, it is the recorded status. `.backtrail.failed` is the other. | A query should find in Backtrail what it finds in Tempo. |
| Can the term `error=true` narrow `status = error`? | No. | **A wrong guess** of the plan. A proxy's span with an error status and a 4xx has not failed, so the term is no superset. |
| Does `{}` find a trace with no spans? | Yes, by the trace's own fields. | Grafana starts with `{}`, and such a trace has lost the most. |
| Which matching spans are shown? | The longest. | The usual question is about time. |
| Are `\w` and `\d` Unicode? | ASCII, as in Go. | One Unicode `\w` takes a large part of the bound on a pattern. |

## Grafana

Its data source reads a search with `jsonpb`, which fails on an unknown field, so the verdict is an attribute of the span set. Reading its source showed two
more traps. Its table gives each key one type and appends values unchecked, so a key with mixed types or an array is sent as text in the whole answer.
It also sends the query with a menu's own condition in it, so that condition is dropped before values are offered.

Grafana itself has not been run.

## Beside 0.7.0

With one upgraded store node among three, and a coordinator of 0.7.0, a query listed and counted the same 15 traces as the older filter. The store tried
each shard's next replica until one knew the variant. The drafts were reported as unsearched.

## Speed

See [Quick filters](quick-filters.md).
