//! A search's condition on an attribute, such as `http.status_code>=500`.

use std::cmp::Ordering;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::term::Term;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot understand the filter {filter:?}: {advice}")]
pub struct BadComparison {
    filter: String,
    advice: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Operator {
    Equal,
    Unequal,
    Prefix,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    key: String,
    operator: Operator,
    text: String,
    /// The text as a number, if it is one.
    number: Option<Number>,
}

const FORMS: &str = "write key=value, key!=value, key^=prefix, or key>5 with <, <=, > or >=";

impl FromStr for Comparison {
    type Err = BadComparison;

    fn from_str(filter: &str) -> Result<Self, BadComparison> {
        let parsed = match split_quoted_key(filter) {
            Some((key, rest)) => Self::unquoted(&format!("key{rest}"))
                .and_then(|parsed| (parsed.key == "key").then_some(Self { key, ..parsed }).ok_or(FORMS)),
            None => Self::unquoted(filter),
        };
        parsed.map_err(|advice| BadComparison { filter: filter.into(), advice })
    }
}

/// A key in quotes, and the operator and value that follow it.
fn split_quoted_key(filter: &str) -> Option<(String, &str)> {
    let inside = filter.strip_prefix('"')?;
    let end = inside.replace("\"\"", "  ").find('"').filter(|&end| end > 0)?;
    let rest = &inside[end + 1..];
    let has_operator = ["=", "!=", "^=", "<", ">"].iter().any(|operator| rest.trim_start().starts_with(operator));
    has_operator.then(|| (inside[..end].replace("\"\"", "\""), rest))
}

impl Comparison {
    fn unquoted(filter: &str) -> Result<Self, &'static str> {
        match filter.split_once('=') {
            // A doubled sign is followed by the exact value, which may itself begin with `=` or `~`.
            Some((key, text)) if text.starts_with('=') => Self::around_equals(key, &text[1..]),
            Some((_, text)) if text.starts_with('~') => {
                Err("there are no patterns; for a value with ~, write key==~value")
            }
            Some((key, text)) => Self::around_equals(key, text),
            None => Self::strict(filter),
        }
    }

    /// From one of Jaeger's tags. Its page cuts `key!=value` at the `=`, and gives `key>5` the value `true`.
    pub fn of_tag(key: &str, text: &str) -> Result<Self, BadComparison> {
        let is_strict = text == "true" && key.contains(['<', '>']);
        let parsed = if is_strict { Self::strict(key) } else { Self::around_equals(key, text) };
        parsed.map_err(|advice| BadComparison { filter: format!("{key}={text}"), advice })
    }

    /// A key as a filter begins with it: in quotes, with its own quotes doubled, if it would otherwise be misread.
    pub fn spell_key(key: &str) -> String {
        let is_misread =
            key.contains(['=', '"', '<', '>']) || key.trim_end().trim_end_matches(['!', '^', '~', '*', '$']) != key;
        if is_misread { format!("\"{}\"", key.replace('"', "\"\"")) } else { key.into() }
    }

    fn around_equals(left: &str, text: &str) -> Result<Self, &'static str> {
        let operator = match left.as_bytes().last() {
            Some(b'!') => Operator::Unequal,
            Some(b'^') => Operator::Prefix,
            Some(b'<') => Operator::AtMost,
            Some(b'>') => Operator::AtLeast,
            Some(b'~' | b'*' | b'$') => return Err(FORMS),
            _ => return Self::new(left, Operator::Equal, text),
        };
        Self::new(&left[..left.len() - 1], operator, text)
    }

    fn strict(filter: &str) -> Result<Self, &'static str> {
        let place = filter.find(['<', '>']).ok_or(FORMS)?;
        let operator = if filter[place..].starts_with('<') { Operator::Less } else { Operator::Greater };
        Self::new(&filter[..place], operator, &filter[place + 1..])
    }

    /// A space before the operator means that those after it are not part of the value either.
    fn new(key: &str, operator: Operator, text: &str) -> Result<Self, &'static str> {
        let needs_number = !matches!(operator, Operator::Equal | Operator::Unequal | Operator::Prefix);
        let (key, text) = (key.trim_end(), if needs_number || key.ends_with(' ') { text.trim() } else { text });
        let number = Number::parse(text);
        if key.is_empty() {
            return Err(FORMS);
        } else if needs_number && number.is_none_or(|number| number.as_double().is_nan()) {
            return Err("<, <=, > and >= need a number, with no unit");
        }
        Ok(Self { key: key.into(), operator, text: text.into(), number })
    }

    pub fn key(&self) -> &str {
        &self.key
    }

    /// The value, if it is an equality.
    pub fn equal_text(&self) -> Option<&str> {
        (self.operator == Operator::Equal).then_some(&self.text)
    }

    /// If it compares by order: the side of its number on which a value meets it, that number, and whether an equal value fails.
    pub fn limit(&self) -> Option<(Ordering, f64, bool)> {
        let side = match self.operator {
            Operator::Less | Operator::AtMost => Ordering::Less,
            Operator::Greater | Operator::AtLeast => Ordering::Greater,
            Operator::Equal | Operator::Unequal | Operator::Prefix => return None,
        };
        Some((side, self.number?.as_double(), matches!(self.operator, Operator::Less | Operator::Greater)))
    }

    /// The terms that meet it, if it is an equality. An index cannot answer any other comparison.
    pub fn terms(&self) -> Option<impl Iterator<Item = Term<'_>>> {
        (self.operator == Operator::Equal).then(|| self.equal_terms())
    }

    fn equal_terms(&self) -> impl Iterator<Item = Term<'_>> {
        let key = self.key.as_bytes();
        let number = self.number.and_then(|number| match number {
            Number::Whole(whole) => whole.try_into().ok().map(|whole| Term::Integer(key, whole)),
            Number::Double(double) => Some(Term::double(key, double)),
        });
        [Term::Attribute(key, self.text.as_bytes())].into_iter().chain(number)
    }

    /// Whether the term meets the comparison. `None` unless it is an attribute with this key.
    #[inline]
    pub fn judge(&self, term: Term<'_>) -> Option<bool> {
        let (Term::Attribute(key, _) | Term::Integer(key, _) | Term::Fraction(key, _)) = term else { return None };
        (key == self.key.as_bytes()).then(|| self.holds_for(term))
    }

    fn holds_for(&self, term: Term<'_>) -> bool {
        let order = || Number::of(term)?.compare(self.number?);
        match self.operator {
            Operator::Equal => self.equal_terms().any(|equal| equal == term),
            Operator::Unequal => self.equal_terms().all(|equal| equal != term),
            Operator::Prefix => match term {
                Term::Attribute(_, text) => text.starts_with(self.text.as_bytes()),
                Term::Integer(_, whole) => whole.to_string().starts_with(&self.text),
                _ => Number::of(term).is_some_and(|number| number.as_double().to_string().starts_with(&self.text)),
            },
            Operator::Less => order().is_some_and(Ordering::is_lt),
            Operator::AtMost => order().is_some_and(Ordering::is_le),
            Operator::Greater => order().is_some_and(Ordering::is_gt),
            Operator::AtLeast => order().is_some_and(Ordering::is_ge),
        }
    }
}

