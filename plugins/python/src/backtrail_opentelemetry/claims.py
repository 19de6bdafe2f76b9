"""Whether a request that its server has taken has a span yet. `boundary` gives it one if nothing else does."""

import time
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any

from opentelemetry.trace import Span

#: A call in an older trace leaves a gap.
_MOST_BEGUN = 256


class Request:
    __slots__ = ("begun", "called", "carrier", "inner", "is_claimed", "is_open", "own", "start_ns", "status", "strayed")

    def __init__(self, carrier: Mapping[str, Any]) -> None:
        self.carrier, self.start_ns = carrier, time.time_ns()
        self.status, self.is_open, self.is_claimed = 0, True, False
        #: The first server span of an instrumentation's or the application's. The native module sets it.
        self.inner: Span | None = None
        #: The span that the boundary has made.
        self.own: Span | None = None
        #: The traces in which it has had calls, and spans or calls, outside any request's span. Two show enough.
        self.called: tuple[int, ...] = ()
        self.strayed: tuple[int, ...] = ()
        #: The newest traces that it has begun on purpose, as a background job's.
        self.begun: tuple[int, ...] = ()

    def note_begun(self, trace_id: int) -> None:
        self.begun = (*self.begun[1 - _MOST_BEGUN :], trace_id)

    def note_stray(self, trace_id: int, is_call: bool) -> None:
        self.strayed = tuple({*self.strayed[:2], trace_id})
        if is_call:
            self.called = tuple({*self.called[:2], trace_id})


CURRENT = ContextVar[Request | None]("backtrail-boundary", default=None)
#: The open requests that no instrumentation has seen.
unseen: dict[Request, None] = {}


def claim() -> None:
    """The current request has reached an instrumentation, which gives it a span or excludes it."""
    if (request := CURRENT.get()) is not None and request.is_open:
        request.is_claimed = True
        unseen.pop(request, None)
