"""Work that a request may have started, but that could as well be another's: a callback, a process, a queue's job.

Such work starts traces of its own, so that it is never in the wrong one. Each is linked with the request both ways, so
whichever is flagged brings the other as a related trace.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from opentelemetry.context import Context, create_key, get_value, set_value
from opentelemetry.trace import SpanContext

#: The agent follows no more links than this, and a worker would otherwise link every later job.
_MOST_LINKED = 32
_KEY = create_key("backtrail-handoff")


@dataclass(slots=True)
class _Handoff:
    starter: SpanContext
    linked: Iterator[int] = field(default_factory=itertools.count)


def after(starter: SpanContext | None, context: Context) -> Context:
    """`context`, in which new traces are linked with `starter` and with no earlier one."""
    return set_value(_KEY, _Handoff(starter) if starter and starter.is_valid else None, context)


def is_pending() -> bool:
    return get_value(_KEY) is not None


def take_starter(context: Context | None) -> SpanContext | None:
    """The span to link with a trace that begins in this context."""
    handoff = get_value(_KEY, context)
    return handoff.starter if isinstance(handoff, _Handoff) and next(handoff.linked) < _MOST_LINKED else None
