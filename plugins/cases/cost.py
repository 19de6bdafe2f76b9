"""The CPU and the allocations that tracing adds to a request of the Go service.

A request has a signed trail, one call to a traced service, and 3.3 spans. The variants take shuffled turns of three
requests, 2 ms apart, so a busy machine slows them all alike. The control is a second untraced service. What a process
uses while it has no requests is measured apart, and subtracted. It needs two cores:

    cargo build --release --bin backtrail && bash .ci/plugins build
    BACKTRAIL_PROGRAMS=target/release python3 plugins/cases/cost.py --beside FORMER_BUILD_OF_THE_SERVICE
"""

import argparse
import base64
import hashlib
import json
import os
import random
import secrets
import shutil
import socket
import statistics
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from itertools import cycle, islice
from pathlib import Path

from bench import VARIANTS, cpu_seconds, mean
from fleet import Fleet, get
from services import COMMANDS, Service

GAP_SECONDS = 0.002
#: With the server's and the client's, these make ten spans.
SPANS = ("price", "price", "price/price")
WARM_UP_TURNS = 300


class Caller:
    """Stands for a service of the fleet."""

    def __init__(self, service: Service, callee: Service) -> None:
        self.service, self._callee = service, str(callee)
        host, port = str(service).split(":")
        self._connection = socket.create_connection((host, int(port)))
        agent = json.loads(get(f"{callee.agent['otlp_http']}/api/v1/crumb").body)
        self._crumb, self._key = agent["crumb"], bytes.fromhex(agent["trail_key"])

    def take_turn(self, gap_seconds: float, requests: int = len(SPANS)) -> None:
        for spans in islice(cycle(SPANS), requests):
            trace, span = secrets.token_bytes(16), f"b7ac{secrets.token_hex(6)}"
            signature = base64.urlsafe_b64encode(hashlib.sha256(self._key + trace).digest()[:6]).decode()
            self._connection.sendall(
                f"GET /{spans}/call/{self._callee}/ok HTTP/1.1\r\nHost: {self._callee}\r\nUser-Agent: cost\r\n"
                f"traceparent: 00-{trace.hex()}-{span}-01\r\n"
                f"tracestate: bt=1{span}1.{self._crumb}{signature}\r\n\r\n".encode()
            )
            assert self._connection.recv(4096).startswith(b"HTTP/1.1 200")
            time.sleep(gap_seconds)

    def allocations(self) -> list[float]:
        """Their number and their bytes, for a request."""
        before, turns = get(f"{self.service}/allocations").body.split(), 300
        for _ in range(turns):
            self.take_turn(0)
        after = get(f"{self.service}/allocations").body.split()
        return [(int(last) - int(first)) / (turns * len(SPANS)) for first, last in zip(before, after, strict=True)]

    def reading(self) -> tuple[float, float]:
        return cpu_seconds(self.service.process.pid), time.monotonic()


def costs(callers: dict[str, Caller], rounds: int, turn: int) -> tuple[dict[str, list[float]], dict[str, float]]:
    """Each turn's µs for a request, and each process's share of a core when it is idle."""
    first = {name: caller.reading() for name, caller in callers.items()}
    time.sleep(3)
    last = {name: caller.reading() for name, caller in callers.items()}
    idle = {name: (last[name][0] - cpu) / (last[name][1] - at) for name, (cpu, at) in first.items()}
    found: dict[str, list[float]] = {name: [] for name in callers}
    for _ in range(rounds):
        for name in random.sample(list(callers), len(callers)):
            callers[name].take_turn(GAP_SECONDS, turn)
            # A collection that ends between two turns counts towards the second.
            (cpu, at), last[name] = last[name], callers[name].reading()
            found[name].append((last[name][0] - cpu - idle[name] * (last[name][1] - at)) * 1e6 / turn)
    return found, idle


def run(stack: ExitStack, given: argparse.Namespace) -> None:
    service_core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    commands: dict[str, Sequence[str | Path]] = {"control": VARIANTS["go"]["untraced"], **VARIANTS["go"]}
    for program in given.beside:
        commands |= {program.name: [program], f"{program.name} with otelhttp": ["env", "TRACING=otelhttp", program]}
    commands = {name: command for name, command in commands.items() if name not in given.without}
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    fleet = stack.enter_context(closing(Fleet(folder, 2)))
    callee = stack.enter_context(closing(Service(fleet, 0, "callee", COMMANDS["go"])))
    callers, copies = {}, Path(stack.enter_context(tempfile.TemporaryDirectory()))
    for name, command in commands.items():
        # Processes that shared a program's pages would keep its code in the core's caches for each other.
        *settings, program = command
        pinned = ["taskset", "-c", str(service_core), *settings, shutil.copy(program, copies / name)]
        callers[name] = Caller(stack.enter_context(closing(Service(fleet, 1, name, pinned))), callee)
        for _ in range(WARM_UP_TURNS):
            callers[name].take_turn(0)
    counts = {name: caller.allocations() for name, caller in callers.items()}
    found, idle = costs(callers, given.rounds, given.turn)
    base, (base_count, base_bytes) = found.pop("untraced"), counts["untraced"]
    print(f"untraced: {statistics.fmean(base):.0f} µs, {base_count:.0f} allocations, {base_bytes:.0f} bytes")
    for name, turns in found.items():
        added, (count, size) = [own - other for own, other in zip(turns, base, strict=True)], counts[name]
        memory = f"{count - base_count:+.0f} allocations, {size - base_bytes:+.0f} bytes"
        print(f"{name}: {mean(added)} µs, {memory}, {idle[name] * 1e6:.0f} µs in an idle second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--beside", nargs="*", type=Path, default=[], help="other builds of the service")
    parser.add_argument("--without", nargs="*", default=[], help="variants to leave out")
    parser.add_argument("--rounds", type=int, default=1000, help="of one turn for each variant")
    parser.add_argument("--turn", type=int, default=3, help="requests, by threes. Longer turns keep the caches warmer")
    with ExitStack() as closers:
        run(closers, parser.parse_args())
