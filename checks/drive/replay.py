"""Runs `backtrail-lab replay`, and reads its trigger logs while they grow."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from checks.drive.workload import Workload
from checks.events import Trigger

_ROUTES = {"direct": [], "proxied": ["--proxied"]}


def write_files(folder: Path, workload: Workload) -> None:
    for via in _ROUTES:
        (folder / f"{via}.replay").write_text("\n".join(workload.lines[via]) + "\n")


def start(programs: Path, folder: Path) -> list[subprocess.Popen[bytes]]:
    players = []
    with (folder / "replay.log").open("a") as output:
        for via, flags in _ROUTES.items():
            command = [f"{programs}/backtrail-lab", "replay", f"{folder}/{via}.replay", *flags]
            command += [f"--cluster={folder}/cluster", f"--log={folder}/{via}.triggers"]
            players.append(subprocess.Popen(command, stdout=output, stderr=output))
    return players


class TriggerLogs:
    def __init__(self, folder: Path) -> None:
        self._offsets = {folder / f"{via}.triggers": 0 for via in _ROUTES}

    def have_begun(self) -> bool:
        return all(path.exists() and path.stat().st_size for path in self._offsets)

    def new(self) -> Iterator[Trigger]:
        for path, offset in self._offsets.items():
            with path.open("rb") as log:
                log.seek(offset)
                lines, newline, _ = log.read().rpartition(b"\n")
            self._offsets[path] += len(lines) + len(newline)
            for line in map(json.loads, lines.splitlines()):
                at = line["unix_us"] / 1e6
                yield Trigger(line["trace_id"], line["host"], line["class"], at, at, True)
