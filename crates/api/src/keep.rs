//! Keeping requests without knowing their IDs: the hosts search their pools, and the store fires a trigger for each match.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use backtrail_model::{Cause, Class, HostId, Text};
use backtrail_node::blocking;
use backtrail_pack::Comparison;
use backtrail_query::drafts::DraftQuestion;
use backtrail_wire::inquiry::{
    FleetMatches, Inquiry, Keep, MOST_ATTRIBUTES, MOST_MATCHES, Match, Matches, POOL_SEARCH_MS, PoolSearch,
};
use backtrail_wire::tagged;
use bytes::Bytes;
use foldhash::HashMap;
use futures::StreamExt;
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::Failure;
use crate::json::time_us;
use crate::params::{Params, duration_ns, time_ns};
use crate::{Api, Unavailable};

const DEFAULT_LIMIT: usize = 100;
const PATIENCE: Duration = Duration::from_millis(POOL_SEARCH_MS + 1_000);
/// Every host gets the conditions from every coordinator.
const LONGEST_CONDITIONS: usize = 4096;
/// One notification starts at most this many searches.
const MOST_ALERTS: usize = 8;
/// Enough for about 50,000 alerts. Alertmanager does not send a refused message again.
pub(crate) const LONGEST_NOTIFICATION: usize = 64 << 20;
/// Ends the rule of a baseline whose requests were picked by their attributes or their duration.
pub(crate) const FILTERED: &str = ":filtered";
/// A baseline is chosen among this many times as many candidates, since other hosts may object to them.
const CANDIDATES_PER_PLACE: usize = 4;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Request {
    service: Option<Text>,
    operation: Option<Text>,
    min_duration: Option<String>,
    /// An object of exact values, or a list of filters.
    attributes: Value,
    since: Option<String>,
    until: Option<String>,
    limit: Option<usize>,
    baseline: bool,
}

impl Request {
    pub fn baseline(service: Option<Text>, limit: usize) -> Self {
        Self { service, limit: Some(limit), baseline: true, ..Self::default() }
    }

    fn filters(&self) -> Result<Vec<String>, Failure> {
        let exact = |(key, value): (&String, &Value)| match value {
            Value::String(text) => Some(format!("{}=={text}", Comparison::spell_key(key))),
            Value::Number(_) | Value::Bool(_) => Some(format!("{}=={value}", Comparison::spell_key(key))),
            _ => None,
        };
        let filters: Option<Vec<String>> = match &self.attributes {
            Value::Null => Some(Vec::new()),
            Value::Object(values) => values.iter().map(exact).collect(),
            Value::Array(filters) => filters.iter().map(|filter| filter.as_str().map(Into::into)).collect(),
            _ => None,
        };
        let advice = r#"attributes must be like {"parcel.id": "8812"}, or like ["parcel.kg>20"]"#;
        let filters = filters.ok_or_else(|| Failure::bad(advice))?;
        if filters.len() > MOST_ATTRIBUTES {
            return Err(Failure::bad(format!("give at most {MOST_ATTRIBUTES} attributes")));
        }
        filters.iter().try_for_each(|filter| filter.parse::<Comparison>().map(drop)).map_err(Failure::bad)?;
        Ok(filters)
    }

