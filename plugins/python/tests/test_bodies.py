"""What a request does, and how it fails, outside the span that its stock instrumentation makes."""

import asyncio
import contextlib
import contextvars
import datetime
import operator
import socket
import struct
import threading
import time
import wsgiref.util
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import aiohttp
import aiohttp.web
import falcon
import falcon.testing
import flask
import grpc
import gunicorn.config
import gunicorn.http
import gunicorn.workers.sync
import pytest
import tornado.httpserver
import tornado.testing
import tornado.web
from conftest import INBOUND, outlines
from django.core.exceptions import PermissionDenied
from django.core.handlers.asgi import ASGIHandler
from django.core.handlers.wsgi import WSGIHandler
from django.http import Http404, HttpResponse
from django.test import RequestFactory
from opentelemetry import trace
from opentelemetry.instrumentation.django import _DjangoMiddleware
from opentelemetry.instrumentation.grpc import aio_server_interceptor, server_interceptor
from opentelemetry.instrumentation.propagators import FuncSetter, get_global_response_propagator
from servers import django_response, flask_client, serve_aiohttp, start_django, traced
from tornado.iostream import StreamClosedError
from werkzeug.test import Client

from backtrail_opentelemetry import clients

pytestmark = pytest.mark.usefixtures("either_hooks")

TRACEPARENT = INBOUND["traceparent"]
SCOPE = {"type": "http", "method": "GET", "path": "/", "scheme": "http", "server": ("rates", 80), "headers": []}


def failures(sdk):
    spans = zip(sdk.recorded(), outlines(sdk), strict=True)
    return sum(lines[0] == "entry" and span["status"]["code"] == 2 for span, lines in spans)


def open_visits(sdk):
    words = [line.split()[0] for lines in outlines(sdk) for line in lines[1:]]
    return words.count("begin") - words.count("end")


def stream_from_flask(sdk, body):
    return flask_client(sdk, lambda: body).get("/").response


def stream_with_flasks_context(sdk, body):
    return flask_client(sdk, lambda: flask.stream_with_context(body)).get("/").response


@pytest.mark.parametrize("stream", [stream_from_flask, stream_with_flasks_context, django_response])
def test_a_streamed_body_is_part_of_its_request_and_keeps_it_in_flight(sdk, exporter, stream):
    def rows():
        with sdk.tracer.start_as_current_span("rows"):
            yield b"row"
            sdk.tracer.start_span("query").end()
        yield b"row"

    for _ in stream(sdk, rows()):
        assert (open_visits(sdk), trace.get_current_span()) == (1, trace.INVALID_SPAN)
    spans = {span.name: span for span in exporter.get_finished_spans()}
    query, inner, (request,) = spans.pop("query"), spans.pop("rows"), spans.values()
    assert (query.parent, inner.parent) == (inner.context, request.context)
    whole = sdk.recorded()[-1]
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
    return [span for span, lines in zip(sdk.recorded(), outlines(sdk), strict=True) if lines[0] in ("entry", "top")]


@pytest.mark.parametrize("error", [None, KeyError])
@pytest.mark.parametrize("stream", STREAMS)
def test_a_streamed_request_is_judged_once_by_its_whole_time_and_outcome(sdk, exporter, stream, error):
    times = []

    def rows():
        yield b"row"
        times.append(time.time_ns())
        if error:
            raise error

    with pytest.raises(error) if error else contextlib.nullcontext():
        list(stream(sdk, rows()))
    (whole,), (exported,) = judged(sdk), exporter.get_finished_spans()
    assert (whole["spanId"], whole["startTimeUnixNano"]) == (f"{exported.context.span_id:016x}", exported.start_time)
    assert (whole["endTimeUnixNano"] >= times[0], failures(sdk), open_visits(sdk)) == (True, bool(error), 0)


@pytest.mark.parametrize("stream", [stream_from_falcon, django_response])
@pytest.mark.parametrize("is_closed", [True, False])
def test_a_request_whose_body_is_never_read_is_recorded_as_it_ended(sdk, exporter, monkeypatch, stream, is_closed):
    monkeypatch.setattr("backtrail_opentelemetry.processor._UNREAD_BODY_WAIT_S", 0)
    body = stream(sdk, iter([b"row"]))
    body.close() if is_closed else sdk.processor.catch_up()
    (whole,), (exported,) = judged(sdk), exporter.get_finished_spans()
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
        assert (sdk.recorded()[-1]["name"], open_visits(sdk), judged(sdk)) == ("http send", 1, [])


def test_a_request_that_has_failed_does_not_wait_for_its_body(sdk):
    body = flask_client(sdk, lambda: (iter([b"row"]), 503)).get("/").response
    assert failures(sdk) == 1
    assert (list(body), len(judged(sdk)), open_visits(sdk)) == ([b"row"], 1, 0)


