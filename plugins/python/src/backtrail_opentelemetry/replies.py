"""The trail on a server's response: this visit's is added for a caller inside the fleet, and any other is taken off.

These hooks are also where a response is seen to begin.
"""

import contextlib
import functools
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any
from weakref import WeakKeyDictionary

from opentelemetry.context import Context
from opentelemetry.instrumentation import propagators as responses
from opentelemetry.trace import get_current_span, set_span_in_context

from . import api
from .api import LAST_REQUEST
from .guard import guarded
from .headers import REPLY_HEADER
from .patches import STOCK, on_import
from .processor import Processor
from .spans import place_of_span, stray_reply_of
from .streams import Streams

_REPLY_HEADER_NAMES = (REPLY_HEADER, REPLY_HEADER.encode())
_STATE = "tracestate"
_STATE_NAMES = (_STATE, _STATE.encode())

_Send = Callable[[Mapping[str, Any]], Awaitable[None]]


def install(processor: Processor) -> Mapping[object, Context]:
    """Returns the context of each Tornado handler's own request."""
    previous = responses.get_global_response_propagator()  # type: ignore[no-untyped-call]
    propagator = _ReplyPropagator(previous, processor)
    responses.set_global_response_propagator(propagator)  # type: ignore[no-untyped-call]
    on_import(f"{STOCK}.asgi", functools.partial(_copy_asgi_messages, processor.streams))
    on_import(f"{STOCK}.wsgi", functools.partial(_filter_wsgi_headers, processor.streams))
    on_import(f"{STOCK}.wsgi", functools.partial(_watch_wsgi_parts, processor.streams))
    on_import("tornado.web", functools.partial(_set_tornado_trails_last, propagator, processor.streams))
    on_import("aiohttp.web_response", functools.partial(_filter_aiohttp_headers, processor.streams))
    return propagator.handlers


class _ReplyPropagator(responses.ResponsePropagator):
    def __init__(self, inner: responses.ResponsePropagator | None, processor: Processor) -> None:
        self._inner = inner
        self.count_loss = processor.count_loss
        #: The context of each Tornado handler's own request. Another request's may be current when it is flushed.
        self.handlers: WeakKeyDictionary[object, Context] = WeakKeyDictionary()

    def inject(self, carrier: Any, context: Context | None = None, setter: Any = responses.default_setter) -> None:
        if self._inner is not None:
            self._inner.inject(carrier, context, setter)
        if not _is_asgi_body(carrier):
            self.set_trail(carrier, context, setter)

    @guarded
    def set_trail(self, carrier: Any, context: Context | None, setter: Any) -> None:
        # A handler that passes on another service's headers, or uses a response again, must not pass on a trail.
        if isinstance(carrier, list):
            carrier[:] = _without_trail(carrier)
        elif setter is responses.default_setter and REPLY_HEADER in carrier:
            del carrier[REPLY_HEADER]
        elif hasattr(carrier, "delete_header"):
            # Falcon's response.
            carrier.delete_header(REPLY_HEADER)
        elif hasattr(carrier, "clear_header"):
            self.handlers[carrier] = set_span_in_context(get_current_span(context), Context())
        # Django's and Pyramid's carriers are like mappings, and Falcon's has one.
        if hasattr(named := getattr(carrier, "_headers", carrier), "__delitem__") and not isinstance(named, list):
            _clean_state(named)
        # The trail names no address, since WSGI and ASGI instrumentation knows only the Host, which proxies pass on.
        place = place_of_span((api.get_current() if context is None else context).get(api.span_key))
        if place and (header := place.reply_trail):
            setter.set(carrier, REPLY_HEADER, header)


def _is_asgi_body(carrier: object) -> bool:
    """ASGI's instrumentation offers every message. `_copy_asgi_messages` gives headers to those that can have them."""
    return isinstance(carrier, dict) and "type" in carrier and "headers" not in carrier


def _without_trail(headers: Iterable[Iterable[Any]]) -> list[Any]:
    return without_calls([(name, value) for name, value in headers if name.lower() not in _REPLY_HEADER_NAMES])


def without_calls(headers: list[Any]) -> list[Any]:
    """A middleware may inject into its response. A client with that trail could pass for a service of the fleet."""
    for name, _ in headers:
        if name.lower() in _STATE_NAMES:
            pairs = ((name, _without_call(value) if name.lower() in _STATE_NAMES else value) for name, value in headers)
            return [(name, value) for name, value in pairs if value or name.lower() not in _STATE_NAMES]
    return headers


