"""What gRPC's stock server instrumentation misses: a stream's start, an abort's code, bad messages or metadata."""

import asyncio
import contextlib
import functools
import importlib
import re
import weakref
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.trace import Span, SpanKind, StatusCode, get_current_span

from . import outcome
from ._native import grpc_blames_server, grpc_code
from .api import LAST_REQUEST
from .guard import guarded, suppress
from .patches import STOCK, on_import
from .processor import Processor
from .streams import Streams

_METADATA_KEY = re.compile(rb"[0-9a-z_.-]+")
_METADATA_TEXT = re.compile(rb"[ -~]*")


class MetadataError(Exception):
    """Never raised. It gives the failure its label."""


class StatusError(Exception):
    """Never raised. It labels a status that came after its call's span had ended."""


def install(processor: Processor) -> None:
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_grpc_streams(processor.streams, grpc))
    on_import(f"{STOCK}.grpc", _watch_grpc_aborts)
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_grpc_encoding(processor, grpc))
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_grpc_decoding(processor, grpc))
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_grpc_metadata(processor, grpc))
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_ended_spans(processor, grpc))


@dataclass(slots=True)
class _Call:
    interceptor: Any
    details: Any
    is_async: bool
    count_loss: Callable[[], None]
    span: Span | None = None

    @guarded
    def fail(self, processor: Processor, error: Exception) -> None:
        if self.span is not None:
            processor.fail(self.span, error)
            return
        service, _, method = self.details.method.lstrip("/").partition("/")
        attributes = {"rpc.system": "grpc", "rpc.service": service, "rpc.method": method}
        attributes["error.type"] = type(error).__qualname__
        self._add_failed_span(self.details.method, attributes, "the request could not be decoded")

    @guarded
    def fail_as_unknown(self) -> None:
        """A client may ask for any number of methods, so none gives the span its name."""
        attributes = {"rpc.system": "grpc", "rpc.response.status_code": "UNIMPLEMENTED"}
        self._add_failed_span("grpc", attributes, f"the server has no method {self.details.method}")

    def _add_failed_span(self, name: str, attributes: dict[str, str], message: str) -> None:
        parent = propagate.extract(dict(self.details.invocation_metadata or ()), Context())
        span = self.span = self.interceptor._tracer.start_span(name, parent, SpanKind.SERVER, attributes)
        span.set_status(StatusCode.ERROR, message)
        span.end()


def _watch_grpc_decoding(processor: Processor, grpc: ModuleType) -> None:
    """gRPC calls no handler for a request that it cannot decode. A handler that reads a stream sees its client leave.

    Interceptors run in the call's own context, as its handler does. Decoding may not.
    """
    calls = ContextVar[_Call | None]("backtrail-grpc-call", default=None)
    modules: list[Any] = [importlib.import_module(f"{grpc.__name__}.{name}") for name in ("_server", "_aio_server")]
    plain, aio = modules[0].OpenTelemetryServerInterceptor, modules[1].OpenTelemetryAioServerInterceptor
    stock_plain, stock_aio = plain.intercept_service, aio.intercept_service
    stock_wrap, stock_start = modules[0]._wrap_rpc_behavior, plain._start_span

    def intercept_plain(self: object, continuation: object, handler_call_details: object) -> Any:
        calls.set(_Call(self, handler_call_details, False, processor.count_loss))
        return stock_plain(self, continuation, handler_call_details)

    async def intercept_aio(self: object, continuation: object, handler_call_details: object) -> Any:
        calls.set(_Call(self, handler_call_details, True, processor.count_loss))
        count_cancellations(asyncio.current_task())
        return await stock_aio(self, continuation, handler_call_details)

    @contextlib.contextmanager
    def start_span(*args: Any, **kwargs: Any) -> Iterator[Span]:
        with stock_start(*args, **kwargs) as span:
            if (call := calls.get()) and call.span is None:
                call.span = span
            yield span

    def watched(call: _Call, deserialize: Callable[[bytes], object], encoded: bytes) -> object:
        try:
            request = deserialize(encoded)
        except Exception as error:
            # An asynchronous handler that has begun gets the exception, and may handle it.
            if not (call.is_async and call.span):
                call.fail(processor, error)
            raise
        if request is None and not call.is_async:
            call.fail(processor, TypeError("the request is None"))
        return request

    def wrap(*args: Any) -> Any:
        handler, call = stock_wrap(*args), calls.get()
        if handler is None and call is not None and call.span is None:
            call.fail_as_unknown()
        if handler is None or handler.request_deserializer is None or call is None:
            return handler
        return handler._replace(request_deserializer=functools.partial(watched, call, handler.request_deserializer))

    plain.intercept_service, aio.intercept_service, plain._start_span = intercept_plain, intercept_aio, start_span
    for module in modules:
        module._wrap_rpc_behavior = wrap


