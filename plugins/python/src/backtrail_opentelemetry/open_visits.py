"""The table of open visits in a spool, by which a death fires for a visit whose beginning the agent has lost."""

from collections.abc import Callable

_SLOT_BYTES = 32
_SLOTS = 8192
TABLE_BYTES = _SLOTS * _SLOT_BYTES


class OpenVisits:
    """Most visits end before the next `write_unlisted`, and cost no write. The spool's lock guards it."""

    def __init__(self, write: Callable[[bytes, int], None]) -> None:
        """`write` takes bytes and their offset in the table, and does not raise."""
        self._write = write
        #: Each visit's offset and trace.
        self._slots: dict[int, tuple[int, int]] = {}
        self._unlisted: set[int] = set()
        self._freed: list[int] = []
        self._unused = iter(range(0, TABLE_BYTES, _SLOT_BYTES))

    def add(self, visit: int, trace_id: int) -> None:
        """A visit that finds no slot is known only by its lines."""
        if (offset := self._freed.pop() if self._freed else next(self._unused, None)) is not None:
            self._slots[visit] = offset, trace_id
            self._unlisted.add(visit)

    def remove(self, visit: int) -> None:
        if slot := self._slots.pop(visit, None):
            if visit not in self._unlisted:
                self._write(bytes(_SLOT_BYTES), slot[0])
            self._unlisted.discard(visit)
            self._freed.append(slot[0])

    def start_over(self) -> None:
        """The spool has a new file, whose table is empty."""
        self._unlisted.update(self._slots)

    def write_unlisted(self) -> None:
        visits, self._unlisted = self._unlisted, set()
        for visit in visits:
            if slot := self._slots.get(visit):
                self._write((slot[1] % 2**128).to_bytes(16, "big") + visit.to_bytes(16, "little"), slot[0])
                # That write may have made a new file, and so started over.
                self._unlisted.discard(visit)
                # The garbage collector or a signal's handler may have ended the visit just before that write.
                if visit not in self._slots:
                    self._write(bytes(_SLOT_BYTES), slot[0])
