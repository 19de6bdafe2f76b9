//! The fleet changes while a part takes its turn on another thread.

use backtrail_coordinator::{Done, Settings};
use backtrail_model::{Cause, Class, Epoch, HostId, Trigger, TriggerId};
use backtrail_wire::link::{Offer, OfferReason, ToCoordinator};

use crate::rig::{Rig, TICK_MS, Via};

/// A failed request on hosts 0 and 1, with a mirrored call on host 2 that only a roll call finds.
struct Lender {
    rig: Rig,
    /// The last turn of the request's part, which has yet to be given back.
    turn: Option<Done>,
    part: Option<usize>,
}

impl Lender {
    fn after_turns(turns: usize) -> Self {
        let mut rig = Rig::new(8);
        let (entry, trail) = rig.pair(Via::Proxy);
        let copy = rig.begin(2, entry, &trail);
        rig.end(&[copy], 0);
        let mut lender = Self::fire(rig, Settings::default());
        lender.run(turns);
        lender
    }

    fn fire(mut rig: Rig, settings: Settings) -> Self {
        rig.replace_coordinator_with(Settings { lends_parts: true, ..settings });
        rig.fire(0, Class::Error);
        Self { rig, turn: None, part: None }
    }

    /// Plays a case twice, to stop in the turn that sends its first seal.
    fn while_sealing(case: impl Fn() -> Self) -> Self {
        let (mut ahead, mut lender) = (case(), case());
        ahead.run(1);
        while ahead.rig.revisions.is_empty() {
            assert!(ahead.rig.now_ms < 20_000, "the trace is never sealed");
            ahead.run(1);
            lender.run(1);
        }
        assert!(lender.turn.is_some());
        lender
    }

    fn tick(&mut self) {
        self.rig.pass(TICK_MS);
        for job in self.rig.turns.drain(..).collect::<Vec<_>>() {
            match *self.part.get_or_insert(job.part()) == job.part() {
                true => self.turn = Some(job.run()),
                false => self.rig.core.handle_done(job.run()),
            }
        }
    }

    fn run(&mut self, turns: usize) {
        for _ in 0..turns {
            self.turn.take().into_iter().for_each(|done| self.rig.core.handle_done(done));
            self.tick();
        }
    }

    /// Host 7 offers traces that are overdue for their pins, so the other parts call the roll at once.
    fn cause_a_round(&mut self) {
        for sequence in 1..=16 {
            let id = TriggerId { host: HostId::of("host-7"), epoch: Epoch(1), sequence };
            let trigger = Trigger::new(id, Class::Error, 0, 1);
            let reason = OfferReason::Fired { repeats: 0, trigger, cause: Cause::default() };
            let offer = Offer {
                trace: u128::from(sequence).into(),
                reason,
                waited_ms: 900,
                is_pinned: false,
                made_at_ms: 0,
                crumbs: Default::default(),
            };
            self.rig.send(7, ToCoordinator::Offer(Box::new(offer)));
        }
    }
}

/// The verdicts, where `meanwhile` happens during a long turn that follows so many others.
fn verdicts_after(turns: usize, meanwhile: impl Fn(&mut Lender)) -> Vec<String> {
    let mut lender = Lender::after_turns(turns);
    meanwhile(&mut lender);
    (0..20).for_each(|_| lender.tick());
    lender.run(if lender.rig.sits_out_waits { 1200 } else { 200 });
    lender.rig.verdicts()
}

#[test]
fn a_round_that_begins_during_a_turn_does_not_count_for_that_turns_traces() {
    for turns in 1..15 {
        assert_eq!(verdicts_after(turns, Lender::cause_a_round), ["3 spans"], "after {turns} turns");
    }
}

/// The mirror's hit is slow to come, and another trigger has the trace looked at before then.
#[test]
fn a_trace_that_missed_a_round_is_not_sealed_on_its_answers() {
    for turns in 1..15 {
        let mut lender = Lender::after_turns(turns);
        lender.cause_a_round();
        (0..20).for_each(|_| lender.tick());
        lender.rig.hosts[2].delay_ms = 200;
        lender.rig.fire(0, Class::Error);
        lender.run(1500);
        assert_eq!(lender.rig.verdicts()[0], "3 spans", "after {turns} turns");
    }
}

