"""The hooks into the stock instrumentation of servers: a request's parent, and how its response ends."""

import asyncio
import functools
import sys
from collections.abc import Mapping
from types import ModuleType
from typing import Any

from opentelemetry import context as contexts
from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.instrumentation import utils
from opentelemetry.propagators.textmap import Getter
from opentelemetry.trace import Span, Tracer, get_current_span

from . import bodies, claims, clients, hangups, replies, rpc, rpc_stops, rpc_trails, websockets
from .patches import STOCK, on_import
from .processor import Processor
from .spans import Span as RecordedSpan
from .spans import place_of

_START_SPAN = "_start_internal_or_server_span"


def install(processor: Processor) -> None:
    tornado_contexts = replies.install(processor)
    bodies.install(processor)
    clients.install()
    rpc.install(processor)
    rpc_stops.install(processor)
    rpc_trails.install()
    websockets.install(processor, tornado_contexts)
    hangups.install(processor, tornado_contexts)
    _read_every_requests_headers()
    on_import("tornado.web", lambda web: _keep_tornado_contexts(tornado_contexts, web))
    on_import(f"{STOCK}.django.middleware.otel_middleware", _end_interrupted_django_spans)
    on_import(f"{STOCK}.django.middleware.otel_middleware", _excuse_django_refusals)


def _read_every_requests_headers() -> None:
    """The stock function ignores a request's headers if any span is current, though that may be an earlier request's.

    uvicorn, for one, goes on reading a connection in the context of a request that had a large body.
    """
    stock_start = getattr(utils, _START_SPAN)

    def start(
        tracer: Tracer,
        span_name: str,
        start_time: int | None,
        context_carrier: Any,
        context_getter: Getter[Any],
        *args: Any,
        **kwargs: Any,
    ) -> tuple[Span, object]:
        claims.claim()
        token = contexts.attach(Context()) if _is_new_request(context_carrier, context_getter) else None
        span, stock_token = stock_start(tracer, span_name, start_time, context_carrier, context_getter, *args, **kwargs)
        # Detaching the earlier token undoes both.
        return span, token or stock_token

    for name, module in list(sys.modules.items()):
        if name.startswith(f"{STOCK}.") and getattr(module, _START_SPAN, None) is stock_start:
            setattr(module, _START_SPAN, start)


def _is_new_request(carrier: Any, getter: Getter[Any]) -> bool:
    """Whether the current span, if there is one, belongs to something other than the request with these headers."""
    current = get_current_span().get_span_context()
    if (place := place_of(current)) is None:
        return False
    if (parent_id := place.open_requests_parent) is None:
        return True
    caller = get_current_span(propagate.extract(carrier, Context(), getter)).get_span_context()
    return caller.is_valid and (caller.trace_id, caller.span_id) != (current.trace_id, parent_id)


def _keep_tornado_contexts(handlers: Mapping[object, Context], web: ModuleType) -> None:
    """The stock instrumentation detaches its span at `finish` or an exception, though the handler's code goes on."""
    kind = web.RequestHandler
    stock_finish, stock_send_error = kind.finish, kind.send_error

    @functools.wraps(stock_finish)
    def finish(*args: Any, **kwargs: Any) -> Any:
        before = contexts.get_current()
        try:
            return stock_finish(*args, **kwargs)
        finally:
            # Only the handler's own task can be detached from, and the context ends with that task.
            if contexts.get_current() is not before:
                contexts.attach(before)

    @functools.wraps(stock_send_error)
    def send_error(handler: object, *args: Any, **kwargs: Any) -> Any:
        own = handlers.get(handler)
        token = contexts.attach(own) if own and not get_current_span(own).is_recording() else None
        try:
            return stock_send_error(handler, *args, **kwargs)
        finally:
            if token:
                contexts.detach(token)

    kind.finish, kind.send_error = finish, send_error


def _excuse_django_refusals(module: ModuleType) -> None:
    """The stock middleware sets the error status for any exception, even `Http404`, which Django answers with a 4xx."""
    kind = module._DjangoMiddleware
    stock_process, span_key, exception_key = kind.process_response, kind._environ_span_key, kind._environ_exception_key

    def process_response(middleware: object, request: Any, response: Any) -> Any:
        if exception_key in request.META and getattr(response, "status_code", None) in range(400, 500):
            span = request.META.get(span_key)
            if isinstance(span, RecordedSpan) and span.status.is_unset:
                span._place.excuse()
        return stock_process(middleware, request, response)

    kind.process_response = process_response


def _end_interrupted_django_spans(module: ModuleType) -> None:
    """The stock middleware ends no span if a worker is aborted, or if Django cancels a request that its client left."""
    kind = module._DjangoMiddleware
    stock_call = kind.__call__
    keys = kind._environ_span_key, kind._environ_activation_key, kind._environ_token

    def call(middleware: object, request: Any) -> Any:
        claims.claim()
        try:
            return stock_call(middleware, request)
        except BaseException as error:
            span, activation, token = (request.META.pop(key, None) for key in keys)
            place = place_of(span.get_span_context()) if span else None
            has_left = isinstance(error, asyncio.CancelledError) and not clients.is_waiting()
            if place and has_left:
                place.cancel()
            if activation:
                activation.__exit__(type(error), error, error.__traceback__)
            if token:
                contexts.detach(token)
            raise

    kind.__call__ = call
