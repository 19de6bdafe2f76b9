//! The pools that have fallen silent, and which of the calls that reach this host may have been in flight at them.
//!
//! A pool lived until its last checkpoint, or until it sent its latest call. The requests on its list may have been in flight then,
//! and so may those of its last moments. A call's number says when it was sent, however long it has waited in a backlog.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use backtrail_model::trail::{TrailKey, began_inside};
use backtrail_model::{ClusterKey, Fingerprint, HostId, Text, TraceId};
use backtrail_wire::in_flight::{FoundEntry, LostEntry, REMEMBERED_MS};

use super::recent_calls::{Call, PoolKey};
use super::{Map, new_map};

/// Coordinators report one loss up to a heartbeat apart, and the last has the newest checkpoint.
pub const GATHERING_MS: u64 = 800;
/// The wait before a loss that too few coordinators have reported is looked at again.
pub const RECOUNT_MS: u64 = 250;
/// A dead host sent its calls within this time of its last sign of life, which is a heartbeat with room to spare.
pub const LAST_CALL_MS: u64 = 2_000;
/// All calls of a pool that dies within this time of falling silent may have been in flight, since no list covers them.
const BRIEF_LIFE_MS: u64 = 20_000;
/// A host that has served on has this long to be heard again. It is half the usual horizon, so the spans are still held.
const SETTLED_MS: u64 = 30_000;
/// It also has this long after its latest call.
const QUIET_MS: u64 = 10_000;
/// Hosts that were cut off together have their links again within this time of each other.
const REDIAL_MS: u64 = 20_000;
/// The estimate of a pool's clock may be behind by this much.
const CLOCK_SLACK_MS: u64 = 10_000;
/// Of the late calls that have no time, the latest are kept: as many as Linux queues for one socket.
const MOST_UNTIMED: usize = 4_096;
/// Past this many listed requests, the oldest losses give up their lists.
const MOST_LISTED: usize = 1 << 18;

/// So many stranded traces are remembered, in about 10 MB.
const MOST_STRANDED: usize = 1 << 15;

/// A call that may have been in flight.
#[derive(Clone, Copy, Debug)]
struct Suspect {
    trace: TraceId,
    caller: PoolKey,
    /// A late bound on when it was sent, or `None` if its request is listed.
    sent_ms: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Loss {
    name: Text,
    epoch_tag: u32,
    /// The last sign of life that a coordinator had, and the time from which any request may have been open.
    pub heard_ms: u64,
    unlisted_since_ms: u64,
    /// The same with the requests for which the list had no room.
    pub omitted_since_ms: u64,
    pub open: Vec<Fingerprint>,
    has_consumers: bool,
    /// As in [`LostEntry::is_blind`].
    is_blind: bool,
    /// How far the clock in its calls' numbers is ahead of this host's.
    clock_ahead_ms: Option<i64>,
    /// When it was first reported here, and the coordinators that have reported it.
    pub reported_ms: u64,
    pub reporters: BTreeSet<HostId>,
    /// `None` once it is confirmed.
    pub due_ms: Option<u64>,
    /// An early bound on when it sent its latest call, if that was after it fell silent.
    lived_ms: u64,
    /// When the latest call began that showed a longer life, or that may have.
    stirred_ms: Option<u64>,
    /// When a coordinator heard the pool again.
    pub found_ms: u64,
    suspects: Vec<Suspect>,
    /// Late calls with no time, which a backlog and a live host explain alike.
    untimed: VecDeque<Suspect>,
    /// When to look at those two again.
    next_ms: Option<u64>,
}

impl Loss {
    fn is_late(&self, ms: u64) -> bool {
        ms > self.heard_ms + LAST_CALL_MS
    }

    /// Whether some coordinator has had a checkpoint from well after that time.
    pub fn was_heard_after(&self, ms: u64) -> bool {
        !self.is_blind && self.heard_ms > ms + LAST_CALL_MS
    }

