//! What the spans above a suspect prove.

use backtrail_model::{Class, HostId};
use backtrail_wire::ancestry::{Health, Outline, Position, SpanKey, Step, Suspect, mark};

/// No call lies further below its request. It bounds the work on spans that are each other's parents.
const MOST_BETWEEN: usize = 256;
/// No suspect lies further below its trace's top.
const MOST_ABOVE: usize = 1_024;
/// A suspect that ended this long after a request above it was not waited for. The two may have different clocks.
const LATE_US: i64 = 1_000_000;

/// One trace's spans, as hosts have outlined them in one look.
#[derive(Debug, Default)]
pub(super) struct Tree {
    steps: Vec<(Step, HostId)>,
    entries: Vec<(SpanKey, u32)>,
    /// The parents of the [unawaited](mark::UNAWAITED) spans, in order.
    senders: Vec<SpanKey>,
    /// Some host has left spans out.
    is_cut: bool,
}

/// The suspect's ancestors, as far as they are known.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Chain {
    pub health: Health,
    /// As in a [`Finding`](backtrail_wire::ancestry::Finding).
    pub is_presumed: bool,
    pub position: Position,
    /// The last parent is in no outline. If not, nothing that further hosts have can change the finding.
    pub lacks_parent: bool,
    pub hosts: Vec<HostId>,
}

impl Tree {
    pub fn add(&mut self, host: HostId, Outline { steps, entries, is_cut, .. }: Outline) {
        self.entries.extend(entries);
        self.steps.extend(steps.into_iter().map(|step| (step, host)));
        self.is_cut |= is_cut;
    }

    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// Call it once all outlines are in. A Collector may have sent a call and its request to different hosts.
    pub fn close(&mut self) {
        self.steps.sort_unstable_by_key(|(step, _)| step.id);
        for place in 0..self.steps.len() {
            if self.steps[place].0.is_uncompared_call()
                && let Some(request) = self.request_above(&self.steps[place].0)
            {
                self.steps[place].0.compare_with(&request);
            }
        }
        let unawaited = self.steps.iter().filter(|(step, _)| step.marks & mark::UNAWAITED != 0);
        self.senders = unawaited.map(|(step, _)| step.parent).collect();
        self.senders.sort_unstable();
    }

    fn request_above(&self, step: &Step) -> Option<Step> {
        let find = |id| self.spans(id).iter().map(|&(step, _)| step).max_by_key(|step| step.marks & mark::REQUEST);
        step.request(self.steps.len().min(MOST_BETWEEN), find)
    }

    /// The operations that pass for called only from outside, though a request lies above them here.
    pub fn false_entries(&self) -> impl Iterator<Item = u32> {
        let is_inner = |id| self.spans(id).first().is_some_and(|(step, _)| self.request_above(step).is_some());
        self.entries.iter().filter(move |&&(id, _)| is_inner(id)).map(|&(_, operation)| operation)
    }

    /// An exporter's copies share an ID, and so do the two halves of a Zipkin span.
    fn spans(&self, id: u64) -> &[(Step, HostId)] {
        let rest = &self.steps[self.steps.partition_point(|(step, _)| step.id < id)..];
        &rest[..rest.partition_point(|(step, _)| step.id == id)]
    }

