//! A roll call's tally: which hosts have said "no more", and how far back each one's word reaches.
//!
//! One tally serves every trace of its round, and a trace pays only for the hosts that are in doubt.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::{Crumb, Doubt, HostId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Instant;
use crate::sorted::Sorted;

/// A tally's answers are split into so many shards by their hosts' IDs. A coordinator's frames leave by the same rule, so the
/// answers of one moment change few shards.
const SHARDS: u64 = 32;

/// A host's word that it holds no record which it has not sent or claimed, given after it had read all its sources. Each
/// moment is the latest at which that loss can have happened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answer {
    pub epoch_tag: u32,
    /// Of the pools that the host had before.
    pub former_epoch_tags: SmallVec<[u32; 2]>,
    pub pool_lost_at: Option<Instant>,
    /// When its pool was made, if no earlier one is known. There may have been one that never reached a coordinator.
    pub first_pool_at: Option<Instant>,
    /// When its machine booted, if its agent knows that it has lost no pool since without a goodbye.
    pub unbroken_since: Option<Instant>,
    /// When it last dropped a record without knowing whose.
    pub dropped_at: Option<Instant>,
    /// When the newest record that it has evicted and forgotten was written.
    pub forgot_at: Option<Instant>,
    /// When it left the roster without saying what it held. The coordinator answers in its place.
    pub vanished_at: Option<Instant>,
    /// Roll calls from before then may have left the host out, since it had only just joined.
    pub joined_at: Option<Instant>,
    /// A stock SDK on the host may hold a visit that its agent knows nothing of.
    pub has_stock_sdk: bool,
    /// It has watched each trace that only stands in this roll call, and no record has come for any. So it has forgotten none.
    pub has_nothing_new: bool,
    /// It has left the fleet, and its goodbye answers in its place.
    pub has_said_goodbye: bool,
}

/// The losses that count against a trace: those from these moments on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Since {
    /// For a lost pool or dropped records.
    pub lost: Instant,
    /// For evictions that a host has forgotten, as every busy host does all the time.
    pub forgot: Instant,
}

impl Since {
    /// Every loss counts.
    pub const EVER: Self = Self { lost: Instant::MIN, forgot: Instant::MIN };

    pub fn at(moment: Instant) -> Self {
        Self { lost: moment, forgot: moment }
    }
}

impl Answer {
    /// The loss that keeps the answer from vouching for the time since then, if there is one.
    pub fn loss(&self, since: Since) -> Option<Doubt> {
        self.losses(since).next()
    }

    /// Each such loss, since either a lost pool or lost records may be what took a visit.
    pub fn losses(&self, since: Since) -> impl Iterator<Item = Doubt> + use<> {
        let counts = |at: Option<Instant>, since| at.is_some_and(|at| at >= since);
        let crashed = counts(self.pool_lost_at, since.lost);
        let evicted = counts(self.dropped_at, since.lost) || counts(self.forgot_at, since.forgot);
        let vanished = counts(self.vanished_at, since.lost) && !crashed && !evicted;
        let all = [(crashed, Doubt::Crashed), (evicted, Doubt::Evicted), (vanished, Doubt::Unreachable)];
        all.into_iter().filter_map(|(holds, doubt)| holds.then_some(doubt))
    }

    /// Each reason why the host's "no" does not count for the time since then. It counts if there is none.
    ///
    /// The host may have served from `serving_by` on, so a first known pool that is no older may have followed a lost one.
    pub fn doubts(&self, since: Since, serving_by: Instant) -> impl Iterator<Item = Doubt> + use<> {
        let others = [(self.first_pool_at >= Some(serving_by), Doubt::Joined), (self.has_stock_sdk, Doubt::NoCounts)];
        self.losses(since).chain(others.into_iter().filter_map(|(holds, doubt)| holds.then_some(doubt)))
    }

    /// Whether it shows that no visit on the host issued the crumb. That visit may be of any age, so any loss from the
    /// crumb's own pool counts.
    fn disowns(&self, epoch_tag: u32, since: Since) -> bool {
        let has_lost_any = self.dropped_at.or(self.forgot_at).or(self.vanished_at).is_some();
        match epoch_tag == self.epoch_tag {
            true => !has_lost_any && !self.has_stock_sdk,
            // A host that has vanished may have had any pool since.
            false if self.vanished_at.is_some() && !self.has_said_goodbye => false,
            false => !self.former_epoch_tags.contains(&epoch_tag) && self.loss(since) != Some(Doubt::Crashed),
        }
    }
}

