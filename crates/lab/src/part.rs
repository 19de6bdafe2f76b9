//! One lab process's part in a run that several share: it plays some hosts, and tells the checker what they did.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use backtrail_model::HostId;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::cluster::Death;
use crate::link::{self, Bulletin, Links, Packet};
use crate::load::{Absence, Schedule, Share, Stream};
use crate::player::{Pace, Performance, Player, Remote, Setup};
use crate::truth::{Clock, Facts};
use crate::usage::Usage;

pub const CHECKER: u32 = 0;
const BULLETIN_INTERVAL: Duration = Duration::from_millis(20);
const HEARTBEAT_MS: u32 = 200;

/// What every lab process of a run agrees on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    pub seed: u64,
    pub streams: Vec<Stream>,
    pub absences: Vec<Absence>,
    /// For each host, the process that plays it.
    pub placement: Vec<u32>,
    /// Where each process listens. The first is the checker.
    pub addresses: Vec<String>,
    pub stop_s: f64,
    /// The longest that a call or reply waits for others to share its packet.
    pub batch_us: u64,
}

impl Script {
    pub fn schedule(&self) -> Schedule {
        Schedule::new(self.placement.len() as u32, self.seed, self.streams.clone()).with_absences(&self.absences)
    }

    pub fn hosts_of(&self, machine: u32) -> Vec<u32> {
        (0..).zip(&self.placement).filter(|&(_, &of)| of == machine).map(|(host, _)| host).collect()
    }

    pub fn digest(&self, clock: Clock) -> u64 {
        HostId::of(&format!("{self:?} {}", clock.start_unix_us)).0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub script: Script,
    pub machine: u32,
    /// See [`Share::untracked`].
    pub untracked: Option<(u64, u64)>,
    /// For every host, its agent's data directory on the machine that has it.
    pub data_dirs: Vec<PathBuf>,
    pub threads: usize,
    /// See [`Performance::untracked_threads`].
    pub untracked_threads: usize,
    pub automatic_triggers: bool,
    pub is_mortal: bool,
    pub max_ring_bytes: u64,
}

impl Part {
    pub fn player(&self) -> Result<Arc<Player>> {
        let share = Share { hosts: self.script.hosts_of(self.machine), untracked: self.untracked };
        let own = |(&of, dir): (&u32, &PathBuf)| (of == self.machine).then(|| dir.clone());
        Ok(Arc::new(Player::new(Setup {
            load: Arc::new(self.script.schedule().with_share(share)),
            data_dirs: self.script.placement.iter().zip(&self.data_dirs).map(own).collect(),
            max_ring_bytes: self.max_ring_bytes,
            automatic_triggers: self.automatic_triggers,
            is_mortal: self.is_mortal,
        })?))
    }

    /// Plays this process's hosts. The future ends with the load. `bulletins` gets what other processes report.
    pub fn play<B: Fn(Bulletin) + Send + Sync + 'static>(
        &self,
        player: &Arc<Player>,
        clock: Clock,
        listener: TcpListener,
        facts: UnboundedSender<Facts>,
        bulletins: B,
    ) -> impl Future<Output = Result<()>> + use<B> {
        let (script, run) = (&self.script, self.script.digest(clock));
        let [batched, prompt] =
            [script.batch_us, 0].map(|us| Links::new(&script.addresses, run, Duration::from_micros(us)));
        let is_playing = script.placement.contains(&self.machine);
        for &peer in script.placement.iter().filter(|&&of| is_playing && of != self.machine) {
            [&batched, &prompt].iter().for_each(|links| links.open(peer));
        }
        let remote = (script.addresses.len() > 1).then(|| Remote {
            placement: script.placement.clone(),
            own: self.machine,
            hop_us: script.batch_us,
            send: Box::new(move |machine, message, pace| {
                let links = if pace == Pace::Prompt { &prompt } else { &batched };
                links.send(machine, Packet::Load(message));
            }),
        });
        let stop_us = (script.stop_s * 1e6) as u64;
        let (inbox, played) = player.play(Performance {
            clock,
            threads: self.threads,
            untracked_threads: self.untracked_threads,
            stop_us,
            may_skip: true,
            shortest_sleep: Duration::from_millis(1),
            remote,
            facts,
        });
        link::listen(listener, run, move |packet| match packet {
            Packet::Load(message) => inbox.deliver(message),
            Packet::Bulletin(bulletin) => bulletins(bulletin),
        });
        played
    }

    /// Plays and reports to the checker. The future ends when the last bulletin is on its way.
    pub async fn play_and_report(
        &self,
        player: &Arc<Player>,
        clock: Clock,
        listener: TcpListener,
        mut usage: UnboundedReceiver<Usage>,
        mut deaths: impl FnMut() -> Vec<Death>,
    ) -> Result<()> {
        let (sender, mut facts) = unbounded_channel();
        let played = self.play(player, clock, listener, sender, drop);
        let links = Links::new(&self.script.addresses, self.script.digest(clock), Duration::ZERO);
        let (mut sequence, mut sent_ms) = (0, None);
        loop {
            let mut bulletin = Bulletin { machine: self.machine, sequence, ..Bulletin::default() };
            if self.is_mortal {
                tokio::time::timeout(BULLETIN_INTERVAL, facts.recv_many(&mut bulletin.facts, 1)).await.ok();
            } else {
                // The checker takes at most two thousand bulletins a second.
                tokio::time::sleep(
                    BULLETIN_INTERVAL.max(Duration::from_micros(500) * self.script.addresses.len() as u32),
                )
                .await;
            }
            (bulletin.sent_ms, bulletin.is_last) = (clock.ms(), facts.is_closed());
            bulletin.facts.extend(std::iter::from_fn(|| facts.try_recv().ok()));
            bulletin.usage.extend(std::iter::from_fn(|| usage.try_recv().ok()));
            if bulletin.is_last || !bulletin.usage.is_empty() {
                bulletin.deaths = deaths();
            }
            let is_empty = bulletin.facts.is_empty() && bulletin.usage.is_empty();
            if is_empty && !bulletin.is_last && sent_ms.is_some_and(|ms| bulletin.sent_ms < ms + HEARTBEAT_MS) {
                continue;
            }
            (sequence, sent_ms) = (sequence + 1, Some(bulletin.sent_ms));
            let is_last = bulletin.is_last;
            links.send(CHECKER, Packet::Bulletin(bulletin));
            if is_last {
                return played.await;
            }
        }
    }
}