    /// The tree must be closed. A parent that it lacks may be outside the fleet only if every host `has_said`.
    pub fn climb(&self, suspect: &Suspect, has_said: bool) -> Chain {
        let (health, position) = (Health::Unproven, Position::Outside);
        let mut chain = Chain { health, is_presumed: false, position, lacks_parent: false, hosts: Vec::new() };
        let class = suspect.trigger.map(|trigger| trigger.class);
        let mut ascent = Ascent { is_error: class == Some(Class::Error), ..Ascent::default() };
        // In Zipkin's model a call has its callee's ID, so the suspect's own lies beside it.
        let own_calls = self.spans(suspect.own.id).iter().filter(|(step, _)| step.marks & mark::REQUEST == 0);
        own_calls.for_each(|(call, _)| ascent.pass_call(call.marks));
        let (mut id, mut last) = (suspect.parent, mark::REQUEST);
        // Spans can be their own ancestors.
        let is_whole = (0..=self.steps.len().min(MOST_ABOVE)).find_map(|_| {
            let spans @ [(first, _), ..] = self.spans(id) else {
                chain.lacks_parent = true;
                // The top's own trigger judges its duration, whoever has called it.
                let is_believed = last & mark::CALLED_FROM_OUTSIDE != 0 || class == Some(Class::Slow);
                return Some(is_believed && has_said && !self.is_cut);
            };
            let marks = spans.iter().fold(0, |marks, (step, _)| marks | step.marks);
            chain.hosts.extend(spans.iter().map(|&(_, host)| host));
            if chain.position == Position::Outside && marks & mark::DEVICE == 0 {
                chain.position = Position::Called;
            }
            // The top lies below such a span. Any call beside the chain may be the suspect's own.
            let is_beside = id == suspect.parent && marks & mark::REQUEST != 0;
            let is_unawaited = marks & mark::UNAWAITED != 0 || is_beside && self.senders.binary_search(&id).is_ok();
            if is_unawaited && !suspect.is_message {
                return Some(true);
            }
            let (is_request, steps) = (|it: &Step| it.marks & mark::REQUEST != 0, spans.iter().map(|&(step, _)| step));
            if marks & mark::REQUEST != 0 {
                let is_late = steps.clone().filter(is_request).all(|it| it.is_outlasted(suspect.own.ended, LATE_US));
                ascent.pass_request(marks, is_late);
                chain.position = Position::Inner;
            }
            steps.filter(|step| !is_request(step)).for_each(|call| ascent.pass_call(call.marks));
            (last, id) = (marks, first.parent);
            match spans.iter().all(|(step, _)| step.parent == id) {
                true => (id == 0 || marks & mark::MESSAGE != 0).then_some(true),
                false => Some(false),
            }
        });
        (chain.health, chain.is_presumed) = ascent.health(is_whole == Some(true));
        chain.is_presumed |= chain.health == Health::Healthy && chain.lacks_parent;
        chain
    }
}

/// What the spans from a suspect up to some point of its chain show.
#[derive(Default)]
struct Ascent {
    is_error: bool,
    /// The marks of the topmost request.
    top: u8,
    /// That request, or a span above it, is unwell.
    is_unwell: bool,
    /// A request survives a failure only across a call that has seen one. For a slow suspect, any call will do.
    is_past_a_call: bool,
    is_top_a_caller: bool,
    /// Some span shows no failure. It may be a proxy's that shows 200 for a failed RPC, or a call to a queue.
    is_past_a_success: bool,
    /// A call has failed, and so has every span between it and the suspect.
    has_seen_own_failure: bool,
    /// The suspect has outlasted a request above it.
    is_late: bool,
}

impl Ascent {
    fn pass_request(&mut self, marks: u8, is_late: bool) {
        (self.top, self.is_top_a_caller, self.is_unwell) = (marks, self.is_past_a_call, marks & mark::UNWELL != 0);
        self.is_past_a_success |= !self.is_unwell;
        self.is_late |= is_late;
    }

    /// Takes any span but a request.
    fn pass_call(&mut self, marks: u8) {
        let has_failed = marks & mark::SAW_FAILURE != 0;
        self.is_past_a_call |= has_failed || !self.is_error;
        self.has_seen_own_failure |= has_failed && !self.is_past_a_success;
        self.is_past_a_success |= marks & (mark::SAW_FAILURE | mark::UNWELL) == 0;
        self.is_unwell |= marks & mark::UNWELL != 0;
    }

    /// With it comes whether that is only presumed.
    fn health(&self, is_whole: bool) -> (Health, bool) {
        match () {
            () if self.is_unwell && self.top != 0 => (Health::Unwell, false),
            () if !is_whole || !self.is_top_a_caller || self.top & mark::ANSWERED == 0 => (Health::Unproven, false),
            // A queue has delivered it, since no caller gave up on it.
            () if self.is_late && !self.has_seen_own_failure => (Health::Unproven, false),
            () => (Health::Healthy, self.is_late || self.is_error && !self.has_seen_own_failure),
        }
    }
}

#[cfg(test)]
mod tests {
    use backtrail_wire::ancestry::{HeldTrigger, OwnSpan};
    use mark::*;

    use super::*;

    const WELL: u8 = REQUEST | ANSWERED;
    const FAILED: u8 = REQUEST | UNWELL;
    const LOST: u64 = 99;

    /// Its ID, its parent and its marks.
    type Span = (u64, u64, u8);

    /// The suspect's parent is span 1.
    fn climb(spans: &[Span], has_said: bool, is_cut: bool) -> (Health, Position) {
        let steps = spans.iter().map(|&(id, parent, marks)| Step { id, parent, marks, ended: 0 }).collect();
        climb_outline(Outline { steps, is_cut, ..Outline::default() }, has_said)
    }

    fn climb_outline(outline: Outline, has_said: bool) -> (Health, Position) {
        let chain = chain_of(outline, None, 0, has_said);
        (chain.health, chain.position)
    }

