"""Work that a request may have started, but that could as well be another's: a callback, a process, a queue's job.

Such work starts traces of its own, so that it is never in the wrong one. Each is linked with the request both ways, so
whichever is flagged brings the other as a related trace.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from opentelemetry.context import Context, create_key, get_value, set_value
from opentelemetry.trace import INVALID_SPAN_CONTEXT, Span, SpanContext

from . import api

#: The agent follows no more links than this, and a worker would otherwise link every later job.
_MOST_LINKED = 32
# Who started this worker or callback, and who gave it its latest job.
_STARTER, _GIVER = create_key("backtrail-starter"), create_key("backtrail-giver")


@dataclass(slots=True)
class _Handoff:
    span: SpanContext
    linked: Iterator[int] = field(default_factory=itertools.count)


def current() -> SpanContext:
    """Each `put` and `get` of every queue asks this, and the API's own way takes five calls."""
    span = api.get_current().get(api.span_key)
    return span.get_span_context() if span is not None and isinstance(span, Span) else INVALID_SPAN_CONTEXT


def started_by(starter: SpanContext) -> Context:
    """A context with no span, in which new traces are linked with `starter`."""
    return set_value(_STARTER, _Handoff(starter), Context()) if starter.is_valid else Context()


def given_by(giver: SpanContext | None, context: Context) -> Context:
    """`context`, in which new traces are linked with `giver`, and no longer with an earlier job's."""
    return set_value(_GIVER, giver and _Handoff(giver), context)


def has_giver() -> bool:
    return api.get_current().get(_GIVER) is not None


def take(context: Context | None) -> list[SpanContext]:
    """The spans to link with a trace that begins in this context, one for each request."""
    found = (get_value(key, context) for key in (_STARTER, _GIVER))
    spans = (it.span for it in found if isinstance(it, _Handoff) and next(it.linked) < _MOST_LINKED)
    return list({span.trace_id: span for span in spans}.values())
