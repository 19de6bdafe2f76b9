//! `backtrail status`: the nodes and the ledger.

use std::io::Write;
use std::time::Duration;

use backtrail_model::Class;
use bytesize::ByteSize;
use serde::Deserialize;
use serde_json::{Value, json};

use super::client::{Client, ClientArgs};
use super::text::{self, JsonEscaper, count, harmless, table};

/// A fleet of thousands gets its totals and this many lines.
const MOST_LINES: usize = 12;

#[derive(clap::Args)]
pub struct Args {
    /// List every host and refusal, and not only the worst
    #[arg(long)]
    all: bool,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Cluster {
    stores: Vec<Store>,
    zones: Vec<Zone>,
    coordinators: Vec<Coordinator>,
    down_coordinators: Vec<Coordinator>,
    missing_replicas: u64,
    leaderless_groups: u64,
    retention_seconds: u64,
}

#[derive(Deserialize)]
struct Zone {
    name: String,
    can_be_lost: bool,
    groups_at_risk: u64,
    groups_stalled: u64,
}

impl Zone {
    /// What its loss would cost.
    fn cost(&self) -> String {
        match (self.groups_at_risk, self.groups_stalled) {
            _ if self.can_be_lost => "yes".into(),
            (0, 0) => "NO: no other zone has a coordinator".into(),
            (0, groups) => format!("NO: {} would stop storing", count(groups, "group")),
            (groups, _) => format!("NO: {} could lose traces", count(groups, "group")),
        }
    }
}

#[derive(Deserialize)]
struct Coordinator {
    name: String,
    #[serde(default)]
    weight: u8,
}

#[derive(Deserialize)]
struct Store {
    name: Option<String>,
    address: String,
    zone: Option<String>,
    up: bool,
    standing: String,
    replicas: u32,
    leads: u32,
    waiting: u32,
    disk_used_bytes: Option<u64>,
    disk_capacity_bytes: Option<u64>,
    /// The lowest class that its disk has room for.
    admits: Option<String>,
    /// The subjects on which the other nodes outvote it.
    #[serde(default)]
    disagrees: Vec<String>,
    clock_offset_ms: Option<i64>,
    retention_seconds: Option<u64>,
}

impl Store {
    /// A line for each subject on which the node is outvoted.
    fn warnings(&self, cluster: &Cluster) -> String {
        let seconds = |seconds: u64| humantime::format_duration(Duration::from_secs(seconds));
        let offset_ms = self.clock_offset_ms.unwrap_or_default();
        let warning = |subject: &String| {
            let problem = if subject == "clock" {
                let way = if offset_ms > 0 { "ahead of" } else { "behind" };
                format!("a clock {} {way} the others'", seconds((offset_ms.unsigned_abs() + 500) / 1000))
            } else {
                let own = seconds(self.retention_seconds.unwrap_or_default());
                format!("--retention {own}, and the cluster uses {}", seconds(cluster.retention_seconds))
            };
            format!("WARNING: {} has {problem}\n", harmless(self.name.as_ref().unwrap_or(&self.address)))
        };
        self.disagrees.iter().map(warning).collect()
    }

    fn state(&self) -> &'static str {
        match self.admits.as_deref() {
            _ if self.standing.eq_ignore_ascii_case("leaving") => {
                if self.replicas == 0 {
                    "removed"
                } else {
                    "leaving"
                }
            }
            _ if !self.up => "DOWN",
            _ if self.waiting > 0 => "catching up",
            Some("slow") => "up",
            Some("error") => "refusing slow traces",
            _ => "FULL",
        }
    }
}

#[derive(Deserialize)]
struct Host {
    name: String,
    state: String,
    services: Vec<String>,
    history_ms: u64,
    evicting: bool,
    pins: u64,
    dropped_records: u64,
}

