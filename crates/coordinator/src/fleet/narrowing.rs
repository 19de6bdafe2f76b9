//! Putting [narrowed](crate::notes) rounds to the hosts, and keeping the watch for the traces that a host was not sent.
//!
//! | when a host | then |
//! | --- | --- |
//! | notes such a trace before it answers the round | The trace is a hit in that answer. |
//! | notes one later | The note stands for the host's [alert](super::closing), and the host gets a [look](super::watcher) at that trace alone, which pins it. |
//! | has a new link | It notes again what has come since its last answer. |
//! | has forgotten records before it could note or pin them, or has left unheard | A [ruling](crate::rulings) gives those rounds its doubt. |
//! | has a stock SDK, whose spans may come after the watch | It gets rounds whole, and a look at those that were narrowed. |
//!
//! If this coordinator dies, each host's cursor tells [its heir](super::inherited) from when to read the notes.

use std::collections::BTreeMap;

use backtrail_model::Watch;
use backtrail_model::tier::Tier;
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent};
use backtrail_wire::notes::{Notes, Wanted};

use super::host::SentRound;
use super::watcher::Turn;
use super::watching::OwnRounds;
use super::{Fleet, Host, Rounds};
use crate::ids::HostIndex;
use crate::notes::KEPT;
use crate::rulings::Lost;
use crate::settings::Settings;
use crate::time::{DELIVERY, Instant, LONG_AGO, WATCH};

/// Which of a round's traces a call asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    Whole,
    /// Those that the round's sheet gives the host.
    Narrowed,
    /// This many of the first that it has noted since.
    Matched(usize),
}

/// The traces of one round that a host has noted since the round began, and has not answered for.
#[derive(Clone, Debug)]
struct Matched {
    /// Their records came after this.
    since: Instant,
    places: Vec<u32>,
}

/// The watch that this coordinator keeps in one pool's place.
#[derive(Clone, Debug)]
pub(crate) struct Proxy {
    /// When the last round began that the pool was sent narrowed.
    narrowed_at: Instant,
    /// It has since been given looks at all those rounds.
    is_handed_back: bool,
    /// By round.
    matched: BTreeMap<u64, Matched>,
    /// When it last said that its notes may lack a trace.
    pub(super) failed_at: Instant,
}

impl Default for Proxy {
    fn default() -> Self {
        Self { narrowed_at: LONG_AGO, is_handed_back: false, matched: BTreeMap::new(), failed_at: LONG_AGO }
    }
}

impl Proxy {
    /// The rounds at which the pool is owed a look.
    pub(super) fn rounds(&self) -> impl Iterator<Item = u64> {
        self.matched.keys().copied()
    }

    pub(super) fn has_matched(&self, number: u64) -> bool {
        self.matched.contains_key(&number)
    }

    pub(super) fn forget_before(&mut self, number: u64) {
        self.matched = self.matched.split_off(&number);
    }
}

impl Host {
    /// The time before which all its notes have been acted on, unless no watch that is kept for it lasts that long.
    pub(super) fn noted_until(&self) -> Option<Instant> {
        let proxy = &self.watching.proxy;
        let until = proxy.matched.values().map(|it| it.since).fold(self.watching.answered_at, Instant::min);
        (proxy.narrowed_at > LONG_AGO && until <= proxy.narrowed_at + WATCH).then_some(until)
    }

    /// Whether notes that matter may have been lost with an earlier link.
    pub(super) fn may_owe_notes(&self) -> bool {
        self.noted_until().is_some() && self.link.as_ref().is_none_or(|link| self.watching.answered_at < link.opened_at)
    }

    fn is_being_asked(&self, number: u64) -> bool {
        self.rounds_unsent.contains(&number) || self.link.iter().flat_map(|it| &it.rounds).any(|it| it.number == number)
    }
}

