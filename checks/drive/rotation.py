"""Changes a running cluster's authority, as docs/security.md says."""

import json
import random
import shutil
import subprocess
import time
from typing import Any

from checks.drive.cluster import Cluster, Node
from checks.events import Mishap
from checks.history import Recorder

_PATIENCE_SECONDS = 60
_REST_SECONDS = {"store": 1.5, "coordinator": 1.5, "agent": 0.2}


class Rotation:
    """It records no fault, so the judge excuses nothing."""

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self._cluster, self._recorder, self._random = cluster, recorder, random.Random(seed)
        self._written = cluster.folder / "init"
        self._store = cluster.role("store")[0]

    def restart_with_folders(self) -> None:
        """Each node gets a copy of its own, so each host enrols."""
        self._init()
        for node in self._cluster.nodes:
            node.kill()
        for node in self._cluster.nodes:
            node.command += ["--tls-dir", self._deliver(node)]
            node.start()
        self._cluster.await_ready()

    def run(self, load_ends_at: float) -> None:
        former = self._listed()["authorities"]
        self._step("--rotate-authority")
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while "Every node has moved" not in (status := self._command("status", "--url", self._store.http)):
            if time.monotonic() > deadline:
                self._fail(f"saw some node stay with the former authority:\n{status}")
                return
            time.sleep(0.5)
        self._step("--retire-authority")
        time.sleep(3)
        listed = self._listed()
        valid = {one["name"] for one in listed["certificates"] if one["state"] == "valid"}
        if former[0] in listed["authorities"] or valid != {node.name for node in self._cluster.nodes}:
            self._fail(f"did not end with the new authority alone: {listed}")
        if time.time() > load_ends_at:
            self._fail("changed its authority only after the load")

    def _step(self, flag: str) -> None:
        self._init(flag)
        for node in self._random.sample(self._cluster.nodes, len(self._cluster.nodes)):
            self._deliver(node)
            time.sleep(_REST_SECONDS[node.role])

    def _init(self, *flags: str) -> None:
        """Only its certificates are used, and nodes check those by role. So names can stand for the addresses."""
        roles = ("store", "coordinator")
        lists = [f"--{role}s={','.join(node.name for node in self._cluster.role(role))}" for role in roles]
        self._command("init", f"--dir={self._written}", *lists, *flags)

    def _deliver(self, node: Node) -> str:
        written = self._written / ("agent" if node.role == "agent" else node.name)
        return str(shutil.copytree(written, self._cluster.folder / "tls" / node.name, dirs_exist_ok=True))

    def _command(self, *words: str) -> str:
        return subprocess.run([self._store.command[0], *words], stdout=subprocess.PIPE, text=True, check=True).stdout

    def _listed(self) -> dict[str, list[Any]]:
        listed: dict[str, list[Any]] = json.loads(self._command("certificates", "--json", "--url", self._store.http))
        return listed

    def _fail(self, mishap: str) -> None:
        self._recorder.add(Mishap(self._store.name, mishap, time.time()))
