"""The limit on added latency, for a quick Python handler."""

import time

import pytest
from conftest import INBOUND, KnownIssue, another_provider
from opentelemetry import propagate
from opentelemetry.trace import SpanKind

HANDLER_NS = 600_000
# About 500 bytes, as a span of the usual instrumentations has.
ATTRIBUTES = {f"attribute.{place}": "v" * 24 for place in range(12)}


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a request's spans cost more than 3% of a quick handler")
def test_known_issue_tracing_adds_at_most_three_percent_to_a_handler_of_600_microseconds(sdk):
    tracer = another_provider(sdk).get_tracer("test")

    def cpu_ns():
        began = time.thread_time_ns()
        with tracer.start_as_current_span("GET /", propagate.extract(INBOUND), SpanKind.SERVER, ATTRIBUTES):
            for name in ("middleware", "handler", "SELECT", "render"):
                tracer.start_span(name, attributes=ATTRIBUTES).end()
            with tracer.start_as_current_span("GET", kind=SpanKind.CLIENT, attributes=ATTRIBUTES):
                propagate.inject({})
        return time.thread_time_ns() - began

    # Every request pays at least the least of these, so the p99 does too.
    added_ns = min(cpu_ns() for _ in range(100))
    assert len(sdk.recorded()) >= 600
    if added_ns > 0.03 * HANDLER_NS:
        raise KnownIssue(f"{added_ns} ns")
