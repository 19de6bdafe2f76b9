"""What a bare span costs in Python and Node, with the stock SDK and with the plug-in, in shuffled turns.

plugins/cases/cost.py measures a whole request.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BIN = Path(sys.executable).parent
NODE_PLUGIN = Path(__file__).resolve().parents[1] / "node"
SPAN_LOOPS: dict[str, list[Any]] = {
    "python": [BIN / "opentelemetry-instrument", BIN / "python", "services.py"],
    "node": ["node", "service.js"],
}
#: Each variant's distro.
VARIANTS = {"stock": "distro", "plug-in": "backtrail"}
WARM_UP_TURNS = 20


def interval(samples: list[float]) -> str:
    """The mean, with its 95% interval by the bootstrap."""
    means = sorted(statistics.fmean(random.choices(samples, k=len(samples))) for _ in range(1000))
    return f"{statistics.fmean(samples):8.1f} ({means[25]:.1f} to {means[974]:.1f})"


class Bench:
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
        self._stack, self._options = stack, options
        self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self._agent = self._start_cluster()

    def _spawn(self, command: list[Any], **how: Any) -> "subprocess.Popen[bytes]":
        process = self._stack.enter_context(subprocess.Popen(command, **how))
        self._stack.callback(process.terminate)
        return process

    def _start_cluster(self) -> Any:
        """Returns its agent's listing."""
        listing, sizes = self._folder / "up/cluster.json", ["--hosts", "1", "--coordinators", "1", "--stores", "1"]
        up = self._spawn([self._options.backtrail, "up", "--dir", listing.parent, *sizes], stdout=subprocess.DEVNULL)
        while not listing.exists() and up.poll() is None:
            time.sleep(0.1)
        return next(node for node in json.loads(listing.read_text())["nodes"] if node["role"] == "agent")

    def _run(self, variant: str, language: str) -> "subprocess.Popen[bytes]":
        settings = {
            "PATH": os.environ["PATH"],
            "HOME": str(self._folder),
            "BACKTRAIL_DATA_DIR": self._agent["data_dir"],
            "NODE_PATH": f"{NODE_PLUGIN}/node_modules",
            "NODE_OPTIONS": f"--require {NODE_PLUGIN}/src/register.js" if variant == "plug-in" else "",
            # The other detectors call the clouds' metadata services.
            "OTEL_NODE_RESOURCE_DETECTORS": "env,process",
            "OTEL_PYTHON_DISTRO": VARIANTS[variant],
            "OTEL_SERVICE_NAME": "rates",
            "OTEL_EXPORTER_OTLP_ENDPOINT": self._agent["otlp_http"],
            "OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf",
            "OTEL_METRICS_EXPORTER": "none",
            "OTEL_LOGS_EXPORTER": "none",
        }
        pinned = ["taskset", "-c", self._options.core, *SPAN_LOOPS[language]]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        return self._spawn(pinned, env=settings, cwd=Path(__file__).parent, **pipes)

    def spans(self, language: str) -> None:
        loops: dict[str, Any] = {name: self._run(name, language) for name in VARIANTS}
        costs: dict[str, list[float]] = {name: [] for name in loops}
        for _ in range(WARM_UP_TURNS + self._options.rounds):
            for name in random.sample(list(loops), len(loops)):
                loops[name].stdin.write(b"\n")
                costs[name].append(float(loops[name].stdout.readline()))
        for name, samples in costs.items():
            print(f"{language:9}{name:9}{interval(samples[WARM_UP_TURNS:])} µs a span")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("languages", nargs="*", default=list(SPAN_LOOPS), help="some of %(default)s")
    parser.add_argument("--backtrail", default="target/release/backtrail")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--core", default=str(max(os.sched_getaffinity(0))), help="where the loops run")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        bench = Bench(stack, options)
        for language in options.languages:
            bench.spans(language)


if __name__ == "__main__":
    main()
