"""Searches find each readable trace that fits, once, and nothing else."""

from collections.abc import Iterator

from checks.events import Search
from checks.judge.facts import Case, Facts, Finding


def check(facts: Facts) -> Iterator[Finding]:
    for search in facts.searches:
        for kind, trace, detail in _faults_of(facts, search):
            yield Finding(kind, trace, f"{search.node} {search.query}: {detail}", search.sent, search.received)


def _faults_of(facts: Facts, search: Search) -> Iterator[tuple[str, str, str]]:
    found = dict(search.found)
    if len(found) != len(search.found):
        yield "search repeats a trace", "", f"{len(search.found)} rows for {len(found)} traces"
    for trace, revision in found.items():
        case = facts.cases.get(trace)
        if not case or not _fits(case, revision, search.query):
            yield "search finds what does not fit", trace, f"revision {revision}"
    if search.sought == "*":
        if not search.whole:
            yield "search fails after the faults", "", ""
            return
        for trace, case in facts.cases.items():
            if case.revisions and found.get(trace) != case.revisions[-1].revision:
                yield "search misses a trace", trace, f"it gave revision {found.get(trace)} of {len(case.revisions)}"
    elif search.sought and search.whole and search.sought not in found:
        yield "search misses a trace", search.sought, "it had been read"


def _fits(case: Case, revision: int, query: dict[str, str]) -> bool:
    body = next((body for body in case.revisions if body.revision == revision), None)
    if not body:
        return False
    reasons = {(gap.host, gap.reason) for gap in body.gaps}
    # Where the entry is missing, the summary names the request after a trigger.
    named = {listed.service for listed in body.triggers if 0 in case.lacking(body)}
    # An entry that is still running names it without a span.
    named |= {entry.service for entry in case.request.visits[:1] if (entry.host, "running") in reasons}
    offered: dict[str, set[str | None]] = {
        "service": {*named, *(span.service for span in body.spans)},
        "host": {row.host for rows in (body.spans, body.gaps, body.triggers) for row in rows},
        "class": {listed.cls for listed in body.triggers},
        "verdict": {body.verdict},
    }
    return all(query[key] in values for key, values in offered.items() if key in query)
