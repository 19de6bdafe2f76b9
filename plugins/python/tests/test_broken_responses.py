"""Responses that raise or end early, and the files that are left to the server."""

import asyncio
import wsgiref.util
from unittest.mock import AsyncMock, Mock

import aiohttp.web
import falcon
import flask
import pytest
from aiohttp.test_utils import make_mocked_request
from conftest import outlines
from django.http import FileResponse, HttpResponse, StreamingHttpResponse
from django.test import RequestFactory
from opentelemetry import trace
from opentelemetry.instrumentation.django import _DjangoMiddleware
from servers import django_response, flask_client, serve_aiohttp, start_django, traced
from werkzeug.test import Client

pytestmark = pytest.mark.usefixtures("either_hooks")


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
def test_a_body_that_raises_fails_its_request(sdk, exporter, read):
    with pytest.raises(KeyError):
        read(sdk)
    assert (outlines(sdk)[-1][0], sdk.recorded()[-1]["status"]["code"]) == ("entry", 2)
    assert [span.status.is_unset for span in exporter.get_finished_spans()] == [True]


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
    assert sdk.recorded()[-1]["status"]["code"] == status


def test_an_aiohttp_response_whose_head_cannot_be_sent_fails_its_request(sdk):
    async def answer():
        with sdk.tracer.start_as_current_span("GET", kind=trace.SpanKind.SERVER):
            response = aiohttp.web.Response()
        request = make_mocked_request("GET", "/", writer=Mock(write_headers=AsyncMock(side_effect=ValueError)))
        request.transport.is_closing.return_value = False
        await response.prepare(request)

    with pytest.raises(ValueError):
        asyncio.run(answer())
    assert (outlines(sdk)[-1][0], sdk.recorded()[-1]["status"]["code"]) == ("entry", 2)


def test_a_file_on_disk_is_left_to_the_server(sdk):
    start_django(sdk)
    with open(__file__, "rb") as file:
        assert _DjangoMiddleware(lambda _: FileResponse(file))(RequestFactory().get("/")).file_to_stream is file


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
    assert sdk.recorded()[-1]["status"]["code"] == status


def test_an_asgi_body_that_is_ended_early_since_its_client_has_left_has_not_failed(sdk):
    send_from_asgi(sdk, "GET", b"xx", {"Content-Length": "3"}, received="http.disconnect")
    assert sdk.recorded()[-1]["status"]["code"] == 0


def test_an_aiohttp_file_is_no_short_body(sdk):
    async def handle(_):
        return aiohttp.web.FileResponse(__file__)

    async def ask(client):
        # One connection takes its requests in turn, so the first has ended when the second is answered.
        for _ in range(2):
            assert await (await client.get("/")).read()

    serve_aiohttp(sdk, handle, ask)
    assert [span["status"]["code"] for span in sdk.recorded() if "status" in span] == [0, 0]
