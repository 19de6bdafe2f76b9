//! Gathering rulings into decrees for the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::ruling::{Change, Decree, HostSum, Ruling};
use backtrail_model::{Doubt, HostId, TraceId};

use super::{Batch, Unsettled};
use crate::fleet::RemoteClock;
use crate::time::{DELIVERY, Instant, Micros, millis};

/// Each decree is a revision of the traces that it changes, so losses that come together share one.
const INTERVAL: Micros = millis(300);
/// Each decree that some shard has yet to commit adds an interval, up to so many. Other shards need not wait for it.
const MOST_INTERVALS: usize = 10;

/// What rulings on different batches can have in common.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    pub sealer: u64,
    pub silent: Option<HostSum>,
    pub change: Change,
}

/// A ruling on one batch.
#[derive(Debug)]
pub(super) struct Draft {
    pub subject: Arc<Subject>,
    pub batch: Batch,
    pub except: Arc<[TraceId]>,
}

#[derive(Debug, Default)]
pub(super) struct Decrees {
    /// For the next decree: each subject's batches, with their exceptions.
    drafts: BTreeMap<Arc<Subject>, BTreeMap<u64, Arc<[TraceId]>>>,
    oldest_asked_at: Option<Instant>,
    /// The traces that it gives the doubt of a host that is gone. A revisit before its commit would not see that doubt.
    gone: BTreeMap<HostId, Vec<TraceId>>,
    /// The same for each decree that has been sent, by its serial number.
    unacknowledged: BTreeMap<u64, BTreeMap<HostId, Vec<TraceId>>>,
    serial: u64,
    next_at: Instant,
    pub rulings_sent: u64,
}

impl Decrees {
    pub(super) fn add(&mut self, Draft { subject, batch, except }: &Draft, traces: &[TraceId]) {
        self.drafts.entry(subject.clone()).or_default().insert(batch.number, except.clone());
        self.oldest_asked_at = Some(self.oldest_asked_at.map_or(batch.asked_at, |at| at.min(batch.asked_at)));
        if let Some((host, Doubt::Unreachable)) = subject.change.added() {
            self.gone.entry(host).or_default().extend(traces);
        }
    }

    pub(super) fn next_serial(&self) -> u64 {
        self.serial + 1
    }

    pub(super) fn is_acknowledged_through(&self, serial: u64) -> bool {
        self.serial >= serial && self.unacknowledged.range(..=serial).next().is_none()
    }

    /// Everything that has been added goes into one decree, since a lift may need the doubt that takes its place.
    pub(super) fn take_due(&mut self, author: u64, clock: RemoteClock, now: Instant) -> Option<Arc<Decree>> {
        let oldest_asked_at = self.oldest_asked_at.take_if(|_| now >= self.next_at)?;
        self.serial += 1;
        self.unacknowledged.insert(self.serial, std::mem::take(&mut self.gone));
        self.next_at = now + INTERVAL * self.unacknowledged.len().min(MOST_INTERVALS) as i64;
        let mut rulings = Vec::new();
        for (subject, batches) in std::mem::take(&mut self.drafts) {
            let batches: Vec<_> = batches.into_iter().collect();
            let runs = batches.chunk_by(|(one, _), (next, _)| one + 1 == *next);
            rulings.extend(runs.flat_map(|run| run.chunks(Ruling::MOST_BATCHES as usize)).map(|run| subject.on(run)));
        }
        self.rulings_sent += rulings.len() as u64;
        // Store nodes agree on the time only roughly.
        let since_unix_us = clock.remote_us(oldest_asked_at - DELIVERY, now);
        Some(Arc::new(Decree { author, serial: self.serial, since_unix_us, rulings }))
    }

    pub(super) fn acknowledge(&mut self, serial: u64) -> impl Iterator<Item = Unsettled> + use<> {
        self.unacknowledged.remove(&serial).into_iter().flatten().map(|(host, traces)| ([host].into(), traces))
    }

    pub(super) fn is_idle(&self) -> bool {
        self.drafts.is_empty() && self.unacknowledged.is_empty()
    }
}

impl Subject {
    /// The ruling on a run of batches.
    fn on(&self, run: &[(u64, Arc<[TraceId]>)]) -> Ruling {
        let mut except: Vec<TraceId> = run.iter().flat_map(|(_, except)| except.iter().copied()).collect();
        except.sort_unstable();
        except.dedup();
        let batches = run[0].0..=run[run.len() - 1].0;
        Ruling { sealer: self.sealer, batches, silent: self.silent, except, change: self.change.clone() }
    }
}
