//! A host that has never heard the fleet's rules does not know what it may send.
//!
//! It joins the fleet, pins and answers, but its triggers and records wait until a coordinator that has reached the store gives it
//! those rules, or says that there are none. The spans that came meanwhile are then judged by those rules.
//! Whenever the rules change, the causes of the waiting triggers are redacted again.

use std::collections::{BTreeMap, VecDeque};

use backtrail_model::record::Record;
use backtrail_model::{Cause, Class, TraceId};
use backtrail_rules::{Redactor, Rules};

use super::Agent;
use super::pin::Pin;
use super::templates::span_of;

/// A new link's offers wait this long for its `Welcome`, which comes with any rules that were set while the host was away.
const WELCOME_MS: u64 = 300;

impl Agent {
    /// Call it as a link comes up.
    pub(super) fn await_welcome(&mut self, link: usize) {
        self.links[link].welcome_due_ms = self.reports.rules.map(|_| self.now.ms + WELCOME_MS);
    }

    pub(super) fn take_welcome(&mut self, link: usize) {
        self.send_pong(link);
        if self.links[link].welcome_due_ms.take().is_some() {
            self.pins.touch_all();
        }
    }

    /// Call it before any link is up.
    pub fn await_fleets_rules(&mut self) {
        (self.links.awaits_rules, self.reports.info_stale) = (true, true);
    }

    pub fn awaits_fleets_rules(&self) -> bool {
        self.links.awaits_rules
    }

    /// `rules` are the host's own together with the fleet's. It commits.
    pub fn take_fleets_rules(&mut self, rules: Rules) {
        self.set_rules(rules);
        if std::mem::take(&mut self.links.awaits_rules) {
            self.judge_earlier_spans();
            self.pins.touch_all();
            self.commit();
        }
    }

    /// Each trace gets one trigger, unless it has one of that class already.
    fn judge_earlier_spans(&mut self) {
        if !self.judge.file_applies_to(u8::MAX) && !self.judge.has_push_tables() {
            return;
        }
        let (pool, mut met) = (&mut self.pool, BTreeMap::<TraceId, (Class, Cause, Vec<u8>)>::new());
        pool.log.scan(&pool.memory, 0..=u64::MAX, |Record { header, body }, came_ms| {
            if self.judge.file_applies_to(header.flags)
                && let Some(held) = self.sources.named(header.source, came_ms)
                && let Some(span) = span_of(&self.templates, body)
                && let Some((class, cause)) = self.judge.judge_by_file(&header, &span, &held.source)
                && met.get(&header.trace).is_none_or(|&(earlier, ..)| earlier < class)
            {
                met.insert(header.trace, (class, cause, self.judge.redactor().message_for_label(&span)));
            }
        });
        for (trace, (class, cause, message)) in met {
            if !(if class == Class::Error { self.has_fired_as_error(trace) } else { self.has_fired(trace) }) {
                self.fire(trace, class, self.now.unix_us, cause, &message);
            }
        }
    }

    pub(super) fn redact_causes_again(&mut self, former: &Redactor) {
        let mut pinned =
            Vec::from_iter(self.pins.all.values().filter(|pin| !pin.pending.is_empty()).map(|pin| pin.trace));
        pinned.sort_unstable();
        for trace in pinned {
            let hash = self.settings.key.hash(trace);
            let Some((rank, mut pending)) = self.pins.get(hash).map(|pin| (pin.rank, pin.pending.clone())) else {
                continue;
            };
            let (mut causes, mut growth) = (Vec::from_iter(pending.iter().map(|it| it.cause.clone())), 0);
            self.redact_again(trace, &mut causes, former);
            for (cause, redacted) in pending.iter_mut().map(|it| &mut it.cause).zip(causes) {
                let charge = Pin::trigger_charge(&std::mem::replace(cause, redacted));
                // An alias can be longer than the value that it hides. No trigger is refused for that.
                if !self.pin(trace, hash, rank, growth + Pin::trigger_charge(cause).saturating_sub(charge)) {
                    (cause.service, cause.operation, cause.error) = Default::default();
                }
                growth += Pin::trigger_charge(cause).saturating_sub(charge);
            }
            self.pins.get_mut(hash).expect("making room spares it").pending = pending;
            self.pins.changed(hash);
        }
        // A wide request can have thousands of held triggers, so each trace is read once for all of them.
        let mut causes = BTreeMap::<TraceId, VecDeque<Cause>>::new();
        self.edit_unpinned_causes(|trace, cause| causes.entry(trace).or_default().push_back(cause.clone()));
        causes.iter_mut().for_each(|(&trace, causes)| self.redact_again(trace, causes.make_contiguous(), former));
        self.edit_unpinned_causes(|trace, cause| {
            *cause = causes.get_mut(&trace).and_then(VecDeque::pop_front).expect("both passes meet the same causes");
        });
    }

    fn edit_unpinned_causes(&mut self, mut edit: impl FnMut(TraceId, &mut Cause)) {
        self.refused_triggers.causes().for_each(|(trace, cause)| edit(trace, cause));
        self.suspects.edit_causes(edit);
    }

    fn redact_again(&mut self, trace: TraceId, causes: &mut [Cause], former: &Redactor) {
        let (spans, _) = self.spans_of(trace, self.settings.key.hash(trace));
        let mut redactor = self.judge.redactor().clone();
        for (header, span) in &spans {
            self.sources.get(header.source).into_iter().for_each(|held| redactor.learn_source(&held.source));
            redactor.learn(span);
        }
        redactor.conceal_again(causes, former, spans.iter().map(|(_, span)| &span[..]));
    }
}
