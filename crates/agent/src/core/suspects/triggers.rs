//! Which triggers are held or spared, and how a held one fires.

use backtrail_model::ending::ABORTED_RULE;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, flag};
use backtrail_model::{Cause, Class, RuleTag, Source, TraceId};
use backtrail_rules::decides_outcome;
use backtrail_wire::ancestry::{HeldTrigger, Suspect};

use super::{Flagged, MOST_BYTES, has_unknown_caller, is_call, operations};
use crate::core::Agent;
use crate::core::watch::Ending;

const SLOW_RULE: &str = "slow";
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
        let parent = self.dismissible_parent(header, span, source, &cause);
        // The built-in trigger has hidden any rule of the file's that the span meets, and no finding dismisses those.
        let inner = Header { flags: header.flags & !flag::ENTRY, ..*header };
        let mut hidden = (parent != 0).then(|| self.judge.span(&inner, span, source, came_ms)).flatten();
        let parent = if hidden.take_if(|(class, _)| *class == Class::Error).is_some() { 0 } else { parent };
        let hidden = hidden.map(|(class, cause)| Flagged {
            trace,
            class,
            cause,
            message: message.clone(),
            parent: 0,
            came_ms: now_ms,
        });
        hidden.into_iter().chain([Flagged { trace, class, cause, message, parent, came_ms }])
    }

    /// For a span that came at that time, and is in the pool.
    pub(in crate::core) fn judge_as_of(&mut self, header: &Header, span: &[u8], source: &Source, came_ms: u64) {
        if let Some(fired) = self.judge.span(header, span, source, came_ms) {
            self.flag(fired, header, span, source, came_ms).for_each(|flagged| self.raise(flagged));
        }
    }

    fn dismissible_parent(&self, header: &Header, span: &[u8], source: &Source, cause: &Cause) -> u64 {
        let head = SpanHead::scan_timing(span);
        let may_be_inner = self.holds_triggers() && has_unknown_caller(header, &head) && is_call(&head);
        let is_built_in = HELD_RULES.contains(&&*cause.rule) && !self.judge.has_rule(&cause.rule);
        if may_be_inner && is_built_in && !self.judge.is_delivery(&source.service, span) { head.parent } else { 0 }
    }

    /// For a request that has waited for its threshold. Its span is found again by its names.
    pub(in crate::core) fn raise_slow(&mut self, trace: TraceId, cause: Cause) {
        let mut parents = Vec::new();
        if self.holds_triggers() && self.totals.loose_ms.is_some() {
            for (header, span) in self.spans_of(trace, self.settings.key.hash(trace)).0 {
                let Some(held) = self.sources.get(header.source).filter(|_| decides_outcome(header.flags)) else {
                    continue;
                };
                let names = self.judge.cause("", &span, &held.source);
                if (&names.service, &names.operation) == (&cause.service, &cause.operation) {
                    parents.push(self.dismissible_parent(&header, &span, &held.source, &cause));
                }
            }
        }
        let parent = if let [only] = parents[..] { only } else { 0 };
        self.raise(Flagged { trace, class: Class::Slow, cause, message: Vec::new(), parent, came_ms: self.now.ms });
    }

    /// Fires the trigger, holds it or spares it.
    pub(in crate::core) fn raise(&mut self, flagged: Flagged) {
        let (Flagged { trace, class, cause, parent, came_ms, .. }, now_ms) = (&flagged, self.now.ms);
        let (trace, parent, came_ms) = (*trace, *parent, *came_ms);
        if parent == 0 {
            return self.fire_as_of(flagged);
        }
        let operation = operations::key(&cause.service, self.settings.key.operation(&cause.operation));
        if cause.rule == SLOW_RULE && !self.suspects.operations.takes_slow(operation, now_ms) {
            self.suspects.spared_total += 1;
            self.suspects.spared_bytes += flagged.charge();
            self.suspects.spared.push_back((operation, flagged));
            return self.suspects.forget_spared(now_ms);
        }
        let (known, hash) = (self.suspects.operations.get(operation), self.settings.key.hash(trace));
        if known.is_entry(now_ms) || self.is_kept_as_error(trace) {
            return self.fire_as_of(flagged);
        }
        let is_usually_inner = known.is_usually_inner();
        if self.suspects.bytes >= MOST_BYTES || self.is_in_a_hurry {
            return self.fire_unproven(flagged, is_usually_inner);
        }
        let trigger = Some(HeldTrigger { trace, class: *class, kind: cause.kind(), rule: RuleTag::of(cause) });
        let suspect = Suspect { trigger, ..self.new_suspect(trace, parent, operation) };
        self.suspects.by_trace.insert((trace, suspect.number));
        self.suspects.by_age.insert((came_ms, suspect.number));
        self.suspects.bytes += flagged.charge();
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

    /// Whether this host has fired an error for the trace, or has seen it stored as one.
    pub(in crate::core) fn has_fired_as_error(&self, trace: TraceId) -> bool {
        let hash = self.settings.key.hash(trace);
        self.pins.get(hash).is_some_and(|pin| pin.pending.iter().any(|it| it.class == Class::Error))
            || self.ending(hash) == Some(Ending::Stored(Class::Error))
    }

    pub(super) fn fire_as_of(&mut self, Flagged { trace, class, cause, message, came_ms, .. }: Flagged) {
        let (sequence, waited_us) = (self.totals.next_trigger, self.now.ms.saturating_sub(came_ms) * 1000);
        self.fire(trace, class, self.now.unix_us.saturating_sub(waited_us), cause, &message);
        if waited_us > 0
            && let Some(pin) = self.pins.get_mut(self.settings.key.hash(trace))
            && let Some(pending) = pin.pending.last_mut().filter(|pending| pending.sequence == sequence)
        {
            pending.since_ms = came_ms;
        }
    }

    /// Most such requests of an inner operation were healthy, so they have only an undecided trigger's allowance.
    pub(super) fn fire_unproven(&mut self, mut flagged: Flagged, is_usually_inner: bool) {
        if is_usually_inner && !flagged.cause.is_undecided {
            let undecided = Cause { is_undecided: true, ..flagged.cause.clone() };
            if self.undecided.priority(flagged.class, &undecided, self.now.ms) < flagged.class {
                (flagged.class, flagged.cause) = (Class::Slow, undecided);
            }
        }
        self.fire_as_of(flagged);
    }

    /// Call it after an ask. The trace's first revision then lists the triggers that were held here.
    pub(in crate::core) fn fire_held(&mut self, trace: TraceId) {
        let held = self.suspects.by_trace.range((trace, 0)..=(trace, u64::MAX)).map(|&(_, number)| number);
        for number in Vec::from_iter(held) {
            if self.is_kept_as_error(trace)
                && let Some(held) = self.withdraw(number).held
            {
                self.fire_as_of(*held);
            }
        }
    }
}
