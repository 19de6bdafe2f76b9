"""Makes a node slow, and quick again. Its usual rates are those from the lanes' start until it is first slowed."""

import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

from checks.drive.cluster import Cluster, Node
from checks.drive.network import Network

_RUNS_SECONDS, _FROZEN_SECONDS = 0.01, 0.09
_SYNC_MS = 20
_LEAST_BYTES_PER_SECOND = 10_000


def add_slow_disks(cluster: Cluster, programs: Path) -> None:
    """Starts each store node again under the lab's `slow-disk`, which delays its syncs while a control file says so."""
    for node in cluster.role("store"):
        node.kill()
        node.command = [f"{programs}/backtrail-lab", "slow-disk", str(_control(node)), "--", *node.command]
        node.start()


def _control(node: Node) -> Path:
    return node.data_dir.with_suffix(".disk")


def _written(node: Node) -> float:
    return float(Path(f"/proc/{node.pid.value}/io").read_text().split("write_bytes:")[1].split()[0])


class Brakes:
    def __init__(self, network: Network) -> None:
        self._network, self._since = network, time.time()
        self._thirds: dict[tuple[Node, str], float] = {}
        self._before: dict[tuple[Node, str], float] = {}
        self._releases: dict[Node, Callable[[], object]] = {}

    def measure_from_now(self, nodes: list[Node]) -> None:
        self._since = time.time()
        for node in nodes:
            self._before |= {(node, "drag"): _written(node), (node, "narrow"): self._network.traffic(node)}

    def apply(self, node: Node, kind: str) -> None:
        if kind == "starve":
            self._releases[node] = _freeze_in_turns(node)
        elif kind == "drag":
            _control(node).write_text(f"{self._third(node, kind, _written(node))} {_SYNC_MS}")
            self._releases[node] = _control(node).unlink
        else:
            rate = self._third(node, kind, self._network.traffic(node)) if kind == "narrow" else 0
            self._network.slow(node, rate, lossy=kind == "lossy")
            self._releases[node] = lambda: self._network.slow(node)

    def release(self, node: Node) -> None:
        self._releases.pop(node)()

    def _third(self, node: Node, kind: str, count: float) -> float:
        count -= self._before.get((node, kind), 0)
        third = max(count / (time.time() - self._since) / 3, _LEAST_BYTES_PER_SECOND)
        return self._thirds.setdefault((node, kind), third)


def _freeze_in_turns(node: Node) -> Callable[[], None]:
    over = threading.Event()

    def freeze() -> None:
        while not over.wait(_RUNS_SECONDS):
            node.signal(signal.SIGSTOP)
            over.wait(_FROZEN_SECONDS)
            node.signal(signal.SIGCONT)

    threading.Thread(target=freeze, daemon=True).start()
    return over.set