def test_an_asynchronous_body_is_part_of_its_request(sdk):
    async def rows():
        yield b"%032x %d" % (trace.get_current_span().get_span_context().trace_id, open_visits(sdk))

    async def read():
        return [row.decode() async for row in django_response(sdk, rows())]

    assert (asyncio.run(read()), open_visits(sdk)) == ([f"{sdk.recorded()[0]['traceId']} 1"], 0)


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


@pytest.mark.parametrize("hints", [[], [{"type": "http.response.early_hint", "links": []}]])
@pytest.mark.parametrize(("received", "failed"), [("http.request", 1), ("http.disconnect", 0)])
def test_an_asgi_application_that_answers_nothing_has_failed_unless_its_client_has_left(sdk, received, failed, hints):
    async def app(_, receive, send):
        for hint in hints:
            await send(hint)
        await receive()

    asyncio.run(traced(sdk, app)(SCOPE, AsyncMock(return_value={"type": received}), AsyncMock()))
    assert failures(sdk) == failed


@pytest.mark.parametrize("make", [lambda: b"row", lambda: iter([b"row"]), lambda: flask.send_file(__file__)])
@pytest.mark.parametrize(("error", "failed"), [(SystemExit, 1), (BrokenPipeError, 0)])
@pytest.mark.parametrize("writes", [0, 1])
def test_a_response_has_failed_if_gunicorn_is_aborted_while_it_sends(sdk, make, error, failed, writes):
    config = gunicorn.config.Config()
    worker = gunicorn.workers.sync.SyncWorker(0, 0, [], None, 1, config, Mock())
    worker.wsgi = flask_client(sdk, lambda: make()).application
    request = next(gunicorn.http.RequestParser(config, [b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"], ("127.0.0.1", 1)))
    send = Mock(side_effect=[None] * writes + [error])
    listener, client = (
        Mock(getsockname=lambda: ("127.0.0.1", 80)),
        Mock(sendall=send, sendfile=send, recv=lambda _: b""),
    )
    # The worker goes on to log and to linger on the socket, and may be killed meanwhile.
    early = []
    worker.log.access = lambda *_: early.append(failures(sdk))
    # gunicorn turns an abort into `StopIteration` once the headers are out.
    raised = (error, StopIteration) if writes and failed else error
    with contextlib.closing(worker.tmp), pytest.raises(raised):
        worker.handle_request(listener, request, client, ("127.0.0.1", 1))
    assert (early, failures(sdk), open_visits(sdk)) == ([failed], failed, 0)


@pytest.mark.parametrize(
    ("error", "failed"),
    [(KeyError, 1), (tornado.web.Finish, 0), (tornado.web.HTTPError(404), 0), (StreamClosedError, 0)],
)
def test_a_tornado_handler_that_raises_after_its_response_has_failed(sdk, error, failed):
    class Handler(tornado.web.RequestHandler):
        def get(self):
            with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
                get_global_response_propagator().inject(self, setter=FuncSetter(Handler.add_header))
                self.finish()
            raise error

    ask_tornado(Handler)
    assert failures(sdk) == failed


def test_a_request_that_fails_after_its_response_gives_its_threshold_one_duration(sdk):
    with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER) as request:
        pass
    sdk.processor.fail_late(request, KeyError())
    # The agent counts no failed span's duration.
    assert (len(judged(sdk)), failures(sdk)) == (2, 1)


def ask_tornado(handler):
    async def run():
        listener, port = tornado.testing.bind_unused_port()
        server = tornado.httpserver.HTTPServer(tornado.web.Application([("/", handler)]))
        server.add_socket(listener)
        await asyncio.to_thread(hang_up, port, Mock(), None)
        server.stop()

    asyncio.run(run())


def test_an_aiohttp_body_is_made_under_its_requests_span(sdk):
    async def rows():
        yield b"%032x" % trace.get_current_span().get_span_context().trace_id

    async def handle(_):
        return aiohttp.web.Response(body=rows())

    async def ask(client):
        assert await (await client.get("/")).text() == sdk.recorded()[0]["traceId"]

    serve_aiohttp(sdk, handle, ask)


@pytest.mark.parametrize("raises", [False, True])
def test_a_tornado_handler_stays_in_its_trace_once_its_span_has_ended(sdk, raises):
    seen, stack = [], contextlib.ExitStack()

    class Handler(tornado.web.RequestHandler):
        # The first three do as its instrumentation does.
        def prepare(self):
            seen.append(stack.enter_context(sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER)))
            get_global_response_propagator().inject(self, setter=FuncSetter(Handler.add_header))

        def on_finish(self):
            stack.close()

        def log_exception(self, *_):
            stack.close()

        def write_error(self, *_, **__):
            seen.append(trace.get_current_span())

        def get(self):
            if raises:
                raise KeyError
            self.finish()
            seen.append(trace.get_current_span())

    ask_tornado(Handler)
    assert seen == [seen[0]] * 2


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


def serve_grpc(sdk, is_async, handle, streams=False, **options):
    """The code that a client gets from `handle`, which is given the call's context and may return what to await."""

    def plain(request, context):
        if streams:
            # If a handler returns while gRPC is aborting its call, gRPC sends a second status and can never stop.
            has_ended = threading.Event()
            context.add_callback(has_ended.set)
            list(request)
            assert has_ended.wait(30)
        handle(context)
        return b""

    async def awaited(request, context):
        if streams:
            [message async for message in request]
        await (handle(context) or asyncio.sleep(0))
        return b""

    async def call():
        kind = grpc.stream_unary_rpc_method_handler if streams else grpc.unary_unary_rpc_method_handler
        handlers = grpc.method_handlers_generic_handler("a.B", {"C": kind(awaited if is_async else plain, **options)})
        make, interceptor = (grpc.aio.server, aio_server_interceptor) if is_async else (grpc.server, server_interceptor)
        with ThreadPoolExecutor(1) as pool:
            server = make(pool, [handlers], [interceptor(sdk.provider)])
            address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
            await (server.start() or asyncio.sleep(0))
            async with grpc.aio.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
                method = (channel.stream_unary if streams else channel.unary_unary)("/a.B/C")
                code = await method([b""] if streams else b"", metadata=[("traceparent", TRACEPARENT)]).code()
            await (server.stop(30) if is_async else asyncio.to_thread(server.stop(None).wait))
        return code.name

    return asyncio.run(call())


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("is_async", [False, True])
def test_a_grpc_request_that_cannot_be_decoded_has_failed(sdk, is_async, streams):
    code = serve_grpc(sdk, is_async, lambda _: None, streams, request_deserializer=Mock(side_effect=ValueError))
    (span,) = judged(sdk)
    assert (failures(sdk), open_visits(sdk)) == (1, 0)
    assert code in (("INTERNAL", "UNKNOWN") if is_async else ("INTERNAL",))
    assert (span["name"], span["traceId"]) == ("/a.B/C", "ab" * 16)


@pytest.mark.parametrize("method", ["set_trailing_metadata", "send_initial_metadata"])
@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize(
    ("pair", "failed"),
    [
        (("X-Cost", "1"), 1),
        (("x cost", "1"), 1),
        (("x-city", "Zürich"), 1),
        (("x-error", "one\ntwo"), 1),
        (("x-city", b"\xff"), 1),
        (("x_cost.1", " 1 ~"), 0),
        (("x-cost", b""), 0),
        (("x-city-bin", b"\xff\n"), 0),
    ],
)
def test_a_grpc_request_has_failed_if_its_metadata_cannot_be_sent(sdk, is_async, method, pair, failed):
    code = serve_grpc(sdk, is_async, lambda context: getattr(context, method)((pair,)))
    assert (code != "OK", failures(sdk), len(judged(sdk))) == (failed, failed, 1)


def test_grpc_trailers_that_are_replaced_fail_nothing(sdk):
    def handle(context):
        context.set_trailing_metadata([("X-Cost", "1")])
        context.set_trailing_metadata([("x-cost", "1")])

    assert (serve_grpc(sdk, False, handle), failures(sdk)) == ("OK", 0)


def hang_up(port, has_begun, leave):
    """Sends a request and waits for its end. With `leave`, it instead leaves so once the handler has begun."""
    with socket.create_connection(("127.0.0.1", port)) as client:
        client.sendall(b"GET / HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
        assert has_begun.wait(30)
        if leave == "reset":
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        while not leave and client.recv(4096):
            pass


HANG_UPS = [
    ("nothing", None, 1),
    ("part", None, 1),
    ("all", None, 0),
    ("nothing", "close", 0),
    ("nothing", "reset", 0),
    ("part", "close", 0),
]


@pytest.mark.parametrize("lingers", [False, True])
@pytest.mark.parametrize("close", ["close", "abort"])
@pytest.mark.parametrize(("sent", "leave", "failed"), HANG_UPS)
def test_an_aiohttp_handler_that_hangs_up_on_its_client_has_failed(sdk, sent, leave, failed, close, lingers):
    has_begun, tasks = threading.Event(), []

    async def handle(request):
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            response, transport = aiohttp.web.StreamResponse(), request.transport
            if sent != "nothing":
                await response.prepare(request)
                await (response.write_eof if sent == "all" else response.write)(b"row")
            tasks.append(request.task)
            has_begun.set()
            while leave and not transport.is_closing():
                await asyncio.sleep(0.001)
            getattr(transport, close)()
            while lingers and request.transport:
                await asyncio.sleep(0.001)
            return response

    async def run():
        loop = asyncio.get_running_loop()
        async with await loop.create_server(aiohttp.web.Server(handle), "127.0.0.1", 0) as server:
            await asyncio.to_thread(hang_up, server.sockets[0].getsockname()[1], has_begun, leave)
            await asyncio.wait(tasks)

    asyncio.run(run())
    assert (failures(sdk), open_visits(sdk)) == (failed, 0)


def lose_tls_as_uvloop_does(sdk, closes, lingers, close=lambda request: request.transport.close()):
    """It reports the loss of a TLS connection in the same way, whichever side has closed it."""

    async def handle(request):
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            if closes:
                close(request)
            transport.is_closing.return_value = True
            if lingers or not closes:
                loop.call_soon(connection.connection_lost, None, context=contextvars.Context())
            if lingers:
                await asyncio.sleep(0)
            handled.set_result(request.task)
            return aiohttp.web.Response()

    async def run():
        nonlocal loop, connection, handled
        loop = asyncio.get_running_loop()
        connection, handled = aiohttp.web.Server(handle)(), loop.create_future()
        connection.connection_made(transport)
        connection.data_received(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
        await asyncio.wait([await handled])

    loop = connection = handled = None
    transport = Mock(get_extra_info={"sslcontext": object()}.get, is_closing=Mock(return_value=False))
    asyncio.run(run())
    assert judged(sdk)


@pytest.mark.parametrize(("closes", "lingers"), [(True, False), (True, True), (False, False), (False, True)])
def test_an_aiohttp_request_under_tls_has_failed_only_if_its_handler_hung_up(sdk, closes, lingers):
    lose_tls_as_uvloop_does(sdk, closes, lingers)
    assert failures(sdk) == closes


def test_an_aiohttp_request_under_tls_has_failed_if_another_task_closes_its_protocols_transport(sdk):
    lose_tls_as_uvloop_does(
        sdk, True, True, lambda request: contextvars.Context().run(request.protocol.transport.close)
    )
    assert failures(sdk) == 1


@pytest.mark.parametrize("has_left", [False, True])
def test_an_asgi_server_that_refuses_a_short_body_fails_its_request_unless_the_client_has_left(sdk, has_left):
    async def app(scope, receive, send):
        await send({"type": "http.response.start", "status": 200})
        await receive()
        await send({"type": "http.response.body"})

    receive = AsyncMock(return_value={"type": "http.disconnect" if has_left else "http.request"})
    with pytest.raises(ValueError):
        asyncio.run(
            traced(sdk, app)(dict(SCOPE), receive, AsyncMock(side_effect=[None, ValueError("too little data")]))
        )
    assert failures(sdk) == (not has_left)


@pytest.mark.parametrize("close", ["close", "stream.close"])
@pytest.mark.parametrize(("sent", "leave", "failed"), HANG_UPS)
def test_a_tornado_handler_that_hangs_up_on_its_client_has_failed(sdk, sent, leave, failed, close):
    has_begun, has_ended = threading.Event(), asyncio.Event()

    class Handler(tornado.web.RequestHandler):
        async def get(self):
            connection = self.request.connection
            with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
                # As its instrumentation does.
                get_global_response_propagator().inject(self, setter=FuncSetter(Handler.add_header))
                if sent != "nothing":
                    self.set_header("Content-Length", 3 if sent == "all" else 4)
                    self.write(b"row")
                    await self.flush()
                has_begun.set()
                while leave and not connection.stream.closed():
                    await asyncio.sleep(0.001)
                operator.attrgetter(close)(connection)()
            has_ended.set()

    async def run():
        listener, port = tornado.testing.bind_unused_port()
        server = tornado.httpserver.HTTPServer(tornado.web.Application([("/", Handler)]))
        server.add_socket(listener)
        await asyncio.to_thread(hang_up, port, has_begun, leave)
        await has_ended.wait()
        server.stop()

    asyncio.run(run())
    assert (failures(sdk), len(judged(sdk))) == (failed, 1)


@pytest.mark.parametrize(
    ("error", "status", "is_marked", "failed"),
    [(Http404, 404, False, 0), (PermissionDenied, 403, False, 0), (KeyError, 500, False, 1), (Http404, 404, True, 1)],
)
def test_a_django_view_whose_exception_blames_its_client_has_not_failed(
    sdk, exporter, error, status, is_marked, failed
):
    def view(request):
        if is_marked:
            trace.get_current_span().set_status(trace.StatusCode.ERROR)
        middleware.process_exception(request, error())
        return HttpResponse(status=status)

    start_django(sdk)
    middleware = _DjangoMiddleware(view)
    middleware(RequestFactory().get("/"))
    assert (failures(sdk), len(judged(sdk))) == (failed, 1)
    assert not exporter.get_finished_spans()[0].status.is_ok
