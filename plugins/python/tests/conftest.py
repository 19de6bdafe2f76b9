"""One installed plug-in for the whole run, and a stand-in agent on loopback."""

import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from opentelemetry.sdk.trace import SpanLimits, TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter
from opentelemetry.sdk.trace.sampling import ALWAYS_ON

from backtrail_opentelemetry import install


class Agent(BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(json.dumps({"crumb": "OWNOWNOWNOWN"}).encode())

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if self.server.up:
            spans = request["resourceSpans"][0]["scopeSpans"][0]["spans"]
            self.server.notes += [span["attributes"][0]["value"]["stringValue"] for span in spans]
        self.answer(b"{}")

    def answer(self, body):
        self.send_response(200 if self.server.up else 503)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture(scope="session")
def installed():
    agent = ThreadingHTTPServer(("127.0.0.1", 0), Agent)
    agent.notes, agent.up = [], True
    threading.Thread(target=agent.serve_forever, daemon=True).start()
    os.environ["OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"] = f"http://127.0.0.1:{agent.server_port}/v1/traces"
    exporter = InMemorySpanExporter()
    provider = TracerProvider(ALWAYS_ON, span_limits=SpanLimits(max_span_attributes=4, max_span_attribute_length=64))
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    link = install(provider).link
    # Tests send notes when they choose.
    link.stop()
    return SimpleNamespace(agent=agent, exporter=exporter, link=link, tracer=provider.get_tracer("test"))


@pytest.fixture
def sdk(installed):
    installed.link.flush()
    installed.agent.notes.clear()
    installed.exporter.clear()
    return installed
