//! This host's part in finding the ancestors of another's suspects.

use backtrail_model::ending::Ending;
use backtrail_model::outcome::{KIND_CLIENT, KIND_CONSUMER, KIND_PRODUCER, KIND_SERVER};
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, LOOSE_VISIT};
use backtrail_model::{ClusterKey, Rank, TraceId};
use backtrail_rules::{decides_outcome, record_has_failed};
use backtrail_wire::ancestry::{ANSWERED_MS, Outline, SpanKey, Step, mark, span_key};
use backtrail_wire::fingerprints::Fingerprints;

use super::operations;
use crate::core::Agent;
use crate::core::pin::Hold;
use crate::core::templates::span_of;

/// A host outlines at most so many spans of one trace, from at most so many stretches of its pool.
const MOST_STEPS: usize = 1_024;
const MOST_EXTENTS: usize = 64;
/// A finding, an offer and a roll call take no longer.
const KEPT_MS: u64 = ANSWERED_MS + 2_000;

/// A time on the trace's clock for [`Step::ended`].
pub(super) fn on_clock(key: ClusterKey, trace: TraceId, unix_ns: u64) -> u64 {
    ((unix_ns / 1_000 + span_key(key, trace, 1)) % (1 << Step::CLOCK_BITS)).max(1)
}

/// Compares each call with its request, if that is on this host.
fn compare_calls(steps: &mut [Step]) {
    steps.sort_unstable_by_key(|step| step.id);
    for place in 0..steps.len() {
        let find = |id| steps.binary_search_by_key(&id, |step| step.id).ok().map(|found| steps[found]);
        if steps[place].is_uncompared_call()
            && let Some(request) = steps[place].request(steps.len(), find)
        {
            steps[place].compare_with(&request);
        }
    }
}

impl Agent {
    pub(super) fn outline(&mut self, traces: &Fingerprints) -> Vec<Outline> {
        let mut outlines = Vec::new();
        for (_, called) in self.pool.sift(&traces.to_vec()) {
            let is_cut = self.pool.evicted.matches(&self.pool.memory, called).next().is_some();
            let mut outline = Outline { fingerprint: called.0, is_cut, ..Outline::default() };
            for (trace, hash) in self.find(called) {
                let (spans, is_cut) = self.spans_of(trace, hash);
                outline.steps.extend(spans.iter().map(|(header, span)| self.step(header, span, &mut outline.entries)));
                outline.is_cut |= is_cut;
            }
            compare_calls(&mut outline.steps);
            outlines.extend(Some(outline).filter(|it| it.is_cut || !it.steps.is_empty()));
        }
        outlines
    }

    /// The trace's spans on this host, newest first, and whether any are left out. A parent ends after its children.
    pub(in crate::core) fn spans_of(&mut self, trace: TraceId, hash: u64) -> (Vec<(Header, Vec<u8>)>, bool) {
        let (pool, mut spans) = (&mut self.pool, Vec::new());
        for (place, extent) in Vec::from_iter(pool.log.extents(hash).take(MOST_EXTENTS + 1)).into_iter().enumerate() {
            if place == MOST_EXTENTS || spans.len() >= MOST_STEPS {
                return (spans, true);
            }
            let records = pool.log.read(&pool.memory, extent, trace);
            spans.extend(
                records.filter_map(|(it, _)| Some((it.header, span_of(&self.templates, it.body)?.into_owned()))),
            );
        }
        (spans, false)
    }

    fn step(&mut self, header: &Header, span: &[u8], entries: &mut Vec<(SpanKey, u32)>) -> Step {
        let head = SpanHead::scan(span);
        let (kind, is_judged) = (u64::from(head.kind), decides_outcome(header.flags));
        let [id, parent] = [head.id, head.parent].map(|id| span_key(self.settings.key, header.trace, id));
        let key = self.settings.key;
        let clock = |unix_ns| on_clock(key, header.trace, unix_ns);
        let has_failed = record_has_failed(header.flags, span);
        let ended = if kind == KIND_CLIENT || has_failed { clock(head.end_unix_ns) } else { 0 };
        let mut step = Step { id, parent, marks: 0, ended };
        // A browser's spans can lie under the request for its page.
        let is_a_devices = || self.sources.get(header.source).is_some_and(|held| held.source.is_a_devices());
        let as_call = match kind {
            KIND_CLIENT if is_a_devices() => mark::UNAWAITED | mark::DEVICE,
            KIND_PRODUCER => mark::UNAWAITED,
            _ if has_failed => mark::SAW_FAILURE,
            _ => 0,
        };
        if !is_judged && !matches!(kind, KIND_SERVER | KIND_CONSUMER) {
            step.marks = as_call;
            return step;
        }
        let source = self.sources.get(header.source).map(|held| held.source.clone()).unwrap_or_default();
        step.marks = match kind {
            KIND_SERVER if !self.judge.is_delivery(&source.service, span) => mark::REQUEST,
            KIND_SERVER | KIND_CONSUMER => mark::REQUEST | mark::MESSAGE,
            KIND_PRODUCER | KIND_CLIENT => as_call,
            _ if head.parent == 0 => 0,
            _ => mark::REQUEST | mark::MESSAGE,
        };
        if step.marks & mark::REQUEST != 0 && head.duration_ns().is_some_and(|ns| ns > 0) {
            // Node cuts each span's start to a whole millisecond, and dates its end from there.
            let cut_ns = if head.start_unix_ns.is_multiple_of(1_000_000) { 1_000_000 } else { 0 };
            step.ended = clock(head.end_unix_ns.saturating_add(cut_ns));
        }
        step.marks |= match Ending::of(header.flags, span) {
            Ending::Answered if head.duration_ns().is_some_and(|ns| ns > 0) => mark::ANSWERED,
            Ending::Answered => 0,
            _ => mark::UNWELL,
        };
        if is_judged && head.parent != 0 && step.marks & mark::MESSAGE == 0 {
            let names = self.judge.cause("", span, &source);
            let operation = operations::key(&names.service, self.settings.key.operation(&names.operation));
            if self.suspects.operations.get(operation).is_called_from_outside(self.now.ms) {
                step.marks |= mark::CALLED_FROM_OUTSIDE;
                entries.push((id, operation as u32));
            }
            // A plug-in's entry is probed only once it is above some stock SDK's suspect.
            if header.visit != LOOSE_VISIT {
                self.probe(header.trace, &head, operation);
            }
        }
        step
    }

    pub(super) fn keep_all(&mut self, link: usize, traces: &Fingerprints) {
        self.find_all(traces).into_iter().for_each(|(trace, hash)| self.keep(link, trace, hash));
    }

    /// Pins a suspect's trace at the lowest rank, so it takes no flagged trace's room.
    pub(super) fn keep(&mut self, link: usize, trace: TraceId, hash: u64) {
        if self.pins.get(hash).is_none() && !self.is_watched(hash) && self.pin(trace, hash, Rank::Related, 0) {
            let hold = Hold { link: link as u16, until_ms: self.now.ms + KEPT_MS + self.suspects.late_ms };
            self.pins.get_mut(hash).expect("it was just pinned").held = Some(hold);
            self.pins.raise(hash, Rank::Related);
        }
    }
}
