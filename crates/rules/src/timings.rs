//! One host's request durations on their way to coordinators, and the thresholds that come back.

use backtrail_model::{OperationKey, Sketch, Text, Threshold, TraceId};

use crate::bucket;
use crate::early::{Early, Request};
use crate::operations::{Map, Operations};

const MAX_OPERATIONS: usize = 2048;
const MAX_OPERATIONS_PER_SERVICE: usize = 256;
/// The wait between reports grows by this step up to the limit. It must stay a small part of the operation's history,
/// or a slow host that has reported outweighs the others that have not yet.
const REPORT_STEP_MS: u64 = 50;
const LONGEST_REPORT_INTERVAL_MS: u64 = 10_000;
/// A threshold comes only in answer to a report. After this long with nothing to report, the fleet's may be lower.
const STALE_AFTER_MS: u64 = 10_000;
const FORGET_IDLE_MS: u64 = 86_400_000;
/// While others lack room, an idle operation is forgotten sooner: without a threshold of its own, and with one.
const FORGET_POOLED_MS: u64 = 30_000;
const FORGET_JUDGED_MS: u64 = 600_000;
const COUNTED_TOGETHER: usize = 256;

#[derive(Debug)]
pub struct Timings {
    operations: Operations<Operation>,
    has_samples: bool,
    early: Early,
    /// No answer has come since the last report, or since a link came up. While requests wait, the next report then
    /// names each operation that has no threshold, also with no new durations.
    awaits_answer: bool,
    /// How many requests were never compared with a threshold.
    pub unjudged: u64,
}

#[derive(Debug, Default)]
struct Operation {
    /// Buckets on their way into `unreported`, which is seldom in the cache.
    latest: Vec<u16>,
    unreported: Map<u16, u32>,
    seen_ms: u64,
    report_ms: u64,
    report_interval_ms: u64,
    slow_ns: Option<u64>,
    is_own: bool,
    /// Requests that are not over `slow_ns` wait for the next one.
    is_stale: bool,
}

/// A request that is not known to be quick.
#[derive(Clone, Copy)]
pub enum Suspect {
    Over { threshold_ns: u64 },
    Early { duration_ns: u64, key: OperationKey },
}

impl Operation {
    #[inline]
    fn time(&mut self, key: OperationKey, duration_ns: u64, counts: bool, now_ms: u64) -> Option<Suspect> {
        self.is_stale |= now_ms > self.report_ms + STALE_AFTER_MS && !self.has_unreported();
        if counts {
            self.latest.push(bucket::of(duration_ns));
            if self.latest.len() == COUNTED_TOGETHER {
                self.count_latest();
            }
        }
        self.seen_ms = now_ms;
        match self.slow_ns {
            Some(threshold_ns) if duration_ns > threshold_ns => Some(Suspect::Over { threshold_ns }),
            _ => self.fresh_ns().is_none().then_some(Suspect::Early { duration_ns, key }),
        }
    }

    fn fresh_ns(&self) -> Option<u64> {
        self.slow_ns.filter(|_| !self.is_stale)
    }

    fn has_unreported(&self) -> bool {
        !self.latest.is_empty() || !self.unreported.is_empty()
    }

    fn count_latest(&mut self) {
        for bucket in self.latest.drain(..) {
            let count = self.unreported.entry(bucket).or_default();
            *count = count.saturating_add(1);
        }
    }
}

impl Default for Timings {
    fn default() -> Self {
        let operations = Operations::new(MAX_OPERATIONS, MAX_OPERATIONS_PER_SERVICE);
        Self { operations, has_samples: false, early: Early::default(), awaits_answer: false, unjudged: 0 }
    }
}

impl Timings {
    /// Compares a duration with its threshold, and adds it to the next report if it `counts`.
    #[inline]
    pub(crate) fn time(
        &mut self,
        service: &str,
        key: OperationKey,
        ns: u64,
        counts: bool,
        now_ms: u64,
    ) -> Option<Suspect> {
        // Even without room: the next report is what forgets idle operations.
        self.has_samples = true;
        if let Some(operation) = self.operations.get_mut(service, key) {
            return operation.time(key, ns, counts, now_ms);
        }
        let entry = self.operations.entry(service, key);
        self.unjudged += u64::from(entry.is_none());
        entry.and_then(|(key, operation)| operation.time(key, ns, counts, now_ms))
    }

    /// The operation's threshold in production, or else in another environment that runs here.
    pub fn slow_ns(&self, service: &str, key: OperationKey) -> Option<u64> {
        let is_other = |cohort: &&Text| crate::environment::service_of(cohort) == Some(service);
        let other = || self.operations.services().filter(is_other).find_map(|cohort| self.operations.get(cohort, key));
        self.operations.get(service, key).or_else(other)?.slow_ns
    }

