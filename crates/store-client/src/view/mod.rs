//! The store nodes as one process sees them. Each is asked for its status a few times a second, and that alone gives
//! the layout, the leaders and who is alive.

mod adoption;
mod allegiance;
mod commits;
mod detour;
mod gateway;
mod peer;
mod restore;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use backtrail_model::Class;
use backtrail_model::Unavailable;
use backtrail_model::version::{TooNew, Version};
use backtrail_node::{Metrics, throttled};
use backtrail_wire::store::HostsClock;
use bytes::Bytes;
pub use commits::{Commit, Dated, SeenCommits};
use futures::future::{Either, select};
use parking_lot::Mutex;
pub use peer::{Contact, Peer, Seen};
pub use restore::Sightings;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::addressee::Addressee;
use crate::beat::{self, BEAT};
use crate::cluster_id::ClusterId;
use crate::delays::Judge;
use crate::generation::Generation;
use crate::layout::Layout;
use crate::lineage::Lineages;
use crate::protocol::{Hearsay, Lead, Request, RequestOf, Status};
use crate::rpc::{Dialer, Link, Message};
use crate::unavailable;
use crate::{Group, node_id};

/// The shortest time between two polls of a node, and between two tries of a call.
const HURRIED_POLL: Duration = Duration::from_millis(25);
/// The longest time between two tries of a pack at the same leader.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// After this long without a status, every connection to the node is dialled afresh.
const POLL_PATIENCE: Duration = Duration::from_secs(2);
/// A node that neither the settings nor the layout name is dropped after this long without an answer.
const FORGET: Duration = Duration::from_secs(60);
const MAX_PEERS: usize = 1024;

/// A node that answers, and its last status.
pub type Live = (Arc<Peer>, Arc<Status>);

/// The kind of process that has a view.
pub enum Viewer {
    /// A store node, with its advertised address and its readers' threads.
    Node(String, Handle),
    Coordinator,
    Command,
}

pub struct View {
    dialer: Dialer,
    readers_dialer: Dialer,
    /// This process's advertised address, if it is a store node.
    own: Option<String>,
    /// Drawn at random by each process.
    pub process: u64,
    is_coordinator: bool,
    seeds: Vec<String>,
    peers: Mutex<BTreeMap<String, Arc<Peer>>>,
    layout: watch::Sender<Option<Arc<Layout>>>,
    /// The only cluster whose layout may become the first, once this node's disk has been prepared for it.
    pledged: Mutex<Option<ClusterId>>,
    /// The version that the cluster requires, if this program lacks it.
    too_new: watch::Sender<Option<TooNew>>,
    leaders: watch::Sender<Vec<Option<String>>>,
    pub sightings: Mutex<Sightings>,
    pub commits: Mutex<SeenCommits>,
    /// What a coordinator last measured, and when.
    pub(crate) hosts_clock: Mutex<Option<(HostsClock, Instant)>>,
    /// The latest in which the fleet's group has been seen to have a leader.
    led_generation: Mutex<Option<Generation>>,
    /// Since when that group has been seen without one.
    leaderless_since: Mutex<Option<Instant>>,
    /// The clusters that this process has left for a restored one.
    left: Mutex<Vec<ClusterId>>,
    /// The newest layout of each cluster that earlier coordinators saw at work.
    recalled: Mutex<BTreeMap<ClusterId, Layout>>,
    /// Of the processes that have answered, if this is a coordinator.
    lineages: Mutex<Lineages>,
    judge: Mutex<Judge>,
    found_slow: Notify,
    /// Ends the polls at once. Each holds the view while it waits, so overlapping ones outlast its last owner.
    pub stop: CancellationToken,
    this: Weak<Self>,
}

