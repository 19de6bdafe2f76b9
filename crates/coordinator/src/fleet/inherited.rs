//! The watch of coordinators that have died. One that has been relieved counts as dead here.
//!
//! A coordinator's log of roll calls dies with it, but each seal names its round in the store, and each host knows how
//! far it got in each log. After a death one live coordinator reads those seals back, and sends each host the ones that
//! it missed. A host that kept up gets none.
//!
//! ```text
//! heir                                      host
//!   RollCall, empty ─────────────────────────►
//!     ◄───────────── RollAnswer, with cursors       "I have the rounds of process 7 before 1,200"
//!   RollCall, process 7's from round 1,200 ──►      pins what it holds, and watches the rest
//!     ◄───────────── RollAnswer, with cursors       and so on, until none is left
//! ```
//!
//! A [watcher](super::watcher) then keeps those watches as it keeps this coordinator's own. Its hosts owe nothing to a watch that
//! its sealer had finished with.
//!
//! A succession reads only the last few minutes in which coordinators ran. When a host returns after longer, the heir also reads the dead ones'
//! seals from its silence, oldest first, for those that wait for it.

mod goodbyes;
mod peers;
mod recall;
mod sorting;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use backtrail_model::{Class, ClusterKey, Epoch, HostId};
use backtrail_proof::Told;
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent};
use backtrail_wire::store::{EXPIRE_MS, SettledGoodbye, StoreRequest, Succession};
use foldhash::HashMap;

use super::watcher::{BYTES_AT_ONCE, Source, TIME_TO_VOUCH, Turn, Watch, Watcher};
use super::{Fleet, Host, RemoteClock};
use crate::ids::HostIndex;
use crate::rulings::Rulings;
use crate::time::{DELIVERY, Instant, LONG_AGO, Micros, NEVER, WATCH, millis, next_beat};

/// Older seals are read this much time at once, so that hosts which return together share the reading.
const SLOT: Micros = millis(600_000);
/// A sealer needs this long after a watch to deal with a host's losses, if the store does not count that host as away.
const OUTLIVED_BY: Micros = DELIVERY.times(2);

/// A call's fingerprints, by class.
type Asked = [Fingerprints; Class::ALL.len()];

/// How far a host has got with one succession's watches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Replay {
    #[default]
    Unasked,
    /// On the link of this generation. Its answer comes after all the watches before `next`.
    Asked { generation: u32, round: u64, next: usize, at: Instant },
    /// The pool has been told of every watch.
    Done(Epoch),
}

/// What the dead are known to have done.
#[derive(Debug, Default)]
struct Dead {
    /// Each process kept its watches until then at least.
    kept_until: BTreeMap<u64, Instant>,
    /// The hosts that they may not have heard from since then.
    away_since: HashMap<HostId, Instant>,
    goodbyes: goodbyes::Goodbyes,
    recalls: recall::Recalls,
}

impl Source for Dead {
    fn told(&self, host: &Host, watch: &Watch) -> Told {
        if host.replay != Replay::Done(host.info.epoch) || self.recalls.awaits_notes(host, watch.during.end) {
            Told::NotYet
        } else if self.is_owed(host, watch, NEVER) {
            Told::Yes
        } else {
            Told::Needless
        }
    }

    fn is_owed(&self, host: &Host, watch: &Watch, lost_at: Instant) -> bool {
        self.is_unfinished(host, watch, lost_at)
            && !self.goodbyes.is_settled(host, watch.sealer, self.kept_until[&watch.sealer])
    }
}

/// The chosen watches of the dead, whatever is known of the host's present goodbye.
struct Unfinished<'a, F>(&'a Dead, F);

impl<F: Fn(&Watch) -> bool> Source for Unfinished<'_, F> {
    fn told(&self, host: &Host, watch: &Watch) -> Told {
        self.0.told(host, watch)
    }

    fn is_owed(&self, host: &Host, watch: &Watch, lost_at: Instant) -> bool {
        self.1(watch) && self.0.is_unfinished(host, watch, lost_at)
    }
}

