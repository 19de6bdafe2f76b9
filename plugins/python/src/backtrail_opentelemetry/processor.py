"""The span processor, which sorts spans into visits and records them."""

import asyncio
import copy
import logging
import os
import re
import sys
import threading
import time
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass

from opentelemetry import propagate
from opentelemetry.attributes import BoundedAttributes
from opentelemetry.context import Context, create_key, get_value
from opentelemetry.propagators.textmap import TextMapPropagator
from opentelemetry.sdk.trace import ReadableSpan, Span, SpanProcessor
from opentelemetry.trace import Link as SpanLink
from opentelemetry.trace import Span as AnySpan
from opentelemetry.trace import SpanContext, SpanKind, Status, get_current_span

from . import clients, failure, handoffs, links, otlp, outcome, trail
from .guard import guarded, suppress
from .link import Link
from .streams import Streams
from .visit import Begin, Process, Visit

#: The span context that the W3C propagator extracted. A later propagator replaces the parent, and loses its trail.
W3C_PARENT = create_key("backtrail-w3c-parent")
#: The trail that the W3C propagator found, with or without a valid parent.
W3C_TRAIL = create_key("backtrail-w3c-trail")
#: The span of the latest request that this task or thread has taken, also after its end.
LAST_REQUEST: ContextVar[Span | None] = ContextVar("backtrail-last-request", default=None)
#: Gives the span to `Processor.hold`, for an application that begins and ends it before its body is known.
MAY_STREAM: ContextVar[Callable[[], object]] = ContextVar("backtrail-may-stream", default=lambda: None)
CAPTURED_HEADERS = (trail.REPLY_HEADER, *trail.PROXY_HEADERS)
CAPTURE_SETTING = "OTEL_INSTRUMENTATION_HTTP_CAPTURE_HEADERS_CLIENT_RESPONSE"

# The stamp that tells the agent to ignore the SDK's export of a span.
_COPY = "copy"
# The stamp of a span that takes a request but has no visit.
_LOOSE_ENTRY = "entry"
_PLACE = "_backtrail_place"
_CAPTURED_ATTRIBUTES = tuple(f"http.response.header.{name.replace('-', '_')}" for name in CAPTURED_HEADERS)
# A server may drop a body, neither reading nor closing it.
_UNREAD_BODY_WAIT_S = 1.0
_NO_TRAIL = trail.Down("", "")
_URL = re.compile(r"(https?)://(?:[^/?#@]*@)?([^/?#]*?)(?::(\d+))?(?:[/?#]|$)")
_ADDRESS = re.compile(r"[!-~]{1,255}")

_log = logging.getLogger("backtrail")


@dataclass(slots=True)
class _Request:
    """A request that this process is taking. It is open until its server span ends."""

    span_id: int
    parent_id: int
    is_open: bool = True


@dataclass(slots=True)
class Place:
    """A span's part in its visit. Without a visit, the span is left to the SDK's exporter."""

    visit: Visit | None
    role: str
    #: The request that the span or its nearest such ancestor takes.
    request: _Request | None
    #: The exception that was being handled when the span began, until its end.
    older_error: BaseException | None
    #: The number and address of its last call, which is the one that a response answers.
    call: tuple[int, str] | None = None
    #: That response's trail, where no instrumentation captures it.
    reply: str = ""
    #: What ended a request whose span has no status.
    interruption: BaseException | None = None
    #: The agent has been told of a failure that the span does not show.
    has_failed: bool = False
    #: Its span is to be held when it ends.
    may_stream: bool = False
    #: The error status with which its span will end is only the way in which a client was refused.
    is_excused: bool = False

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A span context that is pickled or copied deeply has no place."""
        return type(None), ()


def place_of(context: SpanContext | None) -> Place | None:
    """A place is kept on the span's context, which a span shares with the wrappers that stand in for it."""
    return getattr(context, _PLACE, None)


def stray_reply_of(span: AnySpan) -> str:
    """The trail that its request's response must have, if that request came with a stray one."""
    place = place_of(span.get_span_context())
    return place.visit.begin.stray_reply if place and place.visit else ""


def set_place(context: SpanContext, place: Place) -> None:
    vars(context)[_PLACE] = place


