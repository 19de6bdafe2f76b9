//! Draws a trace's spans as a tree of bars, with each gap where its work is missing.

use std::collections::HashMap;

use serde::Deserialize;

use super::doubt::MayLack;
use super::text::{self, fit, harmless};

const NAME_WIDTH: usize = 46;
const HOST_WIDTH: usize = 14;
const BAR_WIDTH: usize = 36;
/// Deeper spans are drawn at this depth, so that their names stay readable.
const DEEPEST: usize = 12;
/// Of the spans that share an ID, only so many are considered as parents.
const MOST_TWINS: usize = 64;
const SERVER: i64 = 2;
const CLIENT: i64 = 3;
const CONSUMER: i64 = 5;

/// A row of the API's outline, which sends it as an array in this order.
#[derive(Deserialize)]
pub struct Span {
    pub id: String,
    parent: String,
    source: usize,
    pub name: String,
    kind: i64,
    start_ns: Option<i128>,
    duration_ns: Option<u64>,
    failed: u8,
}

#[derive(Deserialize)]
pub struct Source {
    service: String,
    host: String,
}

#[derive(Deserialize)]
pub struct Gap {
    pub host: Option<String>,
    reason: String,
    pub cause: Option<String>,
    pub detail: String,
    parent_span_id: Option<String>,
    #[serde(default)]
    pub bystander: bool,
}

impl Gap {
    fn headline(&self) -> String {
        let cause = self.cause.as_ref().map_or(String::new(), |cause| format!(", {cause}"));
        harmless(&format!("{}: {}{cause}", self.host.as_deref().unwrap_or("unknown host"), self.reason))
    }

    pub fn describe(&self) -> String {
        format!("{} ({})", self.headline(), harmless(&self.detail))
    }
}

#[derive(Deserialize)]
pub struct Waterfall {
    pub spans: Vec<Span>,
    sources: Vec<Source>,
    pub gaps: Vec<Gap>,
    #[serde(default)]
    may_lack: Vec<MayLack>,
    #[serde(default)]
    pub more_spans: bool,
}

impl Waterfall {
    pub fn title(&self, span: &Span) -> String {
        harmless(&format!("{} {}", self.service(span), span.name))
    }

    fn service(&self, span: &Span) -> &str {
        self.sources.get(span.source).map_or("", |source| &source.service)
    }

    pub fn host(&self, span: &Span) -> String {
        harmless(self.sources.get(span.source).map_or("", |source| &source.host))
    }

    /// The failed spans' places: the trace's cause, and then the others as they are drawn.
    pub fn failures(&self, cause: Option<&str>) -> Vec<usize> {
        let places = self.in_tree_order().into_iter().map(|(place, _)| place);
        let mut failures: Vec<usize> = places.filter(|&place| self.spans[place].failed != 0).collect();
        failures.sort_by_key(|&place| Some(&*self.spans[place].id) != cause);
        failures
    }

    pub fn draw(&self) -> String {
        let starts = || self.spans.iter().filter_map(|span| span.start_ns);
        let ends =
            self.spans.iter().filter_map(|span| Some(span.start_ns? + i128::from(span.duration_ns.unwrap_or(0))));
        let first = starts().min().unwrap_or(0);
        let length = (ends.max().unwrap_or(0) - first).max(1);
        let mut gaps = HashMap::<_, Vec<_>>::new();
        for gap in &self.gaps {
            gaps.entry(gap.parent_span_id.as_deref()).or_default().push(gap);
        }

        let mut drawing = String::new();
        for (place, depth) in self.in_tree_order() {
            let (span, indent) = (&self.spans[place], "  ".repeat(depth.min(DEEPEST)));
            let took = span.duration_ns.map_or("?".into(), text::duration);
            let line = format!(
                "{} {} {} {took:>9}  {}",
                if span.failed == 0 { ' ' } else { '✗' },
                fit(&format!("{indent}{}", self.title(span)), NAME_WIDTH),
                fit(&self.host(span), HOST_WIDTH),
                span.start_ns.map_or(String::new(), |start| bar(start - first, span.duration_ns.unwrap_or(0), length)),
            );
            drawing += &format!("{}\n", line.trim_end());
            for gap in gaps.remove(&Some(&*span.id)).unwrap_or_default() {
                drawing += &format!("! {indent}  [gap] {}\n", gap.headline());
            }
            for call in self.may_lack.iter().filter(|call| call.parent_span_id.as_ref() == Some(&span.id)) {
                drawing += &format!("? {indent}  [may lack] {}\n", call.describe());
            }
        }
        drawing
    }

    /// Of the spans with its parent's ID, one of its own source unless it begins a visit, and then the nearest in time.
    /// In Zipkin's model a server span has the ID and the parent of the client span that called it.
    fn parent_of(&self, child: &Span, places: &HashMap<&str, Vec<usize>>) -> Option<usize> {
        let with_id = |id: &str| places.get(id).into_iter().flatten().take(MOST_TWINS).copied();
        let is_caller = |it: &Span| child.kind == SERVER && it.kind == CLIENT && it.parent == child.parent;
        let distance = |&place: &usize| {
            let span = &self.spans[place];
            let apart_ns = child.start_ns.zip(span.start_ns).map_or(i128::MAX, |(start, from)| {
                (from - start).max(start - from - i128::from(span.duration_ns.unwrap_or(0))).max(0)
            });
            let is_foreign = (self.host(span), self.service(span)) != (self.host(child), self.service(child));
            (is_foreign && ![SERVER, CONSUMER].contains(&child.kind), apart_ns)
        };
        let caller = with_id(&child.id).find(|&place| is_caller(&self.spans[place]));
        caller.or_else(|| with_id(&child.parent).min_by_key(distance))
    }

