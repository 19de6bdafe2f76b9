"""The CPU and the latency that tracing adds to a Go or Java service, with a plug-in and with the stock SDK.

Each request comes from a Rust service with a signed trail, computes, and calls that service back. Requests arrive at
random and keep the service's one core half busy. The variants take turns in shuffled order, each with the same arrivals
in a round. The control is a second untraced service. A third computes for longer, so a run that does not show that
known cost cannot show tracing's. It needs four cores to itself, and release programs:

    cargo build --release --bin backtrail --example cases && bash .ci/plugins build
    BACKTRAIL_PROGRAMS=target/release python3 plugins/cases/bench.py go
"""

import argparse
import math
import os
import random
import selectors
import signal
import socket
import statistics
import tempfile
import time
from collections import deque
from collections.abc import Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from functools import cache
from itertools import accumulate
from pathlib import Path

from fleet import Fleet, get
from services import COMMANDS, JAVA, JAVA_AGENT, JAVA_EXTENSION, JAVA_WITH_PLUGIN, Service

WARM_UP_ROUNDS = 3
_GO, _PLAIN, _SPRING = COMMANDS["go"], [*JAVA_WITH_PLUGIN, "cases.PlainService"], "cases.SpringService"
VARIANTS: dict[str, dict[str, Sequence[str | Path]]] = {
    "go": {
        "untraced": ["env", "TRACING=none", *_GO],
        "stock": ["env", "TRACING=stock", *_GO],
        "plug-in": _GO,
        "plug-in with otelhttp": COMMANDS["go_otelhttp"],
    },
    "java": {
        "untraced": [*JAVA, _SPRING],
        "stock": [*JAVA, JAVA_AGENT, _SPRING],
        "plug-in": [*JAVA, JAVA_AGENT, JAVA_EXTENSION, _SPRING],
    },
    "java_sdk": {
        "untraced": ["env", "TRACING=none", *_PLAIN],
        "stock": ["env", "TRACING=stock", *_PLAIN],
        "plug-in": _PLAIN,
    },
}


@dataclass
class Variant:
    service: Service
    #: How long it computes.
    rounds: int
    cpu_us: list[float] = field(default_factory=list)
    agent_us: list[float] = field(default_factory=list)
    p99: list[float] = field(default_factory=list)


@cache
def compilers(pid: int) -> list[Path]:
    """A JVM's compiler threads. They take many minutes to settle, so they run on other cores and are not counted."""
    threads = Path(f"/proc/{pid}/task").iterdir()
    return [thread for thread in threads if "CompilerThre" in (thread / "comm").read_text()]


def cpu_seconds(pid: int) -> float:
    compiling_ns = sum(int((thread / "schedstat").read_text().split()[0]) for thread in compilers(pid))
    # This is the clock that clock_getcpuclockid gives.
    return time.clock_gettime(~pid << 3 | 2) - compiling_ns / 1e9


class Load:
    """An open loop. A request's latency counts from when it was due."""

    def __init__(self, entry: Service) -> None:
        host, port = str(entry).split(":")
        self.entry, self._address = str(entry), (host, int(port))
        self._idle: list[socket.socket] = []
        #: A step that each request takes after it has computed.
        self.step = ""

    def run(self, service: Service, rounds: int, arrivals: Sequence[float], most_open: int = 64) -> list[float]:
        path = f"/call/{service}/compute/{rounds}{self.step}/call/{self.entry}/ok"
        request = f"GET {path} HTTP/1.1\r\nHost: entry\r\n\r\n".encode()
        start = time.perf_counter()
        due = deque(start + arrival for arrival in arrivals)
        latencies: list[float] = []
        with selectors.DefaultSelector() as waiting:
            while len(latencies) < len(arrivals):
                if due and due[0] <= time.perf_counter() and len(waiting.get_map()) < most_open:
                    connection = self._idle.pop() if self._idle else socket.create_connection(self._address)
                    connection.sendall(request)
                    waiting.register(connection, selectors.EVENT_READ, (connection, due.popleft()))
                for key, _ in waiting.select(0):
                    connection, since = key.data
                    latencies.append(time.perf_counter() - since)
                    assert connection.recv(4096).startswith(b"HTTP/1.1 200")
                    waiting.unregister(connection)
                    self._idle.append(connection)
        return latencies

    def cost(self, service: Service, rounds: int, requests: int) -> float:
        """The CPU seconds of a request, back to back."""
        before = cpu_seconds(service.process.pid)
        self.run(service, rounds, [0] * requests, most_open=2)
        return (cpu_seconds(service.process.pid) - before) / requests


