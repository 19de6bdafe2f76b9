"""Responses that break off. These frameworks' spans end before a body is made, and so miss a failure there."""

import asyncio
import contextlib
import functools
import os
import re
import stat
import sys
from collections.abc import AsyncIterable, AsyncIterator, Callable, Generator, Iterable, Iterator, Mapping, Sized
from contextvars import ContextVar
from types import ModuleType
from typing import Any

from opentelemetry import context as contexts
from opentelemetry.trace import Span, get_current_span

from . import claims, clients
from .api import LAST_REQUEST, MAY_STREAM
from .guard import suppress
from .patches import STOCK, on_import
from .processor import Processor
from .spans import Span as RecordedSpan
from .steps import Steps

_BODILESS_STATUSES = ("1", "204", "304")
# With such a header, a proxy sends the file.
_LEFT_TO_PROXY = re.compile(r"x-[\w-]*(send-?file|accel-redirect|litespeed-location|reproxy)")
_ASGI_BEFORE_BODY = tuple(f"http.response.{name}" for name in ("start", "early_hint", "push", "debug"))
_END: Any = object()

_Wsgi = Callable[..., Iterable[bytes]]


class ResponseError(Exception):
    """Never raised. It gives the failure its label."""


def install(processor: Processor) -> None:
    watcher = _Watcher(processor)
    on_import(f"{STOCK}.asgi", watcher.patch_asgi)
    on_import(f"{STOCK}.flask", watcher.patch_flask)
    on_import(f"{STOCK}.django.middleware.otel_middleware", watcher.patch_django)
    on_import("django.core.handlers.wsgi", watcher.patch_django_wsgi)
    on_import("django.core.handlers.asgi", watcher.patch_django_asgi)
    on_import("aiohttp.web_response", watcher.patch_aiohttp)
    on_import("gunicorn.http.wsgi", watcher.patch_gunicorn)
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


def _holds_head_back(headers: Iterable[Any]) -> bool:
    """Whether the ASGI server sends this head only with a part of the body. A request does not name its server."""
    if "uvicorn.server" in sys.modules:
        return False
    if "granian._granian" in sys.modules:
        return not any("text/event-stream" in repr(pair) for pair in headers)
    return "daphne.server" in sys.modules


def is_awaited(response: object) -> bool:
    """Whether the client of an aiohttp response is still there."""
    transport = getattr(getattr(response, "_req", None), "transport", None)
    return transport is not None and not transport.is_closing()


def _size(chunk: object) -> int:
    """What a part that is no `bytes` adds is not known, so it makes up for any length."""
    return len(chunk) if isinstance(chunk, bytes) else sys.maxsize


def _shortfall(sent: int, promised: int) -> EOFError | None:
    return EOFError("the body is shorter than its Content-Length") if sent < promised else None


def _is_made(body: object) -> bool:
    """Flask hides even a list in an iterator, which knows the response or the inner iterator that it must close."""
    if type(body).__name__ != "ClosingIterator":
        return isinstance(body, list | tuple)
    owners = (getattr(close, "__self__", None) for close in getattr(body, "_callbacks", ()))
    return any(_is_made(getattr(owner, "response", owner)) for owner in owners)


def _known_chunks(body: Any) -> list[object] | None:
    """The parts of a body that can neither fail nor run any of the application's code, as most of Flask's cannot."""
    if isinstance(body, list):
        return body
    if type(body).__name__ != "ClosingIterator" or len(callbacks := getattr(body, "_callbacks", [])) != 2:
        return None
    encoder, response = getattr(callbacks[0], "__self__", None), getattr(callbacks[1], "__self__", None)
    is_plain = getattr(encoder, "__name__", "") == "_iter_encoded" and not getattr(response, "_on_close", True)
    chunks = getattr(response, "response", None)
    return chunks if is_plain and type(chunks) is list and len(chunks) == 1 and type(chunks[0]) is bytes else None


def needs_no_watch(body: object, environ: Mapping[str, Any]) -> bool:
    """Whether a WSGI body cannot fail, is watched here already, or would be sent otherwise inside a wrapper."""
    if isinstance(body, _Body | Sized) or _known_chunks(body) is not None or hasattr(body, "read"):
        return True
    return type(body) is environ.get("wsgi.file_wrapper")


class _Reply:
    #: An ASGI response lacks its last message, and perhaps its first.
    is_unfinished = False
    #: The server has raised for a part of the body that came after its client had left.
    is_excused = False


class _Body:
    """A WSGI server closes a body even if it has read none of it."""

    def __init__(
        self,
        chunks: Generator[bytes, None, None],
        close: Callable[[], object],
        steps: Steps,
        release: Callable[[], object],
    ) -> None:
        self._chunks, self._close, self._steps, self._release = chunks, close, steps, release

    def close(self) -> None:
        try:
            with self._steps.step():
                self._close()
        finally:
            if not getattr(self._chunks, "gi_running", False):
                self._chunks.close()
                self._release()

    def __iter__(self) -> Iterator[bytes]:
        return self

    def __next__(self) -> bytes:
        return next(self._chunks)


