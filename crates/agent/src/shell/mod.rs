//! The agent's I/O: rings, links, OTLP and HTTP around one [`Agent`], on one thread.

mod alarm;
mod beat;
mod dial;
mod drain;
mod exporters;
mod host;
mod host_rules;
mod http;
mod kept_file;
mod light;
mod lineage_file;
mod link;
mod mesh;
mod naming;
mod pace;
pub(crate) mod pods;
mod pool_file;
mod progress_file;
mod rules_file;
mod spool;
mod spools;
mod tier_file;
mod told;
mod trail_key;

pub use light::run_light_hosts;
pub use rules_file::has_had_rules;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{self, Poll};
use std::time::{Duration, Instant};

use alarm::Alarm;
use anyhow::{Context, ensure};
use backtrail_model::Epoch;
use backtrail_model::trail::TrailKey;
use backtrail_node::Node;
use backtrail_otlp::Intake;
use beat::Rhythm;
use drain::Drain;
use host::Host;
use host_rules::HostRules;
use kept_file::KeptFiles;
use lineage_file::LineageFile;
use mesh::Mesh;
use naming::Naming;
use pace::Pace;
use progress_file::ProgressFile;
use rustix::time::{ClockId, clock_gettime};
use tier_file::TierFile;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use trail_key::TrailKeyFile;

use crate::pool::Pool;
use crate::{Agent, Config, Memory, Now, Renewal, Settings, Unusable};

/// After this long, one connected coordinator is enough to be ready.
const ALL_LINKS_MS: u64 = 2_000;
/// A leaving agent waits this long for its pins to end. It deregisters only if its triggers have.
const LEAVING_MS: u64 = 25_000;
/// In the last of that time it takes any moment at which it may say goodbye, since a busy host always has some pin.
const LAST_CHANCE_MS: u64 = 7_000;
const LAST_WRITES: Duration = Duration::from_secs(1);

/// The lock is never contended. It lets HTTP handlers look at the host between turns.
type Shared = Arc<Mutex<Host>>;

fn lock(shared: &Shared) -> MutexGuard<'_, Host> {
    shared.lock().expect("no turn has panicked")
}

fn now() -> Now {
    let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    Now { ms: read(ClockId::Boottime).as_millis() as u64, unix_us: read(ClockId::Realtime).as_micros() as u64 }
}

/// Runs an agent until `shutdown`, or until it is told to leave the fleet. The pool stays for the next one.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    // Everything that has the host's name or the pool's epoch is made again for a new one.
    while matches!(run_epoch(&config, &shutdown).await?, Stop::Superseded | Stop::Rename) {}
    Ok(())
}

