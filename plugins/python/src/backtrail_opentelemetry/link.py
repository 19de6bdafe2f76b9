"""The way to the agent: a spool if this process can reach the agent's folder, and otherwise OTLP from a thread."""

import contextlib
import http.client
import json
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from . import otlp, trail
from .spool import Spool

_INTERVAL_S = 0.2
_INTRODUCTION_LIFE_S = 1.0
_TIMEOUT_S = 2.0
_MAX_UNSENT_BYTES = 16 << 20
# The agent lists its host as one that may hold unreported visits for as long as it gets this note.
_HEARTBEAT_TRACE = (1 << 128) - 1

_log = logging.getLogger("backtrail")


def address_of(endpoint: str) -> str:
    return urlsplit(endpoint if "://" in endpoint else f"//{endpoint}").netloc


def agent_address() -> str:
    """The `host:port` to which the SDK exports. Both of the agent's OTLP ports answer plain HTTP."""
    endpoint = os.environ.get("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") or os.environ.get("OTEL_EXPORTER_OTLP_ENDPOINT")
    return address_of(endpoint or "localhost:4318")


class Outbox:
    """An outlet whose lines wait for the link's thread. A line that finds it full leaves its visit short."""

    #: How long a line may wait in this process, with time to send it.
    delay_ms = 700

    def __init__(self) -> None:
        self._lines: deque[tuple[str, str]] = deque()
        self._bytes = 0
        self._lock = threading.RLock()

    def write(self, source: str, span: str) -> None:
        with self._lock:
            if self._bytes + len(span) <= _MAX_UNSENT_BYTES:
                self._bytes += len(span)
                self._lines.append((source, span))

    def send(self, post: Callable[[bytes], object]) -> None:
        """Keeps the lines if `post` raises an exception."""
        lines = self._lines.copy()
        by_source: dict[str, list[str]] = {}
        for source, span in lines:
            by_source.setdefault(source, []).append(span)
        if lines:
            post(f'{{"resourceSpans":[{",".join(otlp.with_spans(*pair) for pair in by_source.items())}]}}'.encode())
        for _ in lines:
            with self._lock:
                self._bytes -= len(self._lines.popleft()[1])


class Link:
    """One process's link. A forked child makes its own from its parent's."""

    def __init__(self, address: str, source: str, on_agent: Callable[[], bool], parent: "Link | None" = None) -> None:
        """`on_agent` is called whenever the agent has introduced itself, and says whether visits are being counted."""
        self.crumb: str = parent.crumb if parent else trail.UNKNOWN_CRUMB
        self.spool: Spool | None = None
        self._address, self._source, self._on_agent = address, source, on_agent
        self._folder = Path(os.environ.get("BACKTRAIL_DATA_DIR") or "/dev/shm/backtrail", "rings").absolute()
        self._connection = http.client.HTTPConnection(address, timeout=_TIMEOUT_S)
        self._outbox = Outbox()
        # Open visits may still write to a spool that has been given up, so each is kept.
        self._spools: dict[Path, Spool] = {}
        self._attaching = threading.RLock()
        self._introduction_expires = 0.0
        self._warning = ""
        self._sending = threading.Lock()
        self._stopped = threading.Event()
        if parent and parent.spool:
            self._attach(parent.spool.folder)
        # Before any visit begins, the agent has either a spool or a heartbeat from this process or its parent.
        if parent is None or (parent.spool and not self.spool):
            self.flush()
        threading.Thread(target=self._run, name="backtrail", daemon=True).start()

    def outlet(self) -> Spool | Outbox | None:
        """Where a new visit goes. With none, its spans are left to the SDK's exporter."""
        if self.spool is None and self.crumb == trail.UNKNOWN_CRUMB:
            # The agent is down. If it has left a folder here, it will read that when it is back.
            self._attach(self._folder)
            return self.spool
        return self.spool or self._outbox

    def stop(self) -> None:
        self._stopped.set()
        self.flush()

    def disown(self) -> None:
        for spool in self._spools.values():
            spool.disown()

    def _run(self) -> None:
        while not self._stopped.wait(_INTERVAL_S):
            self.flush()

    def flush(self) -> None:
        with self._sending:
            try:
                if self.spool:
                    self.spool.maintain()
            except OSError:
                self.spool = None
            try:
                # Spans go only to an endpoint that has just shown itself to be an agent.
                if time.monotonic() >= self._introduction_expires:
                    self._meet_agent()
                self._outbox.send(lambda body: self._request("POST", "/v1/traces", body))
            except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
                self._connection.close()
                self._introduction_expires = 0.0
                self._warn("No Backtrail agent answers at %s; still trying: %r", self._address, error)

    def _meet_agent(self) -> None:
        agent = json.loads(self._request("GET", "/api/v1/crumb", None))
        if not trail.CRUMB.fullmatch(agent["crumb"]):
            raise ValueError("malformed crumb")
        folders = (self._folder, Path(agent["rings"]))
        with self._attaching:
            self._attach(next((path for path in folders if _identify(path) == agent["rings_id"]), None))
            self.crumb = agent["crumb"]
        self._introduction_expires = time.monotonic() + _INTRODUCTION_LIFE_S
        if not (self._on_agent() and self.spool):
            stamp = f"1 1 note {Outbox.delay_ms}\n."
            self._outbox.write(self._source, otlp.stamped(otlp.note(_HEARTBEAT_TRACE), stamp))
        if self.spool:
            self._warning = ""
        else:
            self._warn("Backtrail cannot see this process die, because it cannot write to %s", agent["rings"])

    def _attach(self, folder: Path | None) -> None:
        with self._attaching:
            try:
                if folder and folder not in self._spools and folder.is_dir():
                    self._spools[folder] = Spool(folder)
                spool = self._spools.get(folder) if folder else None
                if spool:
                    spool.maintain()
            except OSError:
                spool = None
            self.spool = spool

    def _warn(self, message: str, *details: object) -> None:
        if self._warning != message:
            self._warning = message
            _log.warning(message, *details)

    def _request(self, method: str, path: str, body: bytes | None) -> bytes:
        self._connection.request(method, path, body, {"Content-Type": "application/json"})
        response = self._connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise http.client.HTTPException(f"{method} {path} answered {response.status}")
        return content


def _identify(folder: Path) -> str:
    with contextlib.suppress(OSError):
        found = folder.stat()
        return f"{found.st_dev}:{found.st_ino}"
    return ""
