//! Testing one trace, whose spans come a few at a time and in any order.

use std::cell::OnceCell;

use backtrail_model::TraceId;
use backtrail_pack::Evidence;
use backtrail_pack::fact::{self, Intrinsic, Place, Subject, Value};
use backtrail_pack::probe::Probe;

use super::{Marks, Program, Spans};

/// The facts that all of a trace's spans share.
pub(super) fn of_trace(trace: TraceId, evidence: &Evidence, each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    let (headline, outline) = (&evidence.headline, evidence.outline());
    fact::of_id(Intrinsic::TraceId, &trace.0, each);
    each(Intrinsic::TraceDuration.into(), Value::nanoseconds(outline.duration_ns));
    each(Intrinsic::RootName.into(), Value::Text(headline.operation.as_bytes()));
    for name in backtrail_model::service::names(headline.service.as_bytes()) {
        each(Intrinsic::RootService.into(), Value::Text(name));
    }
    each(Intrinsic::Class.into(), Value::Text(outline.class.name().as_bytes()));
    each(Intrinsic::Verdict.into(), Value::Text(outline.verdict.name().as_bytes()));
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Node {
    id: u64,
    parent: u64,
    pub duration_ns: u64,
    marks: Marks,
}

/// What a trace has shown so far.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    of_trace: Marks,
    /// The marks of the last span, which the next one often repeats. `None` until there has been a span.
    last: Option<Marks>,
    /// A bit for each selector that a span has met. It is kept only without `nodes`.
    selected: u32,
    /// Every span, if the answer needs more than `selected`.
    pub(super) nodes: Option<Vec<Node>>,
}

impl Program {
    /// Whether any test is about the whole trace, and so needs its evidence.
    pub(crate) fn needs_evidence(&self) -> bool {
        use Intrinsic::{Class, RootName, RootService, TraceDuration, TraceId, Verdict};
        [TraceId, TraceDuration, RootName, RootService, Class, Verdict].into_iter().any(|it| self.wants(it.into()))
    }

    /// The evidence may be left out unless the query [needs it](Self::needs_evidence).
    pub(crate) fn begin(&self, trace: Option<(TraceId, &Evidence)>) -> Seen {
        let mut seen = Seen { nodes: self.needs_tree.then(|| Vec::with_capacity(64)), ..Seen::default() };
        if let Some((trace, evidence)) = trace {
            of_trace(trace, evidence, &mut |subject, value| self.mark(subject, value, &mut seen.of_trace));
        }
        seen
    }

    /// `marks` are those of the span and its source.
    #[inline]
    pub(crate) fn add(&self, place: Place, marks: Marks, seen: &mut Seen) {
        let marks = (marks | seen.of_trace).or_else(self.defaults);
        let is_repeat = seen.last.replace(marks) == Some(marks);
        match &mut seen.nodes {
            Some(nodes) => {
                let duration_ns = place.duration_ns().unwrap_or(0);
                nodes.push(Node { id: place.id, parent: place.parent, duration_ns, marks });
            }
            None if is_repeat => {}
            None => seen.selected |= self.selectors_met(marks),
        }
    }

    fn selectors_met(&self, marks: Marks) -> u32 {
        (0..).zip(&self.selectors).map(|(number, selector)| u32::from(selector.holds(marks)) << number).sum()
    }

    /// Whether the trace matches, whatever its other spans are.
    pub(crate) fn is_surely_met(&self, seen: &Seen) -> bool {
        self.spans.follows_from(seen.selected)
    }

    /// Whether the trace matches, once all its spans have been added. A trace that has none is tested by its own facts.
    pub(crate) fn conclude(&self, seen: &Seen) -> bool {
        match &seen.nodes {
            _ if seen.last.is_none() => self.spans.follows_from(self.selectors_met(seen.of_trace)),
            Some(nodes) => Tree::new(self, nodes).members(&self.spans).contains(&true),
            None => self.is_surely_met(seen),
        }
    }
}

