"""Faults of a plug-in's own means. Each case has a fleet of its own, since it puts all that fleet's traces in doubt."""

import os
import re
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, closing
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest
from clients import Outcome, Rpc
from conftest import NO_WAIT, each
from fleet import PROGRAMS, ROOT, Fleet, Request, get, wait_for
from outside import FolderHider, Outside
from services import COMMANDS, Service

with_spool = pytest.mark.parametrize("language", each("go", "java_sdk", "node"))


def spools(agent):
    return [path for path in Path(agent["data_dir"], "rings").iterdir() if path.suffix in (".spool", ".ring")]


@pytest.fixture
def own():
    with ExitStack() as stack:
        yield lambda started: stack.enter_context(closing(started))


@with_spool
def test_a_process_that_lives_and_dies_while_the_agent_is_down_loses_nothing(own, tmp_path, language):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    agent = fleet.nodes["host-0"]
    os.kill(agent["pid"], signal.SIGKILL)
    service = own(Service(fleet, 0, language, COMMANDS[language]))
    failed, hung = get(f"{service}/fail"), Request(f"{service}/hang")
    wait_for(lambda: service.printed("hanging"))
    # A response may leave before its span ends, and a kill between the two is rightly a crash.
    ending = b"/fail" if language == "node" else b"end 1"
    wait_for(lambda: any(ending in path.read_bytes() for path in spools(agent)))
    # Node has written the visit's End by the time that it answers again.
    get(f"{service}/ok")
    service.close()
    with subprocess.Popen(agent["command"]) as restarted:
        try:
            assert fleet.first(failed).triggers == {("failed", language)}
            assert fleet.first(failed).counts == {language: 1}
            assert fleet.first(hung.finish()).triggers == {("crash", language)}
        finally:
            restarted.kill()


@pytest.mark.parametrize("harm", [Path.unlink, lambda spool: os.truncate(spool, 0)], ids=["removed", "emptied"])
@pytest.mark.parametrize("language", each("go", "java_sdk", "node", "python", "rust"))
def test_a_spool_that_is_harmed_is_replaced(own, tmp_path, language, harm):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    service = own(Service(fleet, 0, language, COMMANDS[language]))
    hung = Request(f"{service}/hang")
    wait_for(lambda: service.printed("hanging"))
    [spool] = spools(service.agent)
    with spool.open() as old:
        harm(spool)
        assert get(f"{service}/ok").status == 200
        if spool.suffix == ".ring":
            # A new ring has its name before it is in use, and lists the open request only after that.
            [new] = wait_for(lambda: set(spools(service.agent)) - {spool})
            wait_for(lambda: bytes.fromhex(hung.trace_id) in new.read_bytes())
        else:
            wait_for(lambda: spool.exists() and not os.path.samestat(spool.stat(), os.fstat(old.fileno())))
    assert fleet.first(get(f"{service}/fail")).counts == {language: 1}
    service.close()
    assert fleet.first(hung.finish()).triggers == {("crash", language)}


def without_folder(own, fleet, language, hider=FolderHider):
    class Hider(hider):
        agent = fleet.nodes["host-0"]["otlp_http"].removeprefix("http://")

    endpoint = f"http://{own(Outside(Hider))}"
    return own(Service(fleet, 0, language, COMMANDS[language], OTEL_EXPORTER_OTLP_ENDPOINT=endpoint))


@pytest.mark.parametrize("language", each("go", "java_sdk"))
def test_without_the_agents_folder_a_failure_just_before_an_exit_fires(own, tmp_path, language):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    holds, is_held = threading.Event(), threading.Event()

    class Holder(FolderHider):
        """Keeps the plug-in's own thread waiting, so that it cannot win the race with the exit."""

        def do_GET(self):
            if not holds.is_set():
                return super().do_GET()
            is_held.set()
            return service.process.wait()

    service = without_folder(own, fleet, language, Holder)
    # On a busy machine the first request for an introduction may time out.
    fleet.first(get(f"{service}/fail"))
    sender = get(f"{service}/publish")
    holds.set()
    wait_for(is_held.is_set)
    get(f"{service}/die/{sender.body}")
    assert service.process.wait() == 1
    assert fleet.first(sender).triggers == {("failed", language)}


