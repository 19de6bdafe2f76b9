"""Applications under the stock instrumentation of ASGI, Flask and gRPC."""

import asyncio
import contextlib
import copy
import socket
import threading
import wsgiref.util
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import aiohttp.web
import django.conf
import falcon
import flask
import grpc
import pytest
import tornado.web
import tornado.websocket
from aiohttp.test_utils import RawTestServer, TestClient, make_mocked_request
from conftest import INBOUND, outlines, stamps
from django.http import FileResponse, HttpResponse, StreamingHttpResponse
from django.test import RequestFactory
from opentelemetry import propagate, trace
from opentelemetry.instrumentation import wsgi
from opentelemetry.instrumentation.asgi import OpenTelemetryMiddleware
from opentelemetry.instrumentation.django import DjangoInstrumentor, _DjangoMiddleware
from opentelemetry.instrumentation.flask import FlaskInstrumentor
from opentelemetry.instrumentation.grpc import (
    aio_client_interceptors,
    aio_server_interceptor,
    client_interceptor,
    server_interceptor,
)
from opentelemetry.instrumentation.grpc.grpcext import intercept_channel
from opentelemetry.instrumentation.propagators import FuncSetter, get_global_response_propagator
from werkzeug.test import Client

HEADER = (b"content-type", b"text/plain")
REPLY = "1OWNOWNOWNOWN000000aa"


def ask(app, headers):
    """The messages that an ASGI application sends."""
    sent = []
    scope = {"type": "http", "method": "GET", "path": "/", "scheme": "http", "server": ("rates", 80)}
    scope["headers"] = [(name.encode(), value.encode()) for name, value in headers.items()]

    async def send(message):
        sent.append(message | ({"headers": list(map(tuple, message["headers"]))} if "headers" in message else {}))

    asyncio.run(app(scope, None, send))
    return sent


def answering(start):
    async def app(scope, receive, send):
        await send(start())
        await send({"type": "http.response.body", "body": b"ok"})

    return app


def traced(sdk, app):
    return OpenTelemetryMiddleware(app, tracer_provider=sdk.provider)


@pytest.mark.parametrize("form", [list, tuple, iter, lambda pairs: dict(pairs).items()])
def test_asgi_headers_of_any_form_gain_only_the_trail(sdk, form):
    app = answering(lambda: {"type": "http.response.start", "status": 200, "headers": form([HEADER])})
    expected = ask(app, INBOUND)
    expected[0]["headers"].append((b"backtrail-trail", REPLY.encode()))
    assert ask(traced(sdk, app), INBOUND) == expected


def test_a_constant_response_is_not_changed_and_a_trail_in_it_is_not_passed_on(sdk):
    start = {"type": "http.response.start", "status": 200, "headers": [HEADER, (b"backtrail-trail", b"1CALLEECALLEE")]}
    before, app = copy.deepcopy(start), traced(sdk, answering(lambda: start))
    assert ask(app, INBOUND)[0]["headers"] == [HEADER, (b"backtrail-trail", REPLY.encode())]
    assert (ask(app, {})[0]["headers"], start) == ([HEADER], before)


@pytest.mark.parametrize("headers", [INBOUND, {}])
def test_a_request_that_finds_an_earlier_one_current_has_its_own_trace(sdk, headers):
    app = traced(sdk, answering(lambda: {"type": "http.response.start", "status": 200}))
    earlier = sdk.tracer.start_span("earlier", kind=trace.SpanKind.SERVER)
    earlier.end()
    with trace.use_span(earlier):
        ask(app, headers)
    first, *_, last = sdk.spooled()
    assert last["traceId"] != first["traceId"]
    assert outlines(sdk)[-1][0] == ("top" if headers else "entry")


def test_requests_with_no_headers_under_a_main_span_each_have_their_own_trace(sdk):
    app = traced(sdk, answering(lambda: {"type": "http.response.start", "status": 200}))
    with sdk.tracer.start_as_current_span("main"):
        for _ in range(2):
            ask(app, {})
    assert len({span["traceId"] for span in sdk.spooled()}) == 3


