"""The native span against the SDK's own."""

import asyncio
import copy
import enum
import gc
import itertools
import json
import subprocess
import sys

import pytest
from conftest import another_provider, outlines
from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.common.trace_encoder import encode_spans
from opentelemetry.proto.trace.v1.trace_pb2 import TracesData
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan, Span, SpanLimits, SpanProcessor, TracerProvider
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import Link, SpanContext, Status, StatusCode

VALUES = {
    "text": "Göteborg",
    "code": enum.IntEnum("Code", "OK").OK,
    "list": ["a", "long one"],
    "mixed": (1, 2.5, None),
    "map": {"inner": {"deep": [True]}},
    "bytes": b"\xff",
    "none": None,
    "object": range(2),
    "": "no key",
}
USUAL = {"text": "Göteborg", "yes": True, "number": 2.5, "list": [1, 2]}


def use_everything(tracer, values):
    span = tracer.start_span("first", attributes=values, links=[Link(SpanContext(1, 2, True), values)], start_time=5)
    for key, value in values.items():
        span.set_attribute(f"{key} again", value)
    span.set_attributes({"text": "replaced"})
    for time in (6, 7, 8):
        span.add_event("event", values, time)
    span.add_link(SpanContext(3, 4, False), values)
    span.update_name("second")
    for status in (Status(StatusCode.ERROR, "why"), Status()):
        span.set_status(status)
    span.end(4)
    span.set_attribute("late", 1)
    span.add_event("late")
    span.update_name("late")
    span.end()
    return span


@pytest.mark.parametrize("values", [USUAL, VALUES])
@pytest.mark.parametrize("limits", [{}, {"max_attributes": 3, "max_events": 2}, {"max_attribute_length": 4}])
def test_a_span_keeps_and_records_what_the_sdks_would(sdk, values, limits):
    providers = (
        make(span_limits=SpanLimits(**limits)) for make in (TracerProvider, lambda **how: another_provider(sdk, **how))
    )
    stock, ours = (use_everything(provider.get_tracer("test"), values) for provider in providers)
    assert isinstance(ours, Span) and isinstance(ours, ReadableSpan) and len(sdk.recorded()) == 2
    requests = encode_spans([stock]), encode_spans([ours]), TracesData.FromString(sdk.requests[-1])
    expected, kept, recorded = spans = [request.resource_spans[0].scope_spans[0].spans[0] for request in requests]
    recorded.attributes.pop()
    for span in spans:
        span.trace_id = span.span_id = b""
        span.attributes.sort(key=lambda pair: pair.key)
    assert kept == expected and recorded == expected


STATUSES = [
    (StatusCode.OK,),
    (StatusCode.OK, "why"),
    (StatusCode.ERROR,),
    (Status(StatusCode.ERROR, "why"),),
    (Status(),),
    (1,),
]


@pytest.mark.parametrize("statuses", list(itertools.product(STATUSES, repeat=2)))
def test_a_span_takes_the_status_that_the_sdks_would(sdk, statuses):
    stock, ours = (tracer.start_span("job") for tracer in (TracerProvider().get_tracer("test"), sdk.tracer))
    for span, status in itertools.product((stock, ours), statuses):
        span.set_status(*status)
    ours.add_link(SpanContext(1, 2, True))
    ours.end()
    recorded, expected = sdk.recorded()[-1]["status"], (stock.status.status_code.value, stock.status.description)
    assert (
        (ours.status.status_code.value, ours.status.description)
        == (recorded["code"], recorded.get("message"))
        == expected
    )


def test_a_span_of_15_mib_is_whole_and_a_larger_one_counts_what_it_drops(sdk):
    tracer = another_provider(sdk).get_tracer("test")
    tracer.start_span("large", attributes={"fits": "x" * (15 << 20), "more": "x" * (2 << 20), "small": 1}).end()
    (span,) = (span for span in sdk.recorded() if "name" in span)
    assert ([pair["key"] for pair in span["attributes"][:-1]], span["droppedAttributesCount"]) == (["fits", "small"], 1)


def test_values_are_taken_as_they_are_set(sdk):
    attributes = {"rows": (rows := [1]), "huge": 2**70, "broken": "a\ud800"}
    with sdk.tracer.start_as_current_span("query", attributes=attributes) as span:
        rows.append(2)
        attributes.clear()
    assert json.loads(copy.copy(span).to_json())["attributes"]["rows"] == [1]
    _, huge, broken, _ = (pair["value"] for pair in sdk.recorded()[-1]["attributes"])
    assert huge == {"doubleValue": 2.0**70} and broken["stringValue"].startswith("a\ufffd")


