"""How a request or a call ended, where its span's status does not say."""

import errno
import inspect
import socket
import sys
from types import FrameType

from opentelemetry.trace import SpanKind, StatusCode

from ._native import grpc_blames_server, grpc_code
from .patches import STOCK
from .spans import Span
from .unsent import is_unsent

HTTP_STATUS_KEYS = ("http.response.status_code", "http.status_code")
#: The attribute of a gRPC abort's exception that names the code which its handler chose, where the span lacks that.
ABORT_CODE = "_backtrail_abort_code"

# The gRPC codes that a client also makes up when it has had no answer.
_GRPC_UNANSWERED = (1, 4, 13, 14)
_RPC_STATUS_KEYS = (
    "rpc.grpc.status_code",
    "rpc.status_code",
    "rpc.response.status_code",
    "rpc.connect_rpc.error_code",
    "grpc.status_code",
)
DATABASE_KEYS = ("db.system.name", "db.system")
_CONNECT_ERRORS = (errno.ECONNREFUSED, errno.EHOSTUNREACH, errno.ENETUNREACH)
_MAX_WRAPPERS = 16


def grpc_codes(span: Span) -> list[int]:
    values = span._values
    codes = [code for key in _RPC_STATUS_KEYS if key in values and (code := grpc_code(values[key])) is not None]
    return codes or ([0] if _has_lost_first_code(span) else [])


def _has_lost_first_code(span: Span) -> bool:
    """A gRPC server's span begins with the code OK. SDK 1.45 drops the oldest attributes of a span that is full."""
    is_cut = span.kind is SpanKind.SERVER and span._details and span.dropped_attributes
    return bool(is_cut) and span._instrumentation_scope.name == f"{STOCK}.grpc"


def has_grpc_code_ok(span: Span) -> bool:
    return 0 in grpc_codes(span)


def ending_error(error: BaseException | None) -> BaseException | None:
    """The exception that is ending a span, given the one that is being handled.

    `sys.exc_info` also gives one that is handled far below, as by an `except` block that runs the event loop.
    """
    if error is None:
        return None
    # The frames of the running task end with its outermost coroutine of Python's own.
    frame: FrameType | None = sys._getframe()
    is_in_task = is_handled_outside = False
    while frame and error.__traceback__:
        if frame.f_code.co_flags & (inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR):
            is_in_task, is_handled_outside = True, False
        elif is_in_task and frame is error.__traceback__.tb_frame:
            is_handled_outside = True
        frame = frame.f_back
    return None if is_handled_outside else error


def interruption(span: Span, error: BaseException | None, is_request: bool) -> BaseException | None:
    """The error that is ending a request's or a message's span, where the stock instrumentation sets no status."""
    # A server closes a response's generator when its client has left.
    if error is None or isinstance(error, GeneratorExit) or span.status.status_code is not StatusCode.UNSET:
        return None
    if not is_request:
        # Some consumers' spans never get a status: confluent-kafka's is ended by the next `poll`, or by `close`.
        is_failure = isinstance(error, Exception) or span.kind is SpanKind.CONSUMER
        return error if is_failure and takes_message(span) else None
    if not (codes := grpc_codes(span)):
        # An `Exception` would have set the status, so this one is being handled. A worker's abort is no `Exception`.
        return None if isinstance(error, Exception) else error
    if (chosen := getattr(error, ABORT_CODE, None)) is not None:
        return error if grpc_blames_server(grpc_code(chosen) or 0) else None
    # A failed call of the handler's own raises a subclass of `RpcError`.
    has_client_left = type(error).__name__ == "RpcError"
    return error if codes[0] == 0 and not has_client_left else None


def takes_message(span: Span) -> bool:
    """For a span that takes no request. An application may continue a message's trace in a span of any kind."""
    return span.kind is SpanKind.CONSUMER or (span.parent is not None and span.parent.is_remote)


def is_answered(span: Span, error: BaseException | None) -> bool:
    """Whether a client span's call can have no receiver that is still running."""
    attributes = span._values
    if codes := grpc_codes(span):
        # The instrumentation begins a span with the code OK, and not every failure changes that.
        return span.status.is_ok if codes[0] == 0 else codes[0] not in _GRPC_UNANSWERED
    if not attributes.keys().isdisjoint(HTTP_STATUS_KEYS) or is_unsent(span, error):
        return True
    if span.status.status_code is StatusCode.ERROR:
        return _failed_to_connect(error) if error is not None else _was_refused(span)
    # An SQL commenter makes a query a call.
    return not attributes.keys().isdisjoint(DATABASE_KEYS)


def _was_refused(span: Span) -> bool:
    """Tornado's instrumentation ends a span in a callback, where only an event tells of the exception."""
    kinds = [(event.attributes or {}).get("exception.type") for event in span.events]
    return kinds == ["ConnectionRefusedError"]


def _failed_to_connect(error: BaseException | None) -> bool:
    """Whether the exception that is ending a span was raised before any of its request was sent."""
    # Libraries wrap the system's error in their own. What lies beneath the system's belongs to some earlier failure.
    for _ in range(_MAX_WRAPPERS):
        if error is None or isinstance(error, TimeoutError):
            break
        if isinstance(error, OSError) and isinstance(error.errno, int):
            return error.errno in _CONNECT_ERRORS or isinstance(error, socket.gaierror)
        error = error.__cause__ or error.__context__
    return False
