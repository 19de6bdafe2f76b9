"""What the native spans ask of Python, and what the hooks ask of those spans: late failures and streamed bodies."""

import asyncio
import logging
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, Literal

from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.propagators.composite import CompositePropagator
from opentelemetry.propagators.textmap import TextMapPropagator
from opentelemetry.sdk.trace import SpanProcessor, Tracer
from opentelemetry.trace import Link as SpanLink
from opentelemetry.trace import NonRecordingSpan, set_span_in_context
from opentelemetry.trace import Span as AnySpan
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from . import _native, claims, clients, decisions, exporters, handoffs, leaks, outcome, patches, tracers
from .guard import guarded, suppress
from .headers import CAPTURE_SETTING
from .link import Link, agent_address
from .spans import STAMP, Span, place_of, place_of_span
from .streams import Streams

# A server may drop a body, neither reading nor closing it.
_UNREAD_BODY_WAIT_S = 1.0

_log = logging.getLogger("backtrail")


class Processor(SpanProcessor):
    """As one of the provider's span processors, it gets no span to record, but is flushed and shut down."""

    def __init__(self, dispatcher: SpanProcessor, tracer: Tracer) -> None:
        self._dispatchers, self._address = [dispatcher], agent_address()
        #: How many of its providers have not been shut down.
        self._running = 1
        self.hub = _native.Hub(self, dispatcher, Span, bool(os.environ.get(CAPTURE_SETTING)))
        self._tracer = tracers.native_of(tracer, self.hub)
        self._textmap: TextMapPropagator | None = None
        self._sees_calls = False
        self.streams = Streams(tracer, self.hub.requests)
        #: The keys of `streams.held` whose body has not begun, and since when.
        self._unread: dict[_native.Place, float] = {}
        #: What the link's thread does about once a second, beside the processor's own work.
        self.chores: list[Callable[[], object]] = []
        #: The requests that have ended, and the transports that have yet to send the last of their responses.
        self._unsent: dict[AnySpan, Any] = {}
        self._forking = threading.RLock()
        self._start_link(None)

    def _start_link(self, parent: Link | None) -> None:
        self._link = Link(self._address, self._tracer, self.hub, self._on_look, parent)
        # Only this lets another greenlet run, and every greenlet passes a lock that predates gevent.
        self._link.start()
        self._park_exporters()

    def _park_exporters(self) -> None:
        with patches.fitting("opentelemetry.sdk.trace.export"):
            for dispatcher in self._dispatchers:
                exporters.set_parked(dispatcher, self._address, self._link.is_threadless)

    def serve(self, dispatcher: SpanProcessor) -> None:
        """Takes on a further provider."""
        self._dispatchers.append(dispatcher)
        self._running += 1
        self.link().restart()

    def _on_look(self) -> bool:
        for dispatcher in self._dispatchers if self._link.has_met_agent() else ():
            exporters.skip_copies(dispatcher, self._address)
        self.catch_up()
        return self._propagates_w3c()

    def link(self) -> Link:
        """A forked child links itself on first use, since it may close its descriptors before that."""
        if self._link.pid != os.getpid():
            with self._forking:
                if self._link.pid != os.getpid():
                    self._start_link(self._link)
        return self._link

    def after_fork(self) -> None:
        self._forking = threading.RLock()
        self.streams.requests.clear()
        self.streams.held.clear()
        self._unread.clear()
        self._unsent.clear()

    def catch_up(self) -> None:
        """Records what no hook is called for. The link's thread does so about once a second."""
        self._release_unread(_UNREAD_BODY_WAIT_S)
        self.streams.mark()
        for request, name in self.streams.renamed():
            self._note(request, name, "backtrail.names_request")
        for request in self.streams.stalled():
            self._note(request, request.name, "backtrail.stalled")
        self._record_unended()
        self._forget_sent()
        for chore in self.chores:
            chore()

    def count_loss(self) -> None:
        """Without the agent's folder, the agent learns of a loss from the visit that it leaves short or open."""
        with suppress(Exception):
            if ring := self.link().ring:
                ring.count_loss()

    @guarded
    def outlet(self) -> _native.Outlet | None:
        outlet = self.link().outlet()
        self._park_exporters()
        return outlet if self._propagates_w3c() else None

    @guarded
    def relay(self) -> None:
        self.link().after_span()

    def copy_stamp(self) -> str:
        return self._link.copy_stamp

    def has_listeners(self) -> bool:
        first, *others = self._dispatchers
        # The hub notices a new span processor only in the first provider.
        return bool(others) or exporters.has_listeners(first, self) or decisions.has_metrics(self._tracer.stock)

    @guarded
    def link_with_starters(self, root: Span, context: Context) -> None:
        """Adds a span to the trace of each request that has handed this work over, and links the two both ways."""
        for starter in handoffs.take(context):
            if (place := place_of(starter)) and place.has_visit:
                span = root._tracer.start_hidden("related work", _under(NonRecordingSpan(starter)), root.start_time)
                span._values["backtrail.handoff"] = True
                span._with_details().own_links.append(SpanLink(root.get_span_context()))
                root._with_details().own_links.append(SpanLink(span.get_span_context()))
                span._record(root.start_time)

    @guarded
    def note_stray(self, trace_id: int, is_call: bool) -> None:
        """Takes work outside any request's span, as in a middleware outside the instrumentation. 0 is no trace."""
        if (request := claims.CURRENT.get()) is None or not request.is_open:
            return
        if request.inner is None:
            request.note_stray(trace_id, is_call)
        elif not is_call:
            # A root that starts while a span of the request's is current has not lost its context.
            if handoffs.current().trace_id in (request.inner.get_span_context().trace_id, *request.begun):
                request.note_begun(trace_id)
        elif not request.inner.is_recording() and not request.called and trace_id not in request.begun:
            request.note_stray(trace_id, is_call)
            self.note_missing(request.inner, request.called)

    @guarded
    def note_missing(self, request: AnySpan, trace_ids: Iterable[int]) -> None:
        """Gives a request a gap if its work is in another trace, by a call that nothing can answer."""
        own = request.get_span_context()
        if any(trace_id != own.trace_id for trace_id in trace_ids):
            self.hub.call(_under(NonRecordingSpan(own)))

    @guarded
    def is_answered(self, span: Span, handled: BaseException | None) -> bool:
        return outcome.is_answered(span, outcome.ending_error(handled))

    @guarded
    def interrupt(self, span: Span, handled: BaseException) -> None:
        """For the span of a request or a message that ends while an exception is being handled."""
        place, error = span._place, outcome.ending_error(handled)
        is_cancelled = place.is_request and isinstance(error, asyncio.CancelledError)
        if place.has_ended_early and not isinstance(error, Exception):
            return
        if is_cancelled and clients.has_left():
            if not (self.streams.status_of(span) or span._has_failed() or place.has_fault):
                place.cancel()
        elif place.role != "cancelled" and not place.has_fault:
            _blame(place, outcome.interruption(span, error, place.is_request))

    @guarded
    def hold(self, request: AnySpan) -> None:
        """A body will outlast this span. When it ends, its record waits for `release`, unless it has failed."""
        if (place := place_of_span(request)) and place.is_request:
            place.hold()

    @guarded
    def keep(self, request: Span) -> bool:
        """Takes such a span as it ends. Returns false if it must be recorded now."""
        place = request._place
        if not place.has_visit or place.has_fault or request._has_failed():
            return False
        self.streams.held[place], self._unread[place] = request, time.monotonic()
        return True

    @guarded
    def release(self, request: AnySpan, error: BaseException | None = None) -> bool:
        """Records a request's span if it is held. It lasts until now if its body has begun or `error` has failed it.

        The agent takes a duration from every entry span, and may fire for each. So one span must stand for it all.
        """
        if (place := place_of_span(request)) is None:
            return False
        return self._release(place, None if place in self._unread and error is None else time.time_ns(), error)

    @guarded
    def _release_unread(self, wait_s: float) -> None:
        for place, since in self._unread.copy().items():
            if time.monotonic() - since >= wait_s and self._unread.pop(place, None) is not None:
                self._release(place, None, None)

    def _release(self, place: _native.Place, end_ns: int | None, error: BaseException | None) -> bool:
        self._unread.pop(place, None)
        if (span := self.streams.held.pop(place, None)) is None:
            return False
        try:
            _blame(place, error, overrides_status=True)
        finally:
            span._record(end_ns)
        return True

    @guarded
    def fail(self, request: AnySpan, error: BaseException) -> None:
        """Fails a request for the agent alone, whether or not its span has ended."""
        if not request.is_recording():
            self.fail_late(request, error)
        elif place := place_of_span(request):
            _blame(place, error)

    @guarded
    def end_early(self, request: AnySpan, side: Literal["server", "client", "unknown"]) -> None:
        """Reports who was seen to end a response before its end. The agent judges that."""
        if not isinstance(request, Span) or request._place.has_fault:
            return
        has_begun = bool(self.streams.status_of(request))
        if request.is_recording() or request._place in self.streams.held:
            request._place.end_early(side, has_begun)
        elif not (_has_failed(request) or request._place.has_ended_early):
            request._place.end_early(side, has_begun)
            if sequel := _start_sequel(request, request.name, request.end_time or request.start_time):
                sequel._place.end_early(side, has_begun)
                _record_sequel(sequel, request, request._place.role, time.time_ns(), None)

    def note_unsent(self, request: AnySpan, transport: Any) -> None:
        """A response is whole only once its last byte has left the process."""
        self._unsent[request] = transport

    @guarded
    def _forget_sent(self) -> None:
        for request, transport in self._unsent.copy().items():
            with suppress(Exception):
                if transport.get_write_buffer_size():
                    continue
            self._unsent.pop(request, None)

    def fail_unsent(self) -> None:
        self._forget_sent()
        while self._unsent:
            request, _ = self._unsent.popitem()
            self.fail_late(request, clients.HangUpError("the process ended before its response had left"))

    @guarded
    def fail_late(self, request: AnySpan, error: BaseException) -> None:
        """Fails a request whose span has ended. If it has been recorded, that takes one more span of the same name."""
        if self.release(request, error) or not isinstance(request, Span) or _has_failed(request):
            return
        if sequel := _start_sequel(request, request.name, request.end_time or request.start_time):
            request._place.has_failed = True
            _record_sequel(sequel, request, request._place.role, time.time_ns(), error)

    @guarded
    def begin_body(self, request: AnySpan) -> Span | None:
        """A held span now waits for `release` however long that takes.

        A request that has been recorded gets one more span instead, whose visit its later work joins until `end_body`.
        """
        if (place := place_of_span(request)) and self._unread.pop(place, None) is not None:
            return None
        if not isinstance(request, Span) or request.is_recording():
            return None
        if sequel := _start_sequel(request, request.name, None):
            request._place.join(sequel._place)
        return sequel

    @guarded
    def end_body(self, request: AnySpan, sequel: Span, error: BaseException | None) -> None:
        """Gives the whole request's time and outcome, by the span from `begin_body`."""
        if isinstance(request, Span):
            role = "span" if _has_failed(request) else request._place.role
            request._place.has_failed |= error is not None
            sequel._start_time = request.start_time
            _record_sequel(sequel, request, role, time.time_ns(), error)

    @guarded
    def _note(self, request: Span, name: str, key: str) -> None:
        """Tells the agent about a request that is still open, by one more span with that attribute."""
        if sequel := _start_sequel(request, name, request.start_time):
            sequel._values[key] = True
            _record_sequel(sequel, request, "span", request.start_time, None)

    @guarded
    def _record_unended(self) -> None:
        self.hub.record_unended()

    @guarded
    def before_exit(self) -> None:
        """Ends the spans that would make an orderly exit a crash, though it cuts no work short."""
        self.fail_unsent()
        ring = self._link.ring if self._link.pid == os.getpid() else None
        if ring and ring.has_open_visits() and not hasattr(sys, "last_value"):
            for span in leaks.leaked_spans():
                span._values["backtrail.unended"] = True
                span._record(span.start_time)

    def on_start(self, span: AnySpan, parent_context: Context | None = None) -> None:
        """With an SDK that the plug-in does not fit, this is what links a forked child."""
        if type(span) is not Span:
            self.link()

    def shutdown(self) -> None:
        self._running = max(self._running - 1, 0)
        if self._running:
            self.force_flush()
        elif self._link.pid == os.getpid():
            self._release_unread(0)
            self._record_unended()
            self._link.stop()

    def force_flush(self, timeout_millis: int = 30000) -> bool:
        self.link().flush()
        return True

    def _propagates_w3c(self) -> bool:
        """Calls made by other propagators alone cannot be counted, so spans then get no visit."""
        textmap = propagate.get_global_textmap()
        if textmap is not self._textmap:
            _drop_repeats(textmap)
            self._sees_calls, self._textmap = "traceparent" in textmap.fields, textmap
            if not self._sees_calls:
                _log.warning("Backtrail cannot prove traces complete unless OTEL_PROPAGATORS includes tracecontext")
        return self._sees_calls


