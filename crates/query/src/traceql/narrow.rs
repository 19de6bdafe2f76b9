//! What the index can check of a query: conditions that every matching trace meets.

use std::cmp::Ordering;

use backtrail_model::Category;
use backtrail_pack::Verdict;
use backtrail_pack::fact::{Intrinsic, Scope, Subject, Value};
use backtrail_pack::term::{self, Term};

use super::condition::{Condition, Constant, Demand, Order, Test};
use super::{Field, Program, Query, Spans};
use crate::{Bounds, Hashes, Reach, Reaches};

/// Each costs the index a lookup.
const MOST_ALTERNATIVES: usize = 64;

/// For each condition, the alternatives of which one must hold.
type Needs<T> = Vec<Vec<T>>;

/// What is needed where only one of several things need be so.
fn either<T>(sides: impl Iterator<Item = Needs<T>>) -> Needs<T> {
    let narrowest: Option<Vec<_>> = sides.map(|needs| needs.into_iter().min_by_key(Vec::len)).collect();
    let joined = narrowest.map(|all| Vec::from_iter(all.into_iter().flatten()));
    joined.filter(|joined| joined.len() <= MOST_ALTERNATIVES).into_iter().collect()
}

impl Program {
    /// `of` gives the alternatives that follow if a test's field has a value that meets it, or with `false` any value.
    pub(super) fn needs<T>(&self, of: &impl Fn(&Test, bool) -> Option<Vec<T>>) -> Needs<T> {
        self.needs_of_spans(&self.spans, of)
    }

    fn needs_of_spans<T>(&self, spans: &Spans, of: &impl Fn(&Test, bool) -> Option<Vec<T>>) -> Needs<T> {
        match spans {
            Spans::Selected(number) => self.needs_of(&self.selectors[*number], of),
            Spans::Either(sides) => either(sides.iter().map(|side| self.needs_of_spans(side, of))),
            Spans::Both(sides) | Spans::Children(sides) | Spans::Descendants(sides) => {
                sides.iter().flat_map(|side| self.needs_of_spans(side, of)).collect()
            }
        }
    }

    fn needs_of<T>(&self, condition: &Condition, of: &impl Fn(&Test, bool) -> Option<Vec<T>>) -> Needs<T> {
        match condition {
            Condition::Met(test) | Condition::Present(test) => of(&self.tests[*test], true).into_iter().collect(),
            Condition::Unmet(test) => of(&self.tests[*test], false).into_iter().collect(),
            Condition::All(parts) => parts.iter().flat_map(|part| self.needs_of(part, of)).collect(),
            Condition::Any(parts) => either(parts.iter().map(|part| self.needs_of(part, of))),
            Condition::Always(_) | Condition::Absent(_) => Vec::new(),
        }
    }

    pub(crate) fn hashes(&self) -> Hashes {
        self.needs(&|test, is_met| match &test.demand {
            _ if !is_met => None,
            Demand::Compare(Order::Equal, constant) => Some(vec![term_of(&test.field, constant.value())?]),
            Demand::Match(pattern) => {
                pattern.literals.as_ref()?.iter().map(|text| term_of(&test.field, Value::Text(text))).collect()
            }
            _ => None,
        })
    }

    pub(crate) fn reaches(&self) -> Reaches {
        self.needs(&|test, is_met| {
            let subject = match &test.field {
                Field::Attribute(_, key) => Subject::Attribute(Scope::Span, key.as_bytes()),
                Field::Intrinsic(intrinsic) => (*intrinsic).into(),
            };
            let beyond = |order: Order, limit: f64| {
                let side =
                    if matches!(order, Order::Less | Order::AtMost) { Ordering::Less } else { Ordering::Greater };
                Reach::beyond(subject, side, limit, matches!(order, Order::Less | Order::Greater))
            };
            let reach = match test.demand {
                _ if !is_met => Reach::any(subject),
                // Its term rules out more.
                Demand::Compare(Order::Equal, _) => None,
                Demand::Compare(order, Constant::Integer(limit)) => beyond(order, limit as f64),
                Demand::Compare(order, Constant::Double(limit)) => beyond(order, limit),
                _ => Reach::any(subject),
            };
            reach.map(|reach| vec![reach])
        })
    }

    /// The comparisons of an intrinsic that every match meets.
    fn demands_of(&self, intrinsic: Intrinsic) -> Vec<(Order, Constant)> {
        let needs = self.needs(&|test, is_met| match &test.demand {
            Demand::Compare(order, constant) if is_met && test.field == Field::Intrinsic(intrinsic) => {
                Some(vec![(*order, constant.clone())])
            }
            _ => None,
        });
        needs.into_iter().filter(|alternatives| alternatives.len() == 1).flatten().collect()
    }

    fn equal_text(&self, intrinsic: Intrinsic) -> Option<String> {
        self.demands_of(intrinsic).into_iter().find_map(|demand| match demand {
            (Order::Equal, Constant::Text(text)) => Some(text),
            _ => None,
        })
    }
}

/// The hash of the term that a trace has if the field has this value.
fn term_of(field: &Field, value: Value<'_>) -> Option<u64> {
    let term = match (field, value) {
        (Field::Attribute(_, key), _) => Term::attribute(key.as_bytes(), value),
        // OTLP leaves an empty name out.
        (_, Value::Text(b"")) => return None,
        (Field::Intrinsic(Intrinsic::Name | Intrinsic::RootName), Value::Text(name)) => Term::Operation(name),
        (Field::Intrinsic(Intrinsic::RootService), Value::Text(name)) => Term::Service(name),
        (Field::Intrinsic(Intrinsic::Failed), Value::Boolean(true)) => term::FAILED,
        _ => return None,
    };
    Some(term.hash())
}

impl Query {
    /// Narrows the bounds by what the query says of the whole trace. They still admit every trace that meets both.
    pub fn narrow(&self, bounds: &mut Bounds) {
        let program = self.program();
        let (mut shortest, mut longest) = bounds.duration_ns.clone().into_inner();
        for (order, constant) in program.demands_of(Intrinsic::TraceDuration) {
            let Constant::Integer(number) = constant else { continue };
            if !matches!(order, Order::Less | Order::AtMost) {
                shortest = shortest.max(number.max(0) as u64);
            }
            // A longer duration is compared as the greatest integer.
            if !matches!(order, Order::Greater | Order::AtLeast) && number < i64::MAX {
                longest = longest.min(number.max(0) as u64);
            }
        }
        bounds.duration_ns = shortest..=longest;
        let [class, verdict] = [Intrinsic::Class, Intrinsic::Verdict].map(|field| program.equal_text(field));
        bounds.class = bounds.class.or(Category::ALL.into_iter().find(|it| class.as_deref() == Some(it.name())));
        bounds.verdict = bounds.verdict.or(Verdict::ALL.into_iter().find(|it| verdict.as_deref() == Some(it.name())));
        bounds.trace = program.equal_text(Intrinsic::TraceId).and_then(|id| id.parse().ok());
    }
}