async fn run_epoch(config: &Config, shutdown: &CancellationToken) -> anyhow::Result<Stop> {
    let mut naming = Naming::start(config)?;
    let node = naming.node.clone();
    let mut power_off = signal(SignalKind::user_defined1()).context("cannot listen for SIGUSR1")?;
    let key_file = TrailKeyFile::open(&config.node).context("--tls-dir")?;
    let host = open(config, &node, key_file.key).await?;
    let (crumb, pods) = (host.agent.crumb(), host.agent.pods());
    let shared = Arc::new(Mutex::new(host));
    let intake = Intake::bind(&config.otlp).await?.with_pods(pods.clone());
    let (leave, stop_serving) = (CancellationToken::new(), CancellationToken::new());
    let _stop_on_error = stop_serving.clone().drop_guard();
    tokio::spawn(stop_serving.clone().run_until_cancelled_owned(pods::follow(config.kubernetes.clone(), pods)));
    let otlp = intake.counters();
    http::register_metrics(&node.metrics, Arc::downgrade(&shared), otlp.clone());
    let http = node.serve_http(http::routes(&shared, leave.clone()), stop_serving.clone())?;
    tracing::info!(name = node.name, http = %http.address, "the agent is running");
    let (exporter, exports) = mpsc::channel(2);
    let rings = std::path::absolute(config.data_dir.join(backtrail_ring::RINGS_FOLDER))?;
    let ((new_keys, trail_key), host) = (watch::channel(key_file.key), Arc::downgrade(&shared));
    let intake = tokio::spawn(intake.serve(crumb, trail_key, rings, exporter, stop_serving.clone()));
    tokio::spawn(stop_serving.clone().run_until_cancelled_owned(key_file.follow(move |key| {
        if let Some(shared) = host.upgrade() {
            let Host { drain, agent, .. } = &mut *lock(&shared);
            drain.set_trail_key(key, agent);
        }
        new_keys.send_replace(key);
    })));

    if let Err(error) = pace::stop_preempting() {
        tracing::warn!(%error, "cannot take the batch scheduling policy, so the agent will interrupt requests");
    }
    let alarm = Alarm::new().context("cannot make a timer")?;
    let mut turns = Turns {
        shared: &shared,
        exports,
        alarm,
        pace: Pace::default(),
        rhythm: Rhythm::default(),
        rest_until_ms: 0,
        has_exports: false,
    };
    let all_links_ms = now().ms + ALL_LINKS_MS;
    let serving = turns.until(|host, now| {
        let has_link = host.mesh.links.iter().any(|link| link.is_welcome);
        let is_ready = has_link && (host.mesh.is_whole() || now.ms >= all_links_ms);
        node.set_ready(is_ready);
        host.needs_new_epoch() || naming.is_change_due(host, is_ready, now.ms)
    });
    let stop = tokio::select! {
        biased;
        _ = power_off.recv() => Stop::PowerOff,
        () = pin!(leave.cancelled()) => Stop::Leave,
        () = pin!(shutdown.cancelled()) => if config.leave_on_stop { Stop::Leave } else { Stop::Restart },
        () = serving => if lock(&shared).needs_new_epoch() { Stop::Superseded } else { Stop::Rename },
    };
    node.set_ready(false);
    let lineage = LineageFile::of(config, &node.name);
    match stop {
        Stop::Rename if naming.is_provisional && lock(&shared).agent.has_reported() => {
            lock(&shared).leave_provisional_name(now());
            lineage.note_goodbye();
        }
        Stop::Rename => {}
        _ => {
            let second_signal =
                tokio::spawn(stop_serving.clone().run_until_cancelled_owned(second_signal(shutdown.clone())));
            turns.stop(stop, &otlp, &lineage, || second_signal.is_finished()).await;
        }
    }
    let flushed = poll_fn(|context| {
        let mut host = lock(&shared);
        host.poll_links(context, now());
        if host.mesh.is_flushed() { Poll::Ready(()) } else { Poll::Pending }
    });
    // Whatever does not get out in time, the next agent offers again.
    let _ = tokio::time::timeout(LAST_WRITES, flushed).await;
    drop(turns);
    stop_serving.cancel();
    http.stopped().await;
    intake.await?;
    if stop == Stop::Rename {
        naming.change()?;
    }
    Ok(stop)
}

async fn second_signal(shutdown: CancellationToken) -> std::io::Result<()> {
    shutdown.cancelled().await;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    futures::future::select(pin!(terminate.recv()), pin!(interrupt.recv())).await;
    Ok(())
}

async fn open(config: &Config, node: &Node, trail_key: TrailKey) -> anyhow::Result<Host> {
    let seeds = &config.coordinators;
    ensure!((1..=1024).contains(&seeds.len()), "--coordinators needs 1 to 1024 addresses");
    seeds.iter().try_for_each(|address| node.security.check_dialable(address)).context("--coordinators")?;
    let in_data_dir = || format!("--data-dir {}", config.data_dir.display());
    let memory = pool_file::open(&config.data_dir, config.pool_size).await.with_context(in_data_dir)?;
    Pool::check_version(&memory).with_context(in_data_dir)?;
    open_in(memory, config, node, trail_key)
}

fn open_in(memory: Memory, config: &Config, node: &Node, trail_key: TrailKey) -> anyhow::Result<Host> {
    let (seeds, in_data_dir) = (&config.coordinators, || format!("--data-dir {}", config.data_dir.display()));
    let rules = HostRules::open(config, &node.name, node.cluster_key)?;
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id").context("cannot read the kernel's boot ID")?;
    let settings = Settings {
        name: node.name.as_str().into(),
        addresses: config.addresses.iter().map(Into::into).collect(),
        key: node.cluster_key,
        coordinators: Vec::new(),
        horizon_ms: config.horizon.as_millis() as u64,
        fresh_epoch: Epoch(rand::random()),
        boot: xxhash_rust::xxh3::xxh3_64(&boot),
    };
    let mut progress = ProgressFile::open(&config.data_dir, backtrail_node::VmClock::open(&config.vmclock))
        .with_context(in_data_dir)?;
    let mut agent = Agent::open(settings.clone(), memory, now());
    if agent.replaced().is_none() && !progress.vouches_for(&agent) {
        tracing::warn!("the pool may be an older copy, so it takes a new epoch");
        agent.renew(Renewal::Copy, Epoch(rand::random()), now());
        agent = Agent::open(settings, agent.into_memory(), now());
    }
    progress.update(&agent);
    agent.set_lineage(LineageFile::of(config, &node.name).note_pool(agent.epoch()));
    match agent.replaced() {
        None => tracing::info!(pins = agent.status().pins, "took over the pool"),
        Some(Unusable::Absent) => {}
        Some(reason) => tracing::warn!(%reason, "started a new pool"),
    }
    rules.apply(&mut agent);
    let drain = Drain::open(&config.data_dir, &node.name, trail_key, &mut agent, &now).with_context(in_data_dir)?;
    let tier_file = TierFile::open(&config.data_dir, seeds);
    let kept = KeptFiles::open(config, &node.name);
    Ok(Host::new(agent, drain, Mesh::new(seeds, &node.security), tier_file, kept, progress, rules))
}

