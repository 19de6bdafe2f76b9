"""Promise 2, and the main job's 10 s. A clock stands still only while the docs say that nothing can be done."""

import math
from collections.abc import Iterator

from checks.events import Pin, Read
from checks.judge.facts import Case, Facts, Finding
from checks.judge.timeline import deadline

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
    seen = max([stored] + [read.sent for read in case.reads if read.asked == "" and _is_denial(facts, read)])
    if seen > _due(facts, case, STORE_SECONDS, needs_store=True):
        yield case.finding("stored later than 10 s", f"it took {seen - case.fired:.2f} s", seen, late=True)
    elif (whole := next((body for body in case.revisions if body.complete), None)) and whole.revision > 1:
        ended = max((end for _, end in case.ran.values()), default=math.inf)
        is_late = whole.stored_at > _due(facts, case, STORE_SECONDS, needs_store=True, since=ended)
        if is_late and not facts.timeline.of("host", case.began, whole.stored_at):
            detail = f"it took {whole.stored_at - max(ended, case.fired):.2f} s from its end or trigger"
            yield case.finding("complete later than 10 s", detail, whole.stored_at, late=True)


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