impl Spans {
    /// Whether the set is sure to have a span, given a bit for each selector that some span meets.
    fn follows_from(&self, selected: u32) -> bool {
        match self {
            Self::Selected(number) => selected >> number & 1 == 1,
            Self::Both(sides) => sides.iter().all(|side| side.follows_from(selected)),
            Self::Either(sides) => sides.iter().any(|side| side.follows_from(selected)),
            Self::Children(_) | Self::Descendants(_) => false,
        }
    }
}

/// All of a trace's spans. IDs come from clients, so they may repeat or form a loop.
pub(super) struct Tree<'a> {
    nodes: &'a [Node],
    /// The numbers of the spans that have a parent, in the order of their parents and then of their IDs. Most traces never need it.
    by_parent: OnceCell<Vec<u32>>,
    /// For each span, a bit for each selector that it meets.
    selected: Vec<u32>,
}

impl<'a> Tree<'a> {
    pub fn new(program: &Program, nodes: &'a [Node]) -> Self {
        let by_parent = if program.needs_tree { OnceCell::new() } else { Vec::new().into() };
        let (mut tree, mut counts) = (Self { nodes, by_parent, selected: Vec::new() }, foldhash::HashMap::default());
        let counts_children = program.wants(Intrinsic::ChildCount.into());
        let selected = |&Node { id, mut marks, .. }: &Node| {
            if counts_children {
                let count = *counts.entry(id).or_insert_with(|| tree.count_children(id));
                program.mark(Intrinsic::ChildCount.into(), Value::Integer(count), &mut marks);
            }
            program.selectors_met(marks)
        };
        tree.selected = nodes.iter().map(selected).collect();
        tree
    }

    fn children(&self, id: u64) -> &[u32] {
        let parent = |&number: &u32| self.nodes[number as usize].parent;
        let by_parent = self.by_parent.get_or_init(|| {
            let mut all = Vec::from_iter((0..self.nodes.len() as u32).filter(|number| parent(number) != 0));
            all.sort_unstable_by_key(|number| (parent(number), self.nodes[*number as usize].id));
            all
        });
        let rest = &by_parent[by_parent.partition_point(|number| parent(number) < id)..];
        &rest[..rest.partition_point(|number| parent(number) == id)]
    }

    /// Children that share an ID count once, since a span may be stored several times.
    fn count_children(&self, id: u64) -> i64 {
        let id_of = |&number: &u32| self.nodes[number as usize].id;
        self.children(id).chunk_by(|one, other| id_of(one) == id_of(other)).count() as i64
    }

    pub fn child_count(&self, number: usize) -> i64 {
        self.count_children(self.nodes[number].id)
    }

    /// For each span, whether it is in the set.
    pub fn members(&self, spans: &Spans) -> Vec<bool> {
        let sides = match spans {
            Spans::Selected(number) => return self.selected.iter().map(|bits| bits >> number & 1 == 1).collect(),
            Spans::Both(sides) | Spans::Either(sides) | Spans::Children(sides) | Spans::Descendants(sides) => sides,
        };
        let [mut left, right] = sides.each_ref().map(|side| self.members(side));
        match spans {
            Spans::Both(_) | Spans::Children(_) | Spans::Descendants(_)
                if !left.contains(&true) || !right.contains(&true) =>
            {
                left.fill(false)
            }
            Spans::Children(_) | Spans::Descendants(_) => {
                left = self.below(&left, matches!(spans, Spans::Descendants(_)));
                left.iter_mut().zip(right).for_each(|(left, right)| *left &= right);
            }
            _ => left.iter_mut().zip(right).for_each(|(left, right)| *left |= right),
        }
        left
    }

    /// For each span, whether its parent is among the members, or with `is_deep` any ancestor.
    fn below(&self, members: &[bool], is_deep: bool) -> Vec<bool> {
        let ids = self.nodes.iter().zip(members).filter(|(_, is_member)| **is_member).map(|(node, _)| node.id);
        let (mut parents, mut is_below) = (Vec::from_iter(ids), vec![false; self.nodes.len()]);
        while let Some(parent) = parents.pop() {
            // Siblings are marked together, so one that is marked shows that this ID has had its turn.
            for &child in self.children(parent) {
                if std::mem::replace(&mut is_below[child as usize], true) {
                    break;
                }
                parents.extend(is_deep.then_some(self.nodes[child as usize].id));
            }
        }
        is_below
    }
}