    fn into_search(self, now_unix_ns: u64) -> Result<PoolSearch, Failure> {
        let age_ms = |name: &str, text: &Option<String>| {
            let bad = || Failure::bad(format!("{name} must be a time, or a duration ago such as 30s"));
            let time = text.as_deref().map(|text| time_ns(text, now_unix_ns).ok_or_else(bad)).transpose()?;
            Ok::<_, Failure>(time.map(|unix_ns| now_unix_ns.saturating_sub(unix_ns) / 1_000_000))
        };
        let age_ms = age_ms("until", &self.until)?.unwrap_or(0)..=age_ms("since", &self.since)?.unwrap_or(u64::MAX);
        let bad = || Failure::bad("min_duration must be a duration such as 250ms");
        let min_duration_ns = self.min_duration.as_deref().map(|it| duration_ns(it).ok_or_else(bad)).transpose()?;
        let (attributes, limit) = (self.filters()?, self.limit.unwrap_or(DEFAULT_LIMIT));
        let [service, operation] = [self.service, self.operation].map(|name| name.filter(|name| !name.is_empty()));
        let names = service.iter().chain(&operation).map(Text::len);
        let length: usize = names.chain(attributes.iter().map(String::len)).sum();
        if length == 0 && min_duration_ns.is_none() && !self.baseline {
            return Err(Failure::bad("give a trace_id, or any of attributes, service, operation and min_duration"));
        } else if length > LONGEST_CONDITIONS {
            return Err(Failure::bad(format!("the conditions may have {LONGEST_CONDITIONS} bytes in all")));
        } else if !(1..=MOST_MATCHES).contains(&limit) {
            return Err(Failure::bad(format!("limit must be from 1 to {MOST_MATCHES}")));
        } else if age_ms.is_empty() {
            return Err(Failure::bad("since is after until"));
        }
        let (id, is_baseline) = (rand::random(), self.baseline);
        let (asked_at_ms, vetted) = (Some(now_unix_ns / 1_000_000), Vec::new());
        Ok(PoolSearch {
            id,
            service,
            operation,
            min_duration_ns,
            attributes,
            age_ms,
            limit,
            is_baseline,
            asked_at_ms,
            vetted,
        })
    }
}

/// What all the coordinators have found.
#[derive(Default)]
struct Found {
    matches: Matches,
    roster: BTreeSet<Text>,
    /// As in [`FleetMatches::answered`].
    answered: HashMap<HostId, Option<u64>>,
}

impl Found {
    fn unanswered(&self) -> impl Iterator<Item = &Text> {
        self.roster.iter().filter(|name| !self.answered.contains_key(&HostId::of(name)))
    }
}

impl Api {
    /// `rule` is what the stored traces give as their reason.
    pub(crate) async fn keep(&self, request: Request, rule: &str) -> Result<Value, Failure> {
        let now_unix_us = self.store.now_unix_us();
        let search = request.into_search(now_unix_us.saturating_mul(1000))?;
        let is_filtered = !search.attributes.is_empty() || search.min_duration_ns.is_some();
        let (class, cause) = if search.is_baseline {
            // A comparison must know what its baseline was picked by.
            let [service, operation] = [&search.service, &search.operation]
                .map(|name| backtrail_rules::name(name.as_deref().unwrap_or_default().as_bytes()));
            let rule = Cause::baseline_rule(&[rule, if is_filtered { FILTERED } else { "" }].concat());
            (Class::Slow, Cause { rule, service, operation, ..Cause::default() })
        } else {
            (Class::Manual, Cause { rule: rule.into(), ..Cause::default() })
        };
        let found =
            if search.is_baseline { self.find_healthy(search).await? } else { self.search_pools(search).await? };
        let traces = Vec::from_iter(found.matches.least.iter().map(|it| it.trace));
        let trace_ids = Vec::from_iter(traces.iter().map(ToString::to_string));
        if !traces.is_empty() {
            self.store.keep(Keep { traces, class, cause, sequence: rand::random() }).await?;
        }
        let unfinished = found.roster.iter().filter_map(|host| {
            let age_us = (*found.answered.get(&HostId::of(host))?)?.saturating_mul(1000);
            Some(json!({"host": host, "searched_back_to": time_us(now_unix_us.saturating_sub(age_us))}))
        });
        Ok(json!({
            "trace_ids": trace_ids, "more": found.matches.has_more, "searched_hosts": found.answered.len(),
            "unanswered_hosts": Vec::from_iter(found.unanswered()), "unfinished_hosts": Vec::from_iter(unfinished),
        }))
    }

    /// Takes only candidates whose entry has ended well, and to which no host objects.
    async fn find_healthy(&self, search: PoolSearch) -> Result<Found, Unavailable> {
        let (limit, candidates) = (search.limit, (search.limit * CANDIDATES_PER_PLACE).min(MOST_MATCHES));
        let mut found = self.search_pools(PoolSearch { limit: candidates, ..search }).await?;
        let traces = Vec::from_iter(found.matches.least.iter().map(|it| it.trace));
        if traces.is_empty() {
            return Ok(found);
        }
        let vetted = self.search_pools(PoolSearch::vetting(rand::random(), traces)).await?;
        let words = HashMap::from_iter(vetted.matches.least.iter().map(|it| (it.trace, it.order)));
        found.matches.least.retain(|it| words.get(&it.trace).is_some_and(|&order| order != Match::UNWELL));
        found.matches.merge(Matches::default(), limit);
        found.answered.retain(|host, _| vetted.answered.get(host) == Some(&None));
        Ok(found)
    }

