//! The coordinator's side: adds up every host's sketches, answers with thresholds, and keeps those in the store.
//!
//! Every coordinator gets every sketch. The first to find an operation changed saves it, and the others take that
//! history in place of their own. So all answer alike, and one that starts goes on where the fleet was.

use std::time::Duration;

use backtrail_model::{
    HostId, OperationKey, SavedThreshold, SavedThresholds, Sketch, Text, Threshold, ThresholdSummary, ThresholdsToSave,
};

use crate::environment::service_of;
use crate::operations::{self, Operations};
use crate::recent::Recent;
use crate::spread::Spread;
use crate::usual::{Policy, Usual};

const MAX_OPERATIONS: usize = 16_384;
const MAX_OPERATIONS_PER_SERVICE: usize = 1024;
/// A service with more names than this is taken to have IDs in them.
const MOST_NAMES_WITHOUT_IDS: usize = 256;
const SWEEP_MS: u64 = 30_000;
const QUIET_MS: u64 = 600_000;
const FORGET_IDLE_MS: u64 = 7 * 86_400_000;
/// Operations are examined this often for changes to save, and an entry that has not come back is sent again after as long.
const SAVE_MS: u64 = 2000;
/// About 400 kB.
const MOST_SAVED_AT_ONCE: usize = 500;
/// With this many requests, an operation's own median bounds the threshold that it borrows.
const LEAST_FOR_MEDIAN: f64 = 10.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MergerConfig {
    /// A request is slow if it takes longer than this quantile of its operation's usual requests.
    #[arg(long, env = "BACKTRAIL_SLOW_QUANTILE", default_value_t = Self::default().slow_quantile, value_parser = quantile)]
    pub slow_quantile: f64,
    /// How long a slowdown lasts before it becomes the usual, and is no longer flagged.
    #[arg(long, env = "BACKTRAIL_SLOW_WINDOW", default_value = "1h", value_parser = backtrail_model::duration::parse)]
    pub slow_window: Duration,
}

impl Default for MergerConfig {
    fn default() -> Self {
        Self { slow_quantile: 0.99, slow_window: Duration::from_secs(3600) }
    }
}

fn quantile(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|quantile| (0.5..1.0).contains(quantile))
        .ok_or("give at least 0.5 and less than 1, like 0.99")
}

/// Its times are the store's.
#[derive(Debug)]
pub struct Merger {
    policy: Policy,
    /// As in [`SavedThreshold::writer`].
    writer: u64,
    operations: Operations<Operation>,
    read_version: u64,
    /// It has read all that the store had saved.
    is_loaded: bool,
    swept_ms: u64,
    examined_ms: u64,
}

#[derive(Debug, Default)]
struct Operation {
    usual: Usual,
    recent: Recent,
    spread: Spread,
    /// It is the pool of a service that has had over [`MOST_NAMES_WITHOUT_IDS`] names.
    has_ids: bool,
    name: Option<Text>,
    /// When a host last reported it, and when anything last told of it.
    reported_ms: Option<u64>,
    seen_ms: u64,
    saved: Option<Saved>,
    sent_ms: Option<u64>,
}

/// What the store has of an operation.
#[derive(Debug)]
struct Saved {
    version: u64,
    observed_ms: u64,
    summary: ThresholdSummary,
}

impl Merger {
    pub fn new(config: MergerConfig, writer: u64) -> Self {
        let window_ms = u64::try_from(config.slow_window.as_millis()).unwrap_or(u64::MAX).max(1);
        Self {
            policy: Policy { tail: 1.0 - config.slow_quantile, window_ms },
            writer,
            operations: Operations::new(MAX_OPERATIONS, MAX_OPERATIONS_PER_SERVICE),
            read_version: 0,
            is_loaded: false,
            swept_ms: 0,
            examined_ms: 0,
        }
    }

    /// Counts one host's sketches, and returns the thresholds that their operations have. Returns `None` until the saved
    /// thresholds are loaded, since a coordinator that starts in an incident would take that for the usual.
    pub fn merge(&mut self, host: HostId, sketches: &[Sketch], unix_ms: u64) -> Option<Vec<Threshold>> {
        if !self.is_loaded {
            return None;
        }
        self.sweep(unix_ms);
        for Sketch { service, operation, buckets } in sketches.iter().filter(|sketch| !sketch.buckets.is_empty()) {
            self.count(host, &operations::name(service.as_bytes()), *operation, buckets, unix_ms);
        }
        Some(sketches.iter().filter_map(|sketch| self.threshold(&sketch.service, sketch.operation)).collect())
    }