def count_cancellations(task: Any) -> None:
    """Gives a call's task the `cancelling` that Python 3.10 lacks. gRPC calls `cancel` when the client gives up."""
    if task is None or hasattr(task, "cancelling"):
        return
    own, stock_cancel, count = weakref.ref(task), type(task).cancel, 0

    def cancel(*args: Any, **kwargs: Any) -> Any:
        nonlocal count
        count += 1
        return (alive := own()) is not None and stock_cancel(alive, *args, **kwargs)

    with suppress(AttributeError):
        task.cancel, task.cancelling = cancel, lambda: count


def _can_be_sent(key: object, value: object) -> bool:
    key = key.encode() if isinstance(key, str) else key
    if not (isinstance(key, bytes) and _METADATA_KEY.fullmatch(key)):
        return False
    if key.endswith(b"-bin"):
        return isinstance(value, bytes)
    value = value.encode(errors="surrogatepass") if isinstance(value, str) else value
    return value is None or (isinstance(value, bytes) and _METADATA_TEXT.fullmatch(value) is not None)


def _watch_grpc_metadata(processor: Processor, grpc: ModuleType) -> None:
    """gRPC's core fails a call whose metadata breaks the protocol's rules, and tells Python nothing."""
    server = importlib.import_module(f"{grpc.__name__}._server")
    interceptor, plain = server.OpenTelemetryServerInterceptor, server._OpenTelemetryServicerContext
    stock_start, stock_send = interceptor._start_span, plain.send_initial_metadata

    def check(span: Span, metadata: Any) -> None:
        # Reading an iterator would use it up.
        with suppress(Exception):
            if isinstance(metadata, Collection) and not all(_can_be_sent(key, value) for key, value in metadata):
                processor.fail(span, MetadataError("gRPC cannot send the response's metadata"))

    @contextlib.contextmanager
    def start_span(self: object, details: object, context: Any, *args: Any, **kwargs: Any) -> Iterator[Span]:
        with stock_start(self, details, context, *args, **kwargs) as span:
            try:
                yield span
            finally:
                with suppress(Exception):
                    check(span, context.trailing_metadata())

    def send(self: Any, *args: Any, **kwargs: Any) -> Any:
        # An asynchronous handler gets an exception instead.
        result = stock_send(self, *args, **kwargs)
        check(self._active_span, args[0] if args else kwargs.get("initial_metadata"))
        return result

    interceptor._start_span, plain.send_initial_metadata = start_span, send


def _watch_ended_spans(processor: Processor, grpc: ModuleType) -> None:
    """A handler may end its call's span, which then takes no status."""
    interceptor = importlib.import_module(f"{grpc.__name__}._server").OpenTelemetryServerInterceptor
    stock_start = interceptor._start_span

    def judge(span: Span, context: Any, error: Exception | None) -> None:
        given = context.code()
        code = grpc_code(getattr(given, "name", given)) or 0
        # A plain `RpcError` says that the client has left.
        if grpc_blames_server(code) or (not code and error and type(error).__name__ != "RpcError"):
            processor.fail_late(span, error if error and not code else StatusError(f"answered {code}"))

    @contextlib.contextmanager
    def start_span(self: object, details: object, context: Any, *args: Any, **kwargs: Any) -> Iterator[Span]:
        with stock_start(self, details, context, *args, **kwargs) as span:
            failure = None
            try:
                yield span
            except Exception as error:
                failure = error
                raise
            finally:
                if not span.is_recording():
                    with suppress(Exception):
                        judge(span, context, failure)
                # The exception refers to this frame.
                failure = None

    interceptor._start_span = start_span


