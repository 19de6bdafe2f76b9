"""Doctored histories in which single links are cut, and hosts come and go."""

from checks.events import Absence, Body, Fault, Gap, Ledger, Listed, Pin, Read, Request, Setup, Trigger
from checks.tests.sample import FIRED, FLAGGED, HIDDEN, SPANS, VISITS, Judged, Sample, counts


def fleet() -> Sample:
    return Sample().change(Setup, all_calls_direct=False)


def away(host: str, since: float, back: float, *, said_goodbye: bool = False) -> Sample:
    return fleet().add(Fault(host, "term", since, back), Absence(host, since, since, back, said_goodbye))


class Links(Judged):
    def test_a_cut_of_one_link_excuses_no_deadline(self) -> None:
        def late(peer: str) -> Sample:
            sample = fleet().add(Fault("host-0", "mute", 100, 110, peer), Pin("host-2", FLAGGED, 104, 104, 404))
            return sample.change(Body, stored_at=112)

        self.shows(late(""))
        self.shows(late("coordinator-0"), "pin later than 2 s", "stored later than 10 s")

    def test_it_excuses_no_missing_span(self) -> None:
        sample = fleet().add(Fault("host-2", "deafen", 107, 110, "coordinator-0")).change(Body, stored_at=108)
        sample.holding(SPANS[:4], ("host-2", "unreachable")).revised(SPANS, 109)
        self.shows(sample, "live host's spans left out")

    def test_it_excuses_no_store_node(self) -> None:
        sample = fleet().add(
            Fault("store-2", "cut", 115, 130, "store-1"), Read("store-2", FLAGGED, "latest", 121, 121, 503)
        )
        self.shows(sample, "acknowledged trace unavailable")

    def test_its_host_may_miss_a_round_only_until_it_is_relayed(self) -> None:
        def doubted(host: str, since: float) -> Sample:
            sample = fleet().add(Fault(host, "cut", since, 130, "coordinator-0")).change(Body, stored_at=108)
            return sample.holding(SPANS, ("host-9", "unverified:unreachable")).revised(SPANS, 109)

        self.shows(doubted("host-9", 106))
        self.shows(doubted("host-9", 104), "untrue gap: unverified")
        self.shows(doubted("host-8", 106), "untrue gap: unverified")


class Churn(Judged):
    def test_only_a_host_that_joined_during_the_request_is_doubted_for_that(self) -> None:
        def doubted(sample: Sample) -> Sample:
            return sample.holding(SPANS, ("host-9", "unverified:joined")).revised(SPANS)

        self.shows(doubted(away("host-9", 90, 101)))
        self.shows(doubted(away("host-9", 90, 95)), "untrue gap: unverified")
        self.shows(doubted(away("host-9", 100, 110)), "untrue gap: unverified")
        self.shows(doubted(fleet().add(Fault("host-9", "wipe", 100, 101))), "untrue gap: unverified")

    def test_a_goodbye_takes_a_pool_and_a_removal_does_not(self) -> None:
        doubt = ("host-9", "unverified:crashed")
        self.shows(away("host-9", 101, 110, said_goodbye=True).holding(SPANS, doubt))
        self.shows(away("host-9", 101, 110).holding(SPANS, doubt), "untrue gap: unverified")

    def test_a_goodbye_that_was_heard_clears_a_host_that_had_no_part(self) -> None:
        def doubted(host: str, *faults: Fault) -> set[str]:
            sample = away(host, 101, 110, said_goodbye=True).add(*faults).change(Body, stored_at=106)
            return sample.holding(SPANS, (host, "unverified:crashed")).findings()

        self.assertEqual(doubted("host-9"), {"untrue gap: unverified"})
        self.assertEqual(doubted("host-2"), set())
        for node in ("host-9", "coordinator-0", "store-0"):
            self.assertEqual(doubted("host-9", Fault(node, "pause", 100, 100.9)), set())

    def test_later_requests_do_not_list_a_host_that_has_gone(self) -> None:
        doubt = ("host-9", "unverified:unreachable")
        self.shows(away("host-9", 100, 110).holding(SPANS, doubt))
        self.shows(away("host-9", 90, 110).holding(SPANS, doubt), "departed host listed")

    def test_a_visit_outside_the_roster_need_not_be_named_but_is_owed(self) -> None:
        def unnamed(since: float, back: float = 103) -> Sample:
            return away("host-2", since, back).change(Request, visits=HIDDEN).holding(SPANS[:4], (None, "unanswered"))

        self.shows(unnamed(90).revised(SPANS))
        self.shows(unnamed(90), "surviving spans never stored")
        self.shows(unnamed(100.7).revised(SPANS), "missing host not named")
        returned = unnamed(90, 95).add(Fault("host-2", "pause", 100, 103))
        self.shows(returned.revised(SPANS), "missing host not named")
        self.shows(unnamed(90).change(Request, visits=VISITS).revised(SPANS), "missing host not named")

    def test_only_a_host_that_has_long_been_leaving_hurries_its_traces(self) -> None:
        def hurried(host: str, since: float, until: float = 105) -> Sample:
            gap = Gap(None, "unverified", "a stock SDK that has never exported", "no_counts")
            sample = fleet().add(Fault(host, "leave", since, until)).holding(SPANS, (None, "unverified"))
            return sample.change(Body, gaps=[gap]).revised(SPANS)

        self.shows(hurried("host-2", 85))
        for sample in (hurried("host-2", 95), hurried("host-9", 85), hurried("host-2", 80, 100)):
            self.shows(sample, "untrue gap: unverified")

    def test_a_manual_trigger_waits_only_while_every_host_of_its_trace_is_away(self) -> None:
        def waiting(*backs: float, since: float = 100) -> Sample:
            sample = fleet().change(Trigger, host="api", cls="manual")
            sample.change(Ledger, counts=counts() | {"manual": counts(fired=1, stored=1)["error"]})
            sample.add(*(Fault(f"host-{number}", "pause", since, back) for number, back in enumerate(backs)))
            return sample.change(Body, stored_at=118, triggers=[Listed(None, "manual", FIRED)])

        self.shows(waiting(110, 110, 110))
        self.shows(waiting(110, 110, 110, since=104), "stored later than 10 s")
        self.shows(waiting(110, 110), "stored later than 10 s")
        self.shows(waiting(110, 110, 103), "stored later than 10 s")