def test_a_decorated_function_has_a_span_for_each_call(sdk):
    @sdk.tracer.start_as_current_span("plain")
    def plain():
        return trace.get_current_span().name

    @sdk.tracer.start_as_current_span("asynchronous", record_exception=False)
    async def asynchronous():
        await asyncio.sleep(0)
        raise KeyError(trace.get_current_span().name)

    assert [plain(), plain()] == ["plain"] * 2
    with pytest.raises(KeyError, match="asynchronous"):
        asyncio.run(asynchronous())
    spans = [span for span in sdk.recorded() if "name" in span]
    assert [(span["status"]["code"], "events" in span) for span in spans] == [(0, False), (0, False), (2, False)]


def test_a_block_that_is_entered_and_dropped_ends_its_span(sdk):
    sdk.tracer.start_as_current_span("dropped").__enter__()
    assert (outlines(sdk)[-1], trace.get_current_span()) == (["entry", "end 1"], trace.INVALID_SPAN)


def test_what_the_applications_processor_changes_is_recorded(sdk, exporter):
    class Changing(SpanProcessor):
        def on_start(self, span, parent_context=None):
            span.set_attribute("tenant", "north")

        def on_end(self, span):
            span._name = "renamed"
            span._attributes = {key: value for key, value in span.attributes.items() if key != "password"}

    sdk.provider.add_span_processor(Changing())
    sdk.tracer.start_span("log in", attributes={"password": "secret"}).end()
    span = sdk.recorded()[-1]
    assert (span["name"], [pair["key"] for pair in span["attributes"]]) == ("renamed", ["tenant", "backtrail.visit"])


@pytest.mark.parametrize("hook", ["on_start", "on_end"])
def test_a_processor_may_change_a_spans_resource_scope_kind_times_and_links(sdk, exporter, hook):
    def change(_, span, parent_context=None):
        span._resource = span.resource.merge(Resource({"service.name": span.name, "key": b"\xff"}))
        span._instrumentation_scope = InstrumentationScope("tenants", "2")
        span._kind, span._start_time, span._links = trace.SpanKind.PRODUCER, 5, ()
        span._status = Status(StatusCode.OK)
        if span.end_time:
            span._end_time = 6

    sdk.provider.add_span_processor(type("Changing", (SpanProcessor,), {hook: change})())
    for name in ["north", "south"] * 200:
        sdk.tracer.start_span(name, links=[Link(SpanContext(1, 2, True), {"password": "secret"})]).end()
    assert sdk.recorded()
    recorded = TracesData.FromString(sdk.requests[-1]).resource_spans[0]
    expected = encode_spans(exporter.get_finished_spans()[-1:]).resource_spans[0]
    for each in (recorded, expected):
        each.scope_spans[0].spans[0].attributes.pop()
    assert recorded == expected


def test_the_applications_own_trace_ids_are_kept_and_its_span_ids_are_marked(sdk):
    class Counting(RandomIdGenerator):
        generate_trace_id = generate_span_id = iter(range(1, 9)).__next__

    another_provider(sdk, id_generator=Counting()).get_tracer("test").start_span("root").end()
    assert (int(sdk.recorded()[-1]["traceId"], 16), sdk.recorded()[-1]["spanId"]) == (1, "b7ac000000000002")


DAEMON_THREADS = """
import threading, time
from opentelemetry.sdk.trace import SpanProcessor, TracerProvider
import backtrail_opentelemetry

class Endless(SpanProcessor):
    def on_end(self, span):
        inside.set()
        while True:
            time.sleep(0)

inside, provider = threading.Event(), TracerProvider()
provider.add_span_processor(Endless())
backtrail_opentelemetry.install(provider)
threading.Thread(target=provider.get_tracer("test").start_span("job").end, daemon=True).start()
inside.wait()
"""


def test_a_process_exits_cleanly_while_a_daemon_thread_is_inside_the_native_module(sdk):
    subprocess.run([sys.executable, "-c", DAEMON_THREADS], check=True, timeout=120)


def test_a_usual_request_runs_none_of_the_sdks_or_the_plug_ins_python(sdk):
    """Its low cost rests on that, and unlike a time it does not depend on the machine."""

    def serve():
        with sdk.tracer.start_as_current_span("GET /", kind=trace.SpanKind.SERVER):
            for name in ("SELECT", "render"):
                sdk.tracer.start_span(name, attributes={"rows": 1}).end()

    serve()
    modules = set()
    # The collector may end an earlier test's span.
    gc.disable()
    try:
        sys.setprofile(lambda frame, *_: modules.add(frame.f_globals.get("__name__", "")))
        serve()
    finally:
        sys.setprofile(None)
        gc.enable()
    assert outlines(sdk)[-1] == ["entry", "end 3"] and __name__ in modules
    # The only function there is a context variable's default.
    modules.discard("backtrail_opentelemetry.api")
    assert [name for name in modules if name.startswith(("backtrail", "opentelemetry.sdk"))] == []
