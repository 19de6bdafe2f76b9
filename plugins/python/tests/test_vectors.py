import json
from pathlib import Path

import pytest
from conftest import outlines, stamps
from opentelemetry import propagate
from opentelemetry.instrumentation.propagators import get_global_response_propagator
from opentelemetry.trace import SpanKind

from backtrail_opentelemetry import trail

VECTORS = json.loads((Path(__file__).parents[3] / "docs/trail-vectors.json").read_text())
OWN = VECTORS["own"]


# Parsing `traceparent` is the SDK's work.
@pytest.mark.parametrize("case", VECTORS["down"], ids=lambda case: case["name"])
def test_down(case):
    inbound = case["tracestate"] if case["parent"] else ""
    down = trail.find_down(inbound)
    assert (down and down.text) == case["trail"]
    sent = trail.tracestate(int(case["span"], 16), case["number"], OWN, down.passed if down else "", inbound)
    assert sent == case["tracestate_out"]


@pytest.mark.parametrize("case", VECTORS["back"], ids=lambda case: case["name"])
def test_back(case):
    served = []
    for back in filter(None, map(trail.parse_back, case["replies"])):
        trail.add_served(served, back, OWN)
    assert trail.reply(OWN, served, case["address"], VECTORS["echo"]) == case["reply"]


@pytest.mark.parametrize("case", VECTORS["direct"], ids=lambda case: case["name"])
def test_direct(case):
    back = trail.parse_back(case["reply"])
    assert (back is not None and trail.proves_direct(back, case["dialled"], OWN)) == case["direct"]


@pytest.mark.parametrize("case", VECTORS["signed"], ids=lambda case: case["name"])
def test_signed(case):
    down, trace_id = trail.parse_down(case["trail"]), int(case["trace_id"], 16)
    assert trail.signature(VECTORS["key"], trace_id) == case["signature"]
    assert trail.is_signed(down, VECTORS["key"], trace_id) == case["signed"]
    assert (trail.is_signed(down, "", trace_id), trail.echo(down)) == (False, VECTORS["echo"])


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
        reply = f"1{trail.UNKNOWN_CRUMB}{own.span_id % 2**32:08x}.{own.trace_id + is_restarted:032x}"
        client.set_attributes({"http.status_code": 200, "http.response.header.backtrail_trail": [reply]})
    assert f"reply indirect 1 {'1' + trail.UNKNOWN_CRUMB if is_restarted else ''}\n" in stamps(sdk)[-1]


def test_a_new_trace_has_no_random_flag(sdk):
    sent = {}
    with sdk.tracer.start_as_current_span("root"):
        propagate.inject(sent)
    assert sent["traceparent"].endswith("-01")
