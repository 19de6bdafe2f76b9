"""One stay of a request in this process, and the stamps that carry its records to the agent."""

import itertools
import os
import time
from typing import NamedTuple, cast

from . import otlp, trail
from .link import Link
from .outbox import Outbox
from .spool import Spool
from .unended import Unended


class Process:
    """What the visits of one process share. A forked child gets its own."""

    def __init__(self, link: Link) -> None:
        self.pid = os.getpid()
        self.link = link
        self.lock = link.lock
        #: With each span's visit and role. It has no request's own span, since a request that is dropped has hung.
        self.unended: Unended[tuple[Visit, str]] = Unended()
        # Marked, because a visit's ID is the parent of its late work, which is not complete without it.
        self.visit_ids = itertools.count(trail.SPAN_ID_MARK << 48 | int.from_bytes(os.urandom(6), "big") >> 1)


class Begin(NamedTuple):
    trace_id: int
    #: The resource and scope of the visit's first span, as OTLP/JSON.
    source: str
    entry: bool
    parent_id: int
    #: The request's trail, which is empty if it had none.
    down: trail.Down
    #: The trail is the fleet's own.
    is_signed: bool
    operation: str
    start_ns: int | None
    #: The response's trail, if the request had one that was not signed for this trace.
    stray_reply: str = ""


class Visit:
    """Open from its first span's start until its last span's end.

    The beginning and each call are written before the application goes on. A reply waits for the next line.
    """

    __slots__ = ("_calls", "_open", "_outlet", "_pending", "_records", "begin", "id", "process", "served")

    def __init__(self, process: Process, outlet: Spool | Outbox, begin: Begin) -> None:
        """Opens the visit with one span in it."""
        self.process = process
        self.begin = begin
        self.served: list[str] = []
        self._outlet = outlet
        self.id = next(process.visit_ids)
        self._open = 1
        self._calls = self._records = 0
        start_ns = otlp.nanoseconds(begin.start_ns) or time.time_ns()
        start = f"{start_ns}/{time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000}"
        role, operation = "entry" if begin.entry else "inner", str(begin.operation)[:255].replace("\n", " ")
        self._pending = f"begin {role} {start} {begin.parent_id:x} {begin.down.text} {operation}\n"
        self._note()
        if isinstance(outlet, Spool):
            outlet.begin_visit(self.id, begin.trace_id)

    @classmethod
    def elsewhere(cls, visit_id: int, begin: Begin) -> "Visit":
        """Stands for another process's visit. It cannot be entered, so work under it is a visit of its own."""
        visit = cls.__new__(cls)
        visit.id, visit.begin, visit.process, visit.served = visit_id, begin, cast(Process, None), []
        visit._open = 0
        return visit

    def is_open(self) -> bool:
        return self._open > 0

    def has_ended(self) -> bool:
        """False for another process's visit, of which that is not known."""
        return self.process is not None and not self._open

    def enter(self) -> bool:
        """Keeps the visit open until a matching `call` or `end_span`, unless it has ended."""
        with self.process.lock:
            if self._open:
                self._open += 1
            return self._open > 0

    def call(self, span_id: int, message: bool, dialled: str) -> int:
        """Records a call, leaves the visit, and returns the call's number."""
        with self.process.lock:
            self._calls = number = self._calls + 1
            self._pending += f"call {'message' if message else 'request'} {span_id:x} {number} {dialled} \n"
            self._count_and_leave()
            self._note()
            return number

    def reply(self, span_id: int, number: int, header: str, dialled: str) -> None:
        """Records the answer to a call. The visit must have been entered."""
        back, own = trail.parse_back(header), self.process.link.crumb
        if back is not None and not trail.answers(back, span_id, self.begin.trace_id):
            back = None
        direct = back is not None and trail.proves_direct(back, dialled, own)
        with self.process.lock:
            if back is not None:
                trail.add_served(self.served, back, own)
            self._records += 1
            self._pending += f"reply {'direct' if direct else 'indirect'} {number} {back.text if back else ''}\n"

    def end_span(self, role: str, source: str, unstamped: str, has_failed: bool) -> None:
        """Records a span and leaves the visit."""
        with self.process.lock:
            self._count_and_leave()
            self._write(role, source, unstamped, has_failed and role == "entry")

    def _count_and_leave(self) -> None:
        self._records += 1
        self._open -= 1
        if not self._open:
            self._pending += f"end {self._records}\n"
            if isinstance(self._outlet, Spool):
                self._outlet.end_visit(self.id)

    def _note(self) -> None:
        self._write("note", self.begin.source, otlp.note(self.begin.trace_id))

    def _write(self, role: str, source: str, unstamped: str, is_failure: bool = False) -> None:
        lines, self._pending = self._pending, ""
        stamp = f"1 {self.id:x} {role} {self._outlet.delay_ms}\n{lines}."
        self._outlet.write(source, otlp.stamped(unstamped, stamp), is_failure, self.id)
