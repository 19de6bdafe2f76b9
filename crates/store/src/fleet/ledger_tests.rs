//! The ledger against commits that come before, after or without their origin's report.

use backtrail_model::{Class, OpenTriggers, PendingTrigger, RefusalReason, RefusedTriggers, StoredBy, TriggerId};
use backtrail_wire::store::ManualOutcome;

use super::*;

const OVERLOAD: RefusalReason = RefusalReason::Overload;

/// A fleet with one host, whose trigger number `n` is for trace `n`, and one shard.
#[derive(Default)]
struct Rig {
    fleet: Fleet,
    unix_ms: u64,
    shard: MemoryShard,
    stored: BTreeSet<TraceId>,
    /// What the host was last told.
    named_below: u64,
}

fn trace(number: u64) -> TraceId {
    u128::from(number + 1).into()
}

impl Rig {
    fn new() -> Self {
        let mut rig = Self::default();
        rig.register(1);
        rig
    }

    fn sync(&mut self, sync: Sync) {
        self.unix_ms += 1000;
        self.fleet.sync(&sync, self.unix_ms);
        self.fleet.sync(&sync, self.unix_ms);
    }

    fn register(&mut self, epoch: u64) {
        let info = HostInfo { name: "host".into(), epoch: Epoch(epoch), ..HostInfo::default() };
        self.sync(Sync { registered: vec![info], ..Sync::default() });
    }

    /// A status of the first pool. The triggers that are not listed, it counts as stored.
    fn report(&mut self, fired: u64, pending: &[u64], refused: &[u64]) {
        let class = Class::Slow;
        let mut status = HostStatus { sequence: self.unix_ms, ..HostStatus::default() };
        let counts = &mut status.ledger[class as usize];
        (counts.fired, counts.stored) = (fired, fired - (pending.len() + refused.len()) as u64);
        counts.refused[OVERLOAD as usize] = refused.len() as u64;
        let refusal = |&number: &u64| RefusedTriggers { trace: trace(number), class, reason: OVERLOAD, count: 1 };
        let trigger = |&sequence: &u64| PendingTrigger { trace: trace(sequence), sequence, class, count: 1 };
        let open = OpenTriggers {
            next_sequence: fired,
            pending: pending.iter().filter(|&&it| it >= self.named_below).map(trigger).collect(),
            still_pending: OpenTriggers::abridge(pending.iter().copied().filter(|&it| it < self.named_below).collect()),
            refused: refused.iter().map(refusal).collect(),
            refusals_made: refused.len() as u64,
        };
        let report = HostReport { host: HostId::of("host"), epoch: Epoch(1), status, open, unix_ms: self.unix_ms };
        self.sync(Sync { statuses: vec![report.clone()], ..Sync::default() });
        self.named_below = self.fleet.books.named(&report).map_or(self.named_below, |(.., below)| below);
    }

    /// The trace is stored by the trigger of that number on the host, in the slow class, or on another, as an error.
    fn commit(&mut self, number: u64, host: &str) {
        let id = TriggerId { host: HostId::of(host), epoch: Epoch(1), sequence: number };
        let class = if host == "host" { Class::Slow } else { Class::Error };
        self.shard.commits.push((trace(number), StoredBy { id, class }));
        self.stored.insert(trace(number));
    }

    fn ask(&mut self) -> Option<Tally> {
        let questions = self.fleet.questions(1);
        let answer = self.shard.answer(&questions.by_shard[0], |trace| self.stored.contains(&trace));
        questions.draw_up(vec![Some(answer)])
    }

    /// The slow class's fired, merged, stored, refused and pending, after a tally that is applied twice.
    fn counts(&mut self) -> [u64; 5] {
        if let Some(tally) = self.ask() {
            self.fleet.tally(tally.clone());
            self.fleet.tally(tally);
        }
        self.fleet.books = postcard::from_bytes(&crate::encode(&self.fleet.books)).unwrap();
        let host = &self.fleet.view(0).hosts[0];
        let sum = add(host.lost, host.status.ledger)[Class::Slow as usize];
        [sum.fired, sum.merged, sum.stored, sum.refused_total(), sum.pending()]
    }
}

