"""WebSockets that their server closes with an error. No stock span has a status for that."""

import functools
from collections.abc import Awaitable, Callable, Mapping
from types import ModuleType
from typing import Any

from opentelemetry.context import Context
from opentelemetry.trace import Span, get_current_span

from .api import LAST_REQUEST
from .bodies import is_awaited
from .patches import STOCK, on_import
from .processor import Processor

# "Internal error", "try again later" and "bad gateway", which are HTTP's 500, 503 and 502.
_SERVER_FAULTS = (1011, 1013, 1014)
_SPAN = "_backtrail_span"

_Send = Callable[[Mapping[str, Any]], Awaitable[None]]


class WebSocketError(Exception):
    """Never raised. It gives the failure its label."""


def install(processor: Processor, tornado_contexts: Mapping[object, Context]) -> None:
    watcher = _Watcher(processor)
    on_import(f"{STOCK}.asgi", watcher.patch_asgi)
    on_import("tornado.websocket", functools.partial(watcher.patch_tornado, tornado_contexts))
    on_import("aiohttp.web_ws", watcher.patch_aiohttp)


class _Watcher:
    """A close does not count if the client has left before it. Any request's task may close any connection."""

    def __init__(self, processor: Processor) -> None:
        self._processor = processor

    def _closed(self, span: Span | None, code: Any) -> None:
        if span is not None and code in _SERVER_FAULTS:
            self._processor.fail(span, WebSocketError(f"closed with {int(code)}"))

    def patch_asgi(self, asgi: ModuleType) -> None:
        stock_wrap = asgi.OpenTelemetryMiddleware._get_otel_send

        def wrap(
            middleware: object, server_span: Span, name: str, scope: Mapping[str, Any], *args: Any, **kwargs: Any
        ) -> _Send:
            stock_send: _Send = stock_wrap(middleware, server_span, name, scope, *args, **kwargs)

            async def send(message: Mapping[str, Any]) -> None:
                # This raises if the client has left.
                await stock_send(message)
                if message.get("type") == "websocket.close":
                    self._closed(server_span, message.get("code"))

            return send if scope.get("type") == "websocket" else stock_send

        asgi.OpenTelemetryMiddleware._get_otel_send = wrap

    def patch_tornado(self, contexts: Mapping[object, Context], module: ModuleType) -> None:
        stock_close = module.WebSocketHandler.close

        @functools.wraps(stock_close)
        def close(handler: Any, *args: Any, **kwargs: Any) -> object:
            connection, context = getattr(handler, "ws_connection", None), contexts.get(handler)
            if context and connection is not None and not connection.is_closing():
                self._closed(get_current_span(context), args[0] if args else kwargs.get("code"))
            return stock_close(handler, *args, **kwargs)

        module.WebSocketHandler.close = close

    def patch_aiohttp(self, module: ModuleType) -> None:
        kind = module.WebSocketResponse
        stock_prepare, stock_close = kind.prepare, kind.close

        @functools.wraps(stock_prepare)
        async def prepare(response: object, *args: Any, **kwargs: Any) -> object:
            vars(response).setdefault(_SPAN, LAST_REQUEST.get())
            return await stock_prepare(response, *args, **kwargs)

        @functools.wraps(stock_close)
        async def close(response: Any, *args: Any, **kwargs: Any) -> object:
            if is_awaited(response) and not response.closed:
                self._closed(vars(response).get(_SPAN), kwargs.get("code"))
            return await stock_close(response, *args, **kwargs)

        kind.prepare, kind.close = prepare, close
