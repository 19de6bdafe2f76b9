"""The way to the agent: a ring if this process can reach the agent's folder, and otherwise OTLP from a thread."""

import contextlib
import http.client
import json
import logging
import os
import re
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from opentelemetry.util.re import parse_env_headers

from . import uwsgi
from ._native import Hub, Outlet, Relay, Tracer
from .descriptor import Descriptor
from .outbox import Outbox, Refusal
from .patches import misfits

_INTERVAL_S = 0.2
_INTRODUCTION_LIFE_S = 1.0
_TIMEOUT_S = 2.0
_CRUMB = re.compile(r"[\w-]{12}", re.ASCII)
# The agent lists its host as one that may hold unreported visits for as long as it gets this note.
_HEARTBEAT_TRACE = (1 << 128) - 1
# The names that HTTP allows, but for those that describe a body, since the plug-in's bodies are its own.
_HEADER_NAME = re.compile(r"(?!content-|transfer-encoding$)[\w!#$%&'*+.^`|~-]+", re.ASCII)
_HEADER_VALUE = re.compile(r"[\t -~]*")
_UNAUTHORIZED = (
    "The Backtrail agent at %s answers 401, since it wants its token. "
    "Set OTEL_EXPORTER_OTLP_HEADERS to authorization=Bearer%%20TOKEN"
)

_log = logging.getLogger("backtrail")


def address_of(endpoint: str) -> str:
    return urlsplit(endpoint if "://" in endpoint else f"//{endpoint}").netloc


def _setting(name: str) -> str:
    return os.environ.get(f"OTEL_EXPORTER_OTLP_TRACES_{name}") or os.environ.get(f"OTEL_EXPORTER_OTLP_{name}", "")


def agent_address() -> str:
    """The `host:port` to which the SDK exports. Both of the agent's OTLP ports answer plain HTTP."""
    return address_of(_setting("ENDPOINT") or "localhost:4318")


def agent_headers() -> dict[str, str]:
    """The headers with which the SDK exports, such as the agent's token. None that it sends by TLS go out in clear."""
    scheme, has_scheme, _ = (_setting("ENDPOINT") or "http://").strip().lower().partition("://")
    if not (scheme == "http" if has_scheme else _setting("INSECURE").lower() == "true"):
        return {}
    pairs = parse_env_headers(_setting("HEADERS"), liberal=True).items()
    return {name: value for name, value in pairs if _HEADER_NAME.fullmatch(name) and _HEADER_VALUE.fullmatch(value)}


class _Unauthorized(http.client.HTTPException):
    """The agent has answered 401."""


class _Stranger(http.client.HTTPException):
    """The endpoint has answered as neither an agent does, nor a proxy whose agent is down."""


