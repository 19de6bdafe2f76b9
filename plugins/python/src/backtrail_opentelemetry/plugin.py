"""The hooks into the SDK: its sampler, its IDs, its exporters, and the W3C propagator."""

import os
from collections.abc import Callable
from typing import Any

from opentelemetry.context import Context, set_value
from opentelemetry.propagators.textmap import Getter, Setter, default_getter, default_setter
from opentelemetry.sdk.trace import ReadableSpan, SpanProcessor, TracerProvider, sampling
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from opentelemetry.trace import SpanContext, SpanKind, TraceState, get_current_span
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator
from opentelemetry.util.types import Attributes

from . import guard, link, links, otlp, pools, servers, tasks, trail, workers
from .processor import CAPTURE_SETTING, CAPTURED_HEADERS, W3C_PARENT, W3C_TRAIL, Processor, place_of
from .streams import Streams


class _RecordingAll(sampling.Sampler):
    """Records every span. The application's sampler still decides which ones its exporters get."""

    def __init__(self, inner: sampling.Sampler) -> None:
        self._inner = inner

    def should_sample(
        self,
        parent_context: Context | None,
        trace_id: int,
        name: str,
        kind: SpanKind | None = None,
        attributes: Attributes = None,
        *args: Any,
        **kwargs: Any,
    ) -> sampling.SamplingResult:
        result = self._inner.should_sample(parent_context, trace_id, name, kind, attributes, *args, **kwargs)
        if result.decision is not sampling.Decision.DROP:
            return result
        return sampling.SamplingResult(sampling.Decision.RECORD_ONLY, attributes, result.trace_state)

    def get_description(self) -> str:
        return f"RecordingAll{{{self._inner.get_description()}}}"


def _record_all(provider: TracerProvider) -> None:
    # The default sampler becomes `always_on`, so that calls carry the sampled flag on to stock SDKs.
    is_default = provider.sampler is sampling.DEFAULT_ON and "OTEL_TRACES_SAMPLER" not in os.environ
    provider.sampler = sampling.ALWAYS_ON if is_default else _RecordingAll(provider.sampler)
    for tracer in provider._tracers.values():
        tracer.sampler = provider.sampler


def _random_id() -> int:
    """The SDK draws from `random`, which an application may seed. Its replicas would then make the same IDs."""
    return int.from_bytes(os.urandom(16), "big")


def _mark_span_ids(provider: TracerProvider) -> None:
    """Patches the generator that the provider's tracers share."""
    generator, mark = provider.id_generator, trail.SPAN_ID_MARK << 48
    generate = _random_id if type(generator) is RandomIdGenerator else generator.generate_span_id
    generator.generate_span_id = lambda: mark | generate() % 2**48  # type: ignore[method-assign]


def _mark_trace_ids(provider: TracerProvider) -> None:
    """Likewise, unless the application has a generator of its own, whose trace IDs may mean something."""
    generator, mark = provider.id_generator, trail.TRACE_ID_MARK << 64
    # Go's SDK before 1.42 refuses a `traceparent` that has the random flag, and begins a new trace.
    generator.is_trace_id_random = lambda: False  # type: ignore[method-assign]
    if type(generator) is RandomIdGenerator:
        rest = ~(0xFFFFFFFF << 64)
        generator.generate_trace_id = lambda: mark | _random_id() & rest  # type: ignore[method-assign]


def _skip_copies(provider: TracerProvider, address: str) -> None:
    """Saves the SDK from exporting to the agent the spans that the plug-in has delivered there."""

    def skipping(processor: SpanProcessor) -> Callable[[ReadableSpan], None]:
        on_end, batch = processor.on_end, getattr(processor, "_batch_processor", None)

        def skip(span: ReadableSpan) -> None:
            # After a fork in C, as by uWSGI, only a span makes it replace the thread for which it waits at exit.
            has_thread = getattr(batch, "_pid", None) in (None, os.getpid())
            if not (has_thread and (place := place_of(span.context)) and place.visit):
                on_end(span)

        return skip

    for processor in getattr(provider._active_span_processor, "_span_processors", ()):
        endpoint = getattr(getattr(processor, "span_exporter", None), "_endpoint", "")
        if link.address_of(str(endpoint)) == address and "on_end" not in vars(processor):
            processor.on_end = skipping(processor)


