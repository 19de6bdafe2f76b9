//! What the spans above a suspect prove.

use backtrail_model::{Class, HostId};
use backtrail_wire::ancestry::{Health, Outline, Position, SpanKey, Step, Suspect, mark};

/// No call lies further below its request. It bounds the work on spans that are each other's parents.
const MOST_BETWEEN: usize = 256;

/// One trace's spans, as hosts have outlined them in one look.
#[derive(Debug, Default)]
pub(super) struct Tree {
    steps: Vec<(Step, HostId)>,
    entries: Vec<(SpanKey, u32)>,
    /// Some host has left spans out.
    is_cut: bool,
}

/// The suspect's ancestors, as far as they are known.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Chain {
    pub health: Health,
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

    /// In Zipkin's model a call has its callee's ID, so it lies beside the chain and not on it.
    fn calls(&self, id: u64) -> impl Iterator<Item = &Step> {
        self.steps.iter().map(|(step, _)| step).filter(move |step| step.parent == id && step.marks & mark::REQUEST == 0)
    }

    /// The tree must be closed. A parent that it lacks may be outside the fleet only if every host `has_said`.
    pub fn climb(&self, suspect: &Suspect, has_said: bool) -> Chain {
        let mut chain =
            Chain { health: Health::Unproven, position: Position::Outside, lacks_parent: false, hosts: Vec::new() };
        // The marks of the topmost request so far, whether it or a span above it is unwell, and the last span's marks.
        let (mut top, mut is_unwell, mut last) = (0, false, mark::REQUEST);
        // A request survives a failure only across a call that has seen it. A proxy may show a 200 for a response that
        // carried the failure, and a call may only have put the suspect in a queue.
        let is_error = suspect.trigger.is_some_and(|trigger| trigger.class == Class::Error);
        let is_seen = |marks: u8| if is_error { marks & mark::SAW_FAILURE != 0 } else { marks & mark::REQUEST == 0 };
        let (mut is_past_a_call, mut is_top_a_caller) = (false, false);
        let mut id = suspect.parent;
        // Spans can be their own ancestors.
        let is_whole = (0..=self.steps.len()).find_map(|_| {
            let spans @ [(first, _), ..] = self.spans(id) else {
                chain.lacks_parent = true;
                return Some(last & mark::CALLED_FROM_OUTSIDE != 0 && has_said && !self.is_cut);
            };
            let marks = spans.iter().fold(0, |marks, (step, _)| marks | step.marks);
            chain.hosts.extend(spans.iter().map(|&(_, host)| host));
            if chain.position == Position::Outside {
                chain.position = Position::Called;
            }
            // The top lies below such a span. Any call beside the chain may be the suspect's own.
            let is_beside = id == suspect.parent && marks & mark::REQUEST != 0;
            let is_unawaited = marks & mark::UNAWAITED != 0
                || is_beside && self.calls(id).any(|call| call.marks & mark::UNAWAITED != 0);
            if is_unawaited && !suspect.is_message {
                return Some(true);
            }
            is_past_a_call |= last & marks & mark::REQUEST != 0 && self.calls(id).any(|call| is_seen(call.marks));
            if marks & mark::REQUEST != 0 {
                (top, is_top_a_caller, is_unwell, chain.position) = (marks, is_past_a_call, false, Position::Inner);
            }
            is_past_a_call |= is_seen(marks);
            is_unwell |= marks & mark::UNWELL != 0;
            (last, id) = (marks, first.parent);
            match spans.iter().all(|(step, _)| step.parent == id) {
                true => (id == 0 || marks & mark::MESSAGE != 0).then_some(true),
                false => Some(false),
            }
        });
        if is_unwell && top != 0 {
            chain.health = Health::Unwell;
        } else if is_whole == Some(true) && is_top_a_caller && top & mark::ANSWERED != 0 {
            chain.health = Health::Healthy;
        }
        chain
    }
}

#[cfg(test)]
mod tests {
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
        let mut tree = Tree::default();
        tree.add(HostId(1), outline);
        tree.close();
        let suspect = Suspect {
            number: 0,
            fingerprint: 1,
            parent: 1,
            operation: 0,
            waited_ms: 0,
            trigger: None,
            is_usually_inner: false,
            is_message: false,
        };
        let chain = tree.climb(&suspect, has_said);
        (chain.health, chain.position)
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
