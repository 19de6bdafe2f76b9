"""What tracing adds to a service's p99.

Requests arrive at random, and keep the service's one core half busy. The variants take turns in shuffled order, each
with the same arrivals in a round. The control is a second untraced service. A third computes for as much longer as
should raise its p99 by 3%, so a run that does not show that cannot show tracing's cost. A traced service shares its
core with its agent.

    bash .ci/install && cargo build --release --bin backtrail --example cases
    target/venv/bin/pip install uvicorn sniffio opentelemetry-exporter-otlp-proto-http
    BACKTRAIL_PROGRAMS=target/release target/venv/bin/python plugins/cases/bench.py go 2 2+18 20
"""

import argparse
import math
import os
import random
import signal
import statistics
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import accumulate

from rig import Process, Rig, cpu_seconds, mean, options, pin

KNOWN = "known cost"
RESAMPLES = 400


@dataclass
class Variant:
    process: Process
    agent: int | None
    steps: str
    #: These have one item for each round.
    cpu_us: list[float] = field(default_factory=list)
    agent_us: list[float] = field(default_factory=list)
    latencies: list[list[float]] = field(default_factory=list)

    def readings(self) -> tuple[float, float]:
        return self.process.cpu_seconds(), cpu_seconds(self.agent) if self.agent else 0

    def take_turn(self, rig: Rig, arrivals: list[float]) -> None:
        """Only this service and its agent run on the core, so that no other's timers or collector are charged to it."""
        before = self.readings()
        self._move_agent([rig.core])
        os.kill(self.process.pid, signal.SIGCONT)
        self.latencies.append(rig.run(self.process, self.steps, arrivals))
        os.kill(self.process.pid, signal.SIGSTOP)
        self._move_agent(rig.others)
        for costs, first, last in zip((self.cpu_us, self.agent_us), before, self.readings(), strict=True):
            costs.append((last - first) * 1e6 / len(arrivals))

    def _move_agent(self, cores: list[int]) -> None:
        if self.agent:
            pin(self.agent, cores)


def p99(latencies: list[float]) -> float:
    return sorted(latencies)[math.ceil(len(latencies) * 0.99) - 1]


def median_round(own: Variant, base: Variant) -> str:
    """The change in the median round's p99, and its 95% interval. One stall of the machine cannot move it."""
    pairs = zip(own.latencies, base.latencies, strict=True)
    changes = sorted(100 * (p99(traced) / p99(untraced) - 1) for traced, untraced in pairs)
    outside = max(math.floor(len(changes) / 2 - 0.98 * math.sqrt(len(changes))) - 1, 0)
    return f"{statistics.median(changes):+.1f}% ({changes[outside]:+.1f} to {changes[-1 - outside]:+.1f})"


def pooled(own: Variant, base: Variant) -> str:
    """The same over all requests, which tracing's own rare stalls can move. The interval resamples the rounds."""

    def change(rounds: list[int]) -> float:
        traced, untraced = (p99([each for at in rounds for each in side.latencies[at]]) for side in (own, base))
        return 100 * (traced / untraced - 1)

    rounds = list(range(len(own.latencies)))
    again = sorted(change(random.choices(rounds, k=len(rounds))) for _ in range(RESAMPLES))
    return f"{change(rounds):+.1f}% ({again[RESAMPLES // 40]:+.1f} to {again[-1 - RESAMPLES // 40]:+.1f})"


def report(variants: dict[str, Variant], rate: float) -> None:
    base = variants.pop("untraced")
    cpu, tail = statistics.fmean(base.cpu_us), statistics.median(map(p99, base.latencies))
    load = f"{cpu * rate / 1e4:.0f}% busy"
    print(f"untraced: {len(base.cpu_us)} rounds, {cpu:.0f} µs of CPU, {load}, p99 {tail * 1e3:.2f} ms")
    for name, variant in variants.items():
        added = mean([own - other for own, other in zip(variant.cpu_us, base.cpu_us, strict=True)])
        tails = f"p99 {median_round(variant, base)}, pooled {pooled(variant, base)}"
        print(f"{name}: service {added} µs, agent {mean(variant.agent_us)} µs, {tails}", flush=True)


def random_arrivals(rate: float, requests: int) -> list[float]:
    # The first request waits for whatever the service has put off while it was stopped.
    return list(accumulate((random.expovariate(rate) for _ in range(requests - 1)), initial=0.05))


def measure(rig: Rig, handler: str, given: argparse.Namespace) -> None:
    cpu_ms, _, wait_ms = handler.partition("+")
    cpu_us, wait = float(cpu_ms) * 1000, f"wait/{wait_ms}/" if wait_ms else ""
    rate, spin_us = 0.5e6 / cpu_us, cpu_us / 4
    # At half load the p99 is about 4.4 requests' CPU and the wait, and each added µs adds about 9 to it.
    known_us = 0.03 * (4.4 * cpu_us + int(wait_ms or 0) * 1000) / 9

    def variant(name: str) -> Variant:
        steps = f"compute/{max(round(spin_us + known_us * (name == KNOWN)), 1)}/{wait}"
        return Variant(rig.processes[name], rig.agents.get(name), steps)

    # These turns open connections and start threads. They also show how long the handler must spin.
    for name in [*rig.processes, *["untraced"] * 2]:
        trial = variant(name)
        trial.take_turn(rig, random_arrivals(rate, given.requests))
        spin_us += cpu_us - trial.cpu_us[0] if name == "untraced" else 0
    variants, end = {name: variant(name) for name in rig.processes}, time.monotonic() + given.seconds
    while time.monotonic() < end:
        arrivals = random_arrivals(rate, given.requests)
        for each in random.sample(list(variants.values()), len(variants)):
            each.take_turn(rig, arrivals)
    print(f"{given.service}, {handler} ms, with a known cost of {known_us:.0f} µs")
    report(variants, rate)


def run(stack: ExitStack, given: argparse.Namespace) -> None:
    rig = Rig(stack, given, ["control", KNOWN])
    for handler in given.handlers:
        measure(rig, handler, given)
    for process in rig.processes.values():
        os.kill(process.pid, signal.SIGCONT)
    # The plug-in must first have told its agent that it is back.
    time.sleep(2)
    rig.check()


if __name__ == "__main__":
    parser = options(__doc__)
    parser.add_argument(
        "handlers", nargs="+", help="each an untraced request's ms of CPU, and after a + those of its wait"
    )
    parser.add_argument("--requests", type=int, default=100, help="in a turn")
    parser.add_argument("--seconds", type=int, default=300, help="for each handler")
    with ExitStack() as closers:
        run(closers, parser.parse_args())
