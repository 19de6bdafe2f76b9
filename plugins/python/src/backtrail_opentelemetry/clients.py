"""Whether a request's client has left. A server cancels a request for that, but also at a deadline or as it stops."""

import functools
from contextvars import ContextVar
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from .patches import on_import


@dataclass(slots=True)
class Client:
    has_left: bool = False


_CURRENT: ContextVar[Client | None] = ContextVar("backtrail-client", default=None)


def install() -> None:
    on_import("aiohttp.web_protocol", _watch_aiohttp)


def has_left() -> bool:
    """For the request that this task is taking. False if that is not known."""
    client = _CURRENT.get()
    return client is not None and client.has_left


def is_waiting() -> bool:
    """Likewise false if that is not known."""
    client = _CURRENT.get()
    return client is not None and not client.has_left


def watch_asgi(receive: Any) -> Any:
    """Call it in the request's task, and give the application the `receive` that it returns."""
    _CURRENT.set(client := Client())

    async def watched_receive() -> Any:
        message = await receive()
        client.has_left = client.has_left or message.get("type") in ("http.disconnect", "websocket.disconnect")
        return message

    return watched_receive


def _watch_aiohttp(module: ModuleType) -> None:
    kind, clients = module.RequestHandler, dict[object, Client]()
    stock_handle, stock_lose = kind._handle_request, kind.connection_lost

    @functools.wraps(stock_handle)
    async def handle(connection: object, *args: Any, **kwargs: Any) -> Any:
        _CURRENT.set(clients.setdefault(connection, Client()))
        try:
            return await stock_handle(connection, *args, **kwargs)
        finally:
            clients.pop(connection, None)

    @functools.wraps(stock_lose)
    def connection_lost(connection: object, *args: Any, **kwargs: Any) -> Any:
        # The server sets this when it closes the connection itself.
        if (client := clients.get(connection)) and not getattr(connection, "_force_close", False):
            client.has_left = True
        return stock_lose(connection, *args, **kwargs)

    kind._handle_request, kind.connection_lost = handle, connection_lost
