"""Promise 1, for what a revision declares: each gap's host, reason and cause are true, and no doubt is needless."""

import math
from collections.abc import Iterator

from checks.events import Absence, Body, Gap
from checks.judge.facts import COMMIT_SECONDS, Case, Facts, Finding
from checks.profiles import EXPORT_WAIT_SECONDS

# With no fault in the way, the news that a visit has ended reaches the store within this time.
NEWS_SECONDS = 2.0
# An eviction from this long before a request may have been of a caller behind a hop that replaced the parent ID.
CALLER_SECONDS = 10.0
# More doubtful hosts than this, with one cause, may share a gap whose detail names them.
MOST_HOSTS_LISTED = 64
NAMED_WAIT_SECONDS = 5.8
# A seal has the time to wait for a new stock SDK if the request's last record is read within 0.8 s of the trigger. An
# agent may take half of that to read it.
RAN_ON_SECONDS = 0.4
# A coordinator hears a host until it has been silent this long.
STALL_SECONDS = 2.0
# Silence begins with the first answer that a host had yet to send, a little before its fault.
UNSENT_SECONDS = 0.2
# These faults of a host leave no coordinator hearing it.
MUTING = ("kill", "wipe", "pause", "cut", "mute")
# The traces of a host that has been leaving for this long skip the wait for a first export.
HURRY_SECONDS = 12.5


def check(facts: Facts, case: Case) -> Iterator[Finding]:
    for body in case.revisions:
        untrue = {gap.reason: gap for gap in body.gaps if not _is_true(facts, case, body, gap)}
        for reason, gap in untrue.items():
            detail = f"revision {body.revision} of {case.revisions[-1].revision}: {gap}"
            yield case.finding(f"untrue gap: {reason}", detail, body.stored_at)
        if departed := {host for gap in body.gaps for host in gap.hosts if _had_departed(facts, case, body, host)}:
            yield case.finding("departed host listed", f"revision {body.revision}: {departed}", body.stored_at)
        doubts = [gap for gap in body.gaps if gap.reason == "unverified"]
        if doubts and not untrue and owes_nothing(facts, case, body):
            yield case.finding("needless gap", f"revision {body.revision}: {doubts[0]}", body.stored_at)


def owes_nothing(facts: Facts, case: Case, body: Body) -> bool:
    """All calls are declared direct, a reply closed each, and the revision has every span, from unharmed hosts."""
    if not facts.setup.all_calls_direct:
        return False
    is_closed = case.request.via != "otlp" and all(call.dialled and call.replies for call in case.request.visits[1:])
    return is_closed and bool(body.spans) and not case.lacking(body) and not facts.is_harmed(case, body.stored_at)


def _had_departed(facts: Facts, case: Case, body: Body, host: str) -> bool:
    """It had no part in the request, and was out of the roster from before that until the revision was stored."""
    absences = () if host in case.hosts else facts.timeline.outside(host, case.began, case.began)
    gone = (absence.received for absence in absences if body.stored_at < absence.back)
    return any(at + NEWS_SECONDS < _seeming_start(facts, case, body) for at in gone)


def _is_true(facts: Facts, case: Case, body: Body, gap: Gap) -> bool:
    if gap.reason == "unverified":
        if gap.cause == "no_counts" and "has never exported" in gap.detail and case.request.via != "otlp":
            return not gap.hosts and _could_not_wait_for_export(facts, case, body)
        if not gap.host and len(gap.hosts) <= MOST_HOSTS_LISTED:
            return _is_doubt_of_the_fleet(case, body, gap)
        return all(_is_cause(facts, case, body, gap.cause, host) for host in gap.hosts)
    if gap.cause:
        return False
    if gap.host:
        return gap.host in case.hosts and _is_reason(facts, case, body, gap.reason, gap.host)
    if gap.reason != "unanswered":
        return False
    # A visit's spans can outlast the record that matches it to its call.
    receivers = {visit.host for visit in case.request.visits[1:] if not visit.dialled}
    lost = {other.host for other in body.gaps if other.reason == "evicted"}
    lost |= {host for host in receivers if facts.timeline.wiped(host, case.began, body.stored_at)}
    return bool(case.lacking(body) or lost & receivers) or case.course.has_vain_call


