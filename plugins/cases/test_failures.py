"""The ways in which a request can fail or hang, and their healthy neighbours. Its client decides what must fire."""

from collections.abc import Callable, Collection
from contextlib import ExitStack, closing
from functools import cache, partial
from typing import NamedTuple

import pytest
from clients import AwaitRpc, Client, Curl, Fetch, GiveUp, GiveUpUpload, Leave, Listen, Outcome, Rpc, Withhold, target
from conftest import NO_WAIT
from fleet import Fleet, Request, get
from services import COMMANDS, Service

SERVED, FAILED, WAITING, STREAMING = Outcome
GO, SPRING = {"go", "go_otelhttp"}, {"java"}
JAVA = SPRING | {"java_sdk"}
# The Java service with its own SDK also makes its own HTTP spans, so no hook sees its responses.
HOOKED = COMMANDS.keys() - {"java_sdk"}
# A Rust handler cannot end its request's span.
CAN_END = COMMANDS.keys() - {"rust"}
MAKES = "netty", "undertow", "jetty", "grizzly"
# In the other services, a hung handler keeps its span open.
SEE_LEAVING = {"node", "rust"}
HTTP2, UPGRADE = partial(Curl, "--http2-prior-knowledge"), partial(Curl, "--http2")
UPLOAD = partial(Curl, "--data parcel --header expect:100-continue")
# The Java agent does not trace Netty's HTTP/2, so a handler's spans there are in other traces.
LACKS_SPANS = {"unrecorded"}


class Way(NamedTuple):
    client: Callable[[Service, str], Client]
    plan: str
    outcome: Outcome
    languages: Collection[str] = COMMANDS
    gaps: Collection[str] = ()
    #: The languages whose servers cannot see which side ended the response.
    undecided: Collection[str] = ()
    #: Those that end its span as its client gives up. In the others it has hung.
    cancelled: Collection[str] = ()

    def label(self, language: str) -> str | None:
        """What its trace must be stored as."""
        if language in self.undecided:
            return "undecided"
        if language in self.cancelled:
            return "cancelled"
        return {FAILED: "error", WAITING: "hung"}.get(self.outcome)


#: The class and the rule of each label.
LABELS = {
    "error": ("error", "failed"),
    "undecided": ("undecided", "aborted"),
    "cancelled": ("slow", "cancelled"),
    "hung": ("slow", "still_open"),
}


WAYS = {
    # Streams come first, so that they have begun before the other rows keep a cold service busy.
    "stream with only a head": Way(Listen, "stall", STREAMING, {"rust"}),
    "stream": Way(Listen, "stream", STREAMING),
    "client leaves a stream": Way(Leave, "stream", STREAMING),
    "client leaves a download": Way(Leave, "endless", STREAMING, SPRING),
    "client leaves a bare servlet": Way(Leave, "unguarded", STREAMING, SPRING),
    "delivery streams": Way(Listen, "pushed:stream", STREAMING, HOOKED),
    "Netty stream": Way(Listen, "netty:stream", STREAMING, SPRING),
    "Armeria stream": Way(Listen, "armeria:stream", STREAMING, SPRING),
    "client leaves an Armeria stream": Way(Leave, "armeria:stream", STREAMING, SPRING),
    "short body in armeria": Way(Fetch, "armeria:short", FAILED, SPRING),
    "HEAD in armeria": Way(partial(Curl, "--head"), "armeria:short", SERVED, SPRING),
    "client leaves a Netty stream": Way(Leave, "netty:stream", STREAMING, SPRING),
    **{f"client leaves a download in {make}": Way(Leave, f"{make}:endless", STREAMING, SPRING) for make in MAKES},
    **{f"short body in {make}": Way(partial(Curl, "--http1.0"), f"{make}:short", FAILED, SPRING) for make in MAKES},
    **{f"HEAD in {make}": Way(partial(Curl, "--head"), f"{make}:short", SERVED, SPRING) for make in MAKES},
    "Undertow closes unanswered": Way(Fetch, "undertow:drop", FAILED, SPRING),
    "Netty breaks off": Way(Fetch, "netty:break", FAILED, SPRING),
    "Netty 500 after 100": Way(UPLOAD, "netty:fail", FAILED, SPRING),
    "Grizzly 500 after 100": Way(UPLOAD, "grizzly:fail", FAILED, SPRING),
    "Grizzly 200 in chunks": Way(Fetch, "grizzly:ok", SERVED, SPRING),
    "Netty HTTP2 200": Way(HTTP2, "netty:ok", SERVED, SPRING, LACKS_SPANS),
    "Netty HTTP2 500": Way(HTTP2, "netty:fail", FAILED, SPRING, LACKS_SPANS),
    "Netty HTTP2 reset": Way(HTTP2, "netty:break", FAILED, SPRING, LACKS_SPANS),
    "Netty upgrade 200": Way(UPGRADE, "netty:ok", SERVED, SPRING, LACKS_SPANS),
    "Netty upgrade 500": Way(UPGRADE, "netty:fail", FAILED, SPRING, LACKS_SPANS),
    "queue gives up": Way(GiveUp, "pushed:hang", WAITING, HOOKED, cancelled=SEE_LEAVING),
    "client gives up in Netty": Way(GiveUp, "netty:hang", WAITING, SPRING, cancelled=SPRING),
    "client gives up in Armeria": Way(GiveUp, "armeria:hang", WAITING, SPRING, cancelled=SPRING),
    "client gives up an upload in Jetty": Way(GiveUpUpload, "jetty:upload", WAITING, SPRING, cancelled=SPRING),
    "Jetty answers before the body": Way(Withhold, "jetty:ok", SERVED, SPRING),
    "client gives up": Way(GiveUp, "hang", WAITING, cancelled=SEE_LEAVING),
    "200": Way(Fetch, "ok", SERVED),
    "404": Way(Fetch, "missing", SERVED),
    "500": Way(Fetch, "fail", FAILED),
    # The other servers keep the status that they have sent.
    "500 that is then set to 200": Way(Fetch, "restate", FAILED, {"node"}),
    "200 after the span's end": Way(Fetch, "end/ok", SERVED, HOOKED & CAN_END),
    "500 after the span's end": Way(Fetch, "end/fail", FAILED, HOOKED & CAN_END),
    "panic after the span's end": Way(Fetch, "end/panic", FAILED, HOOKED & CAN_END),
    "HEAD over HTTP2": Way(partial(Curl, "--head --http2-prior-knowledge"), "page", SERVED, GO),
    "204 over HTTP2": Way(HTTP2, "no-content", SERVED, SPRING),
    "panic": Way(Fetch, "panic", FAILED),
    "panic in the body": Way(Fetch, "break", FAILED, HOOKED),
    "body shorter than its length": Way(Fetch, "short", FAILED, HOOKED),
    "server's time limit": Way(Fetch, "timeout", FAILED, GO | SPRING | {"node"}),
    "time limit after the handler": Way(Fetch, "late-write", FAILED, GO),
    "time limit in the body": Way(Fetch, "cut-stream", FAILED, SPRING),
    "time limit with an answer": Way(Fetch, "long-poll", SERVED, SPRING),
    "time limit of an event stream": Way(Fetch, "events", SERVED, SPRING),
    "client leaves Jersey": Way(Leave, "jersey/endless", STREAMING, SPRING),
    "panic in Jersey's body": Way(Fetch, "jersey/break", FAILED, SPRING),
    "body cannot be encoded": Way(Fetch, "unencodable", FAILED, SPRING),
    "body from another thread": Way(Fetch, "download", SERVED, SPRING),
    "hang": Way(Listen, "hang", WAITING),
    "delivery hangs": Way(Listen, "pushed:hang", WAITING, HOOKED),
    "hang after the status": Way(Listen, "stall", WAITING, HOOKED - {"rust"}),
    "gRPC OK": Way(Rpc, "Run/ok", SERVED),
    "gRPC error": Way(Rpc, "Run/fail", FAILED),
    "gRPC OK after the span's end": Way(Rpc, "Run/end/ok", SERVED, CAN_END),
    "gRPC error after the span's end": Way(Rpc, "Run/end/fail", FAILED, CAN_END),
    "gRPC unknown method": Way(Rpc, "Unknown", FAILED),
    # In Go this kills the server, as test_faults.py shows.
    "gRPC panic": Way(Rpc, "Run/panic", FAILED, COMMANDS.keys() - GO),
    "gRPC end with no answer": Way(Rpc, "Run/silent", FAILED, JAVA | {"python", "node"}),
    "gRPC hang": Way(AwaitRpc, "Run/hang", WAITING),
    "gRPC answer with no end": Way(AwaitRpc, "Run/unfinished", WAITING, JAVA),
}


