"""Doctored histories of requests that real services played: built-in triggers, deaths and late work."""

from itertools import product

from checks.events import Body, Fault, Ledger, Listed, Point, Rates, Read, Request, Search, Setup, Step, Trigger, Visit
from checks.tests.sample import END, FLAGGED, SPANS, UNFLAGGED, VISITS, Judged, Sample, counts

CALLS = [visit._replace(dialled=False) for visit in VISITS]
FAILING = [CALLS[0]._replace(fails=True), *CALLS[1:]]
KILLED_AT = 100.55
# The last visit's own span is lost, and its inner one is not.
SURVIVORS = [*SPANS[:4], SPANS[5]]
UNSTORED = ("neither stored nor said to be refused", "ledger counts too few", "refusals not counted")


def served(visits: list[Visit], *last_steps: float) -> Sample:
    """The first two visits ran to their end. The last began and was ending at these times, if at all."""
    sample = Sample().change(Setup, all_calls_direct=False).change(Request, via="plugin", visits=visits)
    sample.events = [event for event in sample.events if not isinstance(event, Trigger)]
    for place, times in enumerate([(100.5, 100.6), (100.5, 100.6), last_steps]):
        sample.add(*(Step(FLAGGED, place, *step) for step in zip(("begun", "ending"), times, strict=False)))
    sample.change(Request, lambda request: request.trace == UNFLAGGED, via="direct", visits=[])
    return sample.change(Body, triggers=[Listed("host-0", "error", 100.6)])


def crashed() -> Sample:
    sample = served(CALLS, 100.5).add(Fault("app-2", "kill", KILLED_AT, 101))
    return sample.change(Body, triggers=[Listed("host-2", "error", KILLED_AT)])


def lost(silent_host: str) -> Listed:
    return Listed("host-1", "error", 105, rule="entry_lost", silent_host=silent_host)


def unfired(sample: Sample) -> Sample:
    sample.change(Read, status=404, key="", latest=0, state="unknown")
    return sample.change(Ledger, counts=counts()).change(Search, found=[])


