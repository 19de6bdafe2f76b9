"""What became of a request that real services played, and which built-in triggers follow from that."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import product

from checks.events import Request, Step, Trigger
from checks.judge.timeline import RETURN_SECONDS, Timeline, deadline

# A visit's span ends within this time of its last step, and an agent notices a death as soon.
_END_SECONDS = 1.0
# Other hosts may fire for a request that ended this long before its entry's host fell silent.
_CHECKPOINT_SECONDS = 1.5
# A shorter silence fires nothing.
_LEAST_SILENCE_SECONDS = 3.0
# A service may take this much longer than a node to listen again.
_START_SECONDS = 8.0


@dataclass
class Course:
    """Times, by the place of each visit. `deaths` has the kills that may have cut a visit short."""

    begun: dict[int, float] = field(default_factory=dict)
    ending: dict[int, float] = field(default_factory=dict)
    called: dict[int, float] = field(default_factory=dict)
    deaths: dict[int, float] = field(default_factory=dict)
    has_vain_call: bool = False  # a callee never began, and it or its caller was killed

    def note(self, step: Step) -> None:
        {"begun": self.begun, "called": self.called, "ending": self.ending}[step.what][step.visit] = step.at

    def find_deaths(self, request: Request, start: float, timeline: Timeline) -> None:
        """A process may die between a visit's beginning and its first step."""
        for place, visit in enumerate(request.visits):
            # A visit that took no step was over when its caller was.
            witness = place if place in self.begun or visit.is_late else visit.parent
            since, until = self.begun.get(place, start + visit.begin), self.ending.get(witness, math.inf) + _END_SECONDS
            kills = (kill for kill in timeline.of(visit.host.replace("host", "app"), since, until) if since < kill.end)
            if (place == 0 or visit.parent in self.begun) and (kill := next(kills, None)):
                self.deaths[place] = kill.begin
            if visit.parent in self.begun and place not in self.begun and not visit.is_late:
                called = self.begun[visit.parent]
                was_dead = timeline.of(visit.host.replace("host", "app"), called - _START_SECONDS, until)
                self.has_vain_call |= bool(was_dead) or visit.parent in self.deaths

    def spans_ended(self, request: Request, place: int) -> int:
        """So many of a visit's spans surely ended. A death may take its own span, and those of unended calls."""
        if place not in self.deaths:
            return request.visits[place].spans
        calls = {callee for callee, visit in enumerate(request.visits) if visit.parent == place and not visit.is_late}
        return request.visits[place].spans - 1 - len(calls - self.called.keys())

    def triggers(self, request: Request, timeline: Timeline) -> Iterator[Trigger]:
        yield from self._failures(request, timeline)
        yield from self._lost_entries(request, timeline)

    def _failures(self, request: Request, timeline: Timeline) -> Iterator[Trigger]:
        """`failed` and `crash`. A host need not fire twice for one trace."""
        sure: set[str] = set()
        for place, visit in enumerate(request.visits):
            has_failed = visit.fails and place in self.ending
            if at := self.ending[place] if has_failed else self.deaths.get(place):
                is_sure = has_failed or (place in self.begun and place not in self.ending)
                noticed = deadline(at, _END_SECONDS, timeline.absences(visit.host))
                yield Trigger(request.trace, visit.host, "error", at, noticed, is_sure and visit.host not in sure)
                sure |= {visit.host} if is_sure else set()

    def _lost_entries(self, request: Request, timeline: Timeline) -> Iterator[Trigger]:
        """`entry_lost`, which an orderly stop never fires. A host with a new pool may fire for its old one."""
        entry, visits = request.visits[0].host, {place: request.visits[place] for place in self.begun}
        own = (place for place, visit in visits.items() if visit.host == entry and (place == 0 or visit.is_late))
        ends = ((place, self.ending.get(place) or self.deaths.get(place, math.inf)) for place in own)
        faults = {it for place, end in ends for it in timeline.of(entry, self.begun[place], end + _CHECKPOINT_SECONDS)}
        for fault, host in product(faults, {visit.host for place, visit in visits.items() if place}):
            adjoining = timeline.of(entry, fault.begin, fault.end + RETURN_SECONDS)
            silence = max(it.end for it in adjoining) + RETURN_SECONDS - min(it.begin for it in adjoining)
            if fault.kind == "wipe" or (fault.kind != "term" and host != entry and silence >= _LEAST_SILENCE_SECONDS):
                yield Trigger(request.trace, host, "error", max(fault.begin, self.begun[0]), fault.end, False, entry)