class _WithoutTracestate(Setter[Any]):
    def __init__(self, setter: Setter[Any]) -> None:
        self._setter = setter

    def set(self, carrier: Any, key: str, value: str) -> None:
        if key != "tracestate":
            self._setter.set(carrier, key, value)


def _drop_forwarded(headers: dict[Any, Any]) -> None:
    """urllib3 would send a forwarded `Traceparent` beside `traceparent`, and the callee would then accept neither."""
    for name in list(headers):
        if isinstance(name, str) and not name.islower() and name.lower() in ("traceparent", "tracestate"):
            del headers[name]


def _joined(lines: list[str] | None) -> str:
    return ",".join(map(str, lines or ()))


def _patch_w3c_propagator(processor: Processor) -> None:
    """Patches the class, because applications also use instances of their own."""
    stock_inject, stock_extract = TraceContextTextMapPropagator.inject, TraceContextTextMapPropagator.extract

    def inject(
        self: TraceContextTextMapPropagator,
        carrier: Any,
        context: Context | None = None,
        setter: Setter[Any] = default_setter,
    ) -> None:
        tracestate = processor.call(context)
        if tracestate is None:
            stock_inject(self, carrier, context, setter)
        else:
            if setter is default_setter and type(carrier) is dict:
                _drop_forwarded(carrier)
            stock_inject(self, carrier, context, _WithoutTracestate(setter))
            setter.set(carrier, "tracestate", tracestate)

    def extract(
        self: TraceContextTextMapPropagator,
        carrier: Any,
        context: Context | None = None,
        getter: Getter[Any] = default_getter,
    ) -> Context:
        tracestate = _joined(getter.get(carrier, "tracestate"))
        if (down := trail.find_down(tracestate)) is None:
            return stock_extract(self, carrier, context, getter)
        lines = _joined(getter.get(carrier, "traceparent")).split(",")
        if len(lines) > 1 and (line := trail.signed_parent(lines, down, processor.process().link.key)):
            carrier, getter = {"traceparent": line, "tracestate": tracestate}, default_getter
        context = stock_extract(self, carrier, context, getter)
        parent = get_current_span(context).get_span_context()
        if parent.is_remote and not parent.trace_state:
            # The SDK drops a whole `tracestate` for one member that it does not accept, such as `1x=y`.
            state = TraceState([(trail.TRACESTATE_KEY, down.text + down.signature)])
            parent = SpanContext(parent.trace_id, parent.span_id, True, parent.trace_flags, state)
        return set_value(W3C_TRAIL, down, set_value(W3C_PARENT, parent, context))

    TraceContextTextMapPropagator.inject = inject  # type: ignore[method-assign]
    TraceContextTextMapPropagator.extract = extract  # type: ignore[method-assign]


def install(provider: TracerProvider) -> Processor:
    """Records `provider`'s spans in Backtrail. Call it once, before libraries are instrumented."""
    address = link.agent_address()
    source, streams = otlp.source(provider.resource, None), Streams(provider.get_tracer("backtrail"))
    processor = Processor(address, source, streams, lambda: _skip_copies(provider, address))
    for hook in ("on_start", "_on_ending", "on_end"):
        guard.pass_signals(provider._active_span_processor, processor, hook)
    provider.add_span_processor(processor)
    os.register_at_fork(after_in_child=processor.after_fork)
    _record_all(provider)
    _mark_span_ids(provider)
    _mark_trace_ids(provider)
    _patch_w3c_propagator(processor)
    servers.install(processor)
    links.install()
    pools.install()
    workers.install()
    tasks.install(processor, provider.get_tracer("backtrail"))
    # The HTTP client instrumentations then put these headers on the span, from where they are taken off again.
    os.environ[CAPTURE_SETTING] = ",".join(filter(None, [os.environ.get(CAPTURE_SETTING), *CAPTURED_HEADERS]))
    return processor