#[derive(Deserialize)]
struct Refusal {
    class: String,
    reason: String,
    host: Option<String>,
    count: u64,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.client)?;
    let read = |path| client.read::<Value>(path, &[]);
    let (cluster, fleet, ledger, certificates, uncounted) = tokio::join!(
        read("cluster"),
        read("fleet"),
        read("ledger"),
        read("certificates"),
        super::uncounted::read(&client)
    );
    let (cluster, mut out) = (cluster?, std::io::stdout());
    if args.client.json {
        let (fleet, ledger) = (fleet?, ledger?);
        let all = json!({"cluster": cluster, "hosts": fleet["hosts"], "roster_confirmed": fleet["roster_confirmed"], "ledger": ledger,
                         "certificates": certificates?["certificates"], "uncounted": uncounted});
        return Ok(out.write_all(&JsonEscaper::default().pass(format!("{all}\n").as_bytes()))?);
    }
    // The nodes come first, since they explain why the rest may be unavailable.
    writeln!(out, "{}", nodes(&Cluster::deserialize(&cluster)?))?;
    let most = if args.all { usize::MAX } else { MOST_LINES };
    let fleet = fleet?;
    write!(out, "{}", super::versions::show(&cluster, &fleet, most))?;
    write!(out, "{}", super::certificates::warnings(&certificates?, &cluster, &fleet, most)?)?;
    writeln!(out, "{}", hosts(Vec::deserialize(&fleet["hosts"])?, most))?;
    write!(out, "{}", super::uncounted::show(&uncounted, most))?;
    write!(out, "{}", super::rules::status(&client, most).await?)?;
    if fleet["roster_confirmed"] == false {
        writeln!(out, "{}\n", super::inventory::UNCONFIRMED)?;
    }
    write!(out, "{}", triggers(&ledger?, most)?)?;
    Ok(write!(out, "{}", super::thresholds::news(&client, most).await?)?)
}

fn nodes(cluster: &Cluster) -> String {
    if cluster.stores.is_empty() {
        return "This store node is in no cluster yet. For a new one, run `backtrail stores bootstrap`.\n".into();
    }
    let store = |store: &Store| {
        let disk = store.disk_used_bytes.zip(store.disk_capacity_bytes);
        [
            store.name.clone().unwrap_or_default(),
            store.address.clone(),
            store.state().into(),
            store.replicas.to_string(),
            store.leads.to_string(),
            disk.map(|(used, capacity)| format!("{} of {}", ByteSize(used), ByteSize(capacity))).unwrap_or_default(),
        ]
    };
    let mut lines = table(["STORE", "ADDRESS", "STATE", "REPLICAS", "LEADS", "DISK"], cluster.stores.iter().map(store));
    if cluster.missing_replicas + cluster.leaderless_groups > 0 {
        let (replicas, groups) =
            (count(cluster.missing_replicas, "replica"), count(cluster.leaderless_groups, "group"));
        lines += &format!("WARNING: {replicas} missing, {groups} unable to store\n");
    }
    lines.extend(cluster.stores.iter().map(|store| store.warnings(cluster)));
    lines += &zones(cluster);
    let weighed =
        |coordinator: &Coordinator| format!("{} (weight {})", harmless(&coordinator.name), coordinator.weight);
    let coordinators: Vec<_> = cluster.coordinators.iter().map(weighed).collect();
    let names = if coordinators.is_empty() { "NONE, so nothing is collected".into() } else { coordinators.join(", ") };
    let down = cluster.down_coordinators.iter().map(|coordinator| format!("; {} is DOWN", harmless(&coordinator.name)));
    format!("{lines}\nCoordinators: {names}{}\n", down.collect::<String>())
}

fn zones(cluster: &Cluster) -> String {
    if cluster.zones.is_empty() {
        return String::new();
    }
    let stores = |zone: Option<&String>| {
        let stores = cluster.stores.iter().filter(|store| store.zone.as_ref() == zone);
        stores.map(|store| store.name.as_deref().unwrap_or(&store.address)).collect::<Vec<_>>().join(", ")
    };
    let row = |zone: &Zone| [zone.name.clone(), stores(Some(&zone.name)), zone.cost()];
    let mut lines = format!("\n{}", table(["ZONE", "STORES", "CAN BE LOST"], cluster.zones.iter().map(row)));
    if !stores(None).is_empty() {
        lines += &format!("WARNING: no --zone is set on {}\n", harmless(&stores(None)));
    }
    lines
}

fn hosts(mut hosts: Vec<Host>, most: usize) -> String {
    hosts.retain(|host| host.state != "departed");
    let silent = hosts.iter().filter(|host| host.state == "silent").count();
    let history = |host: &Host| if host.evicting { host.history_ms } else { u64::MAX };
    hosts.sort_by_key(|host| (host.state != "silent", host.dropped_records == 0, history(host), host.name.len()));
    let row = |host: &Host| {
        let history =
            text::duration(host.history_ms.saturating_mul(1_000_000)) + if host.evicting { "" } else { " and filling" };
        let (pins, dropped) = (host.pins.to_string(), host.dropped_records.to_string());
        [host.name.clone(), host.state.clone(), history, pins, dropped, host.services.join(", ")]
    };
    let lines = table(["HOST", "STATE", "HISTORY", "PINS", "DROPPED", "SERVICES"], hosts.iter().take(most).map(row));
    format!("{}, {silent} silent\n{lines}{}", count(hosts.len() as u64, "host"), left_out(hosts.len(), most))
}

#[derive(Deserialize)]
struct Unknown {
    host: String,
    stretches: Vec<Stretch>,
}

