//! Each deployment environment has thresholds of its own. They go by the service's name and then the environment's, as in
//! `rates [staging]`. Production's go by the service's name alone, as do those of a resource that names no environment.

use std::borrow::Cow;

use backtrail_model::Source;

use crate::attribute::{self, field};
use crate::{Redactor, operations};

/// OpenTelemetry's present key, and its former one.
const KEYS: [&str; 2] = ["deployment.environment.name", "deployment.environment"];
const PRODUCTION: [&str; 3] = ["", "production", "prod"];

/// The name under which a source's requests are timed. `service` is as it may leave the host, and `redactor` is the source's.
pub(crate) fn cohort<'a>(service: &'a str, source: &Source, redactor: &Redactor) -> Cow<'a, str> {
    let find = |key| Some((key, attribute::find(&source.resource, field::RESOURCE_ATTRIBUTES, key)?));
    let Some((key, value)) = KEYS.into_iter().find_map(find) else { return service.into() };
    let environment = attribute::text(value);
    if PRODUCTION.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(&environment)) {
        return service.into();
    }
    let is_shown = !redactor.hides(key.as_bytes()) && *redactor.name(&environment, &[]) == *environment;
    let shown = if is_shown { operations::name(&environment) } else { redactor.cluster_key.conceal(&environment) };
    format!("{service} [{shown}]").into()
}

/// The service of a cohort that has an environment.
pub(crate) fn service_of(cohort: &str) -> Option<&str> {
    Some(cohort.strip_suffix(']')?.rsplit_once(" [")?.0)
}