def test_one_request_through_two_instrumented_layers_is_one_visit(sdk):
    ask(traced(sdk, traced(sdk, answering(lambda: {"type": "http.response.start", "status": 200}))), INBOUND)
    assert [lines for lines in outlines(sdk) if lines[0] == "note"] == [["note", "begin inner"]]


def flask_client(sdk, handler):
    app = flask.Flask("app")
    app.get("/")(handler)
    FlaskInstrumentor.instrument_app(app, tracer_provider=sdk.provider)
    return app.test_client()


@pytest.mark.parametrize(("headers", "trails"), [(INBOUND, [REPLY]), ({}, [])])
def test_a_flask_proxy_does_not_pass_on_its_callees_trail(sdk, headers, trails):
    client = flask_client(sdk, lambda: ("ok", {"Backtrail-Trail": "1CALLEECALLEE"}))
    assert client.get("/", headers=headers).headers.getlist("backtrail-trail") == trails


def rows():
    yield b"row"
    raise KeyError


async def async_rows():
    for row in rows():
        yield row


def read_from_flask(sdk):
    flask_client(sdk, rows).get("/").get_data()


def read_from_falcon(sdk):
    def handle(request, response):
        # As its instrumentation does, which ends the span when the response starts.
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER) as span:
            request.env["opentelemetry-falcon.span_key"], response.stream = span, map(bytes, rows())

    app = falcon.App()
    app.add_sink(handle)
    Client(app).get("/").get_data()


def start_django(sdk):
    if not django.conf.settings.configured:
        django.conf.settings.configure(ALLOWED_HOSTS=["*"], MIDDLEWARE=[], ROOT_URLCONF=())
        DjangoInstrumentor().instrument(tracer_provider=sdk.provider)


def django_response(sdk, body):
    start_django(sdk)
    return _DjangoMiddleware(lambda _: StreamingHttpResponse(body))(RequestFactory().get("/"))


def read_from_django(sdk):
    list(django_response(sdk, rows()))


def read_from_async_django(sdk):
    async def read():
        return [row async for row in django_response(sdk, async_rows())]

    asyncio.run(read())


def remote_file():
    return Mock(spec=["read", "close"], read=Mock(side_effect=[b"row", KeyError]))


def read_file_from_flask(sdk):
    client = flask_client(sdk, lambda: flask.send_file(remote_file(), "text/csv"))
    client.get("/", environ_base={"wsgi.file_wrapper": wsgiref.util.FileWrapper}).get_data()


def read_file_from_django(sdk):
    start_django(sdk)
    response = _DjangoMiddleware(lambda _: FileResponse(remote_file()))(RequestFactory().get("/"))
    # As Django's WSGI handler does.
    list(wsgiref.util.FileWrapper(response.file_to_stream) if response.file_to_stream else response)


@pytest.mark.parametrize(
    "read",
    [
        read_from_flask,
        read_from_falcon,
        read_from_django,
        read_from_async_django,
        read_file_from_flask,
        read_file_from_django,
    ],
)
def test_a_body_that_raises_fails_its_request(sdk, read):
    with pytest.raises(KeyError):
        read(sdk)
    assert (outlines(sdk)[-1][0], sdk.spooled()[-1]["status"]["code"]) == ("entry", 2)
    assert [span.status.is_unset for span in sdk.exporter.get_finished_spans()] == [True]


@pytest.mark.parametrize(
    ("error", "expected"), [(asyncio.CancelledError, ("cancelled", 0)), (SystemExit, ("entry", 2))]
)
def test_a_django_request_that_is_cancelled_or_aborted_ends(sdk, error, expected):
    start_django(sdk)
    request = RequestFactory().get("/")
    with pytest.raises(error):
        _DjangoMiddleware(Mock(side_effect=error))(request)
    assert (outlines(sdk)[-1], sdk.spooled()[-1]["status"]["code"]) == ([expected[0], "end 1"], expected[1])
    assert not trace.get_current_span().is_recording()


