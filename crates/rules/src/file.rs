//! The rules file.

use std::sync::Arc;

use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, flag};
use backtrail_model::{Cause, Class, ClusterKey, Source, Text};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use toml::Spanned;

use crate::Redactor;
use crate::conditions::Conditions;
use crate::pattern::Pattern;

const SAMPLE_SEED: u64 = 3;
const MAX_RULES: usize = 1000;
const MAX_NAME_LEN: usize = 64;

/// What is wrong with a rules file, and on which line.
#[derive(Debug, thiserror::Error)]
pub enum RulesError {
    /// A file that is being rewritten is empty for a moment, and must not turn redaction off.
    #[error("the file is empty; for no rules, write a comment in it")]
    Empty,
    #[error("line {line}: {problem}")]
    Syntax { line: usize, problem: String },
    #[error("line {line}: rule {name:?} {problem}")]
    Rule { line: usize, name: Text, problem: &'static str },
    #[error("line {line}: an [[ignore]] with attributes cannot list still_open, since an open request has no span yet")]
    IgnoresOpenByAttribute { line: usize },
    #[error("only a host's own file can say `redact_credentials = false`")]
    FleetShowsCredentials,
}

/// A checked rules file. The default flags requests that fail or are slow, and redacts credentials.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    #[serde(rename = "redact")]
    pub(crate) hidden_keys: Vec<String>,
    #[serde(skip)]
    pub(crate) redact: Redactor,
    pub(crate) redact_credentials: Option<bool>,
    /// Makes redaction strict, so that no name or message repeats a value that the agent has not seen. It is off by
    /// default, since it hides every message and most names. Set it where names may hold customers' data:
    /// journal/bugs/redacted-values-left-the-host.md.
    pub(crate) allow_names: Option<Vec<Pattern>>,
    pub(crate) ignore: Vec<Spanned<Ignore>>,
    pub(crate) push: Vec<crate::push::Endpoint>,
    #[serde(rename = "rule")]
    pub(crate) rules: Vec<Spanned<Rule>>,
}

impl Default for Rules {
    fn default() -> Self {
        let (hidden_keys, allow_names, ignore, push, rules) = Default::default();
        let redact = Redactor::default().with_credentials();
        Self { hidden_keys, redact, redact_credentials: None, allow_names, ignore, push, rules }
    }
}

