//! The one rule: a coordinator takes as many traces as it finishes.
//!
//! Its *capacity* is the rate at which it gets work done while work waits. Pulling a trace counts for a part of that work, and
//! committing it for the rest. The true parts depend on what is short, but they cease to matter once both rates are the same.
//! Every trace that it has is charged whole, so the packs that fall due in five seconds count now.

use std::ops::Range;

use backtrail_model::{Rank, TraceId};
use backtrail_wire::link::{Share, Shares};

use super::excess::{ERRORS_LASTING, Errors, Excess};
use super::mean::{Rate, Spell, follow, seconds};
use super::{Commits, HOLD_AFTER, Pulls};
use crate::time::{Instant, LONG_AGO, Micros, millis};

/// It is 0.2 on a small fleet's link, and 0.45 on the CPU. Too much would let a burst of pulls pass for capacity.
const PULLS_PART: f64 = 0.25;
/// Packs are committed in lumps, so the capacity follows the work done over this long, once that much is known.
const MEASURED_OVER: Micros = millis(3_000);
/// By then every agent has heard of a share.
const HEARD_IN_PERIODS: usize = 5;
/// Any less is a standstill, which shows nothing of the rate after it.
const LEAST_PER_S: f64 = 20.0;
/// An overloaded coordinator's queues can run empty for a moment, which must not draw its peers' traces to it.
const NO_ROOM_FOR: Micros = millis(3_000);
/// The capacity is taken to grow by this share in each second in which no work waits. An excess shows only an export delay
/// later, so it grows slowly for the first [`PROBED_FOR`].
const GROWTH: (f64, f64) = (0.04, 0.12);
/// While traces are refused, it returns this quickly to a rate that it has lately shown.
const RECOVERY: f64 = 0.5;
const PROBED_FOR: Micros = millis(10_000);
/// Beyond its wait for a first export, a trace should take this long. Further ones go to a peer that has room.
const WANTED_DELAY: Micros = millis(1_500);
/// A coordinator that is short wants this share of its capacity. At all of it, errors would keep slow seals waiting for good.
/// The second figure is for one that has lost capacity. Its frames cost as much as before, and take half of what it has left.
const WANTED_LOAD: (f64, f64) = (0.85, 2.0 / 3.0);
/// A measure begins from the recent rate, as if that had been measured for this long. So one lump of commits decides nothing.
const BEGUN_WITH: Micros = millis(300);
/// A coordinator gives traces to its peers once they would take this long beyond that wait, and work has waited for so long.
const MOVED_AT: (Micros, Micros) = (millis(3_000), millis(500));
/// It must also have fallen to this share of a rate that it took with ease. Peers would be no quicker with the backlog
/// of a stall or a failover.
const SLOWED_TO: f64 = 0.7;
/// It then keeps none for this long, since dropping them takes all its time. Hosts pick a trace's keeper by that share, so it
/// must stand until the peers have pulled them.
const MOVING_FOR: Micros = millis(3_000);
const FEW_TRACES: u64 = 100;
/// A coordinator is [at ease](Shares::is_at_ease) only with fewer traces. To collect so many again takes under a second of a core.
const MOST_AT_EASE: u64 = 4_000;
/// An excess is worked off in about this time.
const SETTLES_IN: Micros = millis(2_000);
/// A *flood* begins once traces would take this long beyond that wait, and so many have waited for longer than a stall lasts.
/// The second figure is for a process that [has lately stalled](Load::has_lately_stalled).
const FLOOD_DELAY: (Micros, Micros) = (millis(4_000), millis(12_000));
const FLOOD_BACKLOG: (u64, Micros) = (2_000, millis(2_500));
/// The arrivals in a flood, as shares of the capacity. To stop them would leave the store idle an export delay later.
const IN_A_FLOOD: (f64, f64) = (0.9, 1.1);
/// In a flood, a trace that has yet to begin counts so many times, which keeps that queue too short to need holds.
const QUEUED_COUNTS: f64 = 4.0;
/// A flood ends once nothing has been shed for this long, by when the last seals have reached the store too.
const CALM_FOR: Micros = millis(7_000);
/// A trace crosses a dozen hosts, so most traces cross those that have this share of the messages. Fewer hosts refuse only their
/// own traces, since a share of the IDs would mostly refuse others'.
const MOSTLY_CROWDED: f64 = 1.0 / 12.0;
/// The traces of this share show how many there are in all.
const LEAST_SHARE: f64 = 1.0 / 64.0;
/// A trace of a class that is being shed is refused once it has waited this long in a queue.
const LONGEST_WAIT_IN_A_FLOOD: Micros = millis(1_500);

