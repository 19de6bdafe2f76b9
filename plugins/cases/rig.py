"""What `bench.py` and `cost.py` share: the variants of each service, their processes, and their load.

Each request comes from a Rust service with a signed trail, makes 3.3 spans on average, and calls that service back.
"""

import argparse
import math
import os
import select
import shutil
import signal
import socket
import statistics
import sys
import tempfile
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from itertools import cycle, product
from pathlib import Path

from fleet import PROGRAMS, ROOT, Fleet, get
from services import COMMANDS, JAVA, JAVA_AGENT, JAVA_PLUGIN, Service

Command = Sequence[str | Path]
#: With the server's and the client's, these make ten spans in three requests.
SPANS = ("price", "price", "price/price")
NO_WORK = "compute/1/"

_NONE, _STOCK = ["env", "TRACING=none"], ["env", "TRACING=stock"]
_ONE_CORE = {"GOMAXPROCS": "1", "JAVA_TOOL_OPTIONS": "-XX:ActiveProcessorCount=1"}
_BENCHMARK = ROOT / "plugins/benchmark"


def _rust(tree: Path) -> dict[str, Command]:
    program = (PROGRAMS if tree == ROOT else tree / "target/release") / "examples/cases"
    return {"untraced": [*_NONE, program], "plug-in": [program]}


def _go(tree: Path, tracing: str = "") -> dict[str, Command]:
    program, plain = tree / "target/go/cases", tree / "target/go/cases-without-overlay"
    return {"untraced": [*_NONE, plain], "stock": [*_STOCK, plain], "plug-in": ["env", f"TRACING={tracing}", program]}


def _spring(tree: Path) -> dict[str, Command]:
    extension, main = f"-Dotel.javaagent.extensions={tree / JAVA_PLUGIN.relative_to(ROOT)}", "cases.SpringService"
    stock = [*JAVA, JAVA_AGENT]
    return {"untraced": [*JAVA, main], "stock": [*stock, main], "plug-in": [*stock, extension, main]}


def _java_sdk(tree: Path) -> dict[str, Command]:
    plain = [*JAVA[:-1], f"{JAVA[-1]}:{tree / JAVA_PLUGIN.relative_to(ROOT)}", "cases.PlainService"]
    return {"untraced": [*_NONE, *plain], "stock": [*_STOCK, *plain], "plug-in": plain}


def _python(tree: Path, framework: str) -> dict[str, Command]:
    server: Command = [sys.executable, _BENCHMARK / "services.py", framework]
    return {
        "untraced": [*_NONE, *server],
        "stock": ["env", "OTEL_PYTHON_DISTRO=distro", *server],
        "plug-in": ["env", f"PYTHONPATH={tree}/plugins/python/src", *server],
    }


def _express(tree: Path, *options: str) -> dict[str, Command]:
    node = ["env", f"NODE_PATH={ROOT}/plugins/node/node_modules", "node"]
    server: Command = [_BENCHMARK / "service.js", *options]
    plugin = ["--require", f"{tree}/plugins/node/src/register.js"]
    return {"untraced": [*_NONE, *node, *server], "stock": [*node, *server], "plug-in": [*node, *plugin, *server]}


#: Each service's variants in a checkout, and the requests after which its compiler has settled.
SERVICES: dict[str, tuple[Callable[[Path], dict[str, Command]], int]] = {
    "rust": (_rust, 2000),
    "go": (_go, 2000),
    "go_otelhttp": (lambda tree: _go(tree, "otelhttp"), 2000),
    "java": (_spring, 30_000),
    "java_sdk": (_java_sdk, 30_000),
    "flask": (lambda tree: _python(tree, "flask"), 600),
    "fastapi": (lambda tree: _python(tree, "fastapi"), 600),
    "express": (lambda tree: _express(tree, "http"), 24_000),
    "express_layers": (lambda tree: _express(tree, "http", "layers"), 24_000),
    "express_fetch": (lambda tree: _express(tree, "fetch"), 24_000),
}


def mean(values: list[float]) -> str:
    """The mean, and its 95% interval. A median would leave out exports and collections that only some turns have."""
    return f"{statistics.mean(values):+.0f} ± {2 * statistics.stdev(values) / math.sqrt(len(values)):.0f}"


def cpu_seconds(pid: int) -> float:
    # This is the clock that clock_getcpuclockid gives.
    return time.clock_gettime(~pid << 3 | 2)


def _threads(pid: int) -> list[int]:
    return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]


def pin(pid: int, cores: Sequence[int]) -> None:
    for thread in _threads(pid):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


def _set_aside(thread: int, cores: Sequence[int]) -> None:
    """Lets the thread run only on those cores, and only while nothing else wants to."""
    with suppress(ProcessLookupError):
        os.sched_setaffinity(thread, cores)
        os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))


