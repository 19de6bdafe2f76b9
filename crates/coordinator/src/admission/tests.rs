//! The rule against a model of one link, which pulls and packs share. A pack falls due 5.4 s after its trigger.

use std::collections::VecDeque;
use std::sync::Arc;

use backtrail_model::{Attempt, Class, Rank, Seal, Ticket, TraceId};
use backtrail_wire::link::{Share, Shares};

use super::*;
use crate::time::{DELIVERY, Instant, Micros, millis};

/// The traces that the whole link stores in a period, and the part of that cost which is the pull.
const CAPACITY: u64 = 200;
const PULL: f64 = 0.2;
const WAIT: Micros = millis(5_400);
const ROUND_TRIP: Micros = millis(40);

/// Arrays have the slow traces first, and then the errors.
#[derive(Debug, Default)]
struct Seen {
    in_time: [u64; 2],
    late: [u64; 2],
    refused: [u64; 2],
}

#[derive(Default)]
struct Rig {
    capacity: Capacity,
    pulls: Pulls,
    commits: Commits,
    now: Instant,
    /// The share of the link that is missing.
    lost: f64,
    is_store_out: bool,
    crowded_share: f64,
    has_lately_stalled: bool,
    /// Hosts answer this much later.
    queueing: Micros,
    are_rounds_unread: bool,
    /// The shard of every second ticket has no leader.
    is_half_out: bool,
    /// Since their triggers fired.
    offers_waited: Micros,
    arrivals: Arrivals,
    /// Agents hear of them three periods late.
    told: VecDeque<Shares>,
    /// By ticket.
    traces: Vec<(Class, Instant)>,
    queued: [VecDeque<u64>; 2],
    settling: VecDeque<u64>,
    sent: VecDeque<Ticket>,
    begun: u64,
    ended: u64,
    seen: Seen,
}

fn seal(ticket: u64, class: Class) -> Arc<Seal> {
    let (base, chunks, spans, gaps, triggers, headline, skeleton, trigger_count, filing) = Default::default();
    let (stored_by, round, is_correction, as_of_unix_us, watched_until_unix_us) = Default::default();
    let (trace, attempt) = (u128::from(ticket).into(), Attempt { sealer: 1, ticket: Ticket(ticket) });
    #[rustfmt::skip]
    let seal = Seal {
        trace, attempt, base, class, chunks, spans, gaps, triggers, trigger_count, stored_by, headline, as_of_unix_us,
        watched_until_unix_us, round, filing, is_correction, skeleton,
    };
    seal.into()
}

impl Rig {
    /// Offers so many times the capacity in slow traces and in errors.
    fn run(&mut self, seconds: u64, load: [f64; 2]) -> Seen {
        for _ in 0..10 * seconds {
            self.now += PERIOD;
            self.offer(Class::Slow, load[0]);
            self.offer(Class::Error, load[1]);
            let is_full = self.work();
            self.review(is_full);
        }
        std::mem::take(&mut self.seen)
    }

    fn offer(&mut self, class: Class, times: f64) {
        let (shares, rank) = (self.told.get(2).copied().unwrap_or_default(), Rank::from(class));
        for number in 0..(times * CAPACITY as f64) as u128 {
            let trace = TraceId::from((self.now.0 as u128) << 32 | number << 2 | class as u128);
            if !shares.of(rank).has(trace) {
                self.seen.refused[class as usize] += 1;
                continue;
            }
            self.arrivals.count(trace, Some(rank), self.offers_waited, self.capacity.sure_shares());
            self.queued[class as usize].push_back(self.traces.len() as u64);
            self.traces.push((class, self.now));
        }
    }

    /// Returns whether the link was full.
    fn work(&mut self) -> bool {
        let mut left = (1.0 - self.lost) * CAPACITY as f64;
        let lowest = usize::from(self.commits.waiting() > 0 && self.capacity.may_be_flooded());
        while left > 0.0
            && let Some(ticket) = self.queued[lowest..].iter_mut().rev().find_map(VecDeque::pop_front)
        {
            (left, self.begun) = (left - PULL, self.begun + 1);
            self.settling.push_back(ticket);
        }
        while let Some(ticket) = self
            .settling
            .pop_front_if(|&mut it| self.traces[it as usize].1 + WAIT <= self.now && !self.are_rounds_unread)
        {
            let sent = self.commits.push(seal(ticket, self.traces[ticket as usize].0), self.now);
            self.sent.extend(sent.map(|seal| seal.attempt.ticket));
        }
        self.sent.extend(std::iter::from_fn(|| self.commits.pop(self.now)).map(|seal| seal.attempt.ticket));
        self.sent.retain(|ticket| !self.is_half_out || ticket.0 % 2 == 0);
        while left > 0.0
            && let Some(ticket) = self.sent.pop_front_if(|_| !self.is_store_out)
        {
            (left, self.ended) = (left - (1.0 - PULL), self.ended + 1);
            self.commits.note_answer(ticket, self.now + PERIOD);
            let (class, fired_at) = self.traces[ticket.0 as usize];
            let counts = if self.now - fired_at < DELIVERY { &mut self.seen.in_time } else { &mut self.seen.late };
            counts[class as usize] += 1;
        }
        left <= 0.0
    }