    /// The suspect is span 5.
    fn chain_of(outline: Outline, class: Option<Class>, ended: u64, has_said: bool) -> Chain {
        let mut tree = Tree::default();
        tree.add(HostId(1), outline);
        tree.close();
        let suspect = Suspect {
            number: 0,
            fingerprint: 1,
            parent: 1,
            operation: 0,
            waited_ms: 0,
            trigger: class.map(|class| HeldTrigger { trace: 1.into(), class, kind: 0, rule: <_>::default() }),
            is_usually_inner: false,
            is_message: false,
            own: OwnSpan { id: 5, ended },
        };
        tree.climb(&suspect, has_said)
    }

    #[test]
    fn only_the_traces_own_evidence_dismisses_a_trigger() {
        use Class::{Error, Slow};
        const SAW: u8 = SAW_FAILURE;
        let [dismissed, presumed, fires] =
            [(Health::Healthy, false), (Health::Healthy, true), (Health::Unproven, false)];
        // The outcome if the suspect ends with the requests above it, and if it ends 2 s later.
        let cases: [(&str, Class, &[Span], _); 9] = [
            ("its call failed", Error, &[(1, 2, SAW), (2, 0, WELL)], [dismissed, presumed]),
            ("and so did its sidecar", Error, &[(1, 2, FAILED), (2, 3, SAW), (3, 0, WELL)], [dismissed, presumed]),
            ("its call in Zipkin", Error, &[(1, 0, WELL), (5, 1, SAW)], [dismissed, presumed]),
            ("another call of its sender", Error, &[(1, 0, WELL), (6, 1, SAW)], [fires, fires]),
            ("its sender's 401", Error, &[(1, 2, 0), (2, 3, WELL), (3, 4, SAW), (4, 0, WELL)], [presumed, fires]),
            ("a believed ingress", Error, &[(1, 2, SAW), (2, LOST, WELL | CALLED_FROM_OUTSIDE)], [presumed, presumed]),
            ("a gateway that may have died", Error, &[(1, 2, SAW), (2, LOST, WELL)], [fires, fires]),
            ("a slow call", Slow, &[(1, 2, 0), (2, 0, WELL)], [dismissed, fires]),
            ("the same, below an unknown caller", Slow, &[(1, 2, 0), (2, LOST, WELL)], [presumed, fires]),
        ];
        for (case, class, spans, expected) in cases {
            let step = |&(id, parent, marks)| Step { id, parent, marks, ended: u64::from(marks & REQUEST) * 9_000 };
            let found = [8_000, 2_009_000].map(|ended| {
                let outline = Outline { steps: spans.iter().map(step).collect(), ..Outline::default() };
                let chain = chain_of(outline, Some(class), ended, true);
                (chain.health, chain.is_presumed)
            });
            assert_eq!(found, expected, "{case}");
        }
    }

    /// Span 2 has come from an ingress, and its operation is also called from inside the fleet.
    #[test]
    #[should_panic(expected = "KNOWN ISSUE: its caller may have died")]
    fn known_issue_an_outside_request_to_an_inner_operation_is_not_stored_for_an_error_that_it_survived() {
        let steps =
            [(1, 2, SAW_FAILURE), (2, LOST, WELL)].map(|(id, parent, marks)| Step { id, parent, marks, ended: 0 });
        let chain = chain_of(Outline { steps: steps.into(), ..Outline::default() }, Some(Class::Error), 0, true);
        assert_eq!(chain.health, Health::Healthy, "KNOWN ISSUE: its caller may have died");
    }

    /// The call failed at once, and nobody awaited it.
    #[test]
    #[should_panic(expected = "KNOWN ISSUE: both leave the same spans")]
    fn known_issue_a_failed_call_that_nobody_awaited_is_told_from_a_survived_error() {
        let steps = [(1, 2, SAW_FAILURE, 5), (2, 0, WELL, 9)].map(|(id, parent, marks, ended)| Step {
            id,
            parent,
            marks,
            ended,
        });
        let chain = chain_of(Outline { steps: steps.into(), ..Outline::default() }, Some(Class::Error), 4, true);
        assert_ne!(chain.health, Health::Healthy, "KNOWN ISSUE: both leave the same spans");
    }

    #[test]
    fn only_the_span_just_below_a_devices_call_enters_the_fleet() {
        const CLICK: u8 = UNAWAITED | DEVICE;
        assert_eq!(climb(&[(1, 2, CLICK), (2, 0, WELL)], true, false).1, Position::Outside);
        assert_eq!(climb(&[(1, 2, 0), (2, 3, CLICK)], true, false).1, Position::Called);
    }

