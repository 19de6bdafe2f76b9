"""The rule for "failed", on the cases that the agent's also runs, and the failures of a message's consumer."""

import json
from pathlib import Path

import pytest
from conftest import INBOUND, another_provider, outlines
from opentelemetry import propagate
from opentelemetry.trace import (
    Link,
    NonRecordingSpan,
    SpanContext,
    SpanKind,
    StatusCode,
    TraceFlags,
    set_span_in_context,
)

CASES = json.loads((Path(__file__).parents[3] / "docs/failure-vectors.json").read_text())["cases"]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_each_case_fails_or_not(sdk, case):
    parent = NonRecordingSpan(SpanContext(1, 2, case.get("parent") == "remote", TraceFlags(1)))
    context = None if case.get("parent") == "none" else set_span_in_context(parent)
    tracer = another_provider(sdk).get_tracer("test")
    span = tracer.start_span("case", context, SpanKind[case.get("kind", "server").upper()], case.get("attributes"))
    if "exception" in case:
        span.add_event("exception", {"exception.type": case["exception"][0]})
    span.set_status(StatusCode[case.get("status", "unset").upper()])
    span.end()
    assert span._has_failed() == case["failed"]


@pytest.mark.parametrize("kind", SpanKind)
def test_a_first_span_under_a_signed_trail_is_judged_unless_it_is_a_servers(sdk, kind):
    sdk.tracer.start_span("print label", propagate.extract(INBOUND), kind).end()
    role, begin = ("top", "begin inner") if kind is SpanKind.SERVER else ("entry", "begin entry")
    assert outlines(sdk) == [["note", begin], [role, "end 1"]]


@pytest.mark.parametrize(
    ("kind", "headers", "error", "code"),
    [
        (SpanKind.CONSUMER, {}, KeyError, 2),
        (SpanKind.INTERNAL, INBOUND, KeyError, 2),
        (SpanKind.INTERNAL, INBOUND, SystemExit, 0),
        (SpanKind.INTERNAL, {}, KeyError, 0),
    ],
)
def test_a_messages_span_that_ends_while_an_exception_passes_has_failed(sdk, exporter, kind, headers, error, code):
    span = sdk.tracer.start_span("process", propagate.extract(headers), kind)
    with pytest.raises(error):
        try:
            raise error
        finally:
            span.end()
    assert sdk.recorded()[-1]["status"]["code"] == code
    assert exporter.get_finished_spans()[0].status.is_unset


@pytest.mark.parametrize("at_start", [0, 300, 500])
def test_the_agent_gets_every_link_of_a_batch_and_exporters_keep_their_limit(sdk, exporter, at_start):
    messages = [SpanContext(number, number, True) for number in range(1, 501)]
    span = sdk.tracer.start_span("process", kind=SpanKind.CONSUMER, links=list(map(Link, messages[:at_start])))
    for message in messages[at_start:]:
        span.add_link(message)
    span.end()
    line, exported = sdk.recorded()[-1], exporter.get_finished_spans()[0]
    assert [int(link["spanId"], 16) for link in line["links"]] == list(range(1, 501))
    assert (line.get("droppedLinksCount"), len(exported.links), exported.dropped_links) == (None, 128, 372)


def test_a_large_batch_may_have_a_link_with_no_context(sdk):
    links = [Link(None), *(Link(SpanContext(number, number, True)) for number in range(1, 201))]
    sdk.tracer.start_span("process", kind=SpanKind.CONSUMER, links=links).end()
    assert len(sdk.recorded()[-1]["links"]) == 200


def test_a_spans_type_is_kept(sdk):
    sdk.tracer.start_span("GET", _type="http.server.request").end()
    assert sdk.recorded() and b"\x8a\x01\x13http.server.request" in sdk.requests[-1], "field 17 has it"
