# What counts as failed

## The problem

The rule took the error status, or with no status an HTTP 5xx, a gRPC fault or `error=true`. Spans as real SDKs send them showed what it missed. Each of these stored nothing and counted nothing.

| sender | what its span has |
| --- | --- |
| Spring Boot, for a 500 from an exception handler | the status OK, `status=500` and `outcome=SERVER_ERROR` |
| Go's `otelhttp`, for a panic (a real Caddy) | an exception event, and no status or code |
| The conventions of 1.45 | `rpc.status_code` |
| Connect | codes in lower case |
| A consumer, or a body that breaks after its 200 | `error.type` alone |

The plug-ins' two copies of the rule had also fallen behind it, and lacked `error=true`.

## Choices

| question | options | chosen |
| --- | --- | --- |
| Does OK excuse a 500? | Yes, as the specification means it; no; no only for Micrometer's scope | No. The scope's name is the application's own choice, and a lost failure costs more than an extra trace. `[[ignore]]` is there for expected 500s. OK still excuses weaker signs. |
| Which exception events count? | All; those at the span's very end, as Go writes them; those on a request with no response code | The last. Handled exceptions on inner spans, and beside a 200, are common. Times would tie the rule to each SDK's clock. |
| Does any `error.type` count? | Yes; not beside a code that blames the caller | The second, since Django's `Http404` and gRPC's `NOT_FOUND` may carry one. `none` is Micrometer's word for a tag that does not apply. |
| Is `status` an HTTP code? | Always; only beside Spring's `outcome` | The second. Applications use that key for parcels and orders. |
| How do the copies stay equal? | Review; shared vectors | `docs/failure-vectors.json`, which Rust, Python and Node all run. |

## What else had to follow

- **Redaction** could only hide a failure before. Now hiding a 200 could also make one, out of a handled exception. So a redacted span gets whichever status keeps the answer. A test hides each attribute of each vector.
- **Templates** let a digest skip spans that cannot tell how they ended. An exception event now can.
- **A rejected span** lost any event over 4 KiB, which a stack trace often is. It now keeps the event's short fields.
- **Plug-ins** judged a span under a signed trail only if its kind was consumer. Applications continue aiokafka's messages by hand in internal spans, so any kind but server is judged now. A hand-made span for a request
  therefore fires for failures that its caller survives, as under a stock SDK.
- **confluent-kafka's** span never gets a status, so one that ends while an exception passes has failed. An exception that is caught before the next `poll` leaves no sign.

## Labels

A label kept a class name's first 48 bytes, which in Java are its package, so different errors were one kind and shared one turn in fair shedding. It now drops outer packages until the name fits.
Go's `*fmt.wrapError` and its like say nothing, so the message or the RPC code ranks above them. JavaScript's `Error` and Python's `Exception` were left as they are.

The rule's time for a span was not measured again. It compares more keys, and reads each event's name.