    pub(crate) fn hold(&mut self, request: Request) {
        self.unjudged += u64::from(self.early.hold(request));
    }

    /// When the oldest request came that waits for its threshold.
    pub fn waiting_since_ms(&self) -> Option<u64> {
        self.early.since_ms()
    }

    /// Whether a request waits, and the fleet has not said since that it has no threshold either.
    pub fn awaits_thresholds(&self) -> bool {
        let is_unasked =
            |it: &Operation| it.fresh_ns().is_none() && (it.report_interval_ms == 0 || it.has_unreported());
        self.early.since_ms().is_some() && (self.awaits_answer || self.operations.values().any(is_unasked))
    }

    pub fn forget_waiting(&mut self) {
        self.early = Early::default();
    }

    pub fn forget_waiting_of(&mut self, is_settled: impl Fn(TraceId) -> bool) {
        self.early.settle(|request| is_settled(request.trace));
    }

    pub(crate) fn forget_operations(&mut self) {
        *self = Self { unjudged: self.unjudged, ..Self::default() };
    }

    /// Whether any duration is still to be reported, or any request waits.
    pub fn has_samples(&self) -> bool {
        self.has_samples || self.early.since_ms().is_some()
    }

    /// Call it for each new link, since a report or its answer may have been lost with the old one.
    pub fn ask_again(&mut self) {
        self.early.forget_answers();
        self.awaits_answer = true;
    }

    /// The sketches that are due, for every coordinator. Call it about once a second while [`Self::has_samples`].
    pub fn take_sketches(&mut self, now_ms: u64) -> Vec<Sketch> {
        self.unjudged += self.early.expire(now_ms) as u64;
        let is_waiting = self.early.since_ms().is_some();
        let asks_again = self.awaits_answer && is_waiting;
        self.operations.retain(|operation, is_full| {
            operation.count_latest();
            let limit = match (is_full, operation.is_own) {
                (true, false) => FORGET_POOLED_MS,
                (true, true) => FORGET_JUDGED_MS,
                (false, _) => FORGET_IDLE_MS,
            };
            let is_needed = !operation.unreported.is_empty() || asks_again && operation.fresh_ns().is_none();
            is_needed || now_ms.saturating_sub(operation.seen_ms) < limit
        });
        let mut sketches = Vec::new();
        self.has_samples = false;
        for (service, key, operation) in self.operations.iter_mut() {
            let is_due = !operation.unreported.is_empty() && now_ms >= operation.report_ms;
            let is_unasked = is_waiting && operation.report_interval_ms == 0;
            if is_due || (asks_again || is_unasked) && operation.fresh_ns().is_none() {
                let mut buckets: Vec<_> = std::mem::take(&mut operation.unreported).into_iter().collect();
                buckets.sort_unstable();
                operation.slow_ns.into_iter().for_each(|slow_ns| bucket::round(&mut buckets, slow_ns));
                sketches.push(Sketch { service: service.clone(), operation: key, buckets });
                operation.report_interval_ms =
                    (operation.report_interval_ms + REPORT_STEP_MS).min(LONGEST_REPORT_INTERVAL_MS);
                operation.report_ms = now_ms + operation.report_interval_ms;
            }
            self.has_samples |= !operation.unreported.is_empty();
        }
        self.awaits_answer |= !sketches.is_empty();
        sketches
    }

    /// Takes one coordinator's answer. Passes each waiting request that turns out to be slow to `flag`, with its threshold.
    pub(crate) fn set_thresholds(
        &mut self,
        thresholds: Vec<Threshold>,
        now_ms: u64,
        mut flag: impl FnMut(&Request, u64),
    ) {
        let mut has_first = false;
        for Threshold { service, operation, slow_ns, is_own } in thresholds {
            let Some(operation) = self.operations.get_mut(&service, operation) else { continue };
            has_first |= operation.fresh_ns().is_none();
            (operation.slow_ns, operation.is_own, operation.is_stale) = (Some(slow_ns), is_own, false);
        }
        if has_first {
            self.early.settle(|request| {
                let slow_ns = self.operations.get(&request.cohort, request.key).and_then(Operation::fresh_ns);
                slow_ns.filter(|&slow_ns| request.duration_ns > slow_ns).into_iter().for_each(|ns| flag(request, ns));
                slow_ns.is_some()
            });
        }
        self.awaits_answer = false;
        self.early.note_answer(now_ms);
    }
}
