//! Which triggers are held or spared.

use backtrail_model::ending::ABORTED_RULE;
use backtrail_model::outcome::KIND_SERVER;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, flag};
use backtrail_model::{Cause, Class, RuleTag, Source, TraceId};
use backtrail_rules::decides_outcome;
use backtrail_wire::ancestry::{HeldTrigger, OwnSpan, Suspect, span_key};

use super::fates::Fate;
use super::outlines::on_clock;
use super::{Flagged, MOST_BYTES, has_unknown_caller, is_call, operations};
use crate::core::Agent;
use crate::core::watch::Ending;

pub(super) const SLOW_RULE: &str = "slow";
const HELD_RULES: [&str; 4] = ["failed", ABORTED_RULE, "cancelled", SLOW_RULE];

impl Agent {
    /// The triggers to [raise](Self::raise) for a span that the judge has flagged.
    #[cold]
    pub(in crate::core) fn flag(
        &mut self,
        (class, cause): (Class, Cause),
        header: &Header,
        span: &[u8],
        source: &Source,
        came_ms: u64,
    ) -> impl Iterator<Item = Flagged> + use<> {
        let (trace, message, now_ms) = (header.trace, self.judge.redactor().message_for_label(span), self.now.ms);
        let (parent, own) = self.dismissible_span(header, span, source, &cause);
        // The built-in trigger has hidden any rule of the file's that the span meets, and no finding dismisses those.
        let inner = Header { flags: header.flags & !flag::ENTRY, ..*header };
        let mut hidden = (parent != 0).then(|| self.judge.span(&inner, span, source, came_ms)).flatten();
        let parent = if hidden.take_if(|(class, _)| *class == Class::Error).is_some() { 0 } else { parent };
        let hidden = hidden.map(|(class, cause)| Flagged::new(trace, class, cause, message.clone(), now_ms));
        hidden.into_iter().chain([Flagged { trace, class, cause, message, parent, own, came_ms }])
    }

    /// For a span that came at that time, and is in the pool.
    pub(in crate::core) fn judge_as_of(&mut self, header: &Header, span: &[u8], source: &Source, came_ms: u64) {
        if let Some(fired) = self.judge.span(header, span, source, came_ms) {
            self.flag(fired, header, span, source, came_ms).for_each(|flagged| self.raise(flagged));
        }
    }

    /// As [`Flagged::parent`] and [`Flagged::own`].
    fn dismissible_span(&self, header: &Header, span: &[u8], source: &Source, cause: &Cause) -> (u64, OwnSpan) {
        let head = SpanHead::scan_timing(span);
        let may_be_inner = self.holds_triggers() && has_unknown_caller(header, &head) && is_call(&head);
        let is_built_in = HELD_RULES.contains(&&*cause.rule) && !self.judge.has_rule(&cause.rule);
        if !may_be_inner || !is_built_in || self.judge.is_delivery(&source.service, span) {
            return Default::default();
        }
        let (key, id) = (self.settings.key, if u64::from(head.kind) == KIND_SERVER { head.id } else { 0 });
        let ended = head.duration_ns().map_or(0, |_| on_clock(key, header.trace, head.end_unix_ns));
        (head.parent, OwnSpan { id: span_key(key, header.trace, id), ended })
    }

    /// For a request that has waited for its threshold. Its span is found again by its names.
    pub(in crate::core) fn raise_slow(&mut self, trace: TraceId, cause: Cause, came_ms: u64) {
        let mut parents = Vec::new();
        if self.holds_triggers() && self.totals.loose_ms.is_some() {
            for (header, span) in self.spans_of(trace, self.settings.key.hash(trace)).0 {
                let Some(held) = self.sources.get(header.source).filter(|_| decides_outcome(header.flags)) else {
                    continue;
                };
                let names = self.judge.cause("", &span, &held.source);
                if (&names.service, &names.operation) == (&cause.service, &cause.operation) {
                    parents.push(self.dismissible_span(&header, &span, &held.source, &cause));
                }
            }
        }
        let (parent, own) = if let [only] = parents[..] { only } else { Default::default() };
        // A restarted agent looks for a held trigger's span from this time on.
        let came_ms = if parent == 0 { self.now.ms } else { came_ms };
        self.raise(Flagged { parent, own, ..Flagged::new(trace, Class::Slow, cause, Vec::new(), came_ms) });
    }

