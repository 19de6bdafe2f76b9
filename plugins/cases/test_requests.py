"""What every language must do."""

import socket
from contextlib import closing

import grpc
import pytest
from clients import Curl, Leave, Listen, Outcome, target
from conftest import NO_WAIT, each
from fleet import ROOT, Fleet, Request, get, wait_for
from services import COMMANDS, Service


def assert_complete(trace, **counts):
    assert trace.is_complete, trace
    assert trace.counts == counts, trace
    ids = {span["spanId"] for span in trace.spans}
    assert [span["parentSpanId"] for span in trace.spans if span["parentSpanId"] not in ids] == ["00000000000000aa"]
    assert "backtrail.visit" not in str(trace.spans) and "backtrail-trail" not in str(trace.spans)


@pytest.mark.xdist_group("java")
def test_one_request_through_all_five_languages_is_complete(fleet, running):
    chain = [running(language) for language in ("rust", "python", "node", "java", "go")]
    for _ in range(len(chain)):
        request = get("/call/".join(map(str, chain)) + "/fail")
        trace = fleet.first(request)
        assert_complete(trace, **{service.name: 1 if service is chain[-1] else 2 for service in chain})
        assert (trace.triggers, trace.cause) == ({("failed", chain[0].name)}, chain[-1].name)
        assert "backtrail-trail" not in request.headers
        chain = chain[1:] + chain[:1]


def test_a_handled_500_fires_at_the_entry_though_the_caller_did_not_sample(fleet, service):
    request = get(f"{service}/fail", flags="00")
    trace = fleet.first(request)
    assert_complete(trace, **{service.name: 1})
    assert (request.status, trace.triggers) == (500, {("failed", service.name)})
    assert trace.stored["cause"]["error"] == "HTTP 500"


def test_a_panic_fires(fleet, service):
    trace = fleet.first(get(f"{service}/panic"))
    assert_complete(trace, **{service.name: 1})
    assert trace.triggers == {("failed", service.name)}


def test_an_inner_service_is_in_the_trace_and_does_not_fire(fleet, service, peer):
    trace = fleet.first(get(f"{peer}/call/{service}/call/{peer}/call/{service}/fail"))
    assert_complete(trace, peer=4, **{service.name: 3})
    assert (trace.triggers, trace.cause) == ({("failed", "peer")}, service.name)


def test_each_retry_is_in_the_trace(fleet, service, peer):
    assert_complete(fleet.first(get(f"{service}/retry/{peer}/fail")), peer=2, **{service.name: 3})


def test_a_call_to_an_outside_api_leaves_no_gap_and_keeps_other_vendors_state(fleet, service, outside):
    request = get(f"{service}/call/{outside}/api", flags="00", tracestate="rojo=1,bt=junk")
    assert_complete(fleet.first(request), **{service.name: 2})
    parent, state = request.body.split()
    assert parent.startswith(f"00-{request.trace_id}-b7ac") and parent.endswith("-01")
    assert state.startswith(f"bt=1{parent[36:52]}") and state.split(",")[1:] == ["rojo=1"]


def test_a_refused_connection_leaves_no_gap(fleet, service):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        request = get(f"{service}/call/127.0.0.1:{deaf.getsockname()[1]}/ok")
    assert_complete(fleet.first(request), **{service.name: 2})


def test_another_traces_trail_is_answered_without_hosts(service, peer, outside):
    parent, state = get(f"{peer}/call/{outside}/api").body.split()
    stray = get(f"{service}/ok", tracestate=state)
    assert stray.headers["backtrail-trail"] == f"1AAAAAAAAAAAA{parent[44:52]}.{stray.trace_id}"


def assert_inject_is_harmless(fleet, address):
    request = get(address, tracestate="rojo=1")
    assert (request.headers["traceparent"][3:35], request.headers["tracestate"]) == (request.trace_id, "rojo=1")
    fleet.flag(request)
    assert fleet.first(request).is_complete


# The Rust SDK has no propagator, and no hook sees the responses of the Java service with its own SDK.
@pytest.mark.parametrize("language", each("go", "go_otelhttp", "java", "node", "python"))
def test_an_inject_into_a_response_gives_no_trail_away_and_leaves_no_gap(fleet, running, language):
    assert_inject_is_harmless(fleet, f"{running(language)}/inject")


@pytest.mark.xdist_group("java")
@pytest.mark.parametrize("make", ["netty", "undertow", "jetty", "armeria", "grizzly"])
def test_neither_does_one_in_another_java_server(fleet, running, make):
    assert_inject_is_harmless(fleet, target(running("java"), f"{make}:inject"))


@pytest.mark.xdist_group("java")
def test_a_java_handler_that_copies_headers_passes_no_trail_on(running, peer, outside):
    relay = f"{running('java')}/relay/{peer}"
    assert "backtrail-trail" not in get(relay).headers
    parent, state = get(f"{peer}/call/{outside}/api").body.split()
    stray = get(relay, tracestate=state)
    assert stray.headers.get_all("backtrail-trail") == [f"1AAAAAAAAAAAA{parent[44:52]}.{stray.trace_id}"]


