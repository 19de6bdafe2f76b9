"""The other ways to read: pages, the outline, protobuf, bulk reads and the kinds agree with whole reads."""

from collections.abc import Iterator

from checks.events import View
from checks.judge.facts import Facts, Finding


def check(facts: Facts) -> Iterator[Finding]:
    for view in facts.views:
        if view.items != (expected := _expected(facts, view)):
            detail = f"{view.node}, revision {view.revision}: {view.items} against {expected}"
            yield Finding(f"reads disagree: {view.way}", view.trace, detail, view.at, view.at)


def _expected(facts: Facts, view: View) -> list[str]:
    if view.way == "kinds":
        return [str(sum(bool(case.revisions) for case in facts.cases.values()))]
    revisions = {body.revision: body for body in facts.cases[view.trace].revisions}
    if view.way == "status":
        return [str(body.complete) for body in revisions.values()]
    if view.way == "binary status":
        latest = facts.cases[view.trace].revisions[-1]
        return [str(min(latest.revision, 255)), str(int(latest.complete))]
    spans = revisions[view.revision].spans if view.revision in revisions else []
    head = [view.trace, str(view.revision)] if view.way == "bulk" else []
    return head + [span.digest if view.way == "pages" else span.id for span in spans]
