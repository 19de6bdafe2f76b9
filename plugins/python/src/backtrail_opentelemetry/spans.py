"""The span that the application gets: native for what is usual, and the SDK's own for everything else."""

import functools
import inspect
import threading
from collections.abc import Callable, Mapping, Sequence
from types import SimpleNamespace
from typing import Any

from opentelemetry.attributes import BoundedAttributes
from opentelemetry.sdk import trace as sdk
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.util import BoundedList
from opentelemetry.trace import Link, SpanContext, Status, StatusCode
from opentelemetry.trace import Span as AnySpan

from . import _native, decisions
from ._native import Place
from .details import Details
from .guard import suppress

#: The attribute by which the agent knows the SDK's export of a span.
STAMP = "backtrail.visit"
_UNSET = Status()
_UNSET_CODE, _OK, _ERROR = StatusCode.UNSET, StatusCode.OK, StatusCode.ERROR
#: What a span processor may replace, besides the attributes, in the copy that its `on_end` gets.
_REPLACEABLE = (
    "_name",
    "_kind",
    "_start_time",
    "_end_time",
    "_status",
    "_events",
    "_links",
    "_resource",
    "_instrumentation_scope",
)
#: More than a ring's table can name.
_MOST_ORIGINS = 1024
_origins: dict[object, _native.OwnOrigin] = {}


def place_of(context: SpanContext | None) -> Place | None:
    return getattr(context, "_backtrail_place", None) or None


def place_of_span(span: object) -> Place | None:
    if isinstance(span, _native.Span):
        return span._place
    return place_of(span.get_span_context()) if isinstance(span, AnySpan) else None


def stray_reply_of(span: AnySpan) -> str | None:
    """The trail that its request's response must have, if that request came with a stray one."""
    place = place_of_span(span)
    return place.stray_reply if place else None


def _of_tracer(name: str) -> Any:
    """A field that is the tracer's until the application sets it."""
    return _Default(lambda span: getattr(span._tracer.stock, name))


def _of_origin(name: str, tracers_name: str) -> Any:
    """As `_of_tracer`, for a field that is recorded."""

    def put(span: "Span", value: object) -> None:
        vars(span)[name] = value
        # The SDK takes any object here.
        with suppress(Exception):
            key = span._resource, span._instrumentation_scope
            if (origin := _origins.get(key)) is None and len(_origins) < _MOST_ORIGINS:
                origin = _origins[key] = _native.OwnOrigin(span)
            if origin:
                span._set_origin(origin)

    return property(lambda span: vars(span).get(name, getattr(span._tracer.stock, tracers_name)), put)


class _Default:
    def __init__(self, find: "Callable[[Span], object]") -> None:
        self._find = find

    def __get__(self, span: "Span | None", kind: type) -> object:
        return self if span is None else self._find(span)


def _detail(name: str, make: "Callable[[Span], object] | None" = None) -> Any:
    """A field that is kept in the span's `Details`. With `make`, it is made on first use."""

    def get(span: "Span") -> object:
        value = getattr(span._details or Details, name)
        return vars(span._with_details()).setdefault(name, make(span)) if make and value is None else value

    return property(get, lambda span, value: setattr(span._with_details(), name, value))


def _bound_attributes(span: "Span") -> BoundedAttributes:
    limits = span._limits
    bounded = BoundedAttributes(limits.max_span_attributes, None, False, limits.max_span_attribute_length)
    bounded._dict = span._values
    return bounded


def _bound_events(span: "Span") -> "BoundedList[sdk.Event]":
    events = (sdk.Event(name, BoundedAttributes(None, own), time) for name, time, own, _ in span._plain_events)
    return BoundedList.from_seq(span._limits.max_events, list(events))


