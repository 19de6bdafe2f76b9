//! Ruling out a search. Nearly every span has nothing to hide, and its keys and a few of its texts show that.
//!
//! A span whose every field passes has no hidden value. Whatever is in doubt does not pass, and gets the full search.

use backtrail_model::Source;
use backtrail_model::proto::{Fields, Value};

use super::{MAX_PATH_LEN, Redactor};
use crate::attribute::{self, field};

/// What must be looked for in a field's content. It depends on the rules' keys, and not on what a redactor has learnt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    Nothing,
    /// The secrets of a URL.
    Url,
    /// The same in the name of a span or an event.
    Name,
    /// The same in the message of a `Status`.
    Status,
    /// Only the full search can tell.
    All,
}

impl Check {
    /// For a field of a span.
    #[inline]
    pub fn of_span_field(number: u32) -> Self {
        match number {
            field::SPAN_NAME => Self::Name,
            field::SPAN_STATUS => Self::Status,
            field::SPAN_ATTRIBUTES | field::SPAN_EVENTS | field::SPAN_LINKS => Self::All,
            _ => Self::Nothing,
        }
    }

    /// For a field of an event.
    #[inline]
    pub fn of_event_field(number: u32) -> Self {
        match number {
            field::EVENT_NAME => Self::Name,
            field::EVENT_ATTRIBUTES => Self::All,
            _ => Self::Nothing,
        }
    }
}

impl Redactor {
    /// For an attribute whose value is this field of its `AnyValue`.
    #[inline]
    pub fn check_of_attribute(&self, key: &[u8], number: u32) -> Check {
        match number {
            field::ARRAY | field::MAP => Check::All,
            _ if key.len() > MAX_PATH_LEN || self.hides(key) || self.is_command(key) => Check::All,
            field::STRING if self.searches(key) => Check::Url,
            _ => Check::Nothing,
        }
    }

    /// Whether a field with this content surely has nothing to hide.
    #[inline]
    pub fn passes(&self, check: Check, content: &[u8]) -> bool {
        match check {
            Check::Nothing => true,
            Check::Url => self.secrets_in(content).is_empty(),
            Check::Name => !self.has_secret_in_name(content),
            Check::Status => !attribute::repeated(content, field::STATUS_MESSAGE).any(|it| self.has_secret_in_name(it)),
            Check::All => false,
        }
    }

    /// Only a `KeyValue` that has one key and one value can pass.
    #[inline]
    fn passes_pair(&self, pair: &[u8]) -> bool {
        let mut parts = Fields::new(pair);
        let (key, value) = match (parts.next(), parts.next()) {
            (Some((field::KEY, Value::Bytes(key))), Some((field::VALUE, Value::Bytes(value))))
            | (Some((field::VALUE, Value::Bytes(value))), Some((field::KEY, Value::Bytes(key)))) => (key, value),
            _ => return false,
        };
        let mut values = Fields::new(value);
        let Some((number, value)) = values.next() else { return false };
        let content = if let Value::Bytes(content) = value { content } else { &[] };
        parts.rest().is_empty()
            && values.rest().is_empty()
            && self.passes(self.check_of_attribute(key, number), content)
    }

    /// Whether its resource and its scope surely have no hidden value.
    pub fn passes_source(&self, source: &Source) -> bool {
        let pairs = attribute::repeated(&source.resource, field::RESOURCE_ATTRIBUTES);
        pairs.chain(attribute::repeated(&source.scope, field::SCOPE_ATTRIBUTES)).all(|pair| self.passes_pair(pair))
    }

    pub fn passes_span(&self, span: &[u8]) -> bool {
        all_pass(span, |number, content| match number {
            field::SPAN_ATTRIBUTES => self.passes_pair(content),
            field::SPAN_EVENTS => self.passes_event(content),
            _ => self.passes(Check::of_span_field(number), content),
        })
    }

    #[inline(never)]
    fn passes_event(&self, event: &[u8]) -> bool {
        all_pass(event, |number, content| match number {
            field::EVENT_ATTRIBUTES => self.passes_pair(content),
            _ => self.passes(Check::of_event_field(number), content),
        })
    }
}

/// Numbers always pass, and a malformed message never does.
#[inline(always)]
fn all_pass(message: &[u8], passes: impl Fn(u32, &[u8]) -> bool) -> bool {
    let mut fields = Fields::new(message);
    fields.all(|(number, value)| if let Value::Bytes(content) = value { passes(number, content) } else { true })
        && fields.rest().is_empty()
}

#[cfg(test)]
mod tests {
    use backtrail_model::identity::REDACTED;
    use backtrail_model::proto::SpanHead;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::super::Message;
    use crate::Rules;
    use crate::random_spans::{RULES, Spans};

    #[test]
    fn the_full_search_finds_nothing_in_a_span_that_passes() {
        let (mut random, mut passed, mut changed) = (SmallRng::seed_from_u64(1), 0, 0);
        let redactors = RULES.map(|rules| Rules::parse(rules).unwrap().redact);
        for _ in 0..20_000 {
            let span = Spans::new(&mut random).next(&mut random);
            for redactor in redactors.iter().filter(|redactor| !redactor.is_empty()) {
                let (name, searched) = (SpanHead::scan(&span).name, redactor.span_with_mark(&span, REDACTED));
                assert_eq!(redactor.span(&span), searched, "{}", span.escape_ascii());
                assert_eq!(redactor.name(name, &span), redactor.searched_name(name, &span), "{}", span.escape_ascii());
                let [mut glanced, mut taught] = [(); 2].map(|()| redactor.clone());
                glanced.learn(&span);
                taught.learn_from(&span, Message::Span);
                assert_eq!(glanced, taught, "{}", span.escape_ascii());
                passed += u32::from(redactor.passes_span(&span));
                changed += u32::from(*searched != *span);
            }
        }
        assert!(passed > 10_000 && changed > 10_000, "{passed} passed, and {changed} changed");
    }
}
