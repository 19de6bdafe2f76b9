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
//! The heir also takes the last look that the dead would have taken as each watch ends, on each host that may have
//! declined or lost that watch. If a host loses records or its pool before that look, the heir [rules](crate::rulings) on the dead's seals.
//!
//! A succession reads only the last few minutes in which coordinators ran. When a host returns after longer, the heir also reads the dead ones'
//! seals from its silence, oldest first, for those that wait for it.

mod goodbyes;
mod peers;
mod sorting;

use std::collections::BTreeSet;
use std::ops::Range;

use backtrail_model::{Class, ClusterKey, Epoch, HostId, TraceId};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent};
use backtrail_wire::store::{EXPIRE_MS, SettledGoodbye, StoreRequest, Succession};
use foldhash::HashMap;

use super::looks::TIME_TO_VOUCH;
use super::unkept::TIME_TO_ANSWER;
use super::{Fleet, Host, RemoteClock};
use crate::ids::HostIndex;
use crate::rulings::{self, Loss, Lost, Rulings};
use crate::time::{DELIVERY, Instant, LONG_AGO, Micros, WATCH, millis, next_beat};

/// A call is filled to about this size, and a host has one at a time, so that a replay leaves room for asks.
const CALL_BYTES: usize = 512 << 10;
/// Older seals are read this much time at once, so that hosts which return together share the reading.
const SLOT: Micros = millis(600_000);
const PUT_OFF_FOR: Micros = millis(30_000);
/// A sealer needs this long after a watch to deal with a host's losses, if the store does not count that host as away.
const OUTLIVED_BY: Micros = DELIVERY.times(2);

/// A call's fingerprints, by class.
type Asked = [Fingerprints; Class::ALL.len()];

/// The traces of one process's round whose watch ends in the same second.
#[derive(Debug)]
struct Batch {
    sealer: u64,
    round: u64,
    /// A coordinator of 0.8.0 named these traces only to some hosts. They are judged again, and every host is sent them.
    is_by_notes: bool,
    /// No later than its watch began.
    began_at: Instant,
    watched_until: Instant,
    fingerprints: [Vec<u8>; Class::ALL.len()],
    traces: Vec<TraceId>,
    /// The number by which rulings name their seals. With none, a loss has each judged again.
    filed_under: Option<u64>,
    /// They have been handed over to be judged again.
    is_doubted: bool,
    /// When a loss last had them handed over, during their watch. That verdict takes in every earlier loss.
    judged_at: Option<Instant>,
    /// The sealer kept its watches until then at least.
    kept_until: Instant,
}

impl Batch {
    /// Whether its sealer may not have finished with a host that it had not heard since then.
    fn is_unfinished(&self, unheard_since: Instant) -> bool {
        unheard_since.min(self.kept_until) <= self.watched_until + OUTLIVED_BY
    }
}

/// How far a host has got with one succession's batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Replay {
    #[default]
    Unasked,
    /// On the link of this generation. Its answer comes after all the batches before `next`.
    Asked { generation: u32, round: u64, next: usize },
    /// The pool has been sent every batch, and has declined none since `declined_at`.
    Done { epoch: Epoch, declined_at: Instant },
}

/// How far a host has got with the last looks.
#[derive(Clone, Copy, Debug, Default)]
struct Looks {
    /// The batches before this one need none.
    next: usize,
    /// The link's generation and the round of a call that has no answer yet, and the batch that follows its last.
    asked: Option<(u32, u64, usize)>,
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
    /// The start of the slot that was asked for last.
    last_slot: Instant,
    /// The slots that the store could read only in part, each after the time at which it is read again.
    slots_put_off: BTreeSet<(Instant, Instant)>,
    /// The seals that slots have given since the last such return.
    seals_read: usize,
    /// Oldest first, so that a host whose table overflows forgets the oldest.
    batches: Vec<Batch>,
    /// Those of the batches. They are kept when the batches are done with.
    sealers: BTreeSet<u64>,
    goodbyes: goodbyes::Goodbyes,
    pub peers: peers::Peers,
    looks: HashMap<HostId, Looks>,
    /// The batches before this place have been ruled on for that loss, where they need it.
    ruled: HashMap<(HostId, Lost), usize>,
    /// The hosts that the dead may not have heard from since then.
    away_since: HashMap<HostId, Instant>,
    read_at: Instant,
    calls: u64,
    /// The traces whose late work a host may have lost, for the caller to take.
    pub doubted: Vec<TraceId>,
    /// Likewise, for the store.
    pub settled_goodbyes: Vec<SettledGoodbye>,
}

