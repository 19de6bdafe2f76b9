//! Showing the spans that match. It takes two passes over a trace's entries, so that neither holds a large trace's spans.

use std::cmp::Reverse;

use backtrail_model::proto::SpanHead;
use backtrail_model::{Source, SpanGroup, Text, TraceId};
use backtrail_pack::fact::{self, Costly, Intrinsic, Subject, Value};
use backtrail_pack::probe::Prober;
use backtrail_pack::{Evidence, SpanSet};
use serde::{Deserialize, Serialize};

use super::seen::{Tree, of_trace};
use super::{Field, Query, Seen};

/// Of a name or a value. What is cut off becomes `…`.
const MOST_SHOWN_BYTES: usize = 512;
const MOST_VALUES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Matched {
    pub count: u64,
    /// The longest of them, longest first.
    pub spans: Vec<MatchedSpan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MatchedSpan {
    pub id: u64,
    pub name: String,
    pub service: Text,
    pub host: Text,
    pub start_unix_ns: u64,
    pub duration_ns: u64,
    /// The first values of each field that the query names and the span has, by the field's name.
    pub fields: Vec<(String, Vec<Shown>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shown {
    Text(String),
    Integer(i64),
    Double(f64),
    Boolean(bool),
}

fn cut(text: &[u8]) -> String {
    let shown = String::from_utf8_lossy(&text[..text.len().min(MOST_SHOWN_BYTES + 4)]);
    if shown.len() <= MOST_SHOWN_BYTES {
        return shown.into();
    }
    format!("{}…", &shown[..shown.floor_char_boundary(MOST_SHOWN_BYTES)])
}

impl Shown {
    fn of(field: &Field, value: Value<'_>) -> Self {
        match value {
            Value::Text(text) => Self::Text(cut(text)),
            Value::Integer(number) => {
                field.keywords().get(number as usize).map_or(Self::Integer(number), |&word| Self::Text(word.into()))
            }
            Value::Double(number) if number.is_finite() => Self::Double(number),
            Value::Double(number) => Self::Text(number.to_string()),
            Value::Boolean(flag) => Self::Boolean(flag),
        }
    }
}

/// The first pass. Like a read, it takes the first copy of each span.
pub struct Matching {
    query: Query,
    seen: Seen,
    distinct: SpanSet,
}

/// The second pass, which must be given the same groups in the same order.
pub struct Choice {
    count: u64,
    /// The number of each chosen span that is still to come and the count of its children, the next one last.
    chosen: Vec<(usize, i64)>,
    passed: usize,
    distinct: SpanSet,
}

impl Matching {
    pub fn new(query: &Query, trace: TraceId, evidence: &Evidence) -> Self {
        let mut seen = query.program().begin(Some((trace, evidence)));
        seen.nodes.get_or_insert_default();
        Self { query: query.clone(), seen, distinct: SpanSet::default() }
    }

    pub fn add(&mut self, groups: &[SpanGroup]) {
        let program = self.query.program();
        let prober = Prober::new(program);
        for group in groups {
            let of_source = prober.source(&group.source);
            for (place, marks) in self.distinct.add(group).map(|span| prober.span(span)) {
                program.add(place, marks | of_source, &mut self.seen);
            }
        }
    }

    /// Chooses the longest of the matching spans.
    pub fn choose(self, most: usize) -> Choice {
        let (program, nodes) = (self.query.program(), self.seen.nodes.unwrap_or_default());
        let tree = Tree::new(program, &nodes);
        let members = tree.members(&program.spans);
        let mut chosen: Vec<usize> = (0..nodes.len()).filter(|&number| members[number]).collect();
        let count = chosen.len() as u64;
        chosen.sort_by_key(|&number| Reverse(nodes[number].duration_ns));
        chosen.truncate(most);
        chosen.sort_unstable();
        let chosen = chosen.into_iter().rev().map(|number| (number, tree.child_count(number))).collect();
        Choice { count, chosen, passed: 0, distinct: SpanSet::default() }
    }
}

impl Choice {
    /// How many spans match, chosen or not.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn is_done(&self) -> bool {
        self.chosen.is_empty()
    }

    /// Passes on each chosen span among the groups, with its source and the count of its children.
    pub fn find(&mut self, groups: &[SpanGroup], mut each: impl FnMut(&Source, &[u8], i64)) {
        for group in groups {
            if self.is_done() {
                return;
            }
            for span in self.distinct.add(group) {
                if let Some((_, children)) = self.chosen.pop_if(|(number, _)| *number == self.passed) {
                    each(&group.source, span, children);
                }
                self.passed += 1;
            }
        }
    }

    /// Adds the chosen spans among the groups to `matched`.
    pub fn show(&mut self, query: &Query, trace: (TraceId, &Evidence), groups: &[SpanGroup], matched: &mut Matched) {
        let fields = query.shown_fields();
        self.find(groups, |source, span, children| matched.spans.push(shown(&fields, trace, source, span, children)));
        matched.spans.sort_by_key(|span| Reverse(span.duration_ns));
        matched.count = self.count;
    }
}

impl Query {
    /// The fields that it tests or selects, but for those that every result has.
    fn shown_fields(&self) -> Vec<&Field> {
        use Intrinsic::{Duration, Id, Name, RootName, RootService, TraceDuration, TraceId, Verdict};
        let (program, mut fields) = (self.program(), Vec::new());
        for field in program.tests.iter().map(|test| &test.field).chain(&program.selected) {
            let is_there = matches!(
                field,
                Field::Intrinsic(Name | Duration | Id | TraceId | TraceDuration | RootName | RootService | Verdict)
            );
            if !is_there && !fields.contains(&field) {
                fields.push(field);
            }
        }
        fields
    }

    /// Both passes, for a trace whose spans are all at hand.
    pub fn matched(&self, trace: (TraceId, &Evidence), groups: &[SpanGroup], most: usize) -> Matched {
        let (mut matching, mut matched) = (Matching::new(self, trace.0, trace.1), Matched::default());
        matching.add(groups);
        matching.choose(most).show(self, trace, groups, &mut matched);
        matched
    }
}

fn shown(fields: &[&Field], trace: (TraceId, &Evidence), source: &Source, span: &[u8], children: i64) -> MatchedSpan {
    let mut values = vec![Vec::new(); fields.len()];
    let note = &mut |subject: Subject<'_>, value: Value<'_>| {
        for (field, values) in fields.iter().zip(&mut values).filter(|(field, _)| field.is(subject)) {
            values.extend((values.len() < MOST_VALUES).then(|| Shown::of(field, value)));
        }
    };
    let place = fact::of_span(span, Costly::ALL, note);
    fact::of_source(source, note);
    of_trace(trace.0, trace.1, note);
    note(Intrinsic::ChildCount.into(), Value::Integer(children));
    let named = |(field, mut values): (&&Field, Vec<Shown>)| {
        values.extend(field.default().filter(|_| values.is_empty()).map(|value| Shown::of(field, value)));
        (!values.is_empty()).then(|| (field.to_string(), values))
    };
    MatchedSpan {
        id: place.id,
        name: cut(SpanHead::scan(span).name),
        service: source.service.clone(),
        host: source.other_machine().map_or_else(|| source.host.clone(), Text::from),
        start_unix_ns: place.start_unix_ns,
        duration_ns: place.duration_ns().unwrap_or(0),
        fields: fields.iter().zip(values).filter_map(named).collect(),
    }
}