impl Dead {
    /// Whether the sealer may not have finished with the host, if that lost something by then.
    fn is_unfinished(&self, host: &Host, watch: &Watch, lost_at: Instant) -> bool {
        let doubts = [self.away_since.get(&host.id).copied(), host.unstored_at, host.lost_unstored_at];
        let unheard_since = doubts.into_iter().flatten().fold(lost_at, Instant::min);
        unheard_since.min(self.kept_until[&watch.sealer]) <= watch.during.end + OUTLIVED_BY
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reading {
    Succession,
    Slot,
    /// What has been committed since the succession's reading. Only a process that started later has sealed after that time.
    Stragglers {
        sealed_by_unix_ms: u64,
    },
}

#[derive(Debug, Default)]
pub(crate) struct Inherited {
    /// The latest succession that this coordinator was given.
    succession: Option<Succession>,
    /// The sync that brought it: from when that was sent until it was answered.
    succeeded: Range<Instant>,
    reading: Option<Reading>,
    /// When to look for seals that were still on their way at the succession.
    stragglers_at: Option<Instant>,
    /// There were some, so the succession is read again.
    is_outdated: bool,
    sorting: Option<sorting::Sorting>,
    /// By their start, the slots in which a host that has returned was silent.
    slots_unread: BTreeSet<Instant>,
    /// The seals that slots have given since the last such return.
    seals_read: usize,
    /// Its watches are oldest first, so that a host whose table overflows forgets the oldest.
    pub watcher: Watcher,
    /// It is kept when the watches are done with.
    dead: Dead,
    pub peers: peers::Peers,
    read_at: Instant,
    calls: u64,
    /// For the store.
    pub settled_goodbyes: Vec<SettledGoodbye>,
}

impl Inherited {
    pub(crate) fn new() -> Self {
        Self { watcher: Watcher::new(RollCall::INHERITED + (2 << 40)), ..Self::default() }
    }

    /// Takes what a sync's answer says. One reading is in flight at a time, and the next sync starts the next.
    pub(crate) fn succeed(&mut self, succession: Option<Succession>, sync: Range<Instant>) -> Option<StoreRequest> {
        let last = self.succession.as_ref().map(|last| last.id);
        let succession =
            succession.filter(|new| self.reading.is_none() && (Some(new.id) != last || self.is_outdated))?;
        if Some(succession.id) != last {
            (self.stragglers_at, self.succeeded) = (Some(sync.end + OUTLIVED_BY), sync);
        }
        let Succession { live, since_unix_ms, .. } = self.succession.insert(succession);
        (self.reading, self.is_outdated) = (Some(Reading::Succession), false);
        Some(StoreRequest::Watched { live: live.clone(), during_unix_us: *since_unix_ms * 1000..u64::MAX })
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// Looks for stragglers, or reads the next slot in which a host that has returned was silent.
    pub(crate) fn read_back(&mut self, fleet: &mut Fleet, clock: RemoteClock, now: Instant) -> Option<StoreRequest> {
        let live = self.succession.as_ref().filter(|_| self.reading.is_none())?.live.clone();
        if self.stragglers_at.take_if(|at| *at <= now).is_some() {
            let since_unix_us = clock.remote_us(self.succeeded.start, now);
            self.reading = Some(Reading::Stragglers { sealed_by_unix_ms: since_unix_us / 1000 });
            return Some(StoreRequest::Watched { live, during_unix_us: since_unix_us..u64::MAX });
        }
        let returned = fleet.hosts.iter_mut().filter(|host| host.link.is_some());
        for since in returned.filter_map(|host| host.silent_since.take()) {
            // The roster's clock stands still while no coordinator reports, so its date may be late.
            let first = next_beat(since - millis(EXPIRE_MS), SLOT) - SLOT;
            self.seals_read = 0;
            self.slots_unread.extend((first.0..now.0).step_by(SLOT.0 as usize).map(Instant));
        }
        let start = self.slots_unread.pop_first()?;
        self.reading = Some(Reading::Slot);
        let during_unix_us = clock.remote_us(start, now)..clock.remote_us(start + SLOT + DELIVERY, now);
        Some(StoreRequest::Watched { live, during_unix_us })
    }

    fn note_absences(&mut self, clock: RemoteClock, fleet: &mut Fleet, now: Instant) {
        let away = self.succession.iter().flat_map(|succession| &succession.away_since_unix_ms);
        self.dead.away_since = away.map(|&(id, unix_ms)| (id, clock.earliest(unix_ms, now).instant())).collect();
        // A host that expired and is back is in the roster like any other.
        for (&id, &since) in self.dead.away_since.iter().filter(|(_, since)| now - **since >= millis(EXPIRE_MS)) {
            fleet.find(id).into_iter().for_each(|index| _ = fleet[index].silent_since.get_or_insert(since));
        }
    }

    /// Asks for the cursors of each pool that has not had its replay, again if its link has been replaced.
    pub(crate) fn tick(&mut self, fleet: &mut Fleet, rulings: &mut Rulings, key: ClusterKey, now: Instant) {
        if let Some(succession) = self.succession.as_ref().filter(|_| self.reading == Some(Reading::Succession)) {
            let is_unread = |sealer| !succession.live.contains(&sealer) && !self.dead.kept_until.contains_key(&sealer);
            self.peers.rule(is_unread, fleet, rulings, now);
        }
        if self.watcher.watches().is_empty() {
            return;
        }
        self.judge_listed_goodbyes(fleet, rulings, now);
        for index in fleet.indices() {
            self.rule_on_unheard_goodbye(&fleet[index], rulings, now);
            self.recall(fleet, index, key, now);
            let host = &fleet[index];
            let is_due = match host.replay {
                Replay::Unasked => true,
                Replay::Asked { generation, .. } => generation != host.generation,
                Replay::Done(epoch) => epoch != host.info.epoch,
            };
            if host.departure.is_some() {
                self.review_duty(host, rulings, now);
            } else if is_due && host.link.is_some() {
                self.replay(fleet, index, Default::default(), 0, now);
            }
        }
        self.watcher.tick(fleet, &mut Turn::new(&self.dead, rulings, now));
        if now - self.read_at > millis(EXPIRE_MS) && self.watcher.first_open().is_none() {
            self.watcher.inherit(Vec::new(), now);
            (self.dead.away_since, self.dead.recalls) = Default::default();
        }
    }

    pub(crate) fn take_answer(
        &mut self,
        fleet: &mut Fleet,
        rulings: &mut Rulings,
        index: HostIndex,
        answer: &RollAnswer,
        now: Instant,
    ) {
        if self.watcher.take_answer((fleet, index), answer, &mut Turn::new(&self.dead, rulings, now)) {
            return;
        }
        let host = &mut fleet[index];
        self.take_recalled(host, answer, rulings, now);
        let Replay::Asked { round, next, at, .. } = host.replay else { return };
        if round != answer.round {
            return;
        }
        host.take_word(answer, at, now);
        if next == 0 {
            self.begin_recall(host, answer, now);
        }
        // A host with a stock SDK must keep its own watches.
        let cursors = || answer.cursors.iter().filter(|cursor| cursor.noted_until_ms.is_none() || !host.info.uncounted);
        let pool_made_at = host.clock.earliest(host.pool_made_at_ms, now).instant();
        let is_missed = |watch: &Watch| {
            let has_had = cursors().any(|cursor| cursor.sealer == watch.sealer && watch.round < cursor.next);
            !has_had && pool_made_at <= watch.during.end
        };
        match fill(&self.watcher, next, is_missed) {
            (asked, _) if asked.iter().all(Fingerprints::is_empty) => self.end_replay(host, answer, now),
            (asked, next) => self.replay(fleet, index, asked, next, now),
        }
    }

    /// The pool says only when it last declined a watch, so it may have declined any that had begun by then.
    fn end_replay(&mut self, host: &mut Host, answer: &RollAnswer, now: Instant) {
        host.replay = Replay::Done(host.info.epoch);
        let date = |at_ms| host.clock.latest(at_ms, now).instant();
        let watcher = &mut self.watcher;
        watcher.renew(host, watcher.first_watched_at(date(host.pool_made_at_ms)));
        let declined_at = answer.declined_at_ms.map_or(LONG_AGO, date);
        let declined = watcher.next_of(host)..watcher.first_begun_after(declined_at + TIME_TO_VOUCH);
        let is_owed = |&place: &u64| watcher.get(place).is_some_and(|watch| self.dead.is_owed(host, watch, NEVER));
        watcher.distrust(host, declined.filter(is_owed).collect(), LONG_AGO);
    }

    fn replay(&mut self, fleet: &mut Fleet, index: HostIndex, asked: Asked, next: usize, now: Instant) {
        let round = self.call(fleet, index, RollCall { asked, ..RollCall::default() });
        fleet[index].replay = Replay::Asked { generation: fleet[index].generation, round, next, at: now };
    }

    /// Returns the call's round.
    fn call(&mut self, fleet: &mut Fleet, index: HostIndex, call: RollCall) -> u64 {
        self.calls += 1;
        let round = RollCall::INHERITED + self.calls;
        fleet.send(index, ToAgent::RollCall(Box::new(RollCall { round, ..call })));
        round
    }
}

pub(super) fn watch_began_unix_ms(until_unix_s: u64) -> u64 {
    (until_unix_s * 1000).saturating_sub(WATCH.0 as u64 / 1000)
}

/// The store's clock gives no upper bound on a time to come, so a watch is dated by its start.
pub(super) fn watch_began_by(until_unix_s: u64, clock: RemoteClock, now: Instant) -> Instant {
    clock.latest(watch_began_unix_ms(until_unix_s), now).instant()
}

/// One call's worth of the wanted watches from `next` on, and the watch that follows them.
fn fill(watcher: &Watcher, mut next: usize, is_wanted: impl Fn(&Watch) -> bool) -> (Asked, usize) {
    let (mut asked, mut bytes): ([Vec<u8>; Class::ALL.len()], _) = (Default::default(), 0);
    while let Some(watch) = watcher.watches().get(next).filter(|_| bytes < BYTES_AT_ONCE) {
        next += 1;
        for (asked, fingerprints) in asked.iter_mut().zip(&watch.fingerprints).filter(|_| is_wanted(watch)) {
            asked.extend_from_slice(fingerprints);
            bytes += fingerprints.len();
        }
    }
    (asked.map(|listed| Fingerprints::Listed(listed.into())), next)
}