@pytest.mark.xdist_group("java")
def test_the_jdks_server_passes_no_copied_trail_on_and_fails_a_short_body(fleet, running, peer):
    relay = get(f"{running('java')}/jdk-relay/{peer}").body
    assert "backtrail-trail" not in get(relay).headers
    with closing((short := Request(f"{relay}/short")).connection):
        assert fleet.first(short).triggers == {("failed", "java")}


@pytest.mark.xdist_group("java")
def test_reading_the_headers_of_the_jdks_request_is_no_call(fleet, running, peer):
    assert_complete(fleet.first(get(f"{running('java')}/logged/call/{peer}/fail")), java=2, peer=1)


@pytest.mark.xdist_group("java")
@pytest.mark.parametrize("afterwards", ["poll", "close", "finally", "die", "each"])
def test_a_kafka_handler_that_throws_out_of_its_loop_has_failed(fleet, running, peer, afterwards):
    request = get(f"{peer}/publish")
    get(f"{running('java')}/kafka/{afterwards}/{request.body}")
    trace = fleet.first(request)
    assert trace.triggers == {("failed", "java")}
    assert_complete(trace, peer=2, java=1)
    assert ("LoopLeft" if afterwards == "each" else "NumberFormatException") in str(trace.spans)


@pytest.mark.parametrize("way", ["break", "return"])
@pytest.mark.xdist_group("java")
def test_a_kafka_loop_that_is_left_by_a_break_has_not_failed(fleet, running, peer, way):
    request = get(f"{peer}/publish")
    get(f"{running('java')}/kafka/{way}/{request.body}")
    fleet.flag(request)
    trace = fleet.latest(request, lambda trace: trace.is_complete)
    assert_complete(trace, peer=2, java=1)
    assert "error.type" not in str(trace.spans)


def test_a_consumers_failure_brings_its_producer(fleet, service, peer):
    for producer, consumer in [(service, peer), (peer, service)]:
        request = get(f"{producer}/publish")
        get(f"{consumer}/consume/{request.body}")
        trace = fleet.first(request)
        assert_complete(trace, **{producer.name: 2, consumer.name: 1})
        assert trace.triggers == {("failed", consumer.name)}


def test_work_that_begins_after_its_request_is_in_a_later_revision(fleet, service, peer):
    request = get(f"{service}/late/{peer}/ok")
    # In Rust the task keeps its visit open, which is the next case.
    if service.name != "rust":
        fleet.first(request)
    get(f"{service}/release")
    trace = fleet.latest(request, lambda trace: "work" in trace.names and trace.is_complete)
    assert_complete(trace, peer=1, **{service.name: 3})


def test_a_trace_is_not_complete_while_it_lacks_something(fleet, service, peer, outside):
    """These share a case because each waits for the coordinator's deadline."""
    outlived = get(f"{service}/outlive/{peer}/ok")
    cut = get(f"{service}/call/{outside}/restart/{peer}")
    unconsumed = get(f"{service}/publish")
    fleet.flag(unconsumed)
    assert fleet.first(outlived).gaps == {"running"}
    assert fleet.first(cut).gaps == {"unanswered"}
    assert not fleet.first(unconsumed).is_complete
    get(f"{service}/release")
    assert_complete(fleet.latest(outlived, lambda trace: trace.is_complete), peer=1, **{service.name: 3})


def test_kill_9_fires_a_crash_and_leaves_a_gap(fleet, service, peer):
    before = len(service.printed("hanging"))
    entry, inner = Request(f"{service}/hang"), Request(f"{peer}/call/{service}/hang")
    wait_for(lambda: len(service.printed("hanging")) == before + 2)
    service.close()
    assert fleet.first(entry.finish()).triggers == {("crash", service.name)}
    for trace in fleet.first(entry), fleet.first(inner.finish()):
        assert (trace.is_complete, trace.gaps, trace.cause) == (False, {"crashed"}, service.name), trace


def test_grpc_calls_and_their_retries_are_complete(fleet, rpc, running):
    other = running("go_otelhttp")
    for caller, callee in [(rpc, other), (other, rpc)]:
        answered = get(f"{caller}/grpc/{callee.grpc}/ok")
        fleet.flag(answered)
        assert_complete(fleet.first(answered), **{caller.name: 2, callee.name: 1})
        retried = fleet.first(get(f"{caller}/grpc/{callee.grpc}/fail"))
        assert (retried.is_complete, retried.counts[callee.name]) == (True, 2), retried
        assert (retried.triggers, retried.cause) == ({("failed", caller.name)}, callee.name)


