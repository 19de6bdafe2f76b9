"""Loops over RabbitMQ's messages. The stock span of such a message ends before the loop's body begins."""

import asyncio
import atexit
import sys
import traceback
from collections.abc import Callable
from contextvars import ContextVar
from types import ModuleType
from typing import Any

import wrapt
from opentelemetry import context as contexts
from opentelemetry import propagate
from opentelemetry.trace import Span, SpanKind, get_current_span

from . import handoffs, queues
from .guard import suppress
from .patches import STOCK, on_import
from .processor import Processor

# The attribute of aio-pika's iterator that makes a message's stock span.
_START = "_backtrail_start"
_LAST_TURN: ContextVar["_Turn | None"] = ContextVar("backtrail-last-turn", default=None)
# A loop is waiting for a message. A subclass's method may lie between it and the one that is patched.
_IS_IN_LOOP = ContextVar("backtrail-is-in-loop", default=False)


def install(processor: Processor) -> None:
    watcher = Watcher(processor)
    on_import("aio_pika.queue", watcher.patch_queues)
    on_import("aio_pika.message", watcher.patch_processing)
    on_import(f"{STOCK}.aio_pika.callback_decorator", watcher.patch_decorator)
    atexit.register(_fail_last_message, processor)


def _fail_last_message(processor: Processor) -> None:
    """For an exception that ends the process. pika's loop leaves a message's span current until the next one comes."""
    span, error = get_current_span(), getattr(sys, "last_value", None)
    if isinstance(error, Exception) and getattr(span, "kind", None) is SpanKind.CONSUMER and not span.is_recording():
        frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
        functions = {(frame.f_globals.get("__name__"), frame.f_code.co_name) for frame in frames}
        if ("pika.adapters.blocking_connection", "consume") not in functions:
            processor.fail_late(span, error)


class _Turn:
    """A message's time in the body of a loop. The body keeps its context, as with the stock instrumentation."""

    def __init__(self, message: object, span: Span, processor: Processor) -> None:
        self.message, self.span, self._processor = message, span, processor
        self._task, self.is_left = asyncio.current_task(), False
        _LAST_TURN.set(self)
        queues.take_job(span.get_span_context(), handoffs.current())

    def end(self, error: BaseException | None = None) -> None:
        if self.span.is_recording():
            if isinstance(error, Exception):
                self._processor.fail(self.span, error)
            self.span.end()

    def end_soon(self) -> None:
        """For a loop that has been left. If an exception did that, it has yet to reach a `with` or to end the task."""
        self.is_left = True
        if task := self._task:
            with suppress(RuntimeError):
                # `exception` would keep asyncio from logging it.
                task.get_loop().call_soon_threadsafe(lambda: self.end(getattr(task, "_exception", None)))


class Watcher:
    """Begins the stock span as a loop takes its message. Until then the message waits, as it does at the broker."""

    def __init__(self, processor: Processor) -> None:
        self._processor = processor
        self._iterators: tuple[type, ...] = ()

    def patch_decorator(self, module: ModuleType) -> None:
        stock_decorate = module.CallbackDecorator.decorate

        def decorate(decorator: Any, callback: Callable[..., object]) -> object:
            if not isinstance(iterator := getattr(callback, "__self__", None), self._iterators):
                return stock_decorate(decorator, callback)
            vars(iterator)[_START] = decorator._get_span
            return callback

        module.CallbackDecorator.decorate = decorate

    def _begin_turn(self, iterator: object, message: Any) -> _Turn | None:
        if (start := vars(iterator).get(_START)) is None:
            return None
        token = contexts.attach(propagate.extract(message.headers or {}))
        try:
            span = start(message)
        finally:
            contexts.detach(token)
        return _Turn(message, span, self._processor) if span else None

    def patch_queues(self, module: ModuleType) -> None:
        kind, begin_turn = module.QueueIterator, self._begin_turn
        stock_next, stock_exit, stock_iterate = kind.__anext__, kind.__aexit__, module.Queue.__aiter__

        class Loop(wrapt.ObjectProxy):  # type: ignore[type-arg]
            """Only its `async for` refers to it, so it is freed as that is left. Tasks may share an iterator."""

            _self_turn: _Turn | None = None

            def __aiter__(self) -> "Loop":
                return self

            async def __anext__(self) -> object:
                if self._self_turn:
                    self._self_turn.end()
                _IS_IN_LOOP.set(True)
                try:
                    message = await anext(self.__wrapped__)
                finally:
                    _IS_IN_LOOP.set(False)
                self._self_turn = begin_turn(self.__wrapped__, message)
                return message

            def __del__(self) -> None:
                if self._self_turn:
                    self._self_turn.end_soon()

        async def take(iterator: object) -> object:
            """Outside a loop, nothing shows when a message has been handled."""
            message = await stock_next(iterator)
            if not _IS_IN_LOOP.get() and (turn := begin_turn(iterator, message)):
                turn.end()
            return message

        async def leave(iterator: object, *raised: Any) -> object:
            if (turn := _LAST_TURN.get()) and turn.is_left:
                turn.end(raised[1])
            return await stock_exit(iterator, *raised)

        kind.__anext__, kind.__aexit__, kind.__aiter__ = take, leave, lambda iterator: Loop(iterator)
        module.Queue.__aiter__ = lambda queue: Loop(stock_iterate(queue))
        self._iterators = (kind,)

    def patch_processing(self, module: ModuleType) -> None:
        """An exception that leaves `message.process()` rejects the message."""
        stock_exit = module.ProcessContext.__aexit__

        async def leave(processing: Any, *raised: Any) -> object:
            if isinstance(raised[1], Exception) and (turn := _LAST_TURN.get()) and turn.message is processing.message:
                self._processor.fail(turn.span, raised[1])
            return await stock_exit(processing, *raised)

        module.ProcessContext.__aexit__ = leave