    fn review(&mut self, is_full: bool) {
        let round_trip = self.queueing + if is_full { 3 * ROUND_TRIP } else { ROUND_TRIP };
        self.pulls.end_period((Some(round_trip), round_trip), [self.begun, 0], PERIOD);
        self.commits.is_queue_here = self.pulls.is_queue_here();
        self.commits.highest_shed = self.capacity.shares().highest_shed();
        self.commits.end_period(PERIOD, self.now);
        let (traces, queued) = (self.traces.len() as u64 - self.ended, self.queued.iter().flatten().count() as u64);
        let Self { arrivals, crowded_share, has_lately_stalled, .. } = *self;
        let load =
            Load { arrivals, traces, queued, export_wait: WAIT, crowded_share, has_lately_stalled, ..Load::default() };
        self.capacity.end_period(load, (&self.pulls, &self.commits), PERIOD, self.now);
        self.told.push_front(self.capacity.shares());
        let Some(highest) = self.capacity.flooded_rank() else { return };
        let overdue = self.capacity.overdue(self.now);
        let mut refused =
            Vec::from_iter(self.commits.take_overdue(highest, overdue.clone()).iter().map(|it| it.ticket.0));
        for queue in &mut self.queued[..=highest.class() as usize] {
            let is_overdue = |it: &u64| overdue.contains(&self.traces[*it as usize].1);
            refused.extend(queue.iter().copied().filter(is_overdue));
            queue.retain(|it| !is_overdue(it));
        }
        self.ended += refused.len() as u64;
        refused.into_iter().for_each(|ticket| self.seen.refused[self.traces[ticket as usize].0 as usize] += 1);
    }
}

fn in_a_storm() -> Rig {
    let mut rig = Rig::default();
    let seen = rig.run(20, [0.35, 0.35]);
    assert_eq!((seen.late, seen.refused), ([0; 2], [0; 2]));
    rig
}

/// Of the capacity, over so many seconds.
fn share_in_time(seen: &Seen, seconds: u64) -> f64 {
    seen.in_time.iter().sum::<u64>() as f64 / (10 * seconds * CAPACITY) as f64
}

#[test]
fn an_overload_stores_every_error_and_nine_tenths_of_the_capacity_in_time_and_ends_with_its_load() {
    for slow in [0.5, 1.3, 2.3] {
        let mut rig = in_a_storm();
        let (first, rest) = (rig.run(15, [slow, 0.7]), rig.run(60, [slow, 0.7]));
        assert_eq!(
            [first.late[1], first.refused[1], rest.late[1], rest.refused[1]],
            [0; 4],
            "{slow}: {first:?} {rest:?}"
        );
        assert!(share_in_time(&rest, 60) > 0.9, "{slow}: {rest:?}");
        rig.run(10, [0.1, 0.1]);
        let after = rig.run(30, [0.35, 0.35]);
        assert_eq!((after.late, after.refused, rig.capacity.shares()), ([0; 2], [0; 2], Shares::default()));
    }
}

#[test]
fn errors_that_stay_past_the_capacity_are_refused_so_that_the_rest_are_in_time() {
    let mut rig = in_a_storm();
    rig.run(15, [0.2, 2.0]);
    let seen = rig.run(60, [0.2, 2.0]);
    assert!(share_in_time(&seen, 60) > 0.9 && seen.late == [0; 2], "{seen:?}");
    assert_eq!(seen.in_time[0], 0, "no slow trace takes an error's room");
}

#[test]
fn a_storm_that_fits_is_neither_late_nor_refused_as_it_begins() {
    let seen = Rig::default().run(60, [0.45, 0.45]);
    assert_eq!((seen.late, seen.refused), ([0; 2], [0; 2]));
}

