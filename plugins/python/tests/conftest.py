"""One installed plug-in for the whole run, and a stand-in agent on loopback."""

import base64
import json
import os
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from google.protobuf.json_format import MessageToDict
from google.protobuf.message import DecodeError
from opentelemetry import context
from opentelemetry.proto.trace.v1.trace_pb2 import TracesData
from opentelemetry.sdk.trace import SpanLimits, TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

from backtrail_opentelemetry import _native, install, tracers
from backtrail_opentelemetry.quick import usual

KEY = "000102030405060708090a0b0c0d0e0f"
SIGNATURE = "tCsnL6uw"
TRAIL = "100000000000000aa1.CALLERCALLER"
INBOUND = {"traceparent": f"00-{'ab' * 16}-00000000000000aa-00", "tracestate": f"other=1,bt={TRAIL}{SIGNATURE}"}


class KnownIssue(Exception):
    """The one way in which a test of a known issue is expected to fail."""


def spans_in(request):
    """The spans of an OTLP request, much as OTLP/JSON has them. Each but a note has its status and its times."""
    spans = [span for each in TracesData.FromString(request).resource_spans for span in each.scope_spans[0].spans]
    spans = [MessageToDict(span, use_integers_for_enums=True) for span in spans]
    for span in spans:
        for item in (span, *span.get("links", ())):
            item.update({key: base64.b64decode(text).hex() for key, text in item.items() if key.endswith("Id")})
        for event in span.get("events", ()):
            event["timeUnixNano"] = int(event.get("timeUnixNano", 0))
        if "flags" in span:
            span.setdefault("status", {"code": 0})
            span.update({key: int(span.get(key, 0)) for key in ("startTimeUnixNano", "endTimeUnixNano")})
    return spans


class Agent(BaseHTTPRequestHandler):
    def do_GET(self):
        rings = self.server.rings
        found = rings.stat()
        folder = {"rings": str(rings), "rings_id": f"{found.st_dev}:{found.st_ino}" if self.server.mounted else "0:0"}
        self.answer(json.dumps({"crumb": "OWNOWNOWNOWN", "trail_key": KEY} | folder).encode())

    def do_POST(self):
        try:
            spans = spans_in(self.rfile.read(int(self.headers["content-length"])))
        except DecodeError:
            return self.send_error(400)
        if self.status() == 200:
            self.server.spans += spans
        self.answer(b"{}")

    def status(self):
        return 401 if self.headers["authorization"] != self.server.token else 200 if self.server.up else 503

    def answer(self, body):
        self.send_response(self.status())
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def start_agent(data_dir):
    agent = ThreadingHTTPServer(("127.0.0.1", 0), Agent)
    agent.spans, agent.up, agent.mounted, agent.rings = [], True, True, data_dir / "rings"
    agent.token = None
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


@pytest.fixture(autouse=True)
def own_context():
    """A test that takes an item from a queue leaves the item's giver in its thread's context."""
    token = context.attach(context.get_current())
    yield
    context.detach(token)


@pytest.fixture(scope="session")
def installed(tmp_path_factory):
    agent = start_agent(tmp_path_factory.mktemp("agent"))
    os.environ["OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"] = f"http://{agent.address}/v1/traces"
    # The plug-in must learn the agent's folder from the agent.
    os.environ["BACKTRAIL_DATA_DIR"] = str(tmp_path_factory.mktemp("elsewhere"))
    to_agent = InMemorySpanExporter()
    to_agent._endpoint = os.environ["OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"]
    # It has the default sampler, and a tracer that is older than the plug-in.
    provider = TracerProvider(span_limits=SpanLimits(max_span_attributes=4, max_span_attribute_length=64))
    provider.add_span_processor(SimpleSpanProcessor(to_agent))
    tracer = provider.get_tracer("test")
    processor = install(provider)
    processor.link().stop()
    parts = {"provider": provider, "tracer": tracer, "processor": processor}
    return SimpleNamespace(rings=agent.rings, readers={}, to_agent=to_agent, **parts)


@pytest.fixture
def sdk(installed):
    """`sdk.recorded()` gives the spans and notes that have reached any ring since the test began, with stamps."""
    requests = installed.requests = []

    def read():
        for path in installed.rings.glob("*.ring"):
            reader = installed.readers[path] = installed.readers.get(path) or _native.Relay(path)
            requests.extend(request for request, *_ in reader.read(0))
        return b"".join(requests)

    read()
    requests.clear()
    installed.to_agent.clear()
    installed.recorded = lambda: spans_in(read())
    return installed


@pytest.fixture
def exporter(sdk):
    """An exporter to another backend. A test without one takes the path on which no span processor is called."""
    exporter, dispatcher = InMemorySpanExporter(), sdk.provider._active_span_processor
    before = dispatcher._span_processors
    sdk.provider.add_span_processor(SimpleSpanProcessor(exporter))
    yield exporter
    dispatcher._span_processors = before


@pytest.fixture(params=["own hooks", "stock hooks"])
def either_hooks(request, monkeypatch):
    """Runs a test twice: with the plug-in's own HTTP hooks, and with each giving way to the stock one."""
    if request.param == "stock hooks":
        monkeypatch.setattr(usual, "native_of", lambda _: None)
        monkeypatch.setattr(usual, "is_unread", lambda _: False)


def another_provider(sdk, **settings):
    """A provider with other settings, whose spans the installed plug-in records too."""
    provider = TracerProvider(shutdown_on_exit=False, **settings)
    tracers.install(provider, sdk.processor.hub)
    return provider


def stamps(sdk):
    """Of a call's number, they show only the count."""

    def without_time(found):
        return f"{found[1]} {int(found[2]) % 2**20 if int(found[2]) >> 31 else 'untimed'}"

    whole = (span["attributes"][-1]["value"]["stringValue"] for span in sdk.recorded())
    return [re.sub(r"(?m)^(call \w+ \w+|reply \w+) (\d+)", without_time, stamp) for stamp in whole]


def outline(stamp):
    """The role, then the first two words of each record."""
    head, *lines, last = stamp.split("\n")
    assert last == "."
    return [head.split()[2], *(" ".join(line.split()[:2]) for line in lines)]


def outlines(sdk):
    return [outline(stamp) for stamp in stamps(sdk)]
