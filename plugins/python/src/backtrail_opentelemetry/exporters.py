"""The application's span processors, apart from those that would only export to the agent what it already has."""

import os
from collections.abc import Callable
from typing import Any

from opentelemetry.sdk.trace import ReadableSpan, SpanProcessor, SynchronousMultiSpanProcessor
from opentelemetry.sdk.trace.export import BatchSpanProcessor, SimpleSpanProcessor

from .link import address_of
from .spans import place_of


def skip_copies(dispatcher: SpanProcessor, address: str) -> None:
    """Saves the SDK from exporting to the agent the spans that the plug-in has delivered there."""
    for processor in getattr(dispatcher, "_span_processors", ()):
        endpoint = getattr(getattr(processor, "span_exporter", None), "_endpoint", "")
        if address_of(str(endpoint)) == address and "on_end" not in vars(processor):
            processor.on_end = _Skipping(processor)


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
