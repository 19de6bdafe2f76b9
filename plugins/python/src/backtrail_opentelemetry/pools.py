"""Work that a request hands to a greenlet or to a pool, where no stock instrumentation passes its context on."""

import contextvars
import functools
import json
import threading
from collections.abc import Callable, Iterable, Iterator
from types import ModuleType
from typing import Any

from opentelemetry import context as contexts
from opentelemetry.context import Context
from opentelemetry.trace import (
    INVALID_SPAN_CONTEXT,
    NonRecordingSpan,
    SpanContext,
    TraceFlags,
    get_current_span,
    set_span_in_context,
)

from . import handoffs
from ._native import Place
from .patches import on_import
from .spans import place_of

_Work = Callable[..., Any]
_Bind = Callable[[Any], Any]


def install() -> None:
    on_import("gevent", lambda gevent: gevent.Greenlet.add_spawn_callback(_inherit))
    on_import("multiprocessing.pool", _patch_pools)
    on_import("concurrent.futures.process", _patch_executor)
    on_import("concurrent.futures", lambda module: _patch(module.Future, "add_done_callback", {(0, "fn"): _apart}))


class _Lent(NonRecordingSpan):
    """Stands for a span until its visit ends. A greenlet that outlives that may be a worker for other requests."""

    def get_span_context(self) -> SpanContext:
        own = super().get_span_context()
        place = place_of(own)
        return own if place and place.is_visit_open else INVALID_SPAN_CONTEXT


def _inherit(greenlet: Any) -> None:
    """A greenlet starts with no context variables. It is lent the current span, and gets nothing else."""
    own = get_current_span().get_span_context()
    if greenlet.gr_context is None and own.is_valid:
        variables = contextvars.Context()
        variables.run(contexts.attach, set_span_in_context(_Lent(own), handoffs.started_by(own)))
        greenlet.gr_context = variables


def _patch_pools(module: ModuleType) -> None:
    """A pool's own threads run callbacks and read an `imap`'s items. They may have an earlier request's context."""
    callbacks: dict[tuple[int, str], _Bind] = {(3, "callback"): _apart, (4, "error_callback"): _apart}
    later = {(position + 1, name): bind for (position, name), bind in callbacks.items()}
    items: dict[tuple[int, str], _Bind] = {(1, "iterable"): _for_reader}
    for name, others in (("apply_async", callbacks), ("_map_async", later), ("imap", items), ("imap_unordered", items)):
        # The subclass goes first, while it still inherits the stock method.
        _patch(module.ThreadPool, name, others | {(0, "func"): _for_thread})
        _patch(module.Pool, name, others | {(0, "func"): _for_process})


def _patch_executor(module: ModuleType) -> None:
    _patch(module.ProcessPoolExecutor, "submit", {(0, "fn"): _for_process})


def _patch(kind: type, name: str, binds: dict[tuple[int, str], _Bind]) -> None:
    """Each key of `binds` is a parameter's position and name."""
    stock = getattr(kind, name)

    @functools.wraps(stock)
    def submit(pool: object, /, *args: Any, **kwargs: Any) -> Any:
        bound = list(args)
        for (position, keyword), bind in binds.items():
            if position < len(bound):
                bound[position] = bind(bound[position])
            elif keyword in kwargs:
                kwargs[keyword] = bind(kwargs[keyword])
        return stock(pool, *bound, **kwargs)

    setattr(kind, name, submit)


def _apart(callback: Any) -> Any:
    """A callback may begin another request's job, so it is in no trace unless the request that added it calls it."""

    def caller() -> tuple[int, int]:
        return threading.get_ident(), get_current_span().get_span_context().trace_id

    def call(owner: tuple[int, int], starter: SpanContext, /, *args: Any) -> Any:
        return callback(*args) if caller() == owner else _run_in(handoffs.started_by(starter), callback, *args)

    own = get_current_span().get_span_context()
    return functools.partial(call, caller(), own) if callable(callback) else callback


def _for_thread(work: Any) -> Any:
    return functools.partial(_run_in, contexts.get_current(), work) if callable(work) else work


def _for_process(work: Any) -> Any:
    return functools.partial(_run_under, *parent(), work) if callable(work) else work


def _for_reader(items: Any) -> Any:
    def read(context: Context) -> Iterator[object]:
        # A generator may keep a span current from one item to the next.
        variables = contextvars.Context()
        variables.run(contexts.attach, context)
        rest, end = variables.run(iter, items), object()
        while (item := variables.run(next, rest, end)) is not end:
            yield item

    is_lazy = isinstance(items, Iterable) and type(items) not in (list, tuple, range)
    return read(contexts.get_current()) if is_lazy else items


def parent() -> tuple[int, int, str]:
    """The current span's IDs, and the rest as text, which is quick to pickle for each item and cannot fail."""
    own = get_current_span().get_span_context()
    place = place_of(own)
    visit = place and place.handover()
    return int(own.trace_id), int(own.span_id), json.dumps((own.trace_flags, place is not None, visit))


def _run_in(context: Context, work: _Work, /, *args: Any, **kwargs: Any) -> Any:
    token = contexts.attach(context)
    try:
        return work(*args, **kwargs)
    finally:
        contexts.detach(token)


def _run_under(trace_id: int, span_id: int, rest: str, work: _Work, /, *args: Any, **kwargs: Any) -> Any:
    """A worker keeps the context in which it was forked, which is right for that span's work alone."""
    own = get_current_span().get_span_context()
    if own.is_valid and (own.trace_id, own.span_id) == (trace_id, span_id):
        return work(*args, **kwargs)
    return _run_in(context_under(trace_id, span_id, rest), work, *args, **kwargs)


@functools.lru_cache(maxsize=1)
def context_under(trace_id: int, span_id: int, rest: str) -> Context:
    flags, has_place, visit = json.loads(rest)
    own = SpanContext(trace_id, span_id, is_remote=False, trace_flags=TraceFlags(flags))
    # A server would take a span with no place for its requests' parent.
    if has_place:
        vars(own)["_backtrail_place"] = Place.elsewhere(trace_id, span_id, flags, visit and tuple(visit))
    return set_span_in_context(NonRecordingSpan(own), Context())
