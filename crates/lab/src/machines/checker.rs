//! The machine that founds the store, gathers every other machine's records, and writes the report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use backtrail_node::Role;
use futures::future::join_all;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::Machine;
use super::presence::Presence;
use crate::check::Circumstances;
use crate::cluster::{Node, eventually, product};
use crate::link::{self, Bulletin, Packet};
use crate::report::Setting;
use crate::run::series;
use crate::scenario::{Act, Step, WARM_UP_S, Who};
use crate::truth::{Facts, NEVER};
use crate::usage::Usage;
use crate::usage::machine::MachineTime;
use crate::verdict::Trial;
use crate::watch::{Stores, Subject, Watcher};

const SKEW_MS: u32 = 100;
/// After the load, how long a silent machine is waited for. TCP can take this long to notice a healed partition.
const LAST_WORD_MS: u32 = 30_000;
/// So long after its step, a killed store node no longer answers for its old disk.
const RESTART_S: f64 = 2.0;
const UNTIMED_REBUILD: Duration = Duration::from_secs(90);

pub async fn run(machine: &Machine, listener: TcpListener) -> Result<bool> {
    let Machine { args, programme, layout, credentials, clock, part } = machine;
    let (sender, bulletins) = unbounded_channel();
    let heard_at = *clock;
    link::listen(listener, part.script.digest(*clock), move |packet| {
        if let Packet::Bulletin(bulletin) = packet {
            sender.send((bulletin, heard_at.ms())).ok();
        }
    });
    let subject = Arc::new(Subject {
        schedule: part.script.schedule(),
        clock: *clock,
        takes_drafts: programme.scenario.takes_drafts(),
        store_api: credentials.api(Role::Store)?,
        stores: Stores::new(layout.nodes(Role::Store).map(|node| node.url())),
        agent_api: credentials.api(Role::Agent)?,
        agents: (0..args.hosts).map(|host| layout.agent(host)).map(|(address, port)| address.url(port)).collect(),
        coordinator_api: credentials.api(Role::Coordinator)?,
        coordinators: layout.nodes(Role::Coordinator).map(|node| node.url()).collect(),
        coordinator_addresses: layout.peers(Role::Coordinator).split(',').map(String::from).collect(),
    });
    for stream in part.script.streams.iter().filter(|stream| stream.flagged) {
        println!("From {} s to {} s: {}, {:.0} flagged/s.", stream.from_s, stream.until_s, stream.name, stream.per_s);
    }
    found_store(machine, &subject).await?;

    let (facts, received) = unbounded_channel();
    let watcher = Watcher::start(subject.clone(), received);
    let followed = layout.nodes(Role::Coordinator).filter(|_| args.metrics.is_some());
    let followed = Vec::from_iter(followed.map(|it| Node { http: it.url(), name: it.name, ..Node::default() }));
    let recorded = series::record(&subject, &followed, |_| 0.0, programme.stop_s as u32, args.metrics.as_deref());
    let ((presences, usage), rebuild, recorded) =
        tokio::join!(gather(machine, bulletins, facts), await_rebuild(machine, &subject), recorded);
    recorded?;
    let watched = watcher.finish(!args.checking.untimed).await?;

    for store in layout.nodes(Role::Store) {
        let presence = &presences[store.machine as usize];
        let deaths = presence.deaths.iter().filter(|(_, death)| death.name == store.name).count();
        if !presence.is_done() || deaths > programme.count(Act::Start, &store.name) {
            subject.stores.set_member(&store.url(), false);
        }
    }
    let (circumstances, mut faults) = circumstances(machine, &presences);
    faults.extend(rebuild.flatten().map(|ms| format!("{ms} ms: every replica had been rebuilt")));
    let time =
        |(index, presence): (u32, &Presence)| Some(MachineTime::of(index, layout.role(index)?.name(), &presence.ticks));
    let setting = Setting {
        by_machine: (0..).zip(&presences).filter_map(time).collect(),
        scenario: programme.scenario.name.into(),
        seed: part.script.seed,
        seconds: programme.size.seconds,
        hosts: args.hosts,
        coordinators: args.coordinators as usize,
        stores: layout.nodes(Role::Store).count(),
        machines: layout.addresses.len(),
        cores_of_checker: crate::cores(),
        cores_set_apart: [None; 2],
        pool_size: programme.pool_size,
        store_medium: format!("{} of each store machine", args.dir.display()),
        tls: true,
        timed: !args.checking.untimed,
        gate: programme.scenario.gate,
        export_wait_ms: programme.scenario.export_wait_ms(),
        faults,
        ..Setting::default()
    };
    let (timeline, checking) = (usage.into_iter().collect(), args.checking);
    let (expects, delays) = (programme.scenario.expects.to_vec(), programme.scenario.delays);
    let deaths = presences.iter().flat_map(|presence| &presence.deaths).filter(|(_, death)| !death.was_ended);
    let troubles = deaths.map(|(_, death)| ("node died by itself", format!("{}: {}", death.name, death.last_words)));
    let unheard = (1..presences.len()).filter(|&index| !presences[index].was_heard());
    let troubles = troubles.chain(unheard.map(|index| ("machine never heard", format!("machine {index}"))));
    let unbuilt =
        (rebuild == Some(None)).then(|| ("replicas not rebuilt", "some were missing as the load ended".into()));
    let troubles = troubles.chain(unbuilt).collect();
    let ended_s = programme.size.seconds;
    let trial =
        Trial { subject, watched, circumstances, setting, timeline, expects, delays, checking, ended_s, troubles };
    trial.judge(args.report.as_deref()).await
}