def test_an_asgi_application_that_raises_after_its_last_message_has_failed(sdk):
    async def app(*arguments):
        # Starlette's `BaseHTTPMiddleware` ends a stream that breaks off, and only then raises.
        await answering(lambda: {"type": "http.response.start", "status": 200})(*arguments)
        raise KeyError

    with pytest.raises(KeyError):
        ask(traced(sdk, app), {})
    assert (outlines(sdk)[-1][0], sdk.spooled()[-1]["status"]["code"]) == ("entry", 2)


def call_grpc(sdk, handler, **options):
    """Takes the whole stream of a handler, and returns the code with which it ended."""
    handlers = grpc.method_handlers_generic_handler(
        "a.B", {"C": grpc.unary_stream_rpc_method_handler(handler, **options)}
    )
    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, [handlers], [server_interceptor(sdk.provider)])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        with grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]) as channel:
            stream = channel.unary_stream("/a.B/C")(b"")
            with contextlib.suppress(grpc.RpcError):
                list(stream)
        server.stop(None).wait()
    return stream.code().name


@pytest.mark.parametrize(("aborts", "expected"), [(False, ("UNKNOWN", 2)), (True, ("NOT_FOUND", 0))])
def test_a_grpc_handler_that_raises_has_failed_and_one_that_blames_its_client_has_not(sdk, aborts, expected):
    def handler(_, context):
        yield context.abort(grpc.StatusCode.NOT_FOUND, "no tariff") if aborts else {}["tariff"]

    assert (call_grpc(sdk, handler), sdk.spooled()[-1]["status"]["code"]) == expected


@pytest.mark.parametrize(("error", "status"), [(Exception("the database is down"), 2), (grpc.RpcError(), 0)])
def test_a_grpc_handler_has_failed_by_a_plain_exception_but_not_by_its_clients_leaving(sdk, error, status):
    def handler(*_):
        yield b"moved"
        raise error

    assert (call_grpc(sdk, handler), sdk.spooled()[-1]["status"]["code"]) == ("UNKNOWN", status)


@pytest.mark.parametrize(("code", "status"), [("INTERNAL", 2), ("NOT_FOUND", 0)])
def test_a_grpc_abort_with_a_status_is_judged_by_its_code(sdk, code, status):
    def handler(_, context):
        yield context.abort_with_status(Mock(code=grpc.StatusCode[code], details="", trailing_metadata=()))

    assert (call_grpc(sdk, handler), sdk.spooled()[-1]["status"]["code"]) == (code, status)


def test_a_grpc_response_that_cannot_be_encoded_fails_its_request(sdk):
    assert call_grpc(sdk, lambda *_: iter([b"moved"]), response_serializer=Mock(side_effect=TypeError)) == "INTERNAL"
    assert [span.get("status", {}).get("code") for span in sdk.spooled()].count(2) == 1


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize(("code", "failures"), [(None, 1), (grpc.StatusCode.NOT_FOUND, 0)])
def test_a_grpc_handler_that_returns_nothing_has_failed_unless_it_has_set_a_code(sdk, is_async, code, failures):
    def plain(_, context):
        return code and context.set_code(code)

    async def awaited(*arguments):
        return plain(*arguments)

    async def call():
        handler = grpc.unary_unary_rpc_method_handler(awaited if is_async else plain, response_serializer=bytes)
        make, interceptor = (grpc.aio.server, aio_server_interceptor) if is_async else (grpc.server, server_interceptor)
        with ThreadPoolExecutor(1) as pool:
            server = make(
                pool, [grpc.method_handlers_generic_handler("a.B", {"C": handler})], [interceptor(sdk.provider)]
            )
            address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
            await (server.start() or asyncio.sleep(0))
            async with grpc.aio.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
                answered = await channel.unary_unary("/a.B/C")(b"").code()
            await (server.stop(None) if is_async else asyncio.to_thread(server.stop(None).wait))
        return answered

    assert asyncio.run(call()) in ([code] if code else [grpc.StatusCode.INTERNAL, grpc.StatusCode.UNKNOWN])
    assert [span.get("status", {}).get("code") for span in sdk.spooled()].count(2) == failures


