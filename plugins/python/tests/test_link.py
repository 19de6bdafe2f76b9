"""Where a process's records go, and what a spool does when it is full, removed or inherited."""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import closing

import pytest
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

from backtrail_opentelemetry import otlp, spool
from backtrail_opentelemetry.link import Link
from backtrail_opentelemetry.outbox import Outbox
from backtrail_opentelemetry.plugin import _skip_copies
from backtrail_opentelemetry.spool import Spool

SOURCE = '{"scopeSpans":[{"scope":{}}]}'


def link_to(agent, counts=True):
    link = Link(agent.address, SOURCE, lambda: counts)
    link.start()
    link.stop()
    return link


def stamps(agent):
    return [span["attributes"][0]["value"]["stringValue"] for span in agent.spans]


def dropped(folder):
    return sorted(int.from_bytes(path.read_bytes()[8:16], "little") for path in folder.glob("*.spool"))


def test_a_process_that_starts_while_its_agent_is_down_writes_to_a_spool(agent):
    agent.up = False
    link = link_to(agent)
    outlet = link.outlet()
    agent.up = True
    link.flush()
    assert (type(outlet), link.outlet(), agent.spans) == (Spool, outlet, [])


def test_with_no_agent_and_no_folder_spans_are_left_to_the_exporter(agent):
    agent.up = False
    link = link_to(agent)
    os.rename(agent.rings, agent.rings.with_name("away"))
    assert link.outlet() is None


def test_without_the_agents_folder_lines_go_by_otlp_after_a_heartbeat_and_wait_for_the_agent(agent):
    agent.mounted = False
    link = link_to(agent)
    assert isinstance(link.outlet(), Outbox)
    link.outlet().write(SOURCE, otlp.stamped(otlp.note(1), "line"))
    for agent.up in (False, True):
        link.flush()
    assert stamps(agent) == ["1 1 note 700\n.", "line", "1 1 note 700\n."]


def test_a_process_that_cannot_count_its_calls_sends_heartbeats_despite_its_spool(agent):
    assert isinstance(link_to(agent, counts=False).outlet(), Spool)
    assert stamps(agent) == ["1 1 note 700\n."]


def test_a_full_spool_counts_its_drops_until_the_agent_has_read_it(tmp_path):
    outlet, line = Spool(tmp_path), json.dumps("x" * (12 << 20))
    for _ in range(4):
        outlet.write(SOURCE, line)
    (path,) = tmp_path.glob("*.spool")
    full = path.stat().st_size
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), full.to_bytes(8, "little"), 16)
    outlet.write(SOURCE, line)
    assert (dropped(tmp_path), path.stat().st_size) == ([2], full + len(line) + 3)


@pytest.mark.parametrize("lines", [0, 1])
def test_a_removed_spool_is_replaced_and_its_unread_lines_are_a_loss(tmp_path, lines):
    outlet = Spool(tmp_path)
    for _ in range(lines):
        outlet.write(SOURCE, "{}")
    shutil.rmtree(tmp_path)
    outlet.maintain()
    assert dropped(tmp_path) == [lines]


def test_spools_that_no_agent_reads_are_bounded_and_their_removal_is_a_loss(tmp_path, monkeypatch):
    monkeypatch.setattr(spool, "_MAX_FOLDER_BYTES", 1 << 20)
    Spool(tmp_path).write(SOURCE, "x" * (2 << 20))
    Spool(tmp_path)
    assert dropped(tmp_path) == [1]


def test_a_forked_child_does_not_hide_its_parents_death(sdk):
    before, (wait, release) = set(sdk.rings.glob("*.sock")), socket.socketpair()
    if (parent := os.fork()) == 0:
        sdk.tracer.start_span("work")
        if os.fork() == 0:
            release.close()
            wait.send(b"x")
            wait.recv(1)
        os._exit(0)
    os.waitpid(parent, 0)
    with closing(wait), closing(release), socket.socket(socket.AF_UNIX) as probe:
        release.recv(1)
        (lifeline,) = set(sdk.rings.glob("*.sock")) - before
        with pytest.raises(ConnectionRefusedError):
            probe.connect(str(lifeline))


def test_a_line_that_the_agent_refuses_holds_up_no_other(agent):
    agent.mounted = False
    link = link_to(agent)
    agent.spans.clear()
    for line in ("1", None, "2", "3"):
        link.outlet().write(SOURCE, otlp.stamped(otlp.note(1), line) if line else "{")
    link.flush()
    assert [stamp for stamp in stamps(agent) if len(stamp) == 1] == ["1", "2", "3"]


def test_a_full_spool_keeps_room_for_failures_and_then_counts_them(tmp_path):
    outlet = Spool(tmp_path)
    outlet.write(SOURCE, "x" * (31 << 20))
    for is_failure in (False, True, True):
        outlet.write(SOURCE, "x" * (3 << 20), is_failure)
    assert dropped(tmp_path) == [1 << 32 | 2]


def test_an_emptied_spool_is_replaced_under_its_name_with_its_sources_and_the_lines_written_since(tmp_path):
    outlet = Spool(tmp_path)
    outlet.write(SOURCE, "lost")
    (path,) = tmp_path.glob("*.spool")
    os.truncate(path, 0)
    outlet.write(SOURCE, "kept")
    outlet.maintain()
    assert (path.read_bytes()[128:].replace(b"\0", b""), dropped(tmp_path)) == (f"{SOURCE}\n0 kept\n".encode(), [1])