#[test]
fn a_trigger_is_pending_until_its_commit_is_counted_whichever_is_heard_of_first() {
    let mut rig = Rig::new();
    rig.report(2, &[1], &[]);
    assert_eq!(rig.counts(), [2, 0, 0, 0, 2]);
    (0..3).for_each(|number| rig.commit(number, "host"));
    assert_eq!(rig.counts(), [3, 0, 3, 0, 0]);
    rig.report(4, &[2, 3], &[]);
    assert_eq!(rig.counts(), [4, 0, 3, 0, 1]);
}

#[test]
fn a_lost_pool_refuses_only_the_triggers_whose_traces_are_never_stored() {
    let mut rig = Rig::new();
    rig.report(5, &[0, 1, 2, 3, 4], &[]);
    // Trigger 6 fired after the last report, and must not hide the loss of trigger 4.
    [(0, "host"), (1, "other"), (6, "host")].into_iter().for_each(|(number, host)| rig.commit(number, host));
    assert_eq!(rig.counts(), [6, 0, 2, 0, 4]);
    rig.register(2);
    assert_eq!(rig.counts(), [6, 1, 2, 3, 0]);
    [(2, "host"), (3, "other")].into_iter().for_each(|(number, host)| rig.commit(number, host));
    assert_eq!(rig.counts(), [6, 2, 3, 1, 0]);
    let view = rig.fleet.view(0);
    assert_eq!(view.hosts[0].unknown, [backtrail_api::Stretch { from_unix_ms: Some(1000), to_unix_ms: 3000 }]);
    assert_eq!(view.forgotten[Class::Error as usize].stored, 2, "the other host never registered");
    (3..20).for_each(|epoch| rig.register(epoch));
    assert_eq!(rig.counts(), [6, 2, 3, 1, 0]);
}

#[test]
fn a_refusal_is_overturned_once_by_a_commit_before_or_after_it() {
    let mut rig = Rig::new();
    [(0, "host"), (1, "other")].into_iter().for_each(|(number, host)| rig.commit(number, host));
    rig.counts();
    for _ in 0..2 {
        rig.report(5, &[], &[0, 1, 2, 3, 4]);
        assert_eq!(rig.counts(), [5, 1, 1, 3, 0]);
    }
    [(2, "host"), (3, "other")].into_iter().for_each(|(number, host)| rig.commit(number, host));
    assert_eq!(rig.counts(), [5, 2, 2, 1, 0]);
}

#[test]
fn an_origin_that_expires_and_comes_back_is_counted_once() {
    let mut rig = Rig::new();
    rig.report(3, &[0, 1, 2], &[]);
    [(0, "host"), (1, "other")].into_iter().for_each(|(number, host)| rig.commit(number, host));
    (0..EXPIRE_MS / 1000).for_each(|_| rig.sync(Sync::default()));
    assert_eq!((rig.counts(), rig.fleet.view(0).hosts[0].unknown.len()), ([3, 1, 1, 1, 0], 1));
    rig.report(3, &[1, 2], &[]);
    assert_eq!((rig.counts(), rig.fleet.view(0).hosts[0].unknown.len()), ([3, 1, 1, 0, 1], 0));
}

#[test]
fn a_shard_that_does_not_answer_is_asked_about_the_same_refusals_again() {
    let mut rig = Rig::new();
    rig.commit(0, "other");
    rig.counts();
    rig.report(1, &[], &[0]);
    assert!(rig.fleet.questions(1).draw_up(vec![None]).is_none());
    assert_eq!(rig.counts(), [1, 1, 0, 0, 0]);
}

#[test]
fn a_refusal_that_is_filed_by_a_tally_that_never_commits_is_overturned_once() {
    let mut rig = Rig::new();
    rig.report(3, &[], &[0, 1, 2]);
    rig.ask();
    rig.commit(0, "other");
    rig.ask();
    assert_eq!(rig.counts(), [3, 1, 0, 2, 0]);
    rig.commit(1, "other");
    assert_eq!(rig.counts(), [3, 2, 0, 1, 0]);
}

