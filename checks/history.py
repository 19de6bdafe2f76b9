"""A history on disk: a folder of JSON Lines files, one for each recording process."""

import json
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args

from checks.events import Event, Gap, Listed, Point, Span, Visit

_TYPES = {kind.__name__: kind for kind in get_args(Event)}
_ROWS: dict[tuple[str, str], Any] = {
    ("Request", "visits"): Visit,
    ("Body", "gaps"): Gap,
    ("Body", "triggers"): Listed,
    ("Body", "spans"): Span,
    ("Rates", "points"): Point,
    ("Ledger", "refusals"): lambda *row: row,
    ("Search", "found"): lambda *row: row,
}


class Recorder:
    def __init__(self, folder: Path, name: str) -> None:
        self._file = (folder / f"{name}.jsonl").open("a")
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        line = json.dumps({"event": type(event).__name__, **event._asdict()}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        self._file.close()


def load(folder: Path) -> Iterator[Event]:
    for path in sorted(folder.glob("*.jsonl")):
        with path.open() as lines:
            for line in lines:
                fields = json.loads(line)
                name = fields.pop("event")
                for field, value in fields.items():
                    if row := _ROWS.get((name, field)):
                        fields[field] = [row(*item) for item in value]
                yield _TYPES[name](**fields)
