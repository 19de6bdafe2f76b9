//! Aligning two traces. A *step* is the spans that have one service, name and kind, and whose parents are one step.

use backtrail_model::Text;
use backtrail_model::proto::SpanHead;
use backtrail_rules::has_failed;
use foldhash::HashMap;
use serde::Serialize;

use crate::head::span_id;

const MOST_STEPS: usize = 1000;
/// A step is slower or faster if its own time differs by half, and by this fraction of the longest span in either trace.
const NOTABLE_DIVISOR: u64 = 20;

pub struct Span {
    id: u64,
    parent: u64,
    /// The service, the name and the kind.
    label: (Text, Text, u8),
    start_unix_ns: u64,
    end_unix_ns: u64,
    has_failed: bool,
    dependency: Option<Text>,
}

impl Span {
    pub fn of(service: &Text, span: &[u8]) -> Self {
        let head = SpanHead::scan(span);
        Self {
            id: head.id,
            parent: head.parent,
            label: (service.clone(), backtrail_rules::name(head.name), head.kind),
            start_unix_ns: head.start_unix_ns,
            end_unix_ns: head.start_unix_ns + head.duration_ns().unwrap_or(0),
            has_failed: has_failed(span),
            dependency: crate::dependency::of_span(span),
        }
    }

    fn duration_ns(&self) -> u64 {
        self.end_unix_ns - self.start_unix_ns
    }

    /// The time in which none of its children ran.
    ///
    /// Another service's clock may be wrong, so its span that seems to stick out of its parent is moved inside it.
    fn own_ns<'a>(&self, children: impl Iterator<Item = &'a Self>) -> u64 {
        const CONSUMER: u8 = backtrail_model::outcome::KIND_CONSUMER as u8;
        let times = |child: &Self| {
            let latest = self.end_unix_ns.saturating_sub(child.duration_ns());
            let start = match child.label.0 == self.label.0 {
                true => child.start_unix_ns,
                false => child.start_unix_ns.min(latest).max(self.start_unix_ns),
            };
            (start, start.saturating_add(child.duration_ns()).min(self.end_unix_ns))
        };
        let mut busy = Vec::from_iter(children.filter(|child| child.label.2 != CONSUMER).map(times));
        busy.sort_unstable();
        let (mut covered_ns, mut until) = (0, self.start_unix_ns);
        for (start, end) in busy {
            covered_ns += end.saturating_sub(start.max(until));
            until = until.max(end);
        }
        self.duration_ns() - covered_ns
    }
}

/// One trace's spans in a step. The times are sums.
#[derive(Default, Serialize)]
struct Side {
    spans: u64,
    failed: u64,
    duration_ns: u64,
    own_ns: u64,
    /// These two are of the longest span. A callee that has steps of its own is no dependency.
    span_id: Option<String>,
    dependency: Option<Text>,
    #[serde(skip)]
    longest_ns: u64,
}

impl Side {
    fn add(&mut self, span: &Span, own_ns: u64) {
        if self.spans == 0 || span.duration_ns() > self.longest_ns {
            (self.longest_ns, self.span_id, self.dependency) =
                (span.duration_ns(), span_id(span.id), span.dependency.clone());
        }
        (self.spans, self.failed) = (self.spans + 1, self.failed + u64::from(span.has_failed));
        self.duration_ns = self.duration_ns.saturating_add(span.duration_ns());
        self.own_ns = self.own_ns.saturating_add(own_ns);
    }
}

#[derive(Serialize)]
pub struct Step {
    depth: usize,
    service: Text,
    name: Text,
    trace: Side,
    usual: Side,
    differences: Vec<&'static str>,
}

