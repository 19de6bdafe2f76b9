"""Quarkus with its own OpenTelemetry extension, and no Java agent."""

from contextlib import closing
from functools import partial

import pytest
from clients import Curl, Fetch, GiveUp, Leave
from conftest import NO_WAIT
from fleet import Fleet, get
from services import QUARKUS, Service
from test_java_endings import GiveUpHttp2, LeaveHttp2, hanging, rules

pytestmark = pytest.mark.xdist_group("quarkus")
HTTP1, HTTP2 = partial(Curl, "--http1.0"), partial(Curl, "--http2-prior-knowledge")


def give_up_http2(service, plan):
    (client := hanging(GiveUpHttp2, service, plan)).kill()
    return client


WAYS = {
    "200": (Fetch, "ok", set()),
    "HTTP/2 200": (HTTP2, "ok", set()),
    "HEAD": (partial(Curl, "--head"), "short", set()),
    "500": (Fetch, "fail", {"failed"}),
    "panic": (Fetch, "panic", {"failed"}),
    "short body": (HTTP1, "short", {"failed"}),
    "HTTP/2 short body": (HTTP2, "short", {"failed"}),
    "panic in the body": (Fetch, "break", {"failed"}),
    "HTTP/2 panic in the body": (HTTP2, "break", {"failed"}),
    "panic in the body of a bare route": (Fetch, "break-route", {"failed"}),
    "HTTP/2 panic in the body of a bare route": (HTTP2, "break-route", {"failed"}),
    "panic in a stream": (Fetch, "break-stream", {"failed"}),
    "closes unanswered": (Fetch, "drop", {"failed"}),
    "resets": (Fetch, "reset", {"failed"}),
    "HTTP/2 reset": (HTTP2, "reset", {"aborted"}),
    "client gives up": (GiveUp, "hang", {"cancelled"}),
    "HTTP/2 client gives up": (give_up_http2, "hang", {"cancelled"}),
    "client leaves a stream": (Leave, "stream", set()),
    "client leaves a download": (Leave, "endless", set()),
    "client leaves a body with a length": (Leave, "owe", set()),
    "HTTP/2 client leaves": (LeaveHttp2, "owe", set()),
}


@pytest.fixture(scope="module")
def alone(tmp_path_factory):
    with closing(Fleet(tmp_path_factory.mktemp("quarkus"), 1, NO_WAIT)) as fleet:
        yield fleet


@pytest.fixture(scope="module")
def quarkus(alone):
    with closing(Service(alone, 0, "quarkus", QUARKUS)) as service:
        yield service


@pytest.mark.parametrize("way", WAYS)
def test_a_request_fires_as_it_ended(alone, quarkus, way):
    make, plan, expected = WAYS[way]
    (client := make(quarkus, plan)).outcome()
    assert rules(alone, {way: client}) == {way: expected}


class KnownIssue(Exception):
    """The one way in which a test of a known issue is expected to fail."""


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the plug-in sees no exception, only the stream's reset")
def test_known_issue_a_quarkus_stream_that_fails_over_http2_fires_failed(alone, quarkus):
    (client := HTTP2(quarkus, "break-stream")).outcome()
    fired = rules(alone, {"stream": client})["stream"]
    if fired == {"aborted"}:
        raise KnownIssue
    assert fired == {"failed"}


def test_a_copied_trail_is_taken_off(quarkus):
    assert "backtrail-trail" not in get(f"{quarkus}/copy").headers
