"""The trail on a response, from each kind of server and to a gRPC client."""

import asyncio
import contextlib
import copy
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import aiohttp.web
import django.http
import falcon
import grpc
import pytest
import tornado.web
import tornado.websocket
from aiohttp.test_utils import make_mocked_request
from conftest import INBOUND, stamps
from opentelemetry import propagate, trace
from opentelemetry.instrumentation import wsgi
from opentelemetry.instrumentation.grpc import (
    aio_client_interceptors,
    aio_server_interceptor,
    client_interceptor,
    server_interceptor,
)
from opentelemetry.instrumentation.grpc.grpcext import intercept_channel
from opentelemetry.instrumentation.propagators import FuncSetter, get_global_response_propagator
from servers import answering, ask, flask_client, traced
from werkzeug.test import Client

pytestmark = pytest.mark.usefixtures("either_hooks")

HEADER = (b"content-type", b"text/plain")
REPLY = "1OWNOWNOWNOWN000000aa"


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


@pytest.mark.parametrize(("headers", "trails"), [(INBOUND, [REPLY]), ({}, [])])
def test_a_flask_proxy_does_not_pass_on_its_callees_trail(sdk, headers, trails):
    client = flask_client(sdk, lambda: ("ok", {"Backtrail-Trail": "1CALLEECALLEE"}))
    assert client.get("/", headers=headers).headers.getlist("backtrail-trail") == trails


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


def inject_in_asgi(sdk):
    def start():
        propagate.inject(headers := {})
        pairs = [(name.encode(), value.encode()) for name, value in headers.items()]
        return {"type": "http.response.start", "status": 200, "headers": pairs}

    return dict(ask(traced(sdk, answering(start)), INBOUND)[0]["headers"])[b"tracestate"].decode()


@contextlib.contextmanager
def injecting(sdk, set_header):
    with sdk.tracer.start_as_current_span("GET", propagate.extract(INBOUND), trace.SpanKind.SERVER):
        propagate.inject(headers := {})
        set_header("Tracestate", headers["tracestate"])
        yield


def inject_in_falcon(sdk):
    with injecting(sdk, (response := falcon.Response()).set_header):
        get_global_response_propagator().inject(response, setter=FuncSetter(falcon.Response.append_header))
    return response.get_header("tracestate")


def inject_in_django(sdk):
    with injecting(sdk, (response := django.http.HttpResponse(content_type="a/b", charset="ascii")).__setitem__):
        get_global_response_propagator().inject(response)
    return response["tracestate"]


def inject_in_tornado(sdk):
    handler = tornado.web.RequestHandler(tornado.web.Application(), request := Mock(method="GET", headers={}))
    handler._transforms = []
    with injecting(sdk, handler.set_header):
        handler.flush()
    return request.connection.write_headers.call_args.args[1]["tracestate"]


def inject_in_aiohttp(sdk):
    async def answer():
        with injecting(sdk, response.headers.add):
            await response.prepare(make_mocked_request("GET", "/"))

    response = aiohttp.web.Response()
    asyncio.run(answer())
    return response.headers["tracestate"]


@pytest.mark.parametrize(
    "inject", [inject_in_asgi, inject_in_falcon, inject_in_django, inject_in_tornado, inject_in_aiohttp]
)
def test_an_inject_into_a_response_gives_no_trail_away_and_is_answered(sdk, inject):
    assert (inject(sdk), "".join(stamps(sdk)).count("\nreply ")) == ("other=1", 1)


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
    def ask_at(address):
        """It is synchronous, since an asyncio client drops initial metadata that the status has overtaken."""
        with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            stream = channel.unary_stream("/a.B/C")(b"", metadata=tuple(headers.items()))
            with contextlib.suppress(grpc.RpcError):
                list(stream)
            return dict(stream.initial_metadata())

    async def call():
        wrap = grpc.unary_stream_rpc_method_handler if is_stream else grpc.unary_unary_rpc_method_handler
        handlers = grpc.method_handlers_generic_handler("a.B", {"C": wrap(handler)})
        make, interceptor = (grpc.aio.server, aio_server_interceptor) if is_async else (grpc.server, server_interceptor)
        with ThreadPoolExecutor(1) as pool:
            server = make(pool, [handlers], [interceptor(sdk.provider)])
            address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
            await (server.start() or asyncio.sleep(0))
            metadata = await asyncio.to_thread(ask_at, address)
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


def test_a_busy_asyncio_client_records_the_stray_reply_of_a_stream_that_ends_at_once(sdk):
    def handler(_, context):
        echo = dict(context.invocation_metadata())["traceparent"].split("-")[2][8:]
        context.send_initial_metadata((("backtrail-trail", STRAY_REPLY.replace("000000aa", echo)),))
        context.abort(grpc.StatusCode.NOT_FOUND, "no tariff")

    async def keep_busy():
        while True:
            time.sleep(0.1)
            await asyncio.sleep(0)

    async def call():
        options, interceptors = [("grpc.enable_http_proxy", 0)], aio_client_interceptors(sdk.provider)
        async with grpc.aio.insecure_channel(address, options, interceptors=interceptors) as channel:
            await channel.channel_ready()
            busy = asyncio.create_task(keep_busy())
            with pytest.raises(grpc.RpcError, match="no tariff"):
                [message async for message in channel.unary_stream("/a.B/C")(b"")]
            busy.cancel()

    handlers = {"C": grpc.unary_stream_rpc_method_handler(handler)}
    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, [grpc.method_handlers_generic_handler("a.B", handlers)])
        address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        asyncio.run(call())
        server.stop(None).wait()
    assert "reply indirect 1 1AAAAAAAAAAAA" in "\n".join(stamps(sdk))


def test_an_aiohttp_proxy_does_not_pass_on_its_callees_trail(sdk):
    response = aiohttp.web.Response(headers={"Backtrail-Trail": "1CALLEECALLEE"})

    async def answer():
        await response.prepare(make_mocked_request("GET", "/"))

    asyncio.run(answer())
    assert response.prepared and "backtrail-trail" not in response.headers
