"""Threads, tasks and processes that may work for many requests: who takes a queue's items, and who reads a pipe."""

import functools
import mmap
import os
from collections.abc import Callable
from types import ModuleType
from typing import Any

from opentelemetry import context as contexts
from opentelemetry.trace import SpanContext, get_current_span

from . import handoffs, pools
from .patches import on_import
from .processor import place_of

# Attributes of a queue, of a process and of a pipe's ends.
_GIVERS, _STARTER, _WRITER = "_backtrail_givers", "_backtrail_starter", "_backtrail_writer"
# What a pipe's shared memory holds in place of the ID of the one trace that has written to it.
_NOBODY, _SEVERAL = bytes(16), b"\xff" * 16

# The span that was current when this process was forked.
_forker: SpanContext | None = None


def install() -> None:
    # A `LifoQueue` is left alone, since it is a pool of connections more often than of jobs.
    on_import("queue", _watch_queues)
    on_import("asyncio.queues", _watch_queues)
    on_import("multiprocessing.process", _watch_processes)
    on_import("multiprocessing.connection", _watch_pipes)
    on_import("multiprocessing.queues", _watch_process_queues)
    os.register_at_fork(after_in_child=_note_forker)


def _current() -> SpanContext:
    return get_current_span().get_span_context()


def _watch_queues(module: ModuleType) -> None:
    for kind in (module.Queue, module.PriorityQueue):
        _watch_queue(kind)


def _watch_queue(kind: Any) -> None:
    """Remembers the span under which each item was put. The queue's lock is held in both methods."""
    stock_put, stock_get = kind._put, kind._get

    def put(queue: Any, item: object) -> None:
        # A subclass with a `_get` of its own would never forget them.
        if (own := _current()).is_valid and type(queue)._get is get:
            vars(queue).setdefault(_GIVERS, {}).setdefault(id(item), []).append(own)
        stock_put(queue, item)

    def get(queue: Any) -> object:
        item, giver = stock_get(queue), None
        if givers := vars(queue).get(_GIVERS):
            if waiting := givers.pop(id(item), None):
                giver = waiting.pop(0)
                if waiting:
                    givers[id(item)] = waiting
            # An application may remove items by hand.
            if not (queue._qsize if hasattr(queue, "_qsize") else queue.qsize)():
                givers.clear()
        if giver or handoffs.has_giver():
            _take_job(giver)
        return item

    kind._put, kind._get = put, get


def _take_job(giver: SpanContext | None) -> None:
    """An open request is only borrowing the item. A worker may have kept the context of a request that is over."""
    own = _current()
    if not own.is_valid:
        contexts.attach(handoffs.given_by(giver, contexts.get_current()))
    elif giver and giver.trace_id != own.trace_id:
        place = place_of(own)
        if place and place.visit and place.visit.has_ended():
            contexts.attach(handoffs.given_by(giver, handoffs.started_by(own)))


def _watch_processes(module: ModuleType) -> None:
    """A process that is spawned gets no context, but it does get its own object's attributes."""
    kind = module.BaseProcess
    stock_start, stock_bootstrap = kind.start, kind._bootstrap

    @functools.wraps(stock_start)
    def start(process: Any) -> None:
        if _current().is_valid:
            vars(process)[_STARTER] = pools.parent()
        stock_start(process)

    @functools.wraps(stock_bootstrap)
    def bootstrap(process: Any, *args: Any, **kwargs: Any) -> object:
        if (starter := vars(process).get(_STARTER)) and not _current().is_valid:
            own = get_current_span(pools.context_under(*starter)).get_span_context()
            contexts.attach(handoffs.started_by(own))
        return stock_bootstrap(process, *args, **kwargs)

    kind.start, kind._bootstrap = start, bootstrap


def _note_forker() -> None:
    global _forker
    _forker = own if (own := _current()).is_valid else None


def _watch_pipes(module: Any) -> None:
    """A forked child stays in its request's trace until it reads a pipe to which anything else has written."""
    kind, stock_pipe = module.Connection, module.Pipe
    stock_receive = kind._recv_bytes

    @functools.wraps(stock_pipe)
    def pipe(*args: Any, **kwargs: Any) -> object:
        ends, writer = stock_pipe(*args, **kwargs), mmap.mmap(-1, len(_NOBODY))
        for end in ends:
            vars(end)[_WRITER] = writer
        return ends

    @functools.wraps(stock_receive)
    def receive(end: object, *args: Any, **kwargs: Any) -> object:
        message = stock_receive(end, *args, **kwargs)
        if _forker and _forker.trace_id == _current().trace_id:
            writer = vars(end).get(_WRITER)
            if writer is None or writer[:] != _trace_of(_forker):
                contexts.attach(handoffs.started_by(_forker))
        return message

    module.Pipe, kind._recv_bytes, kind.send = pipe, receive, _noting_writer(kind.send, lambda end: end)


def _watch_process_queues(module: ModuleType) -> None:
    """A `Queue` writes from a thread of its own, so its writer is known only at `put`."""
    for kind in (module.Queue, module.JoinableQueue, module.SimpleQueue):
        kind.put = _noting_writer(kind.put, lambda queue: queue._writer)


def _noting_writer(stock: Callable[..., object], end_of: Callable[[Any], object]) -> Callable[..., object]:
    @functools.wraps(stock)
    def write(channel: object, *args: Any, **kwargs: Any) -> object:
        if (writer := getattr(end_of(channel), _WRITER, None)) is not None:
            trace = _trace_of(_current())
            writer[:] = trace if trace != _NOBODY and writer[:] in (_NOBODY, trace) else _SEVERAL
        return stock(channel, *args, **kwargs)

    return write


def _trace_of(own: SpanContext) -> bytes:
    return (own.trace_id % 2**128).to_bytes(16, "big")
