"""The Python service of the cases. README.md says what it must do."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc  # type: ignore[import-untyped]
import requests
from flask import Flask, Response
from opentelemetry import context, propagate, trace
from werkzeug.serving import make_server

app = Flask(__name__)
tracer = trace.get_tracer("cases")
released = threading.Semaphore(0)
pool = ThreadPoolExecutor()


@app.get("/<path:plan>")
def run(plan: str) -> tuple[str, int]:
    step, _, rest = plan.partition("/")
    match step:
        case "missing":
            return "", 404
        case "end":
            trace.get_current_span().end()
            return run(rest)
        case "panic":
            raise RuntimeError("out of parcels")
        case "hang":
            print("hanging", flush=True)
            released.acquire()
        case "release":
            released.release()
        case "call":
            return call(rest)
        case "retry":
            call(rest)
            return call(rest)
        case "outlive":
            pool.submit(outlive, tracer.start_span("work"), rest)
        case "late":
            pool.submit(late, context.get_current(), rest)
        case "publish":
            return publish(), 200
        case "consume":
            pool.submit(consume, rest)
    return "", 500 if step in ("fail", "outlive", "late") else 200


@app.get("/stream")
def stream() -> Iterator[str]:
    yield "."
    released.acquire()


@app.get("/inject")
def inject() -> Response:
    propagate.inject((response := Response()).headers)
    return response


@app.get("/short")
def short() -> Response:
    return Response(iter("."), headers={"content-length": "2"})


@app.get("/break")
def break_off() -> Iterator[str]:
    yield "."
    raise RuntimeError("out of parcels")


@app.get("/stall")
def stall() -> Iterator[str]:
    threading.Event().wait()
    yield "."


def call(target: str) -> tuple[str, int]:
    try:
        response = requests.get(f"http://{target}", timeout=60)
    except requests.ConnectionError:
        return "", 502
    return response.text, response.status_code


def outlive(span: trace.Span, target: str) -> None:
    released.acquire()
    with trace.use_span(span, end_on_exit=True):
        call(target)


def late(request: context.Context, target: str) -> None:
    released.acquire()
    with tracer.start_as_current_span("work", request):
        call(target)


def publish() -> str:
    message: dict[str, str] = {}
    with tracer.start_as_current_span("publish", kind=trace.SpanKind.PRODUCER):
        propagate.inject(message)
    return f"{message['traceparent']}/{message['tracestate']}"


def consume(message: str) -> None:
    parent, state = message.split("/")
    sender = propagate.extract({"traceparent": parent, "tracestate": state})
    with tracer.start_as_current_span("consume", sender, trace.SpanKind.CONSUMER) as span:
        span.set_status(trace.StatusCode.ERROR, "out of parcels")


def serve_rpc(request: bytes, rpc: grpc.ServicerContext) -> bytes | None:
    plan = request[2:].decode()
    if run(plan)[1] >= 500:
        rpc.abort(grpc.StatusCode.UNAVAILABLE, "out of parcels")
    return None if plan == "silent" else b""


methods = grpc.method_handlers_generic_handler("cases.Plans", {"Run": grpc.unary_unary_rpc_method_handler(serve_rpc)})
rpc_server = grpc.server(ThreadPoolExecutor(32), handlers=[methods])
rpc_port = rpc_server.add_insecure_port("127.0.0.1:0")
rpc_server.start()
server = make_server("127.0.0.1", 0, app, threaded=True)
print(f"listening 127.0.0.1:{server.port} 127.0.0.1:{rpc_port}", flush=True)
server.serve_forever()
