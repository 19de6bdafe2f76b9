"""HTTP calls that gave up before they had a connection. A span may cover several tries, and none may have left."""

import functools
from types import ModuleType
from typing import Any

from opentelemetry.trace import get_current_span

from . import api
from .patches import on_import
from .spans import Span

_TIMEOUTS = {
    "httpx.PoolTimeout",
    "httpx.ConnectTimeout",
    "requests.exceptions.ConnectTimeout",
    "urllib3.exceptions.ConnectTimeoutError",
    "urllib3.exceptions.EmptyPoolError",
}

#: A span's attribute. True once a try has left. False if aiohttp has got no connection before that.
_HAS_LEFT = "_backtrail_has_left"


def install() -> None:
    on_import("http.client", _watch_http_client)
    on_import("httpcore", _watch_httpcore)
    on_import("aiohttp.client_reqrep", lambda module: _watch_sending(module.ClientRequest, "send"))
    on_import("aiohttp.connector", _watch_connecting)


def is_unsent(span: Span, error: BaseException | None) -> bool:
    """For a client's span and the exception that is ending it. False if that is not known."""
    return not vars(span).get(_HAS_LEFT, f"{type(error).__module__}.{type(error).__name__}" not in _TIMEOUTS)


def _watch_sending(kind: type, method: str) -> None:
    stock = getattr(kind, method)

    @functools.wraps(stock)
    def send(*args: Any, **kwargs: Any) -> object:
        _note_leaving()
        return stock(*args, **kwargs)

    setattr(kind, method, send)


def _note_leaving() -> None:
    if isinstance(span := api.get_current().get(api.span_key), Span):
        vars(span)[_HAS_LEFT] = True


def _watch_httpcore(module: ModuleType) -> None:
    for prefix, method in (("", "handle_request"), ("Async", "handle_async_request")):
        for version in ("11", "2"):
            # Without the package h2, the classes for HTTP/2 are empty.
            if hasattr(kind := getattr(module, f"{prefix}HTTP{version}Connection"), method):
                _watch_sending(kind, method)


def _watch_http_client(module: ModuleType) -> None:
    """Its first `send` also connects."""
    stock_send = module.HTTPConnection.send

    @functools.wraps(stock_send)
    def send(*args: Any, **kwargs: Any) -> None:
        stock_send(*args, **kwargs)
        _note_leaving()

    module.HTTPConnection.send = send


def _watch_connecting(module: ModuleType) -> None:
    """aiohttp raises the same error for its total timeout whether or not it has a connection."""
    stock_connect = module.BaseConnector.connect

    @functools.wraps(stock_connect)
    async def connect(*args: Any, **kwargs: Any) -> object:
        span = get_current_span()
        try:
            return await stock_connect(*args, **kwargs)
        except BaseException:
            if isinstance(span, Span):
                vars(span).setdefault(_HAS_LEFT, False)
            raise

    module.BaseConnector.connect = connect