    /// Whether no coordinator has had a checkpoint, and a call has come that may have been sent after their reports.
    pub fn has_outlived_blind_report(&self) -> bool {
        self.is_blind && self.is_late(self.last_call_ms())
    }

    /// When the latest call came that the pool may have sent after it fell silent.
    pub fn last_call_ms(&self) -> u64 {
        self.stirred_ms.max(self.untimed.back().and_then(|it| it.sent_ms)).unwrap_or(0)
    }

    /// From when the pool is taken for dead, after a call at `called_ms`. `None` if it has been heard again.
    fn dead_from_ms(&self, called_ms: Option<u64>) -> Option<u64> {
        let until_ms = called_ms.map_or(0, |ms| (ms + QUIET_MS).max(self.heard_ms + SETTLED_MS));
        (!self.is_late(self.found_ms)).then_some(until_ms)
    }

    /// Takes what this pool's call shows of its life. Returns a late bound on its sending, if its number has one.
    #[inline]
    fn weigh(&mut self, call: &Call) -> Option<u64> {
        let Some((sent, ahead_ms)) = call.sent.zip(self.clock_ahead_ms) else {
            self.stirred_ms = self.stirred_ms.max(Some(call.began_ms).filter(|&ms| self.is_late(ms)));
            return None;
        };
        let ceiling_ms = call.began_ms + CLOCK_SLACK_MS;
        let second_ms = ceiling_ms.saturating_sub(sent.age_ms(ceiling_ms.saturating_add_signed(ahead_ms)));
        if self.is_late(second_ms) && second_ms > self.lived_ms {
            (self.lived_ms, self.stirred_ms) = (second_ms, self.stirred_ms.max(Some(call.began_ms)));
        }
        Some(call.began_ms.min(second_ms + 999))
    }

    /// Whether the request was listed, omitted from the list, or of the pool's last moments.
    fn may_have_served(&self, suspect: &Suspect) -> bool {
        let is_of_last_moments =
            |ms| self.lived_ms <= self.heard_ms + BRIEF_LIFE_MS || ms + LAST_CALL_MS > self.lived_ms;
        suspect
            .sent_ms
            .is_none_or(|ms| ms >= self.omitted_since_ms && (ms < self.unlisted_since_ms || is_of_last_moments(ms)))
    }
}

/// A request that may have been in flight at these hosts.
#[derive(Debug, Default)]
pub struct Stranded {
    pub hosts: BTreeSet<Text>,
    pub is_listed: bool,
}

#[derive(Debug)]
pub struct Losses {
    key: ClusterKey,
    pub trail_key: Option<TrailKey>,
    pub by_pool: Map<PoolKey, Loss>,
    /// The confirmed losses, by the requests that they list and by what a trace's ID shows of its entry.
    listed: BTreeSet<(Fingerprint, PoolKey)>,
    by_epoch_tag: BTreeSet<(u32, PoolKey)>,
    /// For a pool and a coordinator whose last word of it is that its agent stopped: when it was last heard, and when that was told.
    pub stops: BTreeMap<(PoolKey, HostId), (u64, u64)>,
    /// The traces that have been stranded here, each with the hosts at which it was and the latest time of that.
    stranded: BTreeMap<TraceId, (BTreeSet<Text>, u64)>,
    /// When they next need a look.
    pub due_ms: Option<u64>,
}

fn pools_with<T: Ord + Copy>(index: &BTreeSet<(T, PoolKey)>, key: T) -> impl Iterator<Item = PoolKey> {
    index.range((key, PoolKey::UNKNOWN)..).take_while(move |it| it.0 == key).map(|&(_, pool)| pool)
}

impl Losses {
    pub fn new(key: ClusterKey) -> Self {
        Self {
            key,
            trail_key: None,
            by_pool: new_map(key),
            listed: BTreeSet::new(),
            by_epoch_tag: BTreeSet::new(),
            stops: BTreeMap::new(),
            stranded: BTreeMap::new(),
            due_ms: None,
        }
    }