def _could_not_wait_for_export(facts: Facts, case: Case, body: Body) -> bool:
    """The request ended too late, a fault held up its records or the roll call after the wait, or room was short."""
    ends = (case.ran.get(place, (math.inf, math.inf))[1] for place in range(len(case.request.visits)))
    faults = (facts.timeline.of(who, case.began, body.stored_at) for who in ("coordinator", *case.hosts))
    waited = case.fired + EXPORT_WAIT_SECONDS
    is_held_up = waited <= body.stored_at and _was_silent(facts, "host", waited, body.stored_at)
    leaves = (leave for leave in facts.timeline.leaves if leave.node in case.hosts and case.began <= leave.end)
    is_hurried = any(leave.begin + HURRY_SECONDS <= min(leave.end, body.stored_at) for leave in leaves)
    is_disturbed = any(faults) or is_held_up or is_hurried or facts.timeline.slowed(case.began, body.stored_at)
    return max(ends) > case.fired + RAN_ON_SECONDS or is_disturbed or facts.setup.overloads or facts.setup.evicts


def _is_doubt_of_the_fleet(case: Case, body: Body, gap: Gap) -> bool:
    """Any host may have an unknown stock SDK that served the request, or have lost the entry before it joined."""
    if gap.cause == "no_counts":
        return case.request.via == "otlp" and not gap.hosts
    # The entry's spans can outlast the record of its beginning.
    is_harmed = any(other.host == case.request.visits[0].host and not other.cause for other in body.gaps)
    return gap.cause == "crashed" and (0 in case.lacking(body) or is_harmed)


def _is_reason(facts: Facts, case: Case, body: Body, reason: str, host: str) -> bool:
    match reason:
        case "crashed":
            deaths = (at for place, at in case.course.deaths.items() if case.request.visits[place].host == host)
            has_died = any(at <= body.stored_at for at in deaths)
            return has_died or facts.timeline.lost_pool(host, case.began, body.stored_at)
        case "evicted":
            return facts.may_have_evicted(host, case.began, body.stored_at)
        case "unreachable":
            return _is_cause(facts, case, body, reason, host) and _was_waited_for(facts, case, body, host)
        case "running":
            return _may_have_run_on(facts, case, _first_with_evidence_of(case, body), host)
        case "late":
            is_held_up = any(_is_reason(facts, case, body, broad, host) for broad in ("unreachable", "running"))
            return is_held_up and not _was_long_mute(facts, body, host)
        case "unanswered":
            return any(case.request.visits[place].host == host for place in case.lacking(body))
    return False


def _was_waited_for(facts: Facts, case: Case, body: Body, host: str) -> bool:
    """A host that the evidence names is given up only after a long silence, or once the trace is as old."""
    silence = facts.timeline.longest_silence(host, case.fired, body.stored_at)
    return max(silence + UNSENT_SECONDS, body.stored_at - case.fired) >= NAMED_WAIT_SECONDS


def _was_silent(facts: Facts, who: str, begin: float, end: float) -> bool:
    """A cut of one link can take only the answer to a seal's last round. An earlier one has time to be relayed."""
    return bool(facts.timeline.of(who, begin, end)) or facts.timeline.rerouted(who, end - COMMIT_SECONDS, end)


def _was_long_mute(facts: Facts, body: Body, host: str) -> bool:
    """It had sent nothing for longer than a stall by `as_of`, and the coordinators were well enough to notice that.

    Such a host is not late, whatever befell them afterwards.
    """
    faults = (fault for fault in facts.timeline.of(host, body.as_of, body.as_of) if fault.kind in MUTING)
    stalls = ((fault.begin, fault.begin + STALL_SECONDS) for fault in faults if body.stored_at <= fault.end)
    return not facts.setup.overloads and any(
        end < body.as_of and not facts.timeline.of("coordinator", begin, end) and not facts.timeline.slowed(begin, end)
        for begin, end in stalls
    )


