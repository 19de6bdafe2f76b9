"""Whether a request that its server has taken has a span yet. `boundary` gives it one if nothing else does."""

import time
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any

from opentelemetry.trace import Span


class Request:
    __slots__ = ("carrier", "inner", "is_claimed", "is_open", "own", "start_ns", "status")

    def __init__(self, carrier: Mapping[str, Any]) -> None:
        self.carrier, self.start_ns = carrier, time.time_ns()
        self.status, self.is_open, self.is_claimed = 0, True, False
        #: The first server span of an instrumentation's or the application's. The native module sets it.
        self.inner: Span | None = None
        #: The span that the boundary has made.
        self.own: Span | None = None


CURRENT = ContextVar[Request | None]("backtrail-boundary", default=None)
#: The open requests that no instrumentation has seen.
unseen: dict[Request, None] = {}


def claim() -> None:
    """The current request has reached an instrumentation, which gives it a span or excludes it."""
    if (request := CURRENT.get()) is not None and request.is_open:
        request.is_claimed = True
        unseen.pop(request, None)
