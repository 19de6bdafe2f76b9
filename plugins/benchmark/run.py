"""What tracing costs a Python or Node service: untraced, with the stock SDK, and with the plug-in, in shuffled turns.

It starts a small cluster for each traced variant, and checks that the plug-in's traces are stored whole.
"""

import argparse
import contextlib
import ctypes
import http.client
import json
import os
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, TypeVar

BIN = Path(sys.executable).parent
NODE_PLUGIN = Path(__file__).resolve().parents[1] / "node"
SERVERS = {
    "flask": "gunicorn services:flask_app() --bind 127.0.0.1:{port} --log-level error",
    "fastapi": "uvicorn --factory services:fastapi_app --port {port} --log-level error --timeout-keep-alive 3600",
    "express": "node service.js {port} http",
    "layers": "node service.js {port} http layers",
    "fetch": "node service.js {port} fetch",
}
SPAN_LOOPS = {"python": "python services.py", "node": "node service.js"}
#: Each variant's distro. `control` is untraced too, and shows the noise.
VARIANTS = {"untraced": None, "control": None, "stock": "distro", "plug-in": "backtrail"}
REQUESTS_A_TURN = 50
WARM_UP_TURNS = 20

_Result = TypeVar("_Result")


class Callee(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 4\r\n\r\n1250")


def eventually(attempt: Callable[[], _Result | None]) -> _Result:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ValueError):
            if result := attempt():
                return result
        time.sleep(0.1)
    raise TimeoutError


def cpu_us(pid: int) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime_ns(clock.value) / 1000


def turns(names: list[str], rounds: int) -> Iterator[str]:
    for _ in range(rounds):
        yield from random.sample(names, len(names))


def interval(samples: list[float], middle: Callable[[list[float]], float] = statistics.fmean) -> str:
    """The mean or the median, with its 95% interval by the bootstrap."""
    middles = sorted(middle(random.choices(samples, k=len(samples))) for _ in range(1000))
    return f"{middle(samples):8.1f} ({middles[25]:.1f} to {middles[974]:.1f})"


@dataclass
class Service:
    pid: int
    connection: http.client.HTTPConnection

    def ask(self, shipment: str = "", spin_us: int = 0, headers: dict[str, str] | None = None) -> bool:
        try:
            self.connection.request(
                "GET", f"/rates/{shipment or os.urandom(8).hex()}?spin_us={spin_us}", None, headers or {}
            )
            response = self.connection.getresponse()
        except OSError:
            self.connection.close()
            raise
        assert (response.status, json.load(response)) == (500 if shipment else 200, {"cents": 1250})
        return True