    /// Each span's place and depth, once, parents first and siblings by their start. A span whose parent is absent is
    /// a root, and so is the earliest of any that name each other as parents.
    fn in_tree_order(&self) -> Vec<(usize, usize)> {
        let mut by_start: Vec<_> = (0..self.spans.len()).collect();
        by_start.sort_by_key(|&place| self.spans[place].start_ns.unwrap_or(i128::MAX));
        let mut places = HashMap::<&str, Vec<usize>>::new();
        by_start.iter().for_each(|&place| places.entry(&self.spans[place].id).or_default().push(place));
        let (mut roots, mut children) = (Vec::new(), vec![Vec::new(); self.spans.len()]);
        for &place in &by_start {
            self.parent_of(&self.spans[place], &places).map_or(&mut roots, |parent| &mut children[parent]).push(place);
        }
        let (mut order, mut seen) = (Vec::new(), vec![false; self.spans.len()]);
        for root in roots.into_iter().chain(by_start) {
            let mut stack = vec![(root, 0)];
            while let Some((place, depth)) = stack.pop() {
                if !std::mem::replace(&mut seen[place], true) {
                    order.push((place, depth));
                    stack.extend(children[place].iter().rev().map(|&child| (child, depth + 1)));
                }
            }
        }
        order
    }
}

fn bar(start: i128, duration: u64, length: i128) -> String {
    let column = |ns: i128| (ns * BAR_WIDTH as i128 / length) as usize;
    let from = column(start).min(BAR_WIDTH - 1);
    let columns = column(start + i128::from(duration)).saturating_sub(from);
    " ".repeat(from) + &if columns == 0 { "▏".into() } else { "█".repeat(columns) }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn waterfall(spans: Value, gaps: Value) -> Waterfall {
        let sources = json!([{"service": "gateway", "host": "host-0"}, {"service": "ra\u{1b}tes", "host": "host-1"}]);
        serde_json::from_value(json!({"spans": spans, "gaps": gaps, "sources": sources})).unwrap()
    }

    #[test]
    fn the_stored_cause_is_the_first_failure_listed() {
        let rows = [("a", "", 1), ("b", "a", 0), ("c", "b", 0), ("handled", "c", 1), ("d", "a", 1), ("cause", "d", 1)];
        let spans = rows.map(|(id, parent, failed)| json!([id, parent, 0, "", 0, 0, 1, failed]));
        assert_eq!(waterfall(json!(spans), json!([])).failures(Some("cause")), [5, 0, 3, 4]);
    }

    #[test]
    fn gaps_hang_under_their_span_and_escapes_are_text() {
        let spans = json!([
            ["c", "a", 0, "call", 3, 18000, 18000, 1],
            ["b", "a", 1, "look\nup", 2, 1000, 9000, 0],
            ["a", "", 0, "quote", 2, 0, 36000, 1],
        ]);
        let gaps = json!([{"host": "host-7", "reason": "crashed", "detail": "", "parent_span_id": "c"}]);
        let expected = r"
✗ gateway quote                                  host-0           36.0 µs  ████████████████████████████████████
    ra\u{1b}tes look\nup                         host-1           9.00 µs   █████████
✗   gateway call                                 host-0           18.0 µs                    ██████████████████
!     [gap] host-7: crashed
";
        assert_eq!(waterfall(spans, gaps).draw(), expected[1..]);
    }

    #[test]
    fn a_shared_parent_id_is_resolved_by_source_and_then_by_time() {
        let spans = json!([
            ["x", "", 0, "", 1, 0, 10, 0],
            ["x", "", 1, "", 1, 1, 10, 0],
            ["x", "", 1, "", 1, 50, 10, 0],
            ["of the second", "x", 1, "", 1, 5, 1, 0],
            ["of the third", "x", 1, "", 1, 55, 1, 0],
            ["a visit of the third", "x", 0, "", 2, 56, 1, 0],
        ]);
        assert_eq!(waterfall(spans, json!([])).in_tree_order(), [(0, 0), (1, 0), (3, 1), (2, 0), (4, 1), (5, 1)]);
        let zipkin = json!([["x", "", 0, "", 3, 0, 9, 0], ["x", "", 1, "", 2, 1, 7, 0], ["y", "x", 1, "", 1, 2, 1, 0]]);
        assert_eq!(waterfall(zipkin, json!([])).in_tree_order(), [(0, 0), (1, 1), (2, 2)]);
    }

    #[test]
    fn cycles_twins_orphans_and_broken_times_each_get_one_line() {
        let spans = json!([
            ["a", "b", 0, "", 0, 5, 1, 0],
            ["b", "a", 0, "", 0, null, null, 0],
            ["c", "c", 9, "", 0, -7, u64::MAX, 0],
            ["c", "gone", 0, "", 0, u64::MAX, null, 0],
        ]);
        assert_eq!(waterfall(spans, json!([])).draw().lines().count(), 4);
    }
}
