"""The causes of a later revision that bring no new span: a trigger of a higher class, and the end of a visit."""

import math
from collections.abc import Iterator

from checks.events import CLASSES
from checks.judge.facts import Case, Facts, Finding
from checks.judge.outcomes import may_be_lost

# The watch of 60 s, less the most by which a coordinator's clock may be behind.
LEAST_WATCH_SECONDS = 56.0


def check(facts: Facts, case: Case) -> Iterator[Finding]:
    if not case.revisions:
        return
    last = case.revisions[-1]
    for gap in last.gaps:
        is_passing = gap.reason == "running" or (gap.reason == "late" and not gap.detail.startswith("did not answer"))
        if is_passing and gap.host and not facts.timeline.wiped(gap.host, case.began, math.inf):
            yield case.finding("running for ever", f"revision {last.revision}: {gap.host}", last.stored_at)
    if last.watched_until < case.fired + LEAST_WATCH_SECONDS:
        yield case.finding("watch too short", f"revision {last.revision}: {last.watched_until}", last.stored_at)
    # A trigger that may be refused need not be listed.
    if facts.setup.overloads or facts.setup.evicts:
        return
    # A silent host's trigger has an error's priority, and stands for no failure.
    listed = min((CLASSES.index(row.cls) for row in last.triggers if not row.silent_host), default=len(CLASSES))
    for trigger in case.triggers:
        is_owed = trigger.certain and not may_be_lost(facts, trigger)
        if is_owed and CLASSES.index(trigger.cls) < listed:
            yield case.finding("higher class never stored", f"{trigger} against {last.triggers}", last.stored_at)
