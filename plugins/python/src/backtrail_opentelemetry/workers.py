"""Threads, tasks and processes that may work for many requests: who takes a queue's items, and who reads a pipe."""

import functools
import mmap
import os
import weakref
from collections.abc import Callable
from types import ModuleType
from typing import Any

from opentelemetry import context as contexts
from opentelemetry.trace import SpanContext, get_current_span

from . import handoffs, pools
from .patches import on_import
from .spans import place_of

# Attributes of a queue, of a process and of a pipe's ends.
_ITEMS, _STARTER, _WRITER = "_backtrail_items", "_backtrail_starter", "_backtrail_writer"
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


class _Items:
    """What is known of one queue's items."""

    def __init__(self) -> None:
        #: By each item's `id`, the spans under which it was put.
        self.givers: dict[int, list[SpanContext]] = {}
        self.count = 0
        #: The last item that an open request took, and that request's trace.
        self.lent: tuple[weakref.ref[object], int] | None = None
        #: A request has put back what it took, so the items are connections or the like, and no jobs.
        self.is_pool = False

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A queue that is pickled or copied deeply has other items."""
        return _Items, ()

    def note_put(self, item: object, own: SpanContext, size: int) -> None:
        self.is_pool = self.lent is not None and self.lent[1] == own.trace_id and self.lent[0]() is item is not None
        self._forget_if_over(0 if self.is_pool else size)
        if not self.is_pool:
            self.givers.setdefault(id(item), []).append(own)
            self.count += 1

    def take_giver(self, item: object, size: int) -> SpanContext | None:
        giver = None
        if waiting := self.givers.pop(id(item), None):
            giver, self.count = waiting.pop(0), self.count - 1
            if waiting:
                self.givers[id(item)] = waiting
        self._forget_if_over(size)
        return giver

    def _forget_if_over(self, size: int) -> None:
        """An application may remove items by hand, and a `deque` with a `maxlen` drops them."""
        if self.count > size:
            self.givers, self.count = {}, 0


def _watch_queues(module: ModuleType) -> None:
    # gevent and eventlet put classes of their own here, which may take no attributes.
    for kind in (module.Queue, module.PriorityQueue):
        if kind.__module__ == module.__name__:
            _watch_queue(kind, getattr(kind, "_qsize", kind.qsize))


def _watch_queue(kind: Any, size_of: Callable[[Any], int]) -> None:
    """Remembers the span under which each item was put. The queue's lock is held in both methods."""
    stock_put, stock_get = kind._put, kind._get

    def items_of(queue: Any) -> _Items:
        items: _Items = vars(queue).get(_ITEMS) or vars(queue).setdefault(_ITEMS, _Items())
        return items

    def put(queue: Any, item: object) -> None:
        # A subclass with a `_get` of its own would never forget them.
        if type(queue)._get is get and (own := _current()).is_valid and not (items := items_of(queue)).is_pool:
            items.note_put(item, own, size_of(queue))
        stock_put(queue, item)

    def get(queue: Any) -> object:
        item, items = stock_get(queue), items_of(queue)
        if not items.is_pool:
            _take(item, items, items.take_giver(item, size_of(queue)) if items.count else None)
        return item

    kind._put, kind._get = put, get


def _take(item: object, items: _Items, giver: SpanContext | None) -> None:
    """An open request is only borrowing the item. A worker may have kept the context of a request that is over."""
    own = _current()
    if not own.is_valid:
        if giver or handoffs.has_giver():
            contexts.attach(handoffs.given_by(giver, contexts.get_current()))
    elif (place := place_of(own)) and place.has_visit_ended:
        if giver and giver.trace_id != own.trace_id:
            contexts.attach(handoffs.given_by(giver, handoffs.started_by(own)))
    elif type(item).__weakrefoffset__:
        items.lent = weakref.ref(item), own.trace_id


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


class _Shared(mmap.mmap):
    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A pipe's end that is pickled has no known writer."""
        return type(None), ()


def _watch_pipes(module: Any) -> None:
    """A forked child stays in its request's trace until it reads a pipe to which anything else has written."""
    kind, stock_pipe = module.Connection, module.Pipe
    stock_receive = kind._recv_bytes

    @functools.wraps(stock_pipe)
    def pipe(*args: Any, **kwargs: Any) -> object:
        ends, writer = stock_pipe(*args, **kwargs), _Shared(-1, len(_NOBODY))
        for end in ends:
            vars(end)[_WRITER] = writer
        return ends

    @functools.wraps(stock_receive)
    def receive(end: object, *args: Any, **kwargs: Any) -> object:
        message = stock_receive(end, *args, **kwargs)
        # A span that the child has begun itself keeps its children.
        if _forker and _forker.span_id == _current().span_id:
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
