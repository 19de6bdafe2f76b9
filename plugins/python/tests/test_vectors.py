import json
from pathlib import Path

import pytest

from backtrail_opentelemetry import trail

VECTORS = json.loads((Path(__file__).parents[3] / "docs/trail-vectors.json").read_text())
OWN = VECTORS["own"]


# Parsing `traceparent` and finding our member are the SDK's work.
@pytest.mark.parametrize("case", VECTORS["down"], ids=lambda case: case["name"])
def test_down(case):
    inbound = case["tracestate"] if case["parent"] else ""
    members = (member.strip(" \t") for member in inbound.split(","))
    down = trail.parse_down(next((member[3:] for member in members if member.startswith("bt=")), ""))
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
