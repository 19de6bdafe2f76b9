"""What the stock instrumentation of Celery misses: a publish that fails, and a task that is rejected."""

import functools
from collections.abc import Callable
from types import ModuleType
from typing import Any

from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.trace import SpanKind, StatusCode, Tracer, get_current_span

from .guard import guarded
from .patches import on_import
from .processor import Processor


def install(processor: Processor, tracer: Tracer) -> None:
    watcher = _Watcher(processor, tracer)
    on_import("celery.app.base", _end_failed_publishes)
    on_import("celery.app.trace", watcher.patch_tracer)
    on_import("celery.worker.consumer.consumer", watcher.patch_consumer)


def _end_failed_publishes(module: ModuleType) -> None:
    """The stock instrumentation makes a publish's span current, and ends it only if the publish succeeds."""
    stock_send = module.Celery.send_task

    @functools.wraps(stock_send)
    def send_task(*args: Any, **kwargs: Any) -> Any:
        before = get_current_span()
        try:
            return stock_send(*args, **kwargs)
        except Exception as error:
            span = get_current_span()
            if span is not before and span.is_recording() and getattr(span, "kind", None) is SpanKind.PRODUCER:
                span.set_status(StatusCode.ERROR, repr(error))
                span.end()
            raise

    module.Celery.send_task = send_task


class _Watcher:
    def __init__(self, processor: Processor, tracer: Tracer) -> None:
        self._processor, self._tracer = processor, tracer
        self.count_loss = processor.count_loss

    def patch_tracer(self, module: ModuleType) -> None:
        """A task that is put back in its queue has not failed yet, like one that is retried."""
        stock_reject = module.TraceInfo.handle_reject

        @functools.wraps(stock_reject)
        def handle_reject(info: object, *args: Any, **kwargs: Any) -> Any:
            span, error = get_current_span(), getattr(info, "retval", None)
            is_task = getattr(span, "kind", None) is SpanKind.CONSUMER
            if is_task and isinstance(error, Exception) and not getattr(error, "requeue", False):
                self._processor.fail(span, error)
            return stock_reject(info, *args, **kwargs)

        module.TraceInfo.handle_reject = handle_reject

    def patch_consumer(self, module: ModuleType) -> None:
        """A worker throws away a task that it does not know or cannot read, before any span has begun."""
        kind = module.Consumer
        kind.on_unknown_task = self._discarding(kind.on_unknown_task, "NotRegistered")
        kind.on_invalid_task = self._discarding(kind.on_invalid_task, "InvalidTaskError")
        kind.on_decode_error = self._discarding(kind.on_decode_error, "DecodeError")

    def _discarding(self, stock: Callable[..., object], error_type: str) -> Callable[..., object]:
        @functools.wraps(stock)
        def discard(*args: Any, **kwargs: Any) -> object:
            # Each of these methods takes the message, and then the exception.
            self._record_discarded(getattr(args[-2], "headers", None) if len(args) > 2 else None, error_type)
            return stock(*args, **kwargs)

        return discard

    @guarded
    def _record_discarded(self, headers: object, error_type: str) -> None:
        if not (isinstance(headers, dict) and isinstance(headers.get("traceparent"), str)):
            return
        parent = propagate.extract({key: text for key, text in headers.items() if isinstance(text, str)}, Context())
        name, attributes = f"run/{headers.get('task')}", {"error.type": error_type}
        span = self._tracer.start_span(name, parent, SpanKind.CONSUMER, attributes)
        span.set_status(StatusCode.ERROR, "the worker discarded the task")
        span.end()
