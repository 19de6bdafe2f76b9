//! The seals whose watchers did not know of a host in time. That host answers for each of them, or is its gap.
//!
//! A host serves from the start of its [stay](backtrail_wire::stays), and a watcher may learn of that stay much later. The seals that
//! were watched in between are read back from the store. Each sealer does that for its own seals, and the heir for those of the dead.
//!
//! | the host | a seal gets |
//! | --- | --- |
//! | holds or has evicted its trace | A new verdict |
//! | has lost records or a pool since the request can have begun | A gap for that loss |
//! | has a pool that is younger than its stay | A gap for the pool that it had before |
//! | has a stock SDK, and joined before the seal's search ended | The gap of such a host |
//! | does not answer | Its gap, and a new verdict when it is back |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use backtrail_model::{ClusterKey, Doubt, Fingerprint, HostId, RosterEntry, Text, TraceId};
use backtrail_proof::{Answer, Since};
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent};
use backtrail_wire::stays::{IN_TIME_MS, LateStay};
use backtrail_wire::store::{StoreRequest, Succession, Watched};

use super::inherited::watch_began_unix_ms;
use super::{Fleet, Host, RemoteClock, StoreStep};
use crate::rulings::{Batch, Loss, Lost, Rulings};
use crate::time::{DEADLINE, DELIVERY, HORIZON, Instant, Micros, WATCH, millis};

const IN_TIME: Micros = millis(IN_TIME_MS);
/// The commits that are read at once. In a storm that is half a million seals.
const SLOT: Micros = millis(10_000);
const MOST_DOUBLINGS: u32 = 4;
/// A host that another coordinator hears has this long to dial this one.
const TIME_TO_DIAL: Micros = millis(5000);
/// The seals that one call names at most, and those that all the hosts' calls name together.
const SEALS_AT_ONCE: (usize, usize) = (50_000, 1_000_000);

/// Some sealers' seals that one host has to answer for.
#[derive(Debug)]
struct Debt {
    host: Text,
    /// That of its late stay, if the store has one.
    number: Option<u64>,
    /// It concerns each watch that overlaps this time.
    unknown: Range<Instant>,
    sealers: Sealers,
    /// The host gets no gap for its silence before then.
    dials_by: Instant,
    /// The link's generation and the round of a call that has no answer yet.
    asked: Option<(u32, u64)>,
    /// It has been met for the seals in hand.
    is_met: bool,
}

#[derive(Debug)]
enum Sealers {
    Only(u64),
    AllBut(Vec<u64>),
}

#[derive(Debug)]
struct Seal {
    trace: TraceId,
    fingerprint: Fingerprint,
    sealer: u64,
    batch: Option<u64>,
    /// It takes in the whole watch.
    watched: Range<Instant>,
}

impl Sealers {
    fn has(&self, sealer: u64) -> bool {
        match self {
            Self::Only(only) => *only == sealer,
            Self::AllBut(others) => !others.contains(&sealer),
        }
    }
}

impl Debt {
    fn seals<'a>(&self, seals: &'a [Seal]) -> impl Iterator<Item = &'a Seal> {
        let overlaps = |seal: &Seal| seal.watched.end >= self.unknown.start && seal.watched.start <= self.unknown.end;
        seals.iter().filter(move |seal| overlaps(seal) && self.sealers.has(seal.sealer))
    }

    /// Gives the seals the host's gap. One that no ruling can name is judged again.
    fn doubt<'a>(
        &self,
        seals: impl Iterator<Item = &'a Seal>,
        (lost, at): (Lost, Instant),
        rulings: &mut Rulings,
        doubted: &mut Vec<TraceId>,
    ) {
        let mut batches: BTreeMap<(u64, u64), (Instant, Vec<TraceId>)> = BTreeMap::new();
        for seal in seals {
            let Some(number) = seal.batch else {
                doubted.push(seal.trace);
                continue;
            };
            let (asked_at, traces) = batches.entry((seal.sealer, number)).or_insert((seal.watched.start, Vec::new()));
            *asked_at = seal.watched.start.min(*asked_at);
            traces.push(seal.trace);
        }
        let loss = Loss { host: self.host.clone(), lost, at };
        for ((sealer, number), (asked_at, traces)) in batches {
            rulings.doubt(Batch { sealer, number, asked_at }, &loss, traces.into_iter());
        }
    }
}

