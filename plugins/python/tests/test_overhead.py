"""Promise 5 for a quick Python handler."""

import time

import pytest
from conftest import KnownIssue
from opentelemetry.trace import SpanKind

HANDLER_NS = 600_000


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a span in Python costs more than 3% of a quick handler")
def test_known_issue_tracing_adds_at_most_three_percent_to_a_handler_of_600_microseconds(sdk):
    def cpu_ns():
        began = time.thread_time_ns()
        with sdk.tracer.start_as_current_span("GET /", kind=SpanKind.SERVER):
            for name in ("SELECT", "render"):
                sdk.tracer.start_span(name).end()
        return time.thread_time_ns() - began

    # Every request pays at least the least of these, so the p99 does too.
    added_ns = min(cpu_ns() for _ in range(200))
    assert sdk.spooled()
    if added_ns > 0.03 * HANDLER_NS:
        raise KnownIssue(f"{added_ns} ns")
