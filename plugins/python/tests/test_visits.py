import datetime
import gc
import os
import pickle
import re
import socket
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import INBOUND, SIGNATURE, TRAIL, another_provider, outline, outlines, stamps
from opentelemetry import propagate
from opentelemetry.instrumentation.propagators import get_global_response_propagator
from opentelemetry.propagators.composite import CompositePropagator
from opentelemetry.sdk.trace import sampling
from opentelemetry.trace import NonRecordingSpan, SpanContext, SpanKind, get_current_span, set_span_in_context
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator


def test_span_ids_are_marked_and_differ(sdk):
    spans = [sdk.tracer.start_span("work") for _ in range(2)]
    first, second = (f"{span.get_span_context().span_id:016x}" for span in spans)
    for span in spans:
        span.end()
    assert first[:4] == second[:4] == "b7ac" and first != second


def test_trace_ids_are_marked_and_differ(sdk):
    spans = [sdk.tracer.start_span("work") for _ in range(2)]
    first, second = (f"{span.get_span_context().trace_id:032x}" for span in spans)
    for span in spans:
        span.end()
    assert first[8:16] == second[8:16] == "b7acb7ac" and first != second


def visit_of(stamp):
    return stamp.split()[1]


@pytest.mark.parametrize(("extra", "route"), [({}, "direct"), ({"http.response.header.via": ["proxy"]}, "indirect")])
def test_a_visit_counts_its_spans_calls_and_replies(sdk, exporter, extra, route):
    sent, response = {}, {}
    with sdk.tracer.start_as_current_span("GET\n/", propagate.extract(INBOUND), SpanKind.SERVER, start_time=5):
        sdk.tracer.start_span("SELECT", kind=SpanKind.CLIENT).end()
        url = {"http.url": "http://user@rates/x"}
        with sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT, attributes=url) as client:
            propagate.inject(sent)
            reply = {"http.status_code": 200, "http.response.header.backtrail_trail": ["1CALLEECALLEE.rates:80"]}
            client.set_attributes(reply | extra)
        get_global_response_propagator().inject(response)
    span_id = client.get_span_context().span_id
    trail = rf"bt=1{span_id:016x}[89a-f]..00001\.OWNOWNOWNOWNCALLERCALLER{SIGNATURE},other=1"
    assert re.fullmatch(trail, sent["tracestate"])
    assert response == {"backtrail-trail": "1OWNOWNOWNOWNCALLEECALLEE000000aa"}
    visit = visit_of(stamps(sdk)[0])
    assert [re.sub(r"5/\d+ aa", "5/BOOT aa", stamp) for stamp in stamps(sdk)] == [
        f"1 {visit} note 0\nbegin inner 5/BOOT aa {TRAIL} GET /\n.",
        f"1 {visit} span 0\n.",
        f"1 {visit} note 0\ncall request {span_id:x} 1 rates:80 \n.",
        f"1 {visit} span 0\nreply {route} 1 1CALLEECALLEE\n.",
        f"1 {visit} top 0\nend 5\n.",
    ]
    assert (client.attributes["backtrail.visit"], sdk.to_agent.get_finished_spans()) == ("copy", ())
    assert set(client.attributes) == {"http.url", "http.status_code", "backtrail.visit"}


@pytest.mark.parametrize("tracestate", ["", f"bt={TRAIL}", f"bt={TRAIL}forgedxx"])
def test_an_outsider_is_an_entry_and_gets_no_trail(sdk, tracestate):
    response = {}
    with sdk.tracer.start_as_current_span("GET", propagate.extract(INBOUND | {"tracestate": tracestate})):
        get_global_response_propagator().inject(response)
    assert response == {}
    assert outlines(sdk) == [["note", "begin entry"], ["entry", "end 1"]]


