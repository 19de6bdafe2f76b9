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

from backtrail_opentelemetry import install

KEY = "000102030405060708090a0b0c0d0e0f"
SIGNATURE = "tCsnL6uw"
TRAIL = "100000000000000aa1.CALLERCALLER"
INBOUND = {"traceparent": f"00-{'ab' * 16}-00000000000000aa-00", "tracestate": f"other=1,bt={TRAIL}{SIGNATURE}"}


class KnownIssue(Exception):
    pass


class Agent(BaseHTTPRequestHandler):
    def do_GET(self):
        rings = self.server.rings
        found = rings.stat()
        folder = {"rings": str(rings), "rings_id": f"{found.st_dev}:{found.st_ino}" if self.server.mounted else "0:0"}
        self.answer(json.dumps({"crumb": "OWNOWNOWNOWN", "trail_key": KEY} | folder).encode())

    def do_POST(self):
        try:
            request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        except ValueError:
            return self.send_error(400)
        if self.server.up:
            self.server.spans += [span for each in request["resourceSpans"] for span in each["scopeSpans"][0]["spans"]]
        self.answer(b"{}")

    def answer(self, body):
        self.send_response(200 if self.server.up else 503)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def start_agent(data_dir):
    agent = ThreadingHTTPServer(("127.0.0.1", 0), Agent)
    agent.spans, agent.up, agent.mounted, agent.rings = [], True, True, data_dir / "rings"
    agent.rings.mkdir()
    agent.address = f"127.0.0.1:{agent.server_port}"
    threading.Thread(target=agent.serve_forever, args=[0.01], daemon=True).start()
    return agent


@pytest.fixture
def agent(tmp_path, monkeypatch):
    monkeypatch.setenv("BACKTRAIL_DATA_DIR", str(tmp_path))
    agent = start_agent(tmp_path)
    yield agent
    agent.shutdown()


@pytest.fixture(scope="session")
def installed(tmp_path_factory):
    agent = start_agent(tmp_path_factory.mktemp("agent"))
    os.environ["OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"] = f"http://{agent.address}/v1/traces"
    # The plug-in must learn the agent's folder from the agent.
    os.environ["BACKTRAIL_DATA_DIR"] = str(tmp_path_factory.mktemp("elsewhere"))
    exporter, to_agent = InMemorySpanExporter(), InMemorySpanExporter()
    to_agent._endpoint = os.environ["OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"]
    # It has the default sampler, and a tracer that is older than the plug-in.
    provider = TracerProvider(span_limits=SpanLimits(max_span_attributes=4, max_span_attribute_length=64))
    for each in (exporter, to_agent):
        provider.add_span_processor(SimpleSpanProcessor(each))
    tracer = provider.get_tracer("test")
    processor = install(provider)
    processor.process().link.stop()
    parts = {"provider": provider, "tracer": tracer, "processor": processor}
    return SimpleNamespace(rings=agent.rings, exporter=exporter, to_agent=to_agent, **parts)


@pytest.fixture
def sdk(installed):
    """`sdk.spooled()` gives the spans and notes that have been written since the test began."""
    starts = {path: path.stat().st_size for path in installed.rings.glob("*.spool")}

    def spooled():
        texts = [path.read_bytes()[starts.get(path, 1 << 20) :] for path in installed.rings.glob("*.spool")]
        return [json.loads(line.partition(b" ")[2]) for text in texts for line in text.splitlines()]

    installed.exporter.clear()
    installed.to_agent.clear()
    installed.spooled = spooled
    return installed


def stamps(sdk):
    return [span["attributes"][-1]["value"]["stringValue"] for span in sdk.spooled()]


def outline(stamp):
    """The role, then the first two words of each record."""
    head, *lines, last = stamp.split("\n")
    assert last == "."
    return [head.split()[2], *(" ".join(line.split()[:2]) for line in lines)]


def outlines(sdk):
    return [outline(stamp) for stamp in stamps(sdk)]
