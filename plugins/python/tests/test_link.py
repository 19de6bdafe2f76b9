"""Where a process's records go, and what its ring does when it is inherited or its descriptor is closed."""

import fcntl
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import closing
from unittest.mock import Mock

import pytest
from conftest import INBOUND, KEY, SIGNATURE, TRAIL, outlines
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

from backtrail_opentelemetry import patches
from backtrail_opentelemetry.exporters import skip_copies
from backtrail_opentelemetry.link import Link, agent_headers
from backtrail_opentelemetry.outbox import Outbox


def link_to(sdk, agent, counts=True):
    link = Link(agent.address, sdk.processor._tracer, Mock(), lambda: counts)
    link.start()
    link.stop()
    return link


def wait_until(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def stamps(agent):
    return [span["attributes"][0]["value"]["stringValue"] for span in agent.spans]


def test_a_process_looks_after_its_requests_though_no_agent_answers(sdk, agent):
    agent.up, looks = False, Mock()
    Link(agent.address, sdk.processor._tracer, Mock(), looks).flush()
    looks.assert_called_once()


def test_a_log_handler_and_a_span_processor_may_flush(sdk, agent, monkeypatch):
    flushed = []
    link = Link(agent.address, sdk.processor._tracer, Mock(), lambda: flushed.append(link.flush()))
    monkeypatch.setattr("backtrail_opentelemetry.link._log.warning", lambda *_: flushed.append(link.flush()))
    agent.mounted = False
    threading.Thread(target=link.flush, daemon=True).start()
    wait_until(lambda: len(flushed) == 2)


def test_a_process_that_starts_while_its_agent_is_down_writes_to_a_ring(sdk, agent):
    agent.up = False
    link = link_to(sdk, agent)
    outlet = link.outlet()
    agent.up = True
    link.flush()
    assert outlet and (link.ring, link.outlet(), agent.spans) == (outlet, outlet, [])


def test_with_no_agent_and_a_folder_that_cannot_be_made_spans_are_left_to_the_exporter(sdk, agent):
    agent.up = False
    link = link_to(sdk, agent)
    agent.rings.rmdir()
    agent.rings.touch()
    assert link.outlet() is None


@pytest.mark.parametrize("answer", [b"HTTP/1.0 404 Not Found\r\n\r\n", bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])])
def test_a_process_whose_endpoint_is_a_collector_makes_no_folder_and_leaves_its_spans_to_the_exporter(
    sdk, agent, monkeypatch, answer
):
    monkeypatch.setattr(agent.RequestHandlerClass, "do_GET", lambda handler: handler.wfile.write(answer))
    agent.rings.rmdir()
    assert (link_to(sdk, agent).outlet(), agent.rings.exists()) == (None, False)


@pytest.mark.parametrize("has_agent", [False, True])
def test_a_process_that_starts_before_its_collector_keeps_its_ring_only_if_an_agent_has_left_its_key(
    sdk, agent, monkeypatch, has_agent
):
    agent.up = False
    if has_agent:
        (agent.rings / "trail.key").write_text(KEY)
    link = link_to(sdk, agent)
    assert link.outlet() and (link.copy_stamp == "copy") == has_agent
    monkeypatch.setattr(agent.RequestHandlerClass, "do_GET", lambda handler: handler.send_error(404))
    agent.up = True
    link.flush()
    assert (link.outlet() is not None, any(agent.rings.glob("*.ring"))) == (has_agent, has_agent)


@pytest.mark.parametrize("is_agents", [True, False])
def test_a_process_that_starts_before_any_agent_makes_the_folder_and_sends_what_no_agent_reads_there(
    sdk, agent, monkeypatch, is_agents
):
    agent.up, agent.mounted = False, is_agents
    agent.rings.rmdir()
    monkeypatch.setattr(sdk.processor, "_link", link := link_to(sdk, agent))
    sdk.processor.hub.forget()
    sdk.tracer.start_span("early").end()
    assert len(list(agent.rings.glob("*.ring"))) == 1
    agent.up = True
    link.flush()
    link.flush()
    sdk.processor.hub.forget()
    assert ("early" in [span.get("name") for span in agent.spans]) == (not is_agents)


def test_a_span_outlasts_a_proxy_that_answers_404_until_the_first_agent_starts(sdk, agent, monkeypatch):
    agent.rings.rmdir()
    with monkeypatch.context() as proxy:
        for method in ("do_GET", "do_POST"):
            proxy.setattr(agent.RequestHandlerClass, method, lambda handler: handler.send_error(404))
        monkeypatch.setattr(sdk.processor, "_link", link := link_to(sdk, agent))
        sdk.processor.hub.forget()
        sdk.tracer.start_span("early").end()
        stamp = link.copy_stamp
    agent.rings.mkdir()
    agent.mounted = False
    link.flush()
    link.flush()
    sdk.processor.hub.forget()
    assert "early" in [span.get("name") for span in agent.spans]
    # A Collector behind the proxy could have got it from the exporter.
    assert stamp.startswith("copy 0 ")