class Processor(SpanProcessor):
    def __init__(self, address: str, source: str, streams: Streams, on_agent: Callable[[], None]) -> None:
        def is_counting() -> bool:
            on_agent()
            self.catch_up()
            return self._propagates_w3c()

        self._textmap: TextMapPropagator | None = None
        self._sees_calls = False
        self.streams = streams
        #: The keys of `streams.held` whose body has not begun, and since when.
        self._unread: dict[int, float] = {}
        # A user who captures response headers may want the proxies' ones too.
        self._ours_alone = _CAPTURED_ATTRIBUTES[: 1 if os.environ.get(CAPTURE_SETTING) else None]
        self._sources: dict[tuple[int, int], tuple[str, object, object]] = {}
        self._link_settings = address, source, is_counting
        self._forking = threading.RLock()
        self._process = Process(Link(*self._link_settings))
        self._process.link.start()

    def process(self) -> Process:
        """A forked child links itself on first use, since it may close its descriptors before that."""
        if self._process.pid != os.getpid():
            with self._forking:
                if self._process.pid != os.getpid():
                    self._process.link.disown()
                    self._process = Process(Link(*self._link_settings, parent=self._process.link))
                    # Only this lets another greenlet run, and every greenlet passes a lock that predates gevent.
                    self._process.link.start()
        return self._process

    def after_fork(self) -> None:
        self._forking = threading.RLock()
        self.streams.requests.clear()
        self.streams.held.clear()
        self._unread.clear()
        self._process.link.disown()

    def catch_up(self) -> None:
        """Records what no hook is called for. The link's thread does so about once a second."""
        self._release_unread(_UNREAD_BODY_WAIT_S)
        self.streams.mark()
        for request, name in self.streams.renamed():
            self._rename(request, name)
        self._record_unended()

    def count_loss(self) -> None:
        """Without a spool, the agent learns of a loss from the visit that it leaves short or open."""
        with suppress(Exception):
            if spool := self.process().link.spool:
                spool.count_loss()

    @guarded
    def on_start(self, span: Span, parent_context: Context | None = None) -> None:
        own, parent = span.get_span_context(), span.parent
        above = place_of(parent)
        request = above.request if above else None
        # A request that finds some other span current, such as the one that started its server, is new all the same.
        if not (request and request.is_open) and _takes_request(span):
            above, request = None, _Request(own.span_id, parent.span_id if parent else 0)
            LAST_REQUEST.set(span)
        consumes = span.kind is SpanKind.CONSUMER
        if above is None:
            # Nobody waits for a message, so no caller's failure would stand for this one's.
            consumes = request is None and outcome.takes_message(span)
            down = _trail_of(parent, parent_context)
            # An outsider can send a trail too. One with no signature is recorded: its sender may only lack the key.
            is_signed = trail.is_signed(down, self.process().link.key, own.trace_id)
            if not is_signed and trail.is_foreign(down, self.process().link.key, own.trace_id):
                down = _NO_TRAIL
            entry, parent_id = consumes or not is_signed, parent.span_id if parent else 0
            source = self._source_of(span)
            begin = Begin(own.trace_id, source, entry, parent_id, down, is_signed, span.name, span.start_time)
            if not is_signed and isinstance(found := get_value(W3C_TRAIL, parent_context), trail.Down):
                begin = begin._replace(stray_reply=trail.stray_reply(found, own.trace_id))
            visit = self._open(begin) if self._propagates_w3c() else None
            role = "entry" if entry else "top"
            if entry and request:
                self.streams.watch(span)
        else:
            visit = above.visit and self._enter(above.visit, span, span.start_time)
            role = "entry" if consumes else "span" if visit is above.visit else "top"
            if visit and parent and not consumes:
                visit.process.unended.add(span, parent.span_id, (visit, role))
        set_place(own, Place(visit, role, request, sys.exc_info()[1]))
        if parent is None and request is None:
            for starter in handoffs.take(parent_context):
                self._link_with_starter(span, starter)

    def _link_with_starter(self, root: Span, starter: SpanContext) -> None:
        """Adds a span to the starter's trace, and links it with the root of a new trace both ways."""
        place, now_ns = place_of(starter), root.start_time
        if not (place and place.visit and (visit := self._enter(place.visit, None, now_ns))):
            return
        own = SpanContext(starter.trace_id, next(visit.process.visit_ids), is_remote=False)
        links.add(root, SpanLink(own))
        span = ReadableSpan(
            "related work",
            own,
            starter,
            root.resource,
            BoundedAttributes(attributes={"backtrail.handoff": True}),
            links=[SpanLink(root.get_span_context())],
            start_time=now_ns,
            end_time=now_ns,
        )
        self._record(visit, "span" if visit is place.visit else "top", span, own, None)

    @guarded
    def _on_ending(self, span: Span) -> None:
        # A stamp must not be cut or push out an attribute, as it could through `set_attribute`.
        attributes = otlp.attributes_of(span)
        header, proxied = None, False
        if span.kind is SpanKind.CLIENT:
            header, *proxies = (attributes.get(key) for key in _CAPTURED_ATTRIBUTES)
            proxied = any(proxies)
            for key in self._ours_alone:
                attributes.pop(key, None)
        own = span.get_span_context()
        if (place := place_of(own)) is None:
            return
        if place.visit:
            place.visit.process.unended.discard(span)
        error, place.older_error = outcome.ending_error(place.older_error), None
        is_request = place.request is not None and place.request.span_id == own.span_id
        if place.request and is_request:
            place.request.is_open = False
            if MAY_STREAM.get()() is span:
                self.hold(span)
        if place.visit and place.visit.process is not self.process():
            place.visit, place.call = self._enter(place.visit, span, span.start_time), None
        if place.visit is None:
            if place.role == "entry":
                attributes[otlp.ATTRIBUTE] = _LOOSE_ENTRY
            return
        if (
            is_request
            and isinstance(error, asyncio.CancelledError)
            and (clients.has_left() or outcome.is_abandoned(span))
        ):
            error = None
            if place.role == "entry" and not (self.streams.status_of(span) or failure.has_failed(span)):
                place.role = "cancelled"
        if place.role != "cancelled" and place.interruption is None:
            place.interruption = outcome.interruption(span, error, is_request)
        if place.call and outcome.is_answered(span, error):
            number, dialled = place.call
            text = str(header[0]) if isinstance(header, tuple) and header else place.reply
            place.visit.reply(own.span_id, number, text, "" if proxied else dialled)
        attributes[otlp.ATTRIBUTE] = _COPY

    @guarded
    def on_end(self, span: ReadableSpan) -> None:
        if span.context and (place := place_of(span.context)) and place.visit:
            error, place.interruption, own = place.interruption, None, span.context
            if place.is_excused:
                # The exporters have the same object.
                span = copy.copy(span)
                span._status = Status()
            place.has_failed = error is not None and span.status.is_unset
            if place.may_stream and not (place.has_failed or failure.has_failed(span)):
                self.streams.held[id(own)] = span
                self._unread[id(own)] = time.monotonic()
            else:
                self._record(place.visit, place.role, span, own, error if span.status.is_unset else None)

    @guarded
    def hold(self, request: AnySpan) -> None:
        """A body will outlast this span. When it ends, its record waits for `release`, unless it has failed."""
        own = request.get_span_context()
        if (place := place_of(own)) and place.request and place.request.span_id == own.span_id:
            place.may_stream = True

    @guarded
    def release(self, request: AnySpan, error: BaseException | None = None) -> bool:
        """Records a request's span if it is held. It lasts until now if its body has begun or `error` has failed it.

        The agent takes a duration from every entry span, and may fire for each. So one span must stand for it all.
        """
        key = id(request.get_span_context())
        is_unread = self._unread.pop(key, None) is not None
        return self._release(key, None if is_unread and error is None else time.time_ns(), error)

    @guarded
    def _release_unread(self, wait_s: float) -> None:
        for key, since in self._unread.copy().items():
            if time.monotonic() - since >= wait_s and self._unread.pop(key, None) is not None:
                self._release(key, None, None)

    def _release(self, key: int, end_ns: int | None, error: BaseException | None) -> bool:
        span = self.streams.held.pop(key, None)
        place = place_of(span.context) if span else None
        if not (span and span.context and place and place.visit and place.visit.process is self.process()):
            return False
        if end_ns:
            # The exporters have the same object.
            span = copy.copy(span)
            span._end_time = end_ns
        place.has_failed = error is not None
        self._record(place.visit, place.role, span, span.context, error)
        return True

    @guarded
    def fail(self, request: AnySpan, error: BaseException) -> None:
        """Fails a request for the agent alone, whether or not its span has ended."""
        if not request.is_recording():
            self.fail_late(request, error)
        elif (place := place_of(request.get_span_context())) and place.visit:
            place.interruption = error

    @guarded
    def fail_late(self, request: AnySpan, error: BaseException) -> None:
        """Fails a request whose span has ended. If it has been recorded, that takes one more span of the same name."""
        if self.release(request, error):
            return
        place = place_of(request.get_span_context())
        if not (isinstance(request, Span) and place and place.visit) or place.has_failed or failure.has_failed(request):
            return
        place.has_failed = True
        start_ns = request.end_time or request.start_time
        if visit := self._enter(place.visit, request, start_ns):
            self._record_child(visit, request, place.role, request.name, (start_ns, time.time_ns()), {}, error)

    @guarded
    def begin_body(self, request: AnySpan) -> Visit | None:
        """A held span now waits for `release` however long that takes.

        A request that has been recorded gets a visit instead, which its later work joins until `end_body`.
        """
        if self._unread.pop(id(request.get_span_context()), None) is not None:
            self.streams.sending.add(request)
            return None
        place = place_of(request.get_span_context())
        if not (isinstance(request, Span) and place and place.visit) or request.is_recording():
            return None
        if visit := self._enter(place.visit, request, time.time_ns()):
            place.visit = visit
        return visit

    @guarded
    def end_body(self, request: AnySpan, visit: Visit, error: BaseException | None) -> None:
        """Gives the whole request's time and outcome, by one more span of the same name. No exporter gets that span."""
        place = place_of(request.get_span_context())
        if isinstance(request, Span) and place and visit.process is self.process():
            role = "span" if place.has_failed or failure.has_failed(request) else place.role
            place.has_failed |= error is not None
            self._record_child(visit, request, role, request.name, (request.start_time, time.time_ns()), {}, error)

    @guarded
    def _rename(self, request: Span, name: str) -> None:
        """Tells the agent the name of a request that is still open, by one more span."""
        times = request.start_time, request.start_time
        place = place_of(request.get_span_context())
        if place and place.visit and (visit := self._enter(place.visit, request, request.start_time)):
            self._record_child(visit, request, "span", name, times, {"backtrail.names_request": True}, None)

    def _record_child(
        self,
        visit: Visit,
        request: Span,
        role: str,
        name: str,
        times_ns: tuple[int | None, int | None],
        marks: dict[str, bool],
        error: BaseException | None,
    ) -> None:
        """Leaves `visit`, which must have been entered."""
        parent, pairs = request.get_span_context(), otlp.attributes_of(request).copy().items()
        own = SpanContext(parent.trace_id, next(visit.process.visit_ids), is_remote=False)
        # Redaction finds a value in a name by the span's own attributes.
        left_out = (otlp.ATTRIBUTE, *failure.STATUS_KEYS)
        attributes = {key: value for key, value in pairs if key not in left_out}
        span = ReadableSpan(
            name,
            own,
            parent,
            request.resource,
            BoundedAttributes(attributes=attributes | marks),
            start_time=times_ns[0],
            end_time=times_ns[1],
            instrumentation_scope=request.instrumentation_scope,
        )
        self._record(visit, role, span, own, error)

    @guarded
    def _record_unended(self) -> None:
        for (visit, role), span in self._process.unended.take_freed():
            if span.context:
                self._record(visit, role, span, span.context, None)

    def _record(
        self, visit: Visit, role: str, span: ReadableSpan, context: SpanContext, error: BaseException | None
    ) -> None:
        try:
            source, text = self._source_of(span), otlp.unstamped(span, context, error)
            has_failed = role == "entry" and (error is not None or failure.has_failed(span))
        except Exception:
            # The visit counts the span and lacks it, which is a gap. It must still end.
            visit.end_span("note", visit.begin.source, otlp.note(context.trace_id), has_failed=False)
            raise
        visit.end_span(role, source, text, has_failed)

    def shutdown(self) -> None:
        if self._process.pid == os.getpid():
            self._release_unread(0)
            self._record_unended()
            self._process.link.stop()

    def force_flush(self, timeout_millis: int = 30000) -> bool:
        self.process().link.flush()
        return True

    @guarded
    def call(self, context: Context | None) -> str | None:
        """Records a call from the current span, and returns its `tracestate`."""
        current = get_current_span(context)
        own = current.get_span_context()
        if (place := place_of(own)) is None or place.visit is None:
            return None
        span = current if isinstance(current, Span) else None
        kind, dialled = (span.kind, _dialled(span)) if span else (None, "")
        if (visit := self._enter(place.visit, span, None)) is None:
            return None
        number = visit.call(own.span_id, kind is SpanKind.PRODUCER, dialled)
        if kind is SpanKind.CLIENT and visit is place.visit:
            place.call = number, dialled
        link = visit.process.link
        rest = visit.begin.down.passed + trail.signature(link.key, own.trace_id)
        return trail.tracestate(own.span_id, number, link.crumb, rest, own.trace_state.to_header())

    def _enter(self, visit: Visit, span: Span | None, start_ns: int | None) -> Visit | None:
        """Enters `visit`. Work that begins after its end, or in a forked child, is a visit with that one as parent."""
        if visit.process is self.process() and visit.enter():
            return visit
        was = visit.begin
        down, operation = trail.Down("", was.down.passed), span.name if span else was.operation
        return self._open(Begin(was.trace_id, was.source, False, visit.id, down, False, operation, start_ns))

    def _open(self, begin: Begin) -> Visit | None:
        process = self.process()
        outlet = process.link.outlet()
        return Visit(process, outlet, begin) if outlet else None

    def _source_of(self, span: ReadableSpan) -> str:
        # By identity, since hashing these encodes them. Each entry keeps its two objects alive.
        resource, scope = span.resource, span.instrumentation_scope
        key = id(resource), id(scope)
        if key not in self._sources:
            self._sources[key] = otlp.source(resource, scope), resource, scope
        return self._sources[key][0]

    def _propagates_w3c(self) -> bool:
        """Calls made by other propagators alone cannot be counted, so spans then get no visit."""
        textmap = propagate.get_global_textmap()
        if textmap is not self._textmap:
            self._sees_calls, self._textmap = "traceparent" in textmap.fields, textmap
            if not self._sees_calls:
                _log.warning("Backtrail cannot prove traces complete unless OTEL_PROPAGATORS includes tracecontext")
        return self._sees_calls


