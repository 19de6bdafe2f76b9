"""The objects of OpenTelemetry's API that the native module uses for every span. It reads them once, by these names."""

from collections.abc import Callable
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

from opentelemetry import context, propagate, trace
from opentelemetry.context.contextvars_context import ContextVarsRuntimeContext
from opentelemetry.sdk.trace import sampling
from opentelemetry.trace import SpanKind, propagation

from .claims import CURRENT

if TYPE_CHECKING:
    from .spans import Span

#: The span of the latest request that this task or thread has taken, also after its end.
LAST_REQUEST: "ContextVar[Span | None]" = ContextVar("backtrail-last-request", default=None)
#: Gives the span to hold, for an application that begins and ends it before its body is known.
MAY_STREAM: ContextVar[Callable[[], object]] = ContextVar("backtrail-may-stream", default=lambda: None)

get_current: Callable[[], context.Context] = context.get_current
attach: Callable[[context.Context], Any] = context.attach
reset: Callable[[Any], None] = context.detach
if type(context._RUNTIME_CONTEXT) is ContextVarsRuntimeContext:
    _variable = context._RUNTIME_CONTEXT._current_context
    get_current, attach, reset = _variable.get, _variable.set, _variable.reset

detach = context.detach
context_class = context.Context
span_key = propagation._SPAN_KEY
get_current_span = trace.get_current_span
span_context_class = trace.SpanContext
new_tuple = tuple.__new__
trace_flags = [trace.TraceFlags(number) for number in range(256)]
no_trace_state = trace.DEFAULT_TRACE_STATE
kinds = [SpanKind.INTERNAL, SpanKind.SERVER, SpanKind.CLIENT, SpanKind.PRODUCER, SpanKind.CONSUMER]
always_on = sampling.ALWAYS_ON
get_global_textmap = propagate.get_global_textmap
#: The trail that the W3C propagator found, and the ID of the trace that it came with, or zero.
trail_key = context.create_key("backtrail-trail")
set_last_request = LAST_REQUEST.set
get_boundary = CURRENT.get
get_may_stream = MAY_STREAM.get

# A place is kept on a span's context, which the span shares with the wrappers that stand in for it.
trace.SpanContext._backtrail_place = None  # type: ignore[attr-defined]