class Link:
    """One process's link. A forked child makes its own from its parent's."""

    def __init__(
        self, address: str, tracer: Tracer, hub: Hub, on_look: Callable[[], bool], parent: "Link | None" = None
    ) -> None:
        """`on_look` is called about once a second, and says whether visits are being counted."""
        self.pid = os.getpid()
        #: The agent's crumb and the fleet's key for trails, once the agent has answered.
        self._introduction: tuple[str, str] | None = parent._introduction if parent else None
        #: The endpoint has answered as no agent does. It may be a Collector, which passes the exporter's spans on.
        self._is_misdirected: bool = parent._is_misdirected if parent else False
        #: The endpoint has shown that it takes exports. Until then it may be a proxy whose agent has yet to start.
        self._is_collector: bool = parent._is_collector if parent else False
        #: What an exporter's copy of a recorded span says.
        self.copy_stamp = "copy"
        #: The outlet in the agent's folder.
        self.ring: Outlet | None = None
        self._address, self._tracer, self._hub, self._on_look = address, tracer, hub, on_look
        self._folder = Path(os.environ.get("BACKTRAIL_DATA_DIR") or "/dev/shm/backtrail", "rings").absolute()
        self._headers = {**agent_headers(), "Content-Type": "application/x-protobuf"}
        # By this the agent notices the death of a process that lacks its folder.
        self._headers["backtrail-process"] = os.urandom(8).hex()
        self.outbox = Outbox(tracer, self._headers)
        # Open visits may still write to an outlet that has been given up, so each is kept.
        self._rings: dict[Path, Outlet] = {}
        self._relayed: tuple[Outlet, Relay] | None = None
        #: The ring of a folder that was taken for the agent's before any had answered, and is not.
        self._stray: tuple[Outlet, Relay] | None = None
        self._attaching = threading.RLock()
        self._introduction_expires = self._lone_look_due = 0.0
        self._misfits_told = 0
        self._warning = ""
        self._sending = threading.Lock()
        #: The thread that holds that lock, and the warnings that wait for its release.
        self._sender: int | None = None
        self._untold: list[tuple[object, ...]] = []
        self._stopped = threading.Event()
        if parent and parent.ring:
            self._attach(next(folder for folder, ring in parent._rings.items() if ring is parent.ring))
        #: No thread keeps the link up, so each span's end does.
        self.is_threadless = False
        has_live_parent = parent is not None and not parent.is_threadless
        self._is_known: bool = has_live_parent and (self.ring is not None or not (parent and parent.ring))

    def start(self) -> None:
        # Before any visit begins, the agent has either a ring or a heartbeat from this process or its parent.
        if not self._is_known:
            self.flush()
        self._start_thread()

    def restart(self) -> None:
        """Meets the agent afresh, also after `stop`."""
        self._is_known, self._introduction_expires = False, 0.0
        self._hub.forget()
        self.start()

    def _start_thread(self) -> None:
        with self._attaching:
            self.is_threadless = uwsgi.may_fork()
            self._hub.set_relaying(self.is_threadless or self._relayed is not None)
        if not self.is_threadless:
            self._stopped.set()
            self._stopped = threading.Event()
            threading.Thread(target=self._run, args=[self._stopped], name="backtrail", daemon=True).start()

    def outlet(self) -> Outlet | None:
        """Where a new visit goes. With none, its spans are left to the SDK's exporter."""
        if self.is_threadless:
            # Without a master, the process that has forked the workers becomes one itself.
            self._start_thread()
        if self.ring is None and self._introduction is None:
            # The agent is down, or has yet to start. It will read its folder when it is up.
            if self._may_await_agent():
                with contextlib.suppress(OSError):
                    self._folder.parent.mkdir(0o700, parents=True, exist_ok=True)
                    self._folder.mkdir(0o700, exist_ok=True)
                self._attach(self._folder)
            elif not self._is_collector:
                self.copy_stamp = f"copy 0 {self._headers['backtrail-process']}"
                return self._relayed_outlet()
            return self.ring
        return self.ring or self._relayed_outlet()

    def _may_await_agent(self) -> bool:
        return not self._is_misdirected or os.path.exists(self._folder / "trail.key")

    def _takes_exports(self) -> bool:
        with contextlib.suppress(OSError, http.client.HTTPException):
            self._request("POST", "/v1/traces", b"")
            return True
        return False

    def _note_stranger(self, speaks_http: bool) -> None:
        if self._introduction is None and not self._is_collector and (not speaks_http or self._takes_exports()):
            self._is_collector = True
            self._hub.forget()
        with self._attaching:
            self._is_misdirected = True
            if self._introduction is None and not self._may_await_agent() and (guessed := self.ring):
                self.ring = None
                self._hub.forget()
                self._withdraw(guessed)

    def _withdraw(self, guessed: Outlet) -> None:
        """Removes the ring's file. Its records wait in the outbox, for an agent that may yet answer."""
        with contextlib.suppress(OSError):
            self._stray = guessed, guessed.take_over()
            del self._rings[self._folder]

    def _relayed_outlet(self) -> Outlet:
        with self._attaching:
            if self._relayed is None:
                self._relayed = Outlet.relayed(self._tracer)
                self._hub.set_relaying(True)
                self._introduce()
            return self._relayed[0]

    def after_span(self) -> None:
        self.relay()
        if self.is_threadless:
            self._hub.forget()
            if self._relayed and self.outbox.agent and not self._sending.locked():
                self.flush()

    def relay(self) -> None:
        """Moves what has been recorded without the agent's folder to the outbox."""
        for _, relay in filter(None, (self._stray, self._relayed)):
            for line in relay.read(Outbox.delay_ms):
                self.outbox.write(*line)

    def stop(self) -> None:
        self._stopped.set()
        self.flush()

    def _run(self, stopped: threading.Event) -> None:
        while not stopped.wait(_INTERVAL_S):
            # A Python program may load uWSGI as a module.
            if "uwsgi" in sys.modules and uwsgi.may_fork():
                return self._start_thread()
            self.flush()

    def flush(self) -> None:
        """The application's log handlers and span processors may flush too, so neither may wait for the lock here."""
        if self._sender == threading.get_ident():
            return
        with self._sending:
            try:
                self._sender = threading.get_ident()
                self._send()
            finally:
                self._sender, untold, self._untold = None, self._untold, []
        for warning in untold:
            _log.warning(*warning)

    def _send(self) -> None:
        self.relay()
        try:
            # Spans go only to an endpoint that has just shown itself to be an agent.
            if time.monotonic() >= self._introduction_expires or len(misfits) > self._misfits_told:
                self._meet_agent()
            self.outbox.send(lambda body: self._request("POST", "/v1/traces", body))
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
            if type(error) in (_Stranger, http.client.BadStatusLine, json.JSONDecodeError):
                self._note_stranger(speaks_http=type(error) is not http.client.BadStatusLine)
            self._introduction_expires, self.outbox.agent = 0.0, None
            if isinstance(error, _Unauthorized):
                self._warn(_UNAUTHORIZED, self._address)
            else:
                self._warn("No Backtrail agent answers at %s; still trying: %r", self._address, error)
            self._look_alone()

    def has_met_agent(self) -> bool:
        return self._introduction is not None

    def _look_alone(self) -> None:
        """No agent answers at the endpoint, which may be a Collector's. One may still read the folder."""
        if time.monotonic() < self._lone_look_due and len(misfits) == self._misfits_told:
            return
        self._lone_look_due, self._misfits_told = time.monotonic() + _INTRODUCTION_LIFE_S, len(misfits)
        with contextlib.suppress(OSError, ValueError, LookupError, TypeError):
            reason = "" if self._on_look() else "OTEL_PROPAGATORS lacks tracecontext"
            reason = f"the plug-in does not know this version of {min(misfits)}" if misfits else reason
            if reason:
                self._tracer.report_unfit(self._folder, reason)
            if self.ring:
                self.ring.maintain()

    def _meet_agent(self) -> None:
        agent = json.loads(self._request("GET", "/api/v1/crumb", None))
        crumb, key = agent["crumb"], str(agent.get("trail_key", ""))
        if not _CRUMB.fullmatch(crumb):
            raise ValueError("malformed crumb")
        folders = (self._folder, Path(agent["rings"]))
        with self._attaching:
            guessed = self.ring if self._introduction is None else None
            self._attach(next((path for path in folders if _identify(path) == agent["rings_id"]), None), (crumb, key))
            if guessed and guessed is not self.ring:
                self._withdraw(guessed)
        self._introduction_expires = time.monotonic() + _INTRODUCTION_LIFE_S
        self._misfits_told, is_counting = len(misfits), self._on_look()
        self._hub.forget()
        if self._misfits_told or not (is_counting and self.ring):
            self.outbox.write(self._tracer.note(_HEARTBEAT_TRACE, f"1 1 note {Outbox.delay_ms}\n."))
        if self.ring:
            self._warning = ""
        else:
            self._warn("Backtrail cannot see this process die, because it cannot write to %s", agent["rings"])

    def _attach(self, folder: Path | None, introduction: tuple[str, str] | None = None) -> None:
        with self._attaching:
            try:
                if folder and folder not in self._rings and folder.is_dir():
                    self._rings[folder] = Outlet(folder.parent, self._tracer)
                ring = self._rings.get(folder) if folder else None
                if ring:
                    ring.maintain()
            except OSError:
                ring = None
            self._introduction = introduction or self._introduction
            self._introduce()
            if self._introduction:
                self.copy_stamp = "copy"
            elif ring:
                self.copy_stamp = ring.copy_stamp(self._headers["backtrail-process"])
            self.ring = ring

    def _introduce(self) -> None:
        if self._introduction:
            for outlet in (*self._rings.values(), *(self._relayed or ())[:1]):
                outlet.introduce(*self._introduction)

    def _warn(self, message: str, *details: object) -> None:
        if self._warning != message:
            self._warning = message
            self._untold.append((message, *details))

    def _request(self, method: str, path: str, body: bytes | None) -> bytes:
        # A connection that was kept could be closed by the application, and its number given to another file.
        connection = http.client.HTTPConnection(self._address, timeout=_TIMEOUT_S)
        connection.connect()
        stream, descriptor = connection.sock, Descriptor(connection.sock.fileno())
        try:
            peer = stream.family, stream.getpeername()
            connection.request(method, path, body, self._headers)
            response = connection.getresponse()
            content = response.read()
        finally:
            if not descriptor.is_ours():
                stream.detach()
            connection.close()
        if response.status == 401:
            raise _Unauthorized
        if response.status != 200:
            failure = Refusal if response.status in (400, 413) else http.client.HTTPException
            if body is None and response.status < 500:
                failure = _Stranger
            raise failure(f"{method} {path} answered {response.status}")
        self.outbox.agent = peer
        return content


def _identify(folder: Path) -> str:
    with contextlib.suppress(OSError):
        found = folder.stat()
        return f"{found.st_dev}:{found.st_ino}"
    return ""