impl View {
    /// Polls until the view is stopped or dropped.
    pub fn start(dialer: Dialer, viewer: Viewer, seeds: &[String]) -> Arc<Self> {
        let is_coordinator = matches!(viewer, Viewer::Coordinator);
        let (own, readers) = match viewer {
            Viewer::Node(address, readers) => (Some(address), readers),
            Viewer::Coordinator | Viewer::Command => (None, Handle::current()),
        };
        let view = Arc::new_cyclic(|this| Self {
            readers_dialer: dialer.for_readers(readers),
            dialer,
            seeds: seeds.iter().chain(&own).cloned().collect(),
            own,
            process: rand::random(),
            is_coordinator,
            peers: Mutex::default(),
            layout: watch::Sender::default(),
            pledged: Mutex::default(),
            too_new: watch::Sender::default(),
            leaders: watch::Sender::default(),
            sightings: Mutex::default(),
            commits: Mutex::default(),
            hosts_clock: Mutex::default(),
            led_generation: Mutex::default(),
            leaderless_since: Mutex::default(),
            left: Mutex::default(),
            recalled: Mutex::default(),
            lineages: Mutex::default(),
            judge: Mutex::default(),
            found_slow: Notify::new(),
            stop: CancellationToken::new(),
            this: this.clone(),
        });
        view.seeds.iter().for_each(|seed| view.meet(seed));
        view
    }

    /// Starts polling a node, unless there are too many.
    pub fn meet(&self, address: &str) {
        if self.peers.lock().len() < MAX_PEERS {
            self.peer(address);
        }
    }

    pub fn peer(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(address) {
            return peer.clone();
        }
        let may_be_alias = self.seeds.iter().any(|seed| seed == address) && self.own.as_deref() != Some(address);
        let addressee = Addressee::new(address, may_be_alias).into();
        let peer = Arc::new(Peer::new(self.this.clone(), addressee, &self.dialer, &self.readers_dialer));
        let polling = poll(self.this.clone(), peer.clone());
        self.dialer.runtime.spawn(self.stop.clone().run_until_cancelled_owned(polling));
        peers.insert(peer.address.clone(), peer.clone());
        peer
    }

    /// As `peer`, for an address that a node advertises. No other node is heard there from now on.
    pub fn member(&self, address: &str) -> Arc<Peer> {
        let peer = self.peer(address);
        peer.rule_out_alias();
        peer
    }

    /// The peer through which a node answers, which may be another name for it, or else its own address.
    pub fn route_to(&self, address: &str) -> Arc<Peer> {
        let live = self.live().into_iter().find(|(_, status)| status.address == address);
        live.map_or_else(|| self.peer(address), |(peer, _)| peer)
    }

    pub fn peers(&self) -> Vec<Arc<Peer>> {
        self.peers.lock().values().cloned().collect()
    }

    pub fn seeds(&self) -> impl Iterator<Item = Arc<Peer>> {
        self.seeds.iter().map(|seed| self.peer(seed))
    }

    /// Whether a sole voter has to hear from the node. One that this process must not hear counts only if it is named.
    pub fn is_awaited(&self, peer: &Peer) -> bool {
        let is_member = self.layout().is_some_and(|layout| layout.members.contains_key(&peer.address));
        let (seen, is_named) = (peer.seen(), self.seeds.contains(&peer.address));
        is_member || seen.foreign.map_or(is_named || !seen.is_elsewhere, |status| is_named && !self.shuts_out(&status))
    }

    /// The groups that still have the node as a member, or have no leader to say that they do not.
    pub fn groups_with(&self, address: &str) -> Vec<Group> {
        let is_out = |group| {
            let (status, id) = (self.leader(group)?.fresh()?, node_id(address));
            let leader = status.replica(group).filter(|replica| replica.lead.is_some())?;
            Some(!leader.members.contains(&id) && leader.members_position <= leader.applied)
        };
        let groups = 0..self.layout().map_or(0, |layout| layout.places.len() as Group);
        groups.filter(|&group| is_out(group) != Some(true)).collect()
    }

