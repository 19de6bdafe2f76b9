//! Reading a query.
//!
//! ```text
//! query      spans ("|" "select" "(" field ("," field)* ")")* ("with" "(" hints ")")?
//! spans      both ("||" related)*      both  related ("&&" related)*         related  set ((">" | ">>") set)*
//! set        "{" condition? "}"  |  "(" spans ")"
//! condition  all ("||" unary)*         all   unary ("&&" unary)*
//! unary      "!" unary  |  "(" condition ")"  |  operand (comparison operand)?
//! ```

use std::ops::Range;

use backtrail_model::Category;
use backtrail_pack::Verdict;
use backtrail_pack::fact::Intrinsic;

use super::condition::{Condition, Constant, Demand, Marks, Order, Test};
use super::lexer::{Problem, Token, tokens};
use super::pattern::Pattern;
use super::{
    BadQuery, Field, MOST_BYTES, MOST_DEPTH, MOST_PATTERNS, MOST_SELECTED, MOST_SELECTORS, MOST_TESTS, Program, Spans,
};

const COMPARISONS: [&str; 8] = ["=", "!=", "<", "<=", ">", ">=", "=~", "!~"];
const ARITHMETIC: [&str; 6] = ["+", "-", "*", "/", "%", "^"];
const OTHER_RELATIONS: [&str; 13] = ["<", "<<", "~", "&>", "&>>", "&<", "&<<", "&~", "!>", "!>>", "!<", "!<<", "!~"];

struct Parser<'a> {
    text: &'a str,
    tokens: Vec<(Token, Range<usize>)>,
    next: usize,
    depth: usize,
    tests: Vec<Test>,
    /// The bytes of each test.
    places: Vec<Range<usize>>,
    selectors: Vec<Condition>,
    has_relation: bool,
}

/// One side of a comparison.
enum Operand {
    Field(Field),
    Constant(Constant),
    DurationNs(i64),
    /// Such as `nil` or `server`, or else a mistake.
    Word(String),
}

pub fn parse(text: &str) -> Result<Program, BadQuery> {
    let program = Parser::new(text).and_then(|mut parser| parser.query());
    program.map_err(|(byte, problem)| BadQuery { character: text[..byte].chars().count() + 1, problem })
}

/// The query with `true` in place of each test of the field.
pub fn without(text: &str, field: &Field) -> String {
    let mut rest = text.to_owned();
    if let Ok(mut parser) = Parser::new(text)
        && parser.spans().is_ok()
    {
        let places = parser.tests.iter().zip(parser.places).filter(|(test, _)| test.field == *field);
        places.rev().for_each(|(_, place)| rest.replace_range(place, "true"));
    }
    rest
}

impl<'a> Parser<'a> {
    fn new(text: &'a str) -> Result<Self, Problem> {
        if text.len() > MOST_BYTES {
            return Err((text.floor_char_boundary(MOST_BYTES), format!("a query has at most {MOST_BYTES} bytes")));
        }
        let (tests, places, selectors) = Default::default();
        Ok(Self { text, tokens: tokens(text)?, next: 0, depth: 0, tests, places, selectors, has_relation: false })
    }

    fn peek(&self) -> &Token {
        &self.tokens[self.next].0
    }

    fn at(&self) -> usize {
        self.tokens[self.next].1.start
    }

    fn take(&mut self, token: &Token) -> bool {
        let is_next = self.peek() == token;
        self.next += usize::from(is_next);
        is_next
    }

    fn take_sign(&mut self, sign: &'static str) -> bool {
        self.take(&Token::Sign(sign))
    }

