//! The `attributes` of a `[[rule]]` or an `[[ignore]]`.

use std::collections::BTreeMap;

use backtrail_model::Source;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

use crate::Redactor;
use crate::attribute::{self, field};
use crate::pattern::Pattern;

#[derive(Clone, Debug, Default)]
pub(crate) struct Conditions(Vec<(String, Pattern)>);

impl Conditions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the span, or else its resource, has each value. A value that `veil` would change matches nothing.
    pub fn hold(&self, span: &[u8], source: &Source, veil: Option<&Redactor>) -> bool {
        let has = |(key, pattern): &(String, Pattern)| {
            let mut values = value(key, span, source).into_iter().flat_map(attribute::with_elements);
            values.any(|value| pattern.matches(&attribute::text(value)))
        };
        let are_shown = |veil: &Redactor| {
            let (shown_span, shown_source) = (veil.span(span), veil.source(source));
            self.0.iter().all(|(key, _)| value(key, &shown_span, &shown_source) == value(key, span, source))
        };
        self.is_empty() || self.0.iter().all(has) && veil.is_none_or(are_shown)
    }
}

fn value<'a>(key: &str, span: &'a [u8], source: &'a Source) -> Option<&'a [u8]> {
    attribute::find(span, field::SPAN_ATTRIBUTES, key)
        .or_else(|| attribute::find(&source.resource, field::RESOURCE_ATTRIBUTES, key))
}

/// TOML reads `http.route = "/"` as nested tables, so those are joined into one key again.
impl<'de> Deserialize<'de> for Conditions {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let mut unread: Vec<_> = BTreeMap::<String, toml::Value>::deserialize(input)?.into_iter().collect();
        let mut conditions = Vec::new();
        while let Some((key, value)) = unread.pop() {
            let text = match value {
                toml::Value::String(text) => text,
                toml::Value::Integer(value) => value.to_string(),
                toml::Value::Float(value) => value.to_string(),
                toml::Value::Boolean(value) => value.to_string(),
                toml::Value::Table(table) if !table.is_empty() => {
                    unread.extend(table.into_iter().map(|(inner, value)| (format!("{key}.{inner}"), value)));
                    continue;
                }
                _ => return Err(D::Error::custom(format!("attribute {key:?} must be one string, number or boolean"))),
            };
            conditions.push((key, text.into()));
        }
        Ok(Self(conditions))
    }
}