    /// The nodes that answer, each once however many addresses it is known by. A node is the process at its advertised
    /// address. Only a client, which may not reach that, takes the word of one at another address while that is silent.
    pub fn live(&self) -> Vec<(Arc<Peer>, Arc<Status>)> {
        let live = self.peers().into_iter().filter_map(|peer| Some((peer.fresh()?, peer)));
        let (direct, aliased): (Vec<_>, Vec<_>) = live.partition(|(status, peer)| status.address == peer.address);
        let live = aliased.into_iter().filter(|_| self.own.is_none()).chain(direct);
        let by_node: BTreeMap<_, _> = live.map(|(status, peer)| (status.address.clone(), (peer, status))).collect();
        by_node.into_values().collect()
    }

    /// The live nodes, but for those whose replica of the group is in an older generation than another's. Such a
    /// replica may hold entries that the group went on without.
    pub fn live_in_latest_generation(&self, group: Group) -> Vec<(Arc<Peer>, Arc<Status>)> {
        Self::in_latest_generation(self.live(), group)
    }

    pub fn in_latest_generation(mut live: Vec<Live>, group: Group) -> Vec<Live> {
        let generation_of = |status: &Status| Some(Generation::of(status.replica(group)?.last_term?));
        let latest = live.iter().filter_map(|(_, status)| generation_of(status)).max();
        live.retain(|(_, status)| generation_of(status).is_none_or(|own| Some(own) == latest));
        live
    }

    /// Returns once a poll of each node has ended.
    pub async fn until_all_tried(&self) {
        while !self.peers().iter().all(|peer| peer.seen().was_tried) {
            sleep(HURRIED_POLL / 5).await;
        }
    }

    pub fn layout(&self) -> Option<Arc<Layout>> {
        self.layout.borrow().clone()
    }

    pub fn cluster_version(&self) -> Version {
        self.layout.borrow().as_ref().map(|layout| layout.cluster_version).unwrap_or_default()
    }

    pub async fn wait_for_layout(&self) -> Arc<Layout> {
        self.layout.subscribe().wait_for(Option::is_some).await.ok();
        self.layout().expect("a layout is never taken back")
    }

    /// Takes the layout if it is the first, or the newest so far of this cluster.
    pub fn offer(&self, layout: &Layout) {
        self.take_layout(layout, |known| {
            known.is_none_or(|known| known.version < layout.version && layout.admits(self.own.as_ref(), known.cluster))
        });
    }

    fn take_layout(&self, layout: &Layout, replaces: impl FnOnce(Option<&Layout>) -> bool) {
        let is_taken = self.layout.send_if_modified(|known| {
            let is_allowed = self.pledged.lock().is_none_or(|pledged| pledged.matches(layout.cluster));
            let is_taken = is_allowed && !layout.places.is_empty() && replaces(known.as_deref());
            if is_taken {
                *known = Some(layout.clone().into());
                *self.dialer.cluster.lock() = Some(layout.cluster);
            }
            is_taken
        });
        if is_taken {
            layout.members.keys().for_each(|address| self.meet(address));
            let is_known = |seed: &&String| layout.members.contains_key(*seed) || layout.bars.contains_key(*seed);
            self.seeds.iter().filter(is_known).for_each(|seed| _ = self.member(seed));
        }
    }

    /// Polls every node now.
    pub fn hurry(&self) {
        self.peers().iter().for_each(|peer| peer.hurry.notify_waiters());
    }

    /// Polls now the nodes that should hold the group. While one shard struggled, polls of all would load every node.
    fn hurry_for(&self, group: Group) {
        match self.layout().as_ref().and_then(|layout| layout.places.get(group as usize)) {
            Some(nodes) => nodes.iter().for_each(|node| self.peer(node).hurry.notify_waiters()),
            None => self.hurry(),
        }
    }

    pub fn leader(&self, group: Group) -> Option<Arc<Peer>> {
        let address = self.leaders.borrow().get(group as usize)?.clone()?;
        Some(self.peer(&address))
    }

    /// A node that reaches the group's leader.
    pub fn relay(&self, group: Group) -> Option<Arc<Peer>> {
        self.live()
            .into_iter()
            .find(|(_, one)| one.sees_leaders.get(group as usize) == Some(&true))
            .map(|(peer, _)| peer)
    }

    pub fn lead(&self, group: Group) -> Option<Lead> {
        self.leader(group)?.fresh()?.replica(group)?.lead.clone()
    }

