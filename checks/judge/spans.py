"""Promise 3, for what a revision holds: only the request's own spans, each once, and all of the revision before."""

from collections.abc import Iterator
from itertools import pairwise

from checks.events import Body, Span
from checks.judge.facts import Case, Facts, Finding


def check(facts: Facts, case: Case) -> Iterator[Finding]:
    for body in case.revisions:
        for kind, detail in _faults_of(case, body):
            yield case.finding(kind, f"revision {body.revision}: {detail}", body.stored_at)
    for earlier, later in pairwise(case.revisions):
        if earlier.revision == later.revision:
            # Their bytes differ. Nodes of two builds may word one content in two ways.
            if not facts.setup.upgrades or earlier._replace(key="") != later._replace(key=""):
                yield case.finding("revision changed", f"{later.revision} was read in two forms", later.stored_at)
        elif later.spans[: len(earlier.spans)] != earlier.spans:
            detail = f"revision {later.revision} does not begin with the spans of {earlier.revision}"
            yield case.finding("revision shrank", detail, later.stored_at)


def _faults_of(case: Case, body: Body) -> Iterator[tuple[str, str]]:
    own = {(span.visit, span.number): span for span in body.spans}
    if body.trace != case.request.trace:
        yield "foreign span", f"the answer is for {body.trace}"
    if len(own) != len(body.spans):
        yield "duplicate span", f"{len(body.spans)} spans, of which {len(own)} differ"
    if body.span_count != len(body.spans):
        yield "wrong span count", f"it says {body.span_count} and has {len(body.spans)}"
    if stranger := next((span for span in body.spans if not _belongs(case, span)), None):
        yield "foreign span", str(stranger)
        return
    for span in body.spans:
        visit = case.request.visits[span.visit]
        parent = own.get((span.visit, 0) if span.number else (visit.parent, visit.under))
        if parent and parent.id != span.parent:
            yield "wrong parent", str(span)
            break
    for listed in body.triggers:
        fits = (
            trigger.cls == listed.cls
            and trigger.host in (listed.host, "api")
            and bool(trigger.silent_host) == (listed.rule == "entry_lost")
            and listed.silent_host in ("", trigger.silent_host)
            and (trigger.sent - 0.1 <= listed.at <= trigger.received + 0.1 or not trigger.certain)
            for trigger in case.triggers
        )
        if not any(fits):
            yield "listed trigger never fired", str(listed)
    follows_silence = body.cls == "cleared" or any(listed.silent_host for listed in body.triggers)
    if follows_silence and body.cls != (right := _class_after_a_silence(body)):
        yield "wrong class", f"it is {body.cls} and not {right}"


def _class_after_a_silence(body: Body) -> str:
    """The request stays undecided if it has failed, any host is lost, or some gap may be the silent host's."""
    owed = {gap.host for gap in body.gaps if gap.cause != "no_counts"}
    is_lost = any(gap.reason in ("crashed", "unreachable") for gap in body.gaps)
    if is_lost or any(it.silent_host and it.error == "the request failed" for it in body.triggers):
        owed.add(None)
    standing = [it for it in body.triggers if not it.silent_host or owed & {it.silent_host, None}]
    classes = {"undecided" if it.is_undecided else it.cls for it in standing}
    return next((cls for cls in ("error", "undecided", "slow", "manual") if cls in classes), "cleared")


def _belongs(case: Case, span: Span) -> bool:
    if span.trace != case.request.trace or not 0 <= span.visit < len(case.request.visits):
        return False
    visit = case.request.visits[span.visit]
    was_sent = case.request.via != "otlp" or any(span.digest in export.digests for export in case.exports)
    return was_sent and (span.host, span.service) == (visit.host, visit.service) and 0 <= span.number < visit.spans