/// Bootstraps the store as an operator would, and waits for it until the load begins.
async fn found_store(machine: &Machine, subject: &Subject) -> Result<()> {
    let mut command = tokio::process::Command::new(product()?);
    command.args(["stores", "bootstrap", "--stores", &machine.layout.peers(Role::Store)]).kill_on_drop(true);
    command.args(machine.credentials.of_peer(Role::Store).iter().flat_map(|(flag, value)| [*flag, value]));
    loop {
        let output = command.output().await?;
        if output.status.success() {
            break;
        }
        let why = String::from_utf8_lossy(&output.stderr);
        ensure!(machine.clock.signed_us() < 0, "the store could not be founded before --start: {why}");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let stores = subject.stores.all();
    let is_ready = |store| eventually(machine.clock.until(0), move || subject.store_api.is_ready(store));
    let ready = join_all(stores.iter().map(String::as_str).map(is_ready)).await.into_iter().filter(|&is| is).count();
    println!(
        "{ready} of {} store nodes are ready, {} s before the load.",
        stores.len(),
        machine.clock.until(0).as_secs()
    );
    Ok(())
}

/// `None` unless a step awaits a rebuild. Otherwise it gives the time at which that ended, if it did so in time.
async fn await_rebuild(machine: &Machine, subject: &Subject) -> Option<Option<u32>> {
    let Machine { programme, clock, layout, args, .. } = machine;
    let Step(at, _, who) = programme.steps.iter().find(|step| step.1 == Act::AwaitRebuilt)?;
    let store = layout.nodes(Role::Store).find(|store| who.includes(&store.name))?.url();
    clock.reach(at * programme.size.seconds + RESTART_S).await;
    let storm_left = Duration::from_secs_f64(((1.0 - at) * programme.size.seconds - RESTART_S).max(0.0));
    let patience = if args.checking.untimed { UNTIMED_REBUILD } else { storm_left };
    let is_rebuilt =
        || async { subject.store_api.is_ready(&store).await && subject.store_api.has_all_replicas(&store).await };
    Some(eventually(patience, is_rebuilt).await.then(|| clock.ms()))
}

/// Takes bulletins until every machine has finished or has long been silent.
async fn gather(
    machine: &Machine,
    mut bulletins: UnboundedReceiver<(Bulletin, u32)>,
    facts: UnboundedSender<Facts>,
) -> (Vec<Presence>, Vec<Usage>) {
    let (mut presences, mut usage) = (vec![Presence::default(); machine.layout.addresses.len()], Vec::new());
    let stop_ms = (machine.part.script.stop_s * 1e3) as u32;
    let mut ticks = tokio::time::interval(Duration::from_millis(200));
    loop {
        tokio::select! {
            Some((bulletin, heard_ms)) = bulletins.recv() => {
                presences[bulletin.machine as usize].hear(&bulletin, heard_ms);
                bulletin.facts.into_iter().for_each(|batch| _ = facts.send(batch));
                usage.extend(bulletin.usage);
            }
            _ = ticks.tick() => {
                let now_ms = machine.clock.ms();
                if now_ms > stop_ms && !presences[1..].iter().any(|presence| presence.has_more(now_ms, LAST_WORD_MS)) {
                    return (presences, usage);
                }
            }
        }
    }
}

fn circumstances(machine: &Machine, presences: &[Presence]) -> (Circumstances, Vec<String>) {
    let (scenario, seconds) = (&machine.programme.scenario, machine.programme.size.seconds);
    let step = |Step(at, act, who): &Step| format!("{:.0} ms: {act:?} {who:?}", 1e3 * at * seconds);
    let mut faults: Vec<String> = machine.programme.steps.iter().map(step).collect();
    let mut circumstances = Circumstances { skew_ms: SKEW_MS, ..scenario.circumstances() };
    circumstances.is_strained |= !faults.is_empty();
    for &Step(at, act, who) in &machine.programme.steps {
        if let Who::Host(host) = who {
            let [from_ms, until_ms] = [0.0, WARM_UP_S].map(|later_s| (1e3 * (at * seconds + later_s)) as u32);
            circumstances.account(act, who, vec![host], from_ms.saturating_sub(SKEW_MS), until_ms);
        }
    }
    for (index, presence) in (0..).zip(presences) {
        let Some(role) = machine.layout.role(index) else { continue };
        for (by_ms, death) in &presence.deaths {
            faults.push(format!("by {by_ms} ms: {} on machine {index} had ended", death.name));
        }
        for harm in presence.harms() {
            // A host that is cut off for long runs out of room for its pins.
            circumstances.refuses |= role == Role::Agent && !harm.application_died;
            for host in machine.part.script.hosts_of(index) {
                circumstances.strike(host, harm.from_ms.saturating_sub(SKEW_MS), harm);
                circumstances.mend(host, harm.until_ms);
            }
            let what = if harm.application_died { "died" } else { "was silent" };
            let until = if harm.until_ms == NEVER { "for good".into() } else { format!("until {} ms", harm.until_ms) };
            faults.push(format!("{} ms: machine {index} ({role}) {what} {until}", harm.from_ms));
        }
    }
    (circumstances, faults)
}
