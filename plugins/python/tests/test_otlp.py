"""The plug-in's JSON against the SDK's own encoder."""

import base64
import json
import re

from google.protobuf.json_format import Parse
from opentelemetry.exporter.otlp.proto.common.trace_encoder import encode_spans
from opentelemetry.proto.trace.v1.trace_pb2 import ResourceSpans
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import SpanLimits, TracerProvider
from opentelemetry.trace import (
    Link,
    NonRecordingSpan,
    SpanContext,
    SpanKind,
    StatusCode,
    TraceFlags,
    TraceState,
    set_span_in_context,
)

from backtrail_opentelemetry import otlp


def test_a_span_with_every_field_equals_the_sdks_export():
    values = {
        "dropped": 0,
        'q"\n': "é\n\\",
        "i": -(2**63),
        "b": True,
        "f": 0.1,
        "inf": -float("inf"),
        "l": [1, 2],
        "y": b"\xff",
    }
    provider = TracerProvider(resource=Resource({"r": 1}, "resource-url"), span_limits=SpanLimits(max_attributes=7))
    tracer = provider.get_tracer("scope", "1.0", "scope-url", {"s": "t"})
    parent = SpanContext(1, 2, True, TraceFlags(1), TraceState([("k", "v")]))
    link = Link(SpanContext(3, 4, True), {"a": "b"})
    span = tracer.start_span("na\nme", set_span_in_context(NonRecordingSpan(parent)), SpanKind.CONSUMER, values, [link])
    span.add_event("event", values)
    span.set_status(StatusCode.ERROR, "why")
    span.end()
    line = otlp.stamped(otlp.unstamped(span, span.context), "stamp")
    text = otlp.with_spans(otlp.source(span.resource, span.instrumentation_scope), [line])
    assert "\n" not in text
    # OTLP/JSON has IDs in hex, where protobuf's JSON has base64.
    text = re.sub(r'(?<=Id":)"(\w+)"', lambda id: json.dumps(base64.b64encode(bytes.fromhex(id[1])).decode()), text)
    ours = Parse(text, ResourceSpans())
    assert ours.scope_spans[0].spans[0].attributes.pop().key == otlp.ATTRIBUTE
    assert ours == encode_spans([span]).resource_spans[0]