def _takes_request(span: Span) -> bool:
    """The WSGI and ASGI instrumentations make an internal span instead of a server span if any span is current."""
    if span.kind is not SpanKind.INTERNAL:
        return span.kind is SpanKind.SERVER
    keys = otlp.attributes_of(span)
    return ("http.request.method" in keys and "url.scheme" in keys) or ("http.method" in keys and "http.scheme" in keys)


def _trail_of(parent: SpanContext | None, context: Context | None) -> trail.Down:
    if parent is None or not parent.is_remote:
        return _NO_TRAIL
    w3c = get_value(W3C_PARENT, context)
    state = (w3c if isinstance(w3c, SpanContext) and w3c.trace_id == parent.trace_id else parent).trace_state
    return trail.parse_down(state.get(trail.TRACESTATE_KEY) or "") or _NO_TRAIL


def _dialled(span: Span) -> str:
    # The address on such a span is where its own work came in.
    if span.kind is SpanKind.CONSUMER or _takes_request(span):
        return ""
    attributes = otlp.attributes_of(span)
    url = _URL.match(str(attributes.get("url.full") or attributes.get("http.url") or ""))
    if url:
        address = f"{url[2]}:{url[3] or (443 if url[1] == 'https' else 80)}"
    else:
        host = attributes.get("server.address") or attributes.get("net.peer.name")
        port = attributes.get("server.port") or attributes.get("net.peer.port")
        address = f"{host}:{port}" if host and port else str(host or "")
    return address if _ADDRESS.fullmatch(address) else ""
