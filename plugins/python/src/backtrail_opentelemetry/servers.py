"""The hooks into the stock instrumentation of servers: a request's parent, its response's trail, and its body."""

import functools
import importlib
import logging
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any

import wrapt
from opentelemetry import context as contexts
from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.instrumentation import propagators as responses
from opentelemetry.instrumentation import utils
from opentelemetry.propagators.textmap import Getter
from opentelemetry.trace import Span, Tracer, get_current_span

from . import trail
from .guard import guarded
from .processor import Processor, place_of
from .streams import Streams

_START_SPAN = "_start_internal_or_server_span"
_REPLY_HEADER_NAMES = (trail.REPLY_HEADER, trail.REPLY_HEADER.encode())

_Send = Callable[[Mapping[str, Any]], Awaitable[None]]
_Wsgi = Callable[[dict[str, Any], object], Iterable[bytes]]

_log = logging.getLogger("backtrail")


def install(processor: Processor) -> None:
    previous = responses.get_global_response_propagator()  # type: ignore[no-untyped-call]
    responses.set_global_response_propagator(_ReplyPropagator(previous, processor))  # type: ignore[no-untyped-call]
    _read_every_requests_headers()
    _on_import("asgi", _copy_asgi_messages)
    _on_import("flask", functools.partial(_watch_flask_bodies, processor))
    _on_import("grpc", functools.partial(_watch_grpc_streams, processor.streams))


def _on_import(name: str, patch: Callable[[ModuleType], None]) -> None:
    def try_patch(instrumentation: ModuleType) -> None:
        try:
            patch(instrumentation)
        except (AttributeError, ImportError, KeyError) as error:
            _log.warning("Backtrail does not know this version of %s: %r", instrumentation.__name__, error)

    wrapt.register_post_import_hook(try_patch, f"opentelemetry.instrumentation.{name}")


class _ReplyPropagator(responses.ResponsePropagator):
    def __init__(self, inner: responses.ResponsePropagator | None, processor: Processor) -> None:
        self._inner = inner
        self.count_loss = processor.count_loss

    def inject(self, carrier: Any, context: Context | None = None, setter: Any = responses.default_setter) -> None:
        if self._inner is not None:
            self._inner.inject(carrier, context, setter)
        self._set_trail(carrier, context, setter)

    @guarded
    def _set_trail(self, carrier: Any, context: Context | None, setter: Any) -> None:
        # A handler that passes on another service's headers, or uses a response again, must not pass on a trail.
        if isinstance(carrier, list):
            carrier[:] = _without_trail(carrier)
        elif setter is responses.default_setter and trail.REPLY_HEADER in carrier:
            del carrier[trail.REPLY_HEADER]
        place = place_of(get_current_span(context).get_span_context())
        # Only a caller inside the fleet gets a trail. It names no address, since WSGI and ASGI instrumentation knows
        # only the Host header, which proxies pass on.
        if place and (visit := place.visit) and visit.begin.is_signed and not _is_asgi_body(carrier):
            header = trail.reply(visit.process.link.crumb, visit.served, echo=trail.echo(visit.begin.down))
            setter.set(carrier, trail.REPLY_HEADER, header)


def _is_asgi_body(carrier: object) -> bool:
    """ASGI's instrumentation offers every message. `_copy_asgi_messages` gives headers to those that can have them."""
    return isinstance(carrier, dict) and "type" in carrier and "headers" not in carrier


def _without_trail(headers: Iterable[Iterable[Any]]) -> list[Any]:
    return [(name, value) for name, value in headers if name.lower() not in _REPLY_HEADER_NAMES]


