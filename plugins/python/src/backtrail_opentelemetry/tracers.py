"""Gives each of a provider's tracers the native methods for starting a span."""

import functools
import sys
from typing import Any

from opentelemetry import trace
from opentelemetry.sdk.trace import Tracer, TracerProvider

from . import _native, decisions


def native_of(tracer: Tracer, hub: _native.Hub, usual_generator: object = None) -> _native.Tracer:
    def most(limit: int | None) -> int:
        return sys.maxsize if limit is None else min(int(limit), sys.maxsize)

    limits = tracer._span_limits
    of_spans = most(limits.max_span_attributes), most(limits.max_span_attribute_length)
    of_events = most(limits.max_event_attributes), most(limits.max_attribute_length)
    generator = None if decisions.has_metrics(tracer) else usual_generator
    return _native.Tracer(hub, tracer, generator, of_spans, of_events, most(limits.max_events))


def install(provider: TracerProvider, hub: _native.Hub) -> None:
    usual_generator, stock_get = decisions.install(provider), provider.get_tracer

    def adopt(tracer: trace.Tracer) -> trace.Tracer:
        if isinstance(tracer, Tracer) and "start_span" not in vars(tracer):
            native = native_of(tracer, hub, usual_generator)
            vars(tracer).update(start_span=native.start_span, start_as_current_span=native.start_as_current_span)
        return tracer

    @functools.wraps(stock_get)
    def get_tracer(*args: Any, **kwargs: Any) -> trace.Tracer:
        return adopt(stock_get(*args, **kwargs))

    vars(provider)["get_tracer"] = get_tracer
    for tracer in list(provider._tracers.values()):
        adopt(tracer)