/// What a coordinator is short of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Bottleneck {
    #[default]
    None,
    /// Traces wait to be pulled.
    Pulls,
    /// Seals wait to be committed.
    Commits,
}

/// Counts of the traces that have come in good time, or in a flood. A failover's are no sign of a lasting load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrivals {
    /// New traces within each of the [`Shares`].
    wanted: u64,
    slow: u64,
    errors: u64,
    /// The sum of those errors' times from trigger to arrival.
    errors_waited_ms: u64,
    /// Manual triggers and work on stored traces, which are never shed.
    other: u64,
}

impl Arrivals {
    /// Work on a stored trace has no `rank`.
    pub(crate) fn count(&mut self, trace: TraceId, rank: Option<Rank>, waited: Micros, shares: Shares) {
        match rank {
            Some(Rank::Related | Rank::Slow) => self.slow += u64::from(shares.slow.has(trace)),
            Some(Rank::Error) => {
                let is_taken = u64::from(shares.errors.has(trace));
                self.errors += is_taken;
                self.errors_waited_ms += is_taken * (waited / millis(1)).max(0) as u64;
            }
            Some(Rank::Manual) | None => return self.other += 1,
        }
        self.wanted += u64::from(shares.wanted.has(trace));
    }
}

impl std::iter::Sum for Arrivals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| Self {
            wanted: a.wanted + b.wanted,
            slow: a.slow + b.slow,
            errors: a.errors + b.errors,
            errors_waited_ms: a.errors_waited_ms + b.errors_waited_ms,
            other: a.other + b.other,
        })
    }
}

/// The traces a second that would come if their share were whole.
#[derive(Clone, Copy, Debug, Default)]
struct Demand {
    within_share: Rate,
    mean_shed: f64,
}

impl Demand {
    fn note(&mut self, count: u64, share: Share, elapsed: Micros) -> f64 {
        self.within_share.note(count, elapsed);
        follow(&mut self.mean_shed, 1.0 - share.fraction(), elapsed, Rate::OVER);
        self.within_share.per_s / (1.0 - self.mean_shed).max(LEAST_SHARE)
    }
}

/// What a coordinator has at the end of a period.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub arrivals: Arrivals,
    /// All its traces, and those that have yet to begin.
    pub traces: u64,
    pub queued: u64,
    /// While any of these wait, the heir has no room, so that their other hosts put off their own offers.
    pub inherited: u64,
    /// The usual wait for a first export.
    pub export_wait: Micros,
    /// The share of its messages that go to hosts which will soon be short of pins.
    pub crowded_share: f64,
    /// Its last pause was a [stall](super::RunningClock), and it can seal nothing until the store has answered.
    pub awaits_roster: bool,
    /// Its backlog then comes in waves, and the rates between them show too little.
    pub has_lately_stalled: bool,
    /// Many hosts have lately answered late, and not just fallen silent.
    pub are_many_heard_slowly: bool,
}