#[test]
fn a_refusal_is_overturned_however_many_have_come_since() {
    let (mut rig, refused) = (Rig::new(), Vec::from_iter(0..150_000));
    rig.report(150_000, &[], &refused);
    while let Some(tally) = rig.ask() {
        rig.fleet.tally(tally);
    }
    assert!(crate::encode(&rig.fleet.books).len() < 1000, "the fleet still holds what the shard has taken");
    assert_eq!(rig.counts(), [150_000, 0, 0, 150_000, 0]);
    [0, 149_999].into_iter().for_each(|number| rig.commit(number, "other"));
    assert_eq!(rig.counts(), [150_000, 2, 0, 149_998, 0]);
}

/// As after a restore: the host was told that its trigger's trace is stored, and no shard has the commit any more.
#[test]
fn a_claim_stands_only_for_a_commit_that_no_shard_has() {
    let mut rig = Rig::new();
    rig.report(2, &[], &[]);
    rig.commit(0, "host");
    let claims = rig.fleet.claims();
    assert_eq!(rig.counts(), [2, 0, 1, 0, 1]);
    for _ in 0..2 {
        rig.fleet.grant(claims.clone());
        assert_eq!(rig.counts(), [2, 0, 2, 0, 0]);
    }
    rig.commit(2, "host");
    rig.report(3, &[], &[]);
    assert_eq!((rig.counts(), rig.fleet.claims().is_empty()), ([3, 0, 3, 0, 0], true));
}

#[test]
fn a_silent_host_is_a_blind_spot_until_it_is_heard_and_a_lost_pool_for_one_retention() {
    let mut rig = Rig::new();
    let count = |rig: &Rig| rig.fleet.blind_spots(rig.unix_ms, 10_000).stretch_count;
    rig.report(2, &[], &[1]);
    assert_eq!(rig.fleet.blind_spots(rig.unix_ms, 10_000), <_>::default());
    (0..20).for_each(|_| rig.sync(Sync::default()));
    assert_eq!(count(&rig), 1);
    rig.report(2, &[], &[1]);
    assert_eq!(count(&rig), 0);
    rig.register(2);
    assert_eq!(count(&rig), 1);
    (0..11).for_each(|_| rig.sync(Sync::default()));
    assert_eq!(count(&rig), 0);
}

#[test]
fn a_silent_host_is_a_blind_spot_up_to_its_removal() {
    let mut rig = Rig::new();
    rig.report(2, &[], &[1]);
    (0..400).for_each(|_| rig.sync(Sync::default()));
    let (before, ledger) = (rig.fleet.blind_spots(rig.unix_ms, 10_000), rig.fleet.view(0).hosts[0].status.ledger);
    rig.fleet.remove_host(HostId::of(&before.stretches[0].0), rig.unix_ms);
    assert_eq!(rig.fleet.blind_spots(rig.unix_ms, 10_000), before);
    assert_eq!(rig.fleet.view(0).hosts[0].status.ledger, ledger);
    assert_eq!(rig.fleet.blind_spots(rig.unix_ms + 10_001, 10_000), <_>::default());
}

#[test]
fn refusals_that_a_snapshot_leaves_out_are_a_blind_spot_and_no_tally_passes_them_unnoticed() {
    let mut rig = Rig::new();
    rig.report(70_000, &[], &Vec::from_iter(0..70_000));
    let state = |rig: &mut Rig| {
        let is_blind = rig.fleet.blind_spots(rig.unix_ms, 10_000).unnamed_refusals_until_unix_ms.is_some();
        (is_blind, rig.ask().unwrap().skips_refusals_of(&rig.fleet))
    };
    assert_eq!(state(&mut rig), (false, false));
    rig.fleet.books = postcard::from_bytes(&crate::encode(&rig.fleet.books)).unwrap();
    assert_eq!(state(&mut rig), (true, true));
}

#[test]
fn one_tally_hands_a_full_tier_the_refusals_of_a_round_that_a_slow_shard_held_up() {
    let (mut rig, refused) = (Rig::new(), Vec::from_iter(0..340_000));
    rig.report(refused.len() as u64, &[], &refused);
    let handed = rig.fleet.questions(12).by_shard.iter().map(|question| question.refused.len()).sum::<usize>();
    assert_eq!(handed, refused.len());
}

