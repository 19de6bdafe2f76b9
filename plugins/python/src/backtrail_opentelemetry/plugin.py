"""The hooks into the SDK: a span processor, the W3C propagator's `inject`, and a response propagator."""

import logging
import os
import re
import time
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, cast

from opentelemetry import propagate
from opentelemetry.attributes import BoundedAttributes
from opentelemetry.context import Context
from opentelemetry.instrumentation import propagators as responses
from opentelemetry.propagators.textmap import Setter, TextMapPropagator, default_setter
from opentelemetry.sdk.trace import Span, SpanProcessor, TracerProvider
from opentelemetry.trace import SpanKind, get_current_span
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from . import link, trail
from .visit import ATTRIBUTE, Process, Visit, begin_line

_PLACE = "_backtrail_place"
_CAPTURED_HEADERS = (trail.REPLY_HEADER, *trail.PROXY_HEADERS)
_CAPTURED_ATTRIBUTES = tuple(f"http.response.header.{name.replace('-', '_')}" for name in _CAPTURED_HEADERS)
_CAPTURE_SETTING = "OTEL_INSTRUMENTATION_HTTP_CAPTURE_HEADERS_CLIENT_RESPONSE"
_STOCK_DELAY_MS = 5000
# The time that the exporter needs to encode and send a batch, once its delay is over.
_EXPORT_MARGIN_MS = 500
_URL = re.compile(r"(https?)://(?:[^/?#@]*@)?([^/?#]*?)(?::(\d+))?(?:[/?#]|$)")
_ADDRESS = re.compile(r"[!-~]{1,255}")

_log = logging.getLogger("backtrail")


@dataclass(slots=True)
class _Place:
    """A span's part in its visit."""

    visit: Visit
    role: str
    #: The number and address of its last call, which is the one that a response answers.
    call: tuple[int, str] | None = None


def _place_of(span: object) -> _Place | None:
    return getattr(span, _PLACE, None)


class Processor(SpanProcessor):
    """Sorts spans into visits, and stamps each as it ends."""

    def __init__(self, address: str, service: str, export_delay_ms: int) -> None:
        self._settings = address, service, export_delay_ms
        self._textmap: TextMapPropagator | None = None
        self._sees_calls = False
        # A user who captures response headers may want the proxies' ones too.
        self._ours_alone = _CAPTURED_ATTRIBUTES[: 1 if os.environ.get(_CAPTURE_SETTING) else None]
        self.restart()

    def restart(self) -> None:
        """Forgets the visits so far: in a forked child, they are the parent's."""
        address, service, export_delay_ms = self._settings
        self.process = Process(export_delay_ms)
        self.link = link.Link(self.process, address, service)

    def on_start(self, span: Span, parent_context: Context | None = None) -> None:
        above = _place_of(get_current_span(parent_context))
        consumes = span.kind is SpanKind.CONSUMER
        if above is not None:
            visit = self._enter(above.visit, span.parent.span_id if span.parent else 0, span.name, span.start_time)
            role = "entry" if consumes else "span" if visit is above.visit else "top"
            setattr(span, _PLACE, _Place(visit, role))
        elif self._propagates_w3c():
            parent = span.parent
            value = parent.trace_state.get(trail.TRACESTATE_KEY) if parent and parent.is_remote else None
            down = trail.parse_down(value) if value else None
            text, passed = down or ("", "")
            entry = consumes or down is None
            begin = begin_line(entry, span.start_time or 0, parent.span_id if parent else 0, text, span.name)
            visit = Visit(self.process, span.get_span_context().trace_id, begin, parent is not None, passed)
            visit.has_trail = down is not None
            setattr(span, _PLACE, _Place(visit, "entry" if entry else "top"))

    def _on_ending(self, span: Span) -> None:
        # The span is closed to `set_attribute` by now, and a stamp must not be cut or push out an attribute.
        attributes = cast(BoundedAttributes, span._attributes)._dict
        header, proxied = None, False
        if span.kind is SpanKind.CLIENT:
            header, *proxies = (attributes.get(key) for key in _CAPTURED_ATTRIBUTES)
            proxied = any(proxies)
            for key in self._ours_alone:
                attributes.pop(key, None)
        place = _place_of(span)
        if place is None or place.visit.process is not self.process:
            return
        if place.call and ("http.response.status_code" in attributes or "http.status_code" in attributes):
            number, dialled = place.call
            text = str(header[0]) if isinstance(header, tuple) and header else ""
            place.visit.reply(number, text, "" if proxied else dialled)
        attributes[ATTRIBUTE] = place.visit.end_span(place.role)

    def shutdown(self) -> None:
        self.link.stop()

    def force_flush(self, timeout_millis: int = 30000) -> bool:
        self.link.flush()
        return True

    def call(self, context: Context | None) -> str | None:
        """Records a call from the current span, and returns its `tracestate`."""
        span = get_current_span(context)
        place = _place_of(span)
        if place is None or not isinstance(span, Span):
            return None
        own = span.get_span_context()
        dialled = _dialled(span.attributes or {})
        visit = self._enter(place.visit, own.span_id, span.name, None)
        number = visit.call(own.span_id, span.kind is SpanKind.PRODUCER, dialled)
        visit.leave()
        if span.kind is SpanKind.CLIENT:
            place.call = number, dialled
        return trail.tracestate(own.span_id, number, self.process.crumb, visit.passed, own.trace_state.to_header())

    def _enter(self, visit: Visit, parent_id: int, operation: str, start_ns: int | None) -> Visit:
        """Enters `visit`. Work that begins after its end becomes a visit of its own."""
        if visit.process is self.process and visit.enter():
            return visit
        begin = begin_line(False, start_ns or time.time_ns(), parent_id, "", operation)
        return Visit(self.process, visit.trace_id, begin, True, visit.passed)

    def _propagates_w3c(self) -> bool:
        """Calls made by other propagators alone cannot be counted, so spans then stay unstamped."""
        textmap = propagate.get_global_textmap()
        if textmap is not self._textmap:
            self._sees_calls, self._textmap = "traceparent" in textmap.fields, textmap
            if not self._sees_calls:
                _log.warning("Backtrail cannot prove traces complete unless OTEL_PROPAGATORS includes tracecontext")
        return self._sees_calls


