"""The 503 with which uvicorn answers past `--limit-concurrency`. It runs no application, and so no instrumentation."""

import functools
from types import ModuleType
from typing import Any

from opentelemetry.trace import StatusCode, Tracer

from .boundary import start_request_span
from .guard import suppress
from .patches import on_import


def install(tracer: Tracer) -> None:
    for name in ("h11_impl", "httptools_impl"):
        on_import(f"uvicorn.protocols.http.{name}", functools.partial(_trace_refusals, tracer))


def _trace_refusals(tracer: Tracer, module: ModuleType) -> None:
    stock_refuse = module.service_unavailable

    async def refuse(scope: Any, receive: object, send: object) -> None:
        with suppress(Exception):
            span = start_request_span(tracer, scope)
            span.set_attribute("http.response.status_code", 503)
            span.set_status(StatusCode.ERROR, "the server is at its limit of concurrency")
            span.end()
        await stock_refuse(scope, receive, send)

    vars(module)["service_unavailable"] = refuse
