"""Plays the visit that each request describes, under the Python plug-in. service.js is its twin."""

import json
import logging
import os
import sys
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from contextvars import ContextVar
from typing import Any
from urllib.parse import parse_qs
from wsgiref.types import StartResponse, WSGIEnvironment

import backtrail_opentelemetry
import flask
import requests
from opentelemetry import context, trace
from opentelemetry.instrumentation.flask import FlaskInstrumentor
from opentelemetry.instrumentation.requests import RequestsInstrumentor
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from werkzeug.serving import make_server

address, port, steps_path = sys.argv[1:]
steps = os.open(steps_path, os.O_WRONLY | os.O_APPEND)
plan: ContextVar[dict[str, Any]] = ContextVar("plan")


class PlannedIds(RandomIdGenerator):
    def generate_trace_id(self) -> int:
        return int(plan.get()["trace"], 16)


provider = TracerProvider(id_generator=PlannedIds())
trace.set_tracer_provider(provider)
backtrail_opentelemetry.install(provider)
app, tracer = flask.Flask(__name__), trace.get_tracer("checks")
FlaskInstrumentor.instrument_app(app)  # type: ignore[no-untyped-call]
RequestsInstrumentor().instrument()


def note(visit: dict[str, Any], what: str) -> None:
    os.write(steps, f"{visit['trace']} {visit['place']} {what} {time.time()}\n".encode())


def play(visit: dict[str, Any]) -> None:
    trace.get_current_span().set_attributes({"lab.visit": visit["place"], "lab.span": 0})
    for number in visit["inner"]:
        tracer.start_span("inner", attributes={"lab.visit": visit["place"], "lab.span": number}).end()
    note(visit, "begun")
    time.sleep(visit["work_seconds"])
    for callee in visit["calls"]:
        with suppress(requests.RequestException):
            requests.get(callee["url"], {"plan": json.dumps(callee)})
        note(callee, "called")
    note(visit, "ending")
    for work in visit["late"]:
        threading.Timer(work["delay_seconds"], play_late, (work, context.get_current())).start()


def play_late(visit: dict[str, Any], request: context.Context) -> None:
    with tracer.start_as_current_span("late", request):
        play(visit)


@app.get("/<path:_label>")
def serve(_label: str) -> tuple[str, int]:
    play(plan.get())
    return "", 500 if plan.get()["fails"] else 200


def untraced(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
    if environ["PATH_INFO"] == "/ready":
        start_response("200 OK", [])
        return []
    plan.set(json.loads(parse_qs(environ["QUERY_STRING"])["plan"][0]))
    return app(environ, start_response)


logging.getLogger("werkzeug").setLevel(logging.WARNING)
make_server(address, int(port), untraced, threaded=True).serve_forever()
