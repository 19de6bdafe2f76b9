//! When triggers may have fired, or been refused, whose traces' IDs the store does not have.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use backtrail_api::{BlindSpots, SILENT_AFTER_MS, Stretch};
use backtrail_model::{HostStatus, Text};
use backtrail_wire::store::Unheard;
use serde::{Deserialize, Serialize};

use super::refused::Origin;
use super::{EXPIRE_MS, FORGET_MS, Fleet, Host};

/// An answer lists this many stretches, and counts the rest.
const MOST_LISTED: usize = Unheard::MOST_NAMED;

/// In a host's place, for a time that the store [cannot account for](super::unaccounted). No host's name has a space.
const THE_STORE: &str = "the store";

/// A new pool can store a trace just before its registration is committed.
const REGISTERS_WITHIN_MS: u64 = 2_000;

/// The refusals that are counted, and that no shard can file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unnamed {
    /// How many more refusals each origin has counted than named, and when that last rose. It may still name them.
    owed: BTreeMap<Origin, (u64, u64)>,
    /// When IDs were last lost for good.
    lost_unix_ms: Option<u64>,
}

impl Unnamed {
    /// Takes what one status has added to an origin's counted and named refusals.
    pub(super) fn report(&mut self, origin: Origin, counted: u64, named: u64, unix_ms: u64) {
        let (before, since_unix_ms) = self.owed.remove(&origin).unwrap_or_default();
        let owed = before.saturating_add(counted).saturating_sub(named);
        if owed > 0 {
            self.owed.insert(origin, (owed, if owed > before { unix_ms } else { since_unix_ms }));
        }
    }

    pub(super) fn retire(&mut self, origin: Origin) {
        self.owed.remove(&origin).into_iter().for_each(|(_, unix_ms)| self.lose(unix_ms));
    }

    pub fn lose(&mut self, unix_ms: u64) {
        self.lost_unix_ms = self.lost_unix_ms.max(Some(unix_ms));
    }
}

impl Fleet {
    /// Whether some host may hold a trigger, which it can report only through a coordinator.
    pub fn has_hosts(&self) -> bool {
        self.hosts.values().any(|host| !host.deregistered)
    }

    pub(super) fn note_if_unregistered(&mut self, origin: Origin) {
        if !self.is_listed(origin) {
            self.books.accounts.entry(origin).or_default().unregistered_unix_ms.get_or_insert(self.synced_unix_ms);
        }
    }

    /// The pools that the store has heard of, and that have had their time to register. A host that the roster lacks goes by its ID,
    /// and may have served for as long as it takes to expire.
    pub(super) fn unregistered_pools(&self, unix_ms: u64) -> impl Iterator<Item = (Text, Stretch)> {
        self.books.accounts.iter().filter_map(move |(&origin @ (id, _), account)| {
            let is_shown =
                |heard_ms: &u64| (REGISTERS_WITHIN_MS..FORGET_MS).contains(&unix_ms.saturating_sub(*heard_ms));
            let heard_ms = account.unregistered_unix_ms.filter(is_shown).filter(|_| !self.is_listed(origin))?;
            let (name, to_unix_ms) = match self.host_name(id) {
                Some(name) => (name, heard_ms + REGISTERS_WITHIN_MS),
                None => (format!("unregistered~{:012x}", id.0).into(), unix_ms.min(heard_ms + EXPIRE_MS)),
            };
            Some((name, Stretch { from_unix_ms: None, to_unix_ms }))
        })
    }

    /// Those that ended within the last `retention_ms`.
    pub fn blind_spots(&self, unix_ms: u64, retention_ms: u64) -> BlindSpots {
        let is_recent = |time_ms: u64| unix_ms.saturating_sub(time_ms) <= retention_ms;
        let silence = |id, host: &Host| {
            let is_silent = !host.has_departed() && self.clock_ms - host.heard_clock_ms > SILENT_AFTER_MS;
            let from_unix_ms = self.books.accounts.get(&(id, host.info.epoch)).and_then(|it| it.reported_unix_ms);
            is_silent.then_some(Stretch { from_unix_ms, to_unix_ms: unix_ms })
        };
        let (mut stretches, mut unnamed_ends) = (Vec::new(), Vec::new());
        for (&id, host) in &self.hosts {
            // An expired host may still be serving, so its stretch has not ended.
            let of_pool = |(epoch, _)| {
                let (stretch, goes_on) =
                    (self.books.unknown((id, epoch))?, epoch == host.info.epoch && host.may_be_serving());
                Some(if goes_on { Stretch { to_unix_ms: unix_ms, ..stretch } } else { stretch })
            };
            let unnamed_end = |(epoch, status): (_, &HostStatus)| {
                Some(self.books.accounts.get(&(id, epoch)).filter(|it| it.has_unnamed(&status.ledger))?.end)
            };
            for end in host.pools().filter_map(unnamed_end) {
                match end {
                    Some(end) => unnamed_ends.push(end.unix_ms),
                    None => stretches.push((&host.info.name, Stretch { from_unix_ms: None, to_unix_ms: unix_ms })),
                }
            }
            let accounts = host.pools().filter_map(|(epoch, _)| self.books.accounts.get(&(id, epoch)));
            let drops = accounts.flat_map(|account| account.drops.iter().copied());
            let all = host.pools().filter_map(of_pool).chain(drops).chain(silence(id, host));
            stretches.extend(all.filter(|it| is_recent(it.to_unix_ms)).map(|stretch| (&host.info.name, stretch)));
        }
        let unregistered = Vec::from_iter(self.unregistered_pools(unix_ms).filter(|(_, it)| is_recent(it.to_unix_ms)));
        stretches.extend(unregistered.iter().map(|(host, stretch)| (host, *stretch)));
        let (store, unaccounted) = (Text::from(THE_STORE), self.books.unaccounted.stretches(unix_ms));
        stretches.extend(unaccounted.filter(|it| is_recent(it.to_unix_ms)).map(|stretch| (&store, stretch)));
        stretches.sort_by_key(|(_, stretch)| Reverse((stretch.to_unix_ms, stretch.from_unix_ms)));
        let Unnamed { owed, lost_unix_ms } = &self.books.unnamed;
        let unnamed = owed.values().map(|(_, unix_ms)| *unix_ms).chain(*lost_unix_ms).chain(unnamed_ends);
        let unnamed = unnamed.chain(self.books.has_dropped_refusals().then_some(unix_ms)).max();
        BlindSpots {
            stretch_count: stretches.len(),
            stretches: stretches.into_iter().take(MOST_LISTED).map(|(host, it)| (host.clone(), it)).collect(),
            unnamed_refusals_until_unix_ms: unnamed.filter(|&until| is_recent(until)),
        }
    }
}
