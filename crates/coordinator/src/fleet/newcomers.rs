//! The [stays](backtrail_wire::stays) that the store may lack. Agents keep each on disk until a sync has carried it there.
//!
//! A host serves as soon as it joins, and may be gone before the store is back. After the coordinators' restart only those *keepers*
//! can tell that it existed. The store alone decides whether such a stay is news, so this coordinator adds no host for one.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::{HostId, HostInfo};
use backtrail_wire::link::ToAgent;
use backtrail_wire::stays::{IN_TIME_MS, KeptStay, REMEMBERED_MS, ToldStay};

use super::{Fleet, Host, RemoteClock};
use crate::ids::HostIndex;
use crate::time::{Instant, LONG_AGO, Micros, millis};

/// Besides the host itself.
const KEEPERS: usize = 8;
/// The store answers a sync about five times a second.
const STORE_AWAY_AFTER: Micros = millis(500);

/// A host and the generation of its link. A new link tells again what its agent keeps.
type Keeper = (HostIndex, u32);

/// A registration, and whether its host has said goodbye.
type State = (HostInfo, bool);

#[derive(Debug)]
struct Stay {
    state: State,
    seen_at: Instant,
    began_at: Instant,
    /// What this coordinator last saw for itself, and the date that it gave that.
    own: Option<(State, Instant)>,
    keepers: BTreeSet<Keeper>,
    /// Those of them that have `state`.
    informed: BTreeSet<Keeper>,
    /// The sync that is in flight has all of this.
    is_told: bool,
}

impl Stay {
    fn new(now: Instant) -> Self {
        let (state, keepers, informed) = Default::default();
        Self { state, seen_at: LONG_AGO, began_at: now, own: None, keepers, informed, is_told: false }
    }

    fn learn(&mut self, state: State, seen_at: Instant, began_at: Instant) {
        // With the same state, a much later word may be of another stay.
        if seen_at >= self.seen_at && state != self.state || seen_at > self.seen_at + millis(IN_TIME_MS) {
            (self.state, self.is_told) = (state, false);
            self.informed.clear();
        }
        self.is_told &= began_at >= self.began_at;
        (self.seen_at, self.began_at) = (self.seen_at.max(seen_at), self.began_at.min(began_at));
    }

