//! Putting [narrowed](crate::notes) rounds to the hosts, and keeping the watch for the traces that a host was not sent.
//!
//! | when a host | then |
//! | --- | --- |
//! | notes such a trace before it answers the round | The trace is a hit in that answer. |
//! | notes one later | The note stands for the host's [alert](super::closing), and the host gets a [look](super::looks) at that trace alone, which pins it. |
//! | has a new link | It notes again what has come since its last answer. |
//! | has forgotten records before it could note or pin them, or has left unheard | A [ruling](crate::rulings) gives those rounds its doubt. |
//! | has a stock SDK, whose spans may come after the watch | The watch lingers, and the host is sent each trace that it notes then. |
//!
//! If this coordinator dies, each host's cursor tells [its heir](super::inherited) from when to read the notes.

use std::collections::BTreeMap;

use backtrail_model::Watch;
use backtrail_model::tier::Tier;
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent};
use backtrail_wire::notes::{Notes, Wanted};

use super::history::History;
use super::host::SentRound;
use super::{Fleet, Host, Rounds};
use crate::ids::HostIndex;
use crate::notes::{KEPT, LINGERS_FOR, Match};
use crate::rulings::{Loss, Lost};
use crate::settings::Settings;
use crate::time::{DELIVERY, Instant, LONG_AGO, Micros, WATCH};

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
    /// The notes from the first time on have matched lingering watches, and the pool was sent their traces at the second.
    lingered: Option<(Instant, Instant)>,
    /// By round.
    matched: BTreeMap<u64, Matched>,
    /// When it last said that its notes may lack a trace.
    pub(super) failed_at: Instant,
    pub(super) history: History,
}

impl Default for Proxy {
    fn default() -> Self {
        let (matched, history) = Default::default();
        Self { narrowed_at: LONG_AGO, lingered: None, matched, failed_at: LONG_AGO, history }
    }
}

impl Proxy {
    /// The rounds at which the pool is owed a look.
    pub(super) fn rounds(&self) -> impl Iterator<Item = u64> {
        self.matched.keys().copied()
    }

    pub(super) fn forget_before(&mut self, number: u64) {
        self.matched = self.matched.split_off(&number);
    }
}

impl Host {
    /// The time before which all its notes have been acted on, unless no watch that is kept for it lasts that long.
    pub(super) fn noted_until(&self) -> Option<Instant> {
        let proxy = &self.watching.proxy;
        let unanswered = proxy.matched.values().map(|it| it.since).chain(self.lingered_since());
        let until = unanswered.fold(self.watching.answered_at, Instant::min);
        (proxy.narrowed_at > LONG_AGO && until <= proxy.narrowed_at + WATCH + self.linger()).then_some(until)
    }

    /// How long after a watch's end its notes still matter.
    pub(super) fn linger(&self) -> Micros {
        if self.info.uncounted { LINGERS_FOR } else { Micros::ZERO }
    }

