"""Measures how long the machine itself makes a process wait, for a CPU and for a sync."""

import os
import threading
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event
from pathlib import Path

from checks.events import Stall
from checks.history import Recorder

NOTEWORTHY = 0.02


def run(folder: Path, stop: Event) -> None:
    recorder = Recorder(folder / "history", "probe")

    def watch(resource: str, pause: float, act: Callable[[], object]) -> None:
        while not stop.is_set():
            due = time.time() + pause
            time.sleep(pause)
            act()
            if time.time() - due > NOTEWORTHY:
                recorder.add(Stall(resource, due, time.time()))

    page = os.open(folder / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    disk = threading.Thread(target=watch, args=("disk", 0.1, lambda: os.pwrite(page, bytes(4096), 0)))
    disk.start()
    watch("cpu", 0.005, lambda: None)
    disk.join()
    recorder.close()
