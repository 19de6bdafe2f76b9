"""Applications under the stock instrumentation of each kind of server."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import django.conf
import flask
import grpc
from aiohttp.test_utils import RawTestServer, TestClient
from django.http import StreamingHttpResponse
from django.test import RequestFactory
from opentelemetry import trace
from opentelemetry.instrumentation.asgi import OpenTelemetryMiddleware
from opentelemetry.instrumentation.django import DjangoInstrumentor, _DjangoMiddleware
from opentelemetry.instrumentation.flask import FlaskInstrumentor
from opentelemetry.instrumentation.grpc import (
    server_interceptor,
)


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


def flask_client(sdk, handler):
    app = flask.Flask("app")
    app.get("/")(handler)
    FlaskInstrumentor.instrument_app(app, tracer_provider=sdk.provider)
    return app.test_client()


def start_django(sdk):
    if not django.conf.settings.configured:
        django.conf.settings.configure(ALLOWED_HOSTS=["*"], MIDDLEWARE=[], ROOT_URLCONF=())
        DjangoInstrumentor().instrument(tracer_provider=sdk.provider)


def django_response(sdk, body):
    start_django(sdk)
    return _DjangoMiddleware(lambda _: StreamingHttpResponse(body))(RequestFactory().get("/"))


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


def serve_aiohttp(sdk, handle, ask):
    async def traced_handler(request):
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            return await handle(request)

    async def run():
        async with TestClient(RawTestServer(traced_handler)) as client:
            await ask(client)

    asyncio.run(run())
