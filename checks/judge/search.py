"""Searches find each readable trace that fits, once, newest first, and nothing else."""

from collections.abc import Iterator
from datetime import datetime

from checks.events import Body, Search
from checks.judge.facts import Case, Facts, Finding

# A trace that was active for longer than this is sorted by its latest activity.
LONG_SECONDS = 60


def check(facts: Facts) -> Iterator[Finding]:
    for search in facts.searches:
        for kind, trace, detail in _faults_of(facts, search):
            yield Finding(kind, trace, f"{search.node} {search.query}: {detail}", search.sent, search.received)


def _faults_of(facts: Facts, search: Search) -> Iterator[tuple[str, str, str]]:
    found, starts = dict(search.found), []
    if len(found) != len(search.found):
        yield "search repeats a trace", "", f"{len(search.found)} rows for {len(found)} traces"
    for trace, revision in found.items():
        case = facts.cases.get(trace)
        body = next((body for body in case.revisions if body.revision == revision), None) if case else None
        if case and body and _fits(case, body, search.query):
            starts.append(body.last if body.last > body.start + LONG_SECONDS else body.start)
        else:
            yield "search finds what does not fit", trace, f"revision {revision}"
    if starts != sorted(starts, reverse=True):
        yield "search is out of order", "", f"among {len(starts)} traces"
    if search.sought == "*":
        if not search.whole:
            yield "search fails after the faults", "", ""
            return
        for trace, case in facts.cases.items():
            latest = case.latest_during(search.sent, search.received)
            right = {body.revision if _fits(case, body, search.query) else None for body in latest}
            if latest and found.get(trace) not in right | {body.revision for body in latest}:
                yield "search misses a trace", trace, f"it gave revision {found.get(trace)} of {latest[0].revision}"
    elif search.sought and search.whole and search.sought not in found:
        yield "search misses a trace", search.sought, "it had been read"


def _fits(case: Case, body: Body, query: dict[str, str]) -> bool:
    return all(_meets(case, body, key, value) for key, value in query.items() if key != "limit")


def _meets(case: Case, body: Body, key: str, value: str) -> bool:
    match key:
        case "service":
            is_named = value == body.service and value in _possible_names(case, body)
            is_cause = value == body.cause_service and any(visit.service == value for visit in case.request.visits)
            return is_named or is_cause or any(span.service == value for span in body.spans)
        case "host":
            is_missing = any(gap.host == value and gap.reason != "unverified" for gap in body.gaps)
            return is_missing or any(span.host == value for span in body.spans)
        case "attribute":
            return any(f"lab.span={span.number}" == value for span in body.spans)
        case "class":
            classes = {listed.cls for listed in body.triggers if not listed.is_undecided}
            return value in classes and not (value == "slow" and ("error" in classes or body.cls == "undecided"))
        case "verdict":
            return value == body.verdict
        case "start":
            return max(body.start, body.last) >= datetime.fromisoformat(value).timestamp()
        case "end":
            return body.start < datetime.fromisoformat(value).timestamp()
        case "min_duration":
            return body.duration_ns >= int(value.removesuffix("ms")) * 1_000_000
        case "max_duration":
            return body.duration_ns <= int(value.removesuffix("ms")) * 1_000_000
    raise ValueError(f"no rule for the search parameter {key}")


def _possible_names(case: Case, body: Body) -> set[str]:
    """A summary names the entry's service, which is known before its span ends, or else a trigger's or a visit's."""
    visits, running = case.request.visits, {gap.host for gap in body.gaps if gap.reason in ("running", "late")}
    others = {listed.service for listed in body.triggers} | {visit.service for visit in visits if visit.host in running}
    return {entry.service for entry in visits[:1]} | (others if 0 in case.lacking(body) else set())