def _is_cause(facts: Facts, case: Case, body: Body, cause: str | None, host: str) -> bool:
    match cause:
        case "unreachable":
            return _was_silent(facts, host, case.fired, body.stored_at)
        case "late":
            return _was_silent(facts, host, case.fired, body.stored_at) and not _was_long_mute(facts, body, host)
        case "joined":
            absences = facts.timeline.outside(host, _seeming_start(facts, case, body), body.stored_at)
            return any(absence.back <= body.stored_at for absence in absences)
        case "crashed":
            period = _seeming_start(facts, case, body), body.stored_at
            goodbyes = (absence for absence in facts.timeline.outside(host, *period) if absence.said_goodbye)
            return facts.timeline.wiped(host, *period) or not all(_clears(facts, case, body, it) for it in goodbyes)
        case "evicted":
            return facts.may_have_evicted(host, _seeming_start(facts, case, body) - CALLER_SECONDS, body.stored_at)
        case "no_counts":
            return host in facts.first_exports
    return False


def _clears(facts: Facts, case: Case, body: Body, goodbye: Absence) -> bool:
    """A goodbye that was heard in time clears its host of each trace in which it had no part. A stock SDK's cannot."""
    if goodbye.host in case.hosts or goodbye.host in facts.first_exports:
        return False
    own = (fault for fault in facts.timeline.of(goodbye.host, goodbye.sent, goodbye.sent) if fault.begin < goodbye.sent)
    listeners = (facts.timeline.of(who, goodbye.sent, body.stored_at) for who in ("coordinator", "store"))
    return goodbye.received + NEWS_SECONDS < min(body.as_of, body.stored_at) and not any(own) and not any(listeners)


def _lacks_entry(facts: Facts, case: Case, body: Body) -> bool:
    """An entry that runs on, on an unharmed host, has sent its beginning."""
    if 0 not in case.lacking(body):
        return False
    is_harmed = facts.setup.evicts or facts.timeline.of(case.request.visits[0].host, case.began, body.stored_at)
    return bool(is_harmed or facts.setup.overloads) or case.ran.get(0, (0, 0))[1] < case.fired


def _seeming_start(facts: Facts, case: Case, body: Body) -> float:
    """Ages are bounded without comparing clocks, so a request seems older than it is by as long as it was held up."""
    if (
        _lacks_entry(facts, case, body)
        or not body.spans
        or facts.timeline.wiped(case.request.visits[0].host, case.began, body.stored_at)
    ):
        # Without its entry nothing dates a request.
        return -math.inf
    faults = (facts.timeline.of(who, case.fired, body.stored_at) for who in ("coordinator", *case.hosts))
    return case.began - (body.stored_at - case.fired if facts.setup.overloads or any(faults) else 0)


def _first_with_evidence_of(case: Case, body: Body) -> Body:
    """A revision that changes only `unverified` gaps, and states the same times, holds as of the one before it."""

    def evidence(of: Body) -> tuple[object, ...]:
        gaps = [gap for gap in of.gaps if gap.reason != "unverified"]
        return of.as_of, of.watched_until, of.spans, of.triggers, gaps

    for earlier in reversed(case.revisions):
        if earlier.revision == body.revision - 1 and evidence(earlier) == evidence(body):
            body = earlier
    return body


def _may_have_run_on(facts: Facts, case: Case, body: Body, host: str) -> bool:
    """The moment of a seal cannot be seen. It lies between the first trigger and the time that it was stored."""
    faults = (facts.timeline.of(who, case.fired, body.stored_at) for who in ("coordinator", "store", host))
    is_delayed = facts.setup.overloads or any(faults) or facts.timeline.slowed(case.fired, body.stored_at)
    sealed = case.fired if is_delayed else max(case.fired, body.stored_at - NEWS_SECONDS)
    places = (place for place, visit in enumerate(case.request.visits) if visit.host == host)
    return any(case.ran.get(place, (math.inf, math.inf))[1] >= sealed for place in places)