def _watch_grpc_encoding(processor: Processor, grpc: ModuleType) -> None:
    """gRPC encodes a response outside its handler's span, in the same context, and answers a failure by itself."""

    is_active = ContextVar[Callable[[], bool]]("backtrail-grpc-is-active")

    def fail(error: Exception) -> None:
        # A handler need not give a response if it has set a code, or its client has left.
        if (span := LAST_REQUEST.get()) and outcome.has_grpc_code_ok(span) and is_active.get(lambda: True)():
            processor.fail_late(span, error)

    def watched(serialize: Callable[[Any], Any] | None, response: object) -> object:
        try:
            encoded = serialize(response) if serialize else response
        except Exception as error:
            fail(error)
            raise
        if encoded is None:
            fail(TypeError("the response is None"))
        return encoded

    def wrap(*args: Any) -> Any:
        if (handler := stock_wrap(*args)) is None:
            return None
        return handler._replace(response_serializer=functools.partial(watched, handler.response_serializer))

    def make_context(self: object, context: Any, *args: Any) -> None:
        is_active.set(context.is_active)
        stock_make(self, context, *args)

    modules: list[Any] = [importlib.import_module(f"{grpc.__name__}.{name}") for name in ("_server", "_aio_server")]
    plain_context = modules[0]._OpenTelemetryServicerContext
    stock_wrap, stock_make = modules[0]._wrap_rpc_behavior, plain_context.__init__
    plain_context.__init__ = make_context
    for module in modules:
        module._wrap_rpc_behavior = wrap


def _watch_grpc_streams(streams: Streams, grpc: ModuleType) -> None:
    """Nothing on a gRPC server's span shows that its stream has begun. Its handler runs with that span current."""
    plain = importlib.import_module(f"{grpc.__name__}._server").OpenTelemetryServerInterceptor
    aio = importlib.import_module(f"{grpc.__name__}._aio_server").OpenTelemetryAioServerInterceptor
    stock_plain, stock_aio = plain._intercept_server_stream, aio._intercept_aio_server_stream

    def intercept_plain(self: object, handler: Callable[..., Iterable[object]], *args: Any) -> Any:
        def watched(*arguments: Any) -> Iterator[object]:
            span = get_current_span()
            for message in handler(*arguments):
                streams.sending.add(span)
                yield message

        return stock_plain(self, watched, *args)

    def intercept_aio(self: object, handler: Callable[..., AsyncIterator[object]], *args: Any) -> Any:
        async def watched(*arguments: Any) -> AsyncIterator[object]:
            span = get_current_span()
            async for message in handler(*arguments):
                streams.sending.add(span)
                yield message

        return stock_aio(self, watched, *args)

    plain._intercept_server_stream, aio._intercept_aio_server_stream = intercept_plain, intercept_aio


def _watch_grpc_aborts(grpc: ModuleType) -> None:
    """The stock instrumentation puts the code of `abort` on the span, but not that of `abort_with_status`."""
    plain = importlib.import_module(f"{grpc.__name__}._server")._OpenTelemetryServicerContext
    aio = importlib.import_module(f"{grpc.__name__}._aio_server")._OpenTelemetryAioServicerContext
    stock_plain = plain.abort_with_status

    @contextlib.contextmanager
    def naming_its_code(status: Any) -> Iterator[None]:
        try:
            yield
        except Exception as abort:
            setattr(abort, outcome.ABORT_CODE, getattr(getattr(status, "code", None), "name", None))
            raise

    def abort_plain(self: object, status: object) -> None:
        with naming_its_code(status):
            stock_plain(self, status)

    async def abort_aio(self: Any, status: object) -> None:
        with naming_its_code(status):
            await self.__wrapped__.abort_with_status(status)

    plain.abort_with_status, aio.abort_with_status = abort_plain, abort_aio