#[derive(Deserialize)]
struct Stretch {
    from: Option<String>,
    to: String,
}

fn triggers(ledger: &Value, most: usize) -> anyhow::Result<String> {
    let row = |class: &Class| {
        let figure = |outcome: &str| ledger[class.name()][outcome].to_string();
        let [fired, merged, stored, refused, pending] = ["fired", "merged", "stored", "refused", "pending"].map(figure);
        let dismissed = ledger[class.name()]["dismissed"].as_u64().unwrap_or(0).to_string();
        [class.name().into(), fired, merged, stored, refused, pending, dismissed]
    };
    let mut lines = table(
        ["TRIGGERS", "FIRED", "MERGED", "STORED", "REFUSED", "PENDING", "DISMISSED"],
        Class::ALL.iter().rev().map(row),
    );
    let mut refusals = Vec::<Refusal>::deserialize(&ledger["refusals"])?;
    refusals.sort_by_key(|refusal| std::cmp::Reverse(refusal.count));
    if !refusals.is_empty() {
        let row = |refusal: &Refusal| {
            let unnamed = if refusal.reason == "lost" { "not known" } else { "hosts that left" };
            let host = refusal.host.clone().unwrap_or(unnamed.into());
            [refusal.count.to_string(), refusal.class.clone(), refusal.reason.clone(), host]
        };
        let refused = table(["REFUSED", "CLASS", "REASON", "HOST"], refusals.iter().take(most).map(row));
        lines += &format!("\n{refused}{}", left_out(refusals.len(), most));
    }
    let unknown = Vec::<Unknown>::deserialize(&ledger["unknown"])?;
    let mut stretches: Vec<_> = unknown.iter().flat_map(|one| one.stretches.iter().map(|it| (&one.host, it))).collect();
    stretches.sort_by_key(|(_, stretch)| std::cmp::Reverse(&stretch.to));
    if !stretches.is_empty() {
        let row = |&(host, stretch): &(&String, &Stretch)| {
            [host.clone(), stretch.from.as_deref().map_or("its start".into(), text::time), text::time(&stretch.to)]
        };
        let listed = table(["UNKNOWN", "FROM", "TO"], stretches.iter().take(most).map(row));
        lines += &format!("\n{listed}{}", left_out(stretches.len(), most));
        lines +=
            "These hosts died between reports. A trigger from those times is counted only if it stored its trace.\n";
    }
    Ok(lines)
}

pub(super) fn left_out(total: usize, most: usize) -> String {
    if total > most { format!("and {} more: --all lists them\n", total - most) } else { String::new() }
}

#[test]
fn a_coordinator_that_stopped_calling_is_named() {
    let store = json!({"address": "a", "up": true, "standing": "", "replicas": 1, "leads": 1, "waiting": 0});
    let cluster = json!({"stores": [store], "coordinators": [{"name": "c0", "weight": 35}], "down_coordinators": [{"name": "c1"}]});
    assert!(nodes(&Cluster::deserialize(&cluster).unwrap()).ends_with("Coordinators: c0 (weight 35); c1 is DOWN\n"));
}

#[test]
fn each_zone_says_what_its_loss_would_cost() {
    let store = |address: &str, zone: Option<&str>| json!({"address": address, "zone": zone, "up": true, "standing": "", "replicas": 1, "leads": 1, "waiting": 0});
    let zone = |name: &str, can_be_lost: bool, at_risk: u64, stalled: u64| json!({"name": name, "can_be_lost": can_be_lost, "groups_at_risk": at_risk, "groups_stalled": stalled});
    let cluster = json!({
        "stores": [store("s0", Some("a")), store("s1", Some("a")), store("s2", None)],
        "zones": [zone("a", false, 1, 2), zone("b", false, 0, 2), zone("c", false, 0, 0), zone("d", true, 0, 0)],
    });
    let shown = zones(&Cluster::deserialize(&cluster).unwrap());
    let lines: Vec<_> =
        shown.lines().skip(2).map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect();
    let expected = [
        "a s0, s1 NO: 1 group could lose traces",
        "b NO: 2 groups would stop storing",
        "c NO: no other zone has a coordinator",
        "d yes",
        "WARNING: no --zone is set on s2",
    ];
    assert_eq!(lines, expected);
}

#[test]
fn lost_traces_are_not_put_on_hosts_that_left() {
    let shown = ["overload", "lost"].map(|reason| {
        let refusal = json!({"class": "error", "reason": reason, "host": null, "count": 1});
        triggers(&json!({"refusals": [refusal], "unknown": []}), 1).unwrap()
    });
    assert_eq!(shown.map(|lines| lines.contains("hosts that left")), [true, false]);
}