def _dialled(attributes: Mapping[str, object]) -> str:
    url = _URL.match(str(attributes.get("url.full") or attributes.get("http.url") or ""))
    if url:
        address = f"{url[2]}:{url[3] or (443 if url[1] == 'https' else 80)}"
    else:
        host = attributes.get("server.address") or attributes.get("net.peer.name")
        port = attributes.get("server.port") or attributes.get("net.peer.port")
        address = f"{host}:{port}" if host and port else str(host or "")
    return address if _ADDRESS.fullmatch(address) else ""


class _WithoutTracestate(Setter[Any]):
    def __init__(self, setter: Setter[Any]) -> None:
        self._setter = setter

    def set(self, carrier: Any, key: str, value: str) -> None:
        if key != "tracestate":
            self._setter.set(carrier, key, value)


class _ReplyPropagator(responses.ResponsePropagator):
    def __init__(self, inner: responses.ResponsePropagator | None) -> None:
        self._inner = inner

    def inject(self, carrier: Any, context: Context | None = None, setter: Any = responses.default_setter) -> None:
        if self._inner is not None:
            self._inner.inject(carrier, context, setter)
        place = _place_of(get_current_span(context))
        # Only a caller that sent a trail gets one, so that none leaves the fleet. It names no address, since
        # WSGI and ASGI instrumentation knows only the Host header, which proxies pass on.
        if place is not None and place.visit.has_trail:
            setter.set(carrier, trail.REPLY_HEADER, trail.reply(place.visit.process.crumb, place.visit.served))


def _count_calls(processor: Processor) -> None:
    """Patches the class, because applications also inject through instances of their own."""
    stock_inject = TraceContextTextMapPropagator.inject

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
            stock_inject(self, carrier, context, _WithoutTracestate(setter))
            setter.set(carrier, "tracestate", tracestate)

    TraceContextTextMapPropagator.inject = inject  # type: ignore[method-assign]


def install(provider: TracerProvider) -> Processor:
    """Adds trails and counts to `provider`'s spans. Call it once, before libraries are instrumented."""
    setting = os.environ.get("OTEL_BSP_SCHEDULE_DELAY", "").strip()
    delay_ms = max(int(setting) if setting.isdecimal() else _STOCK_DELAY_MS, link.INTERVAL_MS)
    service = str(provider.resource.attributes.get("service.name", "unknown_service"))
    processor = Processor(link.agent_address(), service, delay_ms + _EXPORT_MARGIN_MS)
    provider.add_span_processor(processor)
    processor.link.start()

    def in_forked_child() -> None:
        processor.restart()
        processor.link.start()

    os.register_at_fork(after_in_child=in_forked_child)
    _count_calls(processor)
    previous = responses.get_global_response_propagator()  # type: ignore[no-untyped-call]
    responses.set_global_response_propagator(_ReplyPropagator(previous))  # type: ignore[no-untyped-call]
    # The HTTP client instrumentations then put these headers on the span, from where they are taken off again.
    os.environ[_CAPTURE_SETTING] = ",".join(filter(None, [os.environ.get(_CAPTURE_SETTING), *_CAPTURED_HEADERS]))
    return processor