#[test]
fn a_burst_of_errors_and_an_outage_of_the_store_refuse_nothing() {
    let troubles: [fn(&mut Rig) -> Seen; 3] = [
        |rig| rig.run(5, [0.0, 3.0]),
        |rig| rig.run(1, [7.0, 0.35]),
        |rig| {
            rig.is_store_out = true;
            rig.run(30, [0.35, 0.35])
        },
    ];
    for (case, trouble) in troubles.into_iter().enumerate() {
        let mut rig = in_a_storm();
        let meanwhile = trouble(&mut rig);
        rig.is_store_out = false;
        let after = rig.run(90, [0.2, 0.2]);
        assert_eq!((meanwhile.refused, after.refused, rig.commits.waiting()), ([0; 2], [0; 2], 0), "{case}");
    }
}

#[test]
fn a_burst_of_errors_is_refused_neither_for_its_height_nor_for_offers_that_come_late() {
    for (seconds, times, late_seconds) in [(5, 14.0, 0), (6, 4.0, 0), (5, 4.0, 3)] {
        let mut rig = in_a_storm();
        let meanwhile = rig.run(seconds, [0.0, times]);
        let mut late = 0;
        for second in 1..=late_seconds {
            rig.offers_waited = millis(1_000 * second);
            late += rig.run(1, [0.0, times]).refused[1];
        }
        rig.offers_waited = Micros::ZERO;
        let after = rig.run(10, [0.0, 0.2]);
        assert_eq!([meanwhile.refused[1], late, after.refused[1]], [0; 3], "{times} times for {seconds} s");
    }
}

#[test]
fn a_coordinator_that_loses_three_quarters_of_its_link_soon_gives_its_traces_to_its_peers() {
    let mut rig = Rig::default();
    rig.run(20, [0.25, 0.25]);
    rig.lost = 0.75;
    rig.run(2, [0.25, 0.25]);
    let Shares { wanted, slow, kept, .. } = rig.capacity.shares();
    assert!(wanted.fraction() < 0.1 && kept.fraction() < 0.4 && slow == Share::ALL, "{:?}", rig.capacity.shares());
}

#[test]
fn a_coordinator_that_has_lost_its_capacity_gives_all_its_traces_away_once_and_stands_by_that() {
    let mut rig = Rig::default();
    rig.run(20, [0.25, 0.25]);
    (rig.lost, rig.queueing) = (0.75, millis(300));
    rig.run(20, [0.25, 0.25]);
    let kept = Vec::from_iter(rig.told.iter().rev().skip(200).map(|shares| shares.kept));
    let moving = kept.iter().position(|&it| it < Share::ALL).unwrap();
    assert!(moving < 20 && kept[moving..moving + 25] == [Share::NONE; 25], "{kept:?}");
    assert!(kept[100..].iter().all(|&it| it == Share::ALL), "{kept:?}");
}

#[test]
fn a_starved_coordinator_gives_its_traces_away_though_no_seal_gets_as_far_as_its_window() {
    let kept = |has_lately_stalled| {
        let mut rig = Rig { has_lately_stalled, ..Rig::default() };
        rig.run(20, [0.25, 0.25]);
        (rig.queueing, rig.are_rounds_unread) = (millis(400), true);
        rig.run(1, [0.25, 0.25]);
        rig.capacity.shares().kept
    };
    assert_eq!([kept(false), kept(true)], [Share::NONE, Share::ALL]);
}

/// The first peer to finish its own would get the others' backlogs, which are late already.
#[test]
fn the_backlog_of_a_burst_stays_where_it_is() {
    let mut rig = in_a_storm();
    rig.run(5, [0.0, 3.0]);
    rig.run(7, [0.1, 0.1]);
    assert!(rig.commits.waiting() > 10 * CAPACITY as usize);
    assert_eq!(rig.capacity.shares().kept, Share::ALL);
}

#[test]
fn amid_stalls_a_backlog_of_a_few_seconds_is_no_flood() {
    let mut rig = Rig { has_lately_stalled: true, ..in_a_storm() };
    rig.run(10, [0.5, 0.5]);
    let (first, rest) = (rig.run(1, [5.0, 0.5]), rig.run(20, [0.53, 0.5]));
    assert_eq!((first.refused, rest.refused), ([0; 2], [0; 2]));
    assert!(rig.run(20, [1.5, 0.5]).refused[0] > 0, "no backlog grows for ever");
}