def marks_around(sdk, monkeypatch, begin_response):
    """How many spans show that a request is a stream, before and after its response begins."""
    monkeypatch.setattr("backtrail_opentelemetry.streams._STREAM_AGE_NS", 0)
    marks = []

    async def handle(*arguments):
        for step in (begin_response(*arguments), asyncio.sleep(0)):
            sdk.processor.streams.mark()
            own = trace.get_current_span().get_span_context()
            marks.append(
                sum(span.parent == own and span.name == "http send" for span in sdk.exporter.get_finished_spans())
            )
            await step

    return handle, marks


async def flush_tornado():
    handler = tornado.web.RequestHandler(tornado.web.Application(), Mock(method="GET", headers={}))
    handler._transforms = []
    get_global_response_propagator().inject(handler, setter=FuncSetter(tornado.web.RequestHandler.add_header))
    handler.flush()


async def prepare_aiohttp():
    await aiohttp.web.StreamResponse().prepare(make_mocked_request("GET", "/"))


@pytest.mark.parametrize("begin_response", [flush_tornado, prepare_aiohttp])
def test_a_stream_of_tornado_or_aiohttp_is_marked_once_it_has_begun(sdk, monkeypatch, begin_response):
    handle, marks = marks_around(sdk, monkeypatch, begin_response)

    async def request():
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            await handle()

    asyncio.run(request())
    assert marks == [0, 1]


def test_an_asgi_websocket_is_marked_once_it_is_accepted(sdk, monkeypatch):
    handle, marks = marks_around(sdk, monkeypatch, lambda _scope, _receive, send: send({"type": "websocket.accept"}))
    scope = {"type": "websocket", "path": "/", "scheme": "ws", "server": ("rates", 80), "headers": []}
    asyncio.run(traced(sdk, handle)(scope, AsyncMock(), AsyncMock()))
    assert marks == [0, 1]


def test_a_grpc_stream_is_marked_once_it_has_sent_a_message(sdk, monkeypatch):
    monkeypatch.setattr("backtrail_opentelemetry.streams._STREAM_AGE_NS", 0)
    marks = []

    def handler(*_):
        for _ in range(2):
            sdk.processor.streams.mark()
            own = trace.get_current_span().get_span_context()
            marks.append(sum(span.parent == own for span in sdk.exporter.get_finished_spans()))
            yield b"moved"

    assert (call_grpc(sdk, handler), marks) == ("OK", [0, 1])


@pytest.mark.parametrize(("headers", "trails"), [(INBOUND, [REPLY]), ({}, [])])
def test_a_falcon_proxy_does_not_pass_on_its_callees_trail(sdk, headers, trails):
    response = falcon.Response()
    response.set_header("Backtrail-Trail", "1CALLEECALLEE")
    with sdk.tracer.start_as_current_span("GET", propagate.extract(headers), trace.SpanKind.SERVER):
        get_global_response_propagator().inject(response, setter=FuncSetter(falcon.Response.append_header))
    assert list(response.headers.values()) == trails


@pytest.mark.parametrize(("headers", "trails"), [(INBOUND, [REPLY]), ({}, [])])
def test_a_tornado_proxy_does_not_pass_on_its_callees_trail(sdk, headers, trails):
    request = Mock(method="GET", headers={})
    handler = tornado.web.RequestHandler(tornado.web.Application(), request)
    handler._transforms = []
    with sdk.tracer.start_as_current_span("GET", propagate.extract(headers), trace.SpanKind.SERVER):
        # The instrumentation does this before the handler runs.
        get_global_response_propagator().inject(handler, setter=FuncSetter(tornado.web.RequestHandler.add_header))
        handler.add_header("Backtrail-Trail", "1CALLEECALLEE")
    # In long polling, another request's handler sends the response.
    other = INBOUND | {"tracestate": INBOUND["tracestate"].replace("aa1.", "bb1.")}
    with sdk.tracer.start_as_current_span("POST", propagate.extract(other), trace.SpanKind.SERVER):
        handler.flush()
    assert request.connection.write_headers.call_args.args[1].get_list("backtrail-trail") == trails


def test_a_plain_wsgi_proxy_does_not_pass_on_its_callees_trail(sdk):
    def app(_, start_response):
        start_response("200 OK", [("Backtrail-Trail", "1CALLEECALLEE"), ("Vary", "*")])
        return [b"ok"]

    response = Client(wsgi.OpenTelemetryMiddleware(app, tracer_provider=sdk.provider)).get("/", buffered=True)
    assert list(response.headers) == [("Vary", "*")]


