"""Spans as OTLP/JSON, written as text because that is several times quicker than the SDK's encoder."""

import base64
import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from json.encoder import encode_basestring_ascii as _string
from typing import Any, TypeVar, cast

from opentelemetry.attributes import BoundedAttributes
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import Event, ReadableSpan
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import Link, SpanContext, SpanKind, StatusCode

from . import links as all_links
from .guard import is_from_signal

ATTRIBUTE = "backtrail.visit"

_KNOWS_IF_REMOTE = 0x100
_IS_REMOTE = 0x200
# The agent refuses a whole span for a value that is nested much deeper, or for being over 16 MiB.
_MAX_DEPTH = 24
_MAX_SPAN_LEN = 15 << 20
_MAX_BARE_TEXT_LEN = 2048

_Item = TypeVar("_Item")


def source(resource: Resource, scope: InstrumentationScope | None) -> str:
    """A `ResourceSpans` with one scope and no spans."""
    scope = scope or InstrumentationScope("")
    return (
        f'{{"resource":{{"attributes":[{_attributes(resource.attributes)[0]}]}},"schemaUrl":{_text(resource.schema_url)},'
        f'"scopeSpans":[{{"scope":{{"name":{_text(scope.name)},"version":{_text(scope.version)},'
        f'"attributes":[{_attributes(scope.attributes)[0]}]}},"schemaUrl":{_text(scope.schema_url)}}}]}}'
    )


def with_spans(source: str, spans: Sequence[str]) -> str:
    return f'{source.removesuffix("}]}")},"spans":[{",".join(spans)}]}}]}}'


def attributes_of(span: ReadableSpan) -> dict[str, Any]:
    """The dictionary itself. The SDK's view of it runs Python code for each key, and its setter applies limits."""
    return cast(dict[str, Any], cast(BoundedAttributes, span._attributes)._dict)


def unstamped(span: ReadableSpan, context: SpanContext, error: BaseException | None = None) -> str:
    """The span, left open at the end of its attributes for `stamped` to close. With an `error`, it has failed of that.

    An attribute, event or link that cannot be written is left out, and counted in the span as dropped.
    """
    parent, own = span.parent, attributes_of(span)
    code, message = span.status.status_code, span.status.description
    if error is not None:
        code, message, own = StatusCode.ERROR, repr(error), {**own, "error.type": type(error).__qualname__}
    attributes, dropped_attributes = _attributes(own)
    own_links, lost_links = all_links.of(span)
    (events, dropped_events), (links, dropped_links) = _each(_event, span.events), _each(_link, own_links)
    name, message = _text(span.name), _text(message)
    if len(attributes) + len(events) + len(links) + len(name) + len(message) > _MAX_SPAN_LEN:
        short = {key: value for key, value in own.items() if len(str(value)) <= _MAX_BARE_TEXT_LEN}
        attributes, dropped_attributes = _attributes(short)
        dropped_attributes += len(own) - len(short)
        events, dropped_events, links, dropped_links = "", len(span.events), "", len(own_links)
        name, message = (_text(json.loads(text)[:_MAX_BARE_TEXT_LEN]) for text in (name, message))
    text = (
        f'{{{_ids(context)},"parentSpanId":"{f"{parent.span_id:016x}" if parent else ""}","name":{name},'
        f'"kind":{span.kind.value + 1 if isinstance(span.kind, SpanKind) else 0},'
        f'"startTimeUnixNano":{nanoseconds(span.start_time)},"endTimeUnixNano":{nanoseconds(span.end_time)},'
        f'"flags":{_flags(parent)},"status":{{"code":{code.value},"message":{message}}},'
    )
    # SDK 1.45 has no type.
    if span_type := getattr(span, "_type", None):
        text += f'"type":{_text(span_type)},'
    if events:
        text += f'"events":[{events}],'
    if links:
        text += f'"links":[{links}],'
    dropped_attributes += span.dropped_attributes
    dropped_events += span.dropped_events
    dropped_links += lost_links
    if dropped_attributes or dropped_events or dropped_links:
        text += (
            f'"droppedAttributesCount":{dropped_attributes},"droppedEventsCount":{dropped_events},'
            f'"droppedLinksCount":{dropped_links},'
        )
    return f'{text}"attributes":[{attributes}{"," if attributes else ""}'


