"""The ASGI middleware, which the instrumentations of FastAPI and Starlette use too."""

import functools
from collections.abc import Awaitable, Callable
from typing import Any

from opentelemetry.context import Context
from opentelemetry.trace import SpanKind

from .. import _native, api
from ..spans import Span
from . import usual
from .attributes import add_client, add_target, status_attributes
from .calls import SUPPRESSING_KEYS

_Message = dict[str, Any]
_READ_HEADERS = frozenset((b"host", b"user-agent", b"traceparent", b"tracestate", b"baggage"))


def patch(asgi: Any) -> None:
    kind, describe = asgi.OpenTelemetryMiddleware, _describer(asgi)
    stock_call, stock_wrap = kind.__call__, kind._get_otel_send

    @functools.wraps(stock_call)
    async def call(self: Any, scope: _Message, receive: Any, send: Any) -> Any:
        tracer = usual.native_of(self.tracer) if _is_usual(self, scope) else None
        if not (tracer and (request := describe(scope, self._sem_conv_opt_in_mode))):
            return await stock_call(self, scope, receive, send)
        parent, url, attributes = request
        if usual.exclusions(self.excluded_urls) and self.excluded_urls.url_disabled(url):
            return await self.app(scope, receive, send)
        name, further = self.default_span_details(scope)
        attributes.update(further)
        span, activation = tracer.enter(name, parent, SpanKind.SERVER, attributes, None, None)
        with activation:
            try:
                if not self.exclude_receive_span:
                    receive = functools.partial(_receive, tracer, name, receive)
                await self.app(scope, receive, self._get_otel_send(span, name, scope, send, None))
            except Exception as error:
                is_wanted = usual.conventions(self._sem_conv_opt_in_mode)[1]
                if is_wanted and span.is_recording() and "error.type" not in span._values:
                    span.set_attribute("error.type", type(error).__qualname__)
                raise

    def wrap(self: Any, span: Span, name: str, scope: _Message, send: Any, metric_attributes: object) -> Any:
        """Only the usual request has no attributes for metrics."""
        if metric_attributes is None and (tracer := usual.native_of(self.tracer)):
            return _sender(asgi, self, tracer, span, f"{name} http send", send)
        return stock_wrap(self, span, name, scope, send, metric_attributes)

    kind.__call__, kind._get_otel_send = call, wrap


def _is_usual(middleware: Any, scope: _Message) -> bool:
    context = api.get_current()
    return (
        scope["type"] == "http"
        and api.span_key not in context
        and SUPPRESSING_KEYS.isdisjoint(context)
        and not (middleware.server_request_hook or middleware.client_request_hook or middleware.client_response_hook)
        and not (middleware.http_capture_headers_server_request or middleware.http_capture_headers_server_response)
        and usual.is_unread(middleware.duration_histogram_old or middleware.duration_histogram_new)
    )


def _describer(asgi: Any) -> Callable[[_Message, object], tuple[Context, str, dict[str, Any]] | None]:
    @functools.lru_cache(maxsize=256)
    def steady_attributes(mode: object, host: str, agent: str, *values: object) -> tuple[Any, tuple[bool, bool]]:
        scope = dict(zip(("scheme", "http_version", "method", "server"), values, strict=True))
        scope["headers"] = [(b"host", host.encode()), (b"user-agent", agent.encode())]
        return asgi.collect_request_attributes(scope, mode), usual.conventions(mode)

    def describe(scope: _Message, mode: object) -> tuple[Context, str, dict[str, Any]] | None:
        """A usual request's parent, its URL without the query, and its attributes."""
        get, headers = scope.get, _read_headers(scope)
        if "host" not in headers or "baggage" in headers or not (path := get("path")):
            return None
        url, query = f"{get('scheme', 'http')}://{headers['host']}{path}", get("query_string") or b""
        parent = usual.extract(headers.get("traceparent"), headers.get("tracestate"))
        address, port, *_ = get("client") or (None, 0)
        if parent is None or not (type(query) is bytes and query.isascii() and type(port) is int):
            return None
        if "%" in (query := query.decode()) or usual.may_have_secret(f"{url}?{query}"):
            return parent, url, asgi.collect_request_attributes(scope, mode)
        steady = get("scheme"), get("http_version"), get("method", ""), tuple(get("server") or ())
        attributes, conventions = steady_attributes(mode, headers["host"], headers.get("user-agent", ""), *steady)
        attributes = attributes.copy()
        add_target(attributes, conventions, path, path, query)
        add_client(attributes, conventions, address, port)
        if conventions[0]:
            attributes["http.url"] = f"{url}?{query}" if query else url
        return parent, url, attributes

    return describe


def _read_headers(scope: _Message) -> dict[str, str]:
    """It is empty if a header that is needed comes twice, or is not ASCII."""
    found = {}
    for name, value in headers if type(headers := scope.get("headers")) is list else ():
        if type(name) is not bytes:
            return {}
        if (name := name.lower()) in _READ_HEADERS:
            if (name := name.decode()) in found or not value.isascii():
                return {}
            found[name] = value.decode()
    return found


async def _receive(tracer: _native.Tracer, name: str, receive: Callable[[], Awaitable[_Message]]) -> _Message:
    with tracer.start_as_current_span(f"{name} http receive") as span:
        message = await receive()
        span.set_attribute("asgi.event.type", message["type"])
    return message


def _sender(asgi: Any, middleware: Any, tracer: _native.Tracer, request: Span, name: str, send: Any) -> Any:
    mode, context = middleware._sem_conv_opt_in_mode, Context({api.span_key: request})
    conventions, last, more = usual.conventions(mode), "http.response.body", "more_body"

    def set_status(span: Span, code: object) -> None:
        if type(code) is int and 100 <= code < 500:
            span.set_attributes(status_attributes(conventions, code))
        elif code:
            asgi.set_status_code(span, code, None, mode)

    async def traced_send(message: _Message) -> None:
        nonlocal last, more
        kind = message["type"]
        span = None if middleware.exclude_send_span else tracer.start_span(name, None, None, {"asgi.event.type": kind})
        if kind == "http.response.start":
            set_status(request, message["status"])
            if span:
                set_status(span, message["status"])
                # The stock middleware, too, waits for trailers only if it makes spans for messages.
                if message.get("trailers"):
                    last, more = "http.response.trailers", "more_trailers"
        if span:
            span.end()
        if propagator := asgi.get_global_response_propagator():
            propagator.inject(message, context=context, setter=asgi.asgi_setter)
        await send(message)
        if kind == last and not message.get(more):
            request.end()

    return traced_send
