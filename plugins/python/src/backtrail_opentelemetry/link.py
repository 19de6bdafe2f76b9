"""The background thread that learns the host's crumb and sends notes: spans that carry only a stamp."""

import http.client
import json
import logging
import os
import threading
import time
from collections import deque
from urllib.parse import urlsplit

from . import trail
from .visit import ATTRIBUTE, Process

INTERVAL_MS = 200

_CRUMB_LIFE_S = 1.0
_TIMEOUT_S = 2.0
# While the agent is away the oldest notes are dropped, which leaves their visits short.
_MAX_UNSENT = 50_000

_log = logging.getLogger("backtrail")


def agent_address() -> str:
    """The `host:port` to which the SDK exports. Both of the agent's OTLP ports answer plain HTTP."""
    endpoint = os.environ.get("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") or os.environ.get("OTEL_EXPORTER_OTLP_ENDPOINT")
    endpoint = endpoint or "localhost:4318"
    return urlsplit(endpoint if "://" in endpoint else f"//{endpoint}").netloc


class Link:
    def __init__(self, process: Process, address: str, service: str) -> None:
        self._process = process
        self._address = address
        self._connection = http.client.HTTPConnection(address, timeout=_TIMEOUT_S)
        self._resource = {"attributes": [_attribute("service.name", service)]}
        self._unsent: deque[tuple[int, str]] = deque(maxlen=_MAX_UNSENT)
        self._crumb_expires = 0.0
        self._warned = False
        self._sending = threading.Lock()
        self._stopped = threading.Event()

    def start(self) -> None:
        threading.Thread(target=self._run, name="backtrail", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()
        self.flush()

    def _run(self) -> None:
        self.flush()
        while not self._stopped.wait(INTERVAL_MS / 1000):
            self.flush()

    def flush(self) -> None:
        with self._sending:
            changed = self._process.changed
            for _ in range(len(changed)):
                visit = changed.popleft()
                if (stamp := visit.note()) is not None:
                    self._unsent.append((visit.trace_id, stamp))
            try:
                # Notes go only to an endpoint that has just shown itself to be an agent.
                self._refresh_crumb()
                self._send_notes()
                self._warned = False
            except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
                self._connection.close()
                self._crumb_expires = 0.0
                if not self._warned:
                    _log.warning("No Backtrail agent answers at %s; still trying: %r", self._address, error)
                self._warned = True

    def _refresh_crumb(self) -> None:
        if time.monotonic() < self._crumb_expires:
            return
        crumb = json.loads(self._request("GET", "/api/v1/crumb", None))["crumb"]
        if not trail.CRUMB.fullmatch(crumb):
            raise ValueError("malformed crumb")
        self._process.crumb = crumb
        self._crumb_expires = time.monotonic() + _CRUMB_LIFE_S

    def _send_notes(self) -> None:
        if not self._unsent:
            return
        spans = [
            {"traceId": f"{trace_id:032x}", "spanId": "f" * 16, "attributes": [_attribute(ATTRIBUTE, stamp)]}
            for trace_id, stamp in self._unsent
        ]
        request = {"resourceSpans": [{"resource": self._resource, "scopeSpans": [{"spans": spans}]}]}
        self._request("POST", "/v1/traces", json.dumps(request).encode())
        self._unsent.clear()

    def _request(self, method: str, path: str, body: bytes | None) -> bytes:
        self._connection.request(method, path, body, {"Content-Type": "application/json"})
        response = self._connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise http.client.HTTPException(f"{method} {path} answered {response.status}")
        return content


def _attribute(key: str, text: str) -> dict[str, object]:
    return {"key": key, "value": {"stringValue": text}}
