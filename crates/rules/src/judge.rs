//! The agent's side: which spans fire a trigger.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;

use backtrail_model::ending::{ABORTED_RULE, Ending};
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, LOOSE_VISIT, flag};
use backtrail_model::{Cause, Class, ClusterKey, RuleTag, Source, Text, Threshold, TraceId, Trigger};

use crate::excused::Excused;
use crate::file::BuiltIn;
use crate::plain_names::PlainNames;
use crate::replays::Replays;
use crate::request::decides_outcome;
use crate::source_redactors::SourceRedactors;
use crate::timings::{Suspect, Timings};
use crate::{Redactor, Rules, bucket, early, environment, failure, failure_label, operations, routine};

const RECENT_TRACES: usize = 256;
/// How long a rule rests for a trace, once an inner span has fired it. The trace's watch lasts longer.
const REST_MS: u64 = 30_000;
/// More labels than a ring has room for triggers. Those past it are of triggers that a full ring refused.
const MOST_LABELS: usize = 1 << 16;
const FAILED_RULE: &str = "failed";
const SLOW_RULE: &str = "slow";
const STILL_OPEN_RULE: &str = "still_open";

fn is_stalled(flags: u8) -> bool {
    flags & (flag::STALLED | flag::TOP) == flag::STALLED
}

fn built_in(cause: &Cause) -> Option<BuiltIn> {
    match cause.rule.as_str() {
        FAILED_RULE => Some(BuiltIn::Failed),
        "cancelled" => Some(BuiltIn::Cancelled),
        ABORTED_RULE => Some(BuiltIn::Aborted),
        STILL_OPEN_RULE => Some(BuiltIn::StillOpen),
        _ => None,
    }
}

/// Judges the spans of one host.
#[derive(Debug)]
pub struct Judge {
    rules: Rules,
    version: u32,
    /// By record flags: whether such a span can fire.
    may_fire: [bool; 256],
    pub timings: Timings,
    /// The rules that inner spans have just fired, and when, so that their thousand siblings do not.
    recent: Vec<Option<(TraceId, Text, u64)>>,
    /// The labels, names and messages of spans for which the Rust SDK has fired, until its trigger follows. The number keeps their order.
    labels: BTreeMap<(TraceId, u64), (Text, Text, Vec<u8>)>,
    labels_made: u64,
    excused: Excused,
    replays: Replays,
    plain_names: PlainNames,
    source_redactors: SourceRedactors,
}

impl Judge {
    /// A judge with the built-in rules alone.
    pub fn new(key: ClusterKey) -> Self {
        let mut judge = Self {
            rules: Rules::default().with_key(key),
            version: 0,
            may_fire: [false; 256],
            timings: Timings::default(),
            recent: vec![None; RECENT_TRACES],
            labels: BTreeMap::new(),
            labels_made: 0,
            excused: Excused::default(),
            replays: Replays::default(),
            plain_names: PlainNames::default(),
            source_redactors: SourceRedactors::default(),
        };
        judge.set_rules(judge.rules.clone());
        judge
    }