#[derive(Debug)]
pub(crate) struct Capacity {
    /// Infinite until work has had to wait.
    per_s: f64,
    measured_at: Instant,
    /// For how long work has lately waited.
    measured_for: Micros,
    bottleneck: Bottleneck,
    /// The traces that were pulled, and those that were committed: lately, and over the last ten seconds or so.
    lately_per_s: [f64; 2],
    usual_per_s: [f64; 2],
    /// As in [`Arrivals`].
    demands: [Demand; 4],
    /// The counts at the end of the last period.
    arrivals: Arrivals,
    excess: Excess,
    queued: Spell,
    waiting: Spell,
    crowded: Spell,
    limited: Spell,
    heard_late: Spell,
    shed_at: Instant,
    errors_shed_at: Instant,
    inherited_at: Instant,
    /// A trace that has waited since before then did not come with the present flood, and is only delayed.
    flood_from: Instant,
    /// The highest rate of the last minute or so.
    best_per_s: f64,
    /// Its rates when it last had had room for a while, or its capacity when it last gave its traces away.
    easy_per_s: [f64; 2],
    moved_at: Instant,
    /// It has had no room since then, and no stalls have come to account for that.
    has_fallen: bool,
    crawled_at: Instant,
    heard_late_at: Instant,
    /// When it was last short of anything. A stall, or an inheritance that it can take with ease, does not count.
    strained_at: Instant,
    /// Those of each recent period, newest first.
    shares: [Shares; HEARD_IN_PERIODS],
    /// More traces come than it has the capacity for.
    is_exceeded: bool,
}

impl Default for Capacity {
    fn default() -> Self {
        Self {
            per_s: f64::INFINITY,
            measured_at: LONG_AGO,
            measured_for: Micros::ZERO,
            bottleneck: Bottleneck::None,
            lately_per_s: [0.0; 2],
            usual_per_s: [0.0; 2],
            demands: Default::default(),
            arrivals: Arrivals::default(),
            excess: Excess::default(),
            queued: Spell::default(),
            waiting: Spell::default(),
            crowded: Spell::default(),
            limited: Spell::default(),
            heard_late: Spell::default(),
            shed_at: LONG_AGO,
            errors_shed_at: LONG_AGO,
            inherited_at: LONG_AGO,
            flood_from: LONG_AGO,
            best_per_s: 0.0,
            easy_per_s: [0.0; 2],
            moved_at: LONG_AGO,
            has_fallen: false,
            crawled_at: LONG_AGO,
            heard_late_at: LONG_AGO,
            strained_at: LONG_AGO,
            shares: Default::default(),
            is_exceeded: false,
        }
    }
}

impl Capacity {
    pub(crate) fn shares(&self) -> Shares {
        self.shares[0]
    }

    /// The shares within which every agent offers, whatever it has heard so far. [`Arrivals`] counts by these.
    pub(crate) fn sure_shares(&self) -> Shares {
        let least = |of: fn(&Shares) -> Share| self.shares.iter().map(of).min().unwrap_or(Share::ALL);
        Shares {
            wanted: least(|it| it.wanted),
            slow: least(|it| it.slow),
            errors: least(|it| it.errors),
            ..self.shares()
        }
    }

    /// The highest rank whose traces are refused once they have waited for long.
    pub(crate) fn flooded_rank(&self) -> Option<Rank> {
        self.shares().highest_shed().filter(|_| self.is_exceeded)
    }

    /// Those traces are refused if they began to wait in this time.
    pub(crate) fn overdue(&self, now: Instant) -> Range<Instant> {
        self.flood_from..self.flood_from.max(now - LONGEST_WAIT_IN_A_FLOOD)
    }

    /// More traces come than it can commit, and it does not know yet whether that will last.
    pub(crate) fn may_be_flooded(&self) -> bool {
        self.is_exceeded && self.bottleneck == Bottleneck::Commits && self.shares().highest_shed().is_none()
    }

    /// Whether it can afford to collect so many traces twice, which frees their pins sooner. Only the packs of a storm's first
    /// traces show that. While crowded hosts hold the load down no work waits, but a coordinator that is full hears its hosts late.
    pub(crate) fn can_skip_waits(&self, traces: u64, now: Instant) -> bool {
        let has_time = now - self.measured_at.max(self.heard_late_at) > CALM_FOR;
        traces < FLOOD_BACKLOG.0 || (has_time && self.crowded.has_lasted(CALM_FOR, now))
    }

    /// Its hosts have lately answered very late, though it had hardly any traces.
    pub(crate) fn crawls(&self, now: Instant) -> bool {
        now - self.crawled_at < PROBED_FOR
    }

    pub(crate) fn bottleneck(&self) -> Bottleneck {
        self.bottleneck
    }