impl Rounds {
    pub(crate) fn review_notes(&mut self, fleet: &mut Fleet, settings: &Settings, tier: &Tier, now: Instant) {
        let hosts = fleet.iter().filter(|(_, host)| host.link.is_some() && !host.info.uncounted).count();
        if self.notebook.review((settings, tier), hosts, self.watched_from, now) {
            self.is_following = !self.notebook.slots.is_empty();
            self.catch_up_all(fleet, now);
        }
        let is_newly_stock =
            |host: &Host| host.info.uncounted && !host.watching.proxy.is_handed_back && host.noted_until().is_some();
        for index in Vec::from_iter(fleet.iter().filter(|(_, host)| is_newly_stock(host)).map(|(index, _)| index)) {
            self.hand_back_watches(&mut fleet[index], now);
        }
    }

    /// A round's number as a seal gives it to an heir.
    pub(crate) fn as_sealed(&self, number: u64) -> u64 {
        if self.is_following { number | Watch::BY_NOTES } else { number }
    }

    /// Tells a linked host which slots to note, if it does not know. That must come before its next call.
    pub(super) fn follow(&self, fleet: &mut Fleet, index: HostIndex, now: Instant) {
        let (host, notebook) = (&fleet[index], &self.notebook);
        let Some(told) =
            host.link.as_ref().map(|link| link.slots_version).filter(|&told| told != Some(notebook.version))
        else {
            return;
        };
        let noted_until = host.noted_until();
        let since = match told {
            Some(told) if told + 1 == notebook.version => notebook.changed_at,
            _ => noted_until.unwrap_or(now).min(now - KEPT),
        };
        if told.is_some() || noted_until.is_some() || !notebook.slots.is_empty() {
            let wanted = Wanted { slots: notebook.slots.clone(), since_ms: host.clock.remote_us(since, now) / 1000 };
            fleet.send(index, ToAgent::Follow(Box::new(wanted)));
        }
        fleet[index].link.iter_mut().for_each(|link| link.slots_version = Some(notebook.version));
    }

    /// Cuts a round's first call down to what the host needs, if it can.
    pub(super) fn narrow(&self, (index, host): (HostIndex, &mut Host), call: &mut RollCall, now: Instant) -> Scope {
        let Some((sheet, round)) = self.notebook.sheet(call.round).zip(self.get(call.round)) else {
            return Scope::Whole;
        };
        if host.info.uncounted || round.asked_at <= host.link_changed_at().max(now - DELIVERY) {
            return Scope::Whole;
        }
        (call.asked, call.noted) = (sheet.broad.clone(), sheet.batches(sheet.noted_by(index)));
        let proxy = &mut host.watching.proxy;
        (proxy.narrowed_at, proxy.is_handed_back) = (proxy.narrowed_at.max(round.asked_at), false);
        Scope::Narrowed
    }

    pub(crate) fn take_notes(&mut self, fleet: &mut Fleet, index: HostIndex, notes: &Notes, now: Instant) {
        let matches = self.notebook.take(index, &notes.fingerprints.to_vec(), now);
        for &(number, place) in &matches {
            let (host, sheet) = (&mut fleet[index], self.notebook.sheet(number).expect("a watched round has a sheet"));
            let was_sent_whole = self.get(number).is_none_or(|round| round.asked_at > host.watching.proxy.narrowed_at);
            if host.departure.is_some() || was_sent_whole && !host.rounds_unsent.contains(&number) {
                continue;
            }
            let new = Matched { since: host.watching.answered_at, places: Vec::new() };
            host.watching.proxy.matched.entry(number).or_insert(new).places.push(place);
            host.link.iter_mut().for_each(|link| link.alerts.add(sheet.fingerprint(place), now));
        }
        let host = &fleet[index];
        if let Some(at) = notes.forgot_at_ms.map(|at_ms| host.clock.latest(at_ms, now).instant())
            && (notes.may_lack_some || host.watching.proxy.matched.values().any(|matched| matched.since <= at))
        {
            self.take_forgetting(&mut fleet[index], at, now);
        }
        if !matches.is_empty() {
            self.catch_up(fleet, index, now);
        }
    }

