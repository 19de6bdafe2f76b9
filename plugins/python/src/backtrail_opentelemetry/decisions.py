"""The application's own sampler and ID generator. A tracer that has neither makes its decisions natively."""

import os
from collections.abc import Callable, Sequence
from typing import Any

from opentelemetry.context import Context
from opentelemetry.sdk.trace import Tracer, TracerProvider, sampling
from opentelemetry.sdk.trace.id_generator import IdGenerator, RandomIdGenerator
from opentelemetry.trace import Link, NonRecordingSpan, SpanKind, get_current_span
from opentelemetry.util.types import Attributes

from . import _native, api

# In SDK 1.45 a sampler's attributes replace the span's. Since then they are added.
_SAMPLERS_REPLACE = bool(sampling.ALWAYS_ON.should_sample(Context(), 1, "", attributes={"a": 1}).attributes)


def sample_all(provider: TracerProvider) -> None:
    """The default sampler becomes `always_on`, so that calls carry the sampled flag on to stock SDKs."""
    if provider.sampler is sampling.DEFAULT_ON and "OTEL_TRACES_SAMPLER" not in os.environ:
        provider.sampler = sampling.ALWAYS_ON
        for tracer in provider._tracers.values():
            tracer.sampler = provider.sampler


def install(provider: TracerProvider) -> IdGenerator | None:
    """Returns the provider's ID generator, unless that is the application's own."""
    sample_all(provider)
    generator: Any = provider.id_generator
    # Go's SDK before 1.42 refuses a `traceparent` that has the random flag, and begins a new trace.
    generator.is_trace_id_random = lambda: False
    if type(provider.id_generator) is RandomIdGenerator:
        # The SDK draws from `random`, which an application may seed. Its replicas would then make the same IDs.
        generator.generate_trace_id, generator.generate_span_id = _native.new_trace_id, _native.new_span_id
        return provider.id_generator
    # The trace IDs of the application's own generator may mean something.
    generate = generator.generate_span_id
    generator.generate_span_id = lambda: _native.mark_span_id(generate() % 2**64)
    return None


def has_metrics(tracer: Tracer) -> bool:
    """Whether the SDK counts this tracer's spans in metrics of its own."""
    return not type(tracer._tracer_metrics).__name__.startswith("NoOp")


def decide(
    tracer: Tracer, context: Context | None, name: str, kind: SpanKind, attributes: Attributes, links: Sequence[Link]
) -> NonRecordingSpan | tuple[tuple[object, ...], Attributes, Callable[[], None] | None]:
    """A new span's context, attributes and end in the SDK's metrics. The sampler decides only what exporters get."""
    parent = get_current_span(context).get_span_context()
    if not tracer._is_enabled():
        return NonRecordingSpan(parent)
    above = parent if parent and parent.is_valid else None
    trace_id = above.trace_id if above else tracer.id_generator.generate_trace_id()
    result: Any = tracer.sampler.should_sample(context, trace_id, name, kind, attributes, links or ())
    flags = api.trace_flags[result.decision.is_sampled() | (above.trace_flags & 2 if above else 0)]
    if _SAMPLERS_REPLACE and result.decision.is_recording():
        attributes = dict(result.attributes or {})
    elif result.attributes:
        attributes = {**(attributes or {}), **result.attributes}
    own = trace_id, tracer.id_generator.generate_span_id(), False, flags, result.trace_state
    return own, attributes, tracer._tracer_metrics.start_span(above, result.decision) if has_metrics(tracer) else None