def reply_of_wsgi(sdk, headers):
    def app(_, start_response):
        start_response("200 OK", [])
        return [b"ok"]

    client = Client(wsgi.OpenTelemetryMiddleware(app, tracer_provider=sdk.provider))
    return client.get("/", headers=headers, buffered=True).headers


def reply_of_aiohttp(sdk, headers):
    async def answer():
        with sdk.tracer.start_as_current_span("GET", propagate.extract(headers), trace.SpanKind.SERVER):
            await response.prepare(make_mocked_request("GET", "/"))

    response = aiohttp.web.Response()
    asyncio.run(answer())
    return response.headers


def reply_of_grpc(sdk, headers, handler, is_async=False, is_stream=False):
    async def call():
        wrap = grpc.unary_stream_rpc_method_handler if is_stream else grpc.unary_unary_rpc_method_handler
        handlers = grpc.method_handlers_generic_handler("a.B", {"C": wrap(handler)})
        make, interceptor = (grpc.aio.server, aio_server_interceptor) if is_async else (grpc.server, server_interceptor)
        with ThreadPoolExecutor(1) as pool:
            server = make(pool, [handlers], [interceptor(sdk.provider)])
            address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
            await (server.start() or asyncio.sleep(0))
            async with grpc.aio.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
                stream = channel.unary_stream("/a.B/C")(b"", metadata=tuple(headers.items()))
                with contextlib.suppress(grpc.RpcError):
                    [message async for message in stream]
                metadata = dict(list(await stream.initial_metadata()))
            await (server.stop(None) if is_async else asyncio.to_thread(server.stop(None).wait))
        return metadata

    return asyncio.run(call())


#: A hop has given the request a new trace, and passed on the caller's trail.
RESTARTED = {"traceparent": f"00-{'cd' * 16}-{'1' * 16}-01", "tracestate": "bt=1b7ac0000000000aa1.CALLERCALLERtCsnL6uw"}
STRAY_REPLY = f"1AAAAAAAAAAAA000000aa.{'cd' * 16}"


@pytest.mark.parametrize("reply_of", [reply_of_wsgi, reply_of_aiohttp])
def test_a_server_with_no_hook_for_responses_answers_a_stray_trail(sdk, reply_of):
    assert [reply_of(sdk, headers).get("backtrail-trail") for headers in (RESTARTED, {})] == [STRAY_REPLY, None]


async def grpc_returns(_, context):
    return b""


async def grpc_raises(_, context):
    raise KeyError


async def grpc_aborts(_, context):
    await context.abort(grpc.StatusCode.NOT_FOUND, "no tariff")


async def grpc_aborts_with_status(_, context):
    await context.abort_with_status(Mock(code=grpc.StatusCode.NOT_FOUND, details="", trailing_metadata=()))


async def grpc_yields(_, context):
    yield b""


async def grpc_sends_metadata(_, context):
    await context.send_initial_metadata((("own", "1"),))
    return b""


