"""Putting the plug-in together."""

import atexit
import os
import weakref

from opentelemetry.sdk.trace import Tracer, TracerProvider

from . import (
    amqp,
    boundary,
    overload,
    patches,
    pools,
    queues,
    quick,
    servers,
    spans,
    tasks,
    tracers,
    unsent,
    untraced,
    w3c,
    workers,
)
from .headers import CAPTURE_SETTING, PROXY_HEADERS, REPLY_HEADER
from .processor import Processor

_providers: weakref.WeakSet[TracerProvider] = weakref.WeakSet()
# One processor serves every provider, since libraries can be patched only once.
_processor: Processor | None = None


def install(provider: TracerProvider) -> Processor | None:
    global _processor
    tracer, is_first = provider.get_tracer("backtrail"), _processor is None
    if not isinstance(tracer, Tracer):
        return None
    if provider in _providers:
        return _processor
    _providers.add(provider)
    with patches.fitting(patches.SDK):
        # Even for an SDK that does not fit, the processor's link tells the agent so.
        if _processor is None:
            _processor = Processor(provider._active_span_processor, tracer)
            atexit.register(_processor.before_exit)
            os.register_at_fork(after_in_child=_processor.after_fork)
        else:
            _processor.serve(provider._active_span_processor)
        provider.add_span_processor(_processor)
        spans.check_fit()
    if _processor is not None and patches.SDK not in patches.misfits:
        tracers.install(provider, _processor.hub)
        if is_first:
            _patch_libraries(_processor, tracer)
    return _processor


def _patch_libraries(processor: Processor, tracer: Tracer) -> None:
    w3c.install(processor)
    quick.install()
    servers.install(processor)
    boundary.install(processor, tracer)
    overload.install(tracer)
    untraced.install(processor)
    unsent.install()
    amqp.install(processor)
    pools.install()
    queues.install()
    workers.install()
    tasks.install(processor, tracer)
    captured = [os.environ.get(CAPTURE_SETTING), REPLY_HEADER, *PROXY_HEADERS]
    os.environ[CAPTURE_SETTING] = ",".join(filter(None, captured))