    pub(crate) fn per_s(&self) -> Option<f64> {
        Some(self.per_s).filter(|it| it.is_finite())
    }

    pub(crate) fn has_standing_queue(&self, now: Instant) -> bool {
        self.queued.has_lasted(HOLD_AFTER, now)
    }

    /// Returns whether agents must be told of new [`Self::shares`].
    pub(crate) fn end_period(
        &mut self,
        load: Load,
        windows: (&Pulls, &Commits),
        elapsed: Micros,
        now: Instant,
    ) -> bool {
        let (Arrivals { wanted, slow, errors, other, .. }, told, sure) =
            (load.arrivals, self.shares(), self.sure_shares());
        let counts = [(wanted, sure.wanted), (slow, sure.slow), (errors, sure.errors), (other, Share::ALL)];
        let [own, slow, errors, other] =
            std::array::from_fn(|it| self.demands[it].note(counts[it].0, counts[it].1, elapsed));
        // Errors that were being committed as they came, or that met an outage, exceeded no capacity.
        let were_too_many = errors > windows.1.per_s() && !windows.1.is_out(now);
        let before = std::mem::replace(&mut self.arrivals, load.arrivals);
        let whole = |count: u64| count as f64 / sure.errors.fraction().max(LEAST_SHARE);
        let count = whole(load.arrivals.errors.saturating_sub(before.errors));
        let waited_s = whole(load.arrivals.errors_waited_ms.saturating_sub(before.errors_waited_ms)) / 1e3;
        self.excess.note(Errors { mean_per_s: if were_too_many { errors } else { 0.0 }, count, waited_s }, now);
        if windows.1.is_out(now) || now - self.shed_at >= CALM_FOR {
            self.flood_from = if windows.1.is_out(now) { now } else { self.flood_from.max(now - ERRORS_LASTING) };
        }
        let waiting = load.queued + windows.1.waiting() as u64;
        self.queued.note(load.queued > 0 && !load.awaits_roster, now);
        self.waiting.note(waiting > 0 && !windows.1.is_out(now), now);
        self.crowded.note(load.crowded_share > 0.0, now);
        self.inherited_at = if load.inherited > 0 { now } else { self.inherited_at };
        self.heard_late_at = if windows.0.are_hosts_late() { now } else { self.heard_late_at };
        self.measure(load, windows, elapsed, now);

        self.limited.note(self.bottleneck != Bottleneck::None && !load.awaits_roster, now);
        self.heard_late.note(windows.0.are_hosts_late(), now);
        self.is_exceeded = slow + errors + other > self.per_s;

        let mut shares = Shares::default();
        let is_outpaced = slow + errors + other > self.proven_per_s().max(done([windows.0.per_s(), windows.1.per_s()]));
        if now - self.shed_at < CALM_FOR || (is_outpaced && self.has_flood_backlog(load, waiting, now)) {
            let traces = load.traces as f64 + (QUEUED_COUNTS - 1.0) * load.queued as f64;
            let room = self.room_beside(traces, load.export_wait, IN_A_FLOOD) - other;
            if self.excess.has_lasted(self.proven_per_s(), now) || now - self.errors_shed_at < CALM_FOR {
                shares.errors = share_of(room, errors);
            }
            shares.slow = if shares.errors < Share::ALL { Share::NONE } else { share_of(room - errors, slow) };
        }
        // An overload can fill the hosts' pins before its first pack is due. To end the waits then would double the work, so
        // traces are taken only as fast as commits free their pins.
        if load.crowded_share >= MOSTLY_CROWDED && load.traces >= FLOOD_BACKLOG.0 && !windows.1.is_out(now) {
            shares.slow = shares.slow.min(share_of(IN_A_FLOOD.0 * windows.1.per_s() - errors - other, slow));
        }
        if shares.errors < Share::ALL {
            self.errors_shed_at = now;
        }
        if shares.slow < Share::ALL {
            self.shed_at = now;
        }
        let room = self.room_beside(load.traces as f64, load.export_wait, (0.0, f64::INFINITY));
        let is_short = self.bottleneck != Bottleneck::None || own + other > self.per_s || told.wanted < Share::ALL;
        // An heir's peers have as much to pull as it has.
        let is_heir = now - self.inherited_at < 3 * PROBED_FOR && self.bottleneck != Bottleneck::Commits;
        let usual = if self.has_fallen { WANTED_LOAD.1 } else { WANTED_LOAD.0 };
        let most = if is_heir { IN_A_FLOOD.1 } else { usual };
        let room = if is_short { room.min(most * self.per_s) } else { f64::INFINITY };
        self.has_fallen &= !told.has_room() && !load.has_lately_stalled;
        if self.has_lost_capacity(load, windows.0, now) {
            (self.moved_at, self.has_fallen, self.easy_per_s) = (now, true, [self.per_s; 2]);
        }
        shares.kept = if now - self.moved_at < MOVING_FOR { Share::NONE } else { Share::ALL };
        shares.wanted = share_of(room - other, own).min(shares.slow).min(shares.kept);
        // So few traces fill no window and show no rate. If their hosts answer late all the same, a peer may do better.
        if windows.0.are_hosts_very_late() && load.are_many_heard_slowly && load.traces < FEW_TRACES {
            self.crawled_at = now;
        }
        if self.crawls(now) {
            shares.wanted = shares.wanted.min(Share::of(LEAST_SHARE));
        }
        let is_strained = !shares.has_room() || self.bottleneck != Bottleneck::None || windows.0.are_hosts_late();
        self.strained_at = if is_strained { now } else { self.strained_at };
        shares.is_at_ease = now - self.strained_at >= CALM_FOR && load.traces < MOST_AT_EASE;
        if now - self.measured_at < NO_ROOM_FOR || load.inherited > 0 || now - self.crawled_at < 2 * PROBED_FOR {
            shares.wanted = shares.wanted.min(Share::NEARLY_ALL);
        }
        let is_news = shares.differs_noticeably_from(told);
        self.shares.rotate_right(1);
        self.shares[0] = if is_news { shares } else { told };
        is_news
    }

