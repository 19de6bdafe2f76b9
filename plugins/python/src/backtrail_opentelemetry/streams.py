"""Tells the agent which of the requests that stay open are streams, so that it does not take them for hung."""

import time
import weakref
from typing import Any

from opentelemetry.context import Context
from opentelemetry.sdk.trace import Span
from opentelemetry.trace import Tracer, set_span_in_context

from . import otlp
from .outcome import HTTP_STATUS_KEYS

# Younger requests are left alone, so that an ordinary response gets no extra span.
_STREAM_AGE_NS = 1_000_000_000


class Streams:
    """The agent looks for an internal span with the response's status, such as ASGI's instrumentation makes."""

    def __init__(self, tracer: Tracer) -> None:
        self._tracer = tracer
        #: The spans of entry requests that have not been marked.
        self.requests: weakref.WeakValueDictionary[int, Span] = weakref.WeakValueDictionary()
        #: The spans of requests whose response has begun, where no attribute shows that.
        self.sending: weakref.WeakSet[object] = weakref.WeakSet()

    def status_of(self, span: Span) -> Any:
        """None until the response has begun. WSGI's and ASGI's instrumentations then put its status on the span."""
        statuses = map(otlp.attributes_of(span).get, HTTP_STATUS_KEYS)
        return next(filter(None, statuses), 200 if span in self.sending else None)

    def mark(self) -> None:
        for reference in self.requests.valuerefs():
            span = reference()
            if span is None or not span.is_recording() or time.time_ns() < (span.start_time or 0) + _STREAM_AGE_NS:
                continue
            if status := self.status_of(span):
                self.requests.pop(id(span), None)
                parent = set_span_in_context(span, Context())
                self._tracer.start_span("http send", parent, attributes={HTTP_STATUS_KEYS[0]: status}).end()