def row(language, way):
    return pytest.param(language, way, marks=pytest.mark.xdist_group(f"{language} failures"))


@pytest.fixture(scope="module")
def try_all(tmp_path_factory):
    """Tries all of a language's ways at once, and waits until a later hang has fired."""

    @cache
    def tried(language):
        folder = tmp_path_factory.mktemp("ways")
        fleet = stack.enter_context(closing(Fleet(folder, 1, NO_WAIT, "--agent-flags=--horizon 12s")))
        service = stack.enter_context(closing(Service(fleet, 0, language, COMMANDS[language])))
        get(f"{service}/ok")
        for plan in ("jersey/none", "armeria:copy", *(f"{make}:copy" for make in MAKES)) if language in SPRING else ():
            get(target(service, plan))
        clients = {name: way.client(service, way.plan) for name, way in WAYS.items() if language in way.languages}
        with closing((last := Request(f"{service}/hang")).connection):
            fleet.first(last)
        return fleet, clients

    with ExitStack() as stack:
        yield tried


@pytest.mark.parametrize(
    ("language", "way"),
    [row(language, name) for language in COMMANDS for name, way in WAYS.items() if language in way.languages],
)
def test_a_request_fires_as_it_ended_for_its_client(try_all, language, way):
    fleet, clients = try_all(language)
    client, outcome = clients[way], WAYS[way].outcome

    def is_whole(trace):
        return trace.spans and (trace.gaps == WAYS[way].gaps if WAYS[way].gaps else trace.is_complete)

    if (seen := client.outcome()) != outcome:
        pytest.fail(f"the client saw {seen}")
    if label := WAYS[way].label(language):
        category, rule = LABELS[label]
        # On a busy machine a request may be flagged as open before it ends.
        trace = fleet.latest(client, lambda trace: dict(trace.triggers).keys() - ({"still_open"} - {rule}))
        assert trace.stored["class"] == category
        assert dict(trace.triggers).keys() - {"still_open"} == {rule} - {"still_open"}
        if outcome == FAILED:
            fleet.latest(client, is_whole)
        return
    rules = {rule for trace in fleet.read(client) for rule, _ in trace.triggers}
    if outcome == SERVED:
        # A cold service on a busy machine may truly be slow.
        assert rules <= {"still_open"}
        fleet.flag(client)
        assert dict(fleet.latest(client, is_whole).triggers).keys().isdisjoint({"failed", "aborted"})
    else:
        assert not rules
