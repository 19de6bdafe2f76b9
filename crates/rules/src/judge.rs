//! The agent's side: which spans fire a trigger, and the durations that it reports.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;

use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, flag};
use backtrail_model::{Cause, Class, Sketch, Source, Text, Threshold, TraceId};

use crate::early::{self, Early};
use crate::file::BuiltIn;
use crate::operations::{self, Map, OTHER_OPERATIONS, Operations};
use crate::plain_names::PlainNames;
use crate::source_redactors::SourceRedactors;
use crate::{Redactor, Rules, bucket, failure, failure_label, has_failed, routine};

const MAX_OPERATIONS: usize = 2048;
const MAX_OPERATIONS_PER_SERVICE: usize = 256;
/// The wait between reports grows by this step up to the limit. It must stay a small part of the operation's history,
/// or a slow host that has reported outweighs the others that have not yet.
const REPORT_STEP_MS: u64 = 50;
const LONGEST_REPORT_INTERVAL_MS: u64 = 10_000;
/// The samples behind a threshold count for half after this long, so that a worse informed one can replace it.
const THRESHOLD_HALF_LIFE_MS: u64 = 600_000;
const FORGET_IDLE_MS: u64 = 86_400_000;
/// While others lack room, an idle operation is forgotten sooner: without a threshold, and with one.
const FORGET_UNJUDGED_MS: u64 = 30_000;
const FORGET_JUDGED_MS: u64 = 600_000;
const COUNTED_TOGETHER: usize = 256;
const RECENT_TRACES: usize = 256;
/// More labels than a ring has room for triggers. Those past it are of triggers that a full ring refused.
const MOST_LABELS: usize = 1 << 16;
const FAILED_RULE: &str = "failed";
const SLOW_RULE: &str = "slow";
const REQUEST: u8 = flag::ENTRY | flag::TOP;

/// Judges the spans of one host.
#[derive(Debug)]
pub struct Judge {
    rules: Rules,
    version: u32,
    /// By record flags: whether such a span can fire.
    may_fire: [bool; 256],
    operations: Operations<Operation>,
    has_samples: bool,
    early: Early,
    /// The next report names each operation that has no threshold, also with no new durations.
    asks_again: bool,
    /// How many requests found no room for their operation, or to wait for its threshold.
    pub unjudged: u64,
    /// Traces for which an inner span has just fired, so that its thousand siblings do not.
    recent: Vec<Option<(TraceId, Class)>>,
    /// The labels, names and messages of spans for which the Rust SDK has fired, until its trigger follows. The number keeps their order.
    labels: BTreeMap<(TraceId, u64), (Text, Text, Vec<u8>)>,
    labels_made: u64,
    plain_names: PlainNames,
    source_redactors: SourceRedactors,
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
    samples: u64,
    informed_ms: u64,
}

/// A request that is not known to be quick.
#[derive(Clone, Copy)]
enum Suspect {
    Over { threshold_ns: u64 },
    Early { duration_ns: u64 },
}

impl Operation {
    /// Counts a duration.
    #[inline]
    fn time(&mut self, duration_ns: u64, now_ms: u64) -> Option<Suspect> {
        self.latest.push(bucket::reported(duration_ns, self.slow_ns));
        if self.latest.len() == COUNTED_TOGETHER {
            self.count_latest();
        }
        self.seen_ms = now_ms;
        match self.slow_ns {
            Some(threshold_ns) => (duration_ns > threshold_ns).then_some(Suspect::Over { threshold_ns }),
            None => Some(Suspect::Early { duration_ns }),
        }
    }

    fn count_latest(&mut self) {
        for bucket in self.latest.drain(..) {
            let count = self.unreported.entry(bucket).or_default();
            *count = count.saturating_add(1);
        }
    }
}

impl Default for Judge {
    fn default() -> Self {
        let mut judge = Self {
            rules: Rules::default(),
            version: 0,
            may_fire: [false; 256],
            operations: Operations::new(MAX_OPERATIONS, MAX_OPERATIONS_PER_SERVICE),
            has_samples: false,
            early: Early::default(),
            asks_again: false,
            unjudged: 0,
            recent: vec![None; RECENT_TRACES],
            labels: BTreeMap::new(),
            labels_made: 0,
            plain_names: PlainNames::default(),
            source_redactors: SourceRedactors::default(),
        };
        judge.set_rules(Rules::default());
        judge
    }
}