/// It is cheap to clone, since each snapshot of a coordinator has the tally as it then stood.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RollCall {
    asked_at: Instant,
    awaited: Sorted<HostId>,
    answers: BTreeMap<u64, Arc<BTreeMap<HostId, Answer>>>,
    /// The hosts that have answered, by their latest loss of each sort.
    lost: Sorted<(Instant, HostId)>,
    forgot: Sorted<(Instant, HostId)>,
    /// Likewise, by when they joined.
    joined: Sorted<(Instant, HostId)>,
    first_pools: Sorted<(Instant, HostId)>,
    stock_hosts: Sorted<HostId>,
}

impl RollCall {
    /// No host may be sent the question before `asked_at`.
    pub fn new(asked_at: Instant, roster: impl IntoIterator<Item = HostId>) -> Self {
        Self { asked_at, awaited: roster.into_iter().collect(), ..Self::default() }
    }

    /// Takes a host's answer. A trace that it holds must get its [`Lead::claim`](crate::Lead::claim) before it is judged.
    pub fn hear(&mut self, host: HostId, answer: Answer) {
        if !self.awaited.remove(&host) {
            return;
        }
        self.lost.extend(answer.pool_lost_at.max(answer.dropped_at).max(answer.vanished_at).map(|at| (at, host)));
        self.forgot.extend(answer.forgot_at.map(|at| (at, host)));
        self.joined.extend(answer.joined_at.map(|at| (at, host)));
        self.first_pools.extend(answer.first_pool_at.map(|at| (at, host)));
        self.stock_hosts.extend(answer.has_stock_sdk.then_some(host));
        Arc::make_mut(self.answers.entry(host.0 % SHARDS).or_default()).insert(host, answer);
    }

    pub fn asked_at(&self) -> Instant {
        self.asked_at
    }

    pub fn awaited(&self) -> impl ExactSizeIterator<Item = HostId> + '_ {
        self.awaited.iter().copied()
    }

    pub fn awaits(&self, host: HostId) -> bool {
        self.awaited.contains(&host)
    }

    pub fn answer(&self, host: HostId) -> Option<&Answer> {
        self.answers.get(&(host.0 % SHARDS))?.get(&host)
    }

    /// The hosts that have answered, and have a stock SDK.
    pub fn stock_hosts(&self) -> impl Iterator<Item = HostId> + '_ {
        self.stock_hosts.iter().copied()
    }

    /// The hosts whose first known pool was made then or later.
    pub(crate) fn first_pools_since(&self, moment: Instant) -> impl Iterator<Item = HostId> + '_ {
        self.first_pools.starting_at((moment, HostId(0))).map(|&(_, host)| host)
    }

    /// The hosts that have lost anything then or later, or may have joined since. One may come more than once.
    pub(crate) fn changed_since(&self, moment: Instant) -> impl Iterator<Item = HostId> + '_ {
        let lists = [&self.lost, &self.forgot, &self.joined].into_iter();
        lists.flat_map(move |list| list.starting_at((moment, HostId(0)))).map(|&(_, host)| host)
    }

    /// The losses of any age that its hosts have told of: up to two for each.
    pub(crate) fn losses(&self) -> usize {
        self.lost.iter().len() + self.forgot.iter().len()
    }

    /// The hosts that are silent or have lost records. One may come twice.
    ///
    /// An earlier roll call has vouched for the time before `vouched_until`, but not for a host that joined after it.
    pub(crate) fn unable(&self, since: Since, vouched_until: Instant) -> impl Iterator<Item = (HostId, Doubt)> + '_ {
        let from = |moment| (moment, HostId(0));
        let lately = Since { lost: since.lost.max(vouched_until), forgot: since.forgot.max(vouched_until) };
        let lossy = self.lost.starting_at(from(lately.lost)).chain(self.forgot.starting_at(from(lately.forgot)));
        let newcomers = (lately != since).then(|| self.joined.starting_at(from(vouched_until))).into_iter().flatten();
        let lossy = lossy.chain(newcomers).flat_map(move |&(_, host)| {
            let answer = &self.answers[&(host.0 % SHARDS)][&host];
            let since = if answer.joined_at >= Some(vouched_until) { since } else { lately };
            answer.losses(since).map(move |doubt| (host, doubt))
        });
        self.awaited().map(|host| (host, Doubt::Unreachable)).chain(lossy)
    }

    /// Whether the crumb is forged, or from a host outside the roster.
    pub fn disowns(&self, crumb: Crumb, since: Since) -> bool {
        match self.answer(crumb.host) {
            Some(answer) => answer.disowns(crumb.epoch_tag, since),
            None => !self.awaits(crumb.host),
        }
    }
}
