"""How a request or a call ended, where its span's status does not say."""

import asyncio
import errno
import socket
import sys

from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.trace import StatusCode

from . import otlp
from .guard import suppress

HTTP_STATUS_KEYS = ("http.response.status_code", "http.status_code")
#: The attribute of a gRPC abort's exception that names the code which its handler chose, where the span lacks that.
ABORT_CODE = "_backtrail_abort_code"

_GRPC_STATUS_KEYS = ("rpc.grpc.status_code", "rpc.response.status_code")
STATUS_KEYS = (*HTTP_STATUS_KEYS, *_GRPC_STATUS_KEYS)
# The gRPC codes, by number and by name, that a client also makes up when it has had no answer.
_GRPC_UNANSWERED = (1, "CANCELLED", 4, "DEADLINE_EXCEEDED", 13, "INTERNAL", 14, "UNAVAILABLE")
_GRPC_OK = (0, "OK")
_GRPC_SERVER_FAULTS = (2, "UNKNOWN", 12, "UNIMPLEMENTED", 15, "DATA_LOSS", *_GRPC_UNANSWERED[2:])
_DATABASE_KEYS = ("db.system.name", "db.system")
_CONNECT_ERRORS = (errno.ECONNREFUSED, errno.EHOSTUNREACH, errno.ENETUNREACH)
_MAX_WRAPPERS = 16


def has_failed(span: ReadableSpan) -> bool:
    """The agent's rule, which docs/triggers.md gives."""
    if span.status.status_code is not StatusCode.UNSET:
        return span.status.status_code is StatusCode.ERROR
    attributes = otlp.attributes_of(span)
    return any(str(attributes.get(key)).startswith("5") for key in HTTP_STATUS_KEYS) or any(
        attributes.get(key) in _GRPC_SERVER_FAULTS for key in _GRPC_STATUS_KEYS
    )


def has_grpc_code_ok(span: ReadableSpan) -> bool:
    return any(otlp.attributes_of(span).get(key) in _GRPC_OK for key in _GRPC_STATUS_KEYS)


def ending_error(older: BaseException | None) -> BaseException | None:
    """The exception that is ending a span. `older` was being handled when the span began.

    `sys.exc_info` also gives one that is handled far below, as by an `except` block that runs the event loop.
    """
    _, error, traceback = sys.exc_info()
    if error is None or error is older:
        return None
    with suppress(RuntimeError):
        task = asyncio.current_task()
        frame = getattr(task and task.get_coro(), "cr_frame", None)
        while frame and (frame := frame.f_back):
            if traceback and frame is traceback.tb_frame:
                return None
    return error


def is_abandoned(span: ReadableSpan) -> bool:
    """For a request that ends in `CancelledError`. gRPC cancels a handler's own task when its client gives up."""
    if has_grpc_code_ok(span):
        with suppress(RuntimeError):
            # Before Python 3.11, that cannot be told from awaiting some other task that was cancelled.
            return bool(getattr(asyncio.current_task(), "cancelling", lambda: True)())
    return False


def interruption(span: ReadableSpan, error: BaseException | None) -> BaseException | None:
    """The error that is ending a request's span, where the stock instrumentation sets no status for it."""
    attributes = otlp.attributes_of(span)
    # A server closes a response's generator when its client has left.
    if error is None or isinstance(error, GeneratorExit) or span.status.status_code is not StatusCode.UNSET:
        return None
    code = next((attributes[key] for key in _GRPC_STATUS_KEYS if key in attributes), None)
    if code is None:
        # An `Exception` would have set the status, so this one is being handled. A worker's abort is no `Exception`.
        return None if isinstance(error, Exception) else error
    if (chosen := getattr(error, ABORT_CODE, None)) is not None:
        return error if chosen in _GRPC_SERVER_FAULTS else None
    # A failed call of the handler's own raises a subclass of `RpcError`.
    has_client_left = type(error).__name__ == "RpcError"
    return error if code in _GRPC_OK and not has_client_left else None


def is_answered(span: ReadableSpan, error: BaseException | None) -> bool:
    """Whether a client span's call can have no receiver that is still running."""
    attributes = otlp.attributes_of(span)
    codes = [attributes[key] for key in _GRPC_STATUS_KEYS if key in attributes]
    if codes:
        # The instrumentation begins a span with the code OK, and not every failure changes that.
        return span.status.is_ok if codes[0] in _GRPC_OK else codes[0] not in _GRPC_UNANSWERED
    if not attributes.keys().isdisjoint(HTTP_STATUS_KEYS):
        return True
    if span.status.status_code is StatusCode.ERROR:
        return _failed_to_connect(error) if error is not None else _was_refused(span)
    # An SQL commenter makes a query a call.
    return not attributes.keys().isdisjoint(_DATABASE_KEYS)


def _was_refused(span: ReadableSpan) -> bool:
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
