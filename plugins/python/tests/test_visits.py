import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from opentelemetry import propagate
from opentelemetry.instrumentation.propagators import get_global_response_propagator
from opentelemetry.propagators.composite import CompositePropagator
from opentelemetry.trace import SpanKind, set_span_in_context
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

TRAIL = "100000000000000aa1.CALLERCALLER"
INBOUND = {"traceparent": f"00-{'ab' * 16}-00000000000000aa-00", "tracestate": f"other=1,bt={TRAIL}"}


def stamps(sdk):
    return [span.attributes["backtrail.visit"] for span in sdk.exporter.get_finished_spans()]


def outline(stamp):
    """The role, then the first two words of each record."""
    head, *lines, last = stamp.split("\n")
    assert last == "."
    return [head.split()[2], *(" ".join(line.split()[:2]) for line in lines)]


def visit_of(stamp):
    return stamp.split()[1]


@pytest.mark.parametrize(("extra", "route"), [({}, "direct"), ({"http.response.header.via": ["proxy"]}, "indirect")])
def test_a_visit_counts_its_spans_calls_and_replies(sdk, extra, route):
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
    assert sent["tracestate"] == f"bt=1{span_id:016x}1.OWNOWNOWNOWNCALLERCALLER,other=1"
    assert response == {"backtrail-trail": "1OWNOWNOWNOWNCALLEECALLEE"}
    visit = visit_of(stamps(sdk)[0])
    assert stamps(sdk) == [
        f"1 {visit} span 5500\nbegin inner 5 aa {TRAIL} GET /\n.",
        f"1 {visit} span 5500\ncall request {span_id:x} 1 rates:80 \nreply {route} 1 1CALLEECALLEE\n.",
        f"1 {visit} top 5500\nend 5\n.",
    ]
    assert set(client.attributes) == {"http.url", "http.status_code", "backtrail.visit"}


def test_an_outsider_is_an_entry_and_gets_no_trail(sdk):
    response = {}
    with sdk.tracer.start_as_current_span("GET", propagate.extract({"traceparent": INBOUND["traceparent"]})):
        get_global_response_propagator().inject(response)
    assert response == {}
    assert [outline(stamp) for stamp in stamps(sdk)] == [["entry", "begin entry", "end 1"]]


def test_a_child_that_outlives_the_root_keeps_the_visit_open(sdk):
    with sdk.tracer.start_as_current_span("root"):
        child = sdk.tracer.start_span("child")
    child.end()
    assert [outline(stamp) for stamp in stamps(sdk)] == [["entry", "begin entry"], ["span", "end 2"]]


def test_work_after_the_end_is_a_new_visit_that_notes_announce(sdk):
    root = sdk.tracer.start_span("root")
    root.end()
    sdk.tracer.start_span("late", set_span_in_context(root)).end()
    TraceContextTextMapPropagator().inject({}, set_span_in_context(root))
    sdk.link.flush()
    first, late = stamps(sdk)
    assert outline(late) == ["top", "begin inner", "end 1"]
    assert [outline(note) for note in sdk.agent.notes] == [
        ["note", "begin inner"],
        ["note", "begin inner", "call request", "end 1"],
    ]
    assert visit_of(first) != visit_of(late) == visit_of(sdk.agent.notes[0]) != visit_of(sdk.agent.notes[1])


def test_a_running_visit_is_announced_even_if_the_agent_was_away(sdk):
    with sdk.tracer.start_as_current_span("send", kind=SpanKind.PRODUCER):
        propagate.inject({})
        sdk.agent.up = False
        sdk.link.flush()
        sdk.agent.up = True
        sdk.link.flush()
        assert [outline(note) for note in sdk.agent.notes] == [["note", "begin entry", "call message"]]
    assert outline(stamps(sdk)[0]) == ["entry", "begin entry", "end 2"]


def test_counts_are_exact_across_threads(sdk):
    root = sdk.tracer.start_span("root")

    def work(_):
        with sdk.tracer.start_as_current_span("child", set_span_in_context(root)):
            propagate.inject({})
        sdk.link.flush()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(300)))
    root.end()
    lines = [line for stamp in stamps(sdk) + sdk.agent.notes for line in stamp.split("\n")]
    assert sorted(int(line.split()[3]) for line in lines if line.startswith("call")) == list(range(1, 301))
    assert [line for line in lines if line.startswith("end")] == ["end 601"]


def test_a_forked_child_does_not_continue_its_parents_visit(sdk):
    with sdk.tracer.start_as_current_span("root"):
        if (child := os.fork()) == 0:
            sdk.tracer.start_span("in the child").end()
            os._exit(outline(stamps(sdk)[0]) != ["top", "begin inner", "end 1"])
        assert os.waitpid(child, 0)[1] == 0


def test_without_the_w3c_propagator_nothing_is_claimed(sdk):
    stock = propagate.get_global_textmap()
    propagate.set_global_textmap(CompositePropagator([]))
    sdk.tracer.start_span("root").end()
    propagate.set_global_textmap(stock)
    assert dict(sdk.exporter.get_finished_spans()[0].attributes) == {}