    fn next_among(&self, signs: &[&str]) -> Option<&'static str> {
        if let Token::Sign(sign) = *self.peek() { Some(sign).filter(|sign| signs.contains(sign)) } else { None }
    }

    fn refuse<T>(&self, problem: impl Into<String>) -> Result<T, Problem> {
        Err((self.at(), problem.into()))
    }

    /// Refuses the next token, by its name if it is a part of TraceQL that Backtrail lacks.
    fn expected<T>(&self, what: &str) -> Result<T, Problem> {
        let is_call = self.tokens.get(self.next + 1).is_some_and(|(token, _)| *token == Token::Sign("("));
        self.refuse(match self.peek() {
            Token::Word(name)
                if is_call && (["rate", "compare"].contains(&&**name) || name.ends_with("_over_time")) =>
            {
                format!(
                    "{name}() is not supported: only flagged traces are stored, so TraceQL's metrics would be false"
                )
            }
            Token::Word(name) if is_call && !["select", "with"].contains(&&**name) => {
                format!("{name}() is not supported: the only function is select()")
            }
            Token::Sign(sign) if ARITHMETIC.contains(sign) => format!("arithmetic ({sign}) is not supported"),
            Token::Sign("==") => "write = in place of ==".into(),
            Token::End => format!("expected {what}, but the query ends"),
            _ => format!("expected {what}, not {}", &self.text[self.tokens[self.next].1.clone()]),
        })
    }

    fn expect(&mut self, sign: &'static str, what: &str) -> Result<(), Problem> {
        if self.take_sign(sign) { Ok(()) } else { self.expected(what) }
    }

    fn nested<T>(&mut self, read: fn(&mut Self) -> Result<T, Problem>) -> Result<T, Problem> {
        if self.depth == MOST_DEPTH {
            return self.refuse(format!("a query is nested at most {MOST_DEPTH} deep"));
        }
        self.depth += 1;
        let inner = read(self)?;
        self.depth -= 1;
        Ok(inner)
    }

    fn query(&mut self) -> Result<Program, Problem> {
        let (spans, mut selected) = (self.spans()?, Vec::new());
        while self.take_sign("|") {
            if *self.peek() == Token::Sign("{") {
                return self.refuse("a selector after | is not supported: put its conditions in the first one");
            } else if !self.take(&Token::Word("select".into())) {
                return self.expected("select(…)");
            }
            self.list(|parser| parser.select(&mut selected))?;
        }
        // A hint changes how a query runs, and not what matches. Results are always the newest.
        if self.take(&Token::Word("with".into())) {
            self.list(|parser| {
                parser.operand()?;
                parser.expect("=", "=")?;
                parser.operand().map(drop)
            })?;
        }
        if *self.peek() != Token::End {
            return self.expected("&&, ||, >, >> or the query's end");
        }
        let (tests, mut defaults) = (std::mem::take(&mut self.tests), Marks::default());
        for (number, test) in tests.iter().enumerate() {
            defaults.note(number, test.field.default().and_then(|value| test.judge(value)));
        }
        let mut fields = tests.iter().map(|test| &test.field).chain(&selected);
        let needs_tree = self.has_relation || fields.any(|field| *field == Field::Intrinsic(Intrinsic::ChildCount));
        Ok(Program { tests, selectors: std::mem::take(&mut self.selectors), spans, selected, defaults, needs_tree })
    }

    fn list(&mut self, mut item: impl FnMut(&mut Self) -> Result<(), Problem>) -> Result<(), Problem> {
        self.expect("(", "(")?;
        item(self)?;
        while self.take_sign(",") {
            item(self)?;
        }
        self.expect(")", "a comma or )")
    }

    fn select(&mut self, selected: &mut Vec<Field>) -> Result<(), Problem> {
        let at = self.at();
        if selected.len() == MOST_SELECTED {
            return self.refuse(format!("a query selects at most {MOST_SELECTED} fields"));
        }
        match self.operand()? {
            Operand::Field(field) => selected.push(field),
            other => return Err((at, no_field(&other))),
        }
        Ok(())
    }

    fn spans(&mut self) -> Result<Spans, Problem> {
        let mut left = self.both()?;
        while self.take_sign("||") {
            left = Spans::Either([left, self.related()?].into());
        }
        self.refuse_and_after_or().map(|()| left)
    }

    /// Tempo reads `a || b && c` from left to right, and most people and earlier releases do not. Either reading would mislead some.
    fn refuse_and_after_or(&self) -> Result<(), Problem> {
        match self.next_among(&["&&"]) {
            Some(_) => self
                .refuse("&& after || needs brackets: write (a || b) && c, which is what Tempo reads, or a || (b && c)"),
            None => Ok(()),
        }
    }

    fn both(&mut self) -> Result<Spans, Problem> {
        let mut left = self.related()?;
        while self.take_sign("&&") {
            left = Spans::Both([left, self.related()?].into());
        }
        Ok(left)
    }

    fn related(&mut self) -> Result<Spans, Problem> {
        let mut left = self.set()?;
        while let Some(sign) = self.next_among(&[">", ">>"]) {
            (self.next, self.has_relation) = (self.next + 1, true);
            let sides = [left, self.set()?].into();
            left = if sign == ">" { Spans::Children(sides) } else { Spans::Descendants(sides) };
        }
        match self.next_among(&OTHER_RELATIONS) {
            Some(sign) => self.refuse(format!("the operator {sign} is not supported: spans are related by > and >>")),
            None => Ok(left),
        }
    }

    fn set(&mut self) -> Result<Spans, Problem> {
        if self.take_sign("(") {
            let inner = self.nested(Self::spans)?;
            if *self.peek() == Token::Sign("|") {
                return self.refuse("a pipeline in brackets is not supported");
            }
            return self.expect(")", ")").map(|()| inner);
        } else if self.selectors.len() == MOST_SELECTORS {
            return self.refuse(format!("a query has at most {MOST_SELECTORS} selectors"));
        }
        self.expect("{", "a selector such as { status = error }")?;
        let condition = if *self.peek() == Token::Sign("}") { Condition::Always(true) } else { self.condition()? };
        self.expect("}", "&&, || or }")?;
        self.selectors.push(condition);
        Ok(Spans::Selected(self.selectors.len() - 1))
    }

    /// Joins `first` with the operands that follow it, each after `sign`.
    fn joined(
        &mut self,
        first: Condition,
        sign: &'static str,
        join: fn(Vec<Condition>) -> Condition,
    ) -> Result<Condition, Problem> {
        let mut parts = vec![first];
        while self.take_sign(sign) {
            parts.push(self.unary()?);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { join(parts) })
    }

    fn condition(&mut self) -> Result<Condition, Problem> {
        let first = self.unary()?;
        let all = self.joined(first, "&&", Condition::All)?;
        let any = self.joined(all, "||", Condition::Any)?;
        self.refuse_and_after_or().map(|()| any)
    }

    fn unary(&mut self) -> Result<Condition, Problem> {
        if self.take_sign("!") {
            return Ok(self.nested(Self::unary)?.negated());
        } else if self.take_sign("(") {
            let inner = self.nested(Self::condition)?;
            return self.expect(")", "&&, || or )").map(|()| inner);
        }
        let (at, left) = (self.at(), self.operand()?);
        let (sign, right) = match (self.next_among(&COMPARISONS), &left) {
            (Some(sign), _) => {
                self.next += 1;
                (sign, self.operand()?)
            }
            (None, &Operand::Constant(Constant::Boolean(holds))) => return Ok(Condition::Always(holds)),
            (None, Operand::Field(Field::Attribute(..) | Field::Intrinsic(Intrinsic::Failed))) => {
                ("=", Operand::Constant(Constant::Boolean(true)))
            }
            (None, Operand::Word(_)) => return Err((at, no_field(&left))),
            (None, _) => return self.expected("a comparison"),
        };
        if self.next_among(&ARITHMETIC).is_some() {
            return self.expected("no arithmetic");
        }
        self.places.push(at..self.tokens[self.next - 1].1.end);
        self.comparison(left, sign, right).map_err(|problem| (at, problem))
    }

    fn operand(&mut self) -> Result<Operand, Problem> {
        let is_number = |token: &Token| matches!(token, Token::Integer(_) | Token::Double(_) | Token::DurationNs(_));
        let following = self.tokens.get(self.next + 1).map_or(&Token::End, |(token, _)| token);
        let (has_number, is_call) = (is_number(following), *following == Token::Sign("("));
        let sign: i8 = if has_number && self.take_sign("-") { -1 } else { 1 };
        let whole = |number: i128| {
            i64::try_from(number * i128::from(sign)).or_else(|_| self.refuse("the number does not fit in 64 bits"))
        };
        let operand = match self.peek() {
            Token::Text(text) => Operand::Constant(Constant::Text(text.clone())),
            &Token::Integer(number) => Operand::Constant(Constant::Integer(whole(number)?)),
            &Token::Double(number) => Operand::Constant(Constant::Double(number * f64::from(sign))),
            &Token::DurationNs(number) => Operand::DurationNs(whole(number)?),
            Token::Word(word) if !is_call => match word.as_str() {
                "true" | "false" => Operand::Constant(Constant::Boolean(word == "true")),
                "minInt" => Operand::Constant(Constant::Integer(i64::MIN)),
                "maxInt" => Operand::Constant(Constant::Integer(i64::MAX)),
                _ => Field::named(word).map_or_else(|| Operand::Word(word.clone()), Operand::Field),
            },
            _ => return self.expected("a field or a value"),
        };
        self.next += 1;
        Ok(operand)
    }

    fn comparison(&mut self, left: Operand, sign: &str, right: Operand) -> Result<Condition, String> {
        let order = match sign {
            "<" => Order::Less,
            "<=" => Order::AtMost,
            ">=" => Order::AtLeast,
            ">" => Order::Greater,
            _ => Order::Equal,
        };
        let (field, order, other) = match (left, right) {
            (Operand::Field(_), Operand::Field(_)) => return Err("comparing two fields is not supported".into()),
            (Operand::Field(field), other) => (field, order, other),
            (_, Operand::Field(_)) if sign.ends_with('~') => return Err(format!("write the field before {sign}")),
            (other, Operand::Field(field)) => (field, order.reversed(), other),
            (left, _) => return Err(no_field(&left)),
        };
        let (number, is_negated) = (self.tests.len(), sign.starts_with('!'));
        let patterns = self.tests.iter().filter(|test| matches!(test.demand, Demand::Match(_))).count();
        let demand = match (other, sign.ends_with('~')) {
            _ if number == MOST_TESTS => return Err(format!("a query has at most {MOST_TESTS} comparisons")),
            (_, true) if patterns == MOST_PATTERNS => {
                return Err(format!("a query has at most {MOST_PATTERNS} patterns"));
            }
            (_, true) if !matches!(Type::of(&field), Type::Any | Type::Text | Type::Id(_)) => {
                return Err(format!("{field} is no string, and so takes no pattern"));
            }
            (Operand::Constant(Constant::Text(pattern)), true) => Demand::Match(Pattern::new(&pattern)?),
            (_, true) => return Err(format!("{sign} takes a pattern in quotes")),
            (Operand::Word(word), _) if word == "nil" && order == Order::Equal => Demand::Any,
            (other, _) => Demand::Compare(order, constant_for(&field, order, other)?),
        };
        let condition = match (&demand, is_negated) {
            (Demand::Any, false) => Condition::Absent(number),
            (Demand::Any, true) => Condition::Present(number),
            (_, false) => Condition::Met(number),
            (_, true) => Condition::Unmet(number),
        };
        self.tests.push(Test { field, demand });
        Ok(condition)
    }
}

