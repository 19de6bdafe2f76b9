"""Where a process's records go, and what a spool does when it is full, removed or inherited."""

import json
import os
import shutil
import socket
from contextlib import closing

import pytest

from backtrail_opentelemetry import otlp, spool
from backtrail_opentelemetry.link import Link, Outbox
from backtrail_opentelemetry.spool import Spool

SOURCE = '{"scopeSpans":[{"scope":{}}]}'


def link_to(agent, counts=True):
    link = Link(agent.address, SOURCE, lambda: counts)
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