    /// A host that `may_be_restarting` gets time to dial.
    pub fn report(&mut self, entry: &LostEntry, at_ms: u64, reporter: HostId, may_be_restarting: bool, now_ms: u64) {
        // Old news comes to a host that was cut off, and the lost one may be just about to come back too.
        let is_old_news = u64::from(entry.silent_ms) > SETTLED_MS;
        let wait_ms = if is_old_news || may_be_restarting { REDIAL_MS } else { GATHERING_MS };
        let report = Loss {
            name: entry.name.clone(),
            epoch_tag: entry.crumb.epoch_tag,
            heard_ms: at_ms.saturating_sub(entry.silent_ms.into()),
            unlisted_since_ms: at_ms.saturating_sub(entry.unlisted_ms.into()),
            omitted_since_ms: at_ms.saturating_sub(entry.omitted_ms.max(entry.unlisted_ms).into()),
            open: Fingerprint::read_all(&entry.open).collect(),
            has_consumers: entry.has_consumers || entry.is_blind(),
            is_blind: entry.is_blind(),
            clock_ahead_ms: entry.clock_ms.map(|clock_ms| clock_ms.wrapping_sub(at_ms) as i64),
            reported_ms: now_ms,
            reporters: [reporter].into(),
            due_ms: Some(now_ms + wait_ms),
            ..Loss::default()
        };
        let pool = entry.crumb.into();
        match self.by_pool.get_mut(&pool) {
            Some(known) if report.is_blind && known.found_ms <= known.heard_ms => _ = known.reporters.insert(reporter),
            Some(known) if !known.is_blind && !known.is_late(report.heard_ms) => {
                known.reporters.insert(reporter);
                known.has_consumers |= report.has_consumers;
                known.heard_ms = known.heard_ms.max(report.heard_ms);
                if known.name.is_empty() {
                    (known.name, known.clock_ahead_ms) = (report.name, report.clock_ahead_ms);
                }
                if known.due_ms.is_some() && known.unlisted_since_ms < report.unlisted_since_ms {
                    (known.unlisted_since_ms, known.open) = (report.unlisted_since_ms, report.open);
                    known.omitted_since_ms = report.omitted_since_ms;
                    known.clock_ahead_ms = report.clock_ahead_ms;
                }
            }
            known => {
                // One coordinator may have lost touch with the host long before the others did.
                let votes = known.filter(|it| it.due_ms.is_some() || it.is_blind).map(|it| &mut it.reporters);
                let mut reporters = votes.map(std::mem::take).unwrap_or_default();
                reporters.insert(reporter);
                self.forget(pool);
                self.by_pool.insert(pool, Loss { reporters, ..report });
            }
        }
    }

    pub fn note_found(&mut self, entry: &FoundEntry, at_ms: u64, reporter: HostId, now_ms: u64) {
        let (pool, heard_ms) = (entry.crumb.into(), at_ms.saturating_sub(entry.silent_ms.into()));
        match entry.has_stopped {
            true => self.stops.insert((pool, reporter), (heard_ms, now_ms)),
            false => self.stops.remove(&(pool, reporter)),
        };
        self.by_pool.get_mut(&pool).into_iter().for_each(|loss| loss.found_ms = loss.found_ms.max(heard_ms));
    }

    /// Returns whether the trace has been stranded before, and not at all of these hosts.
    pub fn strand(&mut self, trace: TraceId, hosts: &BTreeSet<Text>, now_ms: u64) -> bool {
        if self.stranded.len() >= MOST_STRANDED && !self.stranded.contains_key(&trace) {
            return false;
        }
        let (known, at_ms) = self.stranded.entry(trace).or_default();
        let is_further = !known.is_empty() && !hosts.is_subset(known);
        known.extend(hosts.iter().cloned());
        *at_ms = now_ms;
        is_further
    }