class _Watcher:
    def __init__(self, processor: Processor) -> None:
        self._processor = processor

    @contextlib.contextmanager
    def _sending(self, span: Span, is_streamed: bool, promised: Callable[[], int]) -> Iterator[Callable[[Any], None]]:
        """Gives a function that counts a chunk. A streamed body keeps its request in flight."""
        sequel = self._processor.begin_body(span) if is_streamed else None
        failure: BaseException | None = None
        sent, last = 0, b""

        def count(chunk: Any) -> None:
            nonlocal sent, last
            if not sent:
                self._processor.streams.sending.add(span)
            sent, last = sent + _size(chunk), chunk
            self._processor.streams.note_progress(span, sent < promised())

        try:
            yield count
            failure = _shortfall(sent, promised())
        except (GeneratorExit, asyncio.CancelledError) as error:
            # A server closes a body whose client has left, or whose last chunk it has refused.
            if isinstance(error, asyncio.CancelledError) and not clients.has_left():
                self._processor.end_early(sequel or span, "unknown")
            if not isinstance(last, bytes | bytearray | memoryview):
                failure = TypeError("a part of the body is no bytes")
            raise
        except BaseException as error:
            failure = error
            raise
        finally:
            if sequel:
                self._processor.end_body(span, sequel, failure)
            elif failure is not None:
                self._processor.fail(span, failure)
            else:
                self._processor.release(span)
            # The exception refers to this frame.
            failure = None

    def _watch(
        self, chunks: Iterable[bytes], span: Span, promised: Callable[[], int], steps: Steps, is_streamed: bool
    ) -> Generator[bytes, None, None]:
        with self._sending(span, is_streamed, promised) as count:
            with steps.step():
                rest = iter(chunks)
            while True:
                with steps.step():
                    chunk = next(rest, _END)
                if chunk is _END:
                    return
                count(chunk)
                yield chunk

    async def _watch_async(self, chunks: AsyncIterable[bytes], span: Span, promised: int) -> AsyncIterator[bytes]:
        steps, rest = Steps(span), aiter(chunks)
        with self._sending(span, True, lambda: promised) as count:
            while True:
                with steps.step():
                    chunk = await anext(rest, _END)
                if chunk is _END:
                    return
                count(chunk)
                yield chunk

    def _check_length(self, span: Span, sent: int, promised: int) -> None:
        if error := _shortfall(sent, promised):
            self._processor.fail(span, error)

    def _count_asgi(self, method: object, send: Any, spans: list[Span], reply: _Reply) -> Any:
        """Not every server refuses a short body. A middleware may end one early because its client has left."""
        sent, status, is_withheld = 0, None, _holds_head_back(())
        # The response's headers, for as long as its body is being counted.
        headers: list[Any] = []

        async def counting_send(message: Mapping[str, Any]) -> Any:
            nonlocal sent, status, headers, is_withheld
            kind = message.get("type")
            if is_withheld and kind not in _ASGI_BEFORE_BODY:
                is_withheld = False
                self._processor.streams.sending.update(spans[:1])
            if kind != "http.response.body":
                # Any other message than the start may be an extension's, which sends a file.
                given = message.get("headers") if kind == "http.response.start" else None
                status, headers = message.get("status"), given[:] if isinstance(given, list) else []
                if kind == "http.response.start" and not (is_withheld and _holds_head_back(headers)):
                    self._processor.streams.sending.update(spans[:1])
            elif headers:
                sent += _size(message.get("body", b""))
                if spans and (message.get("more_body") or self._processor.streams.owing):
                    is_fixed = any(pair[0].lower() == b"content-length" for pair in headers)
                    self._processor.streams.note_progress(spans[0], is_fixed and bool(message.get("more_body")))
                may_be_whole = message.get("more_body") or (b"content-length", b"%d" % sent) in headers
                if spans and not (may_be_whole or clients.has_left()):
                    texts = ((name.decode("latin1"), value) for name, value in headers)
                    self._check_length(spans[0], sent, _promised(method, status, texts))
            # If `send` raises, the client may have left.
            reply.is_unfinished = False
            try:
                result = await send(message)
            except Exception:
                # Hypercorn refuses the end of a body that a middleware has cut short for that reason.
                span = spans[0] if spans and clients.has_left() else None
                if isinstance(span, RecordedSpan) and span.status.is_unset and kind == "http.response.body":
                    reply.is_excused = True
                    span._place.excuse()
                raise
            reply.is_unfinished = kind in _ASGI_BEFORE_BODY or bool(message.get("more_body"))
            return result

        return counting_send

    def _watch_wsgi(self, app: _Wsgi, environ: dict[str, Any], start_response: Any, span_key: str) -> Any:
        """Leaves alone a body that is made already, and a file, for which a server has quicker ways."""
        claims.claim()
        method = environ.get("REQUEST_METHOD")
        head: tuple[str, list[Any]] = "", []

        def start(status: str, response_headers: Any, *args: Any, **kwargs: Any) -> Any:
            nonlocal head
            head = status, response_headers[:] if isinstance(response_headers, list) else []
            span = environ.get(span_key)
            # Falcon encodes a response after its instrumentation has taken the status.
            is_error = str(status).startswith("5")
            if is_error and isinstance(span, RecordedSpan) and span.status.is_unset and not span._has_failed():
                self._processor.fail(span, ResponseError(f"answered {str(status)[:3]}"))
            return self._processor.streams.withhold(span, start_response(status, response_headers, *args, **kwargs))

        token = MAY_STREAM.set(lambda: environ.get(span_key))
        try:
            body = app(environ, start)
        except BaseException as error:
            if (span := environ.get(span_key)) is not None:
                self._processor.fail(span, error)
            raise
        finally:
            MAY_STREAM.reset(token)
        if (span := environ.get(span_key)) is None:
            return body
        if (known := _known_chunks(body)) is not None:
            if ("Content-Length", str(sent := sum(map(_size, known)))) not in head[1]:
                self._check_length(span, sent, _promised(method, *head))
            self._processor.release(span)
            return body
        file_wrapper = environ.get("wsgi.file_wrapper")
        is_wrapped = isinstance(file_wrapper, type) and isinstance(body, file_wrapper)
        is_file = hasattr(body, "read") or (is_wrapped and _is_on_disk(getattr(body, "filelike", None)))
        release = functools.partial(self._processor.release, span)
        if is_file or isinstance(body, Sized):
            release()
            return body
        steps, is_streamed = Steps(span), not _is_made(body)
        if is_streamed:
            self._processor.hold(span)
        else:
            release()
        chunks = self._watch(body, span, lambda: _promised(method, *head), steps, is_streamed)
        return _Body(chunks, getattr(body, "close", lambda: None), steps, release)

    def patch_asgi(self, asgi: ModuleType) -> None:
        """The span ends with the last message. A middleware may send that for a broken body, and raise later."""
        kind, spans = asgi.OpenTelemetryMiddleware, ContextVar[list[Span]]("backtrail-asgi-spans")
        stock_call, stock_wrap = kind.__call__, kind._get_otel_send

        def wrap(middleware: object, server_span: Span, name: str, scope: Any, *args: Any, **kwargs: Any) -> Any:
            spans.get([]).append(server_span)
            if _holds_head_back(()) and scope.get("type") == "http":
                self._processor.streams.withhold(server_span, None)
            return stock_wrap(middleware, server_span, name, scope, *args, **kwargs)

        @functools.wraps(stock_call)
        async def call(middleware: object, scope: Mapping[str, Any], receive: object, send: object) -> Any:
            own: list[Span] = []
            spans.set(own)
            claims.claim()
            reply = _Reply()
            if scope.get("type") == "http":
                reply.is_unfinished = True
                send = self._count_asgi(scope.get("method"), send, own, reply)
            try:
                result = await stock_call(middleware, scope, clients.watch_asgi(receive), send)
            except Exception as error:
                for span in () if reply.is_excused else own:
                    self._processor.fail_late(span, error)
                raise
            if own and reply.is_unfinished and not clients.has_left():
                self._processor.fail_late(own[0], EOFError("the application returned before the end of its response"))
            return result

        kind.__call__, kind._get_otel_send = call, wrap

    def patch_aiohttp(self, module: ModuleType) -> None:
        """It sends a response after the span's end, in the request's own task. Before that, the handler gets errors."""
        stock_end = module.StreamResponse.write_eof

        def failing(stock: Callable[..., Any]) -> Callable[..., Any]:
            @functools.wraps(stock)
            async def send(response: Any, *args: Any, **kwargs: Any) -> Any:
                span = LAST_REQUEST.get()
                if span is None or span.is_recording():
                    return await stock(response, *args, **kwargs)
                is_outside = get_current_span().get_span_context().trace_id != span.get_span_context().trace_id
                try:
                    with Steps(span).step() if is_outside else contextlib.nullcontext():
                        return await stock(response, *args, **kwargs)
                except Exception as error:
                    if is_awaited(response):
                        self._processor.fail_late(span, error)
                    elif getattr(getattr(response, "_req", None), "method", None) != "CONNECT":
                        clients.if_dismissed(lambda: self._processor.fail_late(span, clients.HangUpError()))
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

        module.StreamResponse.write_eof = failing(end)
        module.StreamResponse.prepare = failing(module.StreamResponse.prepare)
        module.Response.write_eof = failing(module.Response.write_eof)

    def patch_gunicorn(self, module: ModuleType) -> None:
        """Its timeout raises `SystemExit`, even in a write. It then closes the body as if the client had left."""
        kind, earlier = module.Response, "_backtrail_earlier_request"
        stock_init = kind.__init__

        @functools.wraps(stock_init)
        def init(response: object, *args: Any, **kwargs: Any) -> None:
            stock_init(response, *args, **kwargs)
            vars(response)[earlier] = LAST_REQUEST.get()

        def failing(stock: Callable[..., Any]) -> Callable[..., Any]:
            @functools.wraps(stock)
            def send(response: object, *args: Any, **kwargs: Any) -> Any:
                try:
                    return stock(response, *args, **kwargs)
                except SystemExit as error:
                    if (span := LAST_REQUEST.get()) and span is not vars(response).get(earlier):
                        self._processor.fail(span, error)
                    raise

            return send

        kind.__init__ = init
        kind.write, kind.write_file, kind.close = map(failing, (kind.write, kind.write_file, kind.close))

    def patch_flask(self, flask: Any) -> None:
        stock_wrap, span_key = flask._rewrapped_app, flask._ENVIRON_SPAN_KEY
        activation_key, token_key = flask._ENVIRON_ACTIVATION_KEY, flask._ENVIRON_TOKEN

        def wrap(*args: Any, **kwargs: Any) -> _Wsgi:
            stock_app: _Wsgi = stock_wrap(*args, **kwargs)

            def app(environ: dict[str, Any], start_response: object) -> Any:
                try:
                    return self._watch_wsgi(stock_app, environ, start_response, span_key)
                except Exception:
                    # A teardown function that raises keeps the instrumentation's own from ending the span.
                    span = environ.get(span_key)
                    if span and span.is_recording() and (activation := environ.pop(activation_key, None)):
                        activation.__exit__(None, None, None)
                        if token := environ.pop(token_key, None):
                            contexts.detach(token)
                    raise

            return app

        flask._rewrapped_app = wrap

    def patch_app(self, kind: Any, span_key: str) -> None:
        """For a WSGI application whose instrumentation leaves its span in the request's environment."""
        stock_call = kind.__call__

        @functools.wraps(stock_call)
        def call(app: object, environ: dict[str, Any], start_response: object) -> Any:
            return self._watch_wsgi(functools.partial(stock_call, app), environ, start_response, span_key)

        kind.__call__ = call

    @contextlib.contextmanager
    def _serving(self, earlier: Span | None) -> Iterator[None]:
        """For code outside Django's middleware, where a server may refuse a header. `earlier` is another request."""
        try:
            yield
        except Exception as error:
            # An ASGI server raises an `OSError` if the client has left.
            if (span := LAST_REQUEST.get()) and span is not earlier and not isinstance(error, OSError):
                self._processor.fail(span, error)
            raise

    def patch_django_wsgi(self, module: ModuleType) -> None:
        stock_call = module.WSGIHandler.__call__

        @functools.wraps(stock_call)
        def call(*args: Any, **kwargs: Any) -> Any:
            with self._serving(LAST_REQUEST.get()):
                return stock_call(*args, **kwargs)

        module.WSGIHandler.__call__ = call

    def patch_django_asgi(self, module: ModuleType) -> None:
        kind = module.ASGIHandler
        stock_handle, stock_send = kind.handle, kind.send_response
        earlier = ContextVar[Span | None]("backtrail-earlier-request")

        @functools.wraps(stock_handle)
        async def handle(handler: object, scope: object, receive: object, send: object) -> Any:
            earlier.set(LAST_REQUEST.get())
            return await stock_handle(handler, scope, clients.watch_asgi(receive), send)

        @functools.wraps(stock_send)
        async def send_response(*args: Any, **kwargs: Any) -> Any:
            with self._serving(earlier.get(None)):
                return await stock_send(*args, **kwargs)

        kind.handle, kind.send_response = handle, send_response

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
                chunks, closers = response.streaming_content, getattr(response, "_resource_closers", [])
                if getattr(response, "is_async", False):
                    response.streaming_content = self._watch_async(chunks, span, promised)
                else:
                    # Closing the body is a step too, in which its own spans may end.
                    steps = Steps(span)
                    closers[:] = [steps.step()(close) for close in closers]
                    response.streaming_content = self._watch(chunks, span, lambda: promised, steps, True)
                closers.append(functools.partial(self._processor.release, span))
                self._processor.hold(span)
                # Under ASGI the head may go before the body is made.
                if hasattr(request, "scope") and not _holds_head_back(response.headers.items()):
                    self._processor.streams.sending.add(span)
                else:
                    self._processor.streams.withhold(span, None)
            return stock_process(middleware, request, response)

        kind.process_response = process_response