#[test]
fn an_ask_for_a_link_that_ends_during_the_turn_is_not_sent_on_the_next() {
    for turns in 1..15 {
        let verdicts = verdicts_after(turns, |lender| lender.rig.describe(1, |_| {}));
        assert_eq!(verdicts, ["3 spans"], "after {turns} turns");
    }
    // The second turn reads the entry's piece, and asks its callee.
    for (is_relinked, asked_as) in [(false, Some(Class::Error)), (true, None)] {
        let Lender { mut rig, turn, .. } = Lender::after_turns(2);
        if is_relinked {
            rig.describe(1, |_| {});
        }
        rig.core.handle_done(turn.unwrap());
        rig.pass(500);
        assert_eq!(rig.hosts[1].asked_as, asked_as);
    }
}

#[test]
fn a_piece_counts_though_its_link_closed_while_its_part_was_lent() {
    let mut lender = Lender::after_turns(0);
    lender.rig.hosts[1].delay_ms = 100;
    lender.run(10);
    assert_eq!(lender.rig.hosts[1].asked_as, None);
    (0..30).for_each(|_| lender.tick());
    lender.rig.kill(1);
    lender.run(2000);
    assert!(lender.rig.verdicts()[0].starts_with("3 spans"), "{:?}", lender.rig.verdicts());
}

#[test]
fn a_silent_host_that_answers_while_the_seal_is_made_loses_its_gap() {
    let mut lender = Lender::while_sealing(|| {
        let mut lender = Lender::after_turns(0);
        lender.rig.hosts[5].stalled_until_ms = u64::MAX;
        lender
    });
    lender.rig.hosts[5].stalled_until_ms = 0;
    (0..100).for_each(|_| lender.tick());
    lender.run(4000);
    assert_eq!(lender.rig.verdicts(), ["3 spans, host-5 unverified", "3 spans"]);
    assert_eq!(lender.rig.prior_reads, 0);
}

#[test]
fn a_loss_while_the_seal_is_made_casts_its_doubt() {
    let losses: [fn(&mut Rig); 2] = [|rig| rig.lose_pool(1), |rig| rig.hosts[1].lost_ms = Some(rig.now_ms)];
    for (number, lose) in losses.into_iter().enumerate() {
        for all_calls_direct in [false, true] {
            let mut lender = Lender::while_sealing(|| {
                let mut rig = Rig::new(8);
                rig.pair(Via::Direct);
                Lender::fire(rig, Settings { all_calls_direct, ..Settings::default() })
            });
            (0..10).for_each(|_| lender.tick());
            lose(&mut lender.rig);
            lender.cause_a_round();
            (0..400).for_each(|_| lender.tick());
            lender.run(4000);
            let verdicts = lender.rig.verdicts();
            assert_eq!(verdicts, ["2 spans", "2 spans, host-1 unverified"], "loss {number}, {all_calls_direct}");
        }
    }
}

#[test]
fn a_silent_host_that_claims_a_trace_while_its_seal_is_made_keeps_its_gap() {
    let mut lender = Lender::while_sealing(|| {
        let mut rig = Rig::without_wait(8);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(5, entry, &trail);
        let mut lender = Lender::fire(rig, Settings::default());
        lender.rig.hosts[5].stalled_until_ms = u64::MAX;
        lender
    });
    lender.rig.hosts[5].stalled_until_ms = 0;
    (0..100).for_each(|_| lender.tick());
    lender.run(4000);
    assert_eq!(lender.rig.verdicts(), ["2 spans, host-5 unverified", "3 spans"]);
}

/// The host is sent the closing round without its fingerprints, since the tally has expired and no cohort waits yet.
#[test]
fn a_host_that_returns_at_the_end_of_a_very_long_turn_is_not_cleared_of_its_visit() {
    let mut lender = Lender::while_sealing(|| {
        let mut rig = Rig::on_defaults(8);
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.visit(5, entry, &trail);
        let mut lender = Lender::fire(rig, Settings::default());
        lender.rig.kill(5);
        lender
    });
    (0..2200).for_each(|_| lender.tick());
    lender.rig.hosts[5].delay_ms = 100;
    lender.rig.start(5);
    (0..10).for_each(|_| lender.tick());
    lender.run(2000);
    assert!(!lender.rig.verdicts().contains(&"2 spans".into()), "{:?}", lender.rig.verdicts());
}