/// Why the agent stops.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    /// It was told that the host is gone for good.
    Leave,
    /// The machine is shutting down, and takes the pool with it.
    PowerOff,
    /// It was told nothing, so another agent may follow.
    Restart,
    /// A second agent has used the host's name, or the machine is a restored snapshot. This one begins again under a new epoch.
    Superseded,
    /// It goes on under a provisional name, or under its own again.
    Rename,
}

impl Stop {
    /// Whether the host may leave the roster. No coordinator asks a host that has left, so it must not while an
    /// application could still record.
    fn may_leave(self, host: &Host, are_exporters_gone: bool) -> bool {
        match self {
            Self::Leave => true,
            Self::Superseded | Self::Rename => false,
            Self::PowerOff => host.drain.rings() == 0 && are_exporters_gone,
            Self::Restart => host.drain.rings() == 0 && host.agent.is_unused(),
        }
    }
}

/// A rest of so many milliseconds after a turn.
enum Rest {
    Paced(u64),
    /// A frame that is still missing then is waited for as usual.
    UntilBeat(u64),
}

/// The loop: a turn for each frame, export and deadline.
struct Turns<'a> {
    shared: &'a Shared,
    exports: mpsc::Receiver<backtrail_otlp::Batch>,
    alarm: Alarm,
    pace: Pace,
    rhythm: Rhythm,
    /// Until then, exports are taken and rings drained, but no turn.
    rest_until_ms: u64,
    /// Some were taken since the last turn.
    has_exports: bool,
}

