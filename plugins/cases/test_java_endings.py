"""Responses that a Java server's stop, a closed connection or a stall cuts short, and the rule that each fires."""

import os
import secrets
import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from clients import Curl, Fetch, Leave, Listen, Outcome, Rpc, other_server, target
from conftest import NO_WAIT
from fleet import Fleet, get, wait_for
from services import COMMANDS, Service


class LeaveHttp2(Curl):
    """Leaves at a header that announces more than a byte, or else once the body has begun."""

    def __init__(self, service, plan):
        super().__init__("--http2-prior-knowledge --max-filesize 1", service, plan, subprocess.PIPE)
        with self._curl.stdout as body:
            body.read(1)
        self._curl.wait()


class GiveUpHttp2(Curl):
    def __init__(self, service, plan):
        super().__init__("--http2-prior-knowledge", service, plan)
        self.kill = self._curl.kill


@pytest.fixture
def own():
    with ExitStack() as stack:
        yield lambda started: stack.enter_context(closing(started))


@pytest.fixture
def alone(own, tmp_path):
    return own(Fleet(tmp_path, 1, NO_WAIT))


def hanging(client, service, plan):
    before = len(service.printed("hanging"))
    request = client(service, plan)
    wait_for(lambda: len(service.printed("hanging")) > before)
    return request


def streaming(service, plan):
    request = Listen(service, plan)
    wait_for(lambda: request.outcome() == Outcome.STREAMING)
    return request


def rules(fleet, requests):
    """What each has fired by the time that its span is stored, other than for its duration."""
    for request in requests.values():
        fleet.flag(request)
    traces = {name: fleet.latest(request, has_server_span) for name, request in requests.items()}
    return {
        name: {rule for rule, _ in trace.triggers} & {"failed", "aborted", "cancelled", "crash"}
        for name, trace in traces.items()
    }


def has_server_span(trace):
    return any(span["kind"] == 2 for span in trace.spans)