impl Judge {
    /// Thresholds stay, unless services now leave the host under other names. Unreported durations stay unless what is redacted has
    /// changed, since their operations' names may now be private.
    pub fn set_rules(&mut self, rules: Rules) {
        if rules.redact.hides_service != self.rules.redact.hides_service {
            self.operations = Operations::new(MAX_OPERATIONS, MAX_OPERATIONS_PER_SERVICE);
        }
        if rules.redact != self.rules.redact {
            (self.plain_names, self.source_redactors, self.early) = Default::default();
            for (_, _, operation) in self.operations.iter_mut() {
                operation.latest.clear();
                operation.unreported.clear();
            }
        }
        self.may_fire = std::array::from_fn(|flags| {
            let flags = flags as u8;
            flags & flag::AUTOMATIC != 0
                && (flags & REQUEST == REQUEST || rules.iter().any(|rule| rule.applies_to(flags)))
        });
        self.version += u32::from(rules.redact != self.rules.redact);
        self.rules = rules;
    }

    /// Grows with each change in what is redacted.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// Whether this span, a request's own, is of a queue's delivery.
    pub fn is_delivery(&self, service: &str, span: &[u8]) -> bool {
        crate::push::is_delivery(&self.rules.push, service, span)
    }

    pub fn redactor(&self) -> &Redactor {
        &self.rules.redact
    }

    /// False where [`Self::span`] would do nothing with a span record that has these flags.
    #[inline]
    pub fn wants(&self, flags: u8) -> bool {
        self.may_fire[usize::from(flags)] || flags & flag::TOP != 0 && !self.rules.redact.is_empty()
    }