    /// Waits only until every host's answer has come by some coordinator.
    async fn search_pools(&self, search: PoolSearch) -> Result<Found, Unavailable> {
        let (limit, question) = (search.limit, DraftQuestion::Inquiry(Inquiry::Search(search).into()));
        let mut answers = self.store.ask_coordinators(tagged::encode(&question).into(), PATIENCE);
        let mut all = None::<Found>;
        while all.as_ref().is_none_or(|all| all.unanswered().next().is_some())
            && let Some(answer) = answers.next().await
        {
            let Some(answer) = answer.and_then(|bytes| tagged::decode::<FleetMatches>(&bytes).ok()) else { continue };
            let all = all.get_or_insert_default();
            all.matches.merge(answer.matches, limit);
            all.roster.extend(answer.roster);
            all.answered.extend(answer.answered);
        }
        all.ok_or_else(|| Unavailable("no coordinator could ask the hosts: try again".into()))
    }
}

/// The part of Alertmanager's webhook message that matters here.
#[derive(Deserialize)]
struct Notification {
    alerts: Vec<Alert>,
    #[serde(default, rename = "truncatedAlerts")]
    truncated: u64,
}

#[derive(Deserialize)]
struct Alert {
    status: Option<Text>,
    #[serde(default)]
    labels: BTreeMap<Text, Text>,
}

impl Alert {
    fn label(&self, names: &[&str]) -> Option<Text> {
        names.iter().find_map(|&name| self.labels.get(name).filter(|value| !value.is_empty()).cloned())
    }
}

/// Keeps the latest requests of each service that a firing alert names.
pub(crate) async fn alerts(
    api: State<Api>,
    mut params: Params,
    body: Bytes,
) -> Result<(StatusCode, Json<Value>), Failure> {
    let limit = params.number("limit")?;
    params.finish()?;
    let bad = |error| Failure::bad(format!("send Alertmanager's webhook message: {error}"));
    let Notification { alerts, truncated } = blocking(move || serde_json::from_slice(&body)).await.map_err(bad)?;
    let (mut wanted, mut sharing, mut skipped) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for alert in alerts.iter().filter(|alert| alert.status.as_deref() != Some("resolved")) {
        let name = alert.label(&["alertname"]).unwrap_or_default();
        let service = alert.label(&["service", "service_name", "job"]);
        let key = (service, alert.label(&["operation", "span_name"]), alert.label(&["min_duration"]));
        let reason = match &key {
            (Some(service), operation, _)
                if service.len() + operation.as_ref().map_or(0, Text::len) > LONGEST_CONDITIONS =>
            {
                "its labels are too long"
            }
            (None, ..) => "it has none of the labels service, service_name and job",
            (.., Some(duration)) if duration_ns(duration).is_none() => "its label min_duration is no duration",
            _ if wanted.len() == MOST_ALERTS && !wanted.contains_key(&key) => "the message needs too many searches",
            // An alert is listed once for all its instances.
            _ if !sharing.insert((key.clone(), name.clone())) => continue,
            _ if wanted.contains_key(&key) => "another alert's search keeps the same requests",
            _ => {
                wanted.insert(key, name);
                continue;
            }
        };
        skipped.push(json!({"alert": name, "service": key.0, "reason": reason}));
    }
    if truncated > 0 {
        let reason = format!("Alertmanager has left out {truncated} more: raise its max_alerts");
        skipped.push(json!({"alert": "", "service": null, "reason": reason}));
    }
    let api = &api;
    let kept = try_join_all(wanted.into_iter().map(|((service, operation, min_duration), name)| async move {
        let min_duration = min_duration.map(Into::into);
        let request = Request { service: service.clone(), operation, min_duration, limit, ..Request::default() };
        let mut kept = api.keep(request, &format!("alert:{}", backtrail_rules::name(name.as_bytes()))).await?;
        (kept["alert"], kept["service"]) = (json!(name), json!(service));
        Ok::<_, Failure>(kept)
    }));
    Ok((StatusCode::ACCEPTED, Json(json!({"kept": kept.await?, "skipped": skipped}))))
}