/// One reading of the store, which serves all the debts that were known at its start.
#[derive(Debug, Default)]
struct Pass {
    debts: Vec<Debt>,
    /// It reads the commits from that moment backwards, since hosts are likeliest to hold the newest traces.
    begins_at: Instant,
    unread: Range<Instant>,
    /// How often the slot has doubled, over time in which nothing was stored.
    doublings: u32,
    is_reading: bool,
    read: std::vec::IntoIter<Watched>,
    in_hand: Vec<Seal>,
    /// A host that has not answered for those by then gets its gap, however well it is heard.
    answers_by: Instant,
    /// Those that it has met.
    sealers: BTreeSet<u64>,
    /// It follows another, for the seals that were then on their way.
    is_second: bool,
    /// That of the rulings, once all have been made.
    mark: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Latecomers {
    sealer: u64,
    /// The other processes that sync.
    peers: Vec<u64>,
    /// The late stays that have been taken up, each by its number and with the succession for which it last was.
    taken: BTreeMap<u64, Option<u64>>,
    waiting: Vec<Debt>,
    pass: Option<Pass>,
    second_passes: VecDeque<Pass>,
    settled: Vec<(u64, Vec<u64>)>,
    calls: u64,
    /// The traces to judge again, for the caller to take.
    pub doubted: Vec<TraceId>,
}

impl Fleet {
    /// The hosts whose stay is news in this roster, each with the time since when the roster has had it.
    pub(crate) fn newly_listed(&self, roster: &[RosterEntry]) -> Vec<(Text, u64)> {
        let known_unix_ms = |name| self.get(HostId::of(name)).map_or(0, |host| host.listed_unix_ms);
        let new = roster.iter().filter(|entry| ![0, known_unix_ms(&entry.info.name)].contains(&entry.listed_unix_ms));
        new.map(|entry| (entry.info.name.clone(), entry.listed_unix_ms)).collect()
    }
}

impl Latecomers {
    /// Its calls are numbered from here, well above those of [the heir](super::inherited).
    pub(crate) const FIRST_ROUND: u64 = RollCall::INHERITED + (1 << 40);

    pub(crate) fn new(sealer: u64) -> Self {
        Self { sealer, ..Self::default() }
    }

    /// A coordinator that could not read the roster is late for the stays that began meanwhile.
    pub(crate) fn note_listed(
        &mut self,
        listed: impl Iterator<Item = (Text, u64)>,
        fleet: &Fleet,
        store_clock: RemoteClock,
        now: Instant,
    ) {
        for (host, unix_ms) in listed {
            self.owe_own(host, None, store_clock.latest(unix_ms, now).instant()..now, now + TIME_TO_DIAL, fleet);
        }
    }

    /// The store has ignored a goodbye of that time. This coordinator had stopped asking the host, which has had a stay since.
    pub(crate) fn note_rejoined(&mut self, id: HostId, left_at: Instant, fleet: &Fleet, now: Instant) {
        if let Some(host) = fleet.get(id) {
            self.owe_own(host.info.name.clone(), None, left_at..now, now + TIME_TO_DIAL, fleet);
        }
    }

    /// Takes the store's late stays. `live` has the processes that sync, and a succession makes this one the heir of the others.
    pub(crate) fn note_late(
        &mut self,
        stays: Vec<LateStay>,
        (live, succession): (Vec<u64>, Option<Succession>),
        fleet: &Fleet,
        (clock, step): (RemoteClock, StoreStep),
        now: Instant,
    ) {
        self.peers = live.iter().copied().filter(|&sealer| sealer != self.sealer).collect();
        let taken = std::mem::take(&mut self.taken);
        for LateStay { number, host, unlisted_unix_ms, was_heard, settled_for } in stays {
            let began_at = clock.earliest(step.earliest(unlisted_unix_ms.start), now).instant();
            let unknown = began_at..clock.latest(step.latest(unlisted_unix_ms.end), now).instant() + IN_TIME;
            let (dials_by, heir_of) = (if was_heard { now + TIME_TO_DIAL } else { now }, taken.get(&number).copied());
            if heir_of.is_none() && !self.owe_own(host.clone(), Some(number), unknown.clone(), dials_by, fleet) {
                self.settled.push((number, vec![self.sealer]));
            }
            let succession = succession.as_ref().filter(|succession| heir_of.flatten() != Some(succession.id));
            self.taken.insert(number, succession.map(|succession| succession.id).or(heir_of.flatten()));
            if let Some(succession) = succession {
                let sealers = Sealers::AllBut([&succession.live[..], &settled_for].concat());
                let number = Some(number);
                self.waiting.push(Debt { host, number, unknown, sealers, dials_by, asked: None, is_met: false });
            }
        }
    }

