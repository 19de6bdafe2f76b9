"""What a request does, and how it fails, outside the span that its stock instrumentation makes."""

import asyncio
import contextlib
import datetime
import time
import wsgiref.util
from unittest.mock import AsyncMock, Mock

import aiohttp
import aiohttp.web
import falcon
import falcon.testing
import flask
import grpc
import pytest
from conftest import KnownIssue, outlines
from django.core.handlers.asgi import ASGIHandler
from django.core.handlers.wsgi import WSGIHandler
from django.http import Http404, HttpResponse
from django.test import RequestFactory
from opentelemetry import trace
from opentelemetry.instrumentation.django import _DjangoMiddleware
from opentelemetry.instrumentation.grpc import aio_server_interceptor
from test_servers import call_grpc, django_response, flask_client, serve_aiohttp, start_django, traced
from werkzeug.test import Client

from backtrail_opentelemetry import clients

SCOPE = {"type": "http", "method": "GET", "path": "/", "scheme": "http", "server": ("rates", 80), "headers": []}


def failures(sdk):
    spans = zip(sdk.spooled(), outlines(sdk), strict=True)
    return sum(lines[0] == "entry" and span["status"]["code"] == 2 for span, lines in spans)


def open_visits(sdk):
    words = [line.split()[0] for lines in outlines(sdk) for line in lines[1:]]
    return words.count("begin") - words.count("end")


def stream_from_flask(sdk, body):
    return flask_client(sdk, lambda: body).get("/").response


def stream_with_flasks_context(sdk, body):
    return flask_client(sdk, lambda: flask.stream_with_context(body)).get("/").response


@pytest.mark.parametrize("stream", [stream_from_flask, stream_with_flasks_context, django_response])
def test_a_streamed_body_is_part_of_its_request_and_keeps_it_in_flight(sdk, stream):
    def rows():
        with sdk.tracer.start_as_current_span("rows"):
            yield b"row"
            sdk.tracer.start_span("query").end()
        yield b"row"

    for _ in stream(sdk, rows()):
        assert (open_visits(sdk), trace.get_current_span()) == (1, trace.INVALID_SPAN)
    spans = {span.name: span for span in sdk.exporter.get_finished_spans()}
    query, inner, (request,) = spans.pop("query"), spans.pop("rows"), spans.values()
    assert (query.parent, inner.parent) == (inner.context, request.context)
    whole = sdk.spooled()[-1]
    assert (outlines(sdk)[-1][0], whole["startTimeUnixNano"], open_visits(sdk)) == ("entry", request.start_time, 0)
    assert whole["endTimeUnixNano"] >= inner.end_time and not failures(sdk)


def stream_from_falcon(sdk, body):
    app = falcon.App()
    app.add_sink(lambda _, response: setattr(response, "stream", body))
    # As its instrumentation does.
    with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER) as span:
        return app(falcon.testing.create_environ() | {"opentelemetry-falcon.span_key": span}, Mock())


STREAMS = [stream_from_flask, stream_with_flasks_context, stream_from_falcon, django_response]


def judged(sdk):
    """The spans of which each gives the agent a duration, and may fire."""
    return [span for span, lines in zip(sdk.spooled(), outlines(sdk), strict=True) if lines[0] in ("entry", "top")]


@pytest.mark.parametrize("error", [None, KeyError])
@pytest.mark.parametrize("stream", STREAMS)
def test_a_streamed_request_is_judged_once_by_its_whole_time_and_outcome(sdk, stream, error):
    times = []

    def rows():
        yield b"row"
        times.append(time.time_ns())
        if error:
            raise error

    with pytest.raises(error) if error else contextlib.nullcontext():
        list(stream(sdk, rows()))
    (whole,), (exported,) = judged(sdk), sdk.exporter.get_finished_spans()
    assert (whole["spanId"], whole["startTimeUnixNano"]) == (f"{exported.context.span_id:016x}", exported.start_time)
    assert (whole["endTimeUnixNano"] >= times[0], failures(sdk), open_visits(sdk)) == (True, bool(error), 0)


