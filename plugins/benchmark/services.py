"""Two services for `plugins/cases/bench.py`, which know nothing of Backtrail, and a loop of bare spans for `run.py`."""

import asyncio
import os
import socket
import sys
import time
from typing import Any

from opentelemetry import trace

ATTRIBUTES: dict[str, Any] = {
    "db.system.name": "postgresql",
    "db.namespace": "freight",
    "db.operation.name": "SELECT",
    "db.query.text": "SELECT cents, currency FROM lanes WHERE origin = $1 AND heaviest_g >= $2 ORDER BY cents LIMIT 1",
    "lane.origin": "terminal-gdansk-11",
    "lane.km": 873.25,
    "shipment.weight_g": 18400,
    "shipment.is_fragile": False,
    "shipper.account": "shipper_51c0ffee42aa",
}
SPANS_A_TURN = 2000
MOST_OPEN = 128

tracer, is_traced = trace.get_tracer("rates"), os.environ.get("TRACING") != "none"


def compute(left_ns: int) -> None:
    """Spins. A pause between two looks at the clock is another's time, and does not count."""
    last = time.perf_counter_ns()
    while left_ns > 0:
        step = time.perf_counter_ns() - last
        last += step
        left_ns -= step if step < 10_000 else 0


def work(plan: str) -> tuple[float, str | None]:
    """Takes the plan's `price` and `compute` steps. Returns the seconds to wait, and the URL to call after that."""
    steps, _, target = plan.partition("call/")
    words, seconds = iter(steps.split("/")), 0.0
    for word in words:
        if word == "price" and is_traced:
            with tracer.start_as_current_span("find lane", attributes=ATTRIBUTES | {"shipment.id": plan}):
                pass
        elif word == "compute":
            compute(int(next(words)) * 1000)
        elif word == "wait":
            seconds = int(next(words)) / 1000
    return seconds, f"http://{target}" if target else None


def flask_app() -> Any:
    import flask
    import requests

    app, session = flask.Flask("rates"), requests.Session()
    session.trust_env = False
    session.mount("http://", requests.adapters.HTTPAdapter(pool_maxsize=MOST_OPEN))

    @app.get("/<path:plan>")
    def run(plan: str) -> tuple[dict[str, int], int]:
        seconds, url = work(plan)
        if seconds:
            time.sleep(seconds)
        return {"cents": 1250}, session.get(url).status_code if url else 200

    return app


def fastapi_app() -> Any:
    import fastapi
    import httpx

    app, client = fastapi.FastAPI(), httpx.AsyncClient(trust_env=False, timeout=None)

    @app.get("/{plan:path}")
    async def run(plan: str, response: fastapi.Response) -> dict[str, int]:
        seconds, url = work(plan)
        if seconds:
            await asyncio.sleep(seconds)
        response.status_code = (await client.get(url)).status_code if url else 200
        return {"cents": 1250}

    return app


def serve(framework: str) -> None:
    """Becomes the framework's usual server, with one worker."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.set_inheritable(True)
    print(f"listening 127.0.0.1:{listener.getsockname()[1]}", flush=True)
    here, number = os.path.dirname(os.path.abspath(__file__)), listener.fileno()
    servers = {
        "flask": f"gunicorn services:flask_app() --bind fd://{number} --threads {MOST_OPEN} --keep-alive 3600 "
        "--timeout 0 --no-control-socket --chdir",
        "fastapi": f"uvicorn --factory services:fastapi_app --fd {number} --timeout-keep-alive 3600 "
        "--no-access-log --app-dir",
    }
    command = [sys.executable, "-m", *servers[framework].split(), here]
    if is_traced:
        command.insert(0, os.path.join(os.path.dirname(sys.executable), "opentelemetry-instrument"))
    os.execv(command[0], command)


def make_spans() -> None:
    """Prints the µs of CPU that a span took, once for each line of input."""
    for _ in sys.stdin:
        shipments = [ATTRIBUTES | {"shipment.id": os.urandom(8).hex()} for _ in range(99)]
        began = time.process_time_ns()
        for _ in range(SPANS_A_TURN // 100):
            with tracer.start_as_current_span("request", kind=trace.SpanKind.SERVER):
                for attributes in shipments:
                    tracer.start_span("find lane", attributes=attributes).end()
        if os.environ["OTEL_PYTHON_DISTRO"] != "backtrail":
            trace.get_tracer_provider().force_flush()  # type: ignore[attr-defined]
        print((time.process_time_ns() - began) / SPANS_A_TURN / 1000, flush=True)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        serve(sys.argv[1])
    else:
        make_spans()