@pytest.mark.parametrize(
    ("make", "begun", "unanswered"),
    [
        ("netty", {"stream": {"aborted"}}, {"hang": {"aborted"}}),
        ("undertow", {"endless": {"failed"}, "stream": {"aborted"}}, {"outlast": {"aborted"}}),
        ("grizzly", {"endless": {"aborted"}}, {"outlast": {"aborted"}}),
        ("jetty", {"endless": {"aborted"}, "events": {"aborted"}, "work-on": set()}, {}),
        ("armeria", {"stream": {"failed"}}, {}),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_stop_fires_for_each_response_that_is_not_whole(own, alone, make, begun, unanswered):
    service = own(Service(alone, 0, "java", COMMANDS["java"]))
    cut = {plan: hanging(Listen, service, f"{make}:{plan}") for plan in unanswered}
    cut |= {plan: streaming(service, f"{make}:{plan}") for plan in begun}
    Fetch(service, f"{make}:stop").outcome()
    assert rules(alone, cut) == begun | unanswered


def test_tomcats_stop_fires_for_each_response_that_is_not_whole(own, alone):
    service = own(Service(alone, 0, "java", COMMANDS["java"], SERVER_SHUTDOWN="immediate"))
    cut = {"outlast": hanging(Listen, service, "outlast")}
    cut |= {plan: streaming(service, plan) for plan in ("unguarded", "open-events", "work-on")}
    cut["gRPC"] = Rpc(service, "Run/stop")
    assert cut["gRPC"].outcome() == Outcome.FAILED
    service.process.terminate()
    service.process.wait()
    aborted = {plan: {"aborted"} for plan in ("outlast", "unguarded", "open-events")}
    assert rules(alone, cut) == aborted | {"work-on": set(), "gRPC": {"failed"}}


@pytest.mark.parametrize("language", ["java", "java_sdk"])
def test_a_call_that_its_connections_age_cuts_off_is_undecided(own, alone, language):
    service = own(Service(alone, 0, language, COMMANDS[language], SHORT_LIVES="1"))
    call = Rpc(service, "Run/unfinished")
    assert call.outcome() == Outcome.FAILED
    assert rules(alone, {"call": call}) == {"call": {"aborted"}}


@pytest.mark.xdist_group("java")
def test_a_client_that_leaves_is_no_error(fleet, running):
    service = running("java")
    left = {plan: LeaveHttp2(service, plan) for plan in ("armeria:owe", "jetty:endless", "unguarded")}
    left["grizzly:endless"] = Leave(service, "grizzly:endless")
    given_up = ("jetty:hang", "armeria:hang", "netty:hang", "poll")
    for plan in given_up:
        left[plan] = hanging(GiveUpHttp2, service, plan)
        left[plan].kill()
    fired = rules(fleet, left)
    # Tomcat shows a reset as the client's only while the connection lasts, and curl closes that too.
    assert fired.pop("unguarded") <= {"aborted"} and fired.pop("poll") == {"aborted"}
    assert fired == {plan: {"cancelled"} if plan in given_up else set() for plan in fired}


@pytest.mark.xdist_group("java")
@pytest.mark.parametrize("plan", ["jetty:untold", "jetty:untold-unguarded", "jetty:untold-twice"])
def test_a_write_that_fails_before_jetty_has_told_its_request_why_is_no_error(fleet, running, plan):
    client = hanging(GiveUpHttp2, running("java"), plan)
    client.kill()
    assert rules(fleet, {plan: client}) == {plan: set()}


@pytest.mark.xdist_group("java")
@pytest.mark.parametrize(("path", "status"), [("/refuse", b"413"), ("/ok", b"200")])
def test_an_upload_that_goes_on_after_grizzly_has_answered_is_one_request(fleet, running, path, status):
    service = running("java")
    host, port = other_server(service, "grizzly").split(":")
    with socket.create_connection((host, int(port))) as stream:

        def post(path, length):
            request = SimpleNamespace(trace_id=secrets.token_hex(16))
            parent = f"traceparent: 00-{request.trace_id}-00000000000000aa-01"
            stream.sendall(f"POST {path} HTTP/1.1\r\nhost: x\r\ncontent-length: {length}\r\n{parent}\r\n\r\n".encode())
            return request

        upload = post(path, 4000)
        assert stream.recv(1000).split()[1] == status
        for _ in range(4):
            stream.sendall(bytes(1000))
            # Each piece must be a read of its own.
            get(target(service, "grizzly:ok"))
        # Grizzly closes the connection after a 413.
        assert status == b"413" or fleet.first(post("/fail", 0)).counts == {"java": 1}
    fleet.flag(upload)
    trace = fleet.first(upload)
    assert (trace.counts, trace.is_complete, trace.stored["class"]) == ({"java": 1}, True, "manual"), trace


def test_a_body_that_stalls_after_its_first_byte_fires_and_a_stream_does_not(own, alone):
    service = own(Service(alone, 0, "java", COMMANDS["java"]))
    stream = streaming(service, "stream")
    plans = ("owe", "netty:owe", "undertow:owe", "jetty:owe", "grizzly:owe", "armeria:owe")
    stalled = {plan: streaming(service, plan) for plan in plans}
    fired = {plan: alone.first(request).triggers for plan, request in stalled.items()}
    assert fired == {plan: {("still_open", "java")} for plan in plans}
    assert not alone.read(stream)


def test_a_service_that_starts_before_its_hosts_first_agent_loses_nothing_and_fires_for_no_inner_failure(own, tmp_path):
    fleet = own(Fleet(tmp_path, 2, NO_WAIT))
    agent, caller = fleet.nodes["host-0"], own(Service(fleet, 1, "caller", COMMANDS["java_sdk"]))
    fleet.first(get(f"{caller}/fail"))
    os.kill(agent["pid"], signal.SIGKILL)
    shutil.rmtree(Path(agent["data_dir"], "rings"))
    service = own(Service(fleet, 0, "early", COMMANDS["java_sdk"]))
    inner, failed = get(f"{caller}/call/{service}/call/{caller}/fail"), get(f"{service}/fail")
    wait_for(
        lambda: any(failed.trace_id in spool.read_bytes().hex() for spool in Path(agent["data_dir"]).glob("*/*.spool"))
    )
    get(f"{service}/ok")
    service.close()
    with subprocess.Popen(agent["command"]) as started:
        try:
            assert ("failed", "early") in fleet.first(failed).triggers
            trace = fleet.latest(inner, lambda trace: trace.counts["early"] == 2)
            assert [(trigger["rule"], trigger["service"]) for trigger in trace.stored["triggers"]] == [
                ("failed", "caller")
            ]
        finally:
            started.kill()
