"""Jobs in queues. Each starts a trace of its own, which is related to the request that put it there."""

import sys
import weakref
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

from opentelemetry import context as contexts
from opentelemetry.trace import SpanContext

from . import handoffs
from .handoffs import current
from .patches import on_import
from .spans import place_of

_ITEMS = "_backtrail_items"


def install() -> None:
    on_import("queue", _watch_queues)
    on_import("queue", _watch_simple_queues)
    on_import("asyncio.queues", _watch_queues)
    on_import("gevent.queue", _watch_gevent_queues)


class _Items:
    """What is known of one queue's items."""

    def __init__(self) -> None:
        #: By each item's `id`, the spans under which it was put.
        self.givers: dict[int, list[SpanContext]] = {}
        self.count = 0
        #: How many greenlets are inside `put`.
        self.waiting = 0
        #: The last item that a request has borrowed, and that request's trace.
        self.lent: tuple[Callable[[], object], int] | None = None
        #: A request has put back what it took, so the items are connections or the like, and no jobs.
        self.is_pool = False
        #: Which of an item's givers has put the one that leaves next.
        self.next_giver = 0

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A queue that is pickled or copied deeply has other items."""
        return _Items, ()

    def note_return(self, item: object, own: SpanContext) -> None:
        lent = self.lent
        self.is_pool |= lent is not None and lent[1] == own.trace_id and lent[0]() is item is not None

    def note_push(self, item: object) -> None:
        """For a `LifoQueue`. A pool is filled at start-up, or with `None` for the connections to come."""
        self.is_pool |= not self.next_giver and (item is None or not current().is_valid)
        self.next_giver = -1

    def note_put(self, item: object, own: SpanContext, size: int) -> None:
        self.note_return(item, own)
        self._forget_if_over(0 if self.is_pool else size)
        if not self.is_pool:
            self.givers.setdefault(id(item), []).append(own)
            self.count += 1

    def hand_out(self, item: object, size: int) -> object:
        if not self.is_pool:
            _take(item, self, self.take_giver(item, size, self.next_giver) if self.count else None)
        return item

    def take_giver(self, item: object, size: int, which: int = 0) -> SpanContext | None:
        giver = None
        if waiting := self.givers.pop(id(item), None):
            giver, self.count = waiting.pop(which), self.count - 1
            if waiting:
                self.givers[id(item)] = waiting
        self._forget_if_over(size)
        return giver

    def _forget_if_over(self, size: int) -> None:
        """An application may remove items by hand, and a `deque` with a `maxlen` drops them."""
        if self.count > size:
            self.givers, self.count = {}, 0


def _items_of(queue: object) -> _Items:
    items: _Items = vars(queue).get(_ITEMS) or vars(queue).setdefault(_ITEMS, _Items())
    return items


def _watch_queues(module: ModuleType) -> None:
    # gevent and eventlet put classes of their own here, which may take no attributes.
    for kind in (module.Queue, module.PriorityQueue, module.LifoQueue):
        if kind.__module__ == module.__name__:
            _watch_queue(kind, getattr(kind, "_qsize", kind.qsize), kind is module.LifoQueue)


def _watch_queue(kind: Any, size_of: Callable[[Any], int], is_stack: bool) -> None:
    """Remembers the span under which each item was put. The queue's lock is held in both methods."""
    stock_put, stock_get = kind._put, kind._get

    def put(queue: Any, item: object) -> None:
        items = _items_of(queue)
        if is_stack and not items.next_giver:
            items.note_push(item)
        # A subclass with a `_get` of its own would never forget them.
        if not items.is_pool and type(queue)._get is get and (own := current()).is_valid:
            items.note_put(item, own, size_of(queue))
        stock_put(queue, item)

    def get(queue: Any) -> object:
        items, item = _items_of(queue), stock_get(queue)
        return item if items.is_pool else items.hand_out(item, size_of(queue))

    kind._put, kind._get = put, get


class _Given(NamedTuple):
    item: object
    giver: SpanContext