def test_without_the_agents_folder_lines_go_by_otlp_after_a_heartbeat_and_wait_for_the_agent(sdk, agent):
    agent.mounted = False
    link = link_to(sdk, agent)
    assert link.outlet() and link.ring is None
    link.outbox.write(link._tracer.note(1, "line"))
    for agent.up in (False, True):
        link.flush()
    assert stamps(agent) == ["1 1 note 700\n.", "line", "1 1 note 700\n."]


def test_a_process_that_cannot_count_its_calls_sends_heartbeats_despite_its_ring(sdk, agent):
    assert link_to(sdk, agent, counts=False).ring
    assert stamps(agent) == ["1 1 note 700\n."]


def test_a_line_that_the_agent_refuses_holds_up_no_other(sdk, agent):
    agent.mounted = False
    link = link_to(sdk, agent)
    agent.spans.clear()
    for line in ("1", None, "2", "3"):
        link.outbox.write(link._tracer.note(1, line) if line else b"\x0a\x01\xff")
    link.flush()
    assert [stamp for stamp in stamps(agent) if len(stamp) == 1] == ["1", "2", "3"]


@pytest.mark.parametrize(
    ("traces", "general"),
    [
        ("", "Authorization=Bearer%20a+b%3D"),
        (" x = 1 , authorization = Bearer a+b= ", "authorization=other"),
        ("odd,x=a%0D%0A%0D%0A,y=%E2%82%AC,a%20b=1,content-length=1,authorization=Bearer%20a+b=,", ""),
    ],
)
def test_every_request_to_the_agent_has_the_exporters_headers(sdk, agent, monkeypatch, traces, general):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TRACES_HEADERS", traces)
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_HEADERS", general)
    agent.mounted, agent.token = False, "Bearer a+b="
    link = link_to(sdk, agent)
    assert stamps(agent) == ["1 1 note 700\n."]
    link.outbox.write(link._tracer.note(1, "failure"), is_failure=True)
    wait_until(lambda: "failure" in stamps(agent))


@pytest.mark.parametrize("endpoint", ["https://vendor.test", "vendor.test:443"])
def test_headers_for_an_endpoint_with_tls_are_not_sent_in_clear(monkeypatch, endpoint):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_HEADERS", "api-key=secret")
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", endpoint)
    assert agent_headers() == {}


def test_a_process_that_its_agent_shuts_out_takes_a_new_key_from_the_folder(sdk, agent):
    agent.token = "Bearer a"
    outlet = link_to(sdk, agent).outlet()
    (agent.rings / "trail.key").write_text(KEY)
    wait_until(lambda: outlet.signed_parent(INBOUND["traceparent"] + ",x", TRAIL + SIGNATURE))


def test_a_wrong_token_is_logged_once_and_its_lines_wait(sdk, agent, caplog):
    agent.token = "Bearer a"
    link = link_to(sdk, agent)
    link.outbox.write(link._tracer.note(1, "line"))
    for agent.token in ("Bearer a", "Bearer a", None):
        link.flush()
    assert (caplog.text.count("OTEL_EXPORTER_OTLP_HEADERS"), stamps(agent)) == (1, ["line"])


def test_without_the_folder_a_failure_leaves_at_once_and_is_not_sent_again(sdk, agent):
    agent.mounted = False
    link = link_to(sdk, agent)
    link.outbox.write(link._tracer.note(1, "failure"), is_failure=True)
    wait_until(lambda: "failure" in stamps(agent))
    link.flush()
    assert stamps(agent).count("failure") == 1


def test_a_failure_takes_its_visits_unsent_lines_with_it(sdk, agent):
    agent.mounted = False
    link = link_to(sdk, agent)
    for stamp, visit in [("earlier", 1), ("other", 2), ("failure", 1)]:
        link.outbox.write(link._tracer.note(1, stamp), stamp == "failure", visit)
    wait_until(lambda: "failure" in stamps(agent))
    assert stamps(agent)[-2:] == ["earlier", "failure"] and "other" not in stamps(agent)


def test_what_does_not_fit_beside_a_failure_follows_it_at_once(sdk, agent):
    agent.mounted = False
    link = link_to(sdk, agent)
    link.outbox.write(link._tracer.note(1, " " * (60 << 10)) + link._tracer.note(1, "earlier"))
    link.outbox.write(link._tracer.note(1, "failure"), is_failure=True)
    wait_until(lambda: {"earlier", "failure"} <= set(stamps(agent)))


def test_failures_that_a_full_outbox_drops_are_told_to_the_agent_in_one_note_however_often_that_is_sent(sdk):
    outbox, bodies = Outbox(sdk.processor._tracer, {}), []

    def fail(body):
        bodies.append(body)
        raise OSError

    for is_failure in (True, False, True):
        outbox.write(b"x" * (21 << 20), is_failure)
    with pytest.raises(OSError):
        outbox.send(fail)
    for _ in range(2):
        outbox.send(bodies.append)
    assert len(bodies) == 2 and bodies[0] == bodies[1] and bodies[0].count(b"dropped 2") == 1