    /// Fires the trigger, holds it or spares it.
    pub(in crate::core) fn raise(&mut self, flagged: Flagged) {
        let (Flagged { trace, class, cause, parent, came_ms, .. }, now_ms) = (&flagged, self.now.ms);
        let (trace, parent, came_ms) = (*trace, *parent, *came_ms);
        if parent == 0 {
            return self.conclude(flagged, Fate::Fired);
        }
        let operation = operations::key(&cause.service, self.settings.key.operation(&cause.operation));
        if cause.rule == SLOW_RULE && !self.suspects.operations.takes_slow(operation, now_ms) {
            return self.conclude(flagged, Fate::Spared { operation });
        }
        let (known, hash) = (self.suspects.operations.get(operation), self.settings.key.hash(trace));
        if known.is_entry(now_ms) || self.is_kept_as_error(trace) {
            return self.conclude(flagged, Fate::Fired);
        }
        let is_usually_inner = known.is_usually_inner();
        if self.suspects.bytes >= MOST_BYTES || self.is_in_a_hurry {
            return self.conclude(flagged, Fate::Unproven { is_usually_inner });
        }
        let trigger = Some(HeldTrigger { trace, class: *class, kind: cause.kind(), rule: RuleTag::of(cause) });
        let suspect = Suspect { trigger, own: flagged.own, ..self.new_suspect(trace, parent, operation) };
        self.suspects.by_trace.insert((trace, suspect.number));
        self.suspects.by_age.insert((came_ms, suspect.number));
        self.suspects.bytes += flagged.charge();
        self.suspects.held[flagged.class as usize] += 1;
        self.open_suspect(trace, suspect, operation, came_ms, Some(flagged.into()));
        if !is_usually_inner && !self.links.is_empty() {
            self.keep(0, trace, hash);
        }
    }

    /// Whether the trace is collected or stored as an error already, so that a further trigger only joins it.
    fn is_kept_as_error(&self, trace: TraceId) -> bool {
        let asked = self.pins.get(self.settings.key.hash(trace)).and_then(|pin| pin.asked);
        asked.is_some_and(|asked| asked.trigger.class == Class::Error) || self.has_fired_as_error(trace)
    }

    /// Whether the trace is being collected or is stored, in any class.
    pub(in crate::core) fn has_fired(&self, trace: TraceId) -> bool {
        let hash = self.settings.key.hash(trace);
        self.pins.get(hash).is_some_and(|pin| !pin.is_late_work()) || self.ending(hash).is_some()
    }

    /// Whether this host has fired an error for the trace, or has seen it stored as one.
    pub(in crate::core) fn has_fired_as_error(&self, trace: TraceId) -> bool {
        let hash = self.settings.key.hash(trace);
        self.pins.get(hash).is_some_and(|pin| pin.pending.iter().any(|it| it.class == Class::Error))
            || self.ending(hash) == Some(Ending::Stored(Class::Error))
    }

    /// Call it after an ask. The trace's first revision then lists the triggers that were held here.
    pub(in crate::core) fn fire_held(&mut self, trace: TraceId) {
        if !self.suspects.holds(trace) || !self.is_kept_as_error(trace) {
            return;
        }
        let held = self.suspects.by_trace.range((trace, 0)..=(trace, u64::MAX)).map(|&(_, number)| number);
        for number in Vec::from_iter(held) {
            if let Some(held) = self.withdraw(number).held {
                self.conclude(*held, Fate::Fired);
            }
        }
    }
}
