"""The causes of a later revision that bring no new span: a trigger of a higher class, and the end of a visit."""

import math
from collections.abc import Iterator

from checks.events import CLASSES
from checks.judge.facts import Case, Facts, Finding
from checks.judge.outcomes import may_be_lost, may_find_nothing


def check(facts: Facts, case: Case) -> Iterator[Finding]:
    if not case.revisions:
        return
    last = case.revisions[-1]
    for gap in last.gaps:
        if gap.reason == "running" and gap.host and not facts.timeline.wiped(gap.host, case.began, math.inf):
            yield case.finding("running for ever", f"revision {last.revision}: {gap.host}", last.stored_at)
    # A trigger that may be refused need not be listed.
    if facts.setup.overloads or facts.setup.evicts:
        return
    listed = min((CLASSES.index(row.cls) for row in last.triggers), default=len(CLASSES))
    first_stored = case.revisions[0].stored_at
    for trigger in case.triggers:
        # While one coordinator holds the only copy, another finds the trace on no host and in no store.
        may_be_refused = trigger.sent < first_stored and may_find_nothing(facts, case, [trigger], first_stored)
        is_owed = trigger.certain and not may_be_lost(facts, trigger) and not may_be_refused
        if is_owed and CLASSES.index(trigger.cls) < listed:
            yield case.finding("higher class never stored", f"{trigger} against {last.triggers}", last.stored_at)