/// Exempts operations from built-in triggers.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Ignore {
    #[serde(default)]
    pub service: Pattern,
    #[serde(default)]
    operation: Pattern,
    #[serde(default)]
    attributes: Conditions,
    triggers: Vec<BuiltIn>,
    /// As in a [`Rule`].
    #[serde(skip)]
    pub veil: Option<Arc<Redactor>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum BuiltIn {
    Failed,
    Slow,
    StillOpen,
    Cancelled,
    Aborted,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rule {
    pub name: Text,
    class: Option<RuleClass>,
    #[serde(default)]
    spans: Spans,
    #[serde(default)]
    pub service: Pattern,
    #[serde(default)]
    operation: Pattern,
    pub failed: Option<bool>,
    #[serde(default, rename = "min_duration", deserialize_with = "duration_ns")]
    pub min_duration_ns: Option<u64>,
    #[serde(default)]
    attributes: Conditions,
    #[serde(default, deserialize_with = "share")]
    sample: Option<f64>,
    /// For a rule of the fleet, the host's own redaction. Whether the rule fires must not tell what that hides.
    #[serde(skip)]
    pub veil: Option<Arc<Redactor>>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum RuleClass {
    Slow,
    Error,
    Baseline,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Spans {
    Entry,
    #[default]
    Visit,
    Any,
}

impl Rules {
    pub fn parse(text: &str) -> Result<Self, RulesError> {
        if text.trim_start_matches('\u{feff}').trim().is_empty() {
            return Err(RulesError::Empty);
        }
        let line_at = |offset| text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        let mut file: Self = toml::from_str(text).map_err(|error| RulesError::Syntax {
            line: line_at(error.span().map_or(0, |span| span.start)),
            problem: error.message().into(),
        })?;
        let needs_span = |it: &Ignore| !it.attributes.is_empty() && it.triggers.contains(&BuiltIn::StillOpen);
        if let Some(ignore) = file.ignore.iter().find(|ignore| needs_span(ignore.get_ref())) {
            return Err(RulesError::IgnoresOpenByAttribute { line: line_at(ignore.span().start) });
        }
        for (place, spanned) in file.rules.iter().enumerate() {
            if let Some(problem) = spanned.get_ref().problem(&file.rules[..place]) {
                let line = line_at(spanned.span().start);
                return Err(RulesError::Rule { line, name: spanned.get_ref().name.clone(), problem });
            }
        }
        for rule in file.rules.iter_mut().map(Spanned::get_mut).filter(|rule| rule.is_baseline()) {
            (rule.name, rule.failed) = (Cause::baseline_rule(&rule.name), Some(false));
        }
        Ok(file.finished())
    }

    /// Makes the redactor, and puts the rules in order.
    pub(crate) fn finished(mut self) -> Self {
        self.redact = self.hidden_keys.clone().into();
        if let Some(allowed) = self.allow_names.clone() {
            self.redact = self.redact.strict(allowed);
        }
        if self.redact_credentials != Some(false) {
            self.redact = self.redact.with_credentials();
        }
        self.rules.sort_by_key(|rule| (std::cmp::Reverse(rule.get_ref().class()), rule.get_ref().is_baseline()));
        self
    }

    /// The key under which redacted names get their aliases.
    pub fn with_key(mut self, key: ClusterKey) -> Self {
        self.redact.cluster_key = key;
        self
    }

    /// Errors first, baselines last, and otherwise in the file's order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Rule> {
        self.rules.iter().map(Spanned::get_ref)
    }

    /// Whether the trigger is off for the operation, whatever its attributes.
    pub(crate) fn ignores(&self, trigger: BuiltIn, service: &str, operation: &[u8]) -> bool {
        self.ignoring(trigger, service, operation).any(|ignore| ignore.attributes.is_empty())
    }

    pub(crate) fn ignores_span(&self, trigger: BuiltIn, span: &[u8], name: &[u8], source: &Source) -> bool {
        self.ignoring(trigger, &source.service, name).any(|it| it.attributes.hold(span, source, it.veil.as_deref()))
    }

    pub(crate) fn ignores_by_attribute(&self) -> bool {
        self.ignore.iter().any(|ignore| !ignore.get_ref().attributes.is_empty())
    }

    fn ignoring(&self, trigger: BuiltIn, service: &str, operation: &[u8]) -> impl Iterator<Item = &Ignore> {
        self.ignore.iter().map(Spanned::get_ref).filter(move |ignore| {
            ignore.triggers.contains(&trigger)
                && ignore.service.matches_service(service)
                && ignore.operation.matches(operation)
        })
    }
}

impl Rule {
    fn problem(&self, earlier: &[Spanned<Self>]) -> Option<&'static str> {
        let is_bare = [&self.service, &self.operation] == [&Pattern::default(); 2]
            && (self.failed, self.min_duration_ns, self.sample) == (None, None, None)
            && self.attributes.is_empty();
        if self.name.is_empty() || self.name.len() > MAX_NAME_LEN {
            Some("needs a name of 1 to 64 bytes")
        } else if self.name.starts_with(&*Cause::baseline_rule("")) {
            Some("has a name that is reserved; for a baseline, write `class = \"baseline\"`")
        } else if self.is_baseline() && self.failed == Some(true) {
            Some("asks for failures, but a baseline has only healthy requests")
        } else if earlier.len() >= MAX_RULES {
            Some("is past the limit of 1000 rules")
        } else if earlier.iter().any(|rule| rule.get_ref().name == self.name) {
            Some("has the name of an earlier rule")
        } else {
            is_bare.then_some("has no condition; to flag every request, write `sample = 1.0`")
        }
    }

    pub fn is_baseline(&self) -> bool {
        matches!(self.class, Some(RuleClass::Baseline))
    }

    pub fn class(&self) -> Class {
        match (self.class, self.failed) {
            (Some(RuleClass::Error), _) | (None, Some(true)) => Class::Error,
            _ => Class::Slow,
        }
    }

    /// Whether a span with these record flags can match.
    pub fn applies_to(&self, flags: u8) -> bool {
        let needed = match self.spans {
            Spans::Entry => flag::TOP | flag::ENTRY,
            Spans::Visit => flag::TOP,
            Spans::Any => 0,
        };
        flags & needed == needed
    }

    /// The conditions that can be checked without reading the span.
    pub fn may_match(&self, header: &Header, source: &Source) -> bool {
        let place = || (header.trace.spread(SAMPLE_SEED) >> 11) as f64 / (1u64 << 53) as f64;
        self.applies_to(header.flags)
            && self.service.matches_service(&source.service)
            && self.sample.is_none_or(|share| place() < share)
    }

    /// The remaining conditions, apart from `failed`.
    pub fn matches(&self, span: &[u8], head: &SpanHead<'_>, source: &Source) -> bool {
        self.operation.matches(head.name)
            && head.duration_ns() >= self.min_duration_ns
            && self.attributes.hold(span, source, self.veil.as_deref())
            && self
                .veil
                .as_ref()
                .is_none_or(|veil| self.operation.is_any() || *veil.name(head.name, span) == *head.name)
    }
}

fn duration_ns<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u64>, D::Error> {
    let advice = "write a duration in quotes and with its unit, like \"250ms\"";
    let text = String::deserialize(input).map_err(|_| D::Error::custom(advice))?;
    let advice = backtrail_model::duration::ambiguity(&text).unwrap_or(advice);
    let duration = backtrail_model::duration::parse(&text).map_err(|_| D::Error::custom(advice))?;
    Ok(Some(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
}

fn share<'de, D: Deserializer<'de>>(input: D) -> Result<Option<f64>, D::Error> {
    let share = f64::deserialize(input).ok().filter(|share| (0.0..=1.0).contains(share));
    share.map(Some).ok_or_else(|| D::Error::custom("write a share from 0 to 1, like 0.001 for 0.1%"))
}
