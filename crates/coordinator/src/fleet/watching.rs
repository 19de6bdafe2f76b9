//! This coordinator's own rounds, as the source of a [watcher](super::watcher). A round's first call tells a pool of its watch.

use std::collections::BTreeSet;

use backtrail_model::HostId;
use backtrail_proof::{Look, LookKind, Told};
use backtrail_wire::link::RollAnswer;

use super::host::SentRound;
use super::narrowing::Proxy;
use super::watcher::{Duty, Filing, LOOK_EVERY, Source, Turn, Watch};
use super::{Fleet, Host, Rounds};
use crate::ids::HostIndex;
use crate::time::{Instant, LONG_AGO};

/// What one pool has done of the rounds.
#[derive(Clone, Debug)]
pub(crate) struct Watching {
    /// When it last said that it had no room to watch a round.
    pub(super) declined_at: Instant,
    /// When the latest call that it has answered was sent.
    pub(super) answered_at: Instant,
    pub(super) proxy: Proxy,
    /// The rounds that it has yet to answer, and whose seals were made without waiting for it.
    unawaited: BTreeSet<u64>,
}

impl Default for Watching {
    fn default() -> Self {
        Self { declined_at: LONG_AGO, answered_at: LONG_AGO, proxy: Proxy::default(), unawaited: BTreeSet::new() }
    }
}

impl Watching {
    pub(super) fn forget_before(&mut self, number: u64) {
        self.unawaited = self.unawaited.split_off(&number);
        self.proxy.forget_before(number);
    }
}

impl Host {
    fn owes_first_answer(&self, number: u64) -> bool {
        let is_first_call = |sent: &SentRound| sent.number == number && sent.look_since.is_none();
        self.rounds_unsent.contains(&number) || self.link.iter().flat_map(|link| &link.rounds).any(is_first_call)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct OwnRounds {
    /// The round whose first answer is being taken.
    answering: Option<u64>,
}

impl Source for OwnRounds {
    fn told(&self, host: &Host, watch: &Watch) -> Told {
        let is_owed = host.owes_first_answer(watch.round) || host.watching.proxy.has_matched(watch.round);
        if is_owed { Told::NotYet } else { Told::Yes }
    }

    /// Where a round still waits for the host, its seals have the host's silence, or will have the loss from its answer.
    fn is_owed(&self, host: &Host, watch: &Watch, _: Instant) -> bool {
        let is_unanswered = self.answering == Some(watch.round) || host.owes_first_answer(watch.round);
        !is_unanswered || host.watching.unawaited.contains(&watch.round)
    }
}

impl Rounds {
    /// A new pool has heard of no trace, and its rings may hold records from before it was made. So it gets every round
    /// that is still watched.
    pub(super) fn rewind(&mut self, host: &mut Host, now: Instant) {
        self.doubt_narrowed(host, crate::rulings::Lost::Pool, now, now);
        let mut unawaited = std::mem::take(&mut host.watching).unawaited;
        unawaited.extend(self.watched().filter(|&number| host.rounds_unsent.insert(number)));
        (host.watching.unawaited, host.vouched) = (unawaited, Default::default());
        (host.met_at, host.term) = (Some(now), host.term + 1);
        host.replay = Default::default();
        let watched_from = self.watched_from;
        let told_from = self.watcher.place_after(|watch| watch.round < watched_from);
        self.watcher.renew(host, told_from);
    }

    /// Follows a host into the roster or out of it. Returns whether a goodbye has just shown that its watch was kept.
    pub(crate) fn review_duty(&mut self, host: &mut Host, now: Instant) -> bool {
        let is_kept = self.watcher.review_duty(host, &mut Turn::new(&OwnRounds::default(), &mut self.rulings, now));
        if host.duty() == Duty::Over {
            host.watching = Watching::default();
        }
        is_kept
    }

    pub(super) fn keep_watches(&mut self, fleet: &mut Fleet, now: Instant) {
        self.watcher.tick(fleet, &mut Turn::new(&OwnRounds::default(), &mut self.rulings, now));
    }

    /// Drops the watches of the rounds that have left the log.
    pub(super) fn drop_watches(&mut self, fleet: &Fleet, now: Instant) {
        let place = self.watcher.place_after(|watch| watch.round < self.first);
        self.watcher.drop_before(place, fleet, &mut Turn::new(&OwnRounds::default(), &mut self.rulings, now));
    }

    /// The place of the round's watch, if it has asked about any trace.
    pub(super) fn watch_of(&self, number: u64) -> Option<u64> {
        let is_before = |watch: &Watch| (watch.round, watch.filing != Filing::Unasked) < (number, true);
        let place = self.watcher.place_after(is_before);
        self.watcher.get(place).filter(|watch| watch.round == number).map(|_| place)
    }

    /// Takes what the answer to a round says of the host's watch.
    pub(super) fn note_watch(&mut self, host: &mut Host, sent: SentRound, answer: &RollAnswer, now: Instant) {
        let kind = if sent.look_since.is_some() { LookKind::Partial } else { LookKind::First };
        let since = sent.look_since.or(self.get(sent.number).map(|round| round.asked_at));
        let look = self.watch_of(sent.number).zip(since).map(|(place, since)| Look { place, since, kind });
        let source = OwnRounds { answering: sent.look_since.is_none().then_some(sent.number) };
        self.watcher.take_told(host, (look, sent.at), answer, &mut Turn::new(&source, &mut self.rulings, now));
        source.answering.into_iter().for_each(|number| _ = host.watching.unawaited.remove(&number));
    }

    /// Returns whether the answer is to one of its watcher's looks.
    pub(crate) fn take_look(&mut self, fleet: &mut Fleet, index: HostIndex, answer: &RollAnswer, now: Instant) -> bool {
        self.watcher.take_answer((fleet, index), answer, &mut Turn::new(&OwnRounds::default(), &mut self.rulings, now))
    }

    /// Whether some host keeps an ended watch open for its late work, and no round has lately asked it whether that is stored.
    pub(super) fn awaits_late_work(&self, fleet: &Fleet, now: Instant) -> bool {
        self.log.back().is_some_and(|last| now - last.asked_at >= LOOK_EVERY)
            && fleet.iter().any(|(_, host)| host.is_heard(now) && self.watcher.awaits_late_work_of(host))
    }

    /// The hosts with no link that have yet to answer for a watch that has ended, each with the time at which that began.
    pub(crate) fn awaited_hosts(&self, fleet: &Fleet, now: Instant) -> impl Iterator<Item = (HostId, Instant)> {
        let away = fleet.iter().filter(|(_, host)| host.link.is_none());
        away.filter_map(move |(_, host)| Some((host.id, self.watcher.awaits_since(host, &OwnRounds::default(), now)?)))
    }
}