    /// Whether the shard takes related traces, which stop before slow ones do. A silent node counts as having room.
    pub fn has_room_to_spare(&self, shard: Group) -> bool {
        let Some(layout) = self.layout() else { return true };
        let places = &layout.places[shard as usize];
        let is_roomy = |address: &&String| self.peer(address).fresh().is_none_or(|status| status.disk.is_roomy());
        places.is_empty() || 2 * places.iter().filter(is_roomy).count() > places.len()
    }

    fn find_leaders(&self) {
        // The lock comes first, so that no commit of a cluster that has just been left is noted.
        let (mut commits, now) = (self.commits.lock(), Instant::now());
        let (live, layout) = (self.live(), self.layout());
        let is_own =
            |status: &Status| layout.as_ref().zip(status.cluster).is_some_and(|(own, its)| own.cluster.matches(its));
        let leaders = (0..layout.as_ref().map_or(0, |layout| layout.places.len() as Group)).map(|group| {
            let claims = live.iter().filter_map(|(peer, status)| {
                let replica = status.replica(group).filter(|replica| replica.lead.is_some())?;
                let applied =
                    status.commits.iter().find(|(led, _)| *led == group && is_own(status)).map(|(_, applied)| *applied);
                Some((replica.vote?, &peer.address, applied))
            });
            let claim = claims.max();
            commits.observe(group, claim.and_then(|(.., applied)| applied), now);
            claim.map(|(vote, address, _)| (vote, address))
        });
        let leaders: Vec<_> = leaders.collect();
        drop(commits);
        if let Some(Some(((term, _), _))) = leaders.last() {
            let mut led = self.led_generation.lock();
            *led = Some(Generation::of(*term)).max(*led);
            *self.leaderless_since.lock() = None;
        } else if !leaders.is_empty() {
            self.leaderless_since.lock().get_or_insert_with(Instant::now);
        }
        let leaders: Vec<_> = leaders.into_iter().map(|leader| Some(leader?.1.clone())).collect();
        self.leaders.send_if_modified(|known| std::mem::replace(known, leaders) != *known);
    }

    fn find_slow_nodes(&self) {
        let live = self.live();
        let reports = live.iter().map(|(_, status)| (node_id(&status.address), &status.delays[..])).collect();
        let slow = self.judge.lock().find_slow(&reports, Instant::now());
        for peer in self.peers() {
            let id = node_id(&peer.advertised());
            if peer.note_verdict(slow.get(&id).copied(), Instant::now()) {
                self.found_slow.notify_waiters();
            }
        }
    }

    /// Returns when a node is next found to be slow.
    pub async fn until_found_slow(&self) {
        self.found_slow.notified().await;
    }