@pytest.mark.parametrize("language", each("go", "java_sdk"))
@pytest.mark.parametrize("finds_folder", [False, True])
def test_a_span_from_before_the_agent_is_stored_once_though_an_exporter_sends_it_too(
    own, tmp_path, language, finds_folder
):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))

    class LateAgent(FolderHider):
        agent = str(own(Outside(BaseHTTPRequestHandler)))
        disguise = b"" if finds_folder else FolderHider.disguise

    settings = {
        "TRACING": "exporter",
        "OTEL_BSP_SCHEDULE_DELAY": "600000",
        "OTEL_EXPORTER_OTLP_ENDPOINT": f"http://{own(Outside(LateAgent))}",
        "BACKTRAIL_DATA_DIR": str(tmp_path / "none"),
    }
    service = own(Service(fleet, 0, language, COMMANDS[language], **settings))
    early = get(f"{service}/fail")
    LateAgent.agent = service.agent["otlp_http"].removeprefix("http://")
    fleet.first(early)
    get(f"{service}/flush")
    fleet.flag(early)
    assert fleet.latest(early, lambda trace: len(trace.triggers) == 2).counts == {language: 1}
    assert fleet.first(get(f"{service}/fail")).is_complete == finds_folder


@pytest.mark.xdist_group("go")
def test_a_span_from_before_the_agent_is_stored_once_though_its_exporter_comes_before_its_spool(own, tmp_path):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    is_known = threading.Event()

    class Unknown(FolderHider):
        agent, disguise = fleet.nodes["host-0"]["otlp_http"].removeprefix("http://"), b""

        def do_GET(self):
            return super().do_GET() if is_known.is_set() else self.send_error(503)

    settings = {
        "OTEL_EXPORTER_OTLP_ENDPOINT": f"http://{own(Outside(Unknown))}",
        "BACKTRAIL_DATA_DIR": str(tmp_path / "none"),
    }
    service = own(Service(fleet, 0, "go", COMMANDS["go"], TRACING="exporter", OTEL_BSP_SCHEDULE_DELAY="10", **settings))
    fleet.first(early := get(f"{service}/fail"))
    is_known.set()
    wait_for(lambda: spools(service.agent))
    fleet.first(get(f"{service}/fail"))
    fleet.flag(early)
    assert fleet.latest(early, lambda trace: len(trace.triggers) == 2).counts == {"go": 1}


@pytest.mark.xdist_group("go")
def test_a_grpc_handler_whose_panic_kills_its_server_has_failed_and_crashed(own, tmp_path):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    call = Rpc(own(Service(fleet, 0, "go", COMMANDS["go"])), "Run/panic")
    assert call.outcome() == Outcome.FAILED
    [span] = fleet.latest(call, lambda trace: ("crash", "go") in trace.triggers).spans
    assert span["status"] == {"code": 2, "message": "out of parcels"}


@with_spool
def test_without_the_agents_folder_a_trace_is_whole_but_unverified(own, tmp_path, language):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    service = without_folder(own, fleet, language)
    trace = fleet.latest(get(f"{service}/call/{service}/fail"), lambda trace: trace.counts == {language: 3})
    assert trace.gaps == {"unverified"}
    assert language in trace.stored["gaps"][0]["detail"]
    assert "cannot write to" in service.log.read_text()


@pytest.mark.xdist_group("go")
def test_a_host_stops_vouching_once_a_hook_does_not_fit(own, tmp_path):
    fleet = own(Fleet(tmp_path, 2, NO_WAIT))
    service, other = own(Service(fleet, 0, "go", COMMANDS["go"])), own(Service(fleet, 1, "rust", COMMANDS["rust"]))
    assert fleet.first(get(f"{other}/call/{service}/fail")).is_complete
    get(f"{service}/unhook")
    wait_for(lambda: "lacks backtrail.Propagator" in Path(service.agent["log"]).read_text())
    gaps = fleet.first(get(f"{other}/fail")).stored["gaps"]
    assert [(gap["reason"], gap["host"]) for gap in gaps] == [("unverified", "host-0")]