@pytest.mark.parametrize(
    ("handler", "options", "own"),
    [
        (lambda *_: b"", {}, {}),
        (lambda *_: iter([b""]), {"is_stream": True}, {}),
        (lambda _, context: context.abort(grpc.StatusCode.NOT_FOUND, "no tariff"), {}, {}),
        (lambda _, context: context.send_initial_metadata((("own", "1"),)) or b"", {}, {"own": "1"}),
        *((handler, {"is_async": True}, {}) for handler in (grpc_returns, grpc_raises, grpc_aborts)),
        (grpc_aborts_with_status, {"is_async": True}, {}),
        (grpc_yields, {"is_async": True, "is_stream": True}, {}),
        (grpc_sends_metadata, {"is_async": True}, {"own": "1"}),
    ],
)
def test_a_grpc_server_answers_a_stray_trail(sdk, handler, options, own):
    assert reply_of_grpc(sdk, RESTARTED, handler, **options) == own | {"backtrail-trail": STRAY_REPLY}
    assert reply_of_grpc(sdk, INBOUND, handler, **options) == own


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("kind", ["unary_unary", "unary_stream"])
@pytest.mark.parametrize("fails", [False, True])
def test_a_grpc_client_records_a_stray_reply(sdk, is_async, kind, fails):
    def handler(_, context):
        echo = dict(context.invocation_metadata())["traceparent"].split("-")[2][8:]
        reply = (("backtrail-trail", STRAY_REPLY.replace("000000aa", echo)),)
        if fails:
            context.set_trailing_metadata(reply)
            context.abort(grpc.StatusCode.NOT_FOUND, "no tariff")
        context.send_initial_metadata(reply)
        return b"ok" if kind == "unary_unary" else iter([b"ok"])

    def call():
        with grpc.insecure_channel(address, options) as channel:
            answer = getattr(intercept_channel(channel, client_interceptor(sdk.provider)), kind)("/a.B/C")(b"")
            return [answer] if kind == "unary_unary" else list(answer)

    async def call_async():
        interceptors = aio_client_interceptors(sdk.provider)
        async with grpc.aio.insecure_channel(address, options, interceptors=interceptors) as channel:
            answer = getattr(channel, kind)("/a.B/C")(b"")
            answers = [await answer] if kind == "unary_unary" else [message async for message in answer]
        return answers

    handlers = {"C": getattr(grpc, f"{kind}_rpc_method_handler")(handler)}
    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, [grpc.method_handlers_generic_handler("a.B", handlers)])
        address, options = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}", [("grpc.enable_http_proxy", 0)]
        server.start()
        with pytest.raises(grpc.RpcError) if fails else contextlib.nullcontext():
            assert (asyncio.run(call_async()) if is_async else call()) == [b"ok"]
        server.stop(None).wait()
    assert "reply indirect 1 1AAAAAAAAAAAA" in "\n".join(stamps(sdk))


def test_an_aiohttp_proxy_does_not_pass_on_its_callees_trail(sdk):
    response = aiohttp.web.Response(headers={"Backtrail-Trail": "1CALLEECALLEE"})

    async def answer():
        await response.prepare(make_mocked_request("GET", "/"))

    asyncio.run(answer())
    assert response.prepared and "backtrail-trail" not in response.headers


@pytest.mark.parametrize(("has_client_left", "status"), [(False, 2), (True, 0)])
def test_an_aiohttp_body_that_raises_fails_its_request_unless_its_client_has_left(sdk, has_client_left, status):
    async def answer():
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            response = aiohttp.web.Response(body=async_rows())
        request = make_mocked_request("GET", "/")
        request.transport.is_closing.return_value = has_client_left
        await response.prepare(request)
        await response.write_eof()

    with pytest.raises(KeyError):
        asyncio.run(answer())
    assert sdk.spooled()[-1]["status"]["code"] == status


def test_an_aiohttp_response_whose_head_cannot_be_sent_fails_its_request(sdk):
    async def answer():
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            response = aiohttp.web.Response()
        request = make_mocked_request("GET", "/", writer=Mock(write_headers=AsyncMock(side_effect=ValueError)))
        request.transport.is_closing.return_value = False
        await response.prepare(request)

    with pytest.raises(ValueError):
        asyncio.run(answer())
    assert (outlines(sdk)[-1][0], sdk.spooled()[-1]["status"]["code"]) == ("entry", 2)


def test_a_file_on_disk_is_left_to_the_server(sdk):
    start_django(sdk)
    with open(__file__, "rb") as file:
        assert _DjangoMiddleware(lambda _: FileResponse(file))(RequestFactory().get("/")).file_to_stream is file


@pytest.mark.parametrize("begins_inside", [True, False])
def test_an_exception_that_is_handled_around_the_event_loop_fails_no_request(sdk, begins_inside):
    def begin():
        return sdk.tracer.start_span("a.B/C", kind=trace.SpanKind.SERVER, attributes={"rpc.grpc.status_code": 0})

    async def end(span):
        span.end()

    span = None if begins_inside else begin()
    try:
        raise ImportError
    except ImportError:
        asyncio.run(end(span)) if span else begin().end()
    assert sdk.spooled()[-1]["status"]["code"] == 0


