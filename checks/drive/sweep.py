"""What the clients do once the faults are over: wait for the cluster to settle, then read everything back."""

import asyncio
import time
from datetime import UTC, datetime
from itertools import cycle

from checks.drive import views
from checks.drive.client import Client
from checks.events import Request

QUIET_SECONDS = 12
PATIENCE_SECONDS = 60
VIEWED_ONE_IN = 16
COUNTED_SERVICES = 16


async def settle(client: Client) -> None:
    """Waits for longer than any promised delay, and then until no trigger is pending."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    await asyncio.sleep(QUIET_SECONDS)
    while time.monotonic() < deadline:
        ledger = await client.ledger(client.stores[0])
        if ledger and not any(counts["pending"] for counts in ledger.counts.values()):
            return
        await asyncio.sleep(1)


async def read_back(client: Client, share: list[Request]) -> None:
    """Reads each revision of each stored trace from every node, and looks up every other request on one."""
    queue = enumerate(share)

    async def work() -> None:
        for number, request in queue:
            first, *others = client.stores[number % len(client.stores) :] + client.stores[: number % len(client.stores)]
            read = await client.read(first, request.trace)
            if read.state == "unknown":
                continue
            for node in others:
                await client.read(node, request.trace)
            if read.latest and number % VIEWED_ONE_IN == 0:
                await views.read_trace(client, first, request.trace, read.latest)
                read = await client.read(first, request.trace)
            for revision in range(2, read.latest + 1):
                for node in client.stores:
                    await client.read(node, request.trace, str(revision))

    await asyncio.gather(*(work() for _ in range(8)))


async def list_all(client: Client, start: float) -> None:
    """Lists every trace on every node, and then all that fit each of a few filters.

    It comes before `read_back`, so that every revision that a search gives is also read.
    """
    for node in client.stores:
        await client.ledger(node)
        await client.search(node, {"limit": "1000"}, "*")
        await views.count_kinds(client, node)
        for service in ("", *(f"svc/{number}" for number in range(COUNTED_SERVICES))):
            await client.rates(node, service)
    early, late = (datetime.fromtimestamp(int(start) + seconds, UTC).isoformat() for seconds in (5, 15))
    filters = (
        {"service": "svc/1"},
        {"host": "host-2"},
        {"class": "slow", "start": early, "end": late},
        {"class": "error", "verdict": "complete", "host": "host-3"},
        {"verdict": "partial"},
        {"verdict": "unverified"},
        {"min_duration": "5ms", "max_duration": "50ms"},
        {"attribute": "lab.span=3"},
    )
    for node, query in zip(cycle(client.stores), filters):
        await client.search(node, query | {"limit": "300"}, "*")
