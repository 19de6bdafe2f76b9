"""Outsiders' requests, and how each has ended for its client."""

import http.client
import secrets
import select
import subprocess
from contextlib import closing
from enum import Enum, auto
from functools import cache
from typing import Protocol

import grpc  # type: ignore[import-untyped]
from fleet import PATIENCE_SECONDS, Request, Traced, get, wait_for
from services import Service


class Outcome(Enum):
    SERVED = auto()
    FAILED = auto()
    WAITING = auto()
    """The client has had no byte."""
    STREAMING = auto()


class Client(Traced, Protocol):
    def outcome(self) -> Outcome: ...


@cache
def other_server(service: Service, make: str) -> str:
    return get(f"{service}/{make}").body


def target(service: Service, plan: str) -> str:
    """The plan `netty:ok` is for the service's Netty server."""
    make, _, path = plan.rpartition(":")
    return f"{other_server(service, make) if make else service}/{path}"


class Fetch(Request):
    """Reads its response to the end. With `pushed:` before its plan, it is a queue that delivers a message."""

    def __init__(self, service: Service, plan: str) -> None:
        headers = {"connection": "close"}
        if plan.startswith("pushed:"):
            parent, state = get(f"{service}/publish").body.split("/")
            headers |= {"traceparent": parent, "tracestate": state, "user-agent": "Google-Cloud-Tasks"}
        super().__init__(target(service, plan.removeprefix("pushed:")), **headers)

    def outcome(self) -> Outcome:
        try:
            self.finish()
        except (http.client.IncompleteRead, ConnectionError):
            return Outcome.FAILED
        is_cut_json = self.body.startswith("[") and not self.body.endswith(("[]", '"}]'))
        return Outcome.SERVED if 0 < self.status < 500 and not is_cut_json else Outcome.FAILED


class Listen(Fetch):
    """Stays for a response that does not end."""

    def outcome(self) -> Outcome:
        return Outcome.STREAMING if select.select([self.connection.sock], [], [], 0)[0] else Outcome.WAITING


class GiveUp(Fetch):
    """Leaves once its handler has begun."""

    def __init__(self, service: Service, plan: str) -> None:
        before = len(service.printed("hanging"))
        super().__init__(service, plan)
        wait_for(lambda: len(service.printed("hanging")) > before)
        self.connection.close()

    def outcome(self) -> Outcome:
        return Outcome.WAITING


class Leave(Fetch):
    """Leaves once the response has begun."""

    def __init__(self, service: Service, plan: str) -> None:
        super().__init__(service, plan)
        with closing(self.connection):
            self.connection.getresponse().close()

    def outcome(self) -> Outcome:
        return Outcome.STREAMING


class Withhold(Request):
    """Announces a body, and reads its response without sending it."""

    def __init__(self, service: Service, plan: str) -> None:
        super().__init__(target(service, plan), **{"content-length": "100"})

    def outcome(self) -> Outcome:
        return Outcome.SERVED if 0 < self.finish().status < 500 else Outcome.FAILED


class GiveUpUpload(Request):
    """Leaves once its handler asks for the body."""

    def __init__(self, service: Service, plan: str) -> None:
        super().__init__(target(service, plan), expect="100-continue", **{"content-length": "100"})
        with closing(self.connection):
            self.connection.sock.recv(1000)

    def outcome(self) -> Outcome:
        return Outcome.WAITING


class Curl:
    """Speaks what Python's client cannot."""

    def __init__(self, options: str, service: Service, plan: str, body: int = subprocess.DEVNULL) -> None:
        self.trace_id = secrets.token_hex(16)
        command = [
            "curl",
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--max-time",
            str(PATIENCE_SECONDS),
            *options.split(),
        ]
        header = f"traceparent: 00-{self.trace_id}-00000000000000aa-01"
        self._curl = subprocess.Popen([*command, "--header", header, target(service, plan)], stdout=body)

    def outcome(self) -> Outcome:
        return Outcome.FAILED if self._curl.wait() else Outcome.SERVED


class Rpc:
    """A unary gRPC call. The plan begins with its method."""

    def __init__(self, service: Service, plan: str) -> None:
        method, _, text = plan.partition("/")
        self.trace_id = secrets.token_hex(16)
        self._channel = grpc.insecure_channel(service.grpc, [("grpc.enable_http_proxy", 0)])
        headers = (("traceparent", f"00-{self.trace_id}-00000000000000aa-01"),)
        run = self._channel.unary_unary(f"/cases.Plans/{method}")
        self._call = run.future(bytes([10, len(text)]) + text.encode(), metadata=headers)

    def outcome(self) -> Outcome:
        with self._channel:
            return Outcome.FAILED if self._call.exception(PATIENCE_SECONDS) else Outcome.SERVED


class AwaitRpc(Rpc):
    def outcome(self) -> Outcome:
        return super().outcome() if self._call.done() else Outcome.WAITING
