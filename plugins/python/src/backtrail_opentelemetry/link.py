"""The way to the agent: a spool if this process can reach the agent's folder, and otherwise OTLP from a thread."""

import contextlib
import http.client
import json
import logging
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from . import otlp, trail
from .descriptor import Descriptor
from .outbox import Outbox, Refusal
from .spool import Spool

_INTERVAL_S = 0.2
_INTRODUCTION_LIFE_S = 1.0
_TIMEOUT_S = 2.0
_KEY_FILE = "trail.key"
# The agent lists its host as one that may hold unreported visits for as long as it gets this note.
_HEARTBEAT_TRACE = (1 << 128) - 1

_log = logging.getLogger("backtrail")


def address_of(endpoint: str) -> str:
    return urlsplit(endpoint if "://" in endpoint else f"//{endpoint}").netloc


def agent_address() -> str:
    """The `host:port` to which the SDK exports. Both of the agent's OTLP ports answer plain HTTP."""
    endpoint = os.environ.get("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") or os.environ.get("OTEL_EXPORTER_OTLP_ENDPOINT")
    return address_of(endpoint or "localhost:4318")


class Link:
    """One process's link. A forked child makes its own from its parent's."""

    def __init__(self, address: str, source: str, on_agent: Callable[[], bool], parent: "Link | None" = None) -> None:
        """`on_agent` is called whenever the agent has introduced itself, and says whether visits are being counted."""
        self.crumb: str = parent.crumb if parent else trail.UNKNOWN_CRUMB
        #: The fleet's key for trails, once it is known.
        self.key: str = parent.key if parent else ""
        self.spool: Spool | None = None
        self._address, self._source, self._on_agent = address, source, on_agent
        self._folder = Path(os.environ.get("BACKTRAIL_DATA_DIR") or "/dev/shm/backtrail", "rings").absolute()
        #: For visits and their outlets. The garbage collector can end a span at any allocation, so the lock
        #: is re-entrant, and two locks would be taken in either order.
        self.lock = threading.RLock()
        self._outbox = Outbox(self.lock)
        # Open visits may still write to a spool that has been given up, so each is kept.
        self._spools: dict[Path, Spool] = {}
        self._attaching = threading.RLock()
        self._introduction_expires = 0.0
        self._warning = ""
        self._sending = threading.Lock()
        self._stopped = threading.Event()
        if parent and parent.spool:
            self._attach(parent.spool.folder)
        self._is_known = parent is not None and (self.spool is not None or parent.spool is None)

    def start(self) -> None:
        # Before any visit begins, the agent has either a spool or a heartbeat from this process or its parent.
        if not self._is_known:
            self.flush()
        # If the agent is down, the key may be in the folder that it left.
        with contextlib.suppress(OSError, ValueError):
            self.key = self.key or _checked_key((self._folder / _KEY_FILE).read_text())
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
                self._introduction_expires, self._outbox.agent = 0.0, None
                self._warn("No Backtrail agent answers at %s; still trying: %r", self._address, error)

    def _meet_agent(self) -> None:
        agent = json.loads(self._request("GET", "/api/v1/crumb", None))
        if not trail.CRUMB.fullmatch(agent["crumb"]):
            raise ValueError("malformed crumb")
        folders = (self._folder, Path(agent["rings"]))
        with self._attaching:
            self._attach(next((path for path in folders if _identify(path) == agent["rings_id"]), None))
            self.crumb, self.key = agent["crumb"], _checked_key(agent.get("trail_key", ""))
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
                    self._spools[folder] = Spool(folder, self.lock)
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
        # A connection that was kept could be closed by the application, and its number given to another file.
        connection = http.client.HTTPConnection(self._address, timeout=_TIMEOUT_S)
        connection.connect()
        stream, descriptor = connection.sock, Descriptor(connection.sock.fileno())
        try:
            peer = stream.family, stream.getpeername()
            connection.request(method, path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            content = response.read()
        finally:
            if not descriptor.is_ours():
                stream.detach()
            connection.close()
        if response.status != 200:
            failure = Refusal if response.status in (400, 413) else http.client.HTTPException
            raise failure(f"{method} {path} answered {response.status}")
        self._outbox.agent = peer
        return content


def _checked_key(text: str) -> str:
    return text if trail.KEY.fullmatch(text) else ""


def _identify(folder: Path) -> str:
    with contextlib.suppress(OSError):
        found = folder.stat()
        return f"{found.st_dev}:{found.st_ino}"
    return ""
