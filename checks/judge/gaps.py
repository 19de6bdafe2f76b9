"""Promise 1, for what a revision declares: each gap's host and reason are true."""

import math
from collections.abc import Iterator

from checks.events import Body, Gap
from checks.judge.facts import Case, Facts, Finding

# With no fault in the way, the news that a visit has ended reaches the store within this time.
NEWS_SECONDS = 2.0
UNKNOWN_AGE_SECONDS = 60.0
EXPORT_SECONDS = 5.0
# More silent hosts than this share one gap.
MOST_HOSTS_LISTED = 32
# Before a host is named for its silence, each pair is waited for: so much silence, or so long since the trigger.
WAITS = {"unreachable": ((6.0, 7.0), (2.1, 9.3)), "unverified": ((4.0, 7.0), (2.1, 9.3))}
# Silence begins with the first answer that a host had yet to send, a little before its fault.
UNSENT_SECONDS = 0.2


def check(facts: Facts, case: Case) -> Iterator[Finding]:
    for body in case.revisions:
        untrue = {gap.reason: gap for gap in body.gaps if not _is_true(facts, case, body, gap)}
        for reason, gap in untrue.items():
            detail = f"revision {body.revision} of {case.revisions[-1].revision}: {gap.host}: {gap.detail}"
            yield case.finding(f"untrue gap: {reason}", detail, body.stored_at)


def _is_true(facts: Facts, case: Case, body: Body, gap: Gap) -> bool:
    if gap.host:
        return _is_true_of(facts, case, body, gap.reason, gap.host)
    # A gap that names no host must be true of one whose visit is missing.
    hosts = {case.request.visits[place].host for place in case.lacking(body)}
    if gap.reason == "unverified":
        silent = {fault.node for fault in facts.timeline.of("host", case.fired, body.stored_at)}
        return bool(hosts) or not body.spans or case.request.via == "otlp" or len(silent) > MOST_HOSTS_LISTED
    # A receiver that lost the record which would match a call has a gap of its own.
    receivers = {visit.host for visit in case.request.visits[1:] if not visit.dialled}
    wiped = {host for host in receivers if facts.timeline.wiped(host, case.began, body.stored_at)}
    has_lost = (
        (other.host in receivers and other.reason in ("crashed", "evicted"))
        or (other.host in wiped and other.reason == "unreachable")
        for other in body.gaps
    )
    if gap.reason == "unanswered" and any(has_lost):
        return True
    return any(_is_true_of(facts, case, body, gap.reason, host) for host in hosts)


def _is_true_of(facts: Facts, case: Case, body: Body, reason: str, host: str) -> bool:
    timeline = facts.timeline
    was_away = bool(timeline.of(host, case.fired, body.stored_at))
    was_wiped = timeline.wiped(host, case.began, body.stored_at)
    match reason:
        case "crashed":
            return host in case.hosts and was_wiped
        case "evicted":
            return host in case.hosts and facts.setup.evicts
        case "unreachable":
            return host in case.hosts and _was_waited_for(facts, case, body, reason, host)
        case "running":
            return host in case.hosts and (was_away or _may_have_run_on(facts, case, body, host))
        case "unanswered":
            return any(case.request.visits[place].host == host for place in case.lacking(body))
        case "unverified":
            # What another host lacks may have been a stock SDK's span, which is dated only by its export.
            may_lack_export = facts.has_stock_sdks and any(gap.host != host for gap in body.gaps)
            since = _seeming_start(facts, case, body) - (EXPORT_SECONDS if may_lack_export else 0)
            was_wiped = timeline.seems_wiped(host, since, body.stored_at)
            is_in_doubt = was_wiped or facts.setup.evicts or case.request.via == "otlp"
            return is_in_doubt or _was_waited_for(facts, case, body, reason, host)
    return False


def _was_waited_for(facts: Facts, case: Case, body: Body, reason: str, host: str) -> bool:
    silence, age = facts.timeline.longest_silence(host, case.fired, body.stored_at), body.stored_at - case.fired
    is_over = all(silence + UNSENT_SECONDS >= enough or age >= last for enough, last in WAITS[reason])
    return is_over and bool(facts.timeline.of(host, case.fired, body.stored_at))


def _seeming_start(facts: Facts, case: Case, body: Body) -> float:
    """A request seems older than it is by as long as it was held up, and by a minute if its entry was lost."""
    if (
        0 in case.lacking(body)
        or not body.spans
        or facts.timeline.wiped(case.request.visits[0].host, case.began, body.stored_at)
    ):
        return case.began - UNKNOWN_AGE_SECONDS
    faults = (facts.timeline.of(who, case.fired, body.stored_at) for who in ("coordinator", *case.hosts))
    return case.began - (body.stored_at - case.fired if facts.setup.overloads or any(faults) else 0)


def _may_have_run_on(facts: Facts, case: Case, body: Body, host: str) -> bool:
    """The moment of a seal cannot be seen. It lies between the first trigger and the time that it was stored."""
    is_delayed = facts.setup.overloads or any(
        facts.timeline.of(role, case.fired, body.stored_at) for role in ("coordinator", "store")
    )
    sealed = case.fired if is_delayed else max(case.fired, body.stored_at - NEWS_SECONDS)
    places = (place for place, visit in enumerate(case.request.visits) if visit.host == host)
    return any(case.ran.get(place, (math.inf, math.inf))[1] >= sealed for place in places)