    /// Calls the group's leader, again and again as it fails or changes, until it answers or `patience` runs out.
    pub async fn call_leader<T: DeserializeOwned>(
        &self,
        group: Group,
        request: &RequestOf<impl Serialize>,
        pack: Option<Bytes>,
        patience: Duration,
    ) -> Result<T, Unavailable> {
        let is_question = matches!(request, RequestOf::Inner(_) | RequestOf::Priors(..));
        // A pack that fails on a detour stays on the direct path, so that neither keeps cutting the other short.
        let mut may_detour = pack.as_ref().is_some_and(|pack| pack.len() <= detour::MOST_BYTES);
        let (is_bulk, request) = (pack.is_some(), Message::new(request, pack));
        let (mut problem, mut pause) = (None, HURRIED_POLL);
        let calling = async {
            loop {
                let relayed = || Message::new(&Request::Relay(group), request.clone().into_parts());
                let leader = self.leader(group);
                let detour = leader.as_ref().filter(|_| may_detour).and_then(|leader| self.detour(group, leader));
                may_detour &= detour.is_none();
                let direct = || leader.clone().map(|peer| (peer, request.clone()));
                let route = detour.map(|peer| (peer, relayed())).or_else(direct);
                if let Some((peer, request)) = route.or_else(|| Some((self.relay(group)?, relayed()))) {
                    let called = &leader.as_ref().unwrap_or(&peer).address;
                    let small = if is_question { &peer.questions } else { &peer.control };
                    let call = async {
                        if is_bulk {
                            peer.call_bulk(request, patience).await
                        } else {
                            Ok(small.call(request, patience).await?.0)
                        }
                    };
                    let mut leaders = self.leaders.subscribe();
                    let is_replaced = |leaders: &Vec<Option<String>>| {
                        leaders.get(group as usize).and_then(Option::as_ref).is_some_and(|leader| leader != called)
                    };
                    tokio::select! {
                        result = call => match result {
                            Ok(answer) => return answer,
                            Err(error) => problem = Some(error),
                        },
                        _ = leaders.wait_for(is_replaced) => continue,
                        () = self.until_detour(group, &peer), if may_detour && leader.is_some() => continue,
                    }
                    // Packs that came straight back would keep a struggling leader from hearing its followers.
                    if is_bulk {
                        self.hurry_for(group);
                        timeout(pause, leaders.wait_for(is_replaced)).await.ok();
                        pause = LONGEST_PAUSE.min(pause * 3);
                    }
                }
                self.hurry_for(group);
                sleep(HURRIED_POLL).await;
            }
        };
        let answer = timeout(patience, calling).await;
        answer.map_err(|_| problem.unwrap_or_else(|| unavailable(format!("{} has no quorum", self.name(group)))))
    }

    /// Exports how often packs were sent again, for as long as the view lasts.
    pub fn export_metrics(&self, metrics: &Metrics) {
        let help = "Packs sent again to a store node because their connection was stuck.";
        let (resent, view) = (metrics.counter_vec("resent_packs_total", help, &["store"]), self.this.clone());
        metrics.on_scrape(move || {
            for peer in view.upgrade().iter().flat_map(|view| view.peers()) {
                Metrics::advance(&resent.with_label_values(&[&peer.address]), peer.bulk.resent());
            }
        });
    }

    pub fn name(&self, group: Group) -> String {
        let is_fleet = self.layout().is_some_and(|layout| layout.fleet_group() == group);
        if is_fleet { "the fleet's group".into() } else { format!("shard {group}") }
    }

    /// What this process tells the node of the members.
    fn hearsay(&self, peer: &Peer) -> Hearsay {
        let layout = self.layout().filter(|_| self.layout_to_replace().is_none());
        let layout_version = layout.as_ref().map_or(0, |layout| layout.version);
        let cluster = layout.as_ref().map(|layout| layout.cluster);
        let may_be_behind = peer.fresh().is_none_or(|status| status.layout_version < layout_version);
        let members = layout.iter().filter(|_| may_be_behind).flat_map(|layout| layout.active().cloned()).collect();
        let may_be_alone = self.own.is_none() && layout.is_none_or(|layout| layout.was_always_alone());
        let (mut named, mut aliases) = (Vec::new(), Vec::new());
        for seed in self.seeds().filter(|_| may_be_alone) {
            match seed.fresh() {
                None if seed.address != peer.address => named.push(seed.address.clone()),
                Some(status) if status.address != seed.address && status.address == peer.advertised() => {
                    aliases.push(seed.address.clone());
                }
                _ => {}
            }
        }
        let (is_coordinator, has_seen_leader) = (self.is_coordinator, self.led_generation.lock().is_some());
        let lineage = self.lineages.lock().of(node_id(&peer.advertised())).into();
        let commits = cluster.filter(|_| is_coordinator).map(|cluster| (cluster, self.commits.lock().all().collect()));
        let hosts_clock = self.hosts_clock.lock().map(|(clock, at)| clock.later_by(at.elapsed()));
        Hearsay {
            layout_version,
            members,
            named,
            aliases,
            is_coordinator,
            has_seen_leader,
            lineage,
            commits,
            hosts_clock,
        }
    }