def _drop_repeats(textmap: TextMapPropagator) -> None:
    """Each W3C propagator in a list would count a call, though only the last one's headers leave."""
    if isinstance(textmap, CompositePropagator):
        inner = list(textmap._propagators)
        earlier = [place for place, each in enumerate(inner) if type(each) is TraceContextTextMapPropagator][:-1]
        textmap._propagators = [each for place, each in enumerate(inner) if place not in earlier]


def _under(span: AnySpan) -> Context:
    return set_span_in_context(span, Context())


def _has_failed(request: Span) -> bool:
    return request._place.has_failed or request._has_failed()


def _blame(place: _native.Place, error: BaseException | None, overrides_status: bool = False) -> None:
    if error is not None:
        message = ""
        with suppress(Exception):
            message = repr(error)
        place.fail(type(error).__qualname__, message, overrides_status)


def _start_sequel(request: Span, name: str, start_ns: int | None) -> Span | None:
    """A span that tells the agent more about a request. No exporter gets it."""
    return request._tracer.start_hidden(name, _under(request), start_ns) if request._place.has_visit else None


def _record_sequel(sequel: Span, request: Span, role: str, end_ns: int | None, error: BaseException | None) -> None:
    try:
        # Redaction finds a value in a name by the span's own attributes.
        pairs = request._values.copy().items()
        sequel._values.update((key, value) for key, value in pairs if key != STAMP and not _native.is_status_key(key))
        sequel._place.role = role
        _blame(sequel._place, error)
    finally:
        sequel._record(end_ns)