def _copy_asgi_messages(asgi: ModuleType) -> None:
    """A message and its headers are the application's, which may send them again. The trail goes on a copy."""
    stock_wrap = asgi.OpenTelemetryMiddleware._get_otel_send

    def wrap(*args: Any, **kwargs: Any) -> _Send:
        stock_send: _Send = stock_wrap(*args, **kwargs)

        @functools.wraps(stock_send)
        async def send(message: Mapping[str, Any]) -> None:
            if message.get("type") in ("http.response.start", "websocket.accept", "websocket.http.response.start"):
                message = {**message, "headers": _without_trail(message.get("headers") or ())}
            elif "headers" in message:
                message = {**message, "headers": list(message["headers"])}
            await stock_send(message)

        return send

    asgi.OpenTelemetryMiddleware._get_otel_send = wrap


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
        token = contexts.attach(Context()) if _is_new_request(context_carrier, context_getter) else None
        span, stock_token = stock_start(tracer, span_name, start_time, context_carrier, context_getter, *args, **kwargs)
        # Detaching the earlier token undoes both.
        return span, token or stock_token

    for name, module in list(sys.modules.items()):
        if name.startswith("opentelemetry.instrumentation.") and getattr(module, _START_SPAN, None) is stock_start:
            setattr(module, _START_SPAN, start)


def _is_new_request(carrier: Any, getter: Getter[Any]) -> bool:
    """Whether the current span, if there is one, belongs to something other than the request with these headers."""
    current = get_current_span().get_span_context()
    if (place := place_of(current)) is None:
        return False
    if place.request and not place.request.is_open:
        return True
    caller = get_current_span(propagate.extract(carrier, Context(), getter)).get_span_context()
    is_other_call = place.request is not None and place.request.parent_id != caller.span_id
    return caller.is_valid and (caller.trace_id != current.trace_id or is_other_call)


def _watch_flask_bodies(processor: Processor, flask: ModuleType) -> None:
    """Flask's span ends before the response's body is made, so the stock instrumentation misses a failure there."""
    stock_wrap, closing_iterator = flask._rewrapped_app, sys.modules["werkzeug.wsgi"].ClosingIterator

    def watch(chunks: Iterable[bytes], span: Span) -> Iterator[bytes]:
        try:
            # Not `yield from`, which would close the body a second time.
            for chunk in chunks:  # noqa: UP028
                yield chunk
        except GeneratorExit:
            raise
        except BaseException as error:
            processor.fail_late(span, error)
            raise

    def wrap(*args: Any, **kwargs: Any) -> _Wsgi:
        stock_app: _Wsgi = stock_wrap(*args, **kwargs)

        def app(environ: dict[str, Any], start_response: object) -> Iterable[bytes]:
            body, span = stock_app(environ, start_response), environ.get(flask._ENVIRON_SPAN_KEY)
            # A server has quicker ways to send other types, such as its file wrapper.
            if span is not None and isinstance(body, closing_iterator):
                body = closing_iterator(watch(body, span), body.close)
            return body

        return app

    flask._rewrapped_app = wrap  # type: ignore[attr-defined]


def _watch_grpc_streams(streams: Streams, grpc: ModuleType) -> None:
    """Nothing on a gRPC server's span shows that its stream has begun. Its handler runs with that span current."""
    plain = importlib.import_module(f"{grpc.__name__}._server").OpenTelemetryServerInterceptor
    aio = importlib.import_module(f"{grpc.__name__}._aio_server").OpenTelemetryAioServerInterceptor
    stock_plain, stock_aio = plain._intercept_server_stream, aio._intercept_aio_server_stream

    def intercept_plain(self: object, handler: Callable[..., Iterable[object]], *args: Any) -> Any:
        def watched(*arguments: Any) -> Iterator[object]:
            span = get_current_span()
            for message in handler(*arguments):
                streams.sending.add(span)
                yield message

        return stock_plain(self, watched, *args)

    def intercept_aio(self: object, handler: Callable[..., AsyncIterator[object]], *args: Any) -> Any:
        async def watched(*arguments: Any) -> AsyncIterator[object]:
            span = get_current_span()
            async for message in handler(*arguments):
                streams.sending.add(span)
                yield message

        return stock_aio(self, watched, *args)

    plain._intercept_server_stream, aio._intercept_aio_server_stream = intercept_plain, intercept_aio
