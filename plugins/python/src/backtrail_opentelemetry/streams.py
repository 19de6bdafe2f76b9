"""Tells the agent about the requests that stay open: which are streams, and so have not hung, and their new names."""

import functools
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from opentelemetry.context import Context
from opentelemetry.trace import Tracer, set_span_in_context

from ._native import Place
from .outcome import HTTP_STATUS_KEYS
from .spans import Span

# Younger requests are left alone, so that an ordinary response gets no extra span.
_STREAM_AGE_NS = 1_000_000_000
# An inner request is left longer. It can hang for the agent only if a `[[push]]` table names it.
_INNER_AGE_NS = 5_000_000_000
#: Half the default horizon, as for a request that has not begun its response.
STALLED_AFTER_S = 30.0
# The attribute of a span object that has the name by which the agent knows its request.
_KNOWN_NAME = "_backtrail_known_name"
_IS_WITHHELD = "_backtrail_is_withheld"


class Streams:
    """The agent looks for an internal span with the response's status, such as ASGI's instrumentation makes."""

    def __init__(self, tracer: Tracer, requests: dict[Place, weakref.ref[Span]]) -> None:
        self._tracer = tracer
        #: The spans of requests that have not been marked.
        self.requests = requests
        #: The spans of requests whose response has begun, where no attribute shows that.
        self.sending: weakref.WeakSet[object] = weakref.WeakSet()
        #: The requests' spans that have ended, and wait for a body to be recorded.
        self.held: dict[Place, Span] = {}
        #: The requests whose responses owe bytes of their `Content-Length`, and when each last wrote some.
        self.owing: weakref.WeakKeyDictionary[Span, float] = weakref.WeakKeyDictionary()

    def note_progress(self, span: object, owes_more: bool) -> None:
        if isinstance(span, Span) and owes_more:
            self.owing[span] = time.monotonic()
        elif isinstance(span, Span):
            self.owing.pop(span, None)

    def stalled(self) -> Iterator[Span]:
        """Gives each once, unless it moves again."""
        for span, moved_at in list(self.owing.items()):
            is_over = not span._place.is_visit_open
            if (is_over or time.monotonic() >= moved_at + STALLED_AFTER_S) and self.owing.pop(span, 0.0):
                yield from () if is_over or span._place.role == "top" else (span,)

    def withhold(self, span: object, write: Any) -> Any:
        """For a server that sends nothing before the body's first part. The response begins only with `sending`.

        `write` is what a WSGI `start_response` has returned, and the application gets the result in its place.
        """
        if not isinstance(span, Span):
            return write
        vars(span)[_IS_WITHHELD] = True
        span._place.withhold(True)
        return write and functools.partial(self._write, span, write)

    def _write(self, span: Span, write: Callable[[bytes], object], part: bytes) -> object:
        self.sending.add(span)
        return write(part)

    def status_of(self, span: Span) -> Any:
        """None until the response has begun. WSGI's and ASGI's instrumentations then put its status on the span."""
        if _IS_WITHHELD in vars(span) and span not in self.sending:
            return None
        statuses = map(span._values.get, HTTP_STATUS_KEYS)
        return next(filter(None, statuses), 200 if span in self.sending else None)

    def _old_requests(self) -> Iterator[Span]:
        for place, reference in self.requests.copy().items():
            span, age_ns = reference(), _INNER_AGE_NS if place.role == "top" else _STREAM_AGE_NS
            if span is None:
                self.requests.pop(place, None)
            elif (span.is_recording() or place in self.held) and time.time_ns() >= (span.start_time or 0) + age_ns:
                yield span

    def renamed(self) -> Iterator[tuple[Span, str]]:
        """Some instrumentations name a span by its route only once it has begun."""
        for span in self._old_requests():
            if (name := span.name) != vars(span).get(_KNOWN_NAME, span._first_name):
                vars(span)[_KNOWN_NAME] = name
                yield span, name

    def mark(self) -> None:
        for span in self._old_requests():
            if status := self.status_of(span):
                self.requests.pop(span._place, None)
                span._place.withhold(False)
                parent = set_span_in_context(span, Context())
                self._tracer.start_span("http send", parent, attributes={HTTP_STATUS_KEYS[0]: status}).end()