    fn count(&mut self, host: HostId, service: &str, operation: OperationKey, buckets: &[(u16, u32)], unix_ms: u64) {
        let (policy, names) = (self.policy, self.operations.len_of(service));
        let has_own = self.operations.get(service, operation).is_some_and(|entry| entry.usual.slow_ns().is_some());
        let is_pooled = !has_own || operation == OperationKey::OTHERS;
        let pool = self.operations.get_mut(service, OperationKey::OTHERS).filter(|_| is_pooled);
        let pool_with_ids = pool.and_then(|pool| {
            pool.has_ids |= names > MOST_NAMES_WITHOUT_IDS;
            let slow_ns = pool.usual.slow_ns().filter(|_| pool.has_ids)?;
            Some((pool.recent.count(buckets, slow_ns, unix_ms), slow_ns))
        });
        let Some((key, entry)) = self.operations.entry(service, operation) else { return };
        if key == OperationKey::OTHERS || has_own {
            return entry.count(host, buckets, unix_ms, policy);
        }
        // A name that learnt from an incident would take it for the usual.
        let is_in_incident = pool_with_ids.is_some_and(|(pool, slow_ns)| {
            entry.recent.count(buckets, slow_ns, unix_ms).is_in_trouble_with(pool, policy.tail)
        });
        entry.count(host, if is_in_incident { &[] } else { buckets }, unix_ms, policy);
        // A pool that health checks had filled would take a later route with IDs in its names for an incident. A pool
        // that such names have filled stands for the next ones.
        let leaves = entry.usual.slow_ns().is_some() && pool_with_ids.is_none();
        let leaving = leaves.then(|| entry.usual.durations().total());
        if let Some((_, pool)) = self.operations.entry(service, OperationKey::OTHERS) {
            pool.count(host, buckets, unix_ms, policy);
            leaving.into_iter().for_each(|requests| pool.usual.withdraw(requests, policy));
        }
    }

    fn threshold(&self, service: &Text, operation: OperationKey) -> Option<Threshold> {
        let usual = |key| self.operations.get(service, key).map(|entry| &entry.usual);
        let own_ns = usual(operation).and_then(Usual::slow_ns);
        let slow_ns = own_ns.or_else(|| {
            // An operation that is simply slower than its service's others would otherwise have its first 200 requests flagged.
            let durations = usual(operation).map(Usual::durations).filter(|it| it.total() >= LEAST_FOR_MEDIAN);
            Some(usual(OperationKey::OTHERS)?.slow_ns()?.max(durations.map_or(0, |it| 2 * it.limit_ns(0.5))))
        })?;
        Some(Threshold { service: service.clone(), operation, slow_ns, is_own: own_ns.is_some() })
    }

    pub fn has_name(&self, service: &str, operation: OperationKey) -> bool {
        self.operations.get(service, operation).is_some_and(|entry| entry.name.is_some())
    }

    pub fn names(&mut self) -> impl Iterator<Item = (&Text, OperationKey, &Text)> {
        self.operations.iter_mut().filter_map(|(service, key, entry)| Some((service, key, entry.name.as_ref()?)))
    }

    /// Takes an operation's name from a stored trace.
    pub fn set_name(&mut self, service: &str, operation: OperationKey, name: Text, unix_ms: u64) {
        if let Some((_, entry)) = self.operations.entry(service, operation).filter(|(key, _)| *key == operation) {
            (entry.name, entry.seen_ms) = (Some(name), unix_ms);
        }
    }

    /// A stored trace names an operation under its service alone.
    fn name_other_environments(&mut self) {
        let unnamed = self.operations.iter_mut().filter(|(.., entry)| entry.name.is_none());
        let unnamed =
            unnamed.filter_map(|(cohort, key, _)| Some((cohort.clone(), Text::from(service_of(cohort)?), key)));
        for (cohort, service, key) in Vec::from_iter(unnamed) {
            let name = self.operations.get(&service, key).and_then(|entry| entry.name.clone());
            self.operations.get_mut(&cohort, key).into_iter().for_each(|entry| entry.name.clone_from(&name));
        }
    }

