import json
from pathlib import Path

import pytest
from conftest import INBOUND, KEY, outlines, stamps
from opentelemetry import propagate
from opentelemetry.instrumentation.propagators import get_global_response_propagator
from opentelemetry.trace import SpanKind

from backtrail_opentelemetry.headers import UNKNOWN_CRUMB

VECTORS = json.loads((Path(__file__).parents[3] / "docs/trail-vectors.json").read_text())
OWN = VECTORS["own"]


@pytest.fixture
def own_crumb(sdk):
    ring = sdk.processor.link().ring
    ring.introduce(OWN, KEY)
    yield
    ring.introduce("OWNOWNOWNOWN", KEY)


def call(sdk, reply, dialled=""):
    with sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT, attributes={"server.address": dialled}) as span:
        propagate.inject({})
        reply = reply.replace(VECTORS["echo"], f"{span.get_span_context().span_id % 2**32:08x}")
        span.set_attribute("http.status_code", 200)
        span._place.note_reply(reply)


@pytest.mark.parametrize("case", VECTORS["down"], ids=lambda case: case["name"])
def test_down(sdk, own_crumb, case):
    """Here the span and the call's number are the plug-in's own. The Rust SDK's tests have the case's."""
    sdk.processor.link().ring.introduce(OWN, "0" * 32)
    headers, sent = {name: case[name] for name in ("traceparent", "tracestate")}, {}
    with sdk.tracer.start_as_current_span("GET", propagate.extract(headers), SpanKind.SERVER):
        propagate.inject(sent)
    assert stamps(sdk)[0].split("\n")[1].split(" ")[4] == (case["trail"] or "")
    (ours, *others), (expected, *expected_others) = sent["tracestate"].split(","), case["tracestate_out"].split(",")
    assert (ours.partition(".")[2], others) == (expected.partition(".")[2], expected_others)


@pytest.mark.parametrize("case", VECTORS["back"], ids=lambda case: case["name"])
def test_back(sdk, own_crumb, case):
    response = {}
    with sdk.tracer.start_as_current_span("GET", propagate.extract(INBOUND), SpanKind.SERVER):
        for reply in case["replies"]:
            call(sdk, reply)
        get_global_response_propagator().inject(response)
    assert response["backtrail-trail"] == case["reply"].partition(".")[0].replace(VECTORS["echo"], "000000aa")


@pytest.mark.parametrize("case", VECTORS["direct"], ids=lambda case: case["name"])
def test_direct(sdk, own_crumb, case):
    call(sdk, case["reply"], case["dialled"])
    assert outlines(sdk)[-1][1] == ("reply direct" if case["direct"] else "reply indirect")


@pytest.mark.parametrize("case", VECTORS["signed"], ids=lambda case: case["name"])
def test_signed(sdk, case):
    headers, sent = {"traceparent": f"00-{case['trace_id']}-{'1' * 16}-01", "tracestate": f"bt={case['trail']}"}, {}
    with sdk.tracer.start_as_current_span("GET", propagate.extract(headers), SpanKind.SERVER):
        propagate.inject(sent)
    assert sent["tracestate"].endswith(case["signature"])
    assert outlines(sdk)[0] == ["note", "begin inner" if case["signed"] else "begin entry"]


@pytest.mark.parametrize("case", VECTORS["hops"], ids=lambda case: case["name"])
def test_hops(sdk, case):
    headers, response = {name: case[name] for name in ("traceparent", "tracestate") if case[name]}, {}
    with sdk.tracer.start_as_current_span("GET", propagate.extract(headers), SpanKind.SERVER) as span:
        get_global_response_propagator().inject(response)
    trace_id = f"{span.get_span_context().trace_id:032x}"
    assert trace_id == case["trace_id"] or (case["trace_id"] is None and trace_id not in case["traceparent"])
    expected = case["reply"] and case["reply"].replace("TRACE", trace_id).replace(OWN, "OWNOWNOWNOWN")
    assert response.get("backtrail-trail") == expected
    assert outlines(sdk)[0] == ["note", "begin inner" if case["signed"] else "begin entry"]
    assert ("BBBBBBBBBBBB" in stamps(sdk)[0]) == case["signed"]


@pytest.mark.parametrize("is_restarted", [True, False])
def test_a_stray_reply_counts_only_from_another_trace(sdk, is_restarted):
    with sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT) as client:
        propagate.inject({})
        own = client.get_span_context()
        reply = f"1{UNKNOWN_CRUMB}{own.span_id % 2**32:08x}.{own.trace_id + is_restarted:032x}"
        client.set_attributes({"http.status_code": 200, "http.response.header.backtrail_trail": [reply]})
    assert f"reply indirect 1 {'1' + UNKNOWN_CRUMB if is_restarted else ''}\n" in stamps(sdk)[-1]


def test_a_new_trace_has_no_random_flag(sdk):
    sent = {}
    with sdk.tracer.start_as_current_span("root"):
        propagate.inject(sent)
    assert sent["traceparent"].endswith("-01")
