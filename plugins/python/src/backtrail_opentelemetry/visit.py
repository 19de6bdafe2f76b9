"""One stay of a request in this process, and the stamps that carry its records to the agent."""

import itertools
import os
import threading
from collections import deque

from . import trail

ATTRIBUTE = "backtrail.visit"

# The agent's link empties the queue several times a second. If it is starved, the oldest visits go unannounced.
_MAX_CHANGED = 100_000


class Process:
    """What the visits of one process share. A forked child gets its own."""

    def __init__(self, export_delay_ms: int) -> None:
        self.export_delay_ms = export_delay_ms
        self.crumb = trail.UNKNOWN_CRUMB
        # Re-entrant, because the garbage collector can end a span at any allocation.
        self.lock = threading.RLock()
        self.changed: deque[Visit] = deque(maxlen=_MAX_CHANGED)
        self.visit_ids = itertools.count(int.from_bytes(os.urandom(8), "big") >> 1 | 1)


class Visit:
    """Open from its first span's start until its last span's end.

    Each record leaves on the next span that ends, or in a note if that comes first. Begin leaves both ways, so that
    the agent hears of a visit even if the SDK drops all its spans.
    """

    __slots__ = (
        "_announced",
        "_begin",
        "_calls",
        "_has_parent",
        "_id",
        "_open",
        "_pending",
        "_queued",
        "_records",
        "_stamped",
        "has_trail",
        "passed",
        "process",
        "served",
        "trace_id",
    )

    def __init__(self, process: Process, trace_id: int, begin: str, has_parent: bool, passed: str) -> None:
        """Opens the visit with one span in it."""
        self.process = process
        self.trace_id = trace_id
        self.passed = passed
        self.has_trail = False
        self.served: list[str] = []
        self._id = f"{next(process.visit_ids):x}"
        self._begin = begin
        self._has_parent = has_parent
        self._open = 1
        self._calls = self._records = 0
        self._pending: list[str] = []
        self._stamped = self._announced = False
        self._queued = True
        process.changed.append(self)

    def enter(self) -> bool:
        """Keeps the visit open until a matching `leave`, unless it has ended."""
        with self.process.lock:
            if self._open:
                self._open += 1
            return self._open > 0

    def call(self, span_id: int, message: bool, dialled: str) -> int:
        """Records a call and returns its number. The visit must have been entered."""
        with self.process.lock:
            self._calls = number = self._calls + 1
            self._record(f"call {'message' if message else 'request'} {span_id:x} {number} {dialled} \n")
            return number

    def reply(self, number: int, header: str, dialled: str) -> None:
        """Records the answer to a call. The visit must have been entered."""
        back, own = trail.parse_back(header), self.process.crumb
        direct = back is not None and trail.proves_direct(back, dialled, own)
        with self.process.lock:
            if back is not None:
                trail.add_served(self.served, back, own)
            self._record(f"reply {'direct' if direct else 'indirect'} {number} {back.text if back else ''}\n")

    def leave(self) -> None:
        with self.process.lock:
            self._open -= 1
            if not self._open:
                self._add(f"end {self._records}\n")

    def end_span(self, role: str) -> str:
        """Counts a span, leaves the visit, and returns the span's stamp."""
        with self.process.lock:
            self._records += 1
            self.leave()
            with_begin, self._stamped = not self._stamped, True
            return self._stamp(role, with_begin)

    def note(self) -> str | None:
        """A stamp with what the agent may not hear otherwise, if there is any."""
        with self.process.lock:
            self._queued = False
            # A trace without its first visit is never called complete, so that one needs no second way.
            with_begin = not self._announced and (self._has_parent or self._open > 0)
            self._announced = True
            return self._stamp("note", with_begin) if with_begin or self._pending else None

    def _record(self, line: str) -> None:
        self._records += 1
        self._add(line)

    def _add(self, line: str) -> None:
        self._pending.append(line)
        if not self._queued:
            self._queued = True
            self.process.changed.append(self)

    def _stamp(self, role: str, with_begin: bool) -> str:
        lines, self._pending = self._pending, []
        begin = self._begin if with_begin else ""
        return f"1 {self._id} {role} {self.process.export_delay_ms}\n{begin}{''.join(lines)}."


def begin_line(entry: bool, start_ns: int, parent_id: int, inbound: str, operation: str) -> str:
    # A stamp that is not UTF-8 would make the exporter drop it.
    operation = operation[:255].replace("\n", " ").encode(errors="replace").decode()
    return f"begin {'entry' if entry else 'inner'} {start_ns} {parent_id:x} {inbound} {operation}\n"