    /// Asks for one status, and says whether to go on.
    async fn poll_once(&self, peer: &Peer) -> bool {
        let request = Message::new(
            &Request::Status { from: self.own.clone(), process: self.process, hearsay: self.hearsay(peer) },
            [],
        );
        let asked = Instant::now();
        let answer = peer.control.exchange(request, POLL_PATIENCE).await;
        match answer.map(Message::open::<Result<Status, Unavailable>>) {
            Ok(Ok((Ok(status), _))) => self.take_status(peer, status, asked),
            failure => {
                let error = failure.err();
                let kind = error.as_ref().map(std::io::Error::kind);
                if let (Some(error), Some(ErrorKind::InvalidData | ErrorKind::PermissionDenied)) = (&error, kind) {
                    throttled!(warn, store = peer.address, %error, "cannot talk to a store node");
                }
                [&peer.control, &peer.questions, &peer.extents].into_iter().for_each(Link::reset);
                peer.bulk.reset_if_silent(asked);
                peer.passing.reset_if_silent(asked);
                peer.addressee.release_alias();
                let mut seen = peer.seen.lock();
                seen.refused = (kind == Some(ErrorKind::ConnectionRefused)).then(|| seen.refused.unwrap_or(asked));
                (seen.was_tried, seen.foreign) = (true, None);
                if seen.status.is_some() && !std::mem::replace(&mut seen.is_down, true) {
                    tracing::warn!(store = peer.address, "a store node has stopped answering");
                }
            }
        }
        let is_member = self.layout().is_some_and(|layout| layout.members.contains_key(&peer.address));
        let is_kept = is_member || self.seeds.contains(&peer.address) || peer.seen().asked.elapsed() < FORGET;
        self.choose_cluster();
        if !is_kept {
            self.peers.lock().remove(&peer.address);
        }
        self.find_leaders();
        self.find_slow_nodes();
        is_kept
    }

    fn take_status(&self, peer: &Peer, status: Status, asked: Instant) {
        if self.is_too_new(&status) {
            // The node never counts as live, so this process neither rejoins its groups nor calls it.
            peer.seen.lock().was_tried = true;
            return;
        }
        self.note_sighting(&status);
        if self.is_coordinator {
            self.lineages.lock().note(node_id(&status.address), status.process);
        }
        if self.layout().is_some() {
            status.layout.iter().for_each(|layout| self.follow_restore(layout));
            status.layout.iter().filter(|layout| !self.is_given_up(layout)).for_each(|layout| self.offer(layout));
        }
        if self.seeds.contains(&status.address) {
            self.member(&status.address);
        }
        // A layout may just have shown that the address is another node's own.
        let lock_if_addressee = || Some(peer.seen.lock()).filter(|_| peer.addressee.check(&status.address).is_ok());
        if self.is_foreign(&status) {
            let is_elsewhere = self.is_elsewhere(&status);
            let Some(mut seen) = lock_if_addressee() else { return };
            seen.is_elsewhere = is_elsewhere;
            (seen.status, seen.foreign, seen.was_tried) = (None, Some(status.into()), true);
            seen.refused.get_or_insert(asked);
            return;
        }
        peer.note_round_trip(asked);
        if peer.seen().is_down {
            tracing::info!(store = peer.address, "a store node answers again");
        }
        if self.own.is_some() && status.address != peer.address {
            self.meet(&status.address);
        }
        let had_room = if status.disk.admits() == Some(Class::Slow) { asked } else { peer.seen().had_room };
        let Some(mut seen) = lock_if_addressee() else { return };
        *seen = Seen {
            is_down: false,
            is_elsewhere: false,
            status: Some(status.into()),
            foreign: None,
            asked,
            had_room,
            answered: Instant::now(),
            refused: None,
            was_tried: true,
        };
    }
}

async fn poll(view: Weak<View>, peer: Arc<Peer>) {
    while let Some(view) = view.upgrade() {
        let asked = tokio::time::Instant::now();
        if !view.poll_once(&peer).await {
            return;
        }
        drop(view);
        if let Either::Right(_) = select(pin!(beat::next(BEAT)), pin!(peer.hurry.notified())).await {
            sleep_until(asked + HURRIED_POLL).await;
        }
    }
}