    /// Lets records match a loss that most coordinators have reported.
    pub fn confirm(&mut self, pool: PoolKey) {
        let loss = &self.by_pool[&pool];
        self.by_epoch_tag.insert((loss.epoch_tag, pool));
        self.listed.extend(loss.open.iter().map(|&listed| (listed, pool)));
    }

    fn forget(&mut self, pool: PoolKey) {
        let Some(loss) = self.by_pool.remove(&pool) else { return };
        self.by_epoch_tag.remove(&(loss.epoch_tag, pool));
        loss.open.iter().for_each(|&listed| _ = self.listed.remove(&(listed, pool)));
    }

    /// Forgets the old losses, and the oldest lists while there are too many. Old news has time to be acted on.
    pub fn sweep(&mut self, now_ms: u64) {
        let ends_ms = |loss: &Loss| (loss.heard_ms + REMEMBERED_MS).max(loss.reported_ms + REDIAL_MS + SETTLED_MS);
        let old = self.by_pool.iter().filter(|(_, loss)| ends_ms(loss) <= now_ms);
        Vec::from_iter(old.map(|(&pool, _)| pool)).into_iter().for_each(|pool| self.forget(pool));
        self.stops.retain(|_, (_, told_ms)| now_ms < *told_ms + REMEMBERED_MS);
        self.stranded.retain(|_, (_, at_ms)| now_ms < *at_ms + REMEMBERED_MS);
        while self.listed.len() > MOST_LISTED {
            let lists = self.by_pool.iter_mut().filter(|(_, loss)| loss.due_ms.is_none() && !loss.open.is_empty());
            let Some((&pool, oldest)) = lists.min_by_key(|(_, loss)| loss.heard_ms) else { break };
            std::mem::take(&mut oldest.open).into_iter().for_each(|listed| _ = self.listed.remove(&(listed, pool)));
        }
        let next_ms = self.by_pool.values().map(|loss| loss.due_ms.unwrap_or_else(|| ends_ms(loss))).min();
        // Losses that fall due close together share one look at the calls.
        self.due_ms = next_ms.map(|due_ms| due_ms.max(now_ms + RECOUNT_MS));
    }

    pub fn review_by(&mut self, due_ms: u64) {
        self.due_ms = Some(self.due_ms.map_or(due_ms, |known_ms| known_ms.min(due_ms)));
    }

    /// Keeps the call for each confirmed loss that `is_wanted`, and at which it may have been in flight.
    /// A trailed call counts only if its own caller was lost. The walk leads to any other from its live caller.
    #[inline]
    pub fn note_call(&mut self, call: &Call, now_ms: u64, is_wanted: impl Fn(PoolKey) -> bool) {
        let (mut sent_ms, mut entries) = (None, [None; 2]);
        if let Some(caller) = self.by_pool.get_mut(&call.caller) {
            sent_ms = caller.weigh(call);
            // Nothing tells a consumer's call from an inner visit's.
            entries = [Some(call.entry), Some(call.caller).filter(|&it| caller.has_consumers && it != call.entry)];
        } else if call.caller != PoolKey::UNKNOWN || self.by_epoch_tag.is_empty() {
            return;
        } else if let Some(key) = self.trail_key.filter(|_| began_inside(call.trace)) {
            let mut named = pools_with(&self.by_epoch_tag, key.entry_of(call.trace));
            entries = [named.next(), named.next()];
        }
        let listers = self.note_if_listed(call, now_ms, &is_wanted);
        let suspect = Suspect { trace: call.trace, caller: call.caller, sent_ms: sent_ms.or(Some(call.began_ms)) };
        for pool in entries.into_iter().flatten().filter(|pool| is_wanted(*pool) && !listers.contains(pool)) {
            self.suspect(pool, suspect, sent_ms.is_some(), now_ms);
        }
    }