fn no_field(operand: &Operand) -> String {
    match operand {
        Operand::Word(word) if word.contains(':') || word.starts_with("nestedSet") => {
            format!("the intrinsic {word} is not supported")
        }
        Operand::Word(word) if word.starts_with("parent.") => "the scope parent is not supported: use >".into(),
        Operand::Word(word) => {
            format!("{word} is not a field: an attribute begins with span., resource. or a dot, as in .{word}")
        }
        _ => "expected a field".into(),
    }
}

/// What a field can be compared with.
enum Type {
    Any,
    Text,
    /// With so many hex digits.
    Id(usize),
    Duration,
    Count,
    Boolean,
    Keyword,
}

impl Type {
    fn of(field: &Field) -> Self {
        use Intrinsic::*;
        let Field::Intrinsic(intrinsic) = field else { return Self::Any };
        match intrinsic {
            Name | StatusMessage | EventName | ScopeName | ScopeVersion | RootName | RootService | Class | Verdict => {
                Self::Text
            }
            Id | Parent | LinkSpan => Self::Id(16),
            TraceId | LinkTrace => Self::Id(32),
            Duration | EventTime | TraceDuration => Self::Duration,
            ChildCount => Self::Count,
            Failed => Self::Boolean,
            Kind | Status => Self::Keyword,
        }
    }
}