DAEMON = """
import os, pathlib, sys
from backtrail_opentelemetry.spool import Spool
folder = pathlib.Path(sys.argv[1])
outlet = Spool(folder)
os.closerange(3, 100)
files = [os.open(folder / f"{number}.csv", os.O_RDWR | os.O_CREAT) for number in range(8)]
outlet.write("{}", "span")
outlet.maintain()
outlet.disown()
for file in files:
    os.write(file, b"row")
"""


def test_descriptors_that_the_application_has_closed_are_left_alone(tmp_path):
    subprocess.run([sys.executable, "-c", DAEMON, tmp_path], check=True)
    assert {path.read_bytes() for path in tmp_path.glob("*.csv")} == {b"row"}
    assert sum(path.read_bytes().endswith(b"0 span\n") for path in tmp_path.glob("*.spool")) == 1


def test_without_the_folder_a_failure_leaves_at_once_and_is_not_sent_again(agent):
    agent.mounted = False
    link = link_to(agent)
    link.outlet().write(SOURCE, otlp.stamped(otlp.note(1), "failure"), is_failure=True)
    deadline = time.monotonic() + 20
    while "failure" not in stamps(agent):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    link.flush()
    assert stamps(agent).count("failure") == 1


def test_a_failure_takes_its_visits_unsent_lines_with_it(agent):
    agent.mounted = False
    link = link_to(agent)
    for stamp, visit in [("earlier", 1), ("other", 2), ("failure", 1)]:
        link.outlet().write(SOURCE, otlp.stamped(otlp.note(1), stamp), stamp == "failure", visit)
    deadline = time.monotonic() + 20
    while "failure" not in stamps(agent):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert stamps(agent)[-2:] == ["earlier", "failure"] and "other" not in stamps(agent)


def test_what_does_not_fit_beside_a_failure_follows_it_at_once(agent):
    agent.mounted = False
    link = link_to(agent)
    link.outlet().write(SOURCE, " " * (60 << 10) + otlp.stamped(otlp.note(1), "earlier"))
    link.outlet().write(SOURCE, otlp.stamped(otlp.note(1), "failure"), is_failure=True)
    deadline = time.monotonic() + 20
    while not {"earlier", "failure"} <= set(stamps(agent)):
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_failures_that_a_full_outbox_drops_are_told_to_the_agent_in_one_note_however_often_that_is_sent():
    outbox, bodies = Outbox(), []

    def fail(body):
        bodies.append(body)
        raise OSError

    for is_failure in (True, False, True):
        outbox.write(SOURCE, "x" * (21 << 20), is_failure)
    with pytest.raises(OSError):
        outbox.send(fail)
    for _ in range(2):
        outbox.send(bodies.append)
    assert len(bodies) == 2 and bodies[0] == bodies[1] and bodies[0].count(b'"dropped 2"') == 1


def test_a_process_that_closes_its_descriptors_holds_its_spool_locked_and_goes_on_in_it(tmp_path):
    outlet = Spool(tmp_path)
    outlet.write(SOURCE, "before")
    (path,), (lifeline,) = tmp_path.glob("*.spool"), tmp_path.glob("*.sock")
    for descriptor in (outlet._listener, outlet._file.descriptor):
        os.close(descriptor.number)
    with path.open() as file, pytest.raises(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    outlet.write(SOURCE, "after")
    outlet.maintain()
    assert [each.read_bytes()[1 << 20 :] for each in tmp_path.glob("*.spool")] == [b"0 before\n0 after\n"]
    with socket.socket(socket.AF_UNIX) as probe:
        probe.connect(str(lifeline))


def test_a_forked_child_does_not_keep_its_dead_parents_spool_locked(tmp_path):
    program = f"""
import os, pathlib, sys
from backtrail_opentelemetry.spool import Spool
outlet = Spool(pathlib.Path({str(tmp_path)!r}))
if not os.fork():
    outlet.disown()
    print(flush=True)
    sys.stdin.read()
"""
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() and parent.wait() == 0
        with next(tmp_path.glob("*.spool")).open() as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)


def test_a_worker_that_was_forked_in_c_gets_an_exporting_thread_for_its_exit_to_wait_for(sdk):
    exporter, provider = InMemorySpanExporter(), TracerProvider(shutdown_on_exit=False)
    exporter._endpoint = "http://agent:4318"
    provider.add_span_processor(batching := BatchSpanProcessor(exporter))
    _skip_copies(provider, "agent:4318")
    # Such a fork runs no hook, so it shows only in the process's ID.
    batch = batching._batch_processor
    parents_thread, parents_alarm, batch._pid = batch._worker_thread, batch._worker_awaken, os.getppid()
    for _ in range(3):
        (span := sdk.tracer.start_span("GET")).end()
        batching.on_end(span)
    batching.shutdown()
    parents_alarm.set()
    assert batch._worker_thread is not parents_thread
    assert [span.attributes["backtrail.visit"] for span in exporter.get_finished_spans()] == ["copy"]
