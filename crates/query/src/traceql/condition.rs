//! The conditions on one span.
//!
//! A field can have many values: an array's elements, or one in each event. A comparison holds if it holds for any of them, and
//! `!=` and `!~` hold if the field has a value of that type and `=` or `=~` holds for none.

use std::cmp::Ordering;
use std::ops::BitOr;

use backtrail_pack::fact::Value;

use super::Field;
use super::pattern::Pattern;

/// What a span's facts have shown. Each number has a bit for each test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// The test's field has a value that the test can judge.
    has: u64,
    met: u64,
}

impl Marks {
    #[inline]
    pub(super) fn note(&mut self, test: usize, is_met: Option<bool>) {
        self.has |= u64::from(is_met.is_some()) << test;
        self.met |= u64::from(is_met == Some(true)) << test;
    }

    /// Takes the other's word on the tests that have had no value.
    #[inline]
    pub(super) fn or_else(self, other: Self) -> Self {
        Self { has: self.has | other.has, met: self.met | other.met & !self.has }
    }
}

impl BitOr for Marks {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self { has: self.has | other.has, met: self.met | other.met }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Constant {
    Text(String),
    Integer(i64),
    Double(f64),
    Boolean(bool),
}

impl Constant {
    pub fn value(&self) -> Value<'_> {
        match *self {
            Self::Text(ref text) => Value::Text(text.as_bytes()),
            Self::Integer(number) => Value::Integer(number),
            Self::Double(number) => Value::Double(number),
            Self::Boolean(flag) => Value::Boolean(flag),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Less,
    AtMost,
    Equal,
    AtLeast,
    Greater,
}

impl Order {
    /// For the two sides swapped.
    pub fn reversed(self) -> Self {
        [Self::Greater, Self::AtLeast, Self::Equal, Self::AtMost, Self::Less][self as usize]
    }

    #[inline]
    fn admits(self, ordering: Ordering) -> bool {
        match self {
            Self::Less => ordering.is_lt(),
            Self::AtMost => ordering.is_le(),
            Self::Equal => ordering.is_eq(),
            Self::AtLeast => ordering.is_ge(),
            Self::Greater => ordering.is_gt(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Demand {
    Any,
    Compare(Order, Constant),
    Match(Pattern),
}

#[derive(Clone, Debug)]
pub struct Test {
    pub field: Field,
    pub demand: Demand,
}

impl Test {
    /// `None` for a value of another type.
    #[inline]
    pub fn judge(&self, value: Value<'_>) -> Option<bool> {
        let (order, constant) = match (&self.demand, value) {
            (Demand::Any, _) => return Some(true),
            (Demand::Match(pattern), Value::Text(text)) => return Some(pattern.matches(text)),
            (Demand::Match(_), _) => return None,
            (Demand::Compare(order, constant), _) => (order, constant),
        };
        let ordering = match (value, constant.value()) {
            (Value::Text(one), Value::Text(other)) => Some(one.cmp(other)),
            (Value::Boolean(one), Value::Boolean(other)) => Some(one.cmp(&other)),
            (Value::Integer(one), Value::Integer(other)) => Some(one.cmp(&other)),
            (Value::Double(one), Value::Double(other)) => one.partial_cmp(&other),
            (Value::Integer(one), Value::Double(other)) => compare_exactly(one, other),
            (Value::Double(one), Value::Integer(other)) => compare_exactly(other, one).map(Ordering::reverse),
            _ => return None,
        };
        Some(ordering.is_some_and(|ordering| order.admits(ordering)))
    }
}

/// A double cannot tell neighbouring IDs from each other.
fn compare_exactly(integer: i64, double: f64) -> Option<Ordering> {
    Some((integer as f64).partial_cmp(&double)?.then(i128::from(integer).cmp(&(double as i128))))
}

#[derive(Clone, Debug)]
pub enum Condition {
    Always(bool),
    /// A value meets the test with this number.
    Met(usize),
    /// The test has judged some values, and none meets it.
    Unmet(usize),
    /// The field of this test, which demands any value, has one.
    Present(usize),
    Absent(usize),
    All(Vec<Condition>),
    Any(Vec<Condition>),
}

impl Condition {
    /// A comparison with a missing value is unknown, and so is its negation. Neither holds.
    pub fn negated(self) -> Self {
        let each = |parts: Vec<Self>| parts.into_iter().map(Self::negated).collect();
        match self {
            Self::Always(holds) => Self::Always(!holds),
            Self::Met(test) => Self::Unmet(test),
            Self::Unmet(test) => Self::Met(test),
            Self::Present(test) => Self::Absent(test),
            Self::Absent(test) => Self::Present(test),
            Self::All(parts) => Self::Any(each(parts)),
            Self::Any(parts) => Self::All(each(parts)),
        }
    }

    pub fn holds(&self, marks: Marks) -> bool {
        match self {
            Self::Always(holds) => *holds,
            Self::Met(test) | Self::Present(test) => marks.met >> test & 1 == 1,
            Self::Unmet(test) => (marks.has & !marks.met) >> test & 1 == 1,
            Self::Absent(test) => marks.met >> test & 1 == 0,
            Self::All(parts) => parts.iter().all(|part| part.holds(marks)),
            Self::Any(parts) => parts.iter().any(|part| part.holds(marks)),
        }
    }
}
