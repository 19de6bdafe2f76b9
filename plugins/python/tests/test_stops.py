"""Requests that their server cuts off or turns away, beside those that their client leaves."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import grpc
import pytest
import uvicorn
from conftest import outlines
from gunicorn.asgi.protocol import ASGIProtocol
from gunicorn.config import Config
from gunicorn.workers.gasgi import ASGIWorker
from opentelemetry.instrumentation.grpc import aio_server_interceptor, server_interceptor
from servers import flask_client, traced


def failures(sdk):
    return [span.get("status", {}).get("code") for span in sdk.recorded()].count(2)


def sides(sdk):
    pairs = [pair for span in sdk.recorded() for pair in span["attributes"]]
    return [pair["value"]["stringValue"] for pair in pairs if pair["key"] == "backtrail.ended_by"]


def listen(server, handler):
    handlers = {"C": grpc.unary_stream_rpc_method_handler(handler)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("a.B", handlers)])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    return grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]).unary_stream("/a.B/C")


@pytest.mark.parametrize(("grace", "leaves"), [(None, False), (0.05, False), (30, True)])
def test_a_grpc_call_that_a_stop_cuts_off_has_failed_and_one_that_is_left_meanwhile_has_not(sdk, grace, leaves):
    began, ended = threading.Event(), threading.Event()

    def handler(_, context):
        context.add_callback(ended.set)
        began.set()
        ended.wait(30)
        yield from ()

    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, interceptors=[server_interceptor(sdk.provider)])
        send = listen(server, handler)
        server.start()
        call = send(b"")
        assert began.wait(30)
        stopped = server.stop(grace)
        if leaves:
            call.cancel()
        stopped.wait()
    assert call.code() is not grpc.StatusCode.OK
    assert (failures(sdk), sides(sdk)) == ((0, ["unknown"]) if leaves else (1, ["server"]))


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("messages", [0, 1])
@pytest.mark.parametrize(("grace", "leaves"), [(None, False), (0.05, False), (30, True), ("cancels", False)])
def test_so_it_is_with_an_asynchronous_server(sdk, messages, grace, leaves):
    began = asyncio.Event()

    async def handler(*_):
        for _ in range(messages):
            yield b"moved"
        began.set()
        await asyncio.Event().wait()

    async def run():
        server = grpc.aio.server(interceptors=[aio_server_interceptor(sdk.provider)])
        send = listen(server, handler)
        await server.start()
        call = send(b"")
        await began.wait()
        if leaves:
            asyncio.get_running_loop().call_later(0.05, call.cancel)
        if grace == "cancels":
            others = [task for task in asyncio.all_tasks() - {asyncio.current_task()} if task.cancel()]
            await asyncio.wait(others)
        await asyncio.wait([asyncio.ensure_future(server.stop(None if grace == "cancels" else grace))])
        return call

    asyncio.run(run()).cancel()
    assert (failures(sdk), sides(sdk)) == ((0, ["unknown"]) if leaves else (1, ["server"]))
    assert leaves or outlines(sdk)[-1][0] == "entry"


@pytest.mark.parametrize(("closer", "failed"), [("client", 0), ("server", 1), (None, 1)])
def test_a_request_that_gunicorn_cancels_has_failed_unless_its_client_has_left(sdk, closer, failed):
    began, config = asyncio.Event(), Config()
    config.set("asgi_disconnect_grace_period", 0)

    async def app(scope, receive, send):
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": b"row", "more_body": True})
        began.set()
        await asyncio.Event().wait()

    async def run():
        worker = ASGIWorker(0, 0, [], None, 30, config, Mock())
        worker.loop, worker.asgi = asyncio.get_running_loop(), traced(sdk, app)
        connection = ASGIProtocol(worker)
        async with await worker.loop.create_server(lambda: connection, "127.0.0.1", 0) as server:
            with socket.create_connection(server.sockets[0].getsockname()) as client:
                client.sendall(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n")
                await began.wait()
                {"client": client.close, "server": connection._close_transport, None: connection._task.cancel}[closer]()
                await asyncio.wait([connection._task])
        worker.tmp.close()

    asyncio.run(run())
    assert (outlines(sdk)[-1][0], failures(sdk)) == ("entry", failed)


def test_a_request_over_uvicorns_limit_has_failed(sdk):
    async def run():
        server = uvicorn.Server(uvicorn.Config(Mock(), lifespan="off", limit_concurrency=1, log_config=None))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            serving = asyncio.create_task(server.serve([listener]))
            writer.write(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n")
            answer = await reader.read()
            writer.close()
            server.should_exit = True
            await serving
        return answer

    assert (asyncio.run(run()).split()[1], failures(sdk)) == (b"503", 1)


def test_a_request_that_an_outer_wsgi_middleware_fails_has_failed(sdk):
    client = flask_client(sdk, lambda: "ok")
    client.application.wsgi_app = Mock(side_effect=ConnectionError("the store of sessions is down"))
    with pytest.raises(ConnectionError):
        client.get("/")
    assert failures(sdk) == 1


async def serve_one_call(sdk, finish):
    began = asyncio.Event()

    async def handler(*_):
        began.set()
        await finish.wait()
        yield b"moved"

    server = grpc.aio.server(interceptors=[aio_server_interceptor(sdk.provider)])
    send = listen(server, handler)
    await server.start()
    call = send(b"")
    await began.wait()
    return server, call


def test_a_call_that_ends_while_its_loop_drains_after_an_interrupt_has_not_failed(sdk):
    finish = asyncio.Event()
    with asyncio.Runner() as runner:
        server, call = runner.run(serve_one_call(sdk, finish))
        try:
            raise KeyboardInterrupt
        except KeyboardInterrupt:
            finish.set()
            runner.run(server.stop(1))
    call.cancel()
    assert (failures(sdk), sides(sdk)) == (0, [])


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_call_that_a_stop_cuts_off_after_a_cancelled_wait_is_aborted(sdk):
    async def run():
        server, call = await serve_one_call(sdk, asyncio.Event())
        waiting = asyncio.ensure_future(server.wait_for_termination())
        await asyncio.sleep(0)
        waiting.cancel()
        await asyncio.wait([waiting])
        await asyncio.wait([asyncio.ensure_future(server.stop(5))])
        return call

    asyncio.run(run()).cancel()
    assert (sides(sdk), outlines(sdk)[-1][0]) == (["unknown"], "cancelled")


def test_a_python_call_that_its_connections_age_cuts_off_is_aborted(sdk):
    def handler(_, context):
        ended = threading.Event()
        if context.add_callback(ended.set):
            ended.wait(30)
        yield from ()

    options = [("grpc.max_connection_age_ms", 1000), ("grpc.max_connection_age_grace_ms", 100)]
    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, interceptors=[server_interceptor(sdk.provider)], options=options)
        send = listen(server, handler)
        server.start()
        code = send(b"").code()
    server.stop(None).wait()
    assert code is grpc.StatusCode.UNAVAILABLE
    assert (sides(sdk), outlines(sdk)[-1][0]) == (["unknown"], "cancelled")


def test_a_call_that_its_deadline_ends_was_given_up_by_its_client(sdk):
    def handler(_, context):
        ended = threading.Event()
        if context.add_callback(ended.set):
            ended.wait(30)
        yield from ()

    with ThreadPoolExecutor(1) as pool:
        server = grpc.server(pool, interceptors=[server_interceptor(sdk.provider)])
        send = listen(server, handler)
        server.start()
        assert send(b"", timeout=2).code() is grpc.StatusCode.DEADLINE_EXCEEDED
    server.stop(None).wait()
    assert (failures(sdk), sides(sdk), outlines(sdk)[-1][0]) == (0, ["client"], "cancelled")