    /// The operations that have changed since the store had them. Call it for each sync.
    pub fn to_save(&mut self, unix_ms: u64) -> ThresholdsToSave {
        let mut entries = Vec::new();
        if self.is_loaded && unix_ms.abs_diff(self.examined_ms) >= SAVE_MS {
            self.name_other_environments();
            self.sweep(unix_ms);
            let (policy, writer) = (self.policy, self.writer);
            let unsaved = self.operations.iter_mut().filter_map(|(service, key, entry)| {
                let is_awaited = entry.sent_ms.is_some_and(|sent_ms| unix_ms.abs_diff(sent_ms) < SAVE_MS);
                let summary = entry.summary(service, key).filter(|it| !is_awaited && entry.is_unsaved(it, policy))?;
                entry.sent_ms = Some(unix_ms);
                let (version, mut history) = (entry.saved.as_ref().map_or(0, |saved| saved.version), Vec::new());
                backtrail_model::plain::append(&entry.usual.compacted(policy), &mut history);
                Some(SavedThreshold { summary, version, writer, history })
            });
            entries.extend(unsaved.take(MOST_SAVED_AT_ONCE));
            if entries.len() < MOST_SAVED_AT_ONCE {
                self.examined_ms = unix_ms;
            }
        }
        ThresholdsToSave { read_version: self.read_version, entries }
    }

    /// Takes the store's answer to [`Self::to_save`].
    pub fn load(&mut self, saved: SavedThresholds, unix_ms: u64) {
        (self.read_version, self.is_loaded) = (saved.read_version, self.is_loaded || !saved.has_more);
        for SavedThreshold { summary, version, writer, history } in saved.entries {
            let entry = self.operations.entry(&summary.service, summary.operation);
            let Some((_, entry)) = entry.filter(|(key, _)| *key == summary.operation) else { continue };
            if entry.saved.as_ref().is_some_and(|saved| saved.version >= version) {
                continue;
            }
            // A history that cannot be read is learnt again.
            let usual: Usual = postcard::from_bytes(&history).unwrap_or_default();
            let observed_ms = usual.observed_ms;
            // Its own entry is behind what it has counted since, unless it has forgotten the operation meanwhile.
            if writer != self.writer || entry.sent_ms.is_none() || entry.usual.observed_ms < observed_ms {
                entry.usual = usual;
            }
            entry.name = entry.name.take().or_else(|| summary.name.clone());
            (entry.saved, entry.seen_ms) = (Some(Saved { version, observed_ms, summary }), unix_ms);
        }
    }

    fn sweep(&mut self, unix_ms: u64) {
        if unix_ms.abs_diff(self.swept_ms) < SWEEP_MS {
            return;
        }
        self.swept_ms = unix_ms;
        self.operations.retain(|entry, is_full| {
            // An operation that has no requests is not slow.
            entry.usual.slowdown.take_if(|_| unix_ms.saturating_sub(entry.seen_ms) > QUIET_MS);
            let limit = match (is_full, entry.usual.slow_ns()) {
                (true, None) => SWEEP_MS,
                (true, Some(_)) => self.policy.window_ms,
                (false, _) => FORGET_IDLE_MS.max(self.policy.window_ms),
            };
            unix_ms.saturating_sub(entry.seen_ms) < limit
        });
    }
}

impl Operation {
    fn count(&mut self, host: HostId, buckets: &[(u16, u32)], unix_ms: u64, policy: Policy) {
        let gap_ms = self.reported_ms.replace(unix_ms).map_or(0, |before_ms| unix_ms.saturating_sub(before_ms));
        self.seen_ms = unix_ms;
        self.usual.count(buckets, &self.spread, gap_ms, unix_ms, policy);
        match self.usual.doubted_ns() {
            Some(limit_ns) => self.spread.count(host, buckets, limit_ns),
            None => self.spread = Spread::default(),
        }
    }

    fn summary(&self, service: &Text, operation: OperationKey) -> Option<ThresholdSummary> {
        Some(ThresholdSummary {
            slow_ns: self.usual.slow_ns()?,
            service: service.clone(),
            operation,
            name: self.name.clone(),
            samples: self.usual.durations().total().round() as u64,
            slowdown: self.usual.slowdown,
            changes: self.usual.changes.clone(),
        })
    }

    /// Whether on-call would see a difference, or a restart would lose much of the history.
    fn is_unsaved(&self, now: &ThresholdSummary, policy: Policy) -> bool {
        let Some(Saved { observed_ms, summary: saved, .. }) = &self.saved else { return true };
        let recent_ns = |summary: &ThresholdSummary| summary.slowdown.map_or(0, |slowdown| slowdown.recent_ns);
        now.slow_ns.abs_diff(saved.slow_ns) > saved.slow_ns / 20
            || recent_ns(now).abs_diff(recent_ns(saved)) > recent_ns(saved) / 2
            || now.samples.abs_diff(saved.samples) > now.samples.min(saved.samples)
            || (&now.name, &now.changes) != (&saved.name, &saved.changes)
            || self.usual.observed_ms > observed_ms + (observed_ms / 4).min(policy.window_ms / 12)
    }
}
