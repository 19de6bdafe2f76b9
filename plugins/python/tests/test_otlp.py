"""The plug-in's records against the SDK's own encoder."""

from conftest import another_provider
from opentelemetry.exporter.otlp.proto.common.trace_encoder import encode_spans
from opentelemetry.proto.trace.v1.trace_pb2 import TracesData
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import SpanLimits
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


def test_a_span_with_every_field_equals_the_sdks_export(sdk):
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
    provider = another_provider(
        sdk, resource=Resource({"r": 1}, "resource-url"), span_limits=SpanLimits(max_attributes=7)
    )
    tracer = provider.get_tracer("scope", "1.0", "scope-url", {"s": "t"})
    parent = SpanContext(1, 2, True, TraceFlags(1), TraceState([("k", "v")]))
    link = Link(SpanContext(3, 4, True), {"a": "b"})
    span = tracer.start_span("na\nme", set_span_in_context(NonRecordingSpan(parent)), SpanKind.CONSUMER, values, [link])
    span.add_event("event", values)
    span.set_status(StatusCode.ERROR, "why")
    span.end()
    assert len(sdk.recorded()) == 2
    ours = TracesData.FromString(sdk.requests[-1]).resource_spans[0]
    assert ours.scope_spans[0].spans[0].attributes.pop().key == "backtrail.visit"
    assert ours == encode_spans([span]).resource_spans[0]
