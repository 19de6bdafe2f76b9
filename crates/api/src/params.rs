//! Query parameters, with errors that name the parameter and say what it takes.

use std::str::FromStr;
use std::time::Duration;

use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use serde::de::{DeserializeOwned, IntoDeserializer};

use crate::Api;
use crate::error::Failure;

/// The parameters that have not been taken yet. Empty ones, which forms send, are left out.
pub(crate) struct Params {
    pairs: Vec<(String, String)>,
    /// The names of those that were left out.
    pub empty: Vec<String>,
    /// The time that a "duration ago" counts from. It begins as the store's.
    pub now_unix_ns: u64,
}

impl FromRequestParts<Api> for Params {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, Failure> {
        let Query::<Vec<(String, String)>>(mut pairs) = Query::try_from_uri(&parts.uri).map_err(Failure::bad)?;
        let empty = pairs.extract_if(.., |(_, value)| value.is_empty()).map(|(name, _)| name).collect();
        Ok(Self { pairs, empty, now_unix_ns: api.now_unix_ns() })
    }
}

impl Params {
    pub fn rename(&mut self, new_name: impl Fn(&str) -> String) {
        self.pairs.iter_mut().for_each(|(name, _)| *name = new_name(name));
    }

    pub fn has_name_that_begins(&self, prefix: &str) -> bool {
        self.pairs.iter().any(|(name, _)| name.starts_with(prefix))
    }

    /// Whether any name and value pass the test.
    pub fn has(&self, test: impl Fn(&str, &str) -> bool) -> bool {
        self.pairs.iter().any(|(name, value)| test(name, value))
    }

    pub fn all(&mut self, name: &str) -> Vec<String> {
        self.pairs.extract_if(.., |(key, _)| key == name).map(|(_, value)| value).collect()
    }

    pub fn text(&mut self, name: &str) -> Result<Option<String>, Failure> {
        let mut values = self.all(name);
        if values.len() > 1 { Err(Failure::bad(format!("give {name} only once"))) } else { Ok(values.pop()) }
    }

    pub fn take<T>(
        &mut self,
        name: &str,
        expected: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, Failure> {
        let refuse = |text: &str| Failure::bad(format!("{name} must be {expected}, not {text:?}"));
        self.text(name)?.map(|text| parse(&text).ok_or_else(|| refuse(&text))).transpose()
    }

    pub fn number<T: FromStr>(&mut self, name: &str) -> Result<Option<T>, Failure> {
        self.take(name, "a whole number", |text| text.parse().ok())
    }

    pub fn hex(&mut self, name: &str) -> Result<Option<u64>, Failure> {
        self.take(name, "up to 16 hex digits", |text| u64::from_str_radix(text, 16).ok())
    }

    /// One of an enum's variants, which `names` lists.
    pub fn variant<T: DeserializeOwned>(&mut self, name: &str, names: &str) -> Result<Option<T>, Failure> {
        self.take(name, names, |text| {
            T::deserialize(IntoDeserializer::<serde::de::value::Error>::into_deserializer(text)).ok()
        })
    }

    fn refuse_ambiguous_unit(&self, name: &str) -> Result<(), Failure> {
        let mut values = self.pairs.iter().filter(|(key, _)| key == name);
        let problem = values.find_map(|(_, value)| backtrail_model::duration::ambiguity(value));
        problem.map_or(Ok(()), |problem| Err(Failure::bad(format!("{name}: {problem}"))))
    }

    pub fn duration_ns(&mut self, name: &str) -> Result<Option<u64>, Failure> {
        self.refuse_ambiguous_unit(name)?;
        self.take(name, "a duration such as 250ms", duration_ns)
    }

    pub fn time_ns(&mut self, name: &str) -> Result<Option<u64>, Failure> {
        self.refuse_ambiguous_unit(name)?;
        let now_unix_ns = self.now_unix_ns;
        self.take(name, "a time such as 2027-01-05T02:40:00Z, or a duration ago such as 15m", |text| {
            time_ns(text, now_unix_ns)
        })
    }

    /// Refuses what is left, since a misspelt filter would otherwise match everything.
    pub fn finish(self) -> Result<(), Failure> {
        self.pairs.first().map_or(Ok(()), |(name, _)| Err(Failure::bad(format!("{name:?} is not a parameter here"))))
    }
}

/// A time as the API's parameters give it.
pub fn time_ns(text: &str, now_unix_ns: u64) -> Option<u64> {
    // The plus sign of an offset arrives as a space unless the client escaped it.
    let time = text.parse::<jiff::Timestamp>().or_else(|_| text.replace(' ', "+").parse());
    let midnight = || format!("{text}T00:00Z").parse();
    match time.or_else(|_| midnight()) {
        Ok(time) => Some(time.as_nanosecond().clamp(0, u64::MAX.into()) as u64),
        Err(_) if text == "now" => Some(now_unix_ns),
        Err(_) => Some(now_unix_ns.saturating_sub(duration_ns(text)?)),
    }
}

pub(crate) fn duration_ns(text: &str) -> Option<u64> {
    backtrail_node::parse::duration(text).ok().map(saturating_ns)
}

fn saturating_ns(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}
