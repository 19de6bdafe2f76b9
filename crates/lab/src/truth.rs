//! What the services really did. Times are milliseconds since the load began.
//!
//! Plans and span content can be made again from a request's key, so a visit's record needs only 32 bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use backtrail_model::Class;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::load::Key;
use crate::random::mix;

pub const NEVER: u32 = u32::MAX;

/// The moment at which a load begins, which every lab process of a run shares.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start_unix_us: u64,
    read_at: Instant,
    read_us: i64,
}

impl Clock {
    fn unix_us() -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }

    pub fn starting_at(start_unix_us: u64) -> Self {
        Self { start_unix_us, read_at: Instant::now(), read_us: Self::unix_us() as i64 - start_unix_us as i64 }
    }

    pub fn starting_in(delay: Duration) -> Self {
        Self::starting_at(Self::unix_us() + delay.as_micros() as u64)
    }

    /// Negative before the start.
    pub fn signed_us(&self) -> i64 {
        self.read_us + self.read_at.elapsed().as_micros() as i64
    }

    pub fn us(&self) -> u64 {
        self.signed_us().max(0) as u64
    }

    pub fn ms(&self) -> u32 {
        (self.us() / 1000) as u32
    }

    /// Of a time on another machine's clock.
    pub fn ms_at(&self, time: SystemTime) -> u32 {
        let unix_us = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        (unix_us.saturating_sub(self.start_unix_us) / 1000) as u32
    }

    pub fn until(&self, us: u64) -> Duration {
        Duration::from_micros((us as i64 - self.signed_us()).max(0) as u64)
    }

    pub async fn reach(&self, seconds: f64) {
        tokio::time::sleep(self.until((seconds * 1e6) as u64)).await;
    }
}

/// A visit so far. A later fact of the same visit replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VisitFact {
    pub key: Key,
    pub visit: u32,
    pub spans: u32,
    pub began_ms: u32,
    pub ended_ms: u32,
    /// The sum of [`id_digest`] over the recorded spans.
    pub ids: u64,
}

#[inline]
pub fn id_digest(span: u32, id: u64) -> u64 {
    mix(id, span.into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerFact {
    pub key: Key,
    pub host: u32,
    pub class: Class,
    /// Taken just before the trigger was fired.
    pub at_us: u64,
}

impl TriggerFact {
    pub fn at_ms(&self) -> u32 {
        (self.at_us / 1000) as u32
    }
}

/// The load that was played, tracked or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub requests: u64,
    /// The untracked requests and the tracked ones that the player left out, because it was too far behind.
    pub skipped: [u64; 2],
    pub visits: u64,
    pub spans: u64,
    pub span_bytes: u64,
    /// By class: the triggers of requests that are not tracked.
    pub untracked_triggers: [u64; 3],
    /// Trails in requests and replies.
    pub header_bytes: u64,
    pub longest_header: u64,
    /// Calls to another machine that got no reply.
    pub calls_lost: u64,
    /// How far behind its schedule the player ever was.
    pub lag_max_us: u64,
    pub last_start_us: u64,
    /// Hosts on which the SDK dropped records for want of ring space.
    pub overflowed: BTreeSet<u32>,
}

impl Totals {
    pub fn add(&mut self, other: Self) {
        self.requests += other.requests;
        self.skipped.iter_mut().zip(other.skipped).for_each(|(sum, more)| *sum += more);
        self.visits += other.visits;
        self.spans += other.spans;
        self.span_bytes += other.span_bytes;
        self.untracked_triggers.iter_mut().zip(other.untracked_triggers).for_each(|(sum, more)| *sum += more);
        self.header_bytes += other.header_bytes;
        self.calls_lost += other.calls_lost;
        self.longest_header = self.longest_header.max(other.longest_header);
        self.lag_max_us = self.lag_max_us.max(other.lag_max_us);
        self.last_start_us = self.last_start_us.max(other.last_start_us);
        self.overflowed.extend(other.overflowed);
    }
}

/// What a player has done since its last batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    pub visits: Vec<VisitFact>,
    pub triggers: Vec<TriggerFact>,
    pub totals: Totals,
}

/// The facts of [`Book::PAGE`] consecutive requests.
#[derive(Debug, Default)]
pub struct Page {
    pub visits: Vec<VisitFact>,
    pub triggers: Vec<TriggerFact>,
}

impl Page {
    /// The page must be sorted.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.visits.chunk_by(|a, b| a.key == b.key).map(|facts| facts[0].key)
    }
}

/// Every fact of a run.
#[derive(Debug, Default)]
pub struct Book {
    pub pages: BTreeMap<u64, Page>,
    pub totals: Totals,
}

impl Book {
    pub const PAGE: u64 = 512;

    pub fn add(&mut self, facts: Facts) {
        let page = |key: Key| key.bits() / Self::PAGE;
        for run in facts.visits.chunk_by(|a, b| page(a.key) == page(b.key)) {
            self.pages.entry(page(run[0].key)).or_default().visits.extend(run);
        }
        for trigger in facts.triggers {
            self.pages.entry(page(trigger.key)).or_default().triggers.push(trigger);
        }
        self.totals.add(facts.totals);
    }

    /// Puts each page in order of key. A visit's facts keep their order.
    pub fn sort(&mut self) {
        let mut pages: Vec<&mut Page> = self.pages.values_mut().collect();
        pages.par_iter_mut().for_each(|page| {
            page.visits.sort_by_key(|fact| fact.key);
            page.triggers.sort_by_key(|fact| fact.key);
        });
    }

    /// The request must have a fact.
    pub fn page(&self, key: Key) -> &Page {
        &self.pages[&(key.bits() / Self::PAGE)]
    }

    pub fn triggers(&self) -> impl Iterator<Item = &TriggerFact> {
        self.pages.values().flat_map(|page| &page.triggers)
    }

    /// When the first of the chosen visits of a request began.
    pub fn began_ms(&self, key: Key, is_chosen: impl Fn(u32) -> bool) -> Option<u32> {
        let visits = self.pages.get(&(key.bits() / Self::PAGE))?.visits.iter();
        visits.filter(|fact| fact.key == key && is_chosen(fact.visit)).map(|fact| fact.began_ms).min()
    }
}