def test_a_child_that_outlives_the_root_keeps_the_visit_open(sdk):
    with sdk.tracer.start_as_current_span("root"):
        child = sdk.tracer.start_span("child")
    child.end()
    assert outlines(sdk) == [["note", "begin entry"], ["entry"], ["span", "end 2"]]


def test_work_after_the_end_is_a_new_visit(sdk):
    root = sdk.tracer.start_span("root")
    root.end()
    sdk.tracer.start_span("late", set_span_in_context(root)).end()
    TraceContextTextMapPropagator().inject({}, set_span_in_context(root))
    late_span, late_call = ["top", "end 1"], ["note", "call request", "end 1"]
    assert outlines(sdk)[2:] == [["note", "begin inner"], late_span, ["note", "begin inner"], late_call]
    assert len({visit_of(stamp) for stamp in stamps(sdk)}) == 3
    first, *late = (stamp for stamp in stamps(sdk) if "\nbegin" in stamp)
    assert [stamp.split()[7] for stamp in late] == [visit_of(first)] * 2


def test_the_beginning_and_a_call_are_written_before_the_application_goes_on(sdk):
    with sdk.tracer.start_as_current_span("send", kind=SpanKind.PRODUCER):
        assert outlines(sdk) == [["note", "begin entry"]]
        propagate.inject({})
        assert outlines(sdk)[1:] == [["note", "call message"]]


@pytest.mark.parametrize(("listens", "replies"), [(False, ["reply indirect"]), (True, [])])
def test_a_refused_call_has_a_reply_and_one_that_times_out_has_none(sdk, listens, replies):
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        if listens:
            server.listen()
        with pytest.raises(OSError), sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT):
            propagate.inject({})
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            direct.open(f"http://127.0.0.1:{server.getsockname()[1]}", timeout=0.1)
    assert outlines(sdk)[-1][1:-1] == replies


def test_only_a_request_that_stays_open_after_its_response_began_is_marked_as_a_stream(sdk, exporter):
    responded = {"http.status_code": 200}
    cases = [(responded, 1), ({}, 1), (responded, time.time_ns() + 10**12)]
    spans = [sdk.tracer.start_span("GET", None, SpanKind.SERVER, status, start_time=start) for status, start in cases]
    for _ in range(2):
        meet_agent(sdk)
    (mark,) = exporter.get_finished_spans()
    assert (mark.parent, mark.kind, mark.attributes["http.response.status_code"]) == (
        spans[0].context,
        SpanKind.INTERNAL,
        200,
    )


WSGI_UNDER_A_SPAN = {"kind": SpanKind.INTERNAL, "attributes": {"http.method": "GET", "http.scheme": "http"}}


@pytest.mark.parametrize("server", [{"kind": SpanKind.SERVER}, WSGI_UNDER_A_SPAN])
@pytest.mark.parametrize("has_ended", [False, True])
def test_a_request_is_an_entry_whatever_span_is_current_unless_that_is_the_same_request(sdk, server, has_ended):
    with sdk.tracer.start_as_current_span("main", end_on_exit=not has_ended) as main:
        if has_ended:
            main.end()
        with sdk.tracer.start_as_current_span("request", **server) as first:
            sdk.tracer.start_span("the framework's own", **server).end()
        sdk.tracer.start_span("the next on its connection", set_span_in_context(first), **server).end()
    spans = zip(sdk.recorded(), outlines(sdk), strict=True)
    roles = [lines[0] for span, lines in spans if span.get("name", "main") != "main"]
    assert roles == ["span", "entry", "entry"]


def test_a_span_under_a_wrapper_of_its_parent_is_no_entry_and_its_context_can_be_pickled(sdk):
    root = sdk.tracer.start_span("root")
    sdk.tracer.start_span("child", set_span_in_context(NonRecordingSpan(root.get_span_context()))).end()
    root.end()
    assert outlines(sdk)[1:] == [["span"], ["entry", "end 2"]]
    assert pickle.loads(pickle.dumps(root.get_span_context())) == root.get_span_context()