/// The number that a comparison by order takes an attribute's value for.
#[inline]
pub(crate) fn number_in(term: Term<'_>) -> Option<f64> {
    match term {
        // The same, without the slow conversion from 128 bits.
        Term::Integer(_, whole) => Some(whole as f64),
        _ => Number::of(term).map(Number::as_double),
    }
}

/// Whole numbers are kept apart, since a double cannot tell neighbouring IDs from each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Number {
    Whole(i128),
    Double(f64),
}

impl Number {
    fn parse(text: &str) -> Option<Self> {
        text.parse().map(Self::Whole).or_else(|_| text.parse().map(Self::Double)).ok()
    }

    /// Text counts if it is written in digits. A word such as `inf` or `Infinity` does not.
    #[inline]
    fn of(term: Term<'_>) -> Option<Self> {
        let is_in_numbers = |byte: &u8| matches!(byte, b'0'..=b'9' | b'+' | b'-' | b'.' | b'e' | b'E');
        match term {
            Term::Attribute(_, text) if !text.iter().all(is_in_numbers) => None,
            Term::Integer(_, whole) => Some(Self::Whole(whole.into())),
            Term::Fraction(_, bits) => Some(Self::Double(f64::from_bits(bits))),
            Term::Attribute(_, text) => Self::parse(str::from_utf8(text).ok()?).filter(|it| it.as_double().is_finite()),
            _ => None,
        }
    }

    fn as_double(self) -> f64 {
        match self {
            Self::Whole(whole) => whole as f64,
            Self::Double(double) => double,
        }
    }

    fn compare(self, other: Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Whole(one), Self::Whole(other)) => Some(one.cmp(&other)),
            _ => self.as_double().partial_cmp(&other.as_double()),
        }
    }
}

#[test]
fn any_filter_is_refused_or_accepts_its_own_terms() {
    let signs = ["", "k", "é", " ", "=", "!", "^", "<", ">", "~", "1", ".5", "NaN"];
    let pairs: Vec<String> = signs.iter().flat_map(|first| signs.map(|second| [first, second].concat())).collect();
    for filter in pairs.iter().flat_map(|start| pairs.iter().map(move |end| format!("{start}{end}"))) {
        let Ok(comparison) = filter.parse::<Comparison>() else { continue };
        assert!(comparison.terms().into_iter().flatten().all(|term| comparison.judge(term) == Some(true)), "{filter}");
    }
}

#[test]
fn a_key_that_ends_in_a_sign_is_found_with_a_space_before_the_operator() {
    for key in ["save!", "x^", "List<T>", "a<", "home~", "count*", "price$"] {
        let comparisons = [format!("{key} = true").parse(), format!("{key} ==true").parse()];
        for comparison in comparisons.map(Result::<Comparison, _>::unwrap) {
            assert_eq!(comparison.judge(Term::Attribute(key.as_bytes(), b"true")), Some(true), "{key}");
        }
    }
}

#[test]
fn large_whole_numbers_are_compared_exactly() {
    let over: Comparison = "id>9007199254740992".parse().unwrap();
    assert_eq!([0, 1].map(|more| over.judge(Term::Integer(b"id", (1 << 53) + more))), [Some(false), Some(true)]);
}

#[test]
fn any_key_can_be_written_in_quotes() {
    for key in ["a=b", "=", "save!", "a<b", "end ", "say \"x\"=", "\""] {
        for (operator, text) in [("==", " =c"), ("!=", "\"c\""), ("^=", ""), (">", "5"), ("<=", "5")] {
            let quoted: Comparison = format!("{}{operator}{text}", Comparison::spell_key(key)).parse().unwrap();
            assert_eq!(quoted, Comparison { key: key.into(), ..format!("k{operator}{text}").parse().unwrap() });
        }
    }
}