@pytest.mark.parametrize("stream", [stream_from_falcon, django_response])
@pytest.mark.parametrize("is_closed", [True, False])
def test_a_request_whose_body_is_never_read_is_recorded_as_it_ended(sdk, monkeypatch, stream, is_closed):
    monkeypatch.setattr("backtrail_opentelemetry.processor._UNREAD_BODY_WAIT_S", 0)
    body = stream(sdk, iter([b"row"]))
    body.close() if is_closed else sdk.processor.catch_up()
    (whole,), (exported,) = judged(sdk), sdk.exporter.get_finished_spans()
    assert (whole["endTimeUnixNano"], open_visits(sdk)) == (exported.end_time, 0)


def test_a_body_that_is_read_only_after_its_request_was_recorded_still_fails_it(sdk, monkeypatch):
    monkeypatch.setattr("backtrail_opentelemetry.processor._UNREAD_BODY_WAIT_S", 0)
    body = django_response(sdk, map({}.__getitem__, ["row"]))
    sdk.processor.catch_up()
    with pytest.raises(KeyError):
        list(body)
    assert (failures(sdk), open_visits(sdk)) == (1, 0)


def test_a_long_body_is_marked_as_a_stream(sdk, monkeypatch):
    monkeypatch.setattr("backtrail_opentelemetry.streams._STREAM_AGE_NS", 0)
    monkeypatch.setattr("backtrail_opentelemetry.processor._UNREAD_BODY_WAIT_S", 0)
    for _ in stream_from_flask(sdk, iter([b"row"])):
        sdk.processor.catch_up()
        assert (sdk.spooled()[-1]["name"], open_visits(sdk), judged(sdk)) == ("http send", 1, [])


def test_a_request_that_has_failed_does_not_wait_for_its_body(sdk):
    body = flask_client(sdk, lambda: (iter([b"row"]), 503)).get("/").response
    assert failures(sdk) == 1
    assert (list(body), len(judged(sdk)), open_visits(sdk)) == ([b"row"], 1, 0)


def test_an_asynchronous_body_is_part_of_its_request(sdk):
    async def rows():
        yield b"%032x %d" % (trace.get_current_span().get_span_context().trace_id, open_visits(sdk))

    async def read():
        return [row.decode() async for row in django_response(sdk, rows())]

    assert (asyncio.run(read()), open_visits(sdk)) == ([f"{sdk.spooled()[0]['traceId']} 1"], 0)


@pytest.mark.parametrize(("chunk", "failed"), [(b"row", 0), ({"row": 1}, 1)])
def test_a_body_that_is_closed_early_ends_and_has_failed_only_by_a_bad_chunk(sdk, chunk, failed):
    def rows():
        with sdk.tracer.start_as_current_span("rows"):
            yield chunk
            yield b"more"

    flask_client(sdk, rows).get("/").close()
    assert (open_visits(sdk), failures(sdk), trace.get_current_span()) == (0, failed, trace.INVALID_SPAN)


def test_a_django_body_that_is_closed_early_ends_and_leaves_no_span_current(sdk):
    def rows():
        with sdk.tracer.start_as_current_span("rows"):
            yield b"row"

    response = django_response(sdk, rows())
    next(iter(response))
    response.close()
    assert (open_visits(sdk), failures(sdk), trace.get_current_span()) == (0, 0, trace.INVALID_SPAN)


@pytest.mark.parametrize("path", ["/", "/missing"])
def test_a_body_that_is_made_already_adds_nothing(sdk, path):
    flask_client(sdk, lambda: "ok").get(path).get_data()
    assert outlines(sdk) == [["note", "begin entry"], ["entry", "end 1"]]


def refuse_header(app):
    environ = {}
    wsgiref.util.setup_testing_defaults(environ)
    with pytest.raises(UnicodeError):
        app(environ, Mock(side_effect=UnicodeError))


def refuse_flasks_header(sdk):
    refuse_header(flask_client(sdk, lambda: "ok").application)


def refuse_djangos_header(sdk):
    start_django(sdk)
    handler = WSGIHandler()
    handler.get_response = _DjangoMiddleware(lambda _: HttpResponse())
    refuse_header(handler)


def refuse_async_djangos_header(sdk):
    async def run():
        messages = asyncio.Queue()
        messages.put_nowait({"type": "http.request"})
        await handler(SCOPE, messages.get, AsyncMock(side_effect=UnicodeError))

    start_django(sdk)
    handler = ASGIHandler()
    handler.get_response_async = AsyncMock(side_effect=_DjangoMiddleware(lambda _: HttpResponse()))
    with pytest.raises(UnicodeError):
        asyncio.run(run())