def send_from_flask(sdk, method, body, headers):
    flask_client(sdk, lambda: flask.Response(iter([body]), headers=headers)).open("/", method=method).get_data()


def send_from_django(sdk, method, body, headers, make=lambda body, **rest: StreamingHttpResponse([body], **rest)):
    start_django(sdk)
    list(_DjangoMiddleware(lambda _: make(body, headers=headers))(RequestFactory().generic(method, "/")))


def send_whole_from_django(*arguments):
    send_from_django(*arguments, make=HttpResponse)


def send_from_async_django(sdk, method, body, headers):
    async def chunks():
        yield body

    async def read():
        middleware = _DjangoMiddleware(lambda _: StreamingHttpResponse(chunks(), headers=headers))
        return [chunk async for chunk in middleware(RequestFactory().generic(method, "/"))]

    start_django(sdk)
    asyncio.run(read())


def send_from_asgi(sdk, method, body, headers, received="http.request"):
    async def app(_, receive, send):
        pairs = [(name.encode(), value.encode()) for name, value in headers.items()]
        await send({"type": "http.response.start", "status": 200, "headers": pairs})
        await send({"type": "http.response.body", "body": body, "more_body": True})
        await receive()
        await send({"type": "http.response.body"})

    scope = {"type": "http", "method": method, "path": "/", "scheme": "http", "server": ("rates", 80), "headers": []}
    asyncio.run(traced(sdk, app)(scope, AsyncMock(return_value={"type": received}), AsyncMock()))


def serve_aiohttp(sdk, handle, ask):
    async def traced_handler(request):
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            return await handle(request)

    async def run():
        async with TestClient(RawTestServer(traced_handler)) as client:
            await ask(client)

    asyncio.run(run())


def send_from_aiohttp(sdk, method, body, headers):
    ended = asyncio.Event()

    async def handle(request):
        response = aiohttp.web.StreamResponse(headers=headers)
        await response.prepare(request)
        await response.write(b"" if method == "HEAD" else body[:1])
        await response.write_eof(b"" if method == "HEAD" else body[1:])
        ended.set()
        return response

    async def ask(client):
        async with client.request(method, "/"):
            await ended.wait()

    serve_aiohttp(sdk, handle, ask)


@pytest.mark.parametrize(
    ("method", "body", "headers", "status"),
    [
        ("GET", b"xx", {}, 2),
        ("GET", b"", {}, 2),
        ("GET", b"xxx", {}, 0),
        ("HEAD", b"", {}, 0),
        ("GET", b"", {"X-Accel-Redirect": "/file"}, 0),
    ],
)
@pytest.mark.parametrize(
    "send",
    [
        send_from_flask,
        send_from_django,
        send_whole_from_django,
        send_from_async_django,
        send_from_asgi,
        send_from_aiohttp,
    ],
)
def test_a_body_that_ends_before_its_length_fails_its_request(sdk, send, method, body, headers, status):
    send(sdk, method, body, headers | {"Content-Length": "3"})
    assert sdk.spooled()[-1]["status"]["code"] == status


def test_an_asgi_body_that_is_ended_early_since_its_client_has_left_has_not_failed(sdk):
    send_from_asgi(sdk, "GET", b"xx", {"Content-Length": "3"}, received="http.disconnect")
    assert sdk.spooled()[-1]["status"]["code"] == 0


def cancel_asgi(sdk, has_begun, has_left):
    async def app(_, receive, send):
        if has_begun:
            await send({"type": "http.response.start", "status": 200})
        await receive()
        asyncio.current_task().cancel()
        await asyncio.sleep(0)

    scope = {"type": "http", "method": "GET", "path": "/", "scheme": "http", "server": ("rates", 80), "headers": []}
    receive = AsyncMock(return_value={"type": "http.disconnect" if has_left else "http.request"})
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(traced(sdk, app)(scope, receive, AsyncMock()))