def _replace(module: ModuleType, name: str, bases: tuple[type, ...], **methods: object) -> type:
    """Puts a subclass in the place of a class that is written in C, and so cannot be changed."""
    stock = getattr(module, name)
    kind = type(name, (*bases, stock), {"__module__": module.__name__, **methods})
    # gevent may have put its classes in `queue` already.
    for owner in (module, sys.modules["queue"]):
        vars(owner).update({alias: kind for alias, value in vars(owner).items() if value is stock})
    return kind


def _watch_simple_queues(module: ModuleType) -> None:
    """Such a queue has no lock, but nothing can look inside it, so an item and its giver go in together."""
    stock = module.SimpleQueue

    def put(queue: object, item: object, block: bool = True, timeout: float | None = None) -> None:
        # An executor puts `None` from a finalizer, even while the interpreter exits.
        if item is not None and (own := current()).is_valid:
            _items_of(queue).note_return(item, own)
            item = _Given(item, own)
        stock.put(queue, item)

    def get(queue: object, block: bool = True, timeout: float | None = None) -> object:
        found, items = stock.get(queue, block, timeout), _items_of(queue)
        item, giver = found if type(found) is _Given else (found, None)
        if not items.is_pool:
            _take(item, items, giver)
        return item

    if stock.__module__ == "_queue":
        nowait = {"put_nowait": lambda queue, item: put(queue, item), "get_nowait": lambda queue: get(queue, False)}
        _replace(module, "SimpleQueue", (), put=put, get=get, **nowait)


def _watch_gevent_queues(module: ModuleType) -> None:
    """Their `_put` may run in another greenlet than the `put` that waited for room."""

    def methods_on(stock: Any) -> dict[str, object]:
        def size_of(queue: Any) -> int:
            return int(stock.qsize(queue)) + _items_of(queue).waiting

        def put(queue: Any, item: object, *args: Any, **kwargs: Any) -> None:
            own, items = current(), _items_of(queue)
            if isinstance(queue, module.LifoQueue):
                items.note_push(item)
            is_noted = own.is_valid and not items.is_pool
            if is_noted:
                items.note_put(item, own, size_of(queue))
            items.waiting += 1
            try:
                stock.put(queue, item, *args, **kwargs)
            except BaseException:
                if is_noted:
                    items.take_giver(item, size_of(queue), -1)
                raise
            finally:
                items.waiting -= 1

        def get(queue: Any, *args: Any, **kwargs: Any) -> object:
            return _items_of(queue).hand_out(stock.get(queue, *args, **kwargs), size_of(queue))

        return {"put": put, "get": get}

    # Before gevent 25.4, `Queue` was the base of all.
    names = ("SimpleQueue", "Queue", "JoinableQueue", "UnboundQueue", "PriorityQueue", "LifoQueue", "Channel")
    made: dict[type, type] = {}
    for name in filter(lambda name: hasattr(module, name), names):
        stock = getattr(module, name)
        if stock.__module__.startswith("gevent") and stock not in made.values():
            bases = tuple(made[base] for base in stock.__bases__ if base in made)
            made[stock] = _replace(module, name, bases, **methods_on(stock))


def _take(item: object, items: _Items, giver: SpanContext | None) -> None:
    """An open request is only borrowing the item. So may its late work be, from a stack."""
    own = current()
    if take_job(giver, own) and not (own.is_valid and items.next_giver):
        return
    if type(item).__weakrefoffset__:
        items.lent = weakref.ref(item), own.trace_id
    elif type(item).__module__ != "builtins":
        items.lent = (lambda: item), own.trace_id


def take_job(giver: SpanContext | None, own: SpanContext) -> bool:
    """Returns false in an open request. `own` is current, and may be of a request that is over."""
    if not own.is_valid:
        if giver or handoffs.has_giver():
            contexts.attach(handoffs.given_by(giver, contexts.get_current()))
    elif (place := place_of(own)) and place.has_visit_ended:
        if giver and giver.trace_id != own.trace_id:
            contexts.attach(handoffs.given_by(giver, handoffs.started_by(own)))
    else:
        return False
    return True