def test_a_trail_survives_a_later_propagator_that_replaces_the_parent(sdk):
    context = propagate.extract(INBOUND)
    parent = get_current_span(context).get_span_context()
    as_b3_would = NonRecordingSpan(SpanContext(parent.trace_id, parent.span_id, is_remote=True))
    sdk.tracer.start_span("GET", set_span_in_context(as_b3_would, context), SpanKind.SERVER).end()
    assert outlines(sdk) == [["note", "begin inner"], ["top", "end 1"]]


def test_a_sampler_of_the_applications_decides_only_what_is_exported(sdk):
    provider = another_provider(sdk, sampler=sampling.ParentBased(sampling.ALWAYS_OFF))
    span = provider.get_tracer("test").start_span("GET", propagate.extract(INBOUND), attributes={"a": 1})
    assert (span.is_recording(), span.get_span_context().trace_flags.sampled) == (True, False)
    assert span.attributes == {"a": 1}
    span.end()
    assert sdk.recorded()[-1]["name"] == "GET"


def test_counts_are_exact_across_threads(sdk):
    root = sdk.tracer.start_span("root")

    def work(_):
        with sdk.tracer.start_as_current_span("child", set_span_in_context(root)):
            propagate.inject({})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(300)))
    root.end()
    lines = [line for stamp in stamps(sdk) for line in stamp.split("\n")]
    assert sorted(int(line.split()[3]) for line in lines if line.startswith("call")) == list(range(1, 301))
    assert [line for line in lines if line.startswith("end")] == ["end 601"]


def test_a_forked_child_has_its_own_ring_and_visit(sdk):
    rings = set(sdk.rings.glob("*.ring"))
    with sdk.tracer.start_as_current_span("root"):
        if (child := os.fork()) == 0:
            sdk.tracer.start_span("in the child").end()
            os._exit(0)
        os.waitpid(child, 0)
    assert sorted(outlines(sdk)) == [
        ["entry", "end 1"],
        ["note", "begin entry"],
        ["note", "begin inner"],
        ["top", "end 1"],
    ]
    assert len(set(sdk.rings.glob("*.ring")) - rings) == 1


def test_without_the_w3c_propagator_spans_are_left_to_the_exporter_and_entries_are_marked(sdk):
    stock = propagate.get_global_textmap()
    propagate.set_global_textmap(CompositePropagator([]))
    with sdk.tracer.start_as_current_span("main"):
        sdk.tracer.start_span("query").end()
        sdk.tracer.start_span("request", **WSGI_UNDER_A_SPAN).end()
    propagate.set_global_textmap(stock)
    marks = [span.attributes.get("backtrail.visit") for span in sdk.to_agent.get_finished_spans()]
    assert (marks, sdk.recorded()) == ([None, "entry", "entry"], [])


@pytest.mark.parametrize(
    ("attributes", "replies"),
    [
        ({"rpc.grpc.status_code": 5}, ["reply indirect 1 "]),
        ({"rpc.response.status_code": "DEADLINE_EXCEEDED"}, []),
        ({"db.system": "postgresql"}, ["reply indirect 1 "]),
        # A cache's copy of the trail that answered some other span.
        (
            {"http.status_code": 200, "http.response.header.backtrail_trail": ["1CALLEECALLEE000000aa"]},
            ["reply indirect 1 "],
        ),
    ],
)
def test_an_answer_from_outside_the_fleet_is_a_reply_with_no_trail(sdk, attributes, replies):
    with sdk.tracer.start_as_current_span("call", kind=SpanKind.CLIENT, attributes=attributes):
        propagate.inject({})
    assert stamps(sdk)[-1].split("\n")[1:-2] == replies