    /// The same for the losses that list the call's request, which it returns.
    pub fn note_if_listed(&mut self, call: &Call, now_ms: u64, is_wanted: impl Fn(PoolKey) -> bool) -> Vec<PoolKey> {
        let listers = Vec::from_iter(pools_with(&self.listed, self.key.fingerprint(call.trace)));
        for &pool in listers.iter().filter(|&&pool| is_wanted(pool)) {
            self.suspect(pool, Suspect { trace: call.trace, caller: call.caller, sent_ms: None }, true, now_ms);
        }
        listers
    }

    #[inline]
    pub fn has_lists(&self) -> bool {
        !self.listed.is_empty()
    }

    fn suspect(&mut self, pool: PoolKey, suspect: Suspect, is_dated: bool, now_ms: u64) {
        let Some(loss) = self.by_pool.get_mut(&pool).filter(|loss| loss.due_ms.is_none()) else { return };
        let Some(dead_ms) = loss.dead_from_ms(loss.stirred_ms).filter(|_| loss.may_have_served(&suspect)) else {
            return;
        };
        if is_dated || !suspect.sent_ms.is_some_and(|ms| loss.is_late(ms)) {
            loss.suspects.push(suspect);
        } else {
            if loss.untimed.len() == MOST_UNTIMED {
                loss.untimed.pop_front();
            }
            loss.untimed.push_back(suspect);
        }
        loss.next_ms = Some(loss.next_ms.map_or(dead_ms, |next_ms| next_ms.min(dead_ms)));
        self.review_by(dead_ms.max(now_ms + RECOUNT_MS));
    }

    /// Takes out the calls whose entry and caller are both taken for dead, and drops those of which either has been heard again.
    pub fn settle(&mut self, now_ms: u64) -> BTreeMap<TraceId, Stranded> {
        let due = self.by_pool.iter().filter(|(_, loss)| loss.next_ms.is_some_and(|ms| ms <= now_ms));
        let mut stranded = BTreeMap::<_, Stranded>::new();
        for pool in Vec::from_iter(due.map(|(&pool, _)| pool)) {
            let loss = self.by_pool.get_mut(&pool).expect("it was just found");
            let [dead_ms, quiet_ms] = [loss.stirred_ms, Some(loss.last_call_ms())].map(|ms| loss.dead_from_ms(ms));
            let (mut suspects, mut untimed) = (std::mem::take(&mut loss.suspects), std::mem::take(&mut loss.untimed));
            let (loss, mut next_ms) = (&self.by_pool[&pool], None::<u64>);
            let mut waits = |suspect: &Suspect, entry_ms: Option<u64>| {
                let caller_ms = match self.by_pool.get(&suspect.caller) {
                    Some(caller) => caller.dead_from_ms(caller.stirred_ms),
                    None => (suspect.caller == PoolKey::UNKNOWN).then_some(0),
                };
                let Some((entry_ms, caller_ms)) = entry_ms.zip(caller_ms).filter(|_| loss.may_have_served(suspect))
                else {
                    return false;
                };
                let until_ms = entry_ms.max(caller_ms);
                if now_ms < until_ms {
                    next_ms = Some(next_ms.map_or(until_ms, |next_ms| next_ms.min(until_ms)));
                    return true;
                }
                let request = stranded.entry(suspect.trace).or_default();
                request.hosts.insert(loss.name.clone());
                request.is_listed |= suspect.sent_ms.is_none();
                false
            };
            suspects.retain(|suspect| waits(suspect, dead_ms));
            untimed.retain(|suspect| waits(suspect, quiet_ms));
            suspects.shrink_to_fit();
            untimed.shrink_to_fit();
            let loss = self.by_pool.get_mut(&pool).expect("it was just found");
            (loss.suspects, loss.untimed, loss.next_ms) = (suspects, untimed, next_ms);
        }
        self.by_pool.values().filter_map(|loss| loss.next_ms).min().into_iter().for_each(|ms| self.review_by(ms));
        stranded
    }
}
