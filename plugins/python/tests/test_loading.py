"""Processes that install the plug-in more than once, or that run inside a server which embeds Python."""

import subprocess
import sys
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from conftest import outlines
from opentelemetry import propagate
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.trace import SpanKind

from backtrail_opentelemetry.link import Link

START = """
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor, SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter
from backtrail_opentelemetry import install
provider, exporter = TracerProvider(), InMemorySpanExporter()
"""
SERVE = """
import flask
from opentelemetry.instrumentation.flask import FlaskInstrumentor
provider.add_span_processor(SimpleSpanProcessor(exporter))
FlaskInstrumentor.instrument_app(app := flask.Flask("app"), tracer_provider=provider)
app.test_client().get("/").close()
assert len(exporter.get_finished_spans()) == 1
"""
IN_MASTER = """
import os, sys, threading, types
sys.modules["uwsgi"] = uwsgi = types.SimpleNamespace(worker_id=lambda: 0, masterpid=os.getpid)
exporter._endpoint = os.environ["OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"]
provider.add_span_processor(batching := BatchSpanProcessor(exporter))
install(provider)
for worker, timer in [(0, None), (1, 5)]:
    uwsgi.worker_id = lambda: worker
    provider.get_tracer("").start_span("job").end()
    assert [thread.name for thread in threading.enumerate()].count("backtrail") == worker
    assert batching._batch_processor._schedule_delay == timer
"""
ONE_VISIT = [["note", "begin entry"], ["entry", "end 1"]]


def run(program):
    subprocess.run([sys.executable, "-c", START + program], check=True, timeout=120)


@pytest.mark.parametrize("between", ["", "provider.shutdown(); provider = TracerProvider()"])
def test_a_second_install_records_each_span_once(sdk, between):
    run(f"install(provider)\n{between}\ninstall(provider)\n{SERVE}")
    assert outlines(sdk) == ONE_VISIT


def test_a_second_interpreter_keeps_its_stock_sdk(sdk):
    second = f"""{START}
from opentelemetry.trace import get_current_span
install(provider)
with provider.get_tracer("").start_as_current_span("second") as span:
    assert get_current_span() is span"""
    first = 'provider.get_tracer("").start_span("first").end()'
    run(f"install(provider)\nimport _testcapi\nassert _testcapi.run_in_subinterp({second!r}) == 0\n{first}")
    assert outlines(sdk) == ONE_VISIT


def test_no_thread_wakes_in_uwsgis_master_until_it_becomes_a_worker(sdk):
    run(IN_MASTER)
    assert outlines(sdk) == ONE_VISIT * 2


def test_without_the_folder_uwsgis_master_sends_each_span_as_it_ends(sdk, agent, monkeypatch):
    monkeypatch.setitem(sys.modules, "uwsgi", SimpleNamespace(worker_id=int, masterpid=int))
    agent.mounted, before = False, set(threading.enumerate())
    link = Link(agent.address, sdk.processor._tracer, Mock(), lambda: True)
    link.start()
    assert link.outlet() and "backtrail" not in [thread.name for thread in set(threading.enumerate()) - before]
    link.outbox.write(link._tracer.note(1, "line"))
    link.after_span()
    assert agent.spans[-1]["attributes"][0]["value"]["stringValue"] == "line"


def test_work_under_the_spans_of_a_private_provider_stays_in_its_requests_visit(sdk):
    library = TracerProvider(shutdown_on_exit=False).get_tracer("library").start_as_current_span
    with sdk.tracer.start_as_current_span("request", kind=SpanKind.SERVER), library("outer"), library("inner"):
        sdk.tracer.start_span("call", kind=SpanKind.CLIENT).end()
        propagate.inject({})
    with library("root"):
        sdk.tracer.start_span("call", kind=SpanKind.CLIENT).end()
    request = [["note", "begin entry"], ["span"], ["note", "call request"], ["entry", "end 3"]]
    assert outlines(sdk) == [*request, ["note", "begin entry"], ["top", "end 1"]]
