# Forwarding dropped spans, or stopped for good at one

**Found by** a tester of the connectors, in five shapes.

**How it showed.** A few seconds of 401, 403, 408 or 500 lost 200 of 200 spans. So did an address that answered 200 with a web page.
One span refused with 422 took up to 599 good ones along. A 5 MiB span that always got 429 blocked its shard until the backlog expired.

**Cause.** The forwarder followed OTLP's rule that only four statuses may be retried, and told a refusal of everything from a refusal
of some data by sending a request with no spans. The OpenTelemetry Collector takes such a request before it looks at a token or at
its storage, so the probe passed and the spans were thrown away. Other backends refuse it, and then the probe never ended. Halving
stopped at a `ResourceSpans`, and only one request at a time was ever in hand.

**Fix.** The probe is gone. A failed request waits in an outbox of 8 MiB while later ones are sent, and the evidence against a request
is that the backend took another between two of its failures. On 400, 413 and 422 a request is halved down to single spans, and one
such failure gives a span up. Any other answer needs 3 for a halving and 200 for giving up. A 2xx with HTML is a failure.

Letting the halves inherit their parent's evidence would give a bad span up sooner. It was left out, because an innocent half would
then be lost at its first failure in a general outage.

**Tests.** In `crates/api/tests/api/forward.rs`: `no_passing_failure_loses_a_span`, `a_backend_that_takes_nothing_loses_nothing`,
`a_refused_span_is_counted_and_takes_no_others_with_it` and `a_span_that_never_passes_holds_up_no_other`. The first two replace tests
that asserted the loss on a 500, and the probe.

**Cost.** Requests can arrive out of order. The cursor stays behind a span that keeps failing, so a restart meanwhile sends everything
since again.

This fix caused two more bugs: [a rate limit](forwarding-under-a-rate-limit.md) and [a refused giant](forwarding-stopped-at-a-refused-giant.md).
Their fixes changed the numbers above, and brought back a probe, now with a span in it.
