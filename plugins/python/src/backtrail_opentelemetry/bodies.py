"""Responses that break off. These frameworks' spans end before a body is made, and so miss a failure there."""

import asyncio
import contextlib
import functools
import os
import re
import stat
import sys
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator, Mapping, Sized
from contextvars import ContextVar
from types import ModuleType
from typing import Any

from opentelemetry.trace import Span

from . import clients
from .guard import suppress
from .patches import STOCK, on_import
from .processor import LAST_REQUEST, Processor

_BODILESS_STATUSES = ("1", "204", "304")
# With such a header, a proxy sends the file.
_LEFT_TO_PROXY = re.compile(r"x-[\w-]*(send-?file|accel-redirect|litespeed-location|reproxy)")

_Wsgi = Callable[..., Iterable[bytes]]


def install(processor: Processor) -> None:
    watcher = _Watcher(processor)
    on_import(f"{STOCK}.asgi", watcher.patch_asgi)
    on_import(f"{STOCK}.flask", watcher.patch_flask)
    on_import(f"{STOCK}.django.middleware.otel_middleware", watcher.patch_django)
    on_import("aiohttp.web_response", watcher.patch_aiohttp)
    on_import("falcon.app", lambda module: watcher.patch_app(module.App, "opentelemetry-falcon.span_key"))
    on_import("pyramid.router", lambda module: watcher.patch_app(module.Router, "opentelemetry-pyramid.span_key"))


def _is_on_disk(source: Any) -> bool:
    """Anything else that has `read`, such as an object store's answer, is sent in parts, and may break off."""
    with suppress(Exception):
        return stat.S_ISREG(os.fstat(source.fileno()).st_mode)
    return False


def _promised(method: object, status: object, headers: Iterable[Any]) -> int:
    """The bytes that the application owes by its response's `Content-Length`."""
    with suppress(Exception):
        values = {name.lower(): value for name, value in headers}
        length = int(values.get("content-length", 0))
        has_body = length and method != "HEAD" and not str(status).startswith(_BODILESS_STATUSES)
        if has_body and "transfer-encoding" not in values and not any(map(_LEFT_TO_PROXY.match, values)):
            return length
    return 0


def is_awaited(response: object) -> bool:
    """Whether the client of an aiohttp response is still there."""
    transport = getattr(getattr(response, "_req", None), "transport", None)
    return transport is not None and not transport.is_closing()


def _size(chunk: object) -> int:
    """What a part that is no `bytes` adds is not known, so it makes up for any length."""
    return len(chunk) if isinstance(chunk, bytes) else sys.maxsize


class _Body:
    """A WSGI server closes a body even if it has read none of it."""

    def __init__(self, chunks: Iterator[bytes], close: Callable[[], object]) -> None:
        self._chunks, self.close = chunks, close

    def __iter__(self) -> Iterator[bytes]:
        return self

    def __next__(self) -> bytes:
        return next(self._chunks)


