//! The rules that every host adds to its own, and the hosts that differ.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use backtrail_model::Text;
use backtrail_model::fleet_rules::{HeldRules, RulesChange};
use backtrail_model::version::Version;
use backtrail_node::blocking;
use backtrail_rules::Rules;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::Failure;
use crate::fleet::state;
use crate::json::time_us;
use crate::{Api, Declaration, Fleet, FleetHost};

/// Every coordinator sends the text to every host.
const LONGEST_TEXT: usize = 64 << 10;
const KEPT_SINCE: Version = Version(12);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    text: Text,
    #[serde(default)]
    confirm: bool,
    #[serde(default)]
    dry_run: bool,
}

/// The hosts that have an agent.
fn members(fleet: &Fleet) -> impl Iterator<Item = &FleetHost> {
    fleet.hosts.iter().filter(|host| state(host) != "departed" && !host.entry.is_declared)
}

fn hosts_where(fleet: &Fleet, is_wanted: impl Fn(Option<HeldRules>) -> bool) -> BTreeSet<&Text> {
    members(fleet).filter(|host| is_wanted(host.status.rules)).map(|host| &host.entry.info.name).collect()
}

/// These have rules that the store has lost, as in a restore.
fn ahead(fleet: &Fleet) -> BTreeSet<&Text> {
    hosts_where(fleet, |held| held.is_some_and(|held| held.fleet_serial > fleet.rules.serial))
}

fn unmatched(rules: &Rules, fleet: &Fleet) -> Vec<String> {
    let services = BTreeSet::from_iter(members(fleet).flat_map(|host| &host.entry.info.services).map(Text::as_str));
    rules.unmatched(&Vec::from_iter(services))
}

fn show(fleet: &Fleet) -> Value {
    let (serial, mut by_own) = (fleet.rules.serial, BTreeMap::<_, BTreeSet<_>>::new());
    for host in members(fleet) {
        host.status
            .rules
            .into_iter()
            .for_each(|held| _ = by_own.entry(held.own).or_default().insert(&host.entry.info.name));
    }
    let mut own_files = Vec::from_iter(by_own);
    own_files.sort_by_key(|(_, hosts)| std::cmp::Reverse(hosts.len()));
    let own_file =
        |(hash, hosts): (Option<u64>, _)| json!({"hash": hash.map(|it| format!("{it:016x}")), "hosts": hosts});
    json!({
        "text": (serial > 0).then_some(&fleet.rules.text),
        "set_at": (serial > 0).then(|| time_us(serial.saturating_mul(1000))),
        "unmatched": Rules::parse_fleets(&fleet.rules.text).map(|rules| unmatched(&rules, fleet)).unwrap_or_default(),
        "hosts": members(fleet).count(),
        "behind": hosts_where(fleet, |held| held.map_or(0, |held| held.fleet_serial) < serial),
        "ahead": ahead(fleet),
        "silent": BTreeSet::from_iter(members(fleet).filter(|it| state(it) == "silent").map(|it| &it.entry.info.name)),
        "own_files": Value::from_iter(own_files.into_iter().map(own_file)),
        "own_file_rejected": hosts_where(fleet, |held| held.is_some_and(|held| held.is_own_rejected)),
    })
}

pub(crate) async fn get(api: State<Api>) -> Result<Json<Value>, Failure> {
    let fleet = api.store.fleet().await?;
    Ok(Json(blocking(move || show(&fleet)).await))
}

/// What hosts may no longer hide once they have these rules.
fn revealed(rules: &Rules, fleet: &Fleet) -> Vec<String> {
    let mut revealed = match Rules::parse_fleets(&fleet.rules.text) {
        Ok(former) => rules.reveals(&former),
        Err(_) if fleet.rules.serial == 0 => Vec::new(),
        Err(_) => vec!["whatever the present rules hide, which this node cannot read".into()],
    };
    revealed.extend((!ahead(fleet).is_empty()).then(|| "whatever the rules hide that the store has lost".into()));
    revealed
}

fn conflict(error: String) -> (StatusCode, Json<Value>) {
    (StatusCode::CONFLICT, Json(json!({"error": error})))
}

/// The body is read as JSON whatever its content type.
pub(crate) async fn put(api: State<Api>, body: bytes::Bytes) -> Result<(StatusCode, Json<Value>), Failure> {
    let Request { text, confirm, dry_run } =
        serde_json::from_slice(&body).map_err(|error| Failure::bad(format!("send {{\"text\": \"…\"}}: {error}")))?;
    if text.len() > LONGEST_TEXT {
        return Err(Failure::bad(format!("the fleet's rules may have {LONGEST_TEXT} bytes")));
    }
    let rules = Rules::parse_fleets(&text).map_err(|error| Failure::bad(error.to_string()))?;
    let fleet = api.store.fleet().await?;
    let replaces = fleet.rules.serial;
    let (unmatched, revealed) = blocking(move || (unmatched(&rules, &fleet), revealed(&rules, &fleet))).await;
    if dry_run {
        return Ok((StatusCode::OK, Json(json!({"unmatched": unmatched, "reveals": revealed}))));
    }
    if Version::deserialize(&api.store.cluster().await["cluster_version"]).is_ok_and(|version| version < KEPT_SINCE) {
        return Ok(conflict(format!(
            "the fleet's rules need cluster version {KEPT_SINCE}: upgrade every node, and run `backtrail stores raise-version`"
        )));
    }
    if !confirm && !revealed.is_empty() {
        return Ok(conflict(format!(
            "these rules no longer hide {}. If that is right, send them again with \"confirm\": true (--confirm)",
            revealed.join(", ")
        )));
    }
    // The line for the request has only the start of its body.
    tracing::info!(target: "backtrail::audit", replaces, ?revealed, ?text, "setting the fleet's rules");
    api.store.declare(Declaration::Rules(RulesChange { replaces, text: text.clone() })).await?;
    let fleet = api.store.fleet().await?;
    if fleet.rules.text != text {
        return Ok(conflict("someone else has just set the rules: read theirs, and try again".into()));
    }
    Ok((StatusCode::OK, Json(blocking(move || show(&fleet)).await)))
}
