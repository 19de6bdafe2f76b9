"""gRPC calls that end before their status is sent. A handler sees the same whichever side ended its call.

A call's deadline shows that its client gave up, and a forced stop that its server cut it off. Nothing else does.
"""

import asyncio
import contextlib
import functools
import importlib
import math
import sys
import time
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from types import ModuleType
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import wrapt
from opentelemetry.trace import Span

from .api import LAST_REQUEST
from .clients import HangUpError
from .guard import suppress
from .patches import STOCK, on_import
from .processor import Processor
from .rpc import count_cancellations

# A server's copy of a deadline is later than its client's, by the time that the request took to arrive.
_DEADLINE_SLACK_S = 0.05


@dataclass(slots=True)
class _AioServer:
    #: The task that takes its calls. A program that cancels all its tasks, as `asyncio.run` does, cancels this too.
    task: Any = None
    #: When a stop's grace ends, by `time.monotonic`.
    cuts_at: float = math.inf

    def has_cut_its_calls(self) -> bool:
        return _is_cancelled(self.task) or time.monotonic() >= self.cuts_at


_SERVER = ContextVar[_AioServer | None]("backtrail-grpc-server", default=None)
#: The spans of the calls that were open when a synchronous server cancelled them all.
_stopped: WeakSet[Span] = WeakSet()


def install(processor: Processor) -> None:
    on_import(f"{STOCK}.grpc", lambda _: _watch_plain_servers(processor))
    on_import(f"{STOCK}.grpc", lambda _: _watch_aio_servers())
    on_import(f"{STOCK}.grpc", lambda grpc: _watch_calls(processor, grpc))


def _is_cancelled(task: object) -> bool:
    return bool(getattr(task, "cancelling", int)())


def _report_cut(processor: Processor, span: Span, context: Any, was_stopped: bool) -> None:
    remaining_s = context.time_remaining()
    if remaining_s is not None and remaining_s <= _DEADLINE_SLACK_S:
        processor.end_early(span, "client")
    elif was_stopped:
        processor.end_early(span, "server")
        processor.fail(span, HangUpError("the server stopped before the end of the call"))
    else:
        processor.end_early(span, "unknown")


def _watch_calls(processor: Processor, grpc: ModuleType) -> None:
    modules: list[Any] = [importlib.import_module(f"{grpc.__name__}.{name}") for name in ("_server", "_aio_server")]
    plain, aio = modules[0].OpenTelemetryServerInterceptor, modules[1].OpenTelemetryAioServerInterceptor
    # The asynchronous interceptor inherits this.
    stock_start = plain._start_span

    @contextlib.contextmanager
    def start_plain(self: object, details: object, context: Any, *args: Any, **kwargs: Any) -> Iterator[Span]:
        with stock_start(self, details, context, *args, **kwargs) as span:
            try:
                yield span
            finally:
                with suppress(Exception):
                    if not context.is_active():
                        _report_cut(processor, span, context, span in _stopped)
                    elif span in _stopped:
                        # Its status races with the stop.
                        processor.end_early(span, "unknown")

    @contextlib.contextmanager
    def start_aio(self: object, details: object, context: Any, *args: Any, **kwargs: Any) -> Iterator[Span]:
        server, task = _SERVER.get() or _AioServer(), asyncio.current_task()
        with stock_start(self, details, context, *args, **kwargs) as span:
            try:
                yield span
            finally:
                # Python 3.10 cannot take back a cancellation that a handler's own time limit has made.
                is_sure = hasattr(task, "uncancel") or isinstance(
                    sys.exc_info()[1], asyncio.CancelledError | GeneratorExit
                )
                with suppress(Exception):
                    if is_sure and _is_cancelled(task):
                        _report_cut(processor, span, context, server.has_cut_its_calls())

    plain._start_span, aio._start_span = start_plain, start_aio


def _watch_plain_servers(processor: Processor) -> None:
    module: Any = importlib.import_module("grpc._server")
    stock_stop, stock_is_active = module._stop, module._is_rpc_state_active

    def is_active(call: Any) -> bool:
        # A call's status leaves before that is noted.
        with call.condition:
            return bool(stock_is_active(call))

    class WatchedCore(wrapt.ObjectProxy):  # type: ignore[type-arg]
        def __init__(self, state: Any) -> None:
            super().__init__(state.server)
            self._self_calls = state.rpc_states

        def cancel_all_calls(self) -> None:
            with suppress(Exception):
                for call in filter(is_active, self._self_calls):
                    if span := call.context.get(LAST_REQUEST):
                        _stopped.add(span)
                        if not span.is_recording():
                            processor.end_early(span, "unknown")
            self.__wrapped__.cancel_all_calls()

    def stop(state: Any, grace: float | None) -> Any:
        if type(state.server) is not WatchedCore:
            state.server = WatchedCore(state)
        return stock_stop(state, grace)

    module._stop = stop


def _watch_aio_servers() -> None:
    kind, servers = importlib.import_module("grpc.aio._server").Server, WeakKeyDictionary[object, _AioServer]()
    stock_start, stock_stop = kind.start, kind.stop

    @functools.wraps(stock_start)
    async def start(self: object) -> None:
        server, earlier = servers.setdefault(self, _AioServer()), asyncio.all_tasks()
        token = _SERVER.set(server)
        try:
            await stock_start(self)
        finally:
            _SERVER.reset(token)
        for task in asyncio.all_tasks() - earlier:
            if getattr(task.get_coro(), "__name__", None) == "_server_main_loop":
                server.task = task
                count_cancellations(task)

    @functools.wraps(stock_stop)
    async def stop(self: object, grace: float | None) -> None:
        server = servers.get(self, _AioServer())
        server.cuts_at = min(server.cuts_at, time.monotonic() + (grace or 0))
        await stock_stop(self, grace)

    kind.start, kind.stop = start, stop