    /// An answer to any later call shows that the pool has had the traces that matched.
    fn lingered_since(&self) -> Option<Instant> {
        self.watching
            .proxy
            .lingered
            .filter(|&(_, sent_at)| self.watching.answered_at <= sent_at)
            .map(|(since, _)| since)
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
        let hosts = fleet.iter().filter(|(_, host)| host.can_be_recalled()).count();
        self.review_histories(fleet, now);
        if self.notebook.review((settings, tier), (fleet, hosts), self.watched_from, now) {
            self.is_following = !self.notebook.slots.is_empty();
            self.catch_up_all(fleet, now);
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
        let has_lost_notes = told.is_none() && host.watching.answered_at < since;
        if told.is_some() || noted_until.is_some() || !notebook.slots.is_empty() {
            let wanted = Wanted { slots: notebook.slots.clone(), since_ms: host.clock.remote_us(since, now) / 1000 };
            fleet.send(index, ToAgent::Follow(Box::new(wanted)));
        }
        if has_lost_notes {
            fleet[index].watching.proxy.history.forget();
        }
        fleet[index].link.iter_mut().for_each(|link| link.slots_version = Some(notebook.version));
    }

    /// Cuts a round's first call down to what the host needs, if it can.
    pub(super) fn narrow(&self, (index, host): (HostIndex, &mut Host), call: &mut RollCall, now: Instant) -> Scope {
        let Some((sheet, round)) = self.notebook.sheet(call.round).zip(self.get(call.round)) else {
            return Scope::Whole;
        };
        let lacks_history = sheet.basis.is_some_and(|basis| !host.has_history_for(basis));
        if lacks_history || round.asked_at <= host.link_changed_at().max(now - DELIVERY) {
            return Scope::Whole;
        }
        call.held = sheet.broad_held.clone();
        (call.asked, call.noted) = (sheet.broad.clone(), sheet.batches(sheet.noted_by(index)));
        host.watching.proxy.narrowed_at = host.watching.proxy.narrowed_at.max(round.asked_at);
        Scope::Narrowed
    }

    /// Adds the holds that only this host needs.
    pub(super) fn add_noted_holds(&mut self, (index, host): (HostIndex, &Host), call: &mut RollCall) {
        let Some(holds) = self.notebook.take_holds(index) else { return };
        if host.takes_noted_holds {
            call.noted_holds = Some(Box::new(holds));
            return;
        }
        for (held, own) in call.held.iter_mut().zip(holds).filter(|(_, own)| !own.is_empty()) {
            *held = [held.to_vec(), own.to_vec()].into_iter().flatten().collect();
        }
    }

    pub(crate) fn take_notes(&mut self, fleet: &mut Fleet, index: HostIndex, notes: &Notes, now: Instant) {
        let mut matches = self.notebook.take(index, &notes.fingerprints.to_vec());
        let lingering = Vec::from_iter(matches.extract_if(.., |it| self.notebook.sheet(it.batch).is_none()));
        if fleet[index].info.uncounted && !lingering.is_empty() {
            send_lingering(fleet, index, &lingering, now);
        }
        for &Match { fingerprint, batch: number, place } in &matches {
            let host = &mut fleet[index];
            let was_sent_whole = self.get(number).is_none_or(|round| round.asked_at > host.watching.proxy.narrowed_at);
            if host.departure.is_some() || was_sent_whole && !host.rounds_unsent.contains(&number) {
                continue;
            }
            let new = Matched { since: host.watching.answered_at, places: Vec::new() };
            host.watching.proxy.matched.entry(number).or_insert(new).places.push(place);
            host.link.iter_mut().for_each(|link| link.alerts.add(fingerprint, now));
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
        self.doubt_narrowed(host, Lost::Forgotten, forgot_at);
    }

    /// Gives the host's doubt to each narrowed round whose watch it has not answered for.
    pub(super) fn doubt_narrowed(&mut self, host: &Host, lost: Lost, at: Instant) {
        let Some(noted_until) = host.noted_until() else { return };
        let named =
            self.first_asked_after(noted_until - WATCH)..self.first_asked_after(host.watching.proxy.narrowed_at);
        let numbers = std::collections::BTreeSet::from_iter(named.flat_map(|number| self.with_closing_rounds(number)));
        self.doubt(numbers, host.id, &Loss { host: host.info.name.clone(), lost, at });
    }

    /// Sends the host a look at the traces that it has noted since each round that it has answered.
    pub(super) fn look_at_matches(&self, fleet: &mut Fleet, index: HostIndex, now: Instant) {
        let host = &fleet[index];
        for number in Vec::from_iter(host.watching.proxy.rounds().filter(|&number| !host.is_being_asked(number))) {
            let Host { watching, link: Some(link), .. } = &mut fleet[index] else { return };
            let Some((sheet, matched)) = self.notebook.sheet(number).zip(watching.proxy.matched.get_mut(&number))
            else {
                watching.proxy.matched.remove(&number);
                watching.looks_unsent.insert(number);
                continue;
            };
            matched.places.sort_unstable();
            matched.places.dedup();
            let (look_since, scope) = (Some(matched.since), Scope::Matched(matched.places.len()));
            let standing = super::closing::Standing::LeftOut;
            link.rounds.push_back(SentRound { number, bytes: 0, at: now, look_since, standing, scope, recalls: None });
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
                let unasked = self.get(sent.number).map_or(0, |round| round.unasked.len() as u32);
                let asked = Vec::from_iter(places.drain(..count.min(places.len())));
                positions.for_each(|it| *it = asked.get(*it as usize).map_or(u32::MAX, |place| unasked + place));
                matched.retain(|_, it| !it.places.is_empty());
            }
        }
        true
    }
}

/// The host pins these traces and offers them as late work. No seal waits for its answer, so the call has no round of its own.
fn send_lingering(fleet: &mut Fleet, index: HostIndex, matches: &[Match], now: Instant) {
    let host = &mut fleet[index];
    host.watching.proxy.lingered = Some((host.lingered_since().unwrap_or(host.watching.answered_at), now));
    let mut call = RollCall { round: RollCall::INHERITED, ..RollCall::default() };
    call.noted[0] = matches.iter().map(|it| it.fingerprint).collect();
    fleet.send(index, ToAgent::RollCall(Box::new(call)));
}