@pytest.mark.parametrize("kind", [SpanKind.SERVER, SpanKind.CONSUMER])
@pytest.mark.parametrize(("error", "code"), [(SystemExit, 2), (GeneratorExit, 0)])
def test_a_request_that_is_aborted_has_failed_for_the_agent_alone(sdk, exporter, kind, error, code):
    with pytest.raises(error), sdk.tracer.start_as_current_span("GET", kind=kind):
        raise error
    assert sdk.recorded()[-1]["status"]["code"] == code
    assert exporter.get_finished_spans()[0].status.is_unset


def test_odd_data_raises_nothing_and_costs_only_itself(sdk):
    deep = "leaf"
    for _ in range(60):
        deep = {"inner": deep}
    with sdk.tracer.start_as_current_span("scan", attributes={"deep": deep, "plain": 1}, start_time=-1) as span:
        span.add_event("dated", timestamp=datetime.datetime.now())
        span.add_event("early", timestamp=-5)
        span.add_link(SpanContext(2**130, 1, True), {"a": 1})
    line = sdk.recorded()[-1]
    assert [line["startTimeUnixNano"], *(event["timeUnixNano"] for event in line["events"])] == [0, 0, 0]
    assert (line["attributes"][0]["key"], line["droppedAttributesCount"], line["droppedLinksCount"]) == ("plain", 1, 1)


def test_a_name_that_has_no_text_raises_nothing_and_costs_only_itself(sdk):
    class Nameless:
        def __str__(self):
            raise KeyError

    with sdk.tracer.start_as_current_span("root"):
        sdk.tracer.start_span(Nameless()).end()
    assert outlines(sdk) == [["note", "begin entry"], ["span"], ["entry", "end 2"]]


def test_a_span_that_cannot_be_written_raises_nothing_and_leaves_its_visit_short(sdk):
    with sdk.tracer.start_as_current_span("root"), sdk.tracer.start_as_current_span("child") as child:
        child._status = None
    assert outlines(sdk) == [["note", "begin entry"], ["entry", "end 2"]]


def test_greenlets_that_pass_the_lock_share_one_process(sdk, monkeypatch):
    stock_start, waiting = threading.Thread.start, [lambda: sdk.tracer.start_span("second").end()]

    def start_and_yield(thread):
        """As under gevent, where another request runs on this thread meanwhile."""
        stock_start(thread)
        while waiting:
            waiting.pop()()

    rings = set(sdk.rings.glob("*.ring"))
    if (child := os.fork()) == 0:
        monkeypatch.setattr(threading.Thread, "start", start_and_yield)
        sdk.tracer.start_span("first").end()
        os._exit(0)
    os.waitpid(child, 0)
    assert len(set(sdk.rings.glob("*.ring")) - rings) == 1


@pytest.mark.parametrize("kind", [SpanKind.SERVER, SpanKind.CONSUMER])
def test_a_call_from_a_span_that_takes_work_does_not_name_that_spans_own_address(sdk, kind):
    with sdk.tracer.start_as_current_span("GET", kind=kind, attributes={"server.address": "rates", "server.port": 80}):
        propagate.inject({})
    assert outlines(sdk)[1] == ["note", "call request"] and "rates:80" not in stamps(sdk)[1]


def test_a_span_that_a_collected_generator_ends_reaches_the_applications_exporter(sdk, exporter):
    def ending(span):
        with span:
            yield

    with sdk.tracer.start_as_current_span("request", kind=SpanKind.SERVER):
        cycle = []
        # The collector finalizes a cycle's objects oldest first.
        cycle.append(sdk.tracer.start_span("older"))
        cycle.append(ending(cycle[0]))
        cycle.append(cycle)
        next(cycle[1])
        del cycle
        gc.collect()
    assert [span.name for span in exporter.get_finished_spans()] == ["older", "request"]