    fn kept_by(&self, keeper: &Host, now: Instant) -> KeptStay {
        let date = |at: Instant| (keeper.clock.remote_us(now, now) as i64 - (now - at).0).div_euclid(1000);
        let (info, has_left) = self.state.clone();
        KeptStay { info, has_left, seen_at_ms: date(self.seen_at), began_at_ms: date(self.began_at) }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Newcomers {
    stays: BTreeMap<HostId, Stay>,
    /// These wait until their keeper's clock is measured.
    undated: Vec<(Keeper, KeptStay)>,
}

impl Newcomers {
    pub(crate) fn hand_in(&mut self, keeper: HostIndex, kept: Vec<KeptStay>, fleet: &mut Fleet, now: Instant) {
        let keeper = (keeper, fleet[keeper].generation);
        let kept = Vec::from_iter(kept.into_iter().take(KeptStay::MOST));
        if kept.iter().any(|stay| fleet.lacks(HostId::of(&stay.info.name))) {
            fleet.doubt_roster(now);
        }
        self.undated.extend(kept.into_iter().map(|stay| (keeper, stay)));
        self.date(fleet, now);
    }

    fn date(&mut self, fleet: &Fleet, now: Instant) {
        self.undated.retain(|&(keeper, _)| fleet.has_link(keeper));
        for (keeper, kept) in self.undated.extract_if(.., |((index, _), _)| fleet[*index].clock.is_measured()) {
            let booted_at = fleet[keeper.0].clock.earliest(0, now).instant();
            let date = |ms: i64| {
                let at = if ms < 0 { booted_at - millis(ms.unsigned_abs()) } else { booted_at + millis(ms as u64) };
                at.clamp(now - millis(REMEMBERED_MS), now)
            };
            let (stay, state) =
                (self.stays.entry(HostId::of(&kept.info.name)).or_insert(Stay::new(now)), (kept.info, kept.has_left));
            stay.learn(state.clone(), date(kept.seen_at_ms), date(kept.began_at_ms));
            stay.keepers.insert(keeper);
            stay.informed.extend((stay.state == state).then_some(keeper));
        }
    }

    /// Whether the store has yet to hear of a stay whose host no roll call would ask.
    pub(crate) fn has_stranger(&self, fleet: &Fleet) -> bool {
        let undated = self.undated.iter().map(|(_, stay)| HostId::of(&stay.info.name));
        let unseen = self.stays.iter().filter(|(_, stay)| stay.own.is_none()).map(|(&id, _)| id);
        undated.chain(unseen).any(|id| fleet.lacks(id))
    }

    /// Whether the store has been told of every stay.
    pub(crate) fn is_empty(&self) -> bool {
        self.stays.is_empty() && self.undated.is_empty()
    }

    /// While the store is away, notes the stays that the roster may lack, and finds keepers for them.
    pub(crate) fn review(&mut self, fleet: &mut Fleet, now: Instant) {
        self.date(fleet, now);
        if now - fleet.store_heard_at <= STORE_AWAY_AFTER {
            return;
        }
        for (_, host) in fleet.iter() {
            // Any new link may begin a stay, since this coordinator may have missed a goodbye.
            let welcomed_at = host.welcomed_at.filter(|&at| at >= fleet.store_heard_at - STORE_AWAY_AFTER);
            let Some(began_at) = host.met_at.filter(|_| host.is_unlisted).or(welcomed_at) else { continue };
            let met_at = welcomed_at.map_or(began_at, |at| at.max(began_at));
            let (stay, has_left) = (self.stays.entry(host.id).or_insert(Stay::new(now)), host.has_said_goodbye());
            let seen_at = host.left_at(now).filter(|_| has_left).unwrap_or(met_at);
            let is_news = |(own, at): &(State, Instant)| (&own.0, own.1) != (&host.info, has_left) || *at < met_at;
            if stay.own.as_ref().is_none_or(is_news) {
                // A keeper takes the later word, to the millisecond.
                let seen_at = stay.own.as_ref().map_or(seen_at, |&(_, at)| seen_at.max(at + millis(1)));
                stay.own = Some(((host.info.clone(), has_left), seen_at));
                stay.learn((host.info.clone(), has_left), seen_at, began_at);
            }
        }
        if !self.stays.is_empty() {
            self.find_keepers(fleet, now);
        }
    }

    /// A host of the roster comes first. If it loses what it keeps, it has lost its pool too, and so is a gap in the traces of that time.
    fn find_keepers(&mut self, fleet: &mut Fleet, now: Instant) {
        let is_able = |host: &Host| {
            host.keeps_stays && host.clock.is_measured() && host.is_heard(now) && host.departure.is_none()
        };
        let able = fleet.iter().filter(|(_, host)| is_able(host)).map(|(index, host)| (index, host.generation));
        let (unlisted, listed): (Vec<Keeper>, Vec<Keeper>) = able.partition(|&(index, _)| fleet[index].is_unlisted);
        for (&id, stay) in &mut self.stays {
            stay.keepers.retain(|&keeper| fleet.has_link(keeper));
            stay.informed.retain(|keeper| stay.keepers.contains(keeper));
            let itself = fleet.find(id).filter(|&index| is_able(&fleet[index])).map(|it| (it, fleet[it].generation));
            stay.keepers.extend(itself);
            let in_turn = [&listed, &unlisted].into_iter().flat_map(|able| {
                let (before, after) = able.split_at((id.0 % able.len().max(1) as u64) as usize);
                after.iter().chain(before)
            });
            let chosen = Vec::from_iter(in_turn.filter(|&&keeper| Some(keeper) != itself).take(KEEPERS).copied());
            let is_short = |stay: &Stay| stay.keepers.iter().filter(|it| is_able(&fleet[it.0])).count() <= KEEPERS;
            for keeper in chosen {
                if is_short(stay) {
                    stay.keepers.insert(keeper);
                }
            }
            for keeper in Vec::from_iter(stay.keepers.difference(&stay.informed).copied()) {
                fleet.send(keeper.0, ToAgent::KeepStay(Box::new(stay.kept_by(&fleet[keeper.0], now))));
                stay.informed.insert(keeper);
            }
        }
    }

    /// The stays for the next sync. One whose goodbye is known here waits until that goodbye can go with it.
    pub(crate) fn tell(&mut self, fleet: &Fleet, store_clock: RemoteClock, now: Instant) -> Vec<ToldStay> {
        let is_due = |id| store_clock.is_measured() && !fleet.get(id).is_some_and(Host::has_left_unregistered);
        let told = |(&id, stay): (&HostId, &mut Stay)| {
            stay.is_told = true;
            let ((info, has_left), host) = (stay.state.clone(), fleet.get(id));
            let is_heard = host.is_some_and(|host| host.is_heard(now) && host.departure.is_none());
            let [began_unix_ms, seen_unix_ms] =
                [stay.began_at, stay.seen_at].map(|at| store_clock.remote_us(at, now) / 1000);
            ToldStay { info, has_left, is_heard, began_unix_ms, seen_unix_ms }
        };
        self.stays.iter_mut().filter(|(id, _)| is_due(**id)).map(told).collect()
    }

    /// The store has answered the sync.
    pub(crate) fn relieve_keepers(&mut self, fleet: &mut Fleet) {
        for (id, stay) in self.stays.extract_if(.., |_, stay| stay.is_told) {
            let keepers = Vec::from_iter(stay.keepers.into_iter().filter(|&keeper| fleet.has_link(keeper)));
            keepers.into_iter().for_each(|(index, _)| fleet.send(index, ToAgent::ForgetStay(id)));
            fleet.find(id).into_iter().for_each(|index| fleet[index].is_unlisted = false);
        }
    }
}

impl Fleet {
    fn has_link(&self, (index, generation): Keeper) -> bool {
        self[index].link.is_some() && self[index].generation == generation
    }

    fn lacks(&self, id: HostId) -> bool {
        self.get(id).is_none_or(|host| !host.may_return())
    }
}