impl Turns<'_> {
    /// Takes turns until `is_done` says so after one.
    async fn until(&mut self, mut is_done: impl FnMut(&mut Host, Now) -> bool) {
        let (mut next_ms, mut has_rested) = (0, false);
        loop {
            poll_fn(|context| self.poll_work(context, next_ms)).await;
            let gathering_ms = lock(self.shared).gathering_ms();
            if gathering_ms > 0 && !has_rested {
                self.rest(gathering_ms).await;
                poll_fn(|context| self.poll_work(context, 0)).await;
            }
            let turn = poll_fn(|context| Poll::Ready(self.turn(context, &mut is_done))).await;
            let Some((due_ms, rest)) = turn else { return };
            (next_ms, has_rested) = (due_ms, matches!(rest, Rest::Paced(1..)));
            let (Rest::Paced(rest_ms) | Rest::UntilBeat(rest_ms)) = rest;
            if rest_ms > 0 || next_ms <= now().ms {
                self.rest(rest_ms).await;
            }
        }
    }

    /// Even a rest of no time lets other tasks run, and the runtime look at the sockets.
    async fn rest(&mut self, rest_ms: u64) {
        let now_ms = now().ms;
        self.rest_until_ms = now_ms + rest_ms;
        if rest_ms > 0 && self.pace.may_sleep(now_ms) {
            self.sleep(self.rest_until_ms);
        }
        tokio::task::yield_now().await;
    }

    fn poll_work(&mut self, context: &mut task::Context<'_>, next_ms: u64) -> Poll<()> {
        let mut host = lock(self.shared);
        while let Poll::Ready(Some(export)) = self.exports.poll_recv(context) {
            let now = now();
            host.take_export(now, export);
            self.pace.exported(now.ms);
            self.has_exports = true;
        }
        let now = now();
        let is_resting = now.ms < self.rest_until_ms;
        if !is_resting && (host.poll_links(context, now) | std::mem::take(&mut self.has_exports) || now.ms >= next_ms) {
            return Poll::Ready(());
        }
        let (Host { agent, drain, .. }, turn_ms) = (&mut *host, if is_resting { self.rest_until_ms } else { next_ms });
        if now.ms >= drain.due_ms() {
            drain.run(agent, &self::now);
        }
        self.alarm.wake_at(context, turn_ms.min(drain.due_ms()));
        Poll::Pending
    }

    /// Unless it is done, returns when the next turn is due (zero for at once) and how long to rest.
    fn turn(
        &mut self,
        context: &mut task::Context<'_>,
        is_done: &mut impl FnMut(&mut Host, Now) -> bool,
    ) -> Option<(u64, Rest)> {
        let mut host = lock(self.shared);
        let now = host.drain_for_turn();
        let beat_ms = self.rhythm.next_ms(host.mesh.links.iter().map(|link| link.beat));
        let next_ms = host.turn(now);
        if is_done(&mut host, now) {
            return None;
        }
        Some(if host.poll_links(context, now) || next_ms <= now.ms {
            (0, Rest::Paced(0))
        } else if host.mesh.is_flushed() && !host.agent.is_streaming() && !host.mesh.is_rerouting(now.ms) {
            match (self.pace.rest_ms(now.ms), beat_ms.filter(|_| self.pace.may_sleep(now.ms))) {
                (0, Some(beat_ms)) => (next_ms, Rest::UntilBeat(beat_ms.saturating_sub(self::now().ms))),
                (rest_ms, _) => (next_ms, Rest::Paced(rest_ms)),
            }
        } else {
            (next_ms, Rest::Paced(0))
        })
    }

    /// Only drains the rings. Waiting in the runtime would end with the next frame, which is the wake-up to be saved.
    fn sleep(&mut self, until_ms: u64) {
        let mut host = lock(self.shared);
        let Host { agent, drain, .. } = &mut *host;
        let mut is_put_off = false;
        loop {
            // A drain that is due just before the end waits for it.
            let wake_ms = Some(drain.due_ms())
                .filter(|&due_ms| !is_put_off && due_ms + drain.slack_ms() < until_ms)
                .unwrap_or(until_ms);
            let (length, began) = (Duration::from_millis(wake_ms.saturating_sub(now().ms)), Instant::now());
            std::thread::sleep(length);
            self.pace.woke(began.elapsed().saturating_sub(length));
            if wake_ms == until_ms {
                return;
            }
            is_put_off = drain.can_wait(now().ms, until_ms);
            if !is_put_off {
                drain.run(agent, &now);
            }
        }
    }

    /// If the host is leaving, serves until its applications have exited and nothing is pinned, and then deregisters.
    async fn stop(
        &mut self,
        stop: Stop,
        otlp: &backtrail_otlp::Counters,
        lineage: &LineageFile,
        is_urged: impl Fn() -> bool,
    ) {
        if stop == Stop::Superseded {
            return lock(self.shared).renew(now());
        }
        let (give_up_ms, mut exporters) = (now().ms + LEAVING_MS, exporters::Exporters::watch_from(now().ms));
        let mut may_leave = |host: &Host, now: Now| {
            let connections = otlp.open_connections.load(std::sync::atomic::Ordering::Relaxed);
            stop.may_leave(host, exporters.are_gone(now.ms, host.agent.exported_ms(), connections))
        };
        self.until(|host, now| {
            host.drain.run_and_audit(&mut host.agent, &self::now);
            if now.ms + LEAVING_MS / 2 >= give_up_ms {
                host.agent.hurry();
            }
            let may_leave = may_leave(host, now);
            let stays = matches!(stop, Stop::Restart) && !may_leave;
            let is_last_chance = now.ms + LAST_CHANCE_MS >= give_up_ms && host.agent.may_say_goodbye();
            let is_done = host.agent.counts().pins == 0 && !host.agent.awaits_thresholds() || is_last_chance;
            let may_exit = stays || may_leave && is_done || now.ms >= give_up_ms;
            // A machine that powers off takes its open requests with it.
            if may_exit && (stop != Stop::PowerOff || may_leave) {
                host.agent.stop_checkpoints();
                host.send(now);
            }
            // A goodbye that a coordinator would hear must not wait until a supervisor kills the agent.
            let must_go = may_leave && is_last_chance && host.mesh.links.iter().any(|link| link.is_welcome);
            host.is_rewound
                || may_exit && (must_go || is_urged() || host.is_superseded || !host.agent.is_stop_unheard())
        })
        .await;
        let mut host = lock(self.shared);
        if host.is_rewound {
            return host.renew(now());
        }
        host.progress.rewrite();
        if !may_leave(&host, now()) {
            return tracing::info!("applications use this agent, so the host stays registered");
        }
        if !host.agent.may_say_goodbye() {
            return tracing::warn!("triggers or late work have yet to be stored, so the host stays registered");
        }
        host.agent.goodbye(now(), stop == Stop::PowerOff);
        host.send(now());
        if host.agent.is_unused() || host.mesh.links.iter().any(|link| link.is_welcome) {
            lineage.note_goodbye();
        }
        tracing::info!("the host has left the fleet");
    }
}
