"""The hooks for httpx's two kinds of transport."""

from typing import Any

from opentelemetry.trace import SpanKind

from .. import _native
from ..headers import PROXY_HEADERS, REPLY_HEADER
from ..spans import Span
from . import calls, usual
from .attributes import status_attributes

_REPLY_HEADER, _PROXY_HEADERS = REPLY_HEADER.encode(), [name.encode() for name in PROXY_HEADERS]


def patch(module: Any) -> None:
    kind = module.HTTPXClientInstrumentor
    stock_handle, stock_handle_async = kind._handle_request_wrapper, kind._handle_async_request_wrapper

    def handle(wrapped: Any, transport: object, args: Any, kwargs: Any, **settings: Any) -> Any:
        if not (call := _begin(module, args, settings)):
            return stock_handle(wrapped, transport, args, kwargs, **settings)
        with call.activation:
            try:
                response = wrapped(call.with_headers(args[0]), **kwargs)
            except Exception as error:
                call.note_error(error)
                raise
            call.note(response)
        return response

    async def handle_async(wrapped: Any, transport: object, args: Any, kwargs: Any, **settings: Any) -> Any:
        if not (call := _begin(module, args, settings)):
            return await stock_handle_async(wrapped, transport, args, kwargs, **settings)
        with call.activation:
            try:
                response = await wrapped(call.with_headers(args[0]), **kwargs)
            except Exception as error:
                call.note_error(error)
                raise
            call.note(response)
        return response

    kind._handle_request_wrapper, kind._handle_async_request_wrapper = staticmethod(handle), staticmethod(handle_async)


def _begin(module: Any, args: tuple[Any, ...], settings: dict[str, Any]) -> "_Call | None":
    tracer = usual.native_of(settings["tracer"])
    if not (tracer and len(args) == 1 and isinstance(request := args[0], settings["module"].Request)):
        return None
    url = str(request.url)
    return _Call(module, tracer, settings, request, url) if calls.is_usual(settings, request.method, url) else None


class _Call:
    def __init__(self, stock: Any, tracer: _native.Tracer, settings: dict[str, Any], request: Any, url: str) -> None:
        self._stock, self._tracer, self._httpx = stock, tracer, settings["module"]
        self._mode = settings["sem_conv_opt_in_mode"]
        self._conventions = usual.conventions(self._mode)
        attributes = calls.attributes_of(stock, self._conventions, request.method, url)
        if self._conventions[1]:
            attributes |= calls.server_attributes(stock, self._mode, request.url.host, request.url.port)
        self._span, self.activation = tracer.enter(request.method, None, SpanKind.CLIENT, attributes, None, None)

    def with_headers(self, request: Any) -> Any:
        request.headers = self._httpx.Headers(request.headers)
        usual.inject(self._tracer, request.headers)
        return request

    def note_error(self, error: Exception) -> None:
        self.note(getattr(error, "response", None))
        if self._conventions[1]:
            self._span.set_attribute("error.type", type(error).__qualname__)

    def note(self, response: Any) -> None:
        if not (isinstance(response, self._httpx.Response) and type(span := self._span) is Span):
            return
        if type(code := response.status_code) is int and 100 <= code < 400:
            span.set_attributes(status_attributes(self._conventions, code))
        else:
            self._stock._set_status(span, {}, code, str(code), False, self._mode)
        if self._conventions[1] and (version := response.http_version):
            attributes: dict[str, str] = {}
            self._stock._set_http_network_protocol_version(attributes, version.replace("HTTP/", ""), self._mode)
            span.set_attributes(attributes)
        headers = {name.lower(): value for name, value in reversed(response.headers.raw)}
        trail = headers.get(_REPLY_HEADER, b"").decode("latin-1")
        span._place.replied(trail, not headers.keys().isdisjoint(_PROXY_HEADERS))