class _Watcher:
    def __init__(self, processor: Processor) -> None:
        self._processor = processor

    @contextlib.contextmanager
    def _failing(self, span: Span) -> Iterator[None]:
        try:
            yield
        except (GeneratorExit, asyncio.CancelledError):
            # The client has left.
            raise
        except BaseException as error:
            self._processor.fail_late(span, error)
            raise

    def _watch(self, chunks: Iterable[bytes], span: Span, promised: Callable[[], int]) -> Iterator[bytes]:
        sent = 0
        with self._failing(span):
            # Not `yield from`, which would close the body a second time.
            for chunk in chunks:
                sent += _size(chunk)
                yield chunk
        self._check_length(span, sent, promised())

    def _check_length(self, span: Span, sent: int, promised: int) -> None:
        if sent < promised:
            self._processor.fail(span, EOFError("the body is shorter than its Content-Length"))

    async def _watch_async(self, chunks: AsyncIterable[bytes], span: Span, promised: int) -> AsyncIterator[bytes]:
        sent = 0
        with self._failing(span):
            async for chunk in chunks:
                sent += _size(chunk)
                yield chunk
        self._check_length(span, sent, promised)

    def _count_asgi(self, method: object, send: Any, spans: list[Span]) -> Any:
        """Not every server refuses a short body. A middleware may end one early because its client has left."""
        sent = promised = 0

        async def counting_send(message: Mapping[str, Any]) -> Any:
            nonlocal sent, promised
            kind, headers = message.get("type"), message.get("headers")
            if kind == "http.response.start" and isinstance(headers, list):
                texts = ((name.decode("latin1"), value) for name, value in headers)
                promised = _promised(method, message.get("status"), texts)
            elif kind != "http.response.body":
                # An extension sends a file.
                promised = 0
            elif promised:
                sent += _size(message.get("body", b""))
                if spans and not (message.get("more_body") or clients.has_left()):
                    self._check_length(spans[0], sent, promised)
            return await send(message)

        return counting_send

    def _watch_wsgi(self, app: _Wsgi, environ: dict[str, Any], start_response: Any, span_key: str) -> Any:
        """Leaves alone a body that is made already, and a file, for which a server has quicker ways."""
        method, promised = environ.get("REQUEST_METHOD"), 0

        def start(status: str, response_headers: Any, *args: Any, **kwargs: Any) -> Any:
            nonlocal promised
            promised = _promised(method, status, response_headers if isinstance(response_headers, list) else ())
            return start_response(status, response_headers, *args, **kwargs)

        body = app(environ, start)
        span, file_wrapper = environ.get(span_key), environ.get("wsgi.file_wrapper")
        is_wrapped = isinstance(file_wrapper, type) and isinstance(body, file_wrapper)
        is_file = hasattr(body, "read") or (is_wrapped and _is_on_disk(getattr(body, "filelike", None)))
        if span is not None and isinstance(body, list):
            self._check_length(span, sum(map(_size, body)), promised)
        if span is None or is_file or isinstance(body, Sized):
            return body
        return _Body(self._watch(body, span, lambda: promised), getattr(body, "close", lambda: None))

    def patch_asgi(self, asgi: ModuleType) -> None:
        """The span ends with the last message. A middleware may send that for a broken body, and raise later."""
        kind, spans = asgi.OpenTelemetryMiddleware, ContextVar[list[Span]]("backtrail-asgi-spans")
        stock_call, stock_wrap = kind.__call__, kind._get_otel_send

        def wrap(middleware: object, server_span: Span, *args: Any, **kwargs: Any) -> Any:
            spans.get([]).append(server_span)
            return stock_wrap(middleware, server_span, *args, **kwargs)

        @functools.wraps(stock_call)
        async def call(middleware: object, scope: Mapping[str, Any], receive: object, send: object) -> Any:
            own: list[Span] = []
            spans.set(own)
            if scope.get("type") == "http":
                send = self._count_asgi(scope.get("method"), send, own)
            try:
                return await stock_call(middleware, scope, clients.watch_asgi(receive), send)
            except Exception as error:
                for span in own:
                    self._processor.fail_late(span, error)
                raise

        kind.__call__, kind._get_otel_send = call, wrap

    def patch_aiohttp(self, module: ModuleType) -> None:
        """It sends a response after the span's end, in the request's own task. Before that, the handler gets errors."""
        stock_end = module.StreamResponse.write_eof

        def failing(stock: Callable[..., Any]) -> Callable[..., Any]:
            @functools.wraps(stock)
            async def send(response: Any, *args: Any, **kwargs: Any) -> Any:
                try:
                    return await stock(response, *args, **kwargs)
                except Exception as error:
                    if (span := LAST_REQUEST.get()) and not span.is_recording() and is_awaited(response):
                        self._processor.fail_late(span, error)
                    raise

            return send

        @functools.wraps(stock_end)
        async def end(response: Any, data: Any = b"") -> Any:
            # The writer counts down from the `Content-Length`, but a file's bytes pass it by.
            writer = None if hasattr(response, "_sendfile") else getattr(response, "_payload_writer", None)
            owed = getattr(writer, "length", None)
            if isinstance(owed, int) and owed > _size(data) and is_awaited(response) and (span := LAST_REQUEST.get()):
                promised = _promised(response._req.method, response.status, response.headers.items())
                self._check_length(span, 0, promised)
            return await stock_end(response, data)

        module.StreamResponse.write_eof = end
        module.StreamResponse.prepare = failing(module.StreamResponse.prepare)
        module.Response.write_eof = failing(module.Response.write_eof)

    def patch_flask(self, flask: Any) -> None:
        stock_wrap, span_key = flask._rewrapped_app, flask._ENVIRON_SPAN_KEY

        def wrap(*args: Any, **kwargs: Any) -> _Wsgi:
            stock_app: _Wsgi = stock_wrap(*args, **kwargs)

            def app(environ: dict[str, Any], start_response: object) -> Any:
                return self._watch_wsgi(stock_app, environ, start_response, span_key)

            return app

        flask._rewrapped_app = wrap

    def patch_app(self, kind: Any, span_key: str) -> None:
        """For a WSGI application whose instrumentation leaves its span in the request's environment."""
        stock_call = kind.__call__

        @functools.wraps(stock_call)
        def call(app: object, environ: dict[str, Any], start_response: object) -> Any:
            return self._watch_wsgi(functools.partial(stock_call, app), environ, start_response, span_key)

        kind.__call__ = call

    def patch_django(self, module: ModuleType) -> None:
        kind = module._DjangoMiddleware
        stock_process, span_key = kind.process_response, kind._environ_span_key

        def process_response(middleware: object, request: Any, response: Any) -> Any:
            span = request.META.get(span_key)
            promised = _promised(
                request.method, getattr(response, "status_code", 0), getattr(response, "headers", {}).items()
            )
            if span and not getattr(response, "streaming", False):
                if promised and getattr(response, "is_rendered", True):
                    self._check_length(span, _size(getattr(response, "content", None)), promised)
            elif span and not _is_on_disk(getattr(response, "file_to_stream", None)):
                chunks = response.streaming_content
                if getattr(response, "is_async", False):
                    response.streaming_content = self._watch_async(chunks, span, promised)
                else:
                    response.streaming_content = self._watch(chunks, span, lambda: promised)
            return stock_process(middleware, request, response)

        kind.process_response = process_response
