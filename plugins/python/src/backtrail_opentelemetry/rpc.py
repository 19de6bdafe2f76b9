"""What the stock instrumentation of gRPC servers misses: a stream's start, an abort's code, a bad response."""

import contextlib
import functools
import importlib
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextvars import ContextVar
from types import ModuleType
from typing import Any

from opentelemetry.trace import get_current_span

from . import outcome
from .patches import STOCK, on_import
from .processor import LAST_REQUEST, Processor
from .streams import Streams


def install(processor: Processor) -> None:
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_grpc_streams(processor.streams, grpc))
    on_import(f"{STOCK}.grpc", _watch_grpc_aborts)
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_grpc_encoding(processor, grpc))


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
