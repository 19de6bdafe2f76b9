"""Spans as OTLP/JSON, written as text because that is several times quicker than the SDK's encoder."""

import base64
from collections.abc import Mapping, Sequence
from json.encoder import encode_basestring_ascii as _string
from typing import Any, cast

from opentelemetry.attributes import BoundedAttributes
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import Event, ReadableSpan
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import Link, SpanContext

ATTRIBUTE = "backtrail.visit"

_KNOWS_IF_REMOTE = 0x100
_IS_REMOTE = 0x200


def source(resource: Resource, scope: InstrumentationScope | None) -> str:
    """A `ResourceSpans` with one scope and no spans."""
    scope = scope or InstrumentationScope("")
    return (
        f'{{"resource":{{"attributes":[{_attributes(resource.attributes)}]}},"schemaUrl":{_text(resource.schema_url)},'
        f'"scopeSpans":[{{"scope":{{"name":{_text(scope.name)},"version":{_text(scope.version)},'
        f'"attributes":[{_attributes(scope.attributes)}]}},"schemaUrl":{_text(scope.schema_url)}}}]}}'
    )


def with_spans(source: str, spans: Sequence[str]) -> str:
    return f'{source.removesuffix("}]}")},"spans":[{",".join(spans)}]}}]}}'


def attributes_of(span: ReadableSpan) -> dict[str, Any]:
    """The dictionary itself. The SDK's view of it runs Python code for each key, and its setter applies limits."""
    return cast(dict[str, Any], cast(BoundedAttributes, span._attributes)._dict)


def unstamped(span: ReadableSpan, context: SpanContext) -> str:
    """The span, left open at the end of its attributes for `stamped` to close."""
    parent, status = span.parent, span.status
    text = (
        f'{{{_ids(context)},"parentSpanId":"{f"{parent.span_id:016x}" if parent else ""}","name":{_text(span.name)},'
        f'"kind":{span.kind.value + 1},"startTimeUnixNano":{int(span.start_time or 0)},'
        f'"endTimeUnixNano":{int(span.end_time or 0)},"flags":{_flags(parent)},'
        f'"status":{{"code":{status.status_code.value},"message":{_text(status.description)}}},'
    )
    if events := span.events:
        text += f'"events":[{",".join(map(_event, events))}],'
    if links := span.links:
        text += f'"links":[{",".join(map(_link, links))}],'
    if span.dropped_attributes or span.dropped_events or span.dropped_links:
        text += (
            f'"droppedAttributesCount":{span.dropped_attributes},"droppedEventsCount":{span.dropped_events},'
            f'"droppedLinksCount":{span.dropped_links},'
        )
    attributes = _attributes(attributes_of(span))
    return f'{text}"attributes":[{attributes}{"," if attributes else ""}'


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
    return f'{{"timeUnixNano":{int(event.timestamp)},"name":{_text(event.name)},{_own_attributes(event)}}}'


def _link(link: Link) -> str:
    return f'{{{_ids(link.context)},"flags":{_flags(link.context)},{_own_attributes(link)}}}'


def _own_attributes(item: Event | Link) -> str:
    return f'"attributes":[{_attributes(item.attributes)}],"droppedAttributesCount":{item.dropped_attributes}'


def _attributes(attributes: Mapping[str, object] | None) -> str:
    pairs = attributes.items() if attributes else ()
    return ",".join(
        [f'{{"key":{_string(str(key))},"value":{_value(value)}}}' for key, value in pairs if key != ATTRIBUTE]
    )


def _text(text: object) -> str:
    return _string(str(text or ""))


def _value(value: object) -> str:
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
    if isinstance(value, Sequence):
        return f'{{"arrayValue":{{"values":[{",".join(map(_value, value))}]}}}}'
    if isinstance(value, Mapping):
        return f'{{"kvlistValue":{{"values":[{_attributes(value)}]}}}}'
    return "{}"
