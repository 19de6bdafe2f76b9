"""What `run.py` measures: two services that know nothing of Backtrail, and a loop of bare spans."""

import itertools
import os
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

tracer, numbers = trace.get_tracer("rates"), itertools.count()


def work(shipment: str, spin_us: int) -> None:
    """With the server's and the client's spans, a request has 3.33 on average."""
    for _ in range(2 if next(numbers) % 3 == 0 else 1):
        with tracer.start_as_current_span("find lane", attributes=ATTRIBUTES | {"shipment.id": shipment}):
            pass
    until = time.perf_counter() + spin_us / 1e6
    while time.perf_counter() < until:
        pass


def flask_app() -> Any:
    import flask
    import requests

    app, session, callee = flask.Flask("rates"), requests.Session(), os.environ["CALLEE"]
    session.trust_env = False

    @app.get("/rates/<shipment>")
    def rate(shipment: str) -> tuple[dict[str, object], int]:
        work(shipment, int(flask.request.args["spin_us"]))
        return {"cents": session.get(f"{callee}/{shipment}").json()}, 500 if shipment == "bad" else 200

    return app


def fastapi_app() -> Any:
    import fastapi
    import httpx

    app, client, callee = fastapi.FastAPI(), httpx.AsyncClient(trust_env=False), os.environ["CALLEE"]

    @app.get("/rates/{shipment}")
    async def rate(shipment: str, spin_us: int, response: fastapi.Response) -> dict[str, object]:
        work(shipment, spin_us)
        response.status_code = 500 if shipment == "bad" else 200
        return {"cents": (await client.get(f"{callee}/{shipment}")).json()}

    return app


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
    make_spans()