class Services(Judged):
    def test_a_failed_entry_fires_and_no_other_does(self) -> None:
        self.shows(served(FAILING, 100.5, 100.6))
        self.shows(unfired(served(CALLS, 100.5, 100.6)))
        self.shows(unfired(served(FAILING, 100.5, 100.6)), *UNSTORED, "ledger staler than 5 s")
        needless = ("unflagged request stored", "listed trigger never fired", "ledger counts too many")
        self.assertLessEqual(set(needless), served(CALLS, 100.5, 100.6).findings())

    def test_a_callee_is_the_child_of_its_calls_span(self) -> None:
        visits = [*FAILING[:2], FAILING[2]._replace(under=1)]
        self.shows(served(visits, 100.5, 100.6), "wrong parent")
        self.shows(served(visits, 100.5, 100.6).holding([*SPANS[:4], SPANS[4]._replace(parent="1.1"), SPANS[5]]))

    def test_a_death_fires_is_declared_and_takes_only_open_spans(self) -> None:
        self.shows(crashed().holding(SURVIVORS, ("host-2", "crashed")))
        self.shows(unfired(crashed()), *UNSTORED, "ledger staler than 5 s")
        self.shows(crashed().holding(SURVIVORS), "false complete")
        self.shows(crashed().holding(SURVIVORS, ("host-2", "running")), "running for ever")
        self.shows(crashed().holding(SURVIVORS, ("host-2", "evicted")), "untrue gap: evicted")
        self.shows(crashed().holding(SPANS[:4], ("host-2", "crashed")), "surviving spans never stored")
        self.shows(crashed().holding(SURVIVORS, ("host-2", "crashed"), ("host-1", "crashed")), "untrue gap: crashed")

    def test_a_death_takes_no_span_of_a_call_that_had_ended(self) -> None:
        def without_the_calls_span(*steps: Step) -> set[str]:
            sample = served(FAILING, 100.5, 100.6).add(Fault("app-1", "kill", 100.7, 101), *steps)
            return sample.holding([*SPANS[:2], *SPANS[4:]], ("host-1", "crashed")).findings()

        self.assertEqual(without_the_calls_span(), set())
        self.assertEqual(without_the_calls_span(Step(FLAGGED, 2, "called", 100.6)), {"surviving spans never stored"})

    def test_a_death_after_a_visit_takes_nothing_of_it(self) -> None:
        sample = served(FAILING, 100.5, 100.6).add(Fault("app-2", "kill", 102, 103)).change(Body, stored_at=106)
        sample.holding(SURVIVORS, ("host-2", "crashed"))
        self.shows(sample, "untrue gap: crashed", "surviving spans never stored")

    def test_only_a_call_to_a_dead_service_stays_unanswered(self) -> None:
        self.shows(served(FAILING).add(Fault("app-2", "kill", 99, 103)).holding(SPANS[:4], (None, "unanswered")))
        for kills in ([], [Fault("app-2", "kill", 80, 81)], [Fault("app-2", "kill", 105, 106)]):
            vain = served(FAILING).add(*kills).holding(SPANS[:4], (None, "unanswered"))
            self.shows(vain, "untrue gap: unanswered", "never complete")
        answered = served(FAILING, 100.5, 100.6).holding(SPANS, (None, "unanswered"))
        self.shows(answered, "untrue gap: unanswered", "never complete")

    def test_a_visit_that_died_counts_as_a_failure(self) -> None:
        def counting(requests: int, failed: int) -> Sample:
            points = [Point(begin, *(requests, failed) if begin == 100 else (0, 0), []) for begin in range(90, 200, 10)]
            return crashed().holding(SURVIVORS, ("host-2", "crashed")).add(Rates("store-0", "svc/2", END, points))

        self.shows(counting(1, 1))
        self.shows(counting(1, 0), "rates silently lack requests")
        self.shows(counting(2, 1), "rates count too much")

    def test_late_work_is_due_as_of_its_beginning_and_in_the_end(self) -> None:
        def early(as_of: float) -> Sample:
            visits = [*FAILING[:2], FAILING[2]._replace(replies=False, is_late=True)]
            return served(visits, 104, 104.1).holding(SPANS[:4]).change(Body, as_of=as_of, stored_at=106)

        spans = [*SPANS[:4], *(span._replace(start=104, end=104.1) for span in SPANS[4:])]
        self.shows(early(103).revised(spans, 110))
        self.shows(early(105).revised(spans, 110), "false complete")
        self.shows(early(103), "false complete")
        self.shows(early(103).revised(spans, 115), "whole later than 10 s")
        wipes = [Fault(host, "wipe", 105, 105.5) for host in ("host-2", "host-9")]
        self.shows(early(103).add(*wipes).holding(SPANS[:4], ("host-2", "unverified:crashed")))
        self.shows(
            early(103).add(*wipes).holding(SPANS[:4], ("host-9", "unverified:crashed")), "missing host not named"
        )

    def test_an_entry_is_lost_only_with_an_agent_that_fell_silent(self) -> None:
        def is_stored_needlessly(fault: Fault) -> bool:
            sample = served(CALLS, 100.5, 100.6).add(fault)
            sample.change(Body, stored_at=110, triggers=[lost("host-0")], cls="cleared")
            return "unflagged request stored" in sample.findings()

        self.assertFalse(is_stored_needlessly(Fault("host-0", "kill", 101, 109)))
        self.assertTrue(is_stored_needlessly(Fault("host-0", "term", 101, 109)))
        self.assertTrue(is_stored_needlessly(Fault("host-0", "kill", 103, 109)))
        self.assertTrue(is_stored_needlessly(Fault("host-2", "kill", 101, 109)))
        self.assertTrue(is_stored_needlessly(Fault("host-0", "pause", 101, 101.5)))

    def test_a_silent_hosts_request_names_that_host_and_is_undecided_until_it_answers(self) -> None:
        def findings(listed: Listed, cls: str, is_silent: bool) -> set[str]:
            sample = served(CALLS, 100.5, 100.6).add(Fault("host-0", "kill", 101, 109))
            if is_silent:
                sample.holding(SPANS[2:], ("host-0", "unreachable"))
            found = sample.change(Body, stored_at=110, triggers=[listed], cls=cls).findings()
            return found & {"wrong class", "listed trigger never fired"}

        for cls, is_silent in product(("error", "undecided", "cleared"), (False, True)):
            is_right = cls == ("undecided" if is_silent else "cleared")
            self.assertEqual(findings(lost("host-0"), cls, is_silent), set() if is_right else {"wrong class"})
        self.assertEqual(findings(lost("host-2"), "cleared", False), {"listed trigger never fired"})
        failed = Listed("host-1", "error", 105, rule="failed")
        self.assertEqual(findings(failed, "cleared", False), {"listed trigger never fired", "wrong class"})

    def test_a_silent_hosts_request_is_not_cleared_if_it_failed_or_another_host_is_lost(self) -> None:
        for cls, has_failed in product(("undecided", "cleared"), (False, True)):
            sample = served(CALLS, 100.5, 100.6).add(Fault("host-0", "kill", 101, 109))
            if not has_failed:
                sample.holding(SPANS[:2], ("host-2", "unreachable"))
            listed = lost("host-0")._replace(error="the request failed" if has_failed else "")
            found = sample.change(Body, stored_at=110, triggers=[listed], cls=cls).findings()
            self.assertEqual("wrong class" in found, cls == "cleared")
