"""The CPU that tracing adds to a request, and in Go the allocations.

The variants take shuffled turns of three requests, 2 ms apart, so a busy machine slows them all alike. The control is a
second untraced service. What a process uses while it has no requests is measured apart, and subtracted.

    bash .ci/install && cargo build --release --bin backtrail --example cases
    target/venv/bin/pip install uvicorn sniffio opentelemetry-exporter-otlp-proto-http
    BACKTRAIL_PROGRAMS=target/release target/venv/bin/python plugins/cases/cost.py go --beside FORMER_CHECKOUT
"""

import argparse
import random
import statistics
import time
from contextlib import ExitStack

from fleet import get
from rig import NO_WORK, SPANS, Process, Rig, mean, options

GAP_SECONDS = 0.002
WARM_UP_TURNS = 200


def allocations(rig: Rig, process: Process) -> str:
    before, requests = get(f"{process.service}/allocations").body.split(), 900
    rig.run(process, NO_WORK, [0] * requests, most_open=1)
    after = get(f"{process.service}/allocations").body.split()
    count, size = ((int(last) - int(first)) / requests for first, last in zip(before, after, strict=True))
    return f", {count:.1f} allocations and {size:.0f} bytes in all"


def costs(rig: Rig, rounds: int) -> tuple[dict[str, list[float]], dict[str, float]]:
    """Each turn's µs for a request, and each process's share of a core when it is idle."""

    names = list(rig.processes)
    last = dict.fromkeys(names, (0.0, 0.0))

    def lap(name: str) -> tuple[float, float]:
        """The seconds of CPU, and of the clock, since the process's last lap."""
        (cpu, at), last[name] = last[name], (rig.processes[name].cpu_seconds(), time.monotonic())
        return last[name][0] - cpu, last[name][1] - at

    turns: dict[str, list[tuple[float, float]]] = {name: [] for name in names}
    for _ in range(WARM_UP_TURNS + rounds):
        for name in random.sample(names, len(names)):
            for _ in SPANS:
                rig.run(rig.processes[name], NO_WORK, [0])
                time.sleep(GAP_SECONDS)
            # A collection that ends between two turns counts towards the second.
            turns[name].append(lap(name))
    # The median leaves out what exporters, compilers and collectors have left to do.
    laps: dict[str, list[tuple[float, float]]] = {name: [] for name in names}
    for _ in range(7):
        time.sleep(2)
        for name in names:
            laps[name].append(lap(name))
    idle = {name: statistics.median(cpu / seconds for cpu, seconds in laps[name]) for name in names}
    found = {
        name: [(cpu - idle[name] * seconds) * 1e6 / len(SPANS) for cpu, seconds in own[WARM_UP_TURNS:]]
        for name, own in turns.items()
    }
    return found, idle


def run(stack: ExitStack, given: argparse.Namespace) -> None:
    rig = Rig(stack, given, ["control"])
    found, idle = costs(rig, given.rounds)
    rig.check()
    for name, turns in found.items():
        added = [own - other for own, other in zip(turns, found["untraced"], strict=True)]
        cpu = f"{statistics.fmean(turns):.0f} µs" if name == "untraced" else f"{mean(added)} µs"
        memory = allocations(rig, rig.processes[name]) if given.service.startswith("go") else ""
        print(f"{given.service}, {name}: {cpu}, {idle[name] * 1e6:.0f} µs in an idle second{memory}")


if __name__ == "__main__":
    parser = options(__doc__)
    parser.add_argument("--rounds", type=int, default=1000, help="of one turn for each variant")
    with ExitStack() as closers:
        run(closers, parser.parse_args())