#[test]
fn a_flood_that_crowded_hosts_hold_down_raises_no_capacity_while_answers_queue() {
    let mut rig = Rig { queueing: millis(70), ..in_a_storm() };
    rig.run(20, [2.0, 0.3]);
    rig.crowded_share = 0.5;
    rig.run(20, [2.0, 0.3]);
    assert!(rig.capacity.per_s().unwrap() < 12.0 * CAPACITY as f64, "{:?}", rig.capacity.per_s());
}

#[test]
fn crowded_hosts_end_no_wait_while_their_coordinator_hears_them_late() {
    let can_skip = |queueing_ms| {
        let mut rig = Rig { crowded_share: 0.5, queueing: millis(queueing_ms), ..in_a_storm() };
        rig.run(10, [0.35, 0.35]);
        rig.capacity.can_skip_waits(5_000, rig.now)
    };
    assert_eq!([can_skip(0), can_skip(200)], [true, false]);
}

fn after_an_outage() -> Rig {
    let mut rig = in_a_storm();
    rig.is_store_out = true;
    rig.run(30, [0.35, 0.35]);
    rig.is_store_out = false;
    rig
}

#[test]
fn a_store_that_comes_back_slowly_costs_no_error_and_none_of_the_outages_traces() {
    let mut rig = after_an_outage();
    rig.lost = 0.8;
    let meanwhile = rig.run(6, [0.35, 0.35]);
    rig.lost = 0.0;
    let after = rig.run(60, [0.35, 0.35]);
    assert_eq!([meanwhile.refused[1], after.refused[1]], [0; 2]);
    assert!(meanwhile.refused[0] + after.refused[0] < 15 * 70 * 10, "{meanwhile:?} {after:?}");
}

#[test]
fn shards_that_have_no_leader_after_an_outage_hold_up_no_others() {
    let mut rig = after_an_outage();
    rig.is_half_out = true;
    rig.run(30, [0.35, 0.35]);
    let seen = rig.run(30, [0.35, 0.35]);
    assert!(seen.in_time[1] + seen.late[1] > 30 * 70 * 10 / 3, "{seen:?}");
}

#[test]
fn errors_are_taken_again_soon_after_the_capacity_is_back() {
    let mut rig = Rig::default();
    rig.run(30, [0.25, 0.25]);
    rig.lost = 0.9;
    rig.run(15, [0.25, 0.25]);
    rig.lost = 0.0;
    rig.run(4, [0.25, 0.25]);
    assert_eq!(rig.run(30, [0.25, 0.25]).refused[1], 0);
}

#[test]
fn a_few_crowded_hosts_shed_nothing_and_many_only_a_little_more_than_commits_make_room_for() {
    let refused = |crowded_share| {
        let mut rig = Rig { crowded_share, ..in_a_storm() };
        rig.run(5, [0.35, 0.35]).refused
    };
    assert_eq!(refused(0.03), [0; 2]);
    let [slow, errors] = refused(0.5);
    assert!((300..1_000).contains(&slow) && errors == 0, "{slow} of 3,500");
}

#[test]
fn the_window_on_commits_never_lets_seconds_of_seals_go_while_others_wait() {
    let mut rig = in_a_storm();
    rig.run(10, [0.0, 2.0]);
    assert!(rig.commits.waiting() > 0);
    // Only a small pack arrives in this period, and quickly.
    let sent = rig.sent.len();
    let ticket = rig.sent.pop_back().unwrap();
    rig.commits.note_answer(ticket, rig.now + PERIOD);
    rig.commits.end_period(PERIOD, rig.now + PERIOD);
    let released = std::iter::from_fn(|| rig.commits.pop(rig.now + PERIOD)).count();
    assert!(released < sent / 5, "{released} beside {sent}");
}

#[test]
fn a_coordinator_is_at_ease_only_with_few_traces_and_no_recent_shortage() {
    let mut rig = Rig::default();
    let mut is_at_ease_after = |seconds, load, lost| {
        rig.lost = lost;
        rig.run(seconds, [load; 2]);
        rig.capacity.shares().is_at_ease
    };
    assert!(is_at_ease_after(10, 0.05, 0.0));
    assert!(!is_at_ease_after(10, 0.35, 0.0), "a storm fits, but not twice");
    assert!(is_at_ease_after(20, 0.05, 0.0));
    assert!(!is_at_ease_after(5, 0.05, 0.95), "its few traces are too many for it");
    assert!(is_at_ease_after(30, 0.05, 0.0));
}
