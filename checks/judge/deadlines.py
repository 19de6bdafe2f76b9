"""Promise 2, and the main job's 10 s. A clock stands still only while the docs say that nothing can be done."""

import math
from collections.abc import Iterator

from checks.events import Pin, Read
from checks.judge.facts import Case, Facts, Finding
from checks.judge.timeline import RETURN_SECONDS, deadline

PIN_SECONDS = 2.0
STORE_SECONDS = 10.0


def check(facts: Facts, case: Case) -> Iterator[Finding]:
    if not case.revisions:
        return
    stored = case.revisions[0].stored_at
    # Under overload one trigger or coordinator may have refused what another stored, and a refusal ends the pins.
    if facts.setup.overloads and (len(case.triggers) > 1 or facts.timeline.of("coordinator", case.fired, stored)):
        return
    pins_due = _due(facts, case, PIN_SECONDS, needs_store=False)
    for pin in case.pins:
        # A pin ends when the trace is stored, so only an earlier answer counts.
        if pin.status == 404 and pins_due <= pin.sent and pin.received < stored and _must_pin(facts, case, pin):
            detail = f"{pin.host} had no pin {pin.sent - case.fired:.2f} s after the trigger"
            yield case.finding("pin later than 2 s", detail, pin.received, late=True)
            break
    if facts.setup.overloads:
        return
    yield from _check_returns(facts, case)
    seen = max([stored] + [read.sent for read in case.reads if read.asked == "" and _is_denial(facts, read)])
    if seen > _due(facts, case, STORE_SECONDS, needs_store=True):
        yield case.finding("stored later than 10 s", f"it took {seen - case.fired:.2f} s", seen, late=True)
    elif (whole := next((body for body in case.revisions if body.complete), None)) and whole.revision > 1:
        ended = max((end for _, end in case.ran.values()), default=math.inf)
        is_late = whole.stored_at > _due(facts, case, STORE_SECONDS, needs_store=True, since=ended)
        if is_late and not facts.timeline.of("host", case.began, whole.stored_at):
            detail = f"it took {whole.stored_at - max(ended, case.fired):.2f} s from its end or trigger"
            yield case.finding("complete later than 10 s", detail, whole.stored_at, late=True)


def _check_returns(facts: Facts, case: Case) -> Iterator[Finding]:
    """A host that shared a gap with a silent crowd brings its visits when it is back, whether or not the others are."""
    timeline, first = facts.timeline, case.revisions[0]
    if not any((gap.host, gap.reason) == (None, "unverified") for gap in first.gaps) or case.request.via == "otlp":
        return
    if facts.setup.evicts or any(timeline.of(role, case.fired, math.inf) for role in ("coordinator", "store")):
        return
    for place in case.lacking(first):
        visit = case.request.visits[place]
        faults = timeline.of(visit.host, case.began, math.inf)
        if len(faults) != 1 or (away := faults[0]).kind == "wipe":
            continue
        _, ended = case.ran.get(place, (0, case.start + visit.end + RETURN_SECONDS))
        if away.begin < case.fired and max(first.stored_at, ended) < away.end:
            brought = min((body.stored_at for body in case.revisions if place not in case.lacking(body)), default=None)
            if brought is None:
                yield case.finding("returned host never collected", f"visit {place} on {visit.host}", away.end)
            elif brought > away.end + RETURN_SECONDS + STORE_SECONDS:
                detail = f"visit {place} came {brought - away.end:.2f} s after {visit.host} was back"
                yield case.finding("returned host collected later than 10 s", detail, brought, late=True)


def _is_denial(facts: Facts, read: Read) -> bool:
    return read.status == 404 or (read.status == 503 and facts.timeline.can_answer(read))


def _due(facts: Facts, case: Case, allowed: float, *, needs_store: bool, since: float = 0) -> float:
    timeline, due = facts.timeline, math.inf
    for trigger in case.triggers:
        if trigger.certain and not timeline.wiped(trigger.host, trigger.sent, math.inf):
            outages = timeline.no_coordinator + timeline.absences(trigger.host)
            if needs_store or trigger.host == "api":
                outages += timeline.store_stalled
            due = min(due, deadline(max(trigger.received, since), allowed, outages))
    return due


def _must_pin(facts: Facts, case: Case, pin: Pin) -> bool:
    """The host was live until it answered, and held a piece before the trigger that it had not evicted."""
    began = (begin for place, (begin, _) in case.ran.items() if case.request.visits[place].host == pin.host)
    is_live = not facts.timeline.of(pin.host, case.began, pin.received)
    return is_live and min(began, default=math.inf) < case.fired