def measure(load: Load, variant: Variant, arrivals: list[float]) -> None:
    """Only this service runs, so that another's exporter or garbage collector is charged to that one."""
    pids = variant.service.process.pid, variant.service.agent["pid"]
    before = [cpu_seconds(pid) for pid in pids]
    variant.service.process.send_signal(signal.SIGCONT)
    latencies = sorted(load.run(variant.service, variant.rounds, arrivals))
    variant.service.process.send_signal(signal.SIGSTOP)
    for costs, pid, earlier in zip((variant.cpu_us, variant.agent_us), pids, before, strict=True):
        costs.append((cpu_seconds(pid) - earlier) * 1e6 / len(arrivals))
    variant.p99.append(latencies[len(latencies) * 99 // 100])


def mean(values: list[float]) -> str:
    """The mean, and its 95% interval. A median would leave out exports and collections that only some rounds have."""
    return f"{statistics.mean(values):+.0f} ± {2 * statistics.stdev(values) / math.sqrt(len(values)):.0f}"


def median(values: list[float]) -> str:
    """The median, and its 95% interval."""
    values = sorted(values)
    outside = max(math.floor(len(values) / 2 - 0.98 * math.sqrt(len(values))) - 1, 0)
    return f"{statistics.median(values):+.1f} ({values[outside]:+.1f} to {values[-1 - outside]:+.1f})"


def report(variants: dict[str, Variant]) -> None:
    for variant in variants.values():
        del variant.cpu_us[:WARM_UP_ROUNDS], variant.agent_us[:WARM_UP_ROUNDS], variant.p99[:WARM_UP_ROUNDS]
    base = variants.pop("untraced")
    print(f"untraced: {statistics.median(base.cpu_us):.0f} µs of CPU, p99 {statistics.median(base.p99) * 1e3:.2f} ms")
    for name, variant in variants.items():
        cpu = mean([own - other for own, other in zip(variant.cpu_us, base.cpu_us, strict=True)])
        agent = mean([own - other for own, other in zip(variant.agent_us, base.agent_us, strict=True)])
        p99 = median([100 * (own / other - 1) for own, other in zip(variant.p99, base.p99, strict=True)])
        print(f"{name}: service {cpu} µs, agent {agent} µs, p99 {p99} %")


def run(stack: ExitStack, given: argparse.Namespace) -> None:
    language, handler_seconds = given.language, given.handler_us / 1e6
    rate = given.rate or 0.5 / handler_seconds
    cores = sorted(os.sched_getaffinity(0))
    # With fewer than four, all but the service share the last.
    service_core, entry_core, load_core, *others = cores + cores[-1:] * (4 - len(cores))
    os.sched_setaffinity(0, others)
    known = f"{given.known_us} µs more"
    commands = {**dict.fromkeys(("control", known), VARIANTS[language]["untraced"]), **VARIANTS[language]}
    commands = {name: command for name, command in commands.items() if name not in given.without}
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    fleet = stack.enter_context(closing(Fleet(folder, len(commands) + 1)))

    def start(host: int, name: str, command: Sequence[str | Path], core: int) -> Service:
        service = stack.enter_context(closing(Service(fleet, host, name, ["taskset", "-c", str(core), *command])))
        # An agent shares its service's core, as it would on a small host.
        for thread in os.listdir(f"/proc/{service.agent['pid']}/task"):
            os.sched_setaffinity(int(thread), {core})
        get(f"{service}/ok")
        for compiler in compilers(service.process.pid):
            os.sched_setaffinity(int(compiler.name), others)
        return service

    load = Load(start(len(commands), "entry", COMMANDS["rust"], entry_core))
    os.sched_setaffinity(0, {load_core})
    variants, rounds, known_rounds = {}, 0, 0
    for host, (name, command) in enumerate(commands.items()):
        service = start(host, name, command, service_core)
        load.run(service, 1000, [0] * given.warm_up, most_open=16)
        least, more = load.cost(service, 1000, 2000), load.cost(service, 1_001_000, 300)
        rounds = rounds or max(round((handler_seconds - least) / (more - least) * 1e6), 1)
        known_rounds = known_rounds or round(given.known_us / (more - least))
        service.process.send_signal(signal.SIGSTOP)
        variants[name] = Variant(service, rounds + known_rounds * (name == known))
    load.step = f"/wait/{given.wait_ms}" if given.wait_ms else ""
    for _ in range(WARM_UP_ROUNDS + given.rounds):
        # The first request waits for whatever the service has put off while it was stopped.
        arrivals = list(accumulate((random.expovariate(rate) for _ in range(249)), initial=0.05))
        for variant in random.sample(list(variants.values()), len(variants)):
            measure(load, variant, arrivals)
    load.step, traced = "", variants["plug-in"].service
    traced.process.send_signal(signal.SIGCONT)
    trace = fleet.first(get(f"{load.entry}/call/{traced}/call/{load.entry}/fail"))
    # The stock service's host cannot vouch for any trace.
    assert trace.counts == {"entry": 3, "plug-in": 2}, trace
    assert trace.gaps == ({"unverified"} if "stock" in variants else set()), trace
    report(variants)
    before = cpu_seconds(traced.agent["pid"])
    load.run(traced, 1, [0] * 10_000, most_open=1)
    print(f"plug-in, back to back: agent {(cpu_seconds(traced.agent['pid']) - before) * 100:.1f} µs in all")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("language", choices=VARIANTS)
    parser.add_argument("--handler-us", type=int, default=2000, help="an untraced request's CPU, back to back")
    parser.add_argument("--rate", type=int, help="requests a second. With --handler-us 0, CPU figures are more exact")
    parser.add_argument("--wait-ms", type=int, default=0, help="how long a Go handler also waits")
    parser.add_argument("--known-us", type=int, default=60, help="the second control's added CPU")
    parser.add_argument("--without", nargs="*", default=[], help="variants to leave out")
    parser.add_argument("--rounds", type=int, default=60, help="of 250 requests for each variant")
    parser.add_argument("--warm-up", type=int, default=40_000, help="requests, for the JVM's compilers")
    given = parser.parse_args()
    if given.wait_ms and given.language != "go":
        parser.error("only the Go service can wait")
    with ExitStack() as closers:
        run(closers, given)
