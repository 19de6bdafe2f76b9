"""The reply to a stray trail over gRPC, whose stock instrumentation neither writes nor reads a response's metadata."""

import importlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from types import ModuleType
from typing import Any

import wrapt
from opentelemetry.trace import Span, SpanKind, get_current_span

from .guard import suppress
from .headers import REPLY_HEADER, UNKNOWN_CRUMB
from .patches import STOCK, on_import
from .spans import place_of_span, stray_reply_of

#: On the state of a synchronous call: a server's reply, or a client's span.
_OURS = "_backtrail"


def install() -> None:
    for patch in (_reply_from_servers, _reply_from_aio_servers, _read_in_clients, _read_in_aio_clients, _read_heads):
        on_import(f"{STOCK}.grpc", patch)


def _reply_from_servers(stock: ModuleType) -> None:
    """Every way of beginning a response takes its metadata from one function."""
    server: Any = importlib.import_module("grpc._server")
    proxy = importlib.import_module(f"{stock.__name__}._server")._OpenTelemetryServicerContext
    stock_make, stock_metadata = proxy.__init__, server._get_initial_metadata

    def make_context(self: object, context: Any, span: Span) -> None:
        if reply := stray_reply_of(span):
            with suppress(AttributeError):
                setattr(context._state, _OURS, reply)
        stock_make(self, context, span)

    def initial_metadata(state: object, metadata: Iterable[object] | None) -> object:
        if reply := getattr(state, _OURS, ""):
            metadata = (*(metadata or ()), (REPLY_HEADER, reply))
        return stock_metadata(state, metadata)

    proxy.__init__, server._get_initial_metadata = make_context, initial_metadata


class _ReplyingContext(wrapt.ObjectProxy):  # type: ignore[type-arg]
    """Initial metadata is sent once, so the reply goes with the handler's own, or else just before its answer."""

    def __init__(self, context: object, reply: str) -> None:
        super().__init__(context)
        self._self_unsent = [(REPLY_HEADER, reply)]

    async def send_initial_metadata(self, initial_metadata: Iterable[object]) -> None:
        ours, self._self_unsent = self._self_unsent, []
        await self.__wrapped__.send_initial_metadata((*(initial_metadata or ()), *ours))

    async def begin_response(self) -> None:
        # The client may have left.
        with suppress(Exception):
            if self._self_unsent:
                await self.send_initial_metadata(())

    async def abort(self, *args: Any, **kwargs: Any) -> None:
        await self.begin_response()
        await self.__wrapped__.abort(*args, **kwargs)

    async def abort_with_status(self, status: object) -> None:
        await self.begin_response()
        await self.__wrapped__.abort_with_status(status)


async def _answer(handler: Callable[..., Awaitable[object]], request: object, context: _ReplyingContext) -> object:
    try:
        return await handler(request, context)
    finally:
        await context.begin_response()


async def _stream(handler: Callable[..., Any], request: object, context: _ReplyingContext) -> AsyncIterator[object]:
    try:
        async for message in handler(request, context):
            await context.begin_response()
            yield message
    finally:
        await context.begin_response()


def _reply_from_aio_servers(stock: ModuleType) -> None:
    interceptor = importlib.import_module(f"{stock.__name__}._aio_server").OpenTelemetryAioServerInterceptor

    def replying(stock_intercept: Callable[..., object], run: Callable[..., object]) -> Callable[..., object]:
        def intercept(self: object, handler: Callable[..., object], *args: Any) -> object:
            def watched(request: object, context: object) -> object:
                reply = stray_reply_of(get_current_span())
                return run(handler, request, _ReplyingContext(context, reply)) if reply else handler(request, context)

            return stock_intercept(self, watched, *args)

        return intercept

    interceptor._intercept_aio_server_unary = replying(interceptor._intercept_aio_server_unary, _answer)
    interceptor._intercept_aio_server_stream = replying(interceptor._intercept_aio_server_stream, _stream)


def _note_reply(span: Span, metadata: Iterable[tuple[str, str]] | None) -> None:
    """Keeps a stray reply until the call's span ends. An error may have it among its trailers."""
    for key, value in metadata or ():
        is_stray = key == REPLY_HEADER and value.startswith(UNKNOWN_CRUMB, 1)
        if is_stray and (place := place_of_span(span)):
            place.note_reply(value)


def _read_in_clients(_: ModuleType) -> None:
    """A plain unary call gives its caller no metadata. Its state is made in the call's span, and gets every event."""
    channel: Any = importlib.import_module("grpc._channel")
    stock_make, stock_handle = channel._RPCState.__init__, channel._handle_event

    def make_state(state: object, *args: Any, **kwargs: Any) -> None:
        stock_make(state, *args, **kwargs)
        if getattr(span := get_current_span(), "kind", None) is SpanKind.CLIENT:
            setattr(state, _OURS, span)

    def handle_event(event: object, state: Any, *args: Any) -> object:
        callbacks = stock_handle(event, state, *args)
        if span := getattr(state, _OURS, None):
            _note_reply(span, (*(state.initial_metadata or ()), *(state.trailing_metadata or ())))
        return callbacks

    channel._RPCState.__init__, channel._handle_event = make_state, handle_event


def _read_in_aio_clients(stock: ModuleType) -> None:
    interceptor = importlib.import_module(f"{stock.__name__}._aio_client")._BaseAioClientInterceptor
    stock_unary, stock_stream = interceptor._wrap_unary_response, interceptor._wrap_stream_response

    async def read(span: Span, call: Any) -> None:
        """Only for a call whose response has begun or that has ended, so that it waits for nothing."""
        with suppress(Exception):
            _note_reply(span, await call.initial_metadata())
            if call.done():
                _note_reply(span, await call.trailing_metadata())

    def wrap_unary(self: object, continuation: Callable[[], Awaitable[Any]], span: Span) -> object:
        async def watched() -> object:
            call = await continuation()
            await call.code()
            await read(span, call)
            return call

        return stock_unary(self, watched, span)

    def wrap_stream(self: object, span: Span, call: Any) -> object:
        async def watched() -> AsyncIterator[object]:
            has_begun = False
            try:
                async for message in call:
                    if not has_begun:
                        has_begun = True
                        await read(span, call)
                    yield message
            except Exception:
                await read(span, call)
                raise
            await read(span, call)

        return stock_stream(self, span, watched())

    interceptor._wrap_unary_response, interceptor._wrap_stream_response = wrap_unary, wrap_stream


def _read_heads(_: ModuleType) -> None:
    """An asyncio stream discards initial metadata that its status has overtaken, so this reads it as it arrives.

    The task that waits for it is made under the call's span, and the stream's first read waits for that task.
    """
    core: Any = importlib.import_module("grpc._cython.cygrpc")
    stock_receive = core._receive_initial_metadata

    async def receive(*args: Any) -> object:
        metadata = await stock_receive(*args)
        if getattr(span := get_current_span(), "kind", None) is SpanKind.CLIENT:
            with suppress(Exception):
                _note_reply(span, metadata)
        return metadata

    core._receive_initial_metadata = receive
