"""Work that a request hands to a greenlet or to a pool, where no stock instrumentation passes its context on."""

import contextvars
import functools
import json
from collections.abc import Callable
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

from . import trail
from .patches import on_import
from .processor import Place, place_of, set_place
from .visit import Begin, Visit

_Work = Callable[..., Any]
_POOL_METHODS = ("apply_async", "_map_async", "imap", "imap_unordered")


def install() -> None:
    on_import("gevent", lambda gevent: gevent.Greenlet.add_spawn_callback(_inherit))
    on_import("multiprocessing.pool", _patch_pools)
    on_import("concurrent.futures.process", lambda module: _patch(module.ProcessPoolExecutor, "submit", _for_process))


class _Lent(NonRecordingSpan):
    """Stands for a span until its visit ends. A greenlet that outlives that may be a worker for other requests."""

    def get_span_context(self) -> SpanContext:
        own = super().get_span_context()
        place = place_of(own)
        return own if place and place.visit and place.visit.is_open() else INVALID_SPAN_CONTEXT


def _inherit(greenlet: Any) -> None:
    """A greenlet starts with no context variables. It is lent the current span, and gets nothing else."""
    own = get_current_span().get_span_context()
    if greenlet.gr_context is None and own.is_valid:
        variables = contextvars.Context()
        variables.run(contexts.attach, set_span_in_context(_Lent(own), Context()))
        greenlet.gr_context = variables


def _patch_pools(module: ModuleType) -> None:
    for name in _POOL_METHODS:
        # The subclass goes first, while it still inherits the stock method.
        _patch(module.ThreadPool, name, _for_thread)
        _patch(module.Pool, name, _for_process)


def _patch(kind: type, name: str, bind: Callable[[_Work], _Work]) -> None:
    stock = getattr(kind, name)

    @functools.wraps(stock)
    def submit(pool: object, /, *args: Any, **kwargs: Any) -> Any:
        if args and callable(args[0]):
            args = (bind(args[0]), *args[1:])
        elif not args and callable(kwargs.get("func")):
            kwargs["func"] = bind(kwargs["func"])
        return stock(pool, *args, **kwargs)

    setattr(kind, name, submit)


def _for_thread(work: _Work) -> _Work:
    return functools.partial(_run_in, contexts.get_current(), work)


def _for_process(work: _Work) -> _Work:
    """A pool pickles its work again for each item of an `imap`. Text is quick for that, and cannot fail."""
    own = get_current_span().get_span_context()
    visit = None
    if (place := place_of(own)) and place.visit:
        begin = place.visit.begin
        # A span's name may be any object.
        visit = place.visit.id, begin.source, begin.down.passed, str(begin.operation)[:255]
    parent = json.dumps((own.span_id, own.trace_flags, visit))
    return functools.partial(_run_under, int(own.trace_id), parent, work)


def _run_in(context: Context, work: _Work, /, *args: Any, **kwargs: Any) -> Any:
    token = contexts.attach(context)
    try:
        return work(*args, **kwargs)
    finally:
        contexts.detach(token)


def _run_under(trace_id: int, parent: str, work: _Work, /, *args: Any, **kwargs: Any) -> Any:
    """A worker keeps the context of the request in which it was forked, which is right for that request alone."""
    if get_current_span().get_span_context().trace_id == trace_id:
        return work(*args, **kwargs)
    return _run_in(_context_under(trace_id, parent), work, *args, **kwargs)


@functools.lru_cache(maxsize=1)
def _context_under(trace_id: int, parent: str) -> Context:
    span_id, flags, visit = json.loads(parent)
    own = SpanContext(trace_id, span_id, is_remote=False, trace_flags=TraceFlags(flags))
    if visit:
        visit_id, source, passed, operation = visit
        begin = Begin(trace_id, source, False, 0, trail.Down("", passed), False, operation, None)
        set_place(own, Place(Visit.elsewhere(visit_id, begin), "span", None, None))
    return set_span_in_context(NonRecordingSpan(own), Context())
