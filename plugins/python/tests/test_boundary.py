"""Requests that a middleware outside the instrumentation answers, fails or holds up, and unsent responses."""

import asyncio
import http.client
import socket
import threading

import flask
import pytest
import uvicorn
from conftest import INBOUND, outlines
from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.instrumentation.flask import FlaskInstrumentor
from opentelemetry.trace import INVALID_SPAN, SpanKind, get_current_span, use_span
from servers import answering, traced
from uvicorn.middleware.wsgi import _WSGIMiddleware
from werkzeug.serving import make_server

from backtrail_opentelemetry import boundary


def judged(sdk):
    """The name and the status of each span that the agent judges."""
    pairs = zip(sdk.recorded(), outlines(sdk), strict=True)
    return [(span["name"], span["status"].get("code", 0)) for span, lines in pairs if lines[0] in ("entry", "top")]


def flask_app(sdk, **settings):
    app = flask.Flask("app")
    app.get("/")(lambda: "ok")
    FlaskInstrumentor.instrument_app(app, tracer_provider=sdk.provider, **settings)
    return app


def ask_werkzeug(app, headers=""):
    server = make_server("127.0.0.1", 0, app)
    serving = threading.Thread(target=server.handle_request)
    serving.start()
    with socket.create_connection(server.server_address) as client:
        client.sendall(f"GET / HTTP/1.0\r\n{headers}traceparent: {INBOUND['traceparent']}\r\n\r\n".encode())
        answer = client.makefile("rb").read()
    serving.join()
    server.server_close()
    return int(answer.split()[1])


def answers(status):
    return lambda _: lambda environ, start: (start(status, []), [b""])[1]


def passes_lazily(inner):
    def app(environ, start):
        yield from inner(environ, start)

    return app


def overrules(inner):
    def app(environ, start):
        inner(environ, lambda *_: None).close()
        return answers("502 Bad Gateway")(None)(environ, start)

    return app


@pytest.mark.parametrize(
    ("middleware", "status", "spans"),
    [
        (lambda inner: inner, 200, [("GET /", 0)]),
        (passes_lazily, 200, [("GET /", 0)]),
        (answers("401 Unauthorized"), 401, [("HTTP", 0)]),
        (answers("503 Service Unavailable"), 503, [("HTTP", 2)]),
        (overrules, 502, [("GET /", 0), ("GET /", 2)]),
    ],
)
def test_a_wsgi_request_is_judged_by_what_its_server_sends(sdk, middleware, status, spans):
    assert (ask_werkzeug(middleware(flask_app(sdk))), judged(sdk)) == (status, spans)
    assert {span["traceId"] for span in sdk.recorded()} == {"ab" * 16}


def test_an_excluded_url_gets_no_span_at_the_boundary(sdk):
    assert (ask_werkzeug(flask_app(sdk, excluded_urls="/")), judged(sdk)) == (200, [])


def test_a_request_that_an_outer_middleware_holds_up_has_a_visit_meanwhile(sdk, monkeypatch):
    monkeypatch.setattr("backtrail_opentelemetry.boundary._UNSEEN_FOR_NS", 0)
    meanwhile = []

    def app(environ, start):
        (watcher := threading.Thread(target=sdk.processor.catch_up)).start()
        watcher.join()
        meanwhile.extend(outlines(sdk))
        return answers("200 OK")(None)(environ, start)

    assert (ask_werkzeug(app), meanwhile, judged(sdk)) == (200, [["note", "begin entry"]], [("HTTP", 0)])


def ask_uvicorn(app, read):
    async def run():
        config = uvicorn.Config(app, lifespan="off", log_config=None, timeout_graceful_shutdown=1)
        server = uvicorn.Server(config)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            serving = asyncio.create_task(server.serve([listener]))
            writer.write(b"GET / HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n")
            answer = await read(reader)
            server.should_exit = True
            await serving
        return int(answer.split()[1]), writer

    return asyncio.run(run())


async def refuse(*_):
    raise ConnectionError("the store of sessions is down")


