//! TraceQL: the part of Tempo's query language that selects spans. docs/traceql.md describes it.
//!
//! A query has three levels. A [`Test`] compares one field with a constant. A *selector*, which is written in braces, combines
//! tests of one span. A [`Spans`] expression combines the spans that selectors find in one trace.

mod condition;
mod field;
mod lexer;
mod matched;
mod narrow;
mod parser;
mod pattern;
mod re2;
mod seen;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use backtrail_pack::fact::{Subject, Value};
use backtrail_pack::probe::Probe;
pub(crate) use condition::Marks;
use condition::{Condition, Test};
pub use field::Field;
pub use matched::{Choice, Matched, MatchedSpan, Matching, Shown};
pub(crate) use seen::Seen;
use serde::{Deserialize, Serialize};

pub const MOST_BYTES: usize = 4096;
/// Each has a bit of the [`Marks`].
const MOST_TESTS: usize = 64;
const MOST_SELECTORS: usize = 16;
const MOST_SELECTED: usize = 16;
const MOST_PATTERNS: usize = 8;
const MOST_DEPTH: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot run the TraceQL query, at character {character}: {problem}")]
pub struct BadQuery {
    /// From 1.
    character: usize,
    problem: String,
}

/// A set of one trace's spans.
#[derive(Clone, Debug)]
enum Spans {
    /// Those that meet the selector with this number.
    Selected(usize),
    /// Both sets together, or none if either is empty.
    Both(Box<[Spans; 2]>),
    Either(Box<[Spans; 2]>),
    /// Those of the second set whose parent is in the first.
    Children(Box<[Spans; 2]>),
    Descendants(Box<[Spans; 2]>),
}

#[derive(Clone, Debug)]
pub(crate) struct Program {
    tests: Vec<Test>,
    selectors: Vec<Condition>,
    spans: Spans,
    /// The fields that `select` names.
    selected: Vec<Field>,
    /// The marks of the values that OTLP leaves out, such as the status `unset`.
    defaults: Marks,
    /// A span's parent or children can decide whether it matches.
    needs_tree: bool,
}

/// A query. It travels between nodes as its text.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Query(Arc<(String, Result<Program, BadQuery>)>);

impl From<String> for Query {
    fn from(text: String) -> Self {
        let program = parser::parse(&text);
        Self((text, program).into())
    }
}

impl From<Query> for String {
    fn from(query: Query) -> Self {
        query.0.0.clone()
    }
}

impl FromStr for Query {
    type Err = BadQuery;

    fn from_str(text: &str) -> Result<Self, BadQuery> {
        let query = Self::from(text.to_owned());
        query.check().map(|()| query)
    }
}

impl fmt::Debug for Query {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.0.fmt(f)
    }
}

impl Query {
    /// A query that another node has sent may need a later release. It then matches nothing, and must be refused.
    pub fn check(&self) -> Result<(), BadQuery> {
        self.0.1.as_ref().map(drop).map_err(Clone::clone)
    }

    /// Whether it looks at no field of a span, as `{}` does.
    pub fn tests_nothing(&self) -> bool {
        self.program().tests.is_empty()
    }

    /// Whether testing a trace takes memory for each of its spans.
    pub fn needs_tree(&self) -> bool {
        self.program().needs_tree
    }

    pub(crate) fn program(&self) -> &Program {
        static NOTHING: std::sync::LazyLock<Program> =
            std::sync::LazyLock::new(|| parser::parse("{false}").expect("it is a query"));
        self.0.1.as_ref().unwrap_or_else(|_| &NOTHING)
    }

    /// The query without its comparisons of the field, for offering other values of it. `None` if that leaves no test.
    pub fn without(&self, field: &Field) -> Option<Self> {
        let text = parser::without(&self.0.0, field);
        text.parse().ok().filter(|query: &Self| !query.tests_nothing())
    }
}

impl Probe for Program {
    type Marks = Marks;

    fn wants(&self, subject: Subject<'_>) -> bool {
        self.tests.iter().any(|test| test.field.may_be_within(subject))
    }

    fn wants_places(&self) -> bool {
        self.needs_tree
    }

    #[inline]
    fn mark(&self, subject: Subject<'_>, value: Value<'_>, marks: &mut Marks) {
        for (number, test) in self.tests.iter().enumerate().filter(|(_, test)| test.field.is(subject)) {
            marks.note(number, test.judge(value));
        }
    }
}