impl Inherited {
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
        self.slots_unread.extend(self.slots_put_off.extract_if(..(now, LONG_AGO), |_| true).map(|(_, start)| start));
        let start = self.slots_unread.pop_first()?;
        (self.reading, self.last_slot) = (Some(Reading::Slot), start);
        let during_unix_us = clock.remote_us(start, now)..clock.remote_us(start + SLOT + DELIVERY, now);
        Some(StoreRequest::Watched { live, during_unix_us })
    }

    /// Has the slot that is being read asked for again later, so that a succession need not wait for the bucket.
    pub(crate) fn put_off_slot(&mut self, now: Instant) {
        if self.reading == Some(Reading::Slot) {
            self.slots_put_off.insert((now + PUT_OFF_FOR, self.last_slot));
        }
    }

    fn note_absences(&mut self, clock: RemoteClock, fleet: &mut Fleet, now: Instant) {
        let away = self.succession.iter().flat_map(|succession| &succession.away_since_unix_ms);
        self.away_since = away.map(|&(id, unix_ms)| (id, clock.earliest(unix_ms, now).instant())).collect();
        // A host that expired and is back is in the roster like any other.
        for (&id, &since) in self.away_since.iter().filter(|(_, since)| now - **since >= millis(EXPIRE_MS)) {
            fleet.find(id).into_iter().for_each(|index| _ = fleet[index].silent_since.get_or_insert(since));
        }
    }

    /// Asks for the cursors of each pool that has not had its replay, again if its link has been replaced.
    pub(crate) fn tick(&mut self, fleet: &mut Fleet, rulings: &mut Rulings, key: ClusterKey, now: Instant) {
        if let Some(succession) = self.succession.as_ref().filter(|_| self.reading == Some(Reading::Succession)) {
            let is_unread = |sealer| !succession.live.contains(&sealer) && !self.sealers.contains(&sealer);
            self.peers.rule(is_unread, fleet, rulings, now);
        }
        if self.batches.is_empty() {
            return;
        }
        let ended = self.batches.partition_point(|batch| batch.watched_until + TIME_TO_VOUCH < now);
        let overdue = self.batches.partition_point(|batch| batch.watched_until + TIME_TO_ANSWER < now);
        self.judge_listed_goodbyes(fleet, rulings, now);
        for index in fleet.indices() {
            self.rule_on_losses(&fleet[index], rulings, now);
            self.give_up_on(&fleet[index], overdue, rulings, now);
            self.judge_goodbye(&fleet[index], rulings, key, now);
            self.take_last_look(fleet, index, ended, now);
            let host = &fleet[index];
            let is_due = match host.replay {
                Replay::Unasked => true,
                Replay::Asked { generation, .. } => generation != host.generation,
                Replay::Done { epoch, .. } => epoch != host.info.epoch,
            };
            if is_due && host.link.is_some() {
                self.replay(fleet, index, Default::default(), 0);
            }
        }
        // A silent host is owed its last look until it is back, or has expired and has had its gap.
        let is_done = |host: &Host| {
            let has_looked = self.looks.get(&host.id).is_some_and(|looks| looks.next == self.batches.len());
            has_looked || host.departure.is_some()
        };
        if now - self.read_at > millis(EXPIRE_MS) && fleet.iter().all(|(_, host)| is_done(host)) {
            (self.batches, self.looks, self.ruled, self.away_since) = Default::default();
        }
    }

    /// Rules on each batch whose watch the host had not vouched for when it lost records, its pool, or its place in the roster.
    fn rule_on_losses(&mut self, host: &Host, rulings: &mut Rulings, now: Instant) {
        if host.departure.is_none() {
            self.ruled.remove(&(host.id, Lost::Host));
        }
        for (lost, at) in losses(host, now) {
            let unstored_at = if lost == Lost::Pool { host.lost_unstored_at } else { host.unstored_at };
            let unstored = unstored_at.filter(|_| lost != Lost::Dropped).map(|at| self.first_watched_at(at));
            let unvouched = self.looked_until(host).min(unstored.unwrap_or(usize::MAX));
            let ruled = self.ruled.entry((host.id, lost)).or_default();
            let from = unvouched.max(*ruled);
            *ruled = from.max(self.batches.partition_point(|batch| batch.began_at <= at));
            let batches = from..*ruled;
            self.cast_doubt(batches, host, (lost, at), rulings, now);
        }
    }

    /// Rules on the first `overdue` batches, where a host in the roster has yet to answer for their watch.
    fn give_up_on(&mut self, host: &Host, overdue: usize, rulings: &mut Rulings, now: Instant) {
        let unvouched = self.looked_until(host);
        if unvouched < overdue && host.departure.is_none() && now - self.read_at > OUTLIVED_BY {
            let ruled = self.ruled.insert((host.id, Lost::Contact), overdue).unwrap_or_default();
            self.cast_doubt(unvouched.max(ruled)..overdue, host, (Lost::Contact, now), rulings, now);
        }
    }

    /// The host needs no last look at the batches before this place.
    fn looked_until(&self, host: &Host) -> usize {
        self.looks.get(&host.id).map_or(0, |looks| looks.next)
    }

    fn first_watched_at(&self, time: Instant) -> usize {
        self.batches.partition_point(|batch| batch.watched_until < time)
    }

    fn cast_doubt(
        &mut self,
        batches: Range<usize>,
        host: &Host,
        loss: (Lost, Instant),
        rulings: &mut Rulings,
        now: Instant,
    ) {
        self.rule(batches.clone(), host, loss, rulings);
        self.judge_unfiled(batches, host, loss.1, now);
    }

    /// Hands over the seals that the loss concerns and no ruling can name, such as those of version 0.5.0.
    fn judge_unfiled(&mut self, batches: Range<usize>, host: &Host, lost_at: Instant, now: Instant) {
        for place in Vec::from_iter(self.owed_for(batches, host, lost_at)) {
            let batch = &mut self.batches[place];
            if batch.filed_under.is_none() && batch.judged_at.is_none_or(|judged_at| judged_at < lost_at.min(now)) {
                batch.judged_at = Some(now);
                self.doubted.extend(&batch.traces);
            }
        }
    }

    fn rule(&self, batches: Range<usize>, host: &Host, (lost, at): (Lost, Instant), rulings: &mut Rulings) {
        for batch in self.owed_for(batches, host, at).map(|place| &self.batches[place]) {
            let Some(number) = batch.filed_under else { continue };
            let named = rulings::Batch { sealer: batch.sealer, number, asked_at: batch.began_at };
            rulings.doubt(named, &Loss { host: host.info.name.clone(), lost, at }, batch.traces.iter().copied());
        }
    }

    /// Asks about the first `ended` batches once more, unless the pool was there for their watch and has vouched for it.
    fn take_last_look(&mut self, fleet: &mut Fleet, index: HostIndex, ended: usize, now: Instant) {
        let host = &fleet[index];
        let mut looks = self.looks.get(&host.id).copied().unwrap_or_default();
        if host.departure.as_ref().is_some_and(|departure| departure.is_orderly) {
            return;
        }
        let is_asked = looks.asked.is_some_and(|(generation, ..)| generation == host.generation);
        if looks.next >= ended || is_asked || (host.link.is_none() && host.vanished_at().is_none()) {
            return;
        }
        let id = host.id;
        let first_start = self.batches[looks.next].began_at;
        if host.link.is_none() {
            // It is still owed its last look, in case it comes back.
            return self.doubt(looks.next..ended, host, None, now);
        }
        let Some(kept) = self.kept_by(host, looks.next..ended, now) else { return };
        if !kept.is_empty() {
            looks = Looks { next: kept.end, ..Looks::default() };
            self.doubt(kept, host, host.watching.dropped_at_ms, now);
        } else {
            let (asked, next) = fill(&self.batches[..ended], looks.next, |_| true);
            // A batch's time is rounded up, and has passed through the store's clock.
            let since_ms = host.clock.remote_us(first_start + millis(1000) - TIME_TO_VOUCH, now) / 1000;
            let call = RollCall { asked, is_last_look: true, since_ms, ..RollCall::default() };
            looks.asked = Some((host.generation, self.call(fleet, index, call), next));
        }
        self.looks.insert(id, looks);
    }

    /// The first of the batches, as far as the pool has vouched for their watches. `None` until it has said when it last declined one.
    fn kept_by(&self, host: &Host, ended: Range<usize>, now: Instant) -> Option<Range<usize>> {
        let Replay::Done { epoch, declined_at } = host.replay else { return None };
        let made_at = host.clock.latest(host.pool_made_at_ms, now).instant();
        let unheard_since = self.away_since.get(&host.id).copied().unwrap_or(now);
        let declined_at = declined_at.max(host.overlooked_at.unwrap_or(LONG_AGO));
        let is_kept = |batch: &&Batch| {
            let may_have_declined = declined_at >= batch.began_at - TIME_TO_VOUCH && batch.is_unfinished(unheard_since);
            (made_at..=host.watching.kept_accepted_at).contains(&batch.watched_until) && !may_have_declined
        };
        let kept = self.batches[ended.clone()].iter().take_while(is_kept).count();
        (epoch == host.info.epoch).then_some(ended.start..ended.start + kept)
    }

    /// Puts in doubt those of the batches, all ended, that no ruling can name and whose watch began before the host's latest loss.
    fn doubt(&mut self, batches: Range<usize>, host: &Host, lost_records_at_ms: Option<u64>, now: Instant) {
        for place in self.owed(batches, host, lost_records_at_ms, now) {
            if self.batches[place].filed_under.is_none() {
                self.judge_again(place);
            }
        }
    }

    fn judge_again(&mut self, place: usize) {
        let batch = &mut self.batches[place];
        if !std::mem::replace(&mut batch.is_doubted, true) {
            self.doubted.extend(&batch.traces);
        }
    }

    fn owed(&self, batches: Range<usize>, host: &Host, lost_records_at_ms: Option<u64>, now: Instant) -> Vec<usize> {
        let lost_records_at = lost_records_at_ms.map(|at_ms| host.clock.latest(at_ms, now).instant());
        let lost_at = host.vanished_at().or(lost_records_at.max(host.crashed_at(now)));
        lost_at.map_or(Vec::new(), |at| self.owed_for(batches, host, at).collect())
    }

    /// The places of those of the batches that a loss at that time concerns, and whose sealer may not have dealt with it.
    fn owed_for(&self, batches: Range<usize>, host: &Host, lost_at: Instant) -> impl Iterator<Item = usize> {
        let doubts = [self.away_since.get(&host.id).copied(), host.unstored_at, host.lost_unstored_at];
        let unheard_since = doubts.into_iter().flatten().fold(lost_at, Instant::min);
        let watched = batches.take_while(move |&place| self.batches[place].began_at <= lost_at);
        watched.filter(move |&place| self.batches[place].is_unfinished(unheard_since))
    }

    pub(crate) fn take_answer(
        &mut self,
        fleet: &mut Fleet,
        rulings: &mut Rulings,
        index: HostIndex,
        answer: &RollAnswer,
        now: Instant,
    ) {
        let host = &mut fleet[index];
        self.rule_on_losses(host, rulings, now);
        if let Some(looks) = self.looks.get_mut(&host.id)
            && let Some((.., next)) = looks.asked.take_if(|(_, round, _)| *round == answer.round)
        {
            let looked_at = std::mem::replace(&mut looks.next, next)..next;
            // A host that could not keep its watches may have evicted late work before this look.
            let lapsed_at = answer.declined_at_ms.max(answer.overlooked_at_ms);
            let lapsed_at = lapsed_at.map(|at_ms| host.clock.latest(at_ms, now).instant());
            let has_lapsed = lapsed_at >= Some(self.batches[looked_at.start].began_at - TIME_TO_VOUCH);
            let forgot_at_ms = answer.losses.forgot_at_ms.filter(|_| has_lapsed || !answer.has_kept_watches);
            if let Some(at_ms) = forgot_at_ms {
                self.rule(looked_at.clone(), host, (Lost::Forgotten, host.clock.latest(at_ms, now).instant()), rulings);
            }
            // Only a collection can say which trace it has evicted.
            if !answer.evicted.is_empty() {
                Vec::from_iter(self.owed_for(looked_at.clone(), host, now))
                    .into_iter()
                    .for_each(|it| self.judge_again(it));
            }
            self.doubt(looked_at, host, answer.losses.dropped_at_ms.max(forgot_at_ms), now);
        }
        if let (Replay::Done { declined_at, .. }, 0) = (&mut host.replay, answer.watch_ms) {
            *declined_at = now;
        }
        let Replay::Asked { round, next, .. } = host.replay else { return };
        if round != answer.round {
            return;
        }
        let pool_made_at = host.clock.earliest(host.pool_made_at_ms, now).instant();
        let is_missed = |batch: &Batch| {
            let has_had =
                answer.cursors.iter().any(|cursor| cursor.sealer == batch.sealer && batch.round < cursor.next);
            (!has_had || batch.is_by_notes) && pool_made_at <= batch.watched_until
        };
        match fill(&self.batches, next, is_missed) {
            (asked, _) if asked.iter().all(Fingerprints::is_empty) => {
                let declined_at = answer.declined_at_ms.map_or(LONG_AGO, |ms| host.clock.latest(ms, now).instant());
                host.replay = Replay::Done { epoch: host.info.epoch, declined_at };
            }
            (asked, next) => self.replay(fleet, index, asked, next),
        }
    }

    fn replay(&mut self, fleet: &mut Fleet, index: HostIndex, asked: Asked, next: usize) {
        let round = self.call(fleet, index, RollCall { asked, ..RollCall::default() });
        fleet[index].replay = Replay::Asked { generation: fleet[index].generation, round, next };
    }

    /// Returns the call's round.
    fn call(&mut self, fleet: &mut Fleet, index: HostIndex, call: RollCall) -> u64 {
        self.calls += 1;
        let round = RollCall::INHERITED + self.calls;
        fleet.send(index, ToAgent::RollCall(Box::new(RollCall { round, ..call })));
        round
    }
}