@pytest.mark.parametrize(("is_reached", "status", "spans"), [(True, 200, [("GET /", 0)]), (False, 500, [("HTTP", 2)])])
def test_so_is_an_asgi_request(sdk, is_reached, status, spans):
    inner = traced(sdk, answering(lambda: {"type": "http.response.start", "status": 200}))

    async def app(*arguments):
        await asyncio.create_task((inner if is_reached else refuse)(*arguments))

    assert (ask_uvicorn(app, lambda reader: reader.read())[0], judged(sdk)) == (status, spans)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    ("middleware", "status", "spans"),
    [
        (lambda inner: inner, 200, [("GET /", 0)]),
        (passes_lazily, 200, [("GET /", 0)]),
        (answers("503 Service Unavailable"), 503, [("HTTP", 2)]),
    ],
)
def test_a_wsgi_request_has_one_span_under_uvicorns_adapter(sdk, middleware, status, spans):
    app = _WSGIMiddleware(middleware(flask_app(sdk)))
    assert (ask_uvicorn(app, lambda reader: reader.read())[0], judged(sdk)) == (status, spans)
    app.executor.shutdown()


def test_a_server_span_that_is_made_by_hand_is_its_requests_only_one_however_long_it_lasts(sdk, monkeypatch):
    monkeypatch.setattr("backtrail_opentelemetry.boundary._UNSEEN_FOR_NS", 0)

    def app(environ, start):
        with sdk.tracer.start_as_current_span("quote", kind=SpanKind.SERVER):
            (watcher := threading.Thread(target=sdk.processor.catch_up)).start()
            watcher.join()
            return answers("200 OK")(None)(environ, start)

    assert (ask_werkzeug(app), judged(sdk)) == (200, [("quote", 0)])


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning", "ignore::ResourceWarning")
@pytest.mark.parametrize(("wanted", "failures"), [(-1, 0), (100, 1)])
def test_a_response_that_has_not_all_left_when_its_process_ends_has_failed(sdk, wanted, failures):
    async def app(scope, receive, send):
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": bytes(30 << 20)})

    ask_uvicorn(traced(sdk, app), lambda reader: reader.read(wanted))
    sdk.processor.fail_unsent()
    assert [code for _, code in judged(sdk)].count(2) == failures


@pytest.mark.parametrize(("headers", "stalls"), [({"content-length": "8"}, 1), ({}, 0)])
def test_a_body_that_owes_bytes_and_stops_is_reported_once(sdk, monkeypatch, headers, stalls):
    monkeypatch.setattr("backtrail_opentelemetry.streams.STALLED_AFTER_S", 0)

    def parts():
        yield b"head"
        sdk.processor.catch_up()
        sdk.processor.catch_up()
        yield b"tail"

    app = flask_app(sdk)
    app.get("/label", endpoint="label")(lambda: flask.Response(parts(), headers=headers))
    assert app.test_client().get("/label").data == b"headtail"
    sdk.processor.catch_up()
    noted = [span["name"] for span in sdk.recorded() if "backtrail.stalled" in str(span["attributes"])]
    assert noted == ["GET /label"] * stalls


def test_a_websocket_that_an_outer_middleware_serves_gets_no_span(sdk):
    def app(environ, start):
        # This is how such a middleware tells Werkzeug that it has used the socket itself.
        environ["werkzeug.socket"].sendall(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")
        raise ConnectionError

    assert (ask_werkzeug(app, "upgrade: WebSocket\r\n"), judged(sdk)) == (101, [])


@pytest.mark.parametrize("setting", ["^/$", "^http://rates/\\?probe"])
def test_an_excluded_url_that_an_outer_middleware_answers_gets_no_span(sdk, monkeypatch, setting):
    monkeypatch.setenv("OTEL_PYTHON_EXCLUDED_URLS", setting)
    environ = {"REQUEST_METHOD": "GET", "PATH_INFO": "/", "QUERY_STRING": "probe", "HTTP_HOST": "rates"}
    edge = boundary._Boundary(sdk.processor, sdk.tracer)
    edge.wsgi(answers("503 Service Unavailable")(None), environ | {"wsgi.url_scheme": "http"}, lambda *_: None)
    assert judged(sdk) == []


def test_a_probe_that_an_outer_middleware_answers_shows_its_user_agent(sdk):
    ask_werkzeug(answers("200 OK")(None), "user-agent: kube-probe/1.33\r\n")
    assert "kube-probe/1.33" in str(sdk.recorded()[-1]["attributes"])


def count(sdk, record):
    """How many such records the request's trace has."""
    pairs = zip(sdk.recorded(), outlines(sdk), strict=True)
    return sum(line.startswith(record) for span, lines in pairs if span["traceId"] == "ab" * 16 for line in lines)


def call_traced(sdk, _):
    with sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT):
        propagate.inject({})


def call_untraced(_, agent):
    connection = http.client.HTTPConnection(agent.address)
    connection.request("GET", "/")
    connection.getresponse().read()
    connection.close()