def test_a_span_that_the_collector_ends_inside_a_write_deadlocks_no_thread(sdk):
    with sdk.tracer.start_as_current_span("request"):
        collected, other, written = (sdk.tracer.start_span(name) for name in ("collected", "other", "written"))
    ender = threading.Thread(target=other.end, daemon=True)

    class Collecting:
        def __str__(self):
            ender.start()
            ender.join()
            collected.end()
            return "written"

    written.update_name(Collecting())
    beginner = threading.Thread(target=written.end, daemon=True)
    beginner.start()
    beginner.join(20)
    assert not beginner.is_alive()
    assert outlines(sdk)[-3:] == [["span"], ["span"], ["span", "end 4"]]


def meet_agent(sdk):
    """Does what the link's thread does once a second."""
    sdk.processor.link()._introduction_expires = 0
    sdk.processor.force_flush()


def recorded_in(sdk, request):
    return [span for span in sdk.recorded() if int(span["traceId"], 16) == request.context.trace_id]


@pytest.mark.parametrize("is_late", [False, True])
def test_a_span_that_is_dropped_unended_is_recorded_for_the_agent_alone_and_ends_its_visit(sdk, exporter, is_late):
    with sdk.tracer.start_as_current_span("request", kind=SpanKind.SERVER) as request:
        held = [] if is_late else [sdk.tracer.start_span("publish")]
    held = held or [sdk.tracer.start_span("publish", set_span_in_context(request))]
    held[0].set_attribute("topic", "parcels")
    meet_agent(sdk)
    assert "publish" not in [span.get("name") for span in recorded_in(sdk, request)]
    held.clear()
    for _ in range(2):
        meet_agent(sdk)
    (publish,) = (span for span in recorded_in(sdk, request) if span.get("name") == "publish")
    *keys, stamp = publish["attributes"]
    assert [pair["key"] for pair in keys] == ["topic", "backtrail.unended"]
    assert outline(stamp["value"]["stringValue"]) == (["top", "end 1"] if is_late else ["span", "end 2"])
    assert int(publish["parentSpanId"], 16) == request.context.span_id
    assert "publish" not in [span.name for span in exporter.get_finished_spans()]


def test_a_span_that_the_collector_is_about_to_end_is_not_taken_for_dropped(sdk):
    def ending(span):
        try:
            yield
        finally:
            meet_agent(sdk)
            span.end()

    with sdk.tracer.start_as_current_span("request", kind=SpanKind.SERVER) as request:
        cycle = [ending(sdk.tracer.start_span("rows"))]
        cycle.append(cycle)
        next(cycle[0])
        del cycle
        gc.collect()
    assert [(span["name"], len(span["attributes"])) for span in recorded_in(sdk, request)[1:]] == [
        ("rows", 1),
        ("request", 1),
    ]


def test_a_request_that_stays_open_tells_its_new_name_once(sdk):
    with sdk.tracer.start_as_current_span("GET", kind=SpanKind.SERVER, start_time=1) as request:
        for name in ("GET", "GET /poll", "GET /poll"):
            request.update_name(name)
            meet_agent(sdk)
    _, naming, own = recorded_in(sdk, request)
    assert (naming["name"], naming["attributes"][0]["key"]) == ("GET /poll", "backtrail.names_request")
    assert outline(own["attributes"][-1]["value"]["stringValue"]) == ["entry", "end 2"]


def test_a_span_that_is_held_keeps_its_visit_open_until_it_ends(sdk):
    leaked = []
    with sdk.tracer.start_as_current_span("request", kind=SpanKind.SERVER):
        leaked.append(sdk.tracer.start_span("publish"))
    assert outlines(sdk)[-1] == ["entry"]
    leaked[0].end()
    assert outlines(sdk)[-1] == ["span", "end 2"]


def test_the_span_that_fails_a_request_late_has_the_values_that_its_name_may_repeat(sdk):
    request = sdk.tracer.start_span("ada", kind=SpanKind.SERVER, attributes={"user": "ada", "http.status_code": 200})
    request.end()
    sdk.processor.fail_late(request, KeyError())
    assert [pair["key"] for pair in sdk.recorded()[-1]["attributes"]] == ["user", "error.type", "backtrail.visit"]