class Span(_native.Span, sdk._Span):
    """The SDK's methods work on it because it has each of the SDK's private fields, made when first needed."""

    __init__ = object.__init__

    _record_exception = _set_status_on_exception = True
    _trace_config = None
    _ending_thread: int | None = None
    _sampler = _of_tracer("sampler")
    _resource = _of_origin("_resource", "resource")
    _span_processor = _of_tracer("span_processor")
    _limits = _of_tracer("_span_limits")
    _instrumentation_info = _of_tracer("instrumentation_info")
    _instrumentation_scope = _of_origin("_instrumentation_scope", "_instrumentation_scope")
    _context: Any = _Default(_native.Span.get_span_context)
    _parent: Any = _Default(lambda span: span._given_parent)
    _lock: Any = _Default(lambda span: span._with_details().lock)
    _type_value = _detail("span_type")
    _record_end_metrics = _detail("on_end")
    _bounded_attributes = _detail("attributes", _bound_attributes)
    _events = _detail("events", _bound_events)
    _links = _detail("links", lambda span: BoundedList(span._limits.max_links))

    @property
    def _attributes(self) -> Any:
        return self._bounded_attributes

    @_attributes.setter
    def _attributes(self, attributes: Any) -> None:
        """A span processor may put other attributes in the place of a span's."""
        values = getattr(attributes, "_dict", attributes)
        self._bounded_attributes, self._values = attributes, values if isinstance(values, dict) else dict(values or {})

    @property
    def _status(self) -> Status:
        if (details := self._details) and "status" in vars(details):
            return details.status
        first = self._first_status
        return Status(_ERROR if first[0] else _OK, first[1]) if first else _UNSET

    @_status.setter
    def _status(self, status: Status) -> None:
        self._with_details().status = status

    @property
    def _stock(self) -> Any:
        return super(_native.Span, self)

    def __copy__(self) -> "Span":
        return self

    def _with_details(self) -> Details:
        return self._details or self._keep_details(Details())

    def set_status(self, status: Status | StatusCode, description: str | None = None) -> None:
        code: object = status
        if type(status) is Status and description is None:
            code, message = status._status_code, status._description
        else:
            message = description
        if code is _UNSET_CODE and not message:
            return
        is_usual = (code is _OK and message is None) or (code is _ERROR and (message is None or type(message) is str))
        if not (is_usual and self._set_first_status(code is _ERROR, message)):
            super().set_status(status, description)

    def _add_link(self, link: Link) -> None:
        links = self._links
        oldest, dropped = links[0] if links else link, links.dropped
        super()._add_link(link)
        if links.dropped > dropped:
            self._with_details().keep_surplus([oldest])

    def _note_exception(self, error: Exception, records_it: bool, sets_status: bool) -> None:
        if records_it and self.is_recording():
            self.record_exception(error)
        if sets_status and self.is_recording():
            self.set_status(Status(StatusCode.ERROR, f"{type(error).__name__}: {error}"))

    def _export(self) -> None:
        """Gives a span that has just ended to the application's span processors."""
        self._ending_thread = threading.get_ident()
        try:
            if self._record_end_metrics:
                self._record_end_metrics()
            self._span_processor._on_ending(self)
        finally:
            self._ending_thread = None
        # A stamp must not be cut or push out an attribute, as it could through `set_attribute`.
        if self._place.has_visit or self._place.role == "entry":
            self._values[STAMP] = self._tracer.hub.processor.copy_stamp() if self._place.has_visit else "entry"
        before = vars(readable := self._readable_span()).copy()
        self._span_processor.on_end(readable)
        # Some processors rename or scrub a span at this point.
        self._attributes = readable._attributes
        for name in _REPLACEABLE:
            if (value := getattr(readable, name)) is not before[name]:
                setattr(self, name, value)

    _decide = staticmethod(decisions.decide)

    @staticmethod
    def _contain(
        tracer: sdk.Tracer,
        values: dict[str, Any] | None,
        attributes: Mapping[str, Any] | None,
        links: Sequence[Link] | None,
        span_type: str | None,
        on_end: Callable[[], None] | None,
    ) -> tuple[Mapping[str, Any], Details]:
        """Leaves a new span's unusual arguments to the SDK. `values` are its attributes, if those are usual."""
        details, limits = Details(), tracer._span_limits
        details.span_type, details.on_end = span_type and getattr(sdk, "_checked_span_type", str)(span_type), on_end
        if links := list(links or ()):
            stand_in: Any = SimpleNamespace(_limits=limits)
            details.links = bounded = sdk.Span._new_links(stand_in, links)
            # The SDK keeps the last ones.
            kept = set(map(id, bounded))
            surplus = [it for it in links if id(it) not in kept and it and it.context and it.context.is_valid]
            details.keep_surplus(surplus[: bounded.dropped])
        if values is not None:
            return values, details
        cleaned = BoundedAttributes(limits.max_span_attributes, attributes, False, limits.max_span_attribute_length)
        details.attributes = cleaned
        return cleaned._dict, details

    @staticmethod
    def _decorate(activation: _native.Activation, function: Callable[..., Any]) -> Callable[..., Any]:
        def call(*args: Any, **kwargs: Any) -> Any:
            with activation.again():
                return function(*args, **kwargs)

        async def call_async(*args: Any, **kwargs: Any) -> Any:
            with activation.again():
                return await function(*args, **kwargs)

        return functools.wraps(function)(call_async if inspect.iscoroutinefunction(function) else call)


def check_fit() -> None:
    """Raises if this version of the SDK gives each span a field of its own that `Span` lacks."""
    for name, value in vars(sdk._Span("", SpanContext(1, 1, False), resource=Resource.get_empty())).items():
        if not hasattr(Span, name):
            if not isinstance(value, int | str | None):
                raise AttributeError(f"a span has the unknown field {name}")
            setattr(Span, name, value)
