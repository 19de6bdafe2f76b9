//! The ledger and the hosts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use backtrail_model::{Class, Counts, Ledger, RefusalReason};
use backtrail_node::Metrics;
use serde_json::{Value, json};

use crate::error::Failure;
use crate::json::time_ns;
use crate::{Api, Fleet, FleetHost, Stretch};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const SAMPLES: usize = 720;
const STATES: [&str; 4] = ["up", "unknown", "silent", "departed"];
/// An idle agent reports every 10 s, and its report takes a while to be committed.
pub const SILENT_AFTER_MS: u64 = 15_000;

/// The reason that is shown for [`Fleet::lost_traces`].
const LOST: &str = "lost";

/// The whole fleet's counts. The ledger's `stored` includes the lost traces.
#[derive(Clone, Copy)]
struct Totals {
    ledger: Ledger,
    lost_traces: [u64; Class::ALL.len()],
}

impl Totals {
    fn by_class(&self) -> Value {
        let show = |class: Class| {
            let counts = &self.ledger[class as usize];
            let lost = self.lost_traces[class as usize].min(counts.stored);
            json!({"fired": counts.fired, "merged": counts.merged, "stored": counts.stored - lost,
                   "refused": counts.refused_total() + lost, "pending": counts.pending(), "dismissed": counts.dismissed})
        };
        Class::ALL.into_iter().map(|class| (class.name(), show(class))).collect()
    }

    fn refusals(self) -> impl Iterator<Item = (Class, &'static str, u64)> {
        refusals(self.ledger).chain(self.losses())
    }

    fn losses(self) -> impl Iterator<Item = (Class, &'static str, u64)> {
        Class::ALL.into_iter().zip(self.lost_traces).map(|(class, count)| (class, LOST, count))
    }
}

/// What this node has seen of the fleet's ledger.
#[derive(Default)]
pub(crate) struct History {
    /// With their times, oldest first.
    samples: Mutex<VecDeque<(u64, Totals)>>,
    /// From a sample or from a request, so that the metrics are never behind what the node has answered.
    latest: Mutex<Option<Figures>>,
}

#[derive(Clone, Copy)]
struct Figures {
    totals: Totals,
    /// For each of [`STATES`].
    hosts: [usize; STATES.len()],
    is_unconfirmed: bool,
}

impl History {
    fn note(&self, fleet: &Fleet) -> Totals {
        let hosts = STATES.map(|wanted| fleet.hosts.iter().filter(|host| state(host) == wanted).count());
        let totals = Totals { ledger: total(fleet), lost_traces: fleet.lost_traces };
        let figures = Figures { totals, hosts, is_unconfirmed: fleet.is_unconfirmed };
        self.latest.lock().expect("no holder panics").insert(figures).totals
    }

    /// No agent counts a refusal of the API's triggers, or of those that a lost pool had pending.
    pub(crate) fn export(self: Arc<Self>, metrics: &Metrics) {
        let help = "The whole fleet's refused triggers. It falls when a refused trace is stored after all.";
        let refused = metrics.gauge_vec("ledger_refused_triggers", help, &["class", "reason"]);
        let hosts =
            metrics.gauge_vec("fleet_hosts", "The fleet's hosts. Every trace lists each silent one.", &["state"]);
        let unconfirmed = metrics.gauge("roster_unconfirmed", "1 after a restore, until the roster is confirmed.");
        metrics.on_scrape(move || {
            let Some(latest) = *self.latest.lock().expect("no holder panics") else { return };
            for (state, count) in STATES.into_iter().zip(latest.hosts) {
                hosts.with_label_values(&[state]).set(count as i64);
            }
            unconfirmed.set(latest.is_unconfirmed.into());
            for (class, reason, count) in latest.totals.refusals() {
                refused.with_label_values(&[class.name(), reason]).set(count as i64);
            }
        });
    }
}

fn sum(ledgers: impl IntoIterator<Item = Ledger>) -> Ledger {
    let mut total = Ledger::default();
    for ledger in ledgers {
        for (total, counts) in total.iter_mut().zip(ledger) {
            total.fired += counts.fired;
            total.merged += counts.merged;
            total.stored += counts.stored;
            total.dismissed += counts.dismissed;
            total.refused.iter_mut().zip(counts.refused).for_each(|(total, count)| *total += count);
        }
    }
    total
}

fn host_ledger(host: &FleetHost) -> Ledger {
    sum([host.status.ledger, host.lost])
}

/// Each origin of triggers with its counts.
fn origins(fleet: &Fleet) -> impl Iterator<Item = (Option<&str>, Ledger)> {
    let hosts = fleet.hosts.iter().map(|host| (Some(host.entry.info.name.as_str()), host_ledger(host)));
    hosts.chain([(Some("api"), fleet.api), (None, fleet.forgotten)])
}

fn total(fleet: &Fleet) -> Ledger {
    sum(origins(fleet).map(|(_, ledger)| ledger))
}

fn refusals(ledger: Ledger) -> impl Iterator<Item = (Class, &'static str, u64)> {
    let of_class = |(class, counts): (Class, Counts)| {
        RefusalReason::ALL.into_iter().zip(counts.refused).map(move |(reason, count)| (class, reason.name(), count))
    };
    Class::ALL.into_iter().zip(ledger).flat_map(of_class)
}

async fn sorted_fleet(api: &Api) -> Result<Fleet, Failure> {
    let mut fleet = api.store.fleet().await?;
    fleet.hosts.sort_by(|a, b| a.entry.info.name.cmp(&b.entry.info.name));
    Ok(fleet)
}