    /// Thresholds stay, unless services now leave the host under other names. If what is redacted has changed, the
    /// requests that wait for a threshold are forgotten, since their names may now be private.
    pub fn set_rules(&mut self, rules: Rules) {
        let hidden = |rules: &Rules| (rules.redact.hides_service, rules.redact.hides_namespace);
        if hidden(&rules) != hidden(&self.rules) {
            self.timings.forget_operations();
        }
        if rules.redact != self.rules.redact {
            (self.plain_names, self.source_redactors) = Default::default();
            self.timings.forget_waiting();
        }
        self.may_fire = std::array::from_fn(|flags| {
            let flags = flags as u8;
            flags & flag::AUTOMATIC != 0
                && (decides_outcome(flags) || is_stalled(flags) || rules.iter().any(|rule| rule.applies_to(flags)))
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

    /// What the rules show of the cause of another host's trigger, if one of them alone has its tag.
    pub fn cause_of(&self, trigger: Trigger) -> Option<Cause> {
        let rules = self.rules.iter().filter(|rule| rule.class() == trigger.class && !rule.is_baseline());
        let causes =
            rules.map(|it| Cause { rule: it.name.clone(), threshold_ns: it.min_duration_ns, ..Cause::default() });
        let mut matching = causes.filter(|cause| RuleTag::of(cause) == trigger.rule && !trigger.is_related());
        matching.next().filter(|first| matching.all(|other| other == *first))
    }

    /// Whether the rules file has a rule of this name.
    pub fn has_rule(&self, name: &str) -> bool {
        self.rules.iter().any(|rule| rule.name == name)
    }

    pub fn has_push_tables(&self) -> bool {
        !self.rules.push.is_empty()
    }

    /// Whether a `[[push]]` table names the operation.
    pub fn is_pushed_to(&self, service: &str, operation: &[u8]) -> bool {
        crate::push::is_declared(&self.rules.push, service, operation)
    }

    pub fn redactor(&self) -> &Redactor {
        &self.rules.redact
    }

    /// False where [`Self::span`] would do nothing with a span record that has these flags.
    #[inline]
    pub fn wants(&self, flags: u8) -> bool {
        self.may_fire[usize::from(flags)] || flags & flag::TOP != 0 && self.rules.redact.is_wary
    }

    /// A visit's name as it may leave the host without its span. `redactor` is this judge's, or a trace's copy of it.
    pub fn bare_name<'a>(&self, name: &'a [u8], redactor: &Redactor) -> Cow<'a, [u8]> {
        redactor.bare_name(name, redactor.is_wary && self.plain_names.contains(name))
    }

    /// Whether a request that stays open for half the horizon should fire.
    pub fn watches_open(&self, service: &str, operation: &[u8]) -> bool {
        !self.rules.ignores(BuiltIn::StillOpen, service, operation)
    }

    /// The cause of a trigger from an SDK as it may leave the host, or `None` if the rules turn that trigger off. With it
    /// comes the message for [`Redactor::conceal_cause`].
    pub fn sdk_cause(&mut self, trace: TraceId, cause: &Cause) -> Option<(Cause, Vec<u8>)> {
        let is_excused = |trigger| self.excused.take(trace, trigger, &cause.service, cause.operation.as_bytes());
        if built_in(cause).is_some_and(is_excused) || self.ignores(cause) {
            return None;
        }
        let (redactor, is_spans) = (&self.rules.redact, cause.rule == FAILED_RULE);
        let waiting = self.labels.range((trace, 0)..=(trace, u64::MAX)).next().map(|(&key, _)| key);
        let label = waiting.filter(|_| is_spans).and_then(|key| self.labels.remove(&key));
        // Without its span, nothing tells whether a status message repeats a hidden value.
        let is_hidden = if is_spans { redactor.is_wary } else { redactor.hides_messages() };
        let (error, operation, message) = label.unwrap_or_else(|| {
            let error = failure_label(if is_hidden { b"" } else { cause.error.as_bytes() });
            (
                error,
                operations::name(&self.bare_name(cause.operation.as_bytes(), redactor)),
                cause.error.as_bytes().to_vec(),
            )
        });
        let (service, is_undecided) = (redactor.service(&cause.service).into_owned(), cause.rule == ABORTED_RULE);
        Some((Cause { error, operation, service, is_undecided, ..cause.clone() }, message))
    }

    /// Whether a trigger from an SDK is one of its built-in ones, for an operation where the rules turn that off.
    pub fn ignores(&self, cause: &Cause) -> bool {
        built_in(cause).is_some_and(|trigger| self.rules.ignores(trigger, &cause.service, cause.operation.as_bytes()))
    }

    /// Does what [`Judge::span`] would, if the span's name is enough for that, and returns whether it was. `name` must give `None`
    /// for a span that may have a hidden attribute.
    pub fn span_by_name<'a>(
        &mut self,
        flags: u8,
        source: &Source,
        name: impl FnOnce(&Redactor) -> Option<&'a [u8]>,
    ) -> bool {
        if self.may_fire[usize::from(flags)] {
            return false;
        }
        let redactor =
            Some(self.source_redactors.get(&self.rules.redact, source)).filter(|it| it.changes_only_by_key());
        redactor.and_then(name).inspect(|name| self.plain_names.note(name, true)).is_some()
    }

    /// Looks at one span record, and returns the trigger of the highest class that it fires. An exporter's repeat fires nothing.
    pub fn span(&mut self, header: &Header, span: &[u8], source: &Source, now_ms: u64) -> Option<(Class, Cause)> {
        self.each_copy(header, span, source, now_ms).filter(|(_, cause)| {
            header.flags & flag::REPEATABLE == 0
                || self.replays.is_new(header.trace, &source.service, &SpanHead::scan_timing(span), &cause.rule)
        })
    }

