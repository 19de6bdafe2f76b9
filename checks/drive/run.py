"""One run from start to end. It leaves a history in `FOLDER/history`."""

import asyncio
import multiprocessing
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial
from pathlib import Path

from checks.drive import applications, probe, replay, slowness, sweep
from checks.drive.client import Client
from checks.drive.cluster import Cluster
from checks.drive.faults import Injector
from checks.drive.network import Network
from checks.drive.rotation import Rotation
from checks.drive.traffic import Traffic
from checks.drive.upgrade import Upgrade
from checks.drive.workload import generate
from checks.events import Mishap, Setup, Start
from checks.history import Recorder
from checks.profiles import Profile

_CLIENTS = 3
_FORK = multiprocessing.get_context("fork")


class Run:
    def __init__(self, name: str, profile: Profile, seed: int, programs: Path, folder: Path) -> None:
        if profile.plugin_hosts:
            profile = replace(profile, flags=(*profile.flags, applications.AGENT_FLAGS))
        self._profile, self._seed, self._programs, self._folder = profile, seed, programs, folder
        self._history = folder / "history"
        self._history.mkdir(parents=True)
        self._workload = generate(profile, seed)
        self._cleanup = ExitStack()
        replay.write_files(folder, self._workload)
        with closing(Recorder(self._history, "plan")) as plan:
            limits = (profile.evicts, profile.overloads, profile.errors_overload, profile.p99_seconds)
            setup = Setup(name, seed, profile.coordinators, *limits, profile.all_calls_direct, profile.pool_mib << 20)
            plan.add(setup._replace(upgrades=bool(profile.upgrades_to)))
            for request in self._workload.requests:
                plan.add(request)

    def record(self) -> None:
        with self._cleanup as cleanup:
            cluster = cleanup.enter_context(closing(Cluster(self._programs, self._folder / "cluster", self._profile)))
            recorder = cleanup.enter_context(closing(Recorder(self._history, "main")))
            applications.start(cluster, self._profile.plugin_hosts)
            network, stop = Network(cluster), _FORK.Event()
            if any(fault.endswith("drag") for lane in self._profile.lanes for fault in lane):
                slowness.add_slow_disks(cluster, self._programs)
            if self._profile.relayed:
                network.move_listeners()
                self._fork([partial(network.relay, self._history, stop), network.find_callers])
                cluster.await_ready()
            rotation = Rotation(cluster, recorder, self._seed)
            if self._profile.rotates_authority:
                rotation.restart_with_folders()
            recorder.add(Start(time.time()))
            players, logs = replay.start(self._programs, self._folder), replay.TriggerLogs(self._folder)
            for player in players:
                cleanup.callback(player.kill)
            while not logs.have_begun() and all(player.poll() is None for player in players):
                time.sleep(0.01)
            start, injector = time.time(), Injector(cluster, network, recorder)

            def load(share: int) -> None:
                with closing(Recorder(self._history, f"client-{share}")) as own:
                    requests = self._workload.requests[share::_CLIENTS]
                    traffic = Traffic(cluster, self._profile, requests, own, f"{self._seed} client {share}")
                    asyncio.run(traffic.run(self._workload, logs, start, stop))

            def read_back(share: int) -> None:
                with closing(Recorder(self._history, f"sweep-{share}")) as own:
                    requests = self._workload.requests[share::_CLIENTS]
                    asyncio.run(sweep.read_back(Client(cluster, own, final=True), requests))

            clients = [partial(load, share) for share in range(_CLIENTS)]
            join = self._fork([partial(probe.run, self._folder, stop), *clients])
            if self._profile.upgrades_to:
                newer = self._profile.upgrades_to.resolve(strict=True)
                upgrade = Upgrade(cluster, newer, recorder, kills_coordinators=self._profile.upgrade_kills_coordinators)
                upgrade.run(load_ends_at=start + self._profile.seconds)
            elif self._profile.rotates_authority:
                rotation.run(load_ends_at=start + self._profile.seconds)
            else:
                self._inject(injector)
            if any(statuses := [player.wait() for player in players]):
                raise RuntimeError(f"the replays ended with {statuses}:\n{(self._folder / 'replay.log').read_text()}")
            for trigger in logs.new():
                recorder.add(trigger)
            time.sleep(max(0, start + max(self._workload.manual)[0] - time.time()))
            if self._profile.plugin_hosts and any("agent" in fault for lane in self._profile.lanes for fault in lane):
                time.sleep(applications.ENTRY_LOST_SECONDS)
            asyncio.run(sweep.settle(Client(cluster, recorder)))
            stop.set()
            join()
            for step in applications.steps(cluster):
                recorder.add(step)
            for node in cluster.nodes:
                if not injector.note_exit(node) and not node.is_ready():
                    recorder.add(Mishap(node.name, "is not ready after the faults", time.time()))
            asyncio.run(sweep.list_all(Client(cluster, recorder, final=True), start))
            self._fork([partial(read_back, share) for share in range(_CLIENTS)])()

    def _inject(self, injector: Injector) -> None:
        calm = min(self._profile.calm_seconds, self._profile.seconds)
        if calm:
            time.sleep(calm)
            injector.measure_from_now()
        with ThreadPoolExecutor(len(self._profile.lanes) + 1) as pool:
            lanes = [
                pool.submit(injector.run_lane, faults, random.Random(f"{self._seed} lane {number}"))
                for number, faults in enumerate(self._profile.lanes)
            ]
            try:
                time.sleep(self._profile.seconds - calm)
            finally:
                injector.over.set()
            for lane in lanes:
                lane.result()

    def _fork(self, jobs: list[Callable[[], None]]) -> Callable[[], None]:
        """Starts a process for each job, and returns a function that waits for them all."""
        processes = [_FORK.Process(target=job) for job in jobs]
        for process in processes:
            process.start()
            self._cleanup.callback(process.kill)

        def join() -> None:
            for process in processes:
                process.join()
                if process.exitcode:
                    raise RuntimeError("a client of the check failed")

        return join