def test_a_worker_that_was_forked_in_c_gets_an_exporting_thread_for_its_exit_to_wait_for(sdk, monkeypatch):
    exporter, provider = InMemorySpanExporter(), sdk.provider
    monkeypatch.setattr(provider._active_span_processor, "_span_processors", ())
    exporter._endpoint = "http://agent:4318"
    provider.add_span_processor(batching := BatchSpanProcessor(exporter))
    skip_copies(provider._active_span_processor, "agent:4318")
    # Such a fork runs no hook, so it shows only in the process's ID.
    batch = batching._batch_processor
    parents_thread, parents_alarm, batch._pid = batch._worker_thread, batch._worker_awaken, os.getppid()
    for _ in range(3):
        sdk.tracer.start_span("GET").end()
    batching.shutdown()
    parents_alarm.set()
    assert batch._worker_thread is not parents_thread
    assert [span.attributes["backtrail.visit"] for span in exporter.get_finished_spans()] == ["copy"]


def test_a_hook_that_does_not_fit_makes_the_process_send_heartbeats_at_once(sdk, agent, request):
    link = link_to(sdk, agent)
    assert (patches.misfits, stamps(agent)) == (set(), [])
    request.addfinalizer(patches.misfits.clear)
    patches.on_import("os", lambda module: module.no_such_function)
    link.flush()
    assert stamps(agent) == ["1 1 note 700\n."]


LATER_SDK = """
from opentelemetry.sdk.trace import TracerProvider, _Span
import backtrail_opentelemetry

stock_init = _Span.__init__
_Span.__init__ = lambda span, *args, **kwargs: stock_init(span, *args, **kwargs) or setattr(span, "_unknown", [])
backtrail_opentelemetry.install(provider := TracerProvider())
assert type(provider.get_tracer("test").start_span("job")) is _Span
"""


def test_an_sdk_that_does_not_fit_keeps_its_own_spans_and_the_agent_is_told(agent, monkeypatch):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", agent.address)
    subprocess.run([sys.executable, "-c", LATER_SDK], check=True, timeout=120)
    assert set(stamps(agent)) == {"1 1 note 700\n."}


def is_locked(ring):
    with ring.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def test_a_forked_child_does_not_hide_its_parents_death(sdk):
    before, (wait, release) = set(sdk.rings.glob("*.ring")), socket.socketpair()
    if (parent := os.fork()) == 0:
        sdk.tracer.start_span("work")
        if os.fork() == 0:
            release.close()
            wait.send(b"x")
            wait.recv(1)
        os._exit(0)
    os.waitpid(parent, 0)
    with closing(wait), closing(release):
        release.recv(1)
        (ring,) = set(sdk.rings.glob("*.ring")) - before
        # Linux may free a process's mappings, one of which has the lock, a moment after its exit.
        wait_until(lambda: not is_locked(ring))


DAEMON = """
import os, pathlib, sys
from opentelemetry.sdk.trace import TracerProvider
import backtrail_opentelemetry
link = backtrail_opentelemetry.install(provider := TracerProvider()).link()
os.closerange(3, 100)
files = [os.open(f"{sys.argv[1]}/{number}.csv", os.O_RDWR | os.O_CREAT) for number in range(8)]
for name in ("kept", "replaced"):
    link.ring.maintain()
    provider.get_tracer("test").start_span(name).end()
    input("\\n")
for file in files:
    os.write(file, b"row")
"""


def test_a_process_that_closes_its_descriptors_goes_on_in_its_ring_and_its_new_files_are_left_alone(sdk, tmp_path):
    before, pipes = set(sdk.rings.glob("*.ring")), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", DAEMON, tmp_path], **pipes) as daemon:
        assert daemon.stdout.readline()
        (ring,) = set(sdk.rings.glob("*.ring")) - before
        assert is_locked(ring) and sdk.recorded()[-1]["name"] == "kept"
        ring.unlink()
        daemon.communicate(b"\n\n")
    assert {path.read_bytes() for path in tmp_path.glob("*.csv")} == {b"row"}
    assert outlines(sdk) == [["note", "begin entry"], ["entry", "end 1"]] * 2


EMPTIED_RING = """
import faulthandler, mmap, os, pathlib, resource, sys, tempfile
from opentelemetry.sdk.trace import TracerProvider
import backtrail_opentelemetry
backtrail_opentelemetry.install(provider := TracerProvider())
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
span = provider.get_tracer("test").start_span("job")
faulthandler.enable()
if sys.argv[1] == "ring":
    os.truncate(*pathlib.Path(sys.argv[2]).glob("*.ring"), 0)
    span.end()
else:
    with tempfile.TemporaryFile() as file:
        file.truncate(1)
        own = mmap.mmap(file.fileno(), 1)
        file.truncate(0)
        own[0]
"""


@pytest.mark.parametrize(("emptied", "status"), [("ring", 0), ("own file", -signal.SIGBUS)])
def test_under_faulthandler_a_process_outlives_an_emptied_ring_but_no_fault_of_its_own(
    agent, monkeypatch, emptied, status
):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", agent.address)
    assert subprocess.run([sys.executable, "-c", EMPTIED_RING, emptied, agent.rings], timeout=120).returncode == status