/// The host's latest loss of each sort, with a time that it is no later than.
fn losses(host: &Host, now: Instant) -> impl Iterator<Item = (Lost, Instant)> + use<> {
    let farewell = host.departure.as_ref().and_then(|departure| departure.farewell.as_ref());
    let dropped_at =
        farewell.and_then(|it| it.losses.dropped_at_ms).map(|at_ms| host.clock.latest(at_ms, now).instant());
    // Until the host's clock is measured, a pool of any age seems new.
    let crashed_at = match &host.departure {
        Some(departure) => host.crashed_at(now).map(|at| at.min(departure.at)),
        None => host.crashed_at(now).filter(|_| host.clock.is_measured()),
    };
    let losses = match host.vanished_at() {
        Some(at) => [(Lost::Host, Some(at)), (Lost::Dropped, host.dropped_at)],
        None => [(Lost::Pool, crashed_at), (Lost::Dropped, dropped_at.max(host.dropped_at))],
    };
    losses.into_iter().filter_map(|(lost, at)| Some((lost, at?)))
}

pub(super) fn watch_began_unix_ms(until_unix_s: u64) -> u64 {
    (until_unix_s * 1000).saturating_sub(WATCH.0 as u64 / 1000)
}

/// The store's clock gives no upper bound on a time to come, so a watch is dated by its start.
pub(super) fn watch_began_by(until_unix_s: u64, clock: RemoteClock, now: Instant) -> Instant {
    clock.latest(watch_began_unix_ms(until_unix_s), now).instant()
}

/// One call's worth of the wanted batches from `next` on, and the batch that follows them.
fn fill(batches: &[Batch], mut next: usize, is_wanted: impl Fn(&Batch) -> bool) -> (Asked, usize) {
    let (mut asked, mut bytes): ([Vec<u8>; Class::ALL.len()], _) = (Default::default(), 0);
    while let Some(batch) = batches.get(next).filter(|_| bytes < CALL_BYTES) {
        next += 1;
        for (asked, fingerprints) in asked.iter_mut().zip(&batch.fingerprints).filter(|_| is_wanted(batch)) {
            asked.extend_from_slice(fingerprints);
            bytes += fingerprints.len();
        }
    }
    (asked.map(|listed| Fingerprints::Listed(listed.into())), next)
}
