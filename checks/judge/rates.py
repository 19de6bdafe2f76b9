"""The rates count what the clients sent: nothing twice, and everything but what they truly say they may lack."""

from collections.abc import Iterator
from typing import NamedTuple

from checks.events import Point, Rates, Visit
from checks.judge.facts import UNSEEN_LAG_SECONDS, Facts, Finding

STEP_SECONDS = 10
# A request appears within this time.
DELAY_SECONDS = 15
# An agent that is held up for less than this does not say so, and may count a request in the neighbouring point.
SKEW_SECONDS = 3


class Served(NamedTuple):
    """A visit, with the least and the most times that it counts, and the steps in which it may."""

    visit: Visit
    is_entry: bool
    least: int
    most: int
    steps: range
    may_fail: bool = False


def check(facts: Facts) -> Iterator[Finding]:
    by_service: dict[str, list[Served]] = {"": []}
    for served in _served(facts) if facts.rates else ():
        by_service.setdefault(served.visit.service, []).append(served)
        if served.is_entry:
            by_service[""].append(served)
    for rates in facts.rates:
        for kind, detail in _compare(facts, rates, by_service.get(rates.service, [])):
            yield Finding(kind, "", f"{rates.node}, {rates.service or 'the fleet'}: {detail}", facts.start, rates.sent)


def _compare(facts: Facts, rates: Rates, sent: list[Served]) -> Iterator[tuple[str, str]]:
    if not rates.points or rates.points[-1].begin + STEP_SECONDS < rates.sent - DELAY_SECONDS:
        yield "rates stop short of the present", f"{len(rates.points)} points"
    hosts = {it.visit.host for it in sent}
    counted_hosts = {
        int(point.begin // STEP_SECONDS): {host for host in hosts if not _may_lack(facts, rates, point, host)}
        for point in rates.points
    }
    owed = [it for it in sent if all(it.visit.host in counted_hosts.get(step, ()) for step in it.steps)]
    for what in ("requests", "failed"):
        counted = sum(getattr(point, what) for point in rates.points)
        least = sum(it.least for it in owed if it.visit.fails or what == "requests")
        most = sum(it.most for it in sent if it.visit.fails or it.may_fail or what == "requests")
        if not least <= counted <= most:
            kind = "rates count too much" if counted > most else "rates silently lack requests"
            yield kind, f"{counted} {what}, against {least} to {most}"


def _may_lack(facts: Facts, rates: Rates, point: Point, host: str) -> bool:
    """The point says that it may lack the host's requests, and it is the first, is recent or lies beside a fault."""
    if point.lacks is not None and host not in point.lacks:
        return False
    begin, end = point.begin - DELAY_SECONDS, point.begin + STEP_SECONDS + DELAY_SECONDS
    if point.begin <= facts.start or rates.sent < end:
        return True
    # A coordinator or a store node can lose the counts of any earlier point.
    return any(
        fault.node.startswith(("coordinator", "store"))
        or (fault.begin <= end and (point.lacks is None or fault.node == host))
        for fault in facts.timeline.faults
        if begin <= fault.end
    )


def _served(facts: Facts) -> Iterator[Served]:
    def steps(earliest: float, latest: float) -> range:
        return range(int((earliest - SKEW_SECONDS) // STEP_SECONDS), int((latest + SKEW_SECONDS) // STEP_SECONDS) + 1)

    # Unflagged requests leave no evidence, so each is allowed the greatest lag of any span that was read.
    spans = ((case, span) for case in facts.cases.values() for body in case.revisions[-1:] for span in body.spans)
    planned = ((span, case.request.visits) for case, span in spans if case.request.via != "otlp")
    lags = (span.end - facts.start - visits[span.visit].end for span, visits in planned if span.visit < len(visits))
    lag = max(lags, default=0) + UNSEEN_LAG_SECONDS
    for case in facts.cases.values():
        for place, visit in enumerate(case.request.visits):
            if case.request.via == "plugin":
                ending, death = case.course.ending.get(place), case.course.deaths.get(place)
                if visit.is_late or not (over := ending or death):
                    continue
                # A visit whose process died counts as failed. One that it may have outlived counts either way.
                seen = visit._replace(fails=visit.fails or not ending)
                least = int(place in case.course.begun)
                yield Served(seen, place == 0, least, 1, steps(case.course.begun.get(place, over), over), bool(death))
            elif case.request.via != "otlp":
                yield Served(visit, place == 0, 1, 1, steps(facts.start + visit.end, facts.start + visit.end + lag))
            elif exports := [export for export in case.exports if export.visit == place]:
                begin, end = min(export.sent for export in exports), max(export.received for export in exports)
                # A new agent cannot know a span that is sent again.
                most = len(exports) if facts.timeline.restarted(visit.host, begin, end) else 1
                yield Served(visit, True, int(place in case.ran), most, steps(begin, end))