def query(sdk, _):
    sdk.tracer.start_span("SELECT", kind=SpanKind.CLIENT).end()


@pytest.mark.parametrize("place", ["alone", "before", "after"])
@pytest.mark.parametrize("work", [call_traced, call_untraced, query, lambda *_: None])
def test_work_outside_the_requests_span_leaves_a_gap(sdk, agent, work, place):
    inner = answers("503 Service Unavailable")(None) if place == "alone" else flask_app(sdk)

    def app(environ, start):
        body = inner(environ, start) if place == "after" else None
        work(sdk, agent)
        return body or inner(environ, start)

    ask_werkzeug(app)
    # A middleware's query has no receiver, so it matters only to a span that would show none of the request's work.
    has_gap = work in (call_traced, call_untraced) or (work is query and place == "alone")
    assert (count(sdk, "call "), count(sdk, "reply ")) == (has_gap, 0)


@pytest.mark.parametrize("is_meant", [True, False])
def test_a_root_span_after_the_requests_end_leaves_a_gap_unless_it_has_left_its_context_on_purpose(sdk, is_meant):
    inner, spans = flask_app(sdk), []
    inner.before_request(lambda: spans.append(get_current_span()))

    def app(environ, start):
        body = inner(environ, start)
        with use_span(spans[0] if is_meant else INVALID_SPAN), sdk.tracer.start_as_current_span("job", Context()):
            call_traced(sdk, None)
        return body

    assert (ask_werkzeug(app), count(sdk, "call ")) == (200, 0 if is_meant else 1)


def test_a_request_that_a_middleware_has_held_up_fails_once_and_its_first_span_has_a_gap(sdk, monkeypatch):
    monkeypatch.setattr("backtrail_opentelemetry.boundary._UNSEEN_FOR_NS", 0)
    inner = flask_app(sdk)
    inner.before_request(lambda: flask.abort(500))

    def app(environ, start):
        (watcher := threading.Thread(target=sdk.processor.catch_up)).start()
        watcher.join()
        del environ["HTTP_TRACEPARENT"]
        return inner(environ, start)

    assert (ask_werkzeug(app), judged(sdk), count(sdk, "call ")) == (500, [("GET /", 2), ("HTTP", 0)], 1)


async def await_cancelled(*_):
    (refresh := asyncio.create_task(asyncio.sleep(10))).cancel()
    await refresh


async def leave_unanswered(*_):
    pass


@pytest.mark.parametrize("app", [await_cancelled, leave_unanswered])
def test_an_asgi_request_that_a_middleware_gives_up_has_failed(sdk, app):
    assert (ask_uvicorn(app, lambda reader: reader.read())[0], judged(sdk)) == (500, [("HTTP", 2)])


def test_a_body_that_an_outer_middleware_breaks_has_failed(sdk):
    inner = flask_app(sdk)
    status = ask_werkzeug(lambda *request: (chunk + "!" for chunk in inner(*request)))
    assert (status, judged(sdk)) == (500, [("GET /", 0), ("GET /", 2)])


def test_a_body_that_its_client_leaves_is_closed_once(sdk):
    class Body:
        closes = 0

        def __iter__(self):
            return self

        def __next__(self):
            return b"."

        def close(self):
            self.closes += 1

    body, edge = Body(), boundary._Boundary(sdk.processor, sdk.tracer)
    watched = edge.wsgi(lambda *_: body, {"REQUEST_METHOD": "GET"}, None)
    next(iter(watched))
    watched.close()
    assert body.closes == 1


def test_a_forked_workers_first_request_starts_its_link(sdk, monkeypatch):
    started = []
    monkeypatch.setattr(sdk.processor._link, "pid", 0)
    monkeypatch.setattr(sdk.processor, "_start_link", started.append)
    meanwhile = []
    ask_werkzeug(lambda *request: (meanwhile.extend(started), answers("200 OK")(None)(*request))[1])
    assert meanwhile


def test_an_inject_into_a_response_that_only_the_boundary_sees_gives_no_trail_away(sdk):
    def app(_, start):
        with sdk.tracer.start_as_current_span("quote", propagate.extract(INBOUND), SpanKind.SERVER):
            propagate.inject(headers := {})
            start("200 OK", list(headers.items()))
        return []

    sent, edge = {}, boundary._Boundary(sdk.processor, sdk.tracer)
    edge.wsgi(app, {"REQUEST_METHOD": "GET"}, lambda _, headers: sent.update(headers))
    assert (sent["tracestate"], count(sdk, "call "), count(sdk, "reply ")) == ("other=1", 1, 1)