class Process:
    """The process that serves a variant's requests."""

    def __init__(self, service: Service) -> None:
        self.service = service
        get(f"{service}/ok")
        own = service.process.pid
        self.pid = int(Path(f"/proc/{own}/task/{own}/children").read_text() or own)
        threads = Path(f"/proc/{self.pid}/task").iterdir()
        #: A JVM's compiler threads. They take many minutes to settle, so they run on other cores and are not counted.
        self.compilers = [thread for thread in threads if "CompilerThre" in (thread / "comm").read_text()]

    def cpu_seconds(self) -> float:
        compiling_ns = sum(int((thread / "schedstat").read_text().split()[0]) for thread in self.compilers)
        return cpu_seconds(self.pid) - compiling_ns / 1e9

    def kill(self) -> None:
        # gunicorn would replace its worker.
        self.service.close()
        with suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)


class Rig:
    """A cluster, and the variants of one service on the first core. All else runs on the other cores."""

    def __init__(self, stack: ExitStack, given: argparse.Namespace, controls: Sequence[str]) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        self.core, *self.others = given.cores
        os.sched_setaffinity(0, self.others)
        variants, warm_up = SERVICES[given.service]
        commands = variants(ROOT)
        commands |= dict.fromkeys(controls, commands["untraced"])
        commands |= {tree.name: variants(tree.resolve())["plug-in"] for tree in given.beside}
        commands = {name: command for name, command in commands.items() if name not in given.without}
        self._stack, self._folder = stack, Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self._copies = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        traced = [name for name in commands if name not in ("untraced", *controls)]
        self._fleet = stack.enter_context(closing(Fleet(self._folder, 1 + len(traced))))
        for node in self._fleet.nodes.values():
            for thread in _threads(node["pid"]) if node["role"] != "agent" or node["name"] == "host-0" else ():
                _set_aside(thread, self.others)
        self.entry = stack.enter_context(closing(Service(self._fleet, 0, "entry", COMMANDS["rust"])))
        host, port = str(self.entry).split(":")
        self._address, self._spans = (host, int(port)), cycle(SPANS)
        self._idle: list[socket.socket] = []
        hosts = {name: 1 + place for place, name in enumerate(traced)}
        services = {name: self._start(hosts.get(name, 0), name, command) for name, command in commands.items()}
        self.processes = {name: Process(service) for name, service in services.items()}
        #: The process IDs of the traced variants' agents.
        self.agents: dict[str, int] = {name: services[name].agent["pid"] for name in traced}
        for process in self.processes.values():
            stack.callback(process.kill)
        for process, most_open in product(self.processes.values(), (8, 1, 8, 8)):
            self.run(process, NO_WORK, [0] * (warm_up // 4), most_open)
        for process in self.processes.values():
            pin(process.pid, [self.core])
            for compiler in process.compilers:
                _set_aside(int(compiler.name), self.others)

    def _start(self, host: int, name: str, command: Command) -> Service:
        *settings, last = command
        if isinstance(last, Path) and os.access(last, os.X_OK):
            # Processes that shared a program's pages would keep its code in the core's caches for each other.
            last = shutil.copy(last, self._copies / name)
        # It warms up on all the cores, but is set up for one.
        spread = ["taskset", "-c", ",".join(map(str, [self.core, *self.others])), *settings, last]
        return self._stack.enter_context(closing(Service(self._fleet, host, name, spread, **_ONE_CORE)))

    def run(self, process: Process, steps: str, arrivals: Sequence[float], most_open: int = 128) -> list[float]:
        """An open loop. A request's latency counts from when it was due."""
        head, tail = f"GET /call/{process.service}/", f"/{steps}call/{self.entry}/ok HTTP/1.1\r\nHost: entry\r\n\r\n"
        start = time.perf_counter()
        due = deque(start + arrival for arrival in arrivals)
        waiting: dict[socket.socket, float] = {}
        latencies: list[float] = []
        while due or waiting:
            left = max(due[0] - time.perf_counter(), 0) if due and len(waiting) < most_open else None
            if left == 0:
                connection = self._idle.pop() if self._idle else socket.create_connection(self._address)
                connection.sendall(f"{head}{next(self._spans)}{tail}".encode())
                waiting[connection] = due.popleft()
            # Only `select` takes microseconds.
            for connection in select.select(waiting, [], [], left)[0]:
                latencies.append(time.perf_counter() - waiting.pop(connection))
                assert connection.recv(4096).startswith(b"HTTP/1.1 200"), process.service.log.read_text()
                self._idle.append(connection)
        return latencies

    def check(self) -> None:
        """The plug-in's traces must be whole. A stock service's host cannot vouch for any trace."""
        service = self.processes["plug-in"].service
        trace = self._fleet.first(get(f"{self.entry}/call/{service}/price/call/{self.entry}/fail"))
        assert trace.counts["entry"] == 3 and trace.counts["plug-in"] >= 3, trace
        assert trace.gaps <= ({"unverified"} if "stock" in self.processes else set()), trace


def options(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("service", choices=SERVICES)
    parser.add_argument("--beside", nargs="*", type=Path, default=[], help="other checkouts, with built plug-ins")
    parser.add_argument("--without", nargs="*", default=[], help="variants to leave out")
    cores = sorted(os.sched_getaffinity(0))
    parser.add_argument("--cores", nargs="+", type=int, default=cores, help="the service's, and at least one more")
    return parser