    #[inline]
    fn each_copy(&mut self, header: &Header, span: &[u8], source: &Source, now_ms: u64) -> Option<(Class, Cause)> {
        let head = LazyCell::new(|| SpanHead::scan(span));
        let mut shown = None;
        if header.flags & flag::TOP != 0 && self.rules.redact.is_wary {
            let name = SpanHead::scan_timing(span).name;
            let shown = shown.insert(self.source_redactors.get(&self.rules.redact, source).name(name, span));
            self.plain_names.note(name, **shown == *name);
        }
        if !self.may_fire[usize::from(header.flags)] {
            return None;
        }
        if is_stalled(header.flags) {
            let fires = self.watches_open(&source.service, head.name);
            return fires.then(|| (Class::Slow, self.cause(STILL_OPEN_RULE, span, source)));
        }
        let is_request = decides_outcome(header.flags);
        let ending = LazyCell::new(|| Ending::of(header.flags, span));
        let failed = LazyCell::new(|| *ending == Ending::Failed);
        // A failure's duration, be it a quick refusal or a timeout, says nothing of what is usual.
        let suspect = is_request.then(|| self.time_request(span, shown, source, !*failed, now_ms)).flatten();
        let fires = |trigger| !self.rules.ignores_span(trigger, span, head.name, source);
        // The Rust SDK fires for its own visits, whose spans lack that flag.
        let is_unfired = is_request && (header.flags & flag::CANCELLED != 0 || header.visit == LOOSE_VISIT);
        if self.rules.ignores_by_attribute() {
            let sdks = match *ending {
                _ if header.flags & flag::FIRED != 0 => Some(BuiltIn::Failed),
                Ending::Cancelled if is_request && !is_unfired => Some(BuiltIn::Cancelled),
                Ending::Aborted if is_request && !is_unfired => Some(BuiltIn::Aborted),
                _ => None,
            };
            if let Some(trigger) = sdks.filter(|&trigger| !fires(trigger)) {
                self.excused.note(header.trace, trigger, &source.service, head.name);
            }
        }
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
        let baseline;
        let mut is_sampled = false;
        let (class, rule, threshold_ns) = if is_request && *failed && fires(BuiltIn::Failed) {
            (Class::Error, FAILED_RULE, None)
        } else {
            let rule = self.rules.iter().find(|rule| {
                rule.may_match(header, source)
                    && rule.failed.is_none_or(|wanted| wanted == *failed)
                    && rule.matches(span, &head, source)
            });
            let is_error = rule.is_some_and(|rule| rule.class() == Class::Error);
            if is_unfired && *ending == Ending::Aborted && !is_error && fires(BuiltIn::Aborted) {
                return Some((Class::Error, Cause { is_undecided: true, ..self.cause(ABORTED_RULE, span, source) }));
            }
            let is_cancelled = is_unfired && *ending == Ending::Cancelled && fires(BuiltIn::Cancelled);
            let cancelled = is_cancelled.then_some((Class::Slow, "cancelled", None));
            baseline = rule.filter(|rule| rule.is_baseline()).map(|rule| rule.name.clone());
            let rule = rule.filter(|_| baseline.is_none());
            is_sampled = rule.is_some_and(|rule| rule.class() == Class::Slow && rule.min_duration_ns.is_none());
            match rule.map(|rule| (rule.class(), rule.name.as_str(), rule.min_duration_ns)).or(cancelled) {
                // The threshold is all that shows a request to be slow once a rule has sampled it.
                Some((Class::Slow, name, None)) if let Some(Suspect::Over { threshold_ns }) = suspect => {
                    (Class::Slow, name, self.may_be_slow(span, source).then_some(threshold_ns))
                }
                Some(fired) => fired,
                None => match suspect.and_then(|it| self.judge_suspect(it, header.trace, span, source, now_ms)) {
                    Some(threshold_ns) => (Class::Slow, SLOW_RULE, Some(threshold_ns)),
                    None => (Class::Slow, baseline.as_deref()?, None),
                },
            }
        };
        let rule = Text::from(rule);
        // A sampled request may yet turn out to be slow.
        if is_sampled && let Some(early @ Suspect::Early { .. }) = suspect {
            self.judge_suspect(early, header.trace, span, source, now_ms);
        }
        if header.flags & flag::TOP == 0 && self.has_just_fired(header.trace, &rule, now_ms) {
            return None;
        }
        Some((class, Cause { threshold_ns, ..self.cause(&rule, span, source) }))
    }