def test_a_grpc_call_to_an_outside_api_leaves_no_gap(fleet, rpc):
    with closing(Service(fleet, 0, "outside", COMMANDS["go"], TRACING="none")) as untraced:
        for plan in ("ok", "fail"):
            request = get(f"{rpc}/grpc/{untraced.grpc}/{plan}")
            fleet.flag(request)
            trace = fleet.first(request)
            assert (trace.is_complete, set(trace.counts)) == (True, {rpc.name}), trace


def test_a_grpc_failure_has_its_trail_in_the_trailer_so_that_it_can_be_retried(rpc, peer, outside):
    parent, state = get(f"{peer}/call/{outside}/api").body.split()
    other_trace = [("traceparent", f"00-{'1' * 32}-{'2' * 16}-01"), ("tracestate", state)]
    stray = ("backtrail-trail", f"1AAAAAAAAAAAA{parent[44:52]}.{'1' * 32}")
    with grpc.insecure_channel(rpc.grpc, [("grpc.enable_http_proxy", 0)]) as channel:
        run = channel.unary_unary("/cases.Plans/Run")
        answered, failed = (run.future(plan, metadata=other_trace) for plan in (b"\n\2ok", b"\n\4fail"))
        assert (answered.initial_metadata(), answered.trailing_metadata()) == ((stray,), ())
        assert (failed.initial_metadata(), failed.trailing_metadata()) == ((), (stray,))


@pytest.mark.xdist_group("go")
@pytest.mark.parametrize(("plan", "count"), [("publish", 2), ("fail", 1)])
def test_a_go_server_with_no_handler_is_in_its_callers_trace(fleet, peer, plan, count):
    with closing(Service(fleet, 0, "unwrapped", COMMANDS["go"], TRACING="unwrapped")) as unwrapped:
        get(f"{unwrapped}/ok")
        fleet.flag(call := get(f"{peer}/call/{unwrapped}/{plan}"))
        trace = fleet.first(call)
        assert trace.counts["unwrapped"] == count
        # Nothing takes the message.
        assert trace.is_complete or plan == "publish"


@pytest.mark.xdist_group("go without the overlay")
@pytest.mark.parametrize(("wraps_all", "gaps"), [("", {"unverified"}), ("true", set())])
def test_a_go_build_with_no_overlay_fires_and_vouches_only_if_it_wraps_all(tmp_path, wraps_all, gaps):
    program = [ROOT / "target/go/cases-without-overlay"]
    with (
        closing(Fleet(tmp_path, 1, NO_WAIT)) as fleet,
        closing(Service(fleet, 0, "plain", program, BACKTRAIL_WRAPS_ALL=wraps_all)) as plain,
    ):
        get(f"{plain}/ok")
        trace = fleet.latest(get(f"{plain}/fail"), lambda trace: trace.gaps == gaps)
        assert trace.stored["class"] == "error"


@pytest.mark.parametrize("language", each("node", "python"))
def test_a_plug_in_that_misses_work_says_so_though_its_endpoint_is_no_agent(tmp_path, outside, language):
    settings = {"OTEL_EXPORTER_OTLP_ENDPOINT": f"http://{outside}/api", "OTEL_PROPAGATORS": "baggage"}
    with (
        closing(Fleet(tmp_path, 1, NO_WAIT)) as fleet,
        closing(Service(fleet, 0, "peer", COMMANDS["rust"])) as peer,
        closing(Service(fleet, 0, "unfit", COMMANDS[language], **settings)),
    ):
        trace = wait_for(lambda: fleet.first(get(f"{peer}/fail")), lambda trace: "lacks tracecontext" in repr(trace))
        assert trace.gaps == {"unverified"}


@pytest.mark.xdist_group("java")
@pytest.mark.parametrize("make", ["netty", "undertow", "jetty", "armeria", "grizzly"])
def test_other_java_servers_pass_no_copied_trail_on(running, make):
    copied = get(target(running("java"), f"{make}:copy"))
    assert (copied.status, copied.headers["backtrail-trail"]) == (200, None)


@pytest.mark.xdist_group("java")
def test_a_span_ends_though_tomcat_tells_no_listener(fleet, running):
    assert not is_error(fleet, Leave(running("java"), "unheard"))


@pytest.mark.xdist_group("java")
def test_an_undertow_request_that_closes_anothers_connection_has_not_failed(fleet, running):
    with closing(Listen(running("java"), "undertow:stream").connection):
        assert not is_error(fleet, get(target(running("java"), "undertow:evict")))


@pytest.mark.xdist_group("java")
def test_an_http2_request_that_the_java_agent_traces_gets_no_second_span(fleet, running):
    request = Curl("--http2-prior-knowledge", running("java"), "armeria:copy")
    assert request.outcome() == Outcome.SERVED
    fleet.flag(request)
    assert_complete(fleet.first(request), java=1)


def is_error(fleet, request):
    fleet.flag(request)
    trace = fleet.latest(request, lambda trace: trace.is_complete and trace.spans)
    return any(span.get("status", {}).get("code") == 2 for span in trace.spans)