    #[test]
    fn only_an_unbroken_chain_to_an_answered_top_is_healthy() {
        use Health::*;
        use Position::*;
        let cases: [(&str, &[Span], _); 25] = [
            ("a healthy root", &[(1, 2, 0), (2, 0, WELL)], (Healthy, Inner)),
            ("a failure between", &[(1, 2, 0), (2, 3, FAILED), (3, 4, 0), (4, 0, WELL)], (Healthy, Inner)),
            ("a failed root", &[(1, 2, 0), (2, 3, WELL), (3, 4, 0), (4, 0, FAILED)], (Unwell, Inner)),
            ("an open root", &[(1, 2, 0), (2, 0, REQUEST)], (Unproven, Inner)),
            ("an open copy beside the last", &[(1, 2, 0), (2, 0, REQUEST), (2, 0, WELL)], (Healthy, Inner)),
            ("a failed copy", &[(1, 2, 0), (2, 0, FAILED), (2, 0, WELL)], (Unwell, Inner)),
            ("no parent", &[(2, 0, WELL)], (Unproven, Outside)),
            ("a gateway that died after its call", &[(1, LOST, 0)], (Unproven, Called)),
            ("the same, further up", &[(1, 2, 0), (2, 3, WELL), (3, LOST, 0)], (Unproven, Inner)),
            ("a gateway that exported nothing", &[(1, 2, 0), (2, LOST, WELL)], (Unproven, Inner)),
            ("an outside caller", &[(1, 2, 0), (2, LOST, WELL | CALLED_FROM_OUTSIDE)], (Healthy, Inner)),
            ("a phone above the suspect", &[(1, 2, 0), (2, 0, ANSWERED)], (Unproven, Called)),
            ("a phone above a failed entry", &[(1, 2, 0), (2, 3, FAILED), (3, 0, ANSWERED)], (Unwell, Inner)),
            ("a failed proxy above the top", &[(1, 2, WELL), (2, 0, UNWELL)], (Unwell, Inner)),
            ("a proxy around the suspect", &[(1, 0, WELL)], (Unproven, Inner)),
            ("two, below a phone", &[(1, 2, WELL), (2, 3, WELL), (3, 4, 0), (4, 0, ANSWERED)], (Unproven, Inner)),
            ("a sidecar around the suspect", &[(1, 2, WELL), (2, 3, 0), (3, 0, WELL)], (Healthy, Inner)),
            ("a proxy around the root", &[(1, 2, 0), (2, 3, WELL), (3, 0, WELL)], (Healthy, Inner)),
            ("a call with the suspect's ID, as in Zipkin", &[(1, 0, WELL), (5, 1, 0)], (Healthy, Inner)),
            ("the same, not waited for", &[(1, 0, WELL), (5, 1, UNAWAITED)], (Unproven, Called)),
            ("a task that outlasted the root", &[(1, 2, 0), (2, 3, UNAWAITED), (3, 0, WELL)], (Unproven, Called)),
            ("a consumer", &[(1, 2, 0), (2, 3, WELL | MESSAGE), (3, 0, FAILED)], (Healthy, Inner)),
            ("a producer above the suspect", &[(1, 2, UNAWAITED), (2, 0, WELL)], (Unproven, Called)),
            ("a loop", &[(1, 2, WELL), (2, 1, WELL)], (Unproven, Inner)),
            ("one ID with two parents", &[(1, 0, WELL), (1, LOST, WELL)], (Unproven, Inner)),
        ];
        for (case, spans, expected) in cases {
            assert_eq!(climb(spans, true, false), expected, "{case}");
        }
    }

    #[test]
    fn a_call_that_outlasted_its_request_on_another_host_ends_the_chain() {
        for (call, request, health) in [
            (7, 9, Health::Healthy),
            (9, 7, Health::Unproven),
            (3, (1 << Step::CLOCK_BITS) - 1, Health::Unproven),
            (2_400_000_000, 7, Health::Unproven),
        ] {
            let spans = [(1, 2, 0, call), (2, 3, 0, 0), (3, 0, WELL, request)];
            let steps = spans.map(|(id, parent, marks, ended)| Step { id, parent, marks, ended }).into();
            assert_eq!(climb_outline(Outline { steps, ..Outline::default() }, true).0, health, "{call}, {request}");
        }
    }

    #[test]
    fn a_parent_is_outside_only_if_every_host_has_shown_all_that_it_has() {
        let spans = [(1, 2, 0), (2, LOST, WELL | CALLED_FROM_OUTSIDE)];
        assert_eq!(climb(&spans, false, false).0, Health::Unproven);
        assert_eq!(climb(&spans, true, true).0, Health::Unproven);
    }
}