def cancel_aiohttp(sdk, has_begun, has_left):
    began, ended = asyncio.Event(), asyncio.Event()

    async def handle(request):
        with contextlib.ExitStack() as stack:
            stack.callback(ended.set)
            stack.enter_context(sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER))
            if has_begun:
                await aiohttp.web.StreamResponse().prepare(request)
            began.set()
            await asyncio.Event().wait()

    async def run():
        handlers = aiohttp.web.Server(handle, handler_cancellation=True)
        async with await asyncio.get_running_loop().create_server(handlers, "127.0.0.1", 0) as server:
            with socket.create_connection(server.sockets[0].getsockname()) as client:
                client.sendall(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
                await began.wait()
                client.close() if has_left else await handlers.shutdown(0.001)
                await ended.wait()

    asyncio.run(run())


@pytest.mark.parametrize(
    ("has_begun", "has_left", "expected"),
    [
        (True, True, ("entry", 0)),
        (False, True, ("cancelled", 0)),
        (True, False, ("entry", 2)),
        (False, False, ("entry", 2)),
    ],
)
@pytest.mark.parametrize("cancel", [cancel_asgi, cancel_aiohttp])
def test_a_request_that_is_cancelled_has_failed_unless_its_client_has_left(sdk, cancel, has_begun, has_left, expected):
    cancel(sdk, has_begun, has_left)
    assert (outlines(sdk)[-1][0], sdk.spooled()[-1]["status"]["code"]) == expected


def test_an_aiohttp_file_is_no_short_body(sdk):
    async def handle(_):
        return aiohttp.web.FileResponse(__file__)

    async def ask(client):
        # One connection takes its requests in turn, so the first has ended when the second is answered.
        for _ in range(2):
            assert await (await client.get("/")).read()

    serve_aiohttp(sdk, handle, ask)
    assert [span["status"]["code"] for span in sdk.spooled() if "status" in span] == [0, 0]


def close_asgi(sdk, code):
    async def app(_scope, _receive, send):
        await send({"type": "websocket.accept"})
        await send({"type": "websocket.close", "code": code})

    scope = {"type": "websocket", "path": "/", "scheme": "ws", "server": ("rates", 80), "headers": []}
    asyncio.run(traced(sdk, app)(scope, AsyncMock(), AsyncMock()))


def close_tornado(sdk, code):
    handler = tornado.websocket.WebSocketHandler(tornado.web.Application(), Mock(method="GET", headers={}))
    handler.ws_connection = Mock(is_closing=lambda: False)
    with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
        # As its instrumentation does.
        get_global_response_propagator().inject(handler, setter=FuncSetter(tornado.web.RequestHandler.add_header))
        handler.close(code)


def close_aiohttp(sdk, code):
    ended = asyncio.Event()

    async def handle(request):
        response = aiohttp.web.WebSocketResponse()
        await response.prepare(request)
        await response.close(code=code)
        ended.set()
        return response

    async def ask(client):
        assert (await (await client.ws_connect("/")).receive()).data == code
        await ended.wait()

    serve_aiohttp(sdk, handle, ask)


@pytest.mark.parametrize(("code", "status"), [(1011, 2), (1000, 0), (1008, 0)])
@pytest.mark.parametrize("close", [close_asgi, close_tornado, close_aiohttp])
def test_a_websocket_that_is_closed_with_an_internal_error_has_failed(sdk, close, code, status):
    close(sdk, code)
    assert (outlines(sdk)[-1][0], sdk.spooled()[-1]["status"]["code"]) == ("entry", status)
    assert all(span.status.is_unset for span in sdk.exporter.get_finished_spans())


def test_a_grpc_handler_that_returns_nothing_since_its_client_has_left_has_not_failed(sdk):
    began = threading.Event()

    def handler(_, context):
        left = threading.Event()
        context.add_callback(left.set)
        began.set()
        assert left.wait(30)

    handlers = grpc.method_handlers_generic_handler("a.B", {"C": grpc.unary_unary_rpc_method_handler(handler)})
    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, [handlers], [server_interceptor(sdk.provider)])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        with grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]) as channel:
            call = channel.unary_unary("/a.B/C").future(b"")
            assert began.wait(30)
            call.cancel()
        server.stop(None).wait()
    assert [span["status"]["code"] for span in sdk.spooled() if "status" in span] == [0]
