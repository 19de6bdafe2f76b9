"""Tornado handlers that hang up on their client, or raise after `finish`. The stock span then has the status 200."""

import functools
import sys
import weakref
from collections.abc import Mapping
from types import FrameType, ModuleType
from typing import Any

from opentelemetry.context import Context
from opentelemetry.trace import get_current_span

from .clients import HangUpError
from .guard import suppress
from .patches import on_import
from .processor import Processor

_HANDLER = "_backtrail_handler"
# These close a stream when its client has left, has stalled or has sent nonsense.
_TORNADOS_OWN = ("tornado.iostream", "tornado.http1connection")


def install(processor: Processor, contexts: Mapping[object, Context]) -> None:
    on_import("tornado.web", functools.partial(_watch_tornado, processor, contexts))
    on_import("tornado.web", functools.partial(_watch_late_errors, processor, contexts))


def _watch_late_errors(processor: Processor, contexts: Mapping[object, Context], web: ModuleType) -> None:
    stock_handle, harmless = web.RequestHandler._handle_request_exception, (web.Finish, web.iostream.StreamClosedError)

    @functools.wraps(stock_handle)
    def handle(handler: Any, error: BaseException) -> object:
        is_refusal = isinstance(error, web.HTTPError) and error.status_code < 500
        if handler._finished and not (is_refusal or isinstance(error, harmless)) and (own := contexts.get(handler)):
            processor.fail(get_current_span(own), error)
        return stock_handle(handler, error)

    web.RequestHandler._handle_request_exception = handle


def _watch_tornado(processor: Processor, contexts: Mapping[object, Context], web: ModuleType) -> None:
    kind = web.iostream.BaseIOStream
    stock_execute, stock_close = web.RequestHandler._execute, kind.close

    @functools.wraps(stock_execute)
    def execute(handler: Any, *args: Any, **kwargs: Any) -> object:
        if isinstance(stream := getattr(handler.request.connection, "stream", None), kind):
            vars(stream)[_HANDLER] = weakref.ref(handler)
        return stock_execute(handler, *args, **kwargs)

    @functools.wraps(stock_close)
    def close(stream: Any, *args: Any, **kwargs: Any) -> object:
        with suppress(Exception):
            handler = vars(stream)[_HANDLER]() if _HANDLER in vars(stream) and not stream.closed() else None
            if handler is not None and _owes_response(handler) and not _is_tornados_own(sys._getframe(1)):
                processor.fail(get_current_span(contexts[handler]), HangUpError())
        return stock_close(stream, *args, **kwargs)

    web.RequestHandler._execute, kind.close = execute, close


def _owes_response(handler: Any) -> bool:
    if handler._finished or handler.request.method == "CONNECT":
        return False
    connection = handler.request.connection
    return bool(not handler._headers_written or connection._chunking_output or connection._expected_content_remaining)


def _is_tornados_own(caller: FrameType | None) -> bool:
    """A `close` that only passes the call on does not count as the caller."""
    while caller and caller.f_code.co_name == "close":
        caller = caller.f_back
    return caller is not None and caller.f_globals.get("__name__") in _TORNADOS_OWN