@pytest.mark.xdist_group("go")
def test_a_go_build_with_no_overlay_is_named_with_its_cure_until_it_is_cleared(own, tmp_path):
    fleet = own(Fleet(tmp_path, 2, NO_WAIT, "--agent-flags=--horizon 6s"))
    plain = own(Service(fleet, 0, "rates", [ROOT / "target/go/cases-without-overlay"]))
    other = own(Service(fleet, 1, "other", COMMANDS["go"]))

    def run(*words):
        command = [PROGRAMS / "backtrail", *words, "--url", fleet.nodes["store-0"]["http"]]
        return subprocess.run(command, capture_output=True, text=True)

    wait_for(lambda: run("status").stdout, lambda shown: re.search(r"rates +host-0 +Go was built without", shown))
    [gap] = fleet.first(get(f"{other}/fail")).stored["gaps"]
    assert gap["host"] == "host-0" and ": rates (Go was built without -overlay; add it" in gap["detail"]
    assert "rates is still listed on host-0" in run("clear-service", "rates").stderr
    assert "no host lists other" in run("clear-service", "other").stderr
    plain.close()
    wait_for(lambda: run("clear-service", "rates"), lambda done: done.stdout.startswith("Cleared rates on 1 host"))
    assert "NO COUNTS" not in run("status").stdout
    # The host vouches only for requests that began after the clearing. One from outside may have begun a minute ago.
    [gap] = fleet.first(get(f"{other}/fail")).stored["gaps"]
    assert (gap["host"], gap["reason"], gap["cause"]) == ("host-0", "unverified", "evicted")
    time.sleep(62)
    assert fleet.first(get(f"{other}/fail")).is_complete


@pytest.mark.parametrize("language", each("go", "java"))
def test_a_request_that_hangs_fires_and_a_stream_does_not(own, tmp_path, language):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT, "--agent-flags=--horizon 12s"))
    service = own(Service(fleet, 0, language, COMMANDS[language]))
    get(f"{service}/ok")
    stream = Request(f"{service}/stream")
    with stream.connection.getresponse():
        [trigger] = fleet.first(Request(f"{service}/hang")).stored["triggers"]
    assert trigger["rule"] == "still_open" and "plan" in trigger["operation"]
    assert get(f"{fleet.nodes['store-0']['http']}/api/v1/traces/{stream.trace_id}").status == 404


@pytest.mark.parametrize("language", each("go", "java"))
def test_a_hang_fires_and_a_stream_does_not_though_their_pool_was_lost(own, tmp_path, language):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    service, agent = own(Service(fleet, 0, language, COMMANDS[language])), fleet.nodes["host-0"]
    hung = Request(f"{service}/hang")
    wait_for(lambda: service.printed("hanging"))
    # The agent has read the hung request's Begin by the time that a later one is stored.
    fleet.first(get(f"{service}/fail"))
    os.kill(agent["pid"], signal.SIGKILL)
    stream, [spool] = Request(f"{service}/stream"), spools(agent)
    with stream.connection.getresponse(), spool.open("r+b") as file:
        wait_for(lambda: b"http send" in spool.read_bytes())
        # The stream's lines are lost with the file.
        file.truncate(0)
        Path(agent["data_dir"], "pool").unlink()
        with subprocess.Popen([*agent["command"], "--horizon=6s"]) as restarted:
            try:
                assert [trigger["rule"] for trigger in fleet.first(hung).stored["triggers"]] == ["still_open"]
                assert get(f"{fleet.nodes['store-0']['http']}/api/v1/traces/{stream.trace_id}").status == 404
            finally:
                restarted.kill()


