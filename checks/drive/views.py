"""Reads stored traces in the API's other ways, and records what each gave."""

import json
import struct
import time
from collections.abc import Iterator

from checks.drive import bodies
from checks.drive.client import Client
from checks.events import View

_PAGE_SPANS = 7


async def read_trace(client: Client, node: str, trace: str, revision: int) -> None:
    path = f"/api/v1/traces/{trace}"
    outline = await client.fields(node, f"{path}/outline?revision={revision}")
    status = await client.fields(node, "/api/v1/bulk/status", json.dumps({"trace_ids": [trace]}).encode())
    protobuf = await client.content(node, f"{path}?revision={revision}&format=protobuf")
    brief = await client.content(node, "/api/v1/bulk/status", bytes.fromhex(trace))
    frames = await client.content(node, f"/api/v1/bulk/traces?revision={revision}", bytes.fromhex(trace))
    ways = {
        "protobuf": None if protobuf is None else bodies.protobuf_span_ids(protobuf),
        "binary status": [str(byte) for byte in brief] if brief else None,
        "bulk": list(_framed(frames)) if frames else None,
        "pages": await _pages(client, node, f"{path}?revision={revision}"),
        "outline": [row[0] for row in outline["spans"]] if outline else None,
        "status": [str(row["complete"]) for row in status["traces"][0].get("revisions", ())] if status else None,
    }
    for way, items in ways.items():
        client.recorder.add(View(node, trace, revision, way, items, time.time()))


async def count_kinds(client: Client, node: str) -> None:
    kinds = await client.fields(node, "/api/v1/kinds")
    client.recorder.add(View(node, "", 0, "kinds", [str(kinds["total"])] if kinds else None, time.time()))


def _framed(frames: bytes) -> Iterator[str]:
    """The trace's ID and revision, then its span IDs, and the text of any error."""
    while frames:
        kind, length = struct.unpack_from("<BI", frames)
        content, frames = frames[5 : 5 + length], frames[5 + length :]
        if kind == 1:
            head = json.loads(content)
            yield from (str(head.get("trace_id", head)), str(head.get("revision")))
        else:
            yield from bodies.protobuf_span_ids(content) if kind == 2 else [content.decode()]


async def _pages(client: Client, node: str, path: str) -> list[str] | None:
    digests: list[str] = []
    while page := await client.fields(node, f"{path}&offset={len(digests)}&limit={_PAGE_SPANS}"):
        spans = bodies.parse("", page).spans
        digests += [span.digest for span in spans]
        if not page["more_spans"] or not spans:
            return digests
    return None