def nanoseconds(time: object) -> int:
    """The SDK takes any object for a time. Zero is OTLP's word for a time that is not known."""
    return int(time) if isinstance(time, int | float) and 0 <= time < 2**64 else 0


def note(trace_id: int) -> str:
    """As `unstamped`, for a span that only carries its stamp."""
    return f'{{"traceId":"{trace_id:032x}","spanId":"ffffffffffffffff","attributes":['


def stamped(unstamped: str, stamp: str) -> str:
    return f'{unstamped}{{"key":"{ATTRIBUTE}","value":{{"stringValue":{_string(stamp)}}}}}]}}'


def _ids(context: SpanContext) -> str:
    ids = f'"traceId":"{context.trace_id:032x}","spanId":"{context.span_id:016x}"'
    return f'{ids},"traceState":{_string(context.trace_state.to_header())}' if context.trace_state else ids


def _flags(other: SpanContext | None) -> int:
    return _KNOWS_IF_REMOTE | (_IS_REMOTE if other and other.is_remote else 0)


def _event(event: Event) -> str:
    return f'{{"timeUnixNano":{nanoseconds(event.timestamp)},"name":{_text(event.name)},{_own_attributes(event)}}}'


def _link(link: Link) -> str:
    if not (0 <= link.context.trace_id < 2**128 and 0 <= link.context.span_id < 2**64):
        raise ValueError("an ID is out of range")
    return f'{{{_ids(link.context)},"flags":{_flags(link.context)},{_own_attributes(link)}}}'


def _own_attributes(item: Event | Link) -> str:
    attributes, dropped = _attributes(item.attributes)
    return f'"attributes":[{attributes}],"droppedAttributesCount":{item.dropped_attributes + dropped}'


def _attributes(attributes: Mapping[str, object] | None) -> tuple[str, int]:
    # Another thread may be adding to them.
    return _each(_pair, [pair for pair in list(attributes.items()) if pair[0] != ATTRIBUTE] if attributes else ())


def _each(write: Callable[[_Item], str], items: Iterable[_Item]) -> tuple[str, int]:
    """The items that can be written, and how many cannot."""
    texts, dropped = [], 0
    for item in items:
        try:
            texts.append(write(item))
        except Exception as error:
            if is_from_signal(error):
                raise
            dropped += 1
    return ",".join(texts), dropped


def _pair(pair: tuple[str, object], depth: int = 0) -> str:
    return f'{{"key":{_string(str(pair[0]))},"value":{_value(pair[1], depth)}}}'


def _text(text: object) -> str:
    return _string(str(text or ""))


def _value(value: object, depth: int) -> str:
    if isinstance(value, str):
        return f'{{"stringValue":{_string(value)}}}'
    if isinstance(value, bool):
        return '{"boolValue":true}' if value else '{"boolValue":false}'
    if isinstance(value, int):
        return f'{{"intValue":"{int(value)}"}}'
    if isinstance(value, float):
        # In quotes, so that it may be infinite or not a number.
        return f'{{"doubleValue":"{repr(float(value)).replace("inf", "Infinity").replace("nan", "NaN")}"}}'
    if isinstance(value, bytes):
        return f'{{"bytesValue":"{base64.b64encode(value).decode()}"}}'
    if depth == _MAX_DEPTH:
        raise ValueError("nested too deeply")
    if isinstance(value, Sequence):
        return f'{{"arrayValue":{{"values":[{",".join(_value(item, depth + 1) for item in value)}]}}}}'
    if isinstance(value, Mapping):
        return f'{{"kvlistValue":{{"values":[{",".join(_pair(pair, depth + 1) for pair in value.items())}]}}}}'
    return "{}"