    fn measure(&mut self, load: Load, (pulls, commits): (&Pulls, &Commits), elapsed: Micros, now: Instant) {
        let rates = [pulls.per_s(), commits.per_s()];
        for (place, per_s) in rates.into_iter().enumerate() {
            follow(&mut self.lately_per_s[place], per_s, elapsed, MEASURED_OVER);
            follow(&mut self.usual_per_s[place], per_s, elapsed, PROBED_FOR);
        }
        let proven_per_s = self.usual_per_s[0].min(self.usual_per_s[1]);
        follow(&mut self.best_per_s, proven_per_s, elapsed, 6 * PROBED_FOR);
        self.best_per_s = self.best_per_s.max(proven_per_s);
        if load.awaits_roster {
            return;
        }
        let (bottleneck, done_per_s) = if commits.is_behind(now) {
            (Bottleneck::Commits, done(rates))
        } else if self.has_standing_queue(now) && !commits.is_out(now) {
            (Bottleneck::Pulls, done(rates).max(pulls.per_s()))
        } else if pulls.are_hosts_very_late() && done(rates) < SLOWED_TO * self.easily_stored_per_s(now) {
            // The answers to its closing rounds wait to be read, so its seals never reach their window.
            (Bottleneck::Pulls, done(rates))
        } else {
            self.bottleneck = Bottleneck::None;
            return self.grow(pulls.is_queue_here_now(), elapsed, now);
        };
        if self.measured_for < BEGUN_WITH || self.per_s.is_infinite() {
            (self.per_s, self.measured_for) = (done_per_s.max(done(self.lately_per_s)), BEGUN_WITH);
        }
        self.measured_for = (self.measured_for + elapsed).min(MEASURED_OVER);
        let weight = seconds(elapsed.min(self.measured_for)) / seconds(self.measured_for);
        self.per_s = (self.per_s + weight * (done_per_s - self.per_s)).max(LEAST_PER_S);
        (self.bottleneck, self.measured_at) = (bottleneck, now);
    }

