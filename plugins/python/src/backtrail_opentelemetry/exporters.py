"""The application's span processors, apart from those that would only export to the agent what it already has."""

import os
from collections.abc import Callable, Iterator
from typing import Any

from opentelemetry.sdk.trace import ReadableSpan, SpanProcessor, SynchronousMultiSpanProcessor
from opentelemetry.sdk.trace.export import BatchSpanProcessor, SimpleSpanProcessor

from .link import address_of
from .spans import place_of


def skip_copies(dispatcher: SpanProcessor, address: str) -> None:
    """Saves the SDK from exporting to the agent the spans that the plug-in has delivered there."""
    for processor in _exporting_to(address, dispatcher):
        if "on_end" not in vars(processor):
            processor.on_end = _Skipping(processor)


def set_parked(dispatcher: SpanProcessor, address: str, is_parked: bool) -> None:
    """Stops or restarts the timer of each thread that exports to the agent. A flush or a full batch still wakes it."""
    for processor in _exporting_to(address, dispatcher):
        batch: Any = getattr(processor, "_batch_processor", None)
        if batch is not None and is_parked != (getattr(batch, "_schedule_delay", 0) is None):
            batch._schedule_delay = None if is_parked else batch._schedule_delay_millis / 1e3
            batch._worker_awaken.set()


def _exporting_to(address: str, dispatcher: SpanProcessor) -> Iterator[Any]:
    for processor in getattr(dispatcher, "_span_processors", ()):
        if address_of(str(getattr(getattr(processor, "span_exporter", None), "_endpoint", ""))) == address:
            yield processor


def has_listeners(dispatcher: SpanProcessor, ours: SpanProcessor) -> bool:
    """Whether any processor wants a span that the plug-in delivers."""
    if type(dispatcher) is not SynchronousMultiSpanProcessor:
        return True
    return not all(processor is ours or _only_copies(processor) for processor in dispatcher._span_processors)


def _only_copies(processor: Any) -> bool:
    is_stock = type(processor) in (BatchSpanProcessor, SimpleSpanProcessor)
    return is_stock and isinstance(processor.on_end, _Skipping) and processor.on_end.has_thread()


class _Skipping:
    def __init__(self, processor: SpanProcessor) -> None:
        self._on_end: Callable[[ReadableSpan], None] = processor.on_end
        self._batch = getattr(processor, "_batch_processor", None)

    def has_thread(self) -> bool:
        """After a fork in C, as by uWSGI, only a span makes it replace the thread for which it waits at exit."""
        return getattr(self._batch, "_pid", None) in (None, os.getpid())

    def __call__(self, span: ReadableSpan) -> None:
        if not (self.has_thread() and (place := place_of(span.context)) and place.has_visit):
            self._on_end(span)