class Bench:
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
        self._stack, self._options = stack, options
        self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        # A stock SDK anywhere in a fleet would keep the plug-in's traces from being proven complete.
        self._clusters = {name: self._start_cluster(name) for name, distro in VARIANTS.items() if distro}
        callee = ThreadingHTTPServer(("127.0.0.1", 0), Callee)
        threading.Thread(target=callee.serve_forever, daemon=True).start()
        self._callee = f"http://127.0.0.1:{callee.server_port}"

    def _spawn(self, command: list[Any], **how: Any) -> "subprocess.Popen[bytes]":
        process = self._stack.enter_context(subprocess.Popen(command, **how))
        self._stack.callback(process.terminate)
        return process

    def _start_cluster(self, name: str) -> dict[str, Any]:
        folder = self._folder / name
        sizes = ["--hosts", "1", "--coordinators", "1", "--stores", "1"]
        self._spawn([self._options.backtrail, "up", "--dir", folder, *sizes], stdout=subprocess.DEVNULL)
        nodes = eventually(lambda: json.loads((folder / "cluster.json").read_text()))["nodes"]
        return {node["role"]: node for node in nodes}

    def _run(self, variant: str, command: str, **how: Any) -> "subprocess.Popen[bytes]":
        settings = {"PATH": os.environ["PATH"], "HOME": str(self._folder), "CALLEE": self._callee}
        program, *arguments = command.split()
        words = [program if program == "node" else BIN / program, *arguments]
        settings["NODE_PATH"] = f"{NODE_PLUGIN}/node_modules"
        if distro := VARIANTS[variant]:
            if program != "node":
                words.insert(0, BIN / "opentelemetry-instrument")
            agent = self._clusters[variant]["agent"]
            settings |= {
                "BACKTRAIL_DATA_DIR": agent["data_dir"],
                "NODE_OPTIONS": f"--require {NODE_PLUGIN}/src/register.js" if variant == "plug-in" else "",
                # The other detectors call the clouds' metadata services.
                "OTEL_NODE_RESOURCE_DETECTORS": "env,process",
                "OTEL_PYTHON_DISTRO": distro,
                "OTEL_SERVICE_NAME": "rates",
                "OTEL_EXPORTER_OTLP_ENDPOINT": agent["otlp_http"],
                "OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf",
                "OTEL_METRICS_EXPORTER": "none",
                "OTEL_LOGS_EXPORTER": "none",
            }
        pinned = ["taskset", "-c", self._options.core, *words]
        return self._spawn(pinned, env=settings, cwd=Path(__file__).parent, **how)

    def _serve(self, server: str, variant: str) -> Service:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        process = self._run(variant, SERVERS[server].format(port=port))
        service = Service(process.pid, http.client.HTTPConnection("127.0.0.1", port))
        eventually(service.ask)
        worker = subprocess.run(["pgrep", "-P", str(process.pid)], capture_output=True, check=False).stdout
        service.pid = int(worker or process.pid)
        # V8 takes this long to compile a request's code.
        for _ in range(10_000 if SERVERS[server].startswith("node") else 600):
            service.ask()
        return service

    def spans(self, language: str) -> None:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        loops: dict[str, Any] = {name: self._run(name, SPAN_LOOPS[language], **pipes) for name in self._clusters}
        costs: dict[str, list[float]] = {name: [] for name in loops}
        for name in turns(list(loops), WARM_UP_TURNS + self._options.rounds):
            loops[name].stdin.write(b"\n")
            costs[name].append(float(loops[name].stdout.readline()))
        for name, samples in costs.items():
            print(f"{language:9}{name:9}{interval(samples[WARM_UP_TURNS:])} µs a span")

    def requests(self, server: str) -> None:
        services = {name: self._serve(server, name) for name in VARIANTS}
        costs: dict[str, list[float]] = {name: [] for name in services}
        # What a process does between its turns, such as exporting, counts towards its next.
        last = {name: cpu_us(service.pid) for name, service in services.items()}
        for name in turns(list(services), WARM_UP_TURNS + self._options.rounds):
            for _ in range(REQUESTS_A_TURN):
                services[name].ask()
            earlier, last[name] = last[name], cpu_us(services[name].pid)
            costs[name].append((last[name] - earlier) / REQUESTS_A_TURN)
        costs = {name: samples[WARM_UP_TURNS:] for name, samples in costs.items()}
        untraced = costs.pop("untraced")
        print(f"{server:9}untraced {interval(untraced)} µs in all")
        for name, samples in costs.items():
            added = [cost - base for cost, base in zip(samples, untraced, strict=True)]
            print(f"{server:9}{name:9}{interval(added)} µs added")
        for name in self._clusters:
            self._report_agent(server, name, services[name])
        self._check(services["plug-in"])

    def _report_agent(self, server: str, name: str, service: Service) -> None:
        pid, count = self._clusters[name]["agent"]["pid"], 3000
        first, began = cpu_us(pid), time.monotonic()
        for _ in range(count):
            service.ask()
        second = cpu_us(pid)
        time.sleep(time.monotonic() - began)
        busy, idle = (second - first) / count, (cpu_us(pid) - second) / count
        print(f"{server:9}{name:9}{busy - idle:8.1f} µs added in its agent, and {busy:.1f} with its idle cost")

    def tail(self, server: str) -> None:
        """Requests come at random, at half load. In a round every variant gets them at the same times."""
        services, spin_us = {name: self._serve(server, name) for name in VARIANTS}, int(self._options.handler_ms * 1000)
        tails: dict[str, list[float]] = {name: [] for name in services}
        for _ in range(self._options.rounds):
            gaps = [random.expovariate(1e6 / (2 * (spin_us + 1500))) for _ in range(100)]
            for name in turns(list(services), 1):
                due, waits = time.perf_counter(), []
                for gap in gaps:
                    time.sleep(max((due := due + gap) - time.perf_counter(), 0))
                    services[name].ask(spin_us=spin_us)
                    waits.append(time.perf_counter() - due)
                tails[name].append(sorted(waits)[98])
        for name in list(services)[1:]:
            changes = [100 * (tail / base - 1) for tail, base in zip(tails[name], tails["untraced"], strict=True)]
            print(f"{server:9}{name:9}{interval(changes, statistics.median)} % on the p99")
        self._check(services["plug-in"])

    def _check(self, service: Service) -> None:
        def read() -> Any:
            store = http.client.HTTPConnection(self._clusters["plug-in"]["store"]["http"].removeprefix("http://"))
            store.request("GET", f"/api/v1/traces/{trace}")
            return json.load(store.getresponse()).get("complete")

        trace = os.urandom(16).hex()
        service.ask("bad", headers={"traceparent": f"00-{trace}-{'1' * 16}-01"})
        eventually(read)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[*SPAN_LOOPS, *SERVERS], help="some of %(default)s")
    parser.add_argument("--backtrail", default="target/release/backtrail")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--core", default=str(max(os.sched_getaffinity(0))), help="where the services run")
    parser.add_argument("--handler-ms", type=float, help="measure the p99 of a handler that spins for this long")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        bench = Bench(stack, options)
        for case in options.cases:
            if case in SPAN_LOOPS:
                bench.spans(case)
            else:
                (bench.tail if options.handler_ms else bench.requests)(case)


if __name__ == "__main__":
    main()