    /// Returns whether this process was late. It has put its watches to a pool from when that dialled it.
    fn owe_own(
        &mut self,
        host: Text,
        number: Option<u64>,
        mut unknown: Range<Instant>,
        dials_by: Instant,
        fleet: &Fleet,
    ) -> bool {
        // A meeting that began before that time and had ended by its start was in an earlier stay.
        let is_in_stay = |host: &&Host| {
            let left_at = host.departure.as_ref().filter(|it| it.farewell.is_some()).map(|it| it.at);
            let parted_at = left_at.or(host.link.is_none().then_some(host.down_since));
            parted_at.is_none_or(|at| at > unknown.start + IN_TIME) || host.met_at >= Some(unknown.start - IN_TIME)
        };
        let met_at = fleet.get(HostId::of(&host)).filter(is_in_stay).and_then(|host| host.met_at);
        unknown.end = met_at.map_or(unknown.end, |met_at| met_at.min(unknown.end));
        let (is_late, sealers) = (unknown.end - unknown.start > IN_TIME, Sealers::Only(self.sealer));
        self.waiting.extend(is_late.then_some(Debt {
            host,
            number,
            unknown,
            sealers,
            dials_by,
            asked: None,
            is_met: false,
        }));
        is_late
    }

    /// Whether some stored trace may still pass for complete without a latecomer.
    pub(crate) fn is_asking(&self) -> bool {
        !self.waiting.is_empty() || self.pass.as_ref().is_some_and(|pass| !pass.is_second)
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.is_reading)
    }

    /// Asks the store for the next slot, once every host has been asked about the last.
    pub(crate) fn read(&mut self, clock: RemoteClock, step: StoreStep, now: Instant) -> Option<StoreRequest> {
        if self.pass.is_none() {
            let since = self.waiting.iter().map(|debt| debt.unknown.start - WATCH - DELIVERY).min();
            let first = since.map(|since| Pass {
                debts: self.waiting.split_off(0),
                begins_at: now,
                unread: since..now,
                ..<_>::default()
            });
            self.pass = first.or_else(|| self.second_passes.pop_front_if(|pass| pass.begins_at <= now));
        }
        let pass = self.pass.as_mut().filter(|it| !it.is_reading && it.read.len() + it.in_hand.len() == 0)?;
        if pass.unread.is_empty() {
            return None;
        }
        let end_us = if pass.unread.end == pass.begins_at { u64::MAX } else { clock.remote_us(pass.unread.end, now) };
        pass.unread.end = pass.unread.start.max(pass.unread.end - SLOT * (1 << pass.doublings));
        // The slots overlap by more than the store's clock can seem to move between two of them.
        let start_us = step.least_reading_us(clock.remote_us(pass.unread.end - millis(100), now));
        let is_wanted = |&sealer: &u64| pass.debts.iter().any(|debt| debt.sealers.has(sealer));
        let live = self.peers.iter().chain([&self.sealer]).copied().filter(|sealer| !is_wanted(sealer)).collect();
        pass.is_reading = true;
        Some(StoreRequest::Watched { live, during_unix_us: start_us..end_us })
    }

    pub(crate) fn take(&mut self, watched: Vec<Watched>) {
        let Some(pass) = &mut self.pass else { return };
        pass.doublings = if watched.is_empty() { MOST_DOUBLINGS.min(pass.doublings + 1) } else { 0 };
        (pass.read, pass.is_reading) = (watched.into_iter(), false);
    }