    /// The host may have forgotten a watched trace before anything pinned it, which its answers so far do not show.
    fn take_forgetting(&mut self, host: &mut Host, forgot_at: Instant, now: Instant) {
        host.watching.proxy.failed_at = now;
        for round in
            self.log.iter_mut().filter(|round| round.tally.is_some() && !host.watching.proxy.matched.is_empty())
        {
            round.tally.iter_mut().for_each(|tally| tally.hear_of_forgetting(host.id, forgot_at));
        }
        self.doubt_narrowed(host, Lost::Forgotten, forgot_at, now);
    }

    /// Gives the host's doubt to each narrowed round whose watch it has not answered for.
    pub(super) fn doubt_narrowed(&mut self, host: &Host, lost: Lost, at: Instant, now: Instant) {
        let Some(noted_until) = host.noted_until() else { return };
        let watcher = &mut self.watcher;
        let from = watcher.first_watched_at(noted_until).max(watcher.next_of(host));
        let places = watcher.with_closing(from..watcher.first_begun_after(host.watching.proxy.narrowed_at));
        watcher.doubt(places, host, (lost, at), &mut Turn::new(&OwnRounds::default(), &mut self.rulings, now));
    }

    /// Sends the host a look at the traces that it has noted since each round that it has answered.
    pub(super) fn look_at_matches(&mut self, fleet: &mut Fleet, index: HostIndex, now: Instant) {
        let host = &fleet[index];
        for number in Vec::from_iter(host.watching.proxy.rounds().filter(|&number| !host.is_being_asked(number))) {
            let Host { watching, link: Some(link), .. } = &mut fleet[index] else { return };
            let Some((sheet, matched)) = self.notebook.sheet(number).zip(watching.proxy.matched.get_mut(&number))
            else {
                watching.proxy.matched.remove(&number);
                let places = Vec::from_iter(self.watch_of(number));
                self.watcher.distrust(&fleet[index], places, now);
                continue;
            };
            matched.places.sort_unstable();
            matched.places.dedup();
            let (look_since, scope) = (Some(matched.since), Scope::Matched(matched.places.len()));
            let standing = super::closing::Standing::LeftOut;
            link.rounds.push_back(SentRound { number, bytes: 0, at: now, look_since, standing, scope });
            let call = RollCall { round: number, noted: sheet.batches(&matched.places), ..RollCall::default() };
            fleet.send(index, ToAgent::RollCall(Box::new(call)));
        }
    }

    /// Makes an answer read as if the host had been asked about the whole round. Returns false if it is too late for that.
    pub(super) fn widen(
        &self,
        (index, host): (HostIndex, &mut Host),
        sent: SentRound,
        answer: &mut RollAnswer,
    ) -> bool {
        let matched = &mut host.watching.proxy.matched;
        let positions = [&mut answer.hits, &mut answer.evicted, &mut answer.stored].into_iter().flatten();
        match sent.scope {
            Scope::Whole => {}
            Scope::Narrowed => {
                let Some(sheet) = self.notebook.sheet(sent.number) else { return false };
                positions.for_each(|position| *position = sheet.widen(index, *position));
                answer.hits.extend(matched.get(&sent.number).into_iter().flat_map(|it| &it.places));
            }
            Scope::Matched(count) => {
                let Some(Matched { places, .. }) = matched.get_mut(&sent.number) else { return false };
                let asked = Vec::from_iter(places.drain(..count.min(places.len())));
                positions.for_each(|it| *it = asked.get(*it as usize).copied().unwrap_or(u32::MAX));
                matched.retain(|_, it| !it.places.is_empty());
            }
        }
        true
    }

    /// Has a host that now has a stock SDK keep its own watches.
    fn hand_back_watches(&mut self, host: &mut Host, now: Instant) {
        let narrowed = self.watched_from..self.first_asked_after(host.watching.proxy.narrowed_at);
        let narrowed = narrowed.filter(|&number| self.notebook.sheet(number).is_some());
        let places = narrowed.filter_map(|number| self.watch_of(number)).collect();
        self.watcher.distrust(host, places, now);
        host.watching.proxy.is_handed_back = true;
    }
}