def fail_flasks_teardown(sdk):
    client = flask_client(sdk, lambda: "ok")
    client.application.teardown_request(lambda _: {}["commit"])
    with pytest.raises(Exception, match=r"commit|teardown"):
        client.get("/")


def fail_falcons_media(sdk):
    def handle(request, response):
        request.env["opentelemetry-falcon.span_key"], response.media = span, datetime.date.today()

    app = falcon.App()
    app.add_sink(handle)
    with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER) as span:
        assert Client(app).get("/").status_code == 500


@pytest.mark.parametrize(
    "fail",
    [
        refuse_flasks_header,
        refuse_djangos_header,
        refuse_async_djangos_header,
        fail_flasks_teardown,
        fail_falcons_media,
    ],
)
def test_a_response_that_fails_outside_its_span_fails_its_request(sdk, fail):
    fail(sdk)
    assert (failures(sdk), open_visits(sdk)) == (1, 0)


@pytest.mark.parametrize(("received", "failed"), [("http.request", 1), ("http.disconnect", 0)])
def test_an_asgi_body_that_is_never_ended_has_failed_unless_its_client_has_left(sdk, received, failed):
    async def app(_, receive, send):
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": b"row", "more_body": True})
        await receive()

    asyncio.run(traced(sdk, app)(SCOPE, AsyncMock(return_value={"type": received}), AsyncMock()))
    assert failures(sdk) == failed


@pytest.mark.parametrize(("received", "role"), [("http.request", "entry"), ("http.disconnect", "cancelled")])
def test_a_django_view_that_is_cancelled_has_failed_while_its_client_waits(sdk, received, role):
    async def run():
        await clients.watch_asgi(AsyncMock(return_value={"type": received}))()
        with pytest.raises(asyncio.CancelledError):
            _DjangoMiddleware(Mock(side_effect=asyncio.CancelledError))(RequestFactory().get("/"))

    start_django(sdk)
    asyncio.run(run())
    assert (outlines(sdk)[-1][0], failures(sdk)) == (role, role == "entry")


@pytest.mark.parametrize(("gives_up", "role"), [(False, "entry"), (True, "cancelled")])
def test_a_grpc_handler_that_is_cancelled_has_failed_unless_its_client_gave_up(sdk, gives_up, role):
    began, ended = asyncio.Event(), asyncio.Event()

    async def handle(*_):
        began.set()
        awaited = asyncio.get_running_loop().create_future()
        if not gives_up:
            awaited.cancel()
        try:
            await awaited
        finally:
            ended.set()

    async def run():
        handlers = grpc.method_handlers_generic_handler("a.B", {"C": grpc.unary_unary_rpc_method_handler(handle)})
        server = grpc.aio.server(None, [handlers], [aio_server_interceptor(sdk.provider)])
        address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        await server.start()
        async with grpc.aio.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            call = channel.unary_unary("/a.B/C")(b"")
            await began.wait()
            call.cancel()
            await ended.wait()
        await server.stop(None)

    asyncio.run(run())
    assert (outlines(sdk)[-1][0], failures(sdk)) == (role, role == "entry")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="gRPC decodes a request before any interceptor runs")
def test_known_issue_a_grpc_request_that_cannot_be_decoded_has_failed(sdk):
    assert call_grpc(sdk, lambda *_: iter([b""]), request_deserializer=Mock(side_effect=ValueError)) == "INTERNAL"
    if not failures(sdk):
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it looks like a client that has left")
def test_known_issue_a_handler_that_closes_its_connection_unanswered_has_failed(sdk):
    async def handle(request):
        request.transport.close()
        return aiohttp.web.Response()

    async def ask(client):
        with contextlib.suppress(aiohttp.ClientError):
            await client.post("/")

    serve_aiohttp(sdk, handle, ask)
    assert outlines(sdk)
    if not failures(sdk):
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the stock instrumentation sets the error status")
def test_known_issue_a_django_view_that_raises_http404_has_not_failed(sdk):
    def view(request):
        middleware.process_exception(request, Http404())
        return HttpResponse(status=404)

    start_django(sdk)
    middleware = _DjangoMiddleware(view)
    middleware(RequestFactory().get("/"))
    if failures(sdk):
        raise KnownIssue
