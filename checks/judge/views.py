"""The other ways to read: pages, the outline, protobuf, bulk reads and the kinds agree with whole reads."""

from collections.abc import Iterator

from checks.events import View
from checks.judge.facts import Facts, Finding


def check(facts: Facts) -> Iterator[Finding]:
    for view in facts.views:
        if view.items not in (expected := _expected(facts, view)):
            detail = f"{view.node}, revision {view.revision}: {view.items} against {expected}"
            yield Finding(f"reads disagree: {view.way}", view.trace, detail, view.at, view.at)


def _expected(facts: Facts, view: View) -> list[list[str]]:
    """Each right answer. There are several only where a revision was made while the trace was being read."""
    if view.way == "kinds":
        return [[str(sum(bool(case.revisions) for case in facts.cases.values()))]]
    revisions = facts.cases[view.trace].revisions
    latest = [body for body in revisions if view.revision <= body.revision and body.stored_at <= view.at]
    if view.way == "status":
        # Nodes of two releases give one revision in two forms.
        verdicts = {body.revision: str(body.complete) for body in revisions}
        return [[verdict for number, verdict in verdicts.items() if number <= last.revision] for last in latest]
    if view.way == "binary status":
        return [[str(min(last.revision, 255)), str(int(last.complete))] for last in latest]
    spans = next((body.spans for body in revisions if body.revision == view.revision), [])
    head = [view.trace, str(view.revision)] if view.way == "bulk" else []
    return [head + [span.digest if view.way == "pages" else span.id for span in spans]]
