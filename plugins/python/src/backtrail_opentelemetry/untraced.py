"""HTTP calls that no instrumentation sees. Their callees begin traces of their own, so each leaves a gap."""

import functools
import logging
import sys
import traceback
from collections.abc import Callable
from types import ModuleType
from typing import Any

from opentelemetry.context import Context
from opentelemetry.trace import NonRecordingSpan, get_current_span, set_span_in_context

from . import api, claims, handoffs
from .outcome import DATABASE_KEYS
from .patches import STOCK, on_import
from .processor import Processor
from .quick.calls import SUPPRESSING_KEYS
from .spans import Span

# The plug-in's own requests, and the instrumentations that wrap a call. If one leaves a call alone, it was told to.
_AWARE = {f"{__package__}.link", *(f"{STOCK}.{name}" for name in ("requests", "urllib", "urllib3", "httpx"))}

_log = logging.getLogger("backtrail")


def install(processor: Processor) -> None:
    has_warned = False

    def watch(kind: type, method: str, is_traced: Callable[..., bool]) -> None:
        stock = getattr(kind, method)

        @functools.wraps(stock)
        def send(*args: Any, **kwargs: Any) -> object:
            nonlocal has_warned
            is_unseen = _wants_calls() and not is_traced(*args, **kwargs) and not _is_left_out()
            if is_unseen and not handoffs.current().is_valid:
                processor.note_stray(0, True)
            if is_unseen and processor.hub.call(_unanswerable()) and not has_warned:
                has_warned = True
                _log.warning("A request made an HTTP call that no instrumentation traced, so its trace has a gap")
            return stock(*args, **kwargs)

        # An instrumentation that came first would add its headers after this look.
        if not hasattr(stock, "_self_wrapper"):
            setattr(kind, method, send)

    def watch_http_client(module: ModuleType) -> None:
        def is_traced(connection: Any, *_: object, **__: object) -> bool:
            return any(line[:12].lower() == b"traceparent:" for line in connection._buffer)

        watch(module.HTTPConnection, "_send_output", is_traced)

    def watch_httpx(module: ModuleType) -> None:
        watch(module.HTTPTransport, "handle_request", lambda _, request: "traceparent" in request.headers)
        watch(module.AsyncHTTPTransport, "handle_async_request", lambda _, request: "traceparent" in request.headers)

    def watch_aiohttp(module: ModuleType) -> None:
        def is_traced(request: Any, *_: object, **__: object) -> bool:
            has_hooks = f"{STOCK}.aiohttp_client" in sys.modules and bool(getattr(request, "_traces", None))
            return has_hooks or "traceparent" in request.headers

        watch(module.ClientRequest, "send", is_traced)

    on_import("http.client", watch_http_client)
    on_import("httpx", watch_httpx)
    on_import("aiohttp.client_reqrep", watch_aiohttp)


def _wants_calls() -> bool:
    context, request = api.get_current(), claims.CURRENT.get()
    return (api.span_key in context or (request is not None and request.is_open)) and SUPPRESSING_KEYS.isdisjoint(
        context
    )


def _unanswerable() -> Context:
    """The current span behind a wrapper, so that the end of a client's span is not taken for the call's answer."""
    return set_span_in_context(NonRecordingSpan(handoffs.current()))


def _is_left_out() -> bool:
    """A database's query is no call, though it may go by HTTP."""
    if isinstance(span := get_current_span(), Span) and not span._values.keys().isdisjoint(DATABASE_KEYS):
        return True
    return any(frame.f_globals.get("__name__") in _AWARE for frame, _ in traceback.walk_stack(sys._getframe()))