def _without_call(tracestate: Any) -> Any:
    text = tracestate.decode("latin-1") if isinstance(tracestate, bytes) else str(tracestate)
    if place := place_of_span(LAST_REQUEST.get()):
        place.take_back(text)
    others = ",".join(member for member in text.split(",") if not member.strip().startswith("bt="))
    return others.encode("latin-1") if isinstance(tracestate, bytes) else others


def _clean_state(headers: Any) -> None:
    if _STATE in headers:
        others = _without_call(headers[_STATE])
        del headers[_STATE]
        if others:
            headers[_STATE] = others


def _copy_asgi_messages(streams: Streams, asgi: ModuleType) -> None:
    """A message and its headers are the application's, which may send them again. The trail goes on a copy."""
    stock_wrap = asgi.OpenTelemetryMiddleware._get_otel_send

    def wrap(middleware: object, server_span: object, *args: Any, **kwargs: Any) -> _Send:
        stock_send: _Send = stock_wrap(middleware, server_span, *args, **kwargs)

        async def send(message: Mapping[str, Any]) -> None:
            if message.get("type") in ("http.response.start", "websocket.accept", "websocket.http.response.start"):
                message = {**message, "headers": _without_trail(message.get("headers") or ())}
            elif "headers" in message:
                message = {**message, "headers": list(message["headers"])}
            if message.get("type") == "websocket.accept":
                streams.sending.add(server_span)
            await stock_send(message)

        return send

    asgi.OpenTelemetryMiddleware._get_otel_send = wrap


def _filter_wsgi_headers(streams: Streams, wsgi: ModuleType) -> None:
    """The plain WSGI instrumentation offers no response to a propagator."""
    stock_wrap = wsgi.OpenTelemetryMiddleware._create_start_response

    def wrap(span: Any, *args: Any, **kwargs: Any) -> Callable[..., object]:
        stock_start = stock_wrap(span, *args, **kwargs)
        ours = [(REPLY_HEADER, reply)] if (reply := stray_reply_of(span)) else []

        def start(status: str, response_headers: Iterable[Any], *args: Any, **kwargs: Any) -> object:
            return streams.withhold(span, stock_start(status, _without_trail(response_headers) + ours, *args, **kwargs))

        return start

    wsgi.OpenTelemetryMiddleware._create_start_response = staticmethod(wrap)


def _watch_wsgi_parts(streams: Streams, wsgi: Any) -> None:
    stock_iterate = wsgi._end_span_after_iterating

    def iterate(iterable: Iterable[bytes], span: object, *args: Any, **kwargs: Any) -> Iterator[bytes]:
        with contextlib.closing(stock_iterate(iterable, span, *args, **kwargs)) as parts:
            for part in parts:
                streams.sending.add(span)
                yield part

    wsgi._end_span_after_iterating = iterate


def _set_tornado_trails_last(propagator: _ReplyPropagator, streams: Streams, web: ModuleType) -> None:
    """Tornado's instrumentation offers a response before its handler has run."""
    stock_flush = web.RequestHandler.flush
    setter = responses.FuncSetter(web.RequestHandler.set_header)  # type: ignore[no-untyped-call]

    @functools.wraps(stock_flush)
    def flush(handler: Any, *args: Any, **kwargs: Any) -> object:
        # Some versions of Tornado raise for clearing a header that was added twice.
        handler.set_header(REPLY_HEADER, "")
        handler.clear_header(REPLY_HEADER)
        _clean_state(handler._headers)
        if context := propagator.handlers.get(handler):
            propagator.set_trail(handler, context, setter)
            streams.sending.add(get_current_span(context))
        return stock_flush(handler, *args, **kwargs)

    web.RequestHandler.flush = flush


def _filter_aiohttp_headers(streams: Streams, web_response: ModuleType) -> None:
    """Its instrumentation offers no response to a propagator."""
    stock_prepare = web_response.StreamResponse.prepare

    @functools.wraps(stock_prepare)
    async def prepare(response: Any, *args: Any, **kwargs: Any) -> object:
        response.headers.popall(REPLY_HEADER, None)
        _clean_state(response.headers)
        if span := LAST_REQUEST.get():
            streams.sending.add(span)
            if reply := stray_reply_of(span):
                response.headers[REPLY_HEADER] = reply
        return await stock_prepare(response, *args, **kwargs)

    web_response.StreamResponse.prepare = prepare