pub(crate) async fn ledger(api: State<Api>) -> Result<Json<Value>, Failure> {
    let fleet = sorted_fleet(&api).await?;
    let totals = api.history.note(&fleet);
    let mut answer = totals.by_class();
    let of_origins = origins(&fleet).flat_map(|(host, ledger)| refusals(ledger).map(move |refusal| (host, refusal)));
    let show = |(host, (class, reason, count))| {
        (count > 0).then(|| json!({"class": class, "reason": reason, "host": host, "count": count}))
    };
    answer["refusals"] = of_origins.chain(totals.losses().map(|loss| (None, loss))).filter_map(show).collect();
    (answer["unknown"], answer["maybe_lost_shards"]) = (unknown(&fleet), json!(fleet.maybe_lost_shards));
    Ok(Json(answer))
}

fn unknown(fleet: &Fleet) -> Value {
    let losers = fleet.hosts.iter().filter(|host| host.abrupt_losses > 0 || !host.unknown.is_empty());
    let mut by_host =
        BTreeMap::from_iter(losers.map(|it| (&it.entry.info.name, (it.abrupt_losses, it.unknown.clone()))));
    for (host, stretch) in &fleet.unregistered_pools {
        let (lost_pools, stretches) = by_host.entry(host).or_default();
        *lost_pools += 1;
        stretches.insert(stretches.partition_point(|other| other.to_unix_ms < stretch.to_unix_ms), *stretch);
    }
    let time = |unix_ms: u64| json!(time_ns(unix_ms.saturating_mul(1_000_000)));
    let show = |stretch: &Stretch| json!({"from": stretch.from_unix_ms.map(time), "to": time(stretch.to_unix_ms)});
    let of_host = |(host, (lost_pools, stretches)): (_, (u32, Vec<Stretch>))| {
        let stretches: Value = stretches.iter().map(show).collect();
        json!({"host": host, "lost_pools": lost_pools, "stretches": stretches})
    };
    by_host.into_iter().map(of_host).collect()
}

pub(crate) async fn sample_ledger(api: &Api) {
    loop {
        if let Ok(fleet) = api.store.fleet().await {
            let mut history = api.history.samples.lock().expect("no holder panics");
            if history.len() == SAMPLES {
                history.pop_front();
            }
            history.push_back((api.now_unix_ns(), api.history.note(&fleet)));
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

pub(crate) async fn history(api: State<Api>) -> Json<Value> {
    let show = |&(unix_ns, totals): &(u64, Totals)| {
        let mut by_reason = BTreeMap::<&str, u64>::new();
        let refusals = totals.refusals().filter(|&(.., count)| count > 0);
        refusals.for_each(|(_, reason, count)| *by_reason.entry(reason).or_default() += count);
        let mut sample = totals.by_class();
        sample["time"] = json!(time_ns(unix_ns));
        sample["refusals"] = json!(by_reason);
        sample
    };
    let samples: Value = api.history.samples.lock().expect("no holder panics").iter().map(show).collect();
    Json(json!({"samples": samples}))
}

pub(crate) fn state(host: &FleetHost) -> &'static str {
    match host.report_age_ms {
        _ if host.entry.departed && !host.entry.may_be_serving => "departed",
        Some(..=SILENT_AFTER_MS) => "up",
        Some(age_ms) if age_ms.saturating_sub(host.deaf_ms) <= SILENT_AFTER_MS => "unknown",
        _ => "silent",
    }
}

#[derive(serde::Deserialize)]
struct Removal {
    host: String,
}

/// Takes the operator's word that a silent host is gone. The body is read as JSON whatever its content type.
pub(crate) async fn remove(api: State<Api>, body: bytes::Bytes) -> Result<Json<Value>, Failure> {
    let Removal { host: name } =
        serde_json::from_slice(&body).map_err(|error| Failure::bad(format!("send {{\"host\": \"…\"}}: {error}")))?;
    match api.store.fleet().await?.hosts.iter().find(|host| host.entry.info.name == name).map(state) {
        None => return Err(Failure::bad(format!("the fleet has no host named {name}"))),
        Some("up") => return Err(Failure::bad(format!("{name} is up: shut it down, or ask its agent to leave"))),
        Some(_) => api.store.remove_host(backtrail_model::HostId::of(&name)).await?,
    }
    Ok(Json(json!({"host": name, "state": "departed"})))
}

pub(crate) async fn hosts(api: State<Api>) -> Result<Json<Value>, Failure> {
    let show = |host: &FleetHost| {
        let (info, status, ledger) = (&host.entry.info, &host.status, host_ledger(host));
        let count = |of: fn(&Counts) -> u64| ledger.iter().map(of).sum::<u64>();
        json!({
            "name": info.name, "state": state(host), "report_age_ms": host.report_age_ms,
            "epoch": format!("{:016x}", info.epoch.0), "lost_pools": host.abrupt_losses,
            "addresses": info.addresses, "services": info.services,
            "history_ms": status.history_ms, "evicting": status.evicting,
            "pins": status.pins, "pinned_bytes": status.pinned_bytes, "dropped_records": status.dropped_records,
            "fired": count(|counts| counts.fired), "refused": count(Counts::refused_total),
            "pending": count(Counts::pending), "build": status.build,
        })
    };
    let fleet = sorted_fleet(&api).await?;
    api.history.note(&fleet);
    let hosts: Value = fleet.hosts.iter().map(show).collect();
    Ok(Json(json!({"hosts": hosts, "roster_confirmed": !fleet.is_unconfirmed})))
}

pub(crate) async fn cluster(api: State<Api>) -> Json<Value> {
    let mut cluster = api.store.cluster().await;
    cluster["now"] = json!(time_ns(api.now_unix_ns()));
    Json(cluster)
}