/// Refuses a comparison that could never hold, since that is a mistake.
fn constant_for(field: &Field, order: Order, operand: Operand) -> Result<Constant, String> {
    let (is_equality, keywords) = (order == Order::Equal, field.keywords());
    let names = match field {
        Field::Intrinsic(Intrinsic::Class) => Category::ALL.map(Category::name).to_vec(),
        Field::Intrinsic(Intrinsic::Verdict) => Verdict::ALL.map(Verdict::name).to_vec(),
        _ => Vec::new(),
    };
    let is_id =
        |text: &str, digits| (1..=digits).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_hexdigit());
    match (Type::of(field), operand) {
        (_, Operand::Constant(Constant::Boolean(_))) | (Type::Keyword, _) if !is_equality => {
            Err("true, false, kinds and statuses are compared only with = and !=".into())
        }
        (Type::Keyword, operand) => {
            let number = keywords.iter().position(|known| matches!(&operand, Operand::Word(word) if word == known));
            let advice = || format!("{field} is one of {}, with no quotes", keywords.join(", "));
            number.map(|number| Constant::Integer(number as i64)).ok_or_else(advice)
        }
        (_, Operand::Constant(Constant::Text(text))) if !names.is_empty() && !names.contains(&&*text) => {
            Err(format!("{field} is one of {}", names.join(", ")))
        }
        (Type::Id(digits), Operand::Constant(Constant::Text(id))) if is_id(&id, digits) => {
            Ok(Constant::Text(format!("{:0>digits$}", id.to_lowercase())))
        }
        // A bare number means nanoseconds, which every request exceeds.
        (Type::Duration, Operand::Constant(Constant::Integer(1..) | Constant::Double(_)))
            if *field != Field::Intrinsic(Intrinsic::EventTime) =>
        {
            Err(format!("{field} takes a duration with its unit, such as 250ms"))
        }
        (Type::Any | Type::Duration, Operand::DurationNs(number)) => Ok(Constant::Integer(number)),
        (Type::Any, Operand::Constant(constant))
        | (Type::Text, Operand::Constant(constant @ Constant::Text(_)))
        | (Type::Boolean, Operand::Constant(constant @ Constant::Boolean(_)))
        | (Type::Count | Type::Duration, Operand::Constant(constant @ (Constant::Integer(_) | Constant::Double(_)))) => {
            Ok(constant)
        }
        (_, Operand::Word(word)) if word == "nil" => Err("nil is compared only with = and !=".into()),
        (Type::Any | Type::Text, _) => Err(format!("write the string for {field} in double quotes")),
        (Type::Id(digits), _) => Err(format!("{field} takes up to {digits} hex digits, in quotes")),
        (Type::Duration, _) => Err(format!("{field} takes a duration such as 250ms, with no quotes")),
        (Type::Count, _) => Err(format!("{field} takes a number")),
        (Type::Boolean, _) => Err(format!("{field} takes true or false")),
    }
}