    /// A visit's name as it may leave the host without its span. `redactor` is this judge's, or a trace's copy of it.
    pub fn bare_name<'a>(&self, name: &'a [u8], redactor: &Redactor) -> Cow<'a, [u8]> {
        redactor.bare_name(name, self.plain_names.contains(name))
    }

    /// Whether a request that stays open for half the horizon should fire.
    pub fn watches_open(&self, service: &str, operation: &[u8]) -> bool {
        !self.rules.ignores(BuiltIn::StillOpen, service, operation)
    }

    /// The cause of a trigger from an SDK as it may leave the host, or `None` if the rules turn that trigger off. With it
    /// comes the message for [`Redactor::conceal_cause`].
    pub fn sdk_cause(&mut self, trace: TraceId, cause: &Cause) -> Option<(Cause, Vec<u8>)> {
        if self.ignores(cause) {
            return None;
        }
        let (redactor, is_spans) = (&self.rules.redact, cause.rule == FAILED_RULE);
        let waiting = self.labels.range((trace, 0)..=(trace, u64::MAX)).next().map(|(&key, _)| key);
        let label = waiting.filter(|_| is_spans).and_then(|key| self.labels.remove(&key));
        // Without its span, nothing tells whether a status message repeats a hidden value.
        let is_hidden = if is_spans { !redactor.is_empty() } else { redactor.hides_messages() };
        let (error, operation, message) = label.unwrap_or_else(|| {
            let error = failure_label(if is_hidden { b"" } else { cause.error.as_bytes() });
            (
                error,
                operations::name(&self.bare_name(cause.operation.as_bytes(), redactor)),
                cause.error.as_bytes().to_vec(),
            )
        });
        Some((
            Cause { error, operation, service: redactor.service(&cause.service).into_owned(), ..cause.clone() },
            message,
        ))
    }

    /// Whether a trigger from an SDK is one of its built-in ones, for an operation where the rules turn that off.
    pub fn ignores(&self, cause: &Cause) -> bool {
        let trigger = match cause.rule.as_str() {
            FAILED_RULE => BuiltIn::Failed,
            "cancelled" => BuiltIn::Cancelled,
            _ => return false,
        };
        self.rules.ignores(trigger, &cause.service, cause.operation.as_bytes())
    }

    /// Looks at one span record, and returns the trigger of the highest class that it fires.
    pub fn span(&mut self, header: &Header, span: &[u8], source: &Source, now_ms: u64) -> Option<(Class, Cause)> {
        let head = LazyCell::new(|| SpanHead::scan(span));
        if header.flags & flag::TOP != 0 && !self.rules.redact.is_empty() {
            let redactor = self.source_redactors.get(&self.rules.redact, source);
            self.plain_names.note(head.name, *redactor.name(head.name, span) == *head.name);
        }
        if !self.may_fire[usize::from(header.flags)] {
            return None;
        }
        let is_request = header.flags & REQUEST == REQUEST;
        let suspect = is_request.then(|| self.time_request(span, source, now_ms)).flatten();
        let failed = LazyCell::new(|| header.flags & flag::FAILED != 0 || has_failed(span));
        let fires = |trigger| !self.rules.ignores(trigger, &source.service, head.name);
        if header.flags & flag::FIRED != 0 && fires(BuiltIn::Failed) {
            if self.labels.len() == MOST_LABELS {
                self.labels.retain(|&(_, number), _| number + MOST_LABELS as u64 / 2 > self.labels_made);
            }
            self.labels_made += 1;
            let Cause { error, operation, .. } = self.cause(FAILED_RULE, span, source);
            self.labels.insert(
                (header.trace, self.labels_made),
                (error, operation, self.rules.redact.message_for_label(span)),
            );
            return None;
        }
        let (class, rule, threshold_ns) = if is_request && *failed && fires(BuiltIn::Failed) {
            (Class::Error, FAILED_RULE, None)
        } else {
            let rule = self.rules.iter().find(|rule| {
                rule.may_match(header, source)
                    && rule.failed.is_none_or(|wanted| wanted == *failed)
                    && rule.matches(span, &head, source)
            });
            let is_cancelled = header.flags & flag::CANCELLED != 0 && fires(BuiltIn::Cancelled);
            let cancelled = is_cancelled.then_some((Class::Slow, "cancelled", None));
            match rule.map(|rule| (rule.class(), rule.name.as_str(), rule.min_duration_ns)).or(cancelled) {
                Some(fired) => fired,
                None => match suspect.filter(|_| fires(BuiltIn::Slow) && !routine::is_prompt_probe(span, &head))? {
                    Suspect::Over { threshold_ns } => (Class::Slow, SLOW_RULE, Some(threshold_ns)),
                    Suspect::Early { duration_ns } => {
                        let Cause { service, operation, .. } = self.cause(SLOW_RULE, span, source);
                        let request = early::Request { trace: header.trace, duration_ns, service, operation };
                        self.unjudged += u64::from(self.early.hold(request));
                        return None;
                    }
                },
            }
        };
        if header.flags & flag::TOP == 0 {
            let recent = &mut self.recent[usize::from(header.trace.shed_rank()) % RECENT_TRACES];
            if recent.is_some_and(|(trace, fired)| trace == header.trace && fired >= class) {
                return None;
            }
            *recent = Some((header.trace, class));
        }
        let rule = Text::from(rule);
        Some((class, Cause { threshold_ns, ..self.cause(&rule, span, source) }))
    }

    /// Describes a trigger that `span` fired.
    pub fn cause(&mut self, rule: &str, span: &[u8], source: &Source) -> Cause {
        let redactor = self.source_redactors.get(&self.rules.redact, source);
        Cause {
            rule: rule.into(),
            service: operations::name(redactor.service(&source.service).as_bytes()),
            operation: operations::name(&redactor.name(SpanHead::scan(span).name, span)),
            error: failure(span, redactor).unwrap_or_default(),
            ..Cause::default()
        }
    }

    /// Counts a request's duration.
    fn time_request(&mut self, span: &[u8], source: &Source, now_ms: u64) -> Option<Suspect> {
        let head = SpanHead::scan_timing(span);
        let duration_ns = head.duration_ns().filter(|&ns| ns <= bucket::LONGEST_NS)?;
        let service = self.rules.redact.service(&source.service);
        let name = self.source_redactors.get(&self.rules.redact, source).name(head.name, span);
        if let Ok(name) = str::from_utf8(&name)
            && let Some(operation) = self.operations.get_mut(&service, name)
        {
            self.has_samples = true;
            return operation.time(duration_ns, now_ms);
        }
        let (service, name) = (operations::name(service.as_bytes()), operations::name(&name));
        // Even without room: the next report is what forgets idle operations.
        self.has_samples = true;
        let operation = self.operations.entry(service, name);
        self.unjudged += u64::from(operation.is_none());
        operation?.time(duration_ns, now_ms)
    }

    /// Whether any duration is still to be reported.
    pub fn has_samples(&self) -> bool {
        self.has_samples
    }

    /// Call it for each new link, since a report or its answer may have been lost with the old one.
    pub fn ask_again(&mut self) {
        self.asks_again = self.early.forget_reports();
        self.has_samples |= self.asks_again;
    }

    /// The sketches that are due, for every coordinator. Call it about once a second while [`Self::has_samples`].
    pub fn take_sketches(&mut self, now_ms: u64) -> Vec<Sketch> {
        let mut sketches = Vec::new();
        self.has_samples = false;
        self.early.note_report(now_ms);
        let asks_again = std::mem::take(&mut self.asks_again);
        for (service, name, operation) in self.operations.iter_mut() {
            operation.count_latest();
            let is_due = !operation.unreported.is_empty() && now_ms >= operation.report_ms;
            if is_due || asks_again && operation.slow_ns.is_none() {
                let mut buckets: Vec<_> = std::mem::take(&mut operation.unreported).into_iter().collect();
                buckets.sort_unstable();
                sketches.push(Sketch { service: service.clone(), operation: name.clone(), buckets });
                operation.report_interval_ms =
                    (operation.report_interval_ms + REPORT_STEP_MS).min(LONGEST_REPORT_INTERVAL_MS);
                operation.report_ms = now_ms + operation.report_interval_ms;
            }
            self.has_samples |= !operation.unreported.is_empty();
        }
        self.operations.retain(|operation, is_full| {
            let limit = match (is_full, operation.slow_ns) {
                (true, None) => FORGET_UNJUDGED_MS,
                (true, Some(_)) => FORGET_JUDGED_MS,
                (false, _) => FORGET_IDLE_MS,
            };
            now_ms.saturating_sub(operation.seen_ms) < limit
        });
        sketches
    }

    /// Takes one coordinator's answer. A threshold with less than half the samples of the one in use is passed
    /// over, so a coordinator that restarts in an incident does not make the incident look normal.
    /// Returns the requests that have turned out to be slow.
    pub fn set_thresholds(&mut self, thresholds: Vec<Threshold>, now_ms: u64) -> Vec<(TraceId, Cause)> {
        let mut has_first = false;
        for threshold in thresholds {
            let Some(operation) = self.operations.get_mut(&threshold.service, &threshold.operation) else { continue };
            let halvings = 1 + now_ms.saturating_sub(operation.informed_ms) / THRESHOLD_HALF_LIFE_MS;
            if threshold.samples >= operation.samples >> halvings.min(63) {
                has_first |= operation.slow_ns.replace(threshold.slow_ns).is_none();
                (operation.samples, operation.informed_ms) = (threshold.samples, now_ms);
            }
        }
        if has_first { self.judge_early() } else { Vec::new() }
    }

    fn judge_early(&mut self) -> Vec<(TraceId, Cause)> {
        let mut slow = Vec::new();
        self.early.settle(|early::Request { trace, duration_ns, service, operation }| {
            let mut known = |name: &str| self.operations.get_mut(service, name).map(|entry| entry.slow_ns);
            let threshold_ns = known(operation).or_else(|| known(OTHER_OPERATIONS)).flatten();
            if threshold_ns.is_some_and(|threshold_ns| *duration_ns > threshold_ns) {
                let (rule, service, operation) = (SLOW_RULE.into(), service.clone(), operation.clone());
                slow.push((*trace, Cause { rule, service, operation, threshold_ns, ..Cause::default() }));
            }
            threshold_ns.is_some()
        });
        slow
    }
}
