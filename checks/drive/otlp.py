"""Plays requests as a stock OpenTelemetry SDK would export them: no trails, no counts, and some batches sent twice."""

import asyncio
import json
import random
import time
from typing import Any

from checks.drive.bodies import digest, span_digest
from checks.drive.cluster import Cluster
from checks.drive.http import Endpoint
from checks.events import Export, Request, Trigger
from checks.history import Recorder

# A little under the 5 s for which a stock SDK holds a batch, so that a busy client still keeps to that.
_BATCH_SECONDS = 4.5


class Exporter:
    def __init__(self, cluster: Cluster, recorder: Recorder, *, batches: bool) -> None:
        self._endpoints = {node.name: Endpoint(node.otlp, 3) for node in cluster.role("agent")}
        self._recorder, self._batches = recorder, batches

    async def play(self, request: Request, fails: bool, rng: random.Random) -> Trigger | None:
        """With batches each visit is exported at a time of its own. Otherwise callees go first, and the entry last."""
        start_ns = time.time_ns()

        async def play_visit(place: int) -> Export:
            spans = [_span(request, place, number, start_ns) for number in range(request.visits[place].spans)]
            if place == 0 and fails:
                spans[0]["status"] = {"code": 2}
            await asyncio.sleep(rng.uniform(0, _BATCH_SECONDS) if self._batches else 0)
            export = await self._send(request, place, spans)
            if place and rng.random() < 0.3:
                await self._send(request, place, rng.sample(spans, rng.randint(1, len(spans))))
            return export

        visits = map(play_visit, reversed(range(len(request.visits))))
        *_, export = await asyncio.gather(*visits) if self._batches else [await visit for visit in visits]
        if not fails:
            return None
        host = request.visits[0].host
        trigger = Trigger(request.trace, host, "error", export.sent, export.received, export.status == 200)
        self._recorder.add(trigger)
        return trigger

    async def _send(self, request: Request, place: int, spans: list[dict[str, Any]]) -> Export:
        visit = request.visits[place]
        names = {"service.name": visit.service, "host.name": visit.host}
        resource = {"attributes": [{"key": key, "value": {"stringValue": value}} for key, value in names.items()]}
        batch = {"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}
        answer = await self._endpoints[visit.host].ask("/v1/traces", json.dumps(batch).encode())
        digests = [span_digest(span) for span in spans]
        export = Export(request.trace, place, digests, answer.sent, answer.received, answer.status)
        self._recorder.add(export)
        return export


def _span(request: Request, place: int, number: int, start_ns: int) -> dict[str, Any]:
    """Every span lasts equally long, so that none is slow."""

    def span_id(place: int, number: int) -> str:
        return digest(f"{request.trace} {place} {number}".encode())

    span: dict[str, Any] = {
        "traceId": request.trace,
        "spanId": span_id(place, number),
        "name": 'stock é "op"',
        "kind": 1 if number else 2,
        "startTimeUnixNano": str(start_ns - 1_000_000),
        "endTimeUnixNano": str(start_ns),
        "attributes": [
            {"key": "lab.visit", "value": {"intValue": str(place)}},
            {"key": "lab.span", "value": {"intValue": str(number)}},
        ],
    }
    if number or place:
        span["parentSpanId"] = span_id(place if number else request.visits[place].parent, 0)
    return span
