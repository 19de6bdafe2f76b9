"""Reduces the JSON or protobuf of a stored trace to what a history keeps of it."""

import hashlib
import io
import json
from collections.abc import Iterator
from datetime import datetime
from typing import Any
from urllib.parse import urlsplit

from checks.events import Body, Gap, Listed, Span

# TracesData.resource_spans, ResourceSpans.scope_spans, ScopeSpans.spans, Span.span_id
_PATH_TO_SPAN_ID = (1, 2, 2, 2)
_CLIENT = 3


def digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=8).hexdigest()


def span_digest(span: dict[str, Any]) -> str:
    return digest(json.dumps(span, sort_keys=True).encode())


def parse(key: str, trace: dict[str, Any]) -> Body:
    spans = [
        _span(_attributes(group["resource"]), span)
        for group in trace["resourceSpans"]
        for scope in group["scopeSpans"]
        for span in scope["spans"]
    ]
    return Body(
        key,
        trace["trace_id"],
        trace["revision"],
        _seconds(trace["stored_at"]),
        trace["complete"],
        trace["verdict"],
        trace["span_count"],
        [Gap(gap["host"], gap["reason"], gap["detail"], gap.get("cause")) for gap in trace["gaps"]],
        [_listed(fired) for fired in trace["triggers"]],
        spans,
        trace["service"],
        _seconds(trace["start"]),
        trace["duration_ns"],
        _seconds(trace["last"]),
        trace["cause"]["service"],
        _seconds(trace["watched_until"]),
        _seconds(trace["as_of"]),
        trace["class"],
    )


def protobuf_span_ids(traces_data: bytes) -> list[str]:
    parts = [traces_data]
    for number in _PATH_TO_SPAN_ID:
        parts = [value for part in parts for field, value in _byte_fields(part) if field == number]
    return [part.hex() for part in parts]


def _byte_fields(message: bytes) -> Iterator[tuple[int, bytes]]:
    rest = io.BytesIO(message)
    while rest.tell() < len(message):
        field, wire_type = divmod(_varint(rest), 8)
        if wire_type == 2:
            yield field, rest.read(_varint(rest))
        elif wire_type == 0:
            _varint(rest)
        else:
            rest.read({1: 8, 5: 4}[wire_type])


def _varint(source: io.BytesIO) -> int:
    more, low = divmod(source.read(1)[0], 128)
    return low + 128 * _varint(source) if more else low


def _span(resource: dict[str, Any], span: dict[str, Any]) -> Span:
    attributes = _attributes(span)
    if span.get("kind") == _CLIENT and (url := attributes.get("url.full") or attributes.get("http.url")):
        attributes["lab.visit"], attributes["lab.span"] = urlsplit(url).path.split("/")[1:]
    return Span(
        span["traceId"],
        resource.get("host.name", ""),
        resource.get("service.name", ""),
        int(attributes.get("lab.visit", -1)),
        int(attributes.get("lab.span", -1)),
        span["spanId"],
        span.get("parentSpanId", ""),
        int(span["startTimeUnixNano"]) / 1e9,
        int(span["endTimeUnixNano"]) / 1e9,
        span_digest(span),
    )


def _attributes(owner: dict[str, Any]) -> dict[str, Any]:
    return {pair["key"]: next(iter(pair["value"].values()), None) for pair in owner.get("attributes", ())}


def _seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def _listed(fired: dict[str, Any]) -> Listed:
    at, silent_host = _seconds(fired["time"]), fired.get("silent_host", "")
    return Listed(fired["host"], fired["class"], at, fired["service"], fired["rule"], silent_host, fired["error"])