#[test]
fn a_store_that_has_gone_back_has_the_pending_triggers_named_again() {
    let are_pending = |rig: &Rig| {
        [0, 1, 2].map(|it| Fleet::absences(|| &rig.fleet, &[trace(it)]) == [backtrail_api::Absence::Pending])
    };
    let mut rig = Rig::new();
    rig.report(1, &[0], &[]);
    let backup = rig.fleet.clone();
    rig.report(3, &[2, 0, 1], &[]);
    rig.report(3, &[2, 0], &[]);
    assert_eq!((are_pending(&rig), rig.named_below), ([true, false, true], 3));
    rig.fleet = backup;
    rig.report(3, &[2, 0], &[]);
    assert_eq!((are_pending(&rig), rig.named_below), ([true, false, false], 2));
    rig.report(3, &[2, 0], &[]);
    assert_eq!((are_pending(&rig), rig.named_below), ([true, false, true], 3));
}

#[test]
fn a_trigger_that_is_refused_during_a_lookup_is_not_missed() {
    let mut rig = Rig::new();
    rig.report(1, &[0], &[]);
    let pending = rig.fleet.clone();
    rig.report(1, &[], &[0]);
    for turns_before in 0..3 {
        let turn = std::cell::Cell::new(0);
        let locked = || if turn.replace(turn.get() + 1) < turns_before { &pending } else { &rig.fleet };
        assert_ne!(Fleet::absences(locked, &[trace(0)]), [backtrail_api::Absence::Unknown]);
    }
}

/// A status that was made at 2 s, and has two pending triggers that it does not name.
fn late_status(keeps_removals: bool) -> Sync {
    let mut status = HostStatus { sequence: 2_000, ..HostStatus::default() };
    status.ledger[Class::Slow as usize].fired = 2;
    let report = HostReport { host: HostId::of("host"), epoch: Epoch(1), status, open: <_>::default(), unix_ms: 2_000 };
    Sync { statuses: vec![report], keeps_removals, ..Sync::default() }
}

#[test]
fn a_status_that_comes_after_its_hosts_removal_does_not_make_that_a_goodbye() {
    for keeps_removals in [false, true] {
        let (mut rig, mut late) = (Rig::new(), late_status(keeps_removals));
        rig.report(1, &[0], &[]);
        (0..20).for_each(|_| rig.sync(Sync::default()));
        rig.fleet.remove_host(HostId::of("host"), rig.unix_ms);
        rig.fleet.screen_statuses(&mut late);
        rig.sync(late);
        (0..=EXPIRE_MS / 1000).for_each(|_| rig.sync(Sync::default()));
        let from_unix_ms = Some(if keeps_removals { 2_000 } else { 1_000 });
        assert_eq!(rig.fleet.view(0).hosts[0].unknown, [backtrail_api::Stretch { from_unix_ms, to_unix_ms: 22_000 }]);
        assert!(!rig.fleet.roster()[0].has_said_goodbye);
    }
}

#[test]
fn a_silence_begins_when_the_last_status_was_made_and_not_when_it_came() {
    let mut rig = Rig::new();
    (0..10).for_each(|_| rig.sync(Sync::default()));
    rig.sync(late_status(true));
    (0..20).for_each(|_| rig.sync(Sync::default()));
    assert_eq!(rig.fleet.blind_spots(rig.unix_ms, 10_000).stretches[0].1.from_unix_ms, Some(2_000));
}

#[test]
fn pending_triggers_that_a_lost_pool_never_named_are_a_blind_spot() {
    let mut rig = Rig::new();
    let until = |rig: &Rig| rig.fleet.blind_spots(rig.unix_ms, 10_000).unnamed_refusals_until_unix_ms;
    rig.sync(late_status(true));
    assert_eq!(until(&rig), None);
    rig.register(2);
    assert_eq!(until(&rig), Some(3_000));
}