impl Step {
    fn mark(&mut self, notable_ns: u64) {
        let (own, usual) = (&self.trace, &self.usual);
        let exceeds =
            |one: &Side, other: &Side| one.own_ns.saturating_sub(other.own_ns) > notable_ns.max(other.own_ns / 2);
        let is_in_both = own.spans > 0 && usual.spans > 0;
        let differences = [
            ("failed", own.failed > 0 && usual.failed == 0),
            ("slower", exceeds(own, usual)),
            ("faster", is_in_both && exceeds(usual, own)),
            ("added", usual.spans == 0),
            ("absent", own.spans == 0),
            ("more", is_in_both && own.spans > usual.spans),
            ("fewer", is_in_both && own.spans < usual.spans),
        ];
        self.differences = differences.into_iter().filter(|&(_, is_so)| is_so).map(|(name, _)| name).collect();
    }
}

/// The steps of a trace and of a usual one, each before those below it.
pub fn align(traces: [Vec<Span>; 2]) -> Vec<Step> {
    let notable_ns = traces.iter().flatten().map(Span::duration_ns).max().unwrap_or(0) / NOTABLE_DIVISOR;
    let (mut steps, mut numbers) = (Vec::<Option<Step>>::new(), HashMap::default());
    let mut below = HashMap::<Option<usize>, Vec<usize>>::default();
    for (is_usual, mut spans) in [false, true].into_iter().zip(traces) {
        spans.sort_by_key(|span| span.start_unix_ns);
        let mut children = HashMap::<u64, Vec<usize>>::default();
        (0..spans.len())
            .filter(|&it| spans[it].parent != 0)
            .for_each(|it| children.entry(spans[it].parent).or_default().push(it));
        let ids = foldhash::HashSet::from_iter(spans.iter().map(|span| span.id));
        let (roots, rest): (Vec<_>, Vec<_>) =
            (0..spans.len()).partition(|&it| spans[it].parent == 0 || !ids.contains(&spans[it].parent));
        // A span that is left after the roots' turns is in a loop, and becomes a root too.
        let mut stack = Vec::from_iter(roots.into_iter().chain(rest).rev().map(|number| (number, None, 0)));
        let mut is_placed = vec![false; spans.len()];
        while let Some((number, above, depth)) = stack.pop() {
            if std::mem::replace(&mut is_placed[number], true) {
                continue;
            }
            let span = &spans[number];
            let place = *numbers.entry((above, span.label.clone())).or_insert_with(|| {
                let ((service, name, _), (trace, usual, differences)) = (span.label.clone(), Default::default());
                steps.push(Some(Step { depth, service, name, trace, usual, differences }));
                below.entry(above).or_default().push(steps.len() - 1);
                steps.len() - 1
            });
            let (own, step) =
                (children.remove(&span.id).unwrap_or_default(), steps[place].as_mut().expect("none is taken yet"));
            if is_usual { &mut step.usual } else { &mut step.trace }
                .add(span, span.own_ns(own.iter().map(|&it| &spans[it])));
            stack.extend(own.into_iter().rev().map(|child| (child, Some(place), depth + 1)));
        }
    }
    let (mut ordered, mut stack) = (Vec::new(), vec![None]);
    while let Some(place) = stack.pop() {
        ordered.extend(place.and_then(|place: usize| steps[place].take()));
        stack.extend(below.remove(&place).into_iter().flatten().rev().map(Some));
    }
    for place in 0..ordered.len() {
        let has_callee = ordered
            .get(place + 1)
            .is_some_and(|next| next.depth > ordered[place].depth && next.service != ordered[place].service);
        let step = &mut ordered[place];
        if has_callee {
            (step.trace.dependency, step.usual.dependency) = (None, None);
        }
        step.mark(notable_ns);
    }
    ordered
}

/// Keeps the steps whose own times differ most, in their order, and returns how many it has left out.
pub fn shorten(steps: &mut Vec<Step>) -> usize {
    let weight = |step: &Step| (step.trace.failed > 0, step.trace.own_ns.abs_diff(step.usual.own_ns));
    let mut places = Vec::from_iter(0..steps.len());
    places.sort_by_key(|&place| std::cmp::Reverse(weight(&steps[place])));
    let (omitted, mut place) = (foldhash::HashSet::from_iter(places.into_iter().skip(MOST_STEPS)), 0..);
    steps.retain(|_| !place.next().is_some_and(|place| omitted.contains(&place)));
    omitted.len()
}
