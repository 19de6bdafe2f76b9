"""Reads stored traces in the API's other ways, and records what each gave."""

import json
import time

from checks.drive import bodies
from checks.drive.client import Client
from checks.events import View

_PAGE_SPANS = 7


async def read_trace(client: Client, node: str, trace: str, revision: int) -> None:
    path = f"/api/v1/traces/{trace}"
    outline = await client.fields(node, f"{path}/outline?revision={revision}")
    status = await client.fields(node, "/api/v1/bulk/status", json.dumps({"trace_ids": [trace]}).encode())
    ways = {
        "pages": await _pages(client, node, f"{path}?revision={revision}"),
        "outline": [row[0] for row in outline["spans"]] if outline else None,
        "status": [str(row["complete"]) for row in status["traces"][0].get("revisions", ())] if status else None,
    }
    for way, items in ways.items():
        client.recorder.add(View(node, trace, revision, way, items, time.time()))


async def count_kinds(client: Client, node: str) -> None:
    kinds = await client.fields(node, "/api/v1/kinds")
    client.recorder.add(View(node, "", 0, "kinds", [str(kinds["total"])] if kinds else None, time.time()))


async def _pages(client: Client, node: str, path: str) -> list[str] | None:
    digests: list[str] = []
    while page := await client.fields(node, f"{path}&offset={len(digests)}&limit={_PAGE_SPANS}"):
        spans = bodies.parse("", page).spans
        digests += [span.digest for span in spans]
        if not page["more_spans"] or not spans:
            return digests
    return None