    /// Puts the next seals to each host, or gives them its gap.
    pub(crate) fn tick(
        &mut self,
        fleet: &mut Fleet,
        rulings: &mut Rulings,
        key: ClusterKey,
        (clock, step): (RemoteClock, StoreStep),
        now: Instant,
    ) {
        let Some(pass) = &mut self.pass else { return };
        if pass.in_hand.is_empty() {
            let seal = |Watched { trace, sealer, watch, batch, .. }| {
                let began_unix_ms = watch_began_unix_ms(watch.until_unix_s);
                // The time is rounded up to a second.
                let start = clock.earliest(step.earliest(began_unix_ms), now).instant() - millis(1000);
                let end = clock.latest(step.latest(began_unix_ms), now).instant() + WATCH;
                Seal { trace, fingerprint: key.fingerprint(trace), sealer, batch, watched: start..end }
            };
            let most = (SEALS_AT_ONCE.1 / pass.debts.len()).clamp(1, SEALS_AT_ONCE.0);
            pass.in_hand.extend(pass.read.by_ref().take(most).map(seal));
            pass.sealers.extend(pass.in_hand.iter().map(|seal| seal.sealer));
            for debt in &mut pass.debts {
                debt.is_met = debt.seals(&pass.in_hand).count() == 0;
            }
            pass.answers_by = now + DELIVERY;
        }
        for debt in pass.debts.iter_mut().filter(|debt| !debt.is_met) {
            let present = fleet.find(HostId::of(&debt.host)).filter(|&index| fleet[index].departure.is_none());
            let answers = |host: &Host| host.link.is_some() && !fleet.is_silent(host, now) && now < pass.answers_by;
            match present.filter(|&index| answers(&fleet[index])) {
                Some(index) if debt.asked.is_some_and(|(generation, _)| generation == fleet[index].generation) => {}
                Some(index) => {
                    self.calls += 1;
                    let round = Self::FIRST_ROUND + self.calls;
                    let mut call = RollCall { round, is_last_look: true, ..RollCall::default() };
                    call.asked[0] = debt.seals(&pass.in_hand).map(|seal| seal.fingerprint).collect();
                    debt.asked = Some((fleet[index].generation, round));
                    fleet.send(index, ToAgent::RollCall(Box::new(call)));
                }
                None if present.is_some() && now < debt.dials_by => {}
                None => {
                    debt.doubt(debt.seals(&pass.in_hand), (Lost::Contact, now), rulings, &mut self.doubted);
                    (debt.asked, debt.is_met) = (None, true);
                }
            }
        }
        if pass.debts.iter().all(|debt| debt.is_met) {
            pass.in_hand.clear();
            if pass.unread.is_empty() && pass.read.len() == 0 && !pass.is_reading {
                let mark = *pass.mark.get_or_insert(rulings.mark());
                self.pass.take_if(|_| rulings.has_stored(mark)).into_iter().for_each(|pass| self.finish(pass));
            }
        }
    }

    fn finish(&mut self, pass: Pass) {
        if !pass.is_second {
            let begins_at = pass.begins_at + DELIVERY;
            let unread = pass.begins_at - IN_TIME..begins_at;
            return self.second_passes.push_back(Pass { begins_at, unread, is_second: true, mark: None, ..pass });
        }
        for Debt { number, sealers, .. } in pass.debts {
            let met = BTreeSet::from_iter(pass.sealers.iter().copied().chain([self.sealer]));
            self.settled.extend(number.map(|it| (it, met.into_iter().filter(|&it| sealers.has(it)).collect())));
        }
    }

    pub(crate) fn take_answer(&mut self, host: &Host, answer: &RollAnswer, rulings: &mut Rulings, now: Instant) {
        let Some(Pass { debts, in_hand, .. }) = &mut self.pass else { return };
        let is_asked =
            |debt: &&mut Debt| debt.asked == Some((host.generation, answer.round)) && debt.host == host.info.name;
        let Some(debt) = debts.iter_mut().find(is_asked) else { return };
        (debt.asked, debt.is_met) = (None, true);
        let asked = Vec::from_iter(debt.seals(in_hand));
        let held = Vec::from_iter(answer.hits.iter().filter_map(|&place| Some(asked.get(place as usize)?.trace)));
        rulings.note_held(&held, now);
        self.doubted.extend(held);
        // A goodbye excuses a lost pool, but only one from before the stay: no watcher of these seals read a later one.
        let (pool_lost_at, first_pool_at) = (host.crashed_at(now), Some(host.pool_made_by(now)));
        let word = Answer { pool_lost_at, first_pool_at, ..host.answer(answer.losses, now) };
        let mut doubted: BTreeMap<Doubt, Vec<&Seal>> = BTreeMap::new();
        for seal in asked {
            // A trigger may come a horizon after its request began.
            let since = debt.unknown.start.max(seal.watched.start - HORIZON - DEADLINE);
            // No host's stock SDK is a gap for the work that begins during a watch.
            let was_in_search = debt.unknown.start <= seal.watched.start + DELIVERY;
            let doubts = word.doubts(Since::at(since), since.max(debt.unknown.start + IN_TIME));
            for doubt in doubts.filter(|&doubt| doubt != Doubt::NoCounts || was_in_search) {
                doubted.entry(doubt).or_default().push(seal);
            }
        }
        for (doubt, seals) in doubted {
            let lost = match doubt {
                Doubt::NoCounts => Lost::Counts,
                Doubt::Evicted if word.dropped_at > word.forgot_at => Lost::Dropped,
                Doubt::Evicted => Lost::Forgotten,
                _ => Lost::Pool,
            };
            debt.doubt(seals.into_iter(), (lost, host.pool_made_by(now)), rulings, &mut self.doubted);
        }
    }

    /// As in [`Sync::settled_stays`](backtrail_wire::store::Sync::settled_stays).
    pub(crate) fn take_settled(&mut self) -> Vec<(u64, Vec<u64>)> {
        self.settled.drain(..).filter(|(_, sealers)| !sealers.is_empty()).collect()
    }
}