#[test]
fn a_refused_manual_trigger_is_handed_out_again_once_its_trace_is_stored_and_counts_once() {
    for is_stored_first in [false, true] {
        let mut rig = Rig::new();
        rig.fleet.trigger(trace(0), &[], 7, 123);
        let (_, trigger) = rig.fleet.pending[&7];
        let end = |outcome| Sync { manual_outcomes: vec![(trigger.id, outcome)], ..Sync::default() };
        for is_commit in [is_stored_first, !is_stored_first] {
            match is_commit {
                true => rig.commit(0, "other"),
                false => rig.sync(end(ManualOutcome::Refused(RefusalReason::NotFound))),
            }
            let tally = rig.ask().unwrap();
            rig.fleet.tally(tally);
        }
        let handed_out = Dispatcher::default().answer(&rig.fleet, &Sync::default(), 0).manual;
        assert_eq!(Vec::from_iter(handed_out.iter().map(|manual| manual.trigger)), [trigger]);
        rig.sync(end(ManualOutcome::Merged));
        let counts = rig.fleet.view(0).api[Class::Manual as usize];
        assert_eq!((counts, rig.fleet.pending.len()), (Counts { fired: 1, merged: 1, ..Counts::default() }, 0));
    }
}

#[test]
fn the_time_in_which_a_host_dropped_records_is_a_blind_spot() {
    let mut rig = Rig::new();
    for second in 2..=62 {
        let mut sync = late_status(true);
        let HostReport { status, unix_ms, .. } = &mut sync.statuses[0];
        (status.sequence, status.dropped_records, *unix_ms) = (second, second / 10, second * 1000 - 100);
        status.ledger = <_>::default();
        rig.sync(sync);
    }
    let stretches = rig.fleet.blind_spots(rig.unix_ms, 100_000).stretches;
    let times = Vec::from_iter(stretches.iter().map(|(_, it)| (it.from_unix_ms.unwrap(), it.to_unix_ms)));
    assert_eq!(times, [(58_900, 60_000), (48_900, 50_000), (38_900, 40_000), (8_900, 30_000)]);
}

#[test]
fn a_claim_that_no_commit_bears_out_counts_once_as_a_lost_trace() {
    let mut rig = Rig::new();
    rig.report(3, &[], &[]);
    rig.commit(0, "host");
    let claims = rig.fleet.claims();
    rig.counts();
    (0..2).for_each(|_| rig.fleet.grant(claims.clone()));
    assert_eq!(rig.fleet.view(0).lost_traces[Class::Slow as usize], 2);
}

fn blind_hosts(rig: &mut Rig) -> Vec<Text> {
    (0..3).for_each(|_| rig.report(0, &[], &[]));
    let stretches = rig.fleet.blind_spots(rig.unix_ms, 100_000).stretches;
    assert_eq!(stretches, rig.fleet.view(rig.unix_ms).unregistered_pools);
    stretches.into_iter().map(|(host, _)| host).collect()
}

#[test]
fn a_pool_that_was_lost_before_it_could_register_leaves_a_stretch() {
    let mut rig = Rig::new();
    rig.commit(0, "other");
    let tally = rig.ask().unwrap();
    rig.fleet.tally(tally);
    assert!(matches!(&blind_hosts(&mut rig)[..], [host] if host.starts_with("unregistered~")));
    let info = HostInfo { name: "other".into(), epoch: Epoch(1), ..HostInfo::default() };
    rig.sync(Sync { registered: vec![info], ..Sync::default() });
    assert!(blind_hosts(&mut rig).is_empty(), "it was only late");
    let unregistered_pools = [1, 7].map(|epoch| (HostId::of("other"), Epoch(epoch))).into();
    rig.sync(Sync { unregistered_pools, ..Sync::default() });
    assert_eq!(blind_hosts(&mut rig), ["other"]);
}

#[test]
fn a_backlog_that_a_status_cannot_name_is_a_blind_spot_until_it_has_drained() {
    let mut rig = Rig::new();
    let stretches = |rig: &Rig| rig.fleet.blind_spots(rig.unix_ms, 10_000).stretches;
    rig.sync(late_status(true));
    assert_eq!(stretches(&rig), [("host".into(), backtrail_api::Stretch { from_unix_ms: None, to_unix_ms: 2_000 })]);
    rig.sync(Sync::default());
    rig.report(2, &[1], &[]);
    assert_eq!(stretches(&rig), []);
}
