"""Putting the plug-in together."""

import os

from opentelemetry.sdk.trace import Tracer, TracerProvider

from . import patches, pools, quick, servers, spans, tasks, tracers, w3c, workers
from .headers import CAPTURE_SETTING, PROXY_HEADERS, REPLY_HEADER
from .processor import Processor

_SDK = "opentelemetry.sdk"


def install(provider: TracerProvider) -> Processor | None:
    """Records `provider`'s spans in Backtrail. Call it once, before libraries are instrumented.

    An SDK that is disabled, or that the plug-in does not fit, is left as it is. Its spans then count as stock spans.
    """
    tracer, processor = provider.get_tracer("backtrail"), None
    if not isinstance(tracer, Tracer):
        return None
    with patches.fitting(_SDK):
        # Even for an SDK that does not fit, the processor's link tells the agent so.
        processor = Processor(provider._active_span_processor, tracer)
        provider.add_span_processor(processor)
        os.register_at_fork(after_in_child=processor.after_fork)
        spans.check_fit()
    if processor is None or _SDK in patches.misfits:
        return processor
    tracers.install(provider, processor.hub)
    w3c.install(processor)
    quick.install()
    servers.install(processor)
    pools.install()
    workers.install()
    tasks.install(processor, tracer)
    captured = [os.environ.get(CAPTURE_SETTING), REPLY_HEADER, *PROXY_HEADERS]
    os.environ[CAPTURE_SETTING] = ",".join(filter(None, captured))
    return processor
