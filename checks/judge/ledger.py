"""Promise 4, in the totals: the ledger balances, and agrees with the triggers that were fired and the traces stored."""

import math
from bisect import bisect
from collections.abc import Iterator

from checks.events import CLASSES, Ledger, Trigger
from checks.judge.facts import Facts, Finding
from checks.judge.outcomes import AWAIT_SECONDS, may_be_lost, may_find_nothing

STALE_SECONDS = 5.0


def check(facts: Facts) -> Iterator[Finding]:
    if not any(ledger.final for ledger in facts.ledgers):
        yield Finding("no ledger after the faults", "", "", facts.start, facts.start)
    for cls in CLASSES:
        triggers = [trigger for case in facts.cases.values() for trigger in case.triggers if trigger.cls == cls]
        possible = sorted(trigger.sent for trigger in triggers)
        sure = sorted(trigger.received for trigger in triggers if trigger.certain and not may_be_lost(facts, trigger))
        for ledger in facts.ledgers:
            counts = ledger.counts[cls]
            faults = list(_faults_of(ledger, cls, bisect(possible, ledger.received)))
            if ledger.final:
                faults += _final_faults_of(facts, ledger, cls, triggers)
            for kind, detail in faults:
                yield Finding(kind, "", f"{ledger.node}: {cls} {counts}: {detail}", ledger.sent, ledger.received)
            since = ledger.sent - STALE_SECONDS
            if counts["fired"] < bisect(sure, since) and not _may_lag(facts, ledger):
                detail = f"{ledger.node}: {cls} {counts}: {bisect(sure, since)} had fired 5 s before"
                yield Finding("ledger staler than 5 s", "", detail, since, ledger.received, late=True)


def _may_lag(facts: Facts, ledger: Ledger) -> bool:
    """A host that is away cannot report, and no report arrives without a coordinator or a store that takes writes."""
    timeline, since = facts.timeline, ledger.sent - STALE_SECONDS
    outages = timeline.absences("host") + timeline.no_coordinator + timeline.store_stalled
    return any(begin <= ledger.received and since <= end for begin, end in outages)


def _faults_of(ledger: Ledger, cls: str, most_fired: int) -> Iterator[tuple[str, str]]:
    counts = ledger.counts[cls]
    if counts["fired"] != counts["merged"] + counts["stored"] + counts["refused"] + counts["pending"]:
        yield "ledger does not balance", "fired is not the sum of the rest"
    if counts["fired"] > most_fired:
        yield "ledger counts too many", f"at most {most_fired} had fired"
    explained = sum(count for of_class, _, _, count in ledger.refusals if of_class == cls)
    if explained != counts["refused"]:
        yield "refusals not explained", f"reasons are given for {explained}"


def _final_faults_of(facts: Facts, ledger: Ledger, cls: str, triggers: list[Trigger]) -> Iterator[tuple[str, str]]:
    counts, setup = ledger.counts[cls], facts.setup
    sure = [
        trigger
        for trigger in triggers
        if trigger.certain and not (trigger.host in ledger.unknown and may_be_lost(facts, trigger))
    ]
    if counts["fired"] < len(sure):
        yield "ledger counts too few", f"at least {len(sure)} fired"
    if counts["pending"]:
        yield "ledger pending for ever", ""
    of_stored = sum(bool(facts.cases[trigger.trace].revisions) for trigger in triggers)
    if counts["stored"] + counts["merged"] > of_stored:
        yield "ledger calls unstored traces stored", f"only {of_stored} triggers have a stored trace"
    of_unstored = sum(not facts.cases[trigger.trace].revisions for trigger in sure)
    if counts["refused"] < of_unstored:
        yield "refusals not counted", f"{of_unstored} triggers have no stored trace"
    if counts["refused"] > len(triggers) - of_stored:
        yield "stored traces counted as refused", f"only {len(triggers) - of_stored} triggers have no stored trace"
    for of_class, reason, host, count in ledger.refusals:
        own = [trigger for trigger in triggers if trigger.host == host]
        most = {
            "overload": len(own) if setup.overloads else 0,
            "pin_space": len(own) if setup.overloads or setup.evicts else 0,
            "origin_lost": sum(may_be_lost(facts, trigger) for trigger in own),
            "not_found": sum(may_find_nothing(facts, facts.cases[trigger.trace], [trigger]) for trigger in own),
            "unreachable": sum(bool(facts.timeline.of("host", one.sent + AWAIT_SECONDS, math.inf)) for one in own),
        }
        if of_class == cls and count > most.get(reason, 0):
            yield "untrue refusal in the ledger", f"{count} as {reason} on {host}"
    if cls == CLASSES[0]:
        for host in ledger.unknown:
            if not facts.timeline.wiped(host, 0, math.inf):
                yield "untrue loss in the ledger", f"{host} lost no pool"
        stored = sum(counts["stored"] for counts in ledger.counts.values())
        traces = sum(bool(case.revisions) for case in facts.cases.values())
        if stored != traces:
            yield "stored traces miscounted", f"{stored} stored in all classes, for {traces} traces"
