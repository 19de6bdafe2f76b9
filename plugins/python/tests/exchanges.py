"""A program that makes many kinds of request to Flask, WSGI and FastAPI applications, which call a server of its own.

With the argument `plug-in` it installs the plug-in. For each request, it prints the response, the spans that an
exporter got, the baggage that was passed on, any warnings, and whether a stock hook ran, which shows by its metrics.
"""

import asyncio
import json
import logging.handlers
import socket
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from opentelemetry import metrics, trace
from opentelemetry.sdk.trace import TracerProvider, sampling
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

import backtrail_opentelemetry

PARENT = {"traceparent": f"00-{'ab' * 16}-00000000000000aa-01"}
TRAIL = "bt=100000000000000aa1.CALLERCALLERtCsnL6uw"
#: The method, the target and the headers. The handler calls its callee with the last part of the path.
USUAL = [
    ("GET", "/200/200", {}),
    ("GET", "/200/200?zone=3&to=", PARENT | {"tracestate": TRAIL}),
    ("POST", "/404/404?city=G%C3%B6teborg", {"User-Agent": "Googlebot"}),
    ("GET", "/503/503?sig=secret&a=1", {"Host": "rates.example:8080", "User-Agent": ""}),
    ("GET", "/200/secret?%73ig=secret", {}),
    ("HEAD", "/200/302", {}),
    ("GET", "/raise/200", {}),
    ("GET", "/200/refused", {}),
]
UNUSUAL = [
    ("GET", "/200/200", PARENT | {"tracestate": f"other=1,{TRAIL}", "baggage": "tier=gold"}),
    ("GET", "/200/200", {"traceparent": "nonsense"}),
    ("PURGE", "/200/200", {}),
    ("GET", "/no/such/route", {}),
    ("GET", "/200/health", {}),
]

trace.set_tracer_provider(provider := TracerProvider(sampling.ALWAYS_ON))
provider.add_span_processor(SimpleSpanProcessor(exporter := InMemorySpanExporter()))
metrics.set_meter_provider(metrics.NoOpMeterProvider())
measurements, baggage = [], []
logging.getLogger("opentelemetry").addHandler(log := logging.handlers.BufferingHandler(1000))
metrics.NoOpHistogram.record = lambda *_, **__: measurements.append(1)
if "plug-in" in sys.argv:
    backtrail_opentelemetry.install(provider)


class Callee(BaseHTTPRequestHandler):
    def do_GET(self):
        baggage.append([self.headers["baggage"], "traceparent" in self.headers])
        self.send_response_only(int(self.path[1:]) if self.path[1:].isdigit() else 200)
        self.send_header("Location", "/200")
        self.send_header("Backtrail-Trail", "1CALLEECALLEE")
        self.end_headers()


callee, closed = ThreadingHTTPServer(("127.0.0.1", 0), Callee), socket.socket()
closed.bind(("127.0.0.1", 0))
PORTS = {str(callee.server_port): "CALLEE", str(closed.getsockname()[1]): "CLOSED"}
threading.Thread(target=callee.serve_forever, daemon=True).start()


def url_of(call):
    if call == "secret":
        return f"http://ada:secret@127.0.0.1:{callee.server_port}/?Signature=secret"
    return f"http://127.0.0.1:{closed.getsockname()[1] if call == 'refused' else callee.server_port}/{call}"


def wsgi_clients():
    import flask
    import requests
    from opentelemetry.instrumentation.flask import FlaskInstrumentor
    from opentelemetry.instrumentation.requests import RequestsInstrumentor
    from opentelemetry.instrumentation.wsgi import OpenTelemetryMiddleware
    from opentelemetry.util.http.httplib import HttpClientInstrumentor

    def handle(own, call):
        return str(requests.get(url_of(call)).status_code), int(own)

    def client(app):
        def ask(method, target, headers):
            how = {"method": method, "headers": headers, "environ_base": {"REMOTE_PORT": "4000"}, "buffered": True}
            response = app.test_client().open(target, **how)
            return response.status_code, response.text

        app.route("/<own>/<call>", methods=["GET", "POST", "PURGE"])(handle)
        return ask

    RequestsInstrumentor().instrument()
    HttpClientInstrumentor().instrument()
    own, wrapped = flask.Flask("own"), flask.Flask("wrapped")
    FlaskInstrumentor.instrument_app(own)
    wrapped.wsgi_app = OpenTelemetryMiddleware(wrapped.wsgi_app)
    return {"flask": client(own), "wsgi": client(wrapped)}


def asgi_clients():
    import fastapi
    import httpx
    from opentelemetry.instrumentation.fastapi import FastAPIInstrumentor
    from opentelemetry.instrumentation.httpx import HTTPXClientInstrumentor

    async def handle(own: str, call: str, request: fastapi.Request):
        await request.body()
        async with httpx.AsyncClient(verify=False, follow_redirects=True) as client:
            codes = [(await client.get(url_of(call))).status_code, httpx.get(url_of(call), verify=False).status_code]
        return fastapi.Response(str(codes), int(own))

    def client(**options):
        async def ask(method, target, headers):
            async with httpx.AsyncClient(transport=httpx.ASGITransport(app, False), base_url="http://rates") as client:
                response = await client.request(method, target, headers=headers)
            return response.status_code, response.text

        app = fastapi.FastAPI()
        app.api_route("/{own}/{call}", methods=["GET", "HEAD", "POST", "PURGE"])(handle)
        FastAPIInstrumentor.instrument_app(app, **options)
        return lambda *request: asyncio.run(ask(*request))

    HTTPXClientInstrumentor().instrument()
    return {"fastapi": client(), "fastapi, no message spans": client(exclude_spans=["receive", "send"])}


def describe(span, spans):
    text = repr(sorted(pair for pair in span.attributes.items() if pair[0] != "backtrail.visit"))
    for port, name in PORTS.items():
        text = text.replace(port, name)
    places = {other.context.span_id: place for place, other in enumerate(spans)}
    parent = span.parent and places.get(span.parent.span_id, span.parent.span_id)
    events = [event.attributes["exception.type"] for event in span.events]
    state, scope = span.context.trace_state, span.instrumentation_scope
    return span.name, span.kind.name, parent, span.status.status_code.name, text, events, dict(state), repr(scope)


results = {}
for server, ask in (wsgi_clients() | asgi_clients()).items():
    for number, request in enumerate(USUAL + UNUSUAL):
        response, spans = ask(*request), exporter.get_finished_spans()
        result = {"response": response, "spans": [describe(span, spans) for span in spans], "baggage": baggage[:]}
        result["warnings"] = [record.msg for record in log.buffer]
        is_quick = request in USUAL and server != "wsgi"
        results[f"{server} {number}"] = result | {"ran stock hooks": is_quick and bool(measurements)}
        for collected in (exporter, measurements, baggage, log.buffer):
            collected.clear()
print(json.dumps(results))
