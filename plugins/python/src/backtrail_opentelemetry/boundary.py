"""A request as its server sees it. A middleware outside the instrumentation may answer it, fail it or hang."""

import asyncio
import functools
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any

from opentelemetry import propagate
from opentelemetry.context import Context
from opentelemetry.trace import Span, SpanKind, StatusCode, Tracer

from . import bodies, clients
from .claims import CURRENT, Request, unseen
from .guard import guarded, suppress
from .patches import on_import
from .processor import Processor
from .replies import without_calls

# A request that has not reached the instrumentation by then gets its span, so that a hang or a crash fires.
_UNSEEN_FOR_NS = 1_000_000_000
_METHODS = frozenset(("GET", "HEAD", "POST", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH"))
_SETTINGS = ("", "FLASK_", "DJANGO_", "FASTAPI_", "STARLETTE_", "FALCON_", "PYRAMID_", "ASGI_")
_WSGI_WORKERS = {"sync": "SyncWorker", "gthread": "ThreadWorker", "base_async": "AsyncWorker"}
_QUIETLY = suppress(Exception)

_Wsgi = Callable[..., Iterable[bytes]]


class OuterError(Exception):
    """Never raised. It labels a 5xx that the instrumentation did not see."""


def install(processor: Processor, tracer: Tracer) -> None:
    boundary = _Boundary(processor, tracer)
    processor.chores.append(boundary.begin_old_requests)
    os.register_at_fork(after_in_child=unseen.clear)
    on_import("flask.app", boundary.patch_flask)
    on_import("werkzeug.serving", boundary.patch_werkzeug)
    for name, kind in _WSGI_WORKERS.items():
        on_import(f"gunicorn.workers.{name}", functools.partial(boundary.patch_gunicorn, kind))
    for name in ("h11_impl", "httptools_impl"):
        on_import(f"uvicorn.protocols.http.{name}", boundary.patch_uvicorn)
    on_import("uvicorn.middleware.wsgi", _patch_wsgi_adapter)


def _patch_wsgi_adapter(module: ModuleType) -> None:
    """Uvicorn's own adapter calls the application in a thread that lacks the request's context."""
    stock_init = module.WSGIResponder.__init__

    @functools.wraps(stock_init)
    def init(responder: Any, app: _Wsgi, *args: Any, **kwargs: Any) -> None:
        stock_init(responder, functools.partial(_call_for, CURRENT.get(), app), *args, **kwargs)

    module.WSGIResponder.__init__ = init


def _call_for(request: Request | None, app: _Wsgi, *args: Any) -> Iterable[bytes]:
    # It stays set, since a lazy body may start the span.
    CURRENT.set(request)
    return app(*args)


def start_request_span(tracer: Tracer, carrier: Mapping[str, Any], start_ns: int | None = None) -> Span:
    """A server's span for a WSGI environment or an ASGI scope."""
    headers, method = _headers(carrier), carrier.get("REQUEST_METHOD") or carrier["method"]
    attributes = {"http.request.method": method if method in _METHODS else "_OTHER", "url.path": _path(carrier)}
    if "user-agent" in headers:
        attributes["user_agent.original"] = headers["user-agent"][0]
    return tracer.start_span("HTTP", propagate.extract(headers, Context()), SpanKind.SERVER, attributes, None, start_ns)


def _headers(carrier: Mapping[str, Any]) -> dict[str, list[str]]:
    if "REQUEST_METHOD" in carrier:
        pairs = list(carrier.items())
        return {key[5:].lower().replace("_", "-"): [value] for key, value in pairs if key.startswith("HTTP_")}
    headers: dict[str, list[str]] = {}
    for name, value in carrier["headers"]:
        headers.setdefault(name.decode("latin-1"), []).append(value.decode("latin-1"))
    return headers


def _addresses(carrier: Mapping[str, Any]) -> tuple[str, ...]:
    """An instrumentation looks for its exclusions in the path or in the whole URL, with or without the query."""
    scheme, host = carrier.get("wsgi.url_scheme") or carrier.get("scheme"), _headers(carrier).get("host", [""])[0]
    url, query = f"{scheme}://{host}{carrier.get('SCRIPT_NAME', '')}{_path(carrier)}", carrier.get("QUERY_STRING")
    return _path(carrier), url, f"{url}?{query}" if query else url


def _path(carrier: Mapping[str, Any]) -> str:
    return str(carrier.get("PATH_INFO") or carrier.get("path") or "/")


class _Boundary:
    def __init__(self, processor: Processor, tracer: Tracer) -> None:
        self._processor, self._tracer = processor, tracer
        settings = [os.environ.get(f"OTEL_PYTHON_{name}EXCLUDED_URLS", "") for name in _SETTINGS]
        self._exclusions = [url.strip() for setting in settings for url in setting.split(",") if url.strip()]

    def count_loss(self) -> None:
        self._processor.count_loss()

    def _begin(self, carrier: Mapping[str, Any]) -> Request:
        # A forked worker has no link until it is used, and the link's thread finds the requests that hang.
        with _QUIETLY:
            self._processor.link()
        CURRENT.set(request := Request(carrier))
        unseen[request] = None
        return request

    def _start_span(self, request: Request) -> None:
        """Only the first caller takes the request from `unseen`."""
        is_first, addresses = unseen.pop(request, False) is None, _addresses(request.carrier)
        if is_first and not any(re.search(url, address) for url in self._exclusions for address in addresses):
            request.own = start_request_span(self._tracer, request.carrier, request.start_ns)

    @guarded
    def begin_old_requests(self) -> None:
        for request in list(unseen):
            if request.inner is not None:
                unseen.pop(request, None)
            elif time.time_ns() >= request.start_ns + _UNSEEN_FOR_NS:
                self._start_span(request)
                if not request.is_open:
                    self._end_span(request, None)
                elif request.own and request.status:
                    self._processor.streams.sending.add(request.own)

    def _note_status(self, request: Request, status: int) -> None:
        request.status = status
        if request.own:
            self._processor.streams.sending.add(request.own)

    @guarded
    def _end(self, request: Request, error: BaseException | None) -> None:
        request.is_open = False
        inner, request.inner = request.inner, None
        if inner is None and not request.is_claimed:
            self._start_span(request)
        unseen.pop(request, None)
        if inner is not None and (error is not None or request.status >= 500):
            self._processor.fail(inner, error or OuterError(f"answered {request.status}"))
        if inner is not None and request.own is not None:
            # A middleware has held the request up, so this span stands only for its time. The other has its outcome.
            request.own.add_link(inner.get_span_context())
            request.note_stray(inner.get_span_context().trace_id, False)
            request.status, error = 0, None
        self._end_span(request, error)

    def _end_span(self, request: Request, error: BaseException | None) -> None:
        span, request.own = request.own, None
        if span is None:
            return
        if request.status:
            span.set_attribute("http.response.status_code", request.status)
        if error is not None:
            span.set_attribute("error.type", type(error).__qualname__)
        if error is not None or request.status >= 500:
            span.set_status(StatusCode.ERROR)
        # This span is never current, so the request's work has begun traces of its own.
        self._processor.note_missing(span, request.strayed)
        span.end()

    def wsgi(self, app: _Wsgi, environ: dict[str, Any], start_response: Any) -> Iterable[bytes]:
        if environ.get("HTTP_UPGRADE", "").lower() == "websocket":
            # Its library uses the socket itself, and ends a sound exchange by an exception or a special body.
            return app(environ, start_response)
        request = self._begin(environ)

        def start(status: str, *args: Any, **kwargs: Any) -> Any:
            with _QUIETLY:
                self._note_status(request, int(status[:3]))
                args = without_calls(args[0]) if type(args[0]) is list else args[0], *args[1:]
            return start_response(status, *args, **kwargs)

        try:
            body = app(environ, start)
        except BaseException as error:
            self._end(request, error)
            raise
        # With no status, a middleware that is a generator has not run yet.
        if not (request.status and bodies.needs_no_watch(body, environ)):
            return _LazyBody(body, functools.partial(self._end, request))
        self._end(request, None)
        return body

    async def asgi(self, app: Any, cycle: Any, scope: Mapping[str, Any], receive: object, send: Any) -> Any:
        request = self._begin(scope)

        def noting_send(message: Mapping[str, Any]) -> Any:
            if message.get("type") == "http.response.start" and isinstance(status := message.get("status"), int):
                self._note_status(request, status)
                with _QUIETLY:
                    if type(given := message.get("headers")) is list and (kept := without_calls(given)) is not given:
                        message = {**message, "headers": kept}
            return send(message)

        def is_awaited() -> bool:
            return not (cycle.response_complete or cycle.disconnected)

        failure: BaseException | None = None
        try:
            result = await app(scope, receive, noting_send)
            failure = EOFError("the application returned before the end of its response") if is_awaited() else None
            return result
        except asyncio.CancelledError as error:
            failure = error if is_awaited() else None
            raise
        except Exception as error:
            # A server raises an `OSError` for a client that has left.
            failure = None if (isinstance(error, OSError) and request.status) or clients.has_left() else error
            raise
        finally:
            with _QUIETLY:
                if request.inner and cycle.transport.get_write_buffer_size():
                    self._processor.note_unsent(request.inner, cycle.transport)
            self._end(request, failure)
            # The exception refers to this frame.
            failure = None

    def _wrapped(self, app: _Wsgi) -> _Wsgi:
        return app if type(app) is _Application else _Application(self, app)

    def patch_flask(self, module: ModuleType) -> None:
        """For a server that loads its application in C, as uWSGI does."""
        stock_call = module.Flask.__call__

        @functools.wraps(stock_call)
        def call(app: object, environ: dict[str, Any], start_response: object) -> Any:
            if (outer := CURRENT.get()) is not None and outer.is_open:
                return stock_call(app, environ, start_response)
            return self.wsgi(functools.partial(stock_call, app), environ, start_response)

        module.Flask.__call__ = call

    def patch_werkzeug(self, module: ModuleType) -> None:
        stock_run = module.WSGIRequestHandler.run_wsgi

        @functools.wraps(stock_run)
        def run(handler: Any) -> Any:
            handler.server.app = self._wrapped(handler.server.app)
            return stock_run(handler)

        module.WSGIRequestHandler.run_wsgi = run

    def patch_gunicorn(self, name: str, module: ModuleType) -> None:
        kind = getattr(module, name)
        stock_handle = kind.handle_request

        @functools.wraps(stock_handle)
        def handle(worker: Any, *args: Any, **kwargs: Any) -> Any:
            worker.wsgi = self._wrapped(worker.wsgi)
            return stock_handle(worker, *args, **kwargs)

        kind.handle_request = handle

    def patch_uvicorn(self, module: ModuleType) -> None:
        stock_run = module.RequestResponseCycle.run_asgi

        @functools.wraps(stock_run)
        async def run(cycle: Any, app: Any) -> None:
            await stock_run(cycle, functools.partial(self.asgi, app, cycle))

        module.RequestResponseCycle.run_asgi = run


class _Application:
    def __init__(self, boundary: _Boundary, app: _Wsgi) -> None:
        self._boundary, self.__wrapped__ = boundary, app

    def __call__(self, environ: dict[str, Any], start_response: object) -> Iterable[bytes]:
        return self._boundary.wsgi(self.__wrapped__, environ, start_response)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__wrapped__, name)


class _LazyBody:
    """Ends its request when the server closes it, or when it raises."""

    def __init__(self, body: Iterable[bytes], end: Callable[[BaseException | None], object]) -> None:
        self._body, self._end = body, [end]

    def __iter__(self) -> Iterator[bytes]:
        try:
            # `yield from` would close the body a second time.
            for chunk in self._body:  # noqa: UP028
                yield chunk
        except GeneratorExit:
            raise
        except BaseException as error:
            self._finish(error)
            raise
        self._finish(None)

    def close(self) -> None:
        try:
            getattr(self._body, "close", lambda: None)()
        finally:
            self._finish(None)

    def _finish(self, error: BaseException | None) -> None:
        if self._end:
            self._end.pop()(error)