    /// Whether another inner span of the trace has just fired `rule`. If none has, this one is noted.
    fn has_just_fired(&mut self, trace: TraceId, rule: &Text, now_ms: u64) -> bool {
        let place = self.rules.iter().take_while(|it| it.name != *rule).count();
        let recent = &mut self.recent[(usize::from(trace.shed_rank()) + place) % RECENT_TRACES];
        let has =
            recent.as_ref().is_some_and(|(id, name, at_ms)| (*id, name) == (trace, rule) && now_ms < at_ms + REST_MS);
        if !has {
            *recent = Some((trace, rule.clone(), now_ms));
        }
        has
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

    /// Whether a span record with these flags is a request's own, which the built-in triggers judge.
    pub fn is_request(flags: u8) -> bool {
        decides_outcome(flags) && flags & flag::AUTOMATIC != 0
    }

    /// Judges by its duration alone a request that may have been waiting for its threshold. It is not counted again.
    pub fn judge_again(&mut self, header: &Header, span: &[u8], source: &Source, came_ms: u64) -> Option<Cause> {
        let suspect = self.time_request(span, None, source, false, came_ms)?;
        let threshold_ns = self.judge_suspect(suspect, header.trace, span, source, came_ms)?;
        Some(Cause { threshold_ns: Some(threshold_ns), ..self.cause(SLOW_RULE, span, source) })
    }

    /// Whether [`Self::judge_by_file`] can fire for a span record with these flags.
    pub fn file_applies_to(&self, flags: u8) -> bool {
        let may_be_pushed = self.has_push_tables() && flags & (flag::TOP | flag::ENTRY) == flag::TOP;
        flags & flag::AUTOMATIC != 0 && (may_be_pushed || self.rules.iter().any(|rule| rule.applies_to(flags)))
    }

    /// Judges by the `[[rule]]` and `[[push]]` tables alone a span that came before them. It is not counted again.
    pub fn judge_by_file(&mut self, header: &Header, span: &[u8], source: &Source) -> Option<(Class, Cause)> {
        let (head, has_failed) = (SpanHead::scan(span), Ending::of(header.flags, span) == Ending::Failed);
        let is_call = header.flags & (flag::TOP | flag::ENTRY) == flag::TOP && head.parent != 0;
        if has_failed
            && is_call
            && self.is_pushed_to(&source.service, head.name)
            && !self.rules.ignores_span(BuiltIn::Failed, span, head.name, source)
        {
            return Some((Class::Error, self.cause(FAILED_RULE, span, source)));
        }
        let rule = self.rules.iter().filter(|rule| !rule.is_baseline()).find(|rule| {
            rule.may_match(header, source)
                && rule.failed.is_none_or(|wanted| wanted == has_failed)
                && rule.matches(span, &head, source)
        })?;
        let (class, name, threshold_ns) = (rule.class(), rule.name.clone(), rule.min_duration_ns);
        Some((class, Cause { threshold_ns, ..self.cause(&name, span, source) }))
    }

    /// `shown` is the span's name as it may leave the host, if that is known.
    fn time_request<'a>(
        &mut self,
        span: &'a [u8],
        shown: Option<Cow<'a, [u8]>>,
        source: &Source,
        counts: bool,
        now_ms: u64,
    ) -> Option<Suspect> {
        let head = SpanHead::scan_timing(span);
        let duration_ns = head.duration_ns().filter(|&ns| ns <= bucket::LONGEST_NS)?;
        let service = self.rules.redact.service(&source.service);
        let redactor = self.source_redactors.get(&self.rules.redact, source);
        let name = shown.unwrap_or_else(|| redactor.name(head.name, span));
        let key = self.rules.redact.cluster_key.operation(&operations::borrowed_name(&name));
        let service = operations::borrowed_name(service.as_bytes());
        self.timings.time(&environment::cohort(&service, source, redactor), key, duration_ns, counts, now_ms)
    }

    fn may_be_slow(&self, span: &[u8], source: &Source) -> bool {
        let head = SpanHead::scan(span);
        !self.rules.ignores_span(BuiltIn::Slow, span, head.name, source) && !routine::is_prompt_probe(span, &head)
    }

    /// The threshold, if the request is to fire as slow now. One that has no threshold yet waits for it.
    fn judge_suspect(
        &mut self,
        suspect: Suspect,
        trace: TraceId,
        span: &[u8],
        source: &Source,
        came_ms: u64,
    ) -> Option<u64> {
        if !self.may_be_slow(span, source) {
            return None;
        }
        match suspect {
            Suspect::Over { threshold_ns } => Some(threshold_ns),
            Suspect::Early { duration_ns, key } => {
                let Cause { service, operation, .. } = self.cause(SLOW_RULE, span, source);
                let redactor = self.source_redactors.get(&self.rules.redact, source);
                let cohort = environment::cohort(&service, source, redactor).into();
                self.timings.hold(early::Request { trace, came_ms, duration_ns, cohort, key, service, operation });
                None
            }
        }
    }

    /// Takes one coordinator's answer, and returns the requests that have turned out to be slow, each with when it came.
    pub fn set_thresholds(&mut self, thresholds: Vec<Threshold>, now_ms: u64) -> Vec<(TraceId, Cause, u64)> {
        let mut slow = Vec::new();
        self.timings.set_thresholds(
            thresholds,
            now_ms,
            |early::Request { trace, service, operation, came_ms, .. }, slow_ns| {
                let (rule, service, operation) = (SLOW_RULE.into(), service.clone(), operation.clone());
                slow.push((
                    *trace,
                    Cause { rule, service, operation, threshold_ns: Some(slow_ns), ..Cause::default() },
                    *came_ms,
                ));
            },
        );
        slow
    }
}
