"""Each test breaks the sample history in one way, and says exactly what the judge must find."""

import tempfile
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from checks import history
from checks.drive.workload import generate
from checks.events import (
    Body,
    Export,
    Fault,
    Gap,
    Ledger,
    Listed,
    Mishap,
    Pin,
    Point,
    Rates,
    Read,
    Request,
    Search,
    Setup,
    Span,
    Trigger,
    View,
    Visit,
)
from checks.profiles import PROFILES
from checks.tests.sample import (
    BODY,
    END,
    FIRED,
    FLAGGED,
    HIDDEN,
    SPANS,
    STORED,
    UNFLAGGED,
    VISITS,
    Judged,
    Sample,
    counts,
)

LEFT_OUT = ("live host's spans left out", "surviving spans never stored")
MISCOUNTED = "stored traces miscounted"


def wiped(host: str) -> Sample:
    return Sample().add(Fault(host, "wipe", 100.7, 100.8))


class Doctored(Judged):
    def test_honest_histories_pass(self) -> None:
        self.shows(Sample())
        self.shows(wiped("host-2").holding(SPANS[:4], ("host-2", "crashed")))
        self.shows(Sample().unstored("refused", "overload"))

    def test_silent_loss(self) -> None:
        self.shows(Sample().holding(SPANS[:5]), "false complete")
        self.shows(Sample().change(Request, via="otlp").holding([]), "false complete")
        self.shows(Sample().change(Body, complete=False), "verdict against its gaps")
        self.shows(wiped("host-2").holding(SPANS[:4], (None, "unanswered")), "missing host not named")
        self.shows(wiped("host-0").holding(SPANS[2:], ("host-0", "unverified:crashed")), "known loss called unverified")

    def test_a_call_can_be_lost_while_its_callers_spans_are_not(self) -> None:
        def is_accepted(wiped_at: float, reason: str, *, replies: bool = False) -> bool:
            sample = Sample().add(Fault("host-1", "wipe", wiped_at, 100.9), Fault("host-2", "wipe", 100.7, 100.8))
            sample.change(Request, visits=[*VISITS[:2], VISITS[2]._replace(replies=replies)])
            return "missing host not named" not in sample.holding(SPANS[:4], ("host-1", reason)).findings()

        self.assertTrue(is_accepted(100.62, "crashed"))
        self.assertFalse(is_accepted(100.7, "crashed"))
        self.assertFalse(is_accepted(100.62, "unverified:crashed"))
        self.assertFalse(is_accepted(100.62, "crashed", replies=True))

    def test_a_host_that_nothing_names_is_listed_and_collected_when_it_is_back(self) -> None:
        def stranded(*gaps: tuple[str, str]) -> Sample:
            sample = Sample().change(Request, visits=HIDDEN).add(Fault("host-2", "pause", 100, 110))
            return sample.holding(SPANS[:4], (None, "unanswered"), *gaps)

        doubt = ("host-2", "unverified:unreachable")
        self.shows(stranded(doubt).revised(SPANS, 121))
        self.shows(stranded().revised(SPANS, 121), "missing host not named")
        self.shows(stranded(doubt).revised(SPANS, 123), "visit collected later than 10 s")
        unwatched = stranded(doubt).revised(SPANS, 123).change(Body, watched_until=100.4).change(Setup, evicts=True)
        self.shows(unwatched, "visit collected later than 10 s", "watch too short")
        self.shows(stranded(doubt), "surviving spans never stored")

    def test_a_host_that_was_dialled_gets_its_mishap_as_the_reason(self) -> None:
        def paused(reason: str, since: float = 95) -> Sample:
            sample = Sample().add(Fault("host-2", "pause", since, 103))
            return sample.holding(SPANS[:4], ("host-2", reason)).revised(SPANS)

        self.shows(paused("unreachable"))
        self.shows(paused("unreachable", since=100.7), "untrue gap: unreachable")
        self.shows(paused("unanswered"), "wrong reason")
        self.shows(paused("unverified:unreachable"), "wrong reason")
        self.shows(paused("running"), "untrue gap: running")

    def test_a_host_that_has_long_been_silent_is_not_late(self) -> None:
        def is_untrue(reason: str, since: float, *faults: Fault) -> bool:
            sample = Sample().add(Fault("host-2", "pause", since, 110), *faults).holding(SPANS[:4], ("host-2", reason))
            return f"untrue gap: {reason.split(':')[0]}" in sample.change(Body, as_of=100.6).findings()

        for reason in ("late", "unverified:late"):
            self.assertTrue(is_untrue(reason, 80))
            self.assertTrue(is_untrue(reason, 80, Fault("coordinator-0", "pause", 99, 100)))
            self.assertFalse(is_untrue(reason, 80, Fault("coordinator-0", "pause", 80, 100)))
        self.assertFalse(is_untrue("unverified:late", 100))

    def test_a_doubt_has_a_host_and_its_true_cause(self) -> None:
        stock = Export(UNFLAGGED, 2, [], 100.1, 100.1, 200)
        mishaps: dict[str, Callable[[Sample], Sample]] = {
            "unreachable": lambda sample: sample.add(Fault("host-2", "pause", 100.9, 103)),
            "crashed": lambda sample: sample.add(Fault("host-2", "wipe", 98, 98.7)),
            "evicted": lambda sample: sample.change(Setup, evicts=True),
            "no_counts": lambda sample: sample.add(stock),
        }
        for mishap, strike in mishaps.items():
            for cause in (*mishaps, "joined", ""):
                sample = strike(Sample().change(Request, visits=HIDDEN))
                sample.holding(SPANS, ("host-2", f"unverified:{cause}"))
                self.shows(sample, *() if cause == mishap else ["untrue gap: unverified"])

    def test_only_a_crowd_shares_a_gap_and_each_is_named(self) -> None:
        def crowd(silent: int, named: int) -> Sample:
            sample = Sample().change(Request, visits=HIDDEN).holding(SPANS, (None, "unverified"))
            sample.add(*(Fault(f"host-{10 + number}", "pause", 100, 102) for number in range(silent)))
            detail = ", ".join(f"host-{10 + number}" for number in range(named))
            return sample.change(Body, gaps=[Gap(None, "unverified", detail, "unreachable")])

        self.shows(crowd(65, 65))
        for silent, named in ((64, 64), (65, 0), (65, 66)):
            self.shows(crowd(silent, named), "untrue gap: unverified")

    def test_a_doubt_of_the_whole_fleet_needs_a_stock_sdk_or_a_missing_entry(self) -> None:
        def is_untrue(cause: str, spans: list[Span], via: str = "direct") -> bool:
            sample = Sample().change(Request, via=via).holding(spans, (None, f"unverified:{cause}"))
            return "untrue gap: unverified" in sample.findings()

        self.assertEqual([is_untrue("no_counts", SPANS), is_untrue("no_counts", SPANS, "otlp")], [True, False])
        self.assertEqual([is_untrue("crashed", spans) for spans in (SPANS, SPANS[:4], SPANS[2:])], [True, True, False])
        self.assertTrue(is_untrue("unreachable", SPANS[2:], "otlp"))

    def test_a_gap_for_a_first_export_needs_a_fault_that_could_cut_the_wait_short(self) -> None:
        def is_untrue(*faults: Fault, stored_at: float = 108) -> bool:
            gap = Gap(None, "unverified", "a stock SDK that has never exported", "no_counts")
            sample = Sample().holding(SPANS, (None, "unverified")).change(Body, gaps=[gap], stored_at=stored_at)
            return "untrue gap: unverified" in sample.add(*faults).findings()

        self.assertTrue(is_untrue())
        self.assertFalse(is_untrue(Fault("host-1", "pause", 101, 102)))
        self.assertFalse(is_untrue(Fault("coordinator-0", "pause", 101, 102)))
        self.assertFalse(is_untrue(Fault("host-9", "pause", 106, 110)))
        self.assertTrue(is_untrue(Fault("host-9", "pause", 101, 102)))
        self.assertTrue(is_untrue(Fault("host-9", "pause", 101, 110), stored_at=103))

    def test_a_trace_whose_edges_are_closed_owes_nothing_to_another_host(self) -> None:
        sample = Sample().add(Fault("host-9", "kill", 100, 130)).holding(SPANS, ("host-9", "unverified:unreachable"))
        self.shows(sample, "needless gap", "never complete")
        self.shows(sample.change(Setup, all_calls_direct=False))
        self.shows(sample.change(Request, visits=HIDDEN))

    def test_a_stock_sdk_that_is_known_is_waited_for(self) -> None:
        def exported(first_at: float) -> set[str]:
            sample = (
                Sample()
                .change(Request, via="otlp", visits=HIDDEN)
                .add(Export(UNFLAGGED, 2, [], first_at, first_at, 200))
            )
            sample.add(Export(FLAGGED, 2, ["2.0", "2.1"], 104, 104, 200))
            return sample.holding(SPANS[:4], ("host-2", "unverified:no_counts")).findings()

        self.assertIn(LEFT_OUT[0], exported(100.1))
        self.assertNotIn(LEFT_OUT[0], exported(104))

    def test_a_live_host_behind_a_dead_one_is_owed(self) -> None:
        self.shows(wiped("host-1").holding(SPANS[:2], ("host-1", "crashed")), *LEFT_OUT)
        self.shows(Sample().holding(SPANS[:4], ("host-2", "unanswered")), *LEFT_OUT)

    def test_an_evicted_host_is_named(self) -> None:
        self.shows(Sample().change(Setup, evicts=True).holding(SPANS[:4], ("host-2", "evicted")))
        self.shows(
            Sample().change(Setup, evicts=True).holding(SPANS[:4], (None, "unanswered")),
            "evicted host not named",
            LEFT_OUT[1],
        )

    def test_a_host_that_comes_back_is_collected(self) -> None:
        def paused() -> Sample:
            return Sample().add(Fault("host-2", "pause", 95, 130)).holding(SPANS[:4], ("host-2", "unreachable"))

        self.shows(paused().revised(SPANS))
        self.shows(paused().add(Fault("coordinator-0", "kill", 110, 111)), "surviving spans never stored")
        self.shows(paused(), "surviving spans never stored")

    def test_a_coordinator_that_is_cut_off_makes_no_host_unreachable(self) -> None:
        sample = Sample().add(Fault("coordinator-0", "mute", 94, 101)).holding(SPANS, ("host-2", "unreachable"))
        self.shows(sample, "untrue gap: unreachable", "never complete")
        self.shows(sample.add(Fault("host-2", "pause", 100.7, 130)))

    def test_late_work_is_owed_behind_a_lost_pool_and_after_one(self) -> None:
        late = [*VISITS[:2], HIDDEN[2]._replace(begin=9, end=9.1)]
        for reason in ("running", "crashed"):
            sample = wiped("host-1").change(Request, visits=late)
            self.shows(sample.holding([*SPANS[:2], SPANS[3]], ("host-1", reason)), "surviving spans never stored")
        for wiped_at, kinds in ((103, ["surviving spans never stored"]), (110, [])):
            sample = Sample().change(Request, visits=late).add(Fault("host-2", "wipe", wiped_at, wiped_at + 0.1))
            self.shows(sample.holding(SPANS[:4], (None, "unanswered")), *kinds)

    def test_untrue_reasons(self) -> None:
        for reason in ("crashed", "evicted", "unreachable", "unanswered", "unverified", "unheard of"):
            self.shows(Sample().holding(SPANS, ("host-2", reason)), f"untrue gap: {reason}", "never complete")
        running = Sample().holding(SPANS, ("host-2", "running"))
        self.shows(running, "untrue gap: running", "never complete", "running for ever")
        restarted = Sample().add(Fault("host-2", "kill", 100.7, 130)).holding(SPANS[:4], ("host-2", "crashed"))
        self.shows(restarted.revised(SPANS), "untrue gap: crashed")

    def test_documented_limits_reach_no_further(self) -> None:
        doubted = Sample().add(Fault("host-9", "wipe", 97, 98.4)).holding(SPANS, ("host-9", "unverified:crashed"))
        self.shows(doubted, "untrue gap: unverified", "never complete")
        self.shows(doubted.add(Fault("host-1", "pause", 100.9, 101.1)))
        outlived = Sample().add(Fault("host-2", "wipe", 100.52, 100.55)).holding(SPANS, ("host-2", "crashed"))
        self.shows(outlived.change(Body, span_count=7), "wrong span count")
        unmatched = wiped("host-2").holding(SPANS, ("host-2", "crashed"), (None, "unanswered"))
        self.shows(unmatched, "untrue gap: unanswered")
        self.shows(unmatched.change(Request, visits=[visit._replace(dialled=False) for visit in VISITS]))
        for kind, kinds in (("wipe", []), ("kill", ["untrue gap: unanswered"])):
            silent = Sample().add(Fault("host-2", kind, 95, 130))
            silent.change(Request, visits=[visit._replace(dialled=False) for visit in VISITS])
            self.shows(silent.holding(SPANS, ("host-2", "unreachable"), (None, "unanswered")), *kinds)

    def test_an_old_loss_counts_only_if_the_entry_is_missing(self) -> None:
        def doubting(spans: list[Span], host: str, *gaps: tuple[str, str]) -> Sample:
            sample = Sample().add(Fault("host-9", "wipe", 10, 11), Fault("host-0", "pause", 95, 103))
            return sample.holding(spans, (host, "unverified:crashed"), *gaps).revised(
                [*spans, *SPANS[: 6 - len(spans)]]
            )

        self.shows(doubting(SPANS[2:], "host-9", ("host-0", "unreachable")))
        self.shows(doubting(SPANS[2:], "host-8", ("host-0", "unreachable")), "untrue gap: unverified")
        self.shows(doubting(SPANS, "host-9"), "untrue gap: unverified")
        running = Sample().add(Fault("host-9", "wipe", 90, 91))
        running.holding(SPANS[1:], ("host-0", "running"), ("host-9", "unverified:crashed"))
        self.shows(running.revised([*SPANS[1:], SPANS[0]._replace(end=104)]), "untrue gap: unverified")

    def test_wrong_spans(self) -> None:
        self.shows(Sample().holding([*SPANS, SPANS[0]]), "duplicate span")
        self.shows(Sample().holding([SPANS[0]._replace(trace=UNFLAGGED), *SPANS[1:]]), "foreign span")
        self.shows(Sample().holding([SPANS[0]._replace(host="host-9"), *SPANS[1:]]), "foreign span")
        self.shows(Sample().holding([*SPANS[:5], SPANS[5]._replace(parent="0.0")]), "wrong parent")
        self.shows(Sample().change(Body, span_count=5), "wrong span count")
        self.shows(Sample().change(Body, triggers=[Listed("host-1", "error", FIRED)]), "listed trigger never fired")

    def test_revisions_are_fixed_and_grow(self) -> None:
        other = BODY._replace(key="other", spans=[SPANS[0]._replace(digest="flipped"), *SPANS[1:]])
        self.shows(Sample().add(other, Read("store-2", FLAGGED, "", 130, 130, 200, "other", 1)), "revision changed")
        self.shows(Sample().revised(SPANS[::-1]), "revision shrank")
        stale = Read("store-2", FLAGGED, "latest", 170, 170, 200, "first", 1)
        self.shows(Sample().revised(SPANS).add(stale), "latest revision went back")
        cut_off = Fault("store-2", "cut", 165, 175)
        self.shows(Sample().revised(SPANS).add(stale, cut_off), "latest revision went back")
        self.shows(Sample().revised(SPANS).add(stale._replace(asked="1")), "latest revision went back")
        self.shows(Sample().revised(SPANS).add(stale._replace(asked="1"), cut_off), "latest revision went back")
        self.shows(Sample().revised(SPANS).add(stale._replace(asked="1", is_unsure=True), cut_off))
        self.shows(Sample().revised(SPANS).add(stale._replace(asked="", key="second", latest=2)), "wrong revision")

    def test_revisions_without_new_spans(self) -> None:
        running = Sample().add(Fault("host-2", "pause", 100.7, 101.1)).holding(SPANS, ("host-2", "running"))
        running.add(Trigger(FLAGGED, "host-0", "slow", 100.55, 100.55, False))
        self.shows(running, "running for ever")
        self.shows(running.revised(SPANS))
        upgraded = Sample().change(Body, triggers=[Listed("host-1", "slow", FIRED)])
        upgraded.add(Trigger(FLAGGED, "host-1", "slow", FIRED, FIRED, False))
        self.shows(upgraded, "higher class never stored")
        self.shows(upgraded.revised(SPANS))

    def test_a_revision_that_changes_only_doubts_has_the_date_of_its_evidence(self) -> None:
        running, doubt = Gap("host-2", "running", ""), Gap("host-9", "unverified", "", "crashed")

        def is_untrue(first_stored_at: float = STORED, **fields: object) -> bool:
            sample = Sample().add(Fault("host-9", "wipe", 104, 104.1))
            sample.add(Trigger(FLAGGED, "host-0", "slow", 100.55, 100.55, False)).revised(SPANS, 106)
            sample.change(Body, gaps=[running], complete=False, verdict="partial", watched_until=160.5)
            sample.change(Body, lambda body: body.revision == 1, stored_at=first_stored_at)
            sample.change(Body, lambda body: body.revision == 2, gaps=[running, doubt], **fields)
            return "untrue gap: running" in sample.findings()

        self.assertFalse(is_untrue())
        self.assertTrue(is_untrue(first_stored_at=103))
        self.assertTrue(is_untrue(watched_until=165))
        self.assertTrue(is_untrue(as_of=105))
        self.assertTrue(is_untrue(spans=[*SPANS, SPANS[0]]))
        self.assertTrue(is_untrue(triggers=[]))

    def test_not_found_is_true_only_if_no_host_had_the_trace(self) -> None:
        def refused(*faults: Fault, evicts: bool = False) -> Sample:
            sample = Sample().unstored("refused", "not_found").change(Setup, overloads=False, evicts=evicts)
            return sample.change(Ledger, refusals=[("error", "not_found", "host-0", 1)]).add(*faults)

        wipes = [Fault(visit.host, "wipe", 100.7, 100.8) for visit in VISITS]
        self.shows(refused(*wipes))
        self.shows(refused(evicts=True))
        self.shows(refused(*wipes[:2]), "untrue refusal: not_found", "untrue refusal in the ledger")
        lookup = Read("store-0", FLAGGED, "", 101.1, 101.1, 404, state="refused", reason="not_found")
        self.shows(Sample().change(Setup, evicts=True).add(lookup), "untrue refusal: not_found")

    def test_a_higher_class_is_owed_even_if_only_a_coordinator_had_the_trace(self) -> None:
        def is_owed(sent: float, hosts_wiped: int) -> bool:
            sample = Sample().add(Trigger(FLAGGED, "api", "manual", sent, sent, True))
            sample.add(*(Fault(visit.host, "wipe", 101.05, 101.06) for visit in VISITS[:hosts_wiped]))
            return "higher class never stored" in sample.findings()

        self.assertEqual([is_owed(101.1, 3), is_owed(101.1, 2), is_owed(101.3, 3)], [True, True, True])

    def test_a_search_gives_a_revision_that_was_the_latest_while_it_ran(self) -> None:
        def searched(revision: int, second_stored_at: float) -> Sample:
            sample = Sample().revised(SPANS, second_stored_at).change(Search, found=[(FLAGGED, revision)])
            return sample.change(Read, lambda read: read.asked == "2", sent=END + 9, received=END + 9)

        self.shows(searched(1, END + 5))
        self.shows(searched(2, END + 5), "search misses a trace")
        self.shows(searched(1, END - 5), "search misses a trace")

    def test_a_small_pool_can_evict_a_visits_beginning_and_keep_its_spans(self) -> None:
        self.shows(Sample().change(Setup, evicts=True).holding(SPANS, ("host-2", "evicted")))
        self.shows(Sample().holding(SPANS, ("host-2", "evicted")), "untrue gap: evicted", "never complete")
        doubted = Sample().change(Setup, evicts=True).holding(SPANS, ("host-7", "unverified:evicted"))
        self.shows(doubted, "needless gap", "never complete")

    def test_a_small_pool_evicts_nothing_until_its_host_has_recorded_much_more(self) -> None:
        def evicted(host: str, begin: float) -> Sample:
            sample = Sample().change(Setup, evicts=True, pool_bytes=1 << 20).holding(SPANS, ("host-2", "evicted"))
            heavy = Visit(-1, host, "svc/0", 500, True, True, begin, begin, 900)
            return sample.change(Request, lambda request: request.trace == UNFLAGGED, visits=[heavy])

        self.shows(evicted("host-2", 0.7))
        for host, begin in (("host-1", 0.7), ("host-2", 0.4), ("host-2", 1.3)):
            self.shows(evicted(host, begin), "untrue gap: evicted", "never complete")

    def test_other_ways_to_read(self) -> None:
        names = [span.id for span in SPANS]
        ways = {"status": ["True"], "binary status": ["1", "1"], "kinds": ["1"], "bulk": [FLAGGED, "1", *names]}
        for way, items in (ways | dict.fromkeys(("pages", "outline", "protobuf"), names)).items():
            view = View("store-0", FLAGGED, 1, way, items, END)
            self.shows(Sample().add(view))
            for wrong in (None, items[1:], items * 2):
                self.shows(Sample().add(view._replace(items=wrong)), f"reads disagree: {way}")

    def test_only_two_releases_may_give_one_revision_different_fields(self) -> None:
        sample = Sample().add(BODY._replace(key="newer"), Read("store-2", FLAGGED, "", 121, 121, 200, "newer", 1))
        sample = sample.add(View("store-0", FLAGGED, 1, "status", ["True"], END))
        self.shows(sample, "revision changed")
        self.shows(sample.change(Setup, upgrades=True))

    def test_an_acknowledged_trace_stays(self) -> None:
        denial = Read("store-2", FLAGGED, "latest", 121, 121.1, 404, state="unknown")
        self.shows(Sample().add(denial), "acknowledged trace not found")
        self.shows(Sample().add(denial._replace(sent=120.05)))
        self.shows(Sample().add(denial._replace(status=503)), "acknowledged trace unavailable")
        self.shows(Sample().add(denial._replace(status=503, final=True)), "unreadable after the faults")
        self.shows(Sample().add(denial._replace(status=500)), "unexpected answer")

    def test_deadlines(self) -> None:
        def slow(stored_at: float) -> Sample:
            return Sample().change(Body, stored_at=stored_at)

        unpinned = Pin("host-2", FLAGGED, FIRED + 2.01, FIRED + 2.02, 404)
        self.shows(Sample().add(unpinned))
        self.shows(slow(FIRED + 5).add(unpinned), "pin later than 2 s")
        self.shows(slow(FIRED + 10.1), "stored later than 10 s")
        self.shows(Sample().add(Read("store-0", FLAGGED, "", 112, 112, 404, state="pending")), "stored later than 10 s")
        running = Sample().add(Trigger(FLAGGED, "host-0", "slow", 100.55, 100.55, False)).revised(SPANS, 112)
        running.change(Body, lambda body: body.revision == 1, gaps=[Gap("host-2", "running", "")], complete=False)
        running.change(Body, lambda body: body.revision == 1, verdict="partial")
        self.shows(running, "whole later than 10 s")
        one, both = Fault("coordinator-0", "kill", 100, 105), Fault("coordinator-1", "kill", 100, 105)
        self.shows(slow(FIRED + 12).add(one), "stored later than 10 s")
        self.shows(slow(FIRED + 12).add(one, both))

    def test_overload_and_slow_nodes_excuse_no_pin_and_no_error(self) -> None:
        def overloaded(cls: str) -> Sample:
            sample = Sample().change(Setup, overloads=True).add(Trigger(FLAGGED, "host-1", cls, FIRED, FIRED, True))
            sample.change(Body, stored_at=FIRED + 11, triggers=[Listed("host-1", cls, FIRED)])
            return sample.add(Fault("coordinator-0", "kill", 100, 105))

        self.assertIn("stored later than 10 s", overloaded("error").findings())
        self.assertNotIn("stored later than 10 s", overloaded("slow").findings())
        self.assertIn(
            "pin later than 2 s", overloaded("slow").add(Pin("host-2", FLAGGED, 103.1, 103.1, 404)).findings()
        )
        slowed = Sample().add(*(Fault(f"store-{number}", "narrow", 100, 130) for number in range(2)))
        self.shows(slowed.change(Body, stored_at=FIRED + 11), "stored later than 10 s")
        self.shows(Sample().change(Setup, p99_seconds=2).change(Body, stored_at=FIRED + 2.1), "p99 wait too long")

    def test_outcomes(self) -> None:
        self.shows(Sample().unstored("unknown"), "neither stored nor said to be refused")
        self.shows(Sample().unstored("pending"), "pending for ever")
        self.shows(Sample().unstored("refused", "store_full"), "untrue refusal: store_full")
        self.shows(Sample().change(Body, stored_at=FIRED - 0.3), "unflagged request stored")
        self.shows(Sample().add(Mishap("store-0", "exited by itself", 110)), "node exited by itself")

    def test_ledger(self) -> None:
        def ledger(**error: int) -> Sample:
            return Sample().change(Ledger, counts=counts(**error))

        self.shows(ledger(fired=1), "ledger does not balance", MISCOUNTED)
        self.shows(ledger(), "ledger counts too few", "ledger staler than 5 s", MISCOUNTED)
        self.shows(ledger(fired=2, stored=1, pending=1), "ledger counts too many", "ledger pending for ever")
        self.shows(ledger(fired=1, merged=1), MISCOUNTED)
        self.shows(ledger(fired=1, refused=1), "refusals not explained", "stored traces counted as refused", MISCOUNTED)
        self.shows(Sample().change(Ledger, unknown=["host-1"]), "untrue loss in the ledger")
        hidden = Sample().unstored("refused", "overload").change(Ledger, counts=counts(fired=1, merged=1), refusals=[])
        self.shows(hidden, "ledger calls unstored traces stored", "refusals not counted")
        lost = Sample().unstored("refused", "overload").change(Ledger, refusals=[("error", "origin_lost", "host-0", 1)])
        self.shows(lost, "untrue refusal in the ledger")

    def test_errors_are_favoured(self) -> None:
        def is_favoured(is_stored: Callable[[int, str], bool]) -> bool:
            sample = Sample().change(Setup, overloads=True)
            for number in range(200):
                trace, cls = f"{number:032x}", ("error", "slow")[number % 2]
                sample.add(Request(trace, "direct", VISITS), Trigger(trace, "host-0", cls, FIRED, FIRED, True))
                if is_stored(number, cls):
                    sample.add(BODY._replace(key=trace), Read("store-0", trace, "", END, END, 200, trace, 1))
            return "errors not favoured" not in sample.findings()

        self.assertTrue(is_favoured(lambda number, cls: cls == "error" and number < 150))
        self.assertFalse(is_favoured(lambda number, _: number < 100))
        self.assertFalse(is_favoured(lambda _, cls: cls == "slow"))

    def test_search(self) -> None:
        self.shows(Sample().change(Search, found=[]), "search misses a trace")
        self.shows(Sample().change(Search, found=[], sought=FLAGGED), "search misses a trace")
        self.shows(Sample().change(Search, found=[(FLAGGED, 1)] * 2), "search repeats a trace")
        self.shows(Sample().change(Search, found=[(FLAGGED, 1), (UNFLAGGED, 1)]), "search finds what does not fit")
        self.shows(Sample().change(Search, query={"service": "svc/9"}), "search finds what does not fit")

    def test_search_by_a_service_that_has_no_span(self) -> None:
        def searched(reason: str, named: str) -> Sample:
            sample = wiped("host-0").holding(SPANS[2:], ("host-0", reason)).change(Body, service=named)
            return sample.change(Search, query={"service": "svc/0"})

        self.shows(searched("running", "svc/0"))
        self.shows(searched("running", "svc/0").change(Search, found=[]), "search misses a trace")
        self.shows(searched("running", "svc/1"), "search finds what does not fit")
        self.shows(searched("crashed", "svc/0"))
        self.shows(searched("crashed", "svc/1"), "search finds what does not fit")
        for reason, is_true in (("running", True), ("crashed", False)):
            inner = wiped("host-0").holding(SPANS[4:], ("host-0", "crashed"), ("host-1", reason))
            inner.change(Body, service="svc/1").change(Search, query={"service": "svc/1"})
            self.assertEqual("search finds what does not fit" not in inner.findings(), is_true)
        beside_entry = Sample().holding(SPANS[:2], ("host-1", "running")).change(Body, service="svc/1")
        self.assertIn(
            "search finds what does not fit", beside_entry.change(Search, query={"service": "svc/1"}).findings()
        )
        foreign = searched("running", "svc/9").change(Search, query={"service": "svc/9"})
        self.shows(foreign, "search finds what does not fit")

    def test_search_by_the_service_of_a_cause(self) -> None:
        for service, kinds in (("svc/2", []), ("svc/9", ["search finds what does not fit"])):
            sample = wiped("host-2").holding(SPANS[:4], ("host-2", "crashed")).change(Body, cause_service=service)
            self.shows(sample.change(Search, query={"service": service}), *kinds)

    def test_each_filter_is_exact(self) -> None:
        def searched(key: str, value: str) -> Sample:
            return Sample().change(Body, start=100.0, duration_ns=5_000_000).change(Search, query={key: value})

        for key, fitting, other in (
            ("host", "host-2", "host-3"),
            ("attribute", "lab.span=1", "lab.span=2"),
            ("class", "error", "slow"),
            ("verdict", "complete", "partial"),
            ("start", "1970-01-01T00:01:40Z", "1970-01-01T00:01:41Z"),
            ("end", "1970-01-01T00:01:41Z", "1970-01-01T00:01:40Z"),
            ("min_duration", "5ms", "6ms"),
            ("max_duration", "5ms", "4ms"),
        ):
            self.shows(searched(key, fitting))
            self.shows(searched(key, fitting).change(Search, found=[]), "search misses a trace")
            self.shows(searched(key, other), "search finds what does not fit")
            self.shows(searched(key, other).change(Search, found=[]))

    def test_a_range_matches_any_time_at_which_a_trace_was_active(self) -> None:
        active = Sample().change(Body, start=100.0, last=102.0).change(Search, query={"start": "1970-01-01T00:01:41Z"})
        self.shows(active)
        self.shows(active.change(Search, found=[]), "search misses a trace")

    def test_search_gives_the_newest_first(self) -> None:
        def is_in_order(*traces: str) -> bool:
            read = Read("store-0", UNFLAGGED, "", END, END, 200, "newer", 1)
            sample = Sample().add(BODY._replace(key="newer", start=1), read)
            sample.change(Search, found=[(trace, 1) for trace in traces])
            return "search is out of order" not in sample.findings()

        self.assertTrue(is_in_order(UNFLAGGED, FLAGGED))
        self.assertFalse(is_in_order(FLAGGED, UNFLAGGED))

    def test_the_rates_count_each_request_once_or_say_what_they_lack(self) -> None:
        def counting(service: str, requests: int, failed: int, lacks: list[str] | None, until: int = 200) -> Sample:
            points = [Point(begin, 0, 0, []) for begin in range(90, until, 10)]
            points[1] = Point(100, requests, failed, lacks)
            return Sample().add(Rates("store-0", service, END, points))

        self.shows(counting("", 2, 0, []))
        self.shows(counting("svc/1", 1, 0, ["host-1"]))
        self.shows(counting("svc/1", 0, 0, None))
        self.shows(counting("svc/1", 1, 0, ["host-2"]), "rates silently lack requests")
        self.shows(counting("", 1, 0, []), "rates silently lack requests")
        self.shows(counting("", 3, 0, None), "rates count too much")
        self.shows(counting("", 2, 1, []), "rates count too much")
        self.shows(counting("", 2, 0, [], until=150), "rates stop short of the present")

    def test_the_rates_may_lack_a_hosts_requests_only_beside_a_fault(self) -> None:
        def is_excused(lacks: list[str] | None, *faults: Fault) -> bool:
            points = [Point(begin, 0, 0, lacks if begin == 150 else []) for begin in range(90, 200, 10)]
            later = [visit._replace(begin=55, end=55) for visit in VISITS]
            sample = Sample().change(Request, lambda request: request.trace == UNFLAGGED, visits=later)
            points[1] = Point(100, 1, 0, [])
            sample.add(Rates("store-0", "svc/1", END, points), *faults)
            return "rates silently lack requests" not in sample.findings()

        for lacks in (["host-1"], None):
            self.assertFalse(is_excused(lacks))
            self.assertTrue(is_excused(lacks, Fault("host-1", "kill", 158, 159)))
            self.assertTrue(is_excused(lacks, Fault("coordinator-0", "kill", 180, 181)))
            self.assertFalse(is_excused(lacks, Fault("host-1", "kill", 180, 181), Fault("store-0", "kill", 120, 121)))
            self.assertEqual(is_excused(lacks, Fault("host-2", "kill", 158, 159)), lacks is None)


class Plumbing(unittest.TestCase):
    def test_a_history_is_read_as_it_was_written(self) -> None:
        events = Sample().holding(SPANS[:4], ("host-2", "crashed")).events
        with tempfile.TemporaryDirectory() as folder:
            with closing(history.Recorder(Path(folder), "all")) as recorder:
                for event in events:
                    recorder.add(event)
            self.assertEqual(repr(list(history.load(Path(folder)))), repr(events))

    def test_a_seed_decides_the_load(self) -> None:
        first, again, other = (generate(PROFILES["calm"], seed) for seed in (1, 1, 2))
        self.assertEqual(first, again)
        self.assertNotEqual(first.lines, other.lines)