@pytest.mark.xdist_group("java_sdk")
def test_a_request_that_outlasts_the_sdk_is_not_complete(own, tmp_path):
    fleet = own(Fleet(tmp_path, 2, NO_WAIT))
    service = own(Service(fleet, 0, "java_sdk", COMMANDS["java_sdk"]))
    other = own(Service(fleet, 1, "rust", COMMANDS["rust"]))
    gaps = fleet.first(get(f"{other}/call/{service}/shutdown/call/{other}/fail")).stored["gaps"]
    assert [(gap["reason"], gap["host"]) for gap in gaps] == [("unrecorded", "host-0")]


@pytest.mark.xdist_group("java")
def test_a_request_that_spring_finishes_as_the_jvm_exits_is_complete(own, tmp_path):
    fleet = own(Fleet(tmp_path, 2, NO_WAIT))
    service = own(Service(fleet, 0, "java", COMMANDS["java"]))
    other = own(Service(fleet, 1, "rust", COMMANDS["rust"]))
    request = Request(f"{other}/call/{service}/drain/call/{other}/fail")
    wait_for(lambda: service.printed("draining"))
    service.process.terminate()
    trace = fleet.first(request.finish())
    assert (trace.is_complete, trace.counts) == (True, {"rust": 3, "java": 2}), trace
    assert service.process.wait() == 128 + signal.SIGTERM


EXPORTING = {
    "go": COMMANDS["go"],
    "java_sdk": COMMANDS["java_sdk"],
    "node": COMMANDS["node"],
    "python": [word for word in COMMANDS["python"] if word != "OTEL_TRACES_EXPORTER=none"],
}


def exporting(own, fleet, language, endpoint, data_dir):
    settings = {"OTEL_EXPORTER_OTLP_ENDPOINT": f"http://{own(Outside(endpoint))}", "BACKTRAIL_DATA_DIR": str(data_dir)}
    return own(
        Service(fleet, 0, language, EXPORTING[language], TRACING="exporter", OTEL_BSP_SCHEDULE_DELAY="10", **settings)
    )


@pytest.mark.parametrize("language", each(*EXPORTING))
def test_a_process_that_starts_before_its_collector_leaves_its_spans_to_the_exporter(own, tmp_path, language):
    fleet, rings = own(Fleet(tmp_path, 1, NO_WAIT)), tmp_path / "no-agent/rings"
    is_up = threading.Event()
    # Another process has made the folder.
    rings.mkdir(parents=True)

    class Collector(FolderHider):
        agent = fleet.nodes["host-0"]["otlp_http"].removeprefix("http://")

        def do_GET(self):
            self.send_error(404 if is_up.is_set() else 503)

    service = exporting(own, fleet, language, Collector, rings.parent)
    assert fleet.first(get(f"{service}/fail")).counts == {language: 1}
    assert any(rings.iterdir())
    is_up.set()
    wait_for(lambda: not any(rings.iterdir()))
    assert fleet.first(get(f"{service}/fail")).counts == {language: 1}
    assert not any(rings.iterdir())


@pytest.mark.parametrize("language", each("node", "python"))
def test_an_export_from_before_the_first_agent_is_no_stock_sdks(own, tmp_path, language):
    fleet = own(Fleet(tmp_path, 1, NO_WAIT))
    exported = threading.Event()

    class Unknown(FolderHider):
        agent = fleet.nodes["host-0"]["otlp_http"].removeprefix("http://")

        def do_GET(self):
            self.send_error(503)

        def do_POST(self):
            # The agent reads the ring before it takes an export, as one that starts does.
            fleet.first(early)
            super().do_POST()
            exported.set()

    data_dir = Path(fleet.nodes["host-0"]["data_dir"])
    os.kill(fleet.nodes["host-0"]["pid"], signal.SIGSTOP)
    try:
        (data_dir / "rings/trail.key").unlink()
        service = exporting(own, fleet, language, Unknown, data_dir)
        (early := Request(f"{service}/fail")).finish()
    finally:
        os.kill(fleet.nodes["host-0"]["pid"], signal.SIGCONT)
    wait_for(exported.is_set)
    assert fleet.first(get(f"{service}/fail")).is_complete