    /// While no work waits, what was measured counts for ever less. Where the shares set the load, it rises with that guess.
    /// Hosts' answers then queue seconds before any seal does, and show that little is to spare.
    fn grow(&mut self, do_answers_queue: bool, elapsed: Micros, now: Instant) {
        let [pulled, committed] = self.lately_per_s;
        let sets_load = self.shares().highest_shed().is_some() || self.has_fallen;
        let growth = match now - self.measured_at < PROBED_FOR {
            _ if self.per_s < self.best_per_s && self.shares().highest_shed().is_some() => RECOVERY,
            _ if sets_load && do_answers_queue && self.per_s > IN_A_FLOOD.1 * committed => 0.0,
            true => GROWTH.0,
            false => GROWTH.1,
        };
        self.easy_per_s = if self.shares().has_room() { self.lately_per_s } else { self.easy_per_s };
        self.per_s = (self.per_s * (growth * seconds(elapsed)).exp()).max(pulled.min(committed));
        self.measured_for = (self.measured_for - elapsed / 3).max(Micros::ZERO);
        if now - self.measured_at > 3 * PROBED_FOR {
            self.per_s = f64::INFINITY;
        }
    }

    /// A stall hardly lowers this.
    fn proven_per_s(&self) -> f64 {
        self.per_s.max(done(self.usual_per_s))
    }

    /// Zero for an heir, whose rates say nothing of its own speed.
    fn easily_stored_per_s(&self, now: Instant) -> f64 {
        if now - self.inherited_at > CALM_FOR { self.easy_per_s[0].min(self.easy_per_s[1]) } else { 0.0 }
    }

    /// A trace that moves is pulled twice, so none does unless the last of them would be late.
    fn has_lost_capacity(&self, load: Load, pulls: &Pulls, now: Instant) -> bool {
        let is_late = load.traces as f64 > self.per_s * seconds(load.export_wait + MOVED_AT.0);
        let is_own = !load.awaits_roster && !load.has_lately_stalled && now - self.inherited_at > CALM_FOR;
        // A store that slows down for every coordinator is behind only until more seals are on their way.
        let lasting = if pulls.is_queue_here() { MOVED_AT.1 } else { FLOOD_BACKLOG.1 };
        let has_slowed = |per_s: f64, spell: Spell| self.per_s < SLOWED_TO * per_s && spell.has_lasted(lasting, now);
        // Its peers may be about to find the same pulls too many. Only a fall in commits is surely its own, and counts sooner.
        let (pulled, stored) = (self.easy_per_s[0], self.easily_stored_per_s(now));
        (is_late && is_own && self.bottleneck != Bottleneck::None)
            && (has_slowed(pulled, self.limited) || has_slowed(stored, self.heard_late))
    }

    /// A burst, a failover, a stall and an outage each leave a backlog too, but one that drains.
    fn has_flood_backlog(&self, load: Load, waiting: u64, now: Instant) -> bool {
        let delay = if load.has_lately_stalled { FLOOD_DELAY.1 } else { FLOOD_DELAY.0 };
        (self.bottleneck != Bottleneck::None && waiting >= FLOOD_BACKLOG.0)
            && self.waiting.has_lasted(FLOOD_BACKLOG.1, now)
            && load.traces as f64 > self.proven_per_s() * seconds(load.export_wait + delay)
    }

    /// The arrivals a second that bring so many traces to the wanted delay, within these shares of the capacity.
    fn room_beside(&self, traces: f64, export_wait: Micros, (least, most): (f64, f64)) -> f64 {
        let spare_s = seconds(export_wait + WANTED_DELAY) - traces / self.per_s;
        self.per_s * (1.0 + spare_s / seconds(SETTLES_IN)).clamp(least, most)
    }
}

fn done([pulled, committed]: [f64; 2]) -> f64 {
    PULLS_PART * pulled + (1.0 - PULLS_PART) * committed
}

fn share_of(room_per_s: f64, demand_per_s: f64) -> Share {
    Share::of(if demand_per_s <= room_per_s { 1.0 } else { (room_per_s / demand_per_s).max(LEAST_SHARE) })
}
