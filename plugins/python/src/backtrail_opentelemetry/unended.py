"""Spans that the application has dropped without ending them. Each would keep its visit open until the process exits.

A finalizer would run inside the application's own code. A weak reference dies before the collector has run the
generator that may still end the span. So a span holds its sketch, whose reference count the link's thread reads.
"""

import sys
from collections.abc import Iterator
from typing import Generic, TypeVar

from opentelemetry.attributes import BoundedAttributes
from opentelemetry.sdk.trace import ReadableSpan, Span
from opentelemetry.trace import SpanContext

from . import otlp

_SKETCH = "_backtrail_sketch"

_Owner = TypeVar("_Owner")


class _Sketch(Generic[_Owner]):
    """What is kept of an open span. It has no span context, since those can lead back to the span."""

    __slots__ = ("attributes", "events", "ids", "kind", "name", "owner", "resource", "scope", "start_ns")

    def __init__(self, span: Span, parent_id: int, owner: _Owner) -> None:
        own = span.get_span_context()
        self.owner, self.ids = owner, (own.trace_id, own.span_id, parent_id)
        self.name, self.kind, self.start_ns = span.name, span.kind, span.start_time
        self.resource, self.scope = span.resource, span.instrumentation_scope
        self.attributes, self.events = otlp.attributes_of(span), span._events

    def span(self) -> ReadableSpan:
        trace_id, span_id, parent_id = self.ids
        return ReadableSpan(
            self.name,
            SpanContext(trace_id, span_id, is_remote=False),
            SpanContext(trace_id, parent_id, is_remote=False),
            self.resource,
            BoundedAttributes(attributes=self.attributes | {"backtrail.unended": True}),
            self.events,
            kind=self.kind,
            start_time=self.start_ns,
            end_time=self.start_ns,
            instrumentation_scope=self.scope,
        )


class Unended(Generic[_Owner]):
    """It needs no lock: each step is one operation on a dictionary, and a span that has been freed cannot end."""

    def __init__(self) -> None:
        self._sketches: dict[int, _Sketch[_Owner]] = {}

    def add(self, span: Span, parent_id: int, owner: _Owner) -> None:
        sketch = vars(span)[_SKETCH] = _Sketch(span, parent_id, owner)
        self._sketches[id(sketch)] = sketch

    def discard(self, span: Span) -> None:
        self._sketches.pop(id(vars(span).get(_SKETCH)), None)

    def take_freed(self) -> Iterator[tuple[_Owner, ReadableSpan]]:
        unheld = _references({0: object()}, 0)
        for key in list(self._sketches.copy()):
            # While the sketch is held here, no newer one can take its key.
            sketch = self._sketches.get(key)
            if sketch and _references(self._sketches, key) == unheld + 1 and self._sketches.pop(key, None):
                yield sketch.owner, sketch.span()


def _references(values: "dict[int, _Owner]", key: int) -> int:
    return sys.getrefcount(values.get(key))
