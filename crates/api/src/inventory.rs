//! An operator's word on which hosts exist.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use backtrail_model::{RosterEntry, Text};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::error::Failure;
use crate::fleet::state;
use crate::{Api, Fleet, FleetHost};

const MOST_HOSTS: usize = 100_000;
const LONGEST_NAME: usize = 255;
/// An inventory may drop this many hosts unconfirmed, or a tenth of a larger fleet, but never over half of it.
const FEW_HOSTS: usize = 2;

/// The fleet's log holds each variant by its place in this list, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Declaration {
    /// The fleet's state has gone back in time, so the roster may lack hosts. Every trace gets a gap for them.
    RosterInDoubt,
    /// The roster lacks no host.
    RosterConfirmed,
    /// Exactly these hosts exist. That confirms the roster too.
    Inventory(BTreeSet<Text>),
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Rules(backtrail_model::fleet_rules::RulesChange),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    hosts: BTreeSet<Text>,
    #[serde(default)]
    confirm: bool,
}

impl Request {
    fn parse(body: &[u8]) -> Result<Self, Failure> {
        let request: Self = serde_json::from_slice(body)
            .map_err(|error| Failure::bad(format!("send {{\"hosts\": [\"…\"]}}: {error}")))?;
        // A kernel's host name need not be one that `--name` takes, but no name has a space or an invisible letter.
        let is_shown = |letter: char| letter.is_alphanumeric() || letter.is_ascii_graphic() && letter != '#';
        let is_bad = |name: &&Text| {
            !(1..=LONGEST_NAME).contains(&name.len())
                || !name.chars().all(is_shown)
                || RosterEntry::stands_for_many(name)
        };
        match request.hosts.iter().find(is_bad) {
            Some(name) => Err(Failure::bad(format!("no host can have the name {name:.300?}"))),
            None if request.hosts.len() > MOST_HOSTS => Err(Failure::bad(format!("name at most {MOST_HOSTS} hosts"))),
            None => Ok(request),
        }
    }
}

fn members(fleet: &Fleet) -> impl Iterator<Item = &FleetHost> {
    fleet.hosts.iter().filter(|host| state(host) != "departed")
}

fn names<'a>(hosts: impl Iterator<Item = &'a FleetHost>) -> BTreeSet<&'a Text> {
    hosts.map(|host| &host.entry.info.name).collect()
}

/// The members that `hosts` leaves out. One that is up, and that the last inventory left out too, is nothing new.
fn dropped<'a>(fleet: &'a Fleet, hosts: &BTreeSet<Text>) -> BTreeSet<&'a Text> {
    let was_named = |host: &FleetHost| fleet.inventory.as_ref().is_none_or(|last| last.contains(&host.entry.info.name));
    let left_out = members(fleet).filter(|host| !hosts.contains(&host.entry.info.name));
    names(left_out.filter(|host| was_named(host) || state(host) != "up"))
}

fn show(fleet: &Fleet) -> Value {
    let is_named = |host: &&FleetHost| fleet.inventory.as_ref().is_none_or(|it| it.contains(&host.entry.info.name));
    json!({
        "hosts": fleet.inventory,
        "expected": names(members(fleet).filter(|host| host.entry.is_declared)),
        "unlisted": names(members(fleet).filter(|host| !is_named(host))),
        "roster_confirmed": !fleet.is_unconfirmed,
    })
}

pub(crate) async fn get(api: State<Api>) -> Result<Json<Value>, Failure> {
    Ok(Json(show(&api.store.fleet().await?)))
}

/// The body is read as JSON whatever its content type.
pub(crate) async fn put(api: State<Api>, body: bytes::Bytes) -> Result<(StatusCode, Json<Value>), Failure> {
    let Request { hosts, confirm } = Request::parse(&body)?;
    let fleet = api.store.fleet().await?;
    let (dropped, size) = (dropped(&fleet, &hosts), members(&fleet).count());
    if !confirm && (hosts.is_empty() || dropped.len() > FEW_HOSTS.max(size / 10).min(size / 2)) {
        let error = format!(
            "this inventory drops {} of {size} hosts, so it may be stale or empty. If it is right, send it again with \
             \"confirm\": true (--confirm)",
            dropped.len()
        );
        return Ok((StatusCode::CONFLICT, Json(json!({"error": error, "dropped": dropped}))));
    }
    api.store.declare(Declaration::Inventory(hosts)).await?;
    Ok((StatusCode::OK, get(api).await?))
}

pub(crate) async fn confirm_roster(api: State<Api>) -> Result<Json<Value>, Failure> {
    api.store.declare(Declaration::RosterConfirmed).await?;
    get(api).await
}
