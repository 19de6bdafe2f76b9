//! The client through which a coordinator writes to the store.

mod drafts;
mod holders;
mod memos;
mod priors;
mod untrusted;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::{Duration, Instant};

use backtrail_model::ruling::Decree;
use backtrail_model::version::{Build, TooNew};
use backtrail_model::{Attempt, Class, Refusal, RefusalReason, Text, TraceId};
use backtrail_node::prometheus::{Counter, IntCounter, IntGauge};
use backtrail_node::{Node, throttled};
use backtrail_pack::{Directory, Effort, Packer};
use backtrail_wire::store::{AwaitedHosts, SealResult, StoreReply, StoreRequest, Sync, Synced, Unheard, Watched};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Group;
use crate::beat::{self, BEAT};
use crate::lane::{Lane, PACKS_IN_FLIGHT, Write};
use crate::placement::choose_shard;
use crate::protocol::Request;
use crate::rpc::{Dialer, MAX_FRAME, Message};
use crate::view::{Peer, View, Viewer};

/// A larger seal or chunk is refused as too large.
const MAX_ITEM_BYTES: usize = MAX_FRAME / 2;
/// A shard's seals leave at fixed intervals: the longest once the cluster seals `BUSY_RATE` traces a second, and 4 ms
/// when quiet.
const LONGEST_PERIOD: Duration = Duration::from_millis(250);
const MOST_HALVINGS: f64 = 6.0;
const BUSY_RATE: f64 = 800.0;
/// Where the longest period would gather more than this, it is halved, since a full pack leaves out of step with its peers'.
const AMPLE_BYTES: f64 = crate::lane::PACK_BYTES as f64;
const SHORTEST_SLEEP: Duration = Duration::from_millis(1);
/// While seals wait, new requests are looked at this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(25);
/// Several coordinators' syncs that bring only counts leave together, at these intervals.
const SYNC_PERIOD: Duration = Duration::from_millis(125);
/// A call that its leader has not answered by then is made again. A change of leader does not wait for this.
const PATIENCE: Duration = Duration::from_secs(10);
/// A body that another shard has not committed in the time of an election goes to its own shard after all.
const BODY_PATIENCE: Duration = Duration::from_secs(2);

/// Clones share one client, which stops when the last is dropped.
#[derive(Clone)]
pub struct StoreClient {
    shared: Arc<Shared>,
    _stop: Arc<DropGuard>,
}

struct Shared {
    view: Arc<View>,
    zone: Option<Text>,
    inbox: Mutex<Vec<StoreRequest>>,
    wake: Notify,
    memos: memos::Memos,
    replies: mpsc::UnboundedSender<Vec<StoreReply>>,
    /// Who asked each [`StoreReply::IsPending`] that has no answer yet.
    askers: Mutex<HashMap<u64, Arc<Peer>>>,
    /// The last one used goes first, while its tables are still in the cache.
    idle_packers: Mutex<Vec<Packer>>,
    packers: Semaphore,
    /// Chunks need one of these too, so that seals never wait for a giant trace to be packed.
    chunk_packers: Semaphore,
    is_hurried: AtomicBool,
    misled: CancellationToken,
    /// This coordinator's, as of its last sync. Every store node is told, to show it.
    weight: AtomicU8,
    pack_bytes: IntCounter,
    packs_in_flight: IntGauge,
    packs: IntCounter,
    packing_seconds: Counter,
    call_seconds: Counter,
}

impl StoreClient {
    /// Starts the client on the current runtime. `stores` need name only some of the store nodes.
    pub fn start(stores: &[String], node: &Node) -> (Self, mpsc::UnboundedReceiver<Vec<StoreReply>>) {
        let (replies, receiver) = mpsc::unbounded_channel();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let chunk_packers = cores.div_ceil(2).min(PACKS_IN_FLIGHT);
        let shared = Arc::new(Shared {
            view: View::start(Dialer::new(node.security.clone(), node.cluster_key), Viewer::Coordinator, stores),
            zone: node.zone.as_deref().map(Text::from),
            inbox: Mutex::default(),
            wake: Notify::new(),
            memos: Default::default(),
            replies,
            askers: Mutex::default(),
            idle_packers: Mutex::default(),
            packers: Semaphore::new(cores + chunk_packers),
            chunk_packers: Semaphore::new(chunk_packers),
            is_hurried: AtomicBool::new(false),
            misled: CancellationToken::new(),
            weight: AtomicU8::new(0),
            pack_bytes: node.metrics.counter("pack_bytes_total", "Bytes of packs built for the store."),
            packs: node.metrics.counter("packs_total", "Packs that the store has answered."),
            packing_seconds: node
                .metrics
                .register(Counter::new("packing_seconds_total", "The time that making packs took.")),
            call_seconds: node
                .metrics
                .register(Counter::new("pack_call_seconds_total", "The time that packs' calls took.")),
            packs_in_flight: node.metrics.gauge("packs_in_flight", "Packs that the store has not acknowledged yet."),
        });
        shared.view.export_metrics(&node.metrics);
        shared.spawn(shared.clone().keep_memos(node.security.clone()));
        match node.security.has_tls() {
            true => shared.spawn(shared.clone().follow_name_holders(node.security.clone())),
            false => shared.spawn(shared.clone().dispatch()),
        }
        shared.spawn(shared.clone().listen(node.name.as_str().into(), shared.zone.clone()));
        (Self { _stop: shared.view.stop.clone().drop_guard().into(), shared }, receiver)
    }

    /// Tells the store nodes what the hosts' clocks read at that moment.
    pub fn set_hosts_clock(&self, clock: Option<backtrail_wire::store::HostsClock>, at: std::time::Instant) {
        *self.shared.view.hosts_clock.lock() = clock.map(|clock| (clock, at));
    }

    /// Returns once the store has been made anew with another number of shards, which this client cannot follow.
    pub fn until_resharded(&self) -> impl Future<Output = ()> + use<> {
        let view = self.shared.view.clone();
        async move { view.until_resharded(view.wait_for_layout().await.shards()).await }
    }

    /// Returns once the coordinator turns out to have taken a link from a key that had lost its name. This client has
    /// then sent the store nothing, and never will. It also returns once the store that the coordinator has heard turns out to
    /// be a trial, whose roster must not count for the live one.
    pub fn until_misled(&self) -> impl Future<Output = ()> + use<> {
        self.shared.misled.clone().cancelled_owned()
    }

    /// Returns once the store turns out to require a version that this program lacks.
    pub fn until_too_old(&self) -> impl Future<Output = TooNew> + use<> {
        let view = self.shared.view.clone();
        async move { view.until_too_old().await }
    }

    /// A caller that is short of CPU gets the cheapest compression, however low its rate.
    pub fn set_hurried(&self, is_hurried: bool) {
        self.shared.is_hurried.store(is_hurried, Relaxed);
    }

    /// Never waits. The queue is as long as the caller makes it: the caller bounds what it has unanswered.
    pub fn send(&self, request: StoreRequest) {
        let mut inbox = self.shared.inbox.lock();
        inbox.push(request);
        if inbox.len() == 1 {
            self.shared.wake.notify_one();
        }
    }
}

fn reply((attempt, chunk): (Attempt, Option<u32>), result: SealResult) -> StoreReply {
    match (chunk, result) {
        (None, result) => StoreReply::Seal { attempt, result },
        (Some(index), SealResult::Refused(reason)) => StoreReply::Chunk { attempt, index, result: Err(reason) },
        (Some(index), _) => StoreReply::Chunk { attempt, index, result: Ok(()) },
    }
}

/// Items and bytes a second, over about the last second.
struct Rate {
    items: f64,
    bytes: f64,
    at: Instant,
}

impl Rate {
    fn decay(&mut self, now: Instant) {
        let kept = (-(now - self.at).as_secs_f64()).exp();
        *self = Self { items: self.items * kept, bytes: self.bytes * kept, at: now };
    }

    /// It halves in steps, so that coordinators with much the same load choose the same.
    fn period(&self, shards: u32, coordinators: usize) -> Duration {
        let is_ample = self.bytes * LONGEST_PERIOD.as_secs_f64() > AMPLE_BYTES * f64::from(shards);
        let halvings = (BUSY_RATE / (self.items * coordinators as f64)).log2().ceil();
        let halvings = halvings.clamp(if is_ample { 1.0 } else { 0.0 }, MOST_HALVINGS);
        LONGEST_PERIOD.div_f64(halvings.exp2())
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.view.stop.clone().run_until_cancelled_owned(task));
    }

    /// As the leader of the fleet's group counts them, and this one alone while there is no leader.
    fn coordinators(&self, fleet: Group) -> usize {
        self.view.leader(fleet).and_then(|leader| leader.fresh()).map_or(1, |status| status.coordinators.max(1))
    }

    async fn dispatch(self: Arc<Self>) {
        let shards = self.first_layout().await.shards();
        let mut lanes: Vec<_> = (0..shards).map(|_| [Lane::new(), Lane::new()]).collect();
        let priors: Vec<_> = (0..shards).map(|shard| self.start_reading_priors(shard)).collect();
        let (mut rate, mut requests) = (Rate { items: 0.0, bytes: 0.0, at: Instant::now() }, Vec::new());
        loop {
            let (now, unix_us) = (Instant::now(), crate::unix_us());
            rate.decay(now);
            std::mem::swap(&mut requests, &mut self.inbox.lock());
            let (mut answers, mut last_unheard) = (Vec::new(), None);
            for request in requests.drain(..) {
                let (trace, write) = match request {
                    StoreRequest::Seal(seal) => (seal.trace, Write::Seal(seal)),
                    StoreRequest::Chunk(chunk) => (chunk.trace, Write::Chunk(chunk)),
                    StoreRequest::Prior { trace, ticket } => {
                        priors[trace.shard(shards) as usize].send((trace, ticket)).ok();
                        continue;
                    }
                    StoreRequest::Sync(sync) => {
                        self.spawn(self.clone().sync(shards, sync));
                        continue;
                    }
                    StoreRequest::Watched { live, during_unix_us } => {
                        self.spawn(self.clone().read_watched(shards, live, during_unix_us));
                        continue;
                    }
                    StoreRequest::Rule(decree) => {
                        self.spawn(self.clone().rule(shards, decree));
                        continue;
                    }
                    StoreRequest::Pending { query, pending, unheard } => {
                        answers.push((query, pending));
                        last_unheard = Some(unheard).filter(|it| it.count > 0).or(last_unheard);
                        continue;
                    }
                };
                let size = write.size();
                if size > MAX_ITEM_BYTES {
                    self.replies.send(vec![reply(write.receipt(), SealResult::Refused(RefusalReason::TooLarge))]).ok();
                    continue;
                }
                (rate.items, rate.bytes) = (rate.items + 1.0, rate.bytes + size as f64);
                let lane = &mut lanes[trace.shard(shards) as usize][usize::from(matches!(write, Write::Chunk(_)))];
                lane.push(write, size, now, unix_us);
            }
            self.answer(answers, last_unheard.as_deref());

            // Traces are spread evenly over the coordinators.
            let coordinators = self.coordinators(shards);
            // A backlog calls for speed as a storm does, however little is arriving.
            let queued = |of: fn(&Lane) -> usize| lanes.iter().flatten().map(of).sum::<usize>() as f64;
            let load = [rate.items.max(queued(Lane::len)), rate.bytes.max(queued(Lane::bytes))];
            let [items, bytes] = load.map(|own| (own * coordinators as f64) as u64);
            let effort = if self.is_hurried.load(Relaxed) { Effort::Fast } else { Effort::for_rate(items, bytes) };
            let (period, mut until_next) = (rate.period(shards, coordinators), LONGEST_SLEEP);
            for ([seals, chunks], shard) in lanes.iter_mut().zip(0..) {
                // Every coordinator's pack reaches the leader together, and they share one round of Raft.
                let since = beat::since(period, LONGEST_PERIOD * shard / shards);
                until_next = until_next.min(period - since);
                let departure = Instant::now() - since;
                while let Some((writes, flight)) = seals.take(departure, period).or_else(|| chunks.take(now, period)) {
                    self.spawn(self.clone().write(shard, writes, effort, flight));
                }
            }
            if lanes.iter().flatten().all(|lane| lane.len() == 0) {
                self.wake.notified().await;
            } else {
                sleep(until_next.max(SHORTEST_SLEEP)).await;
            }
        }
    }

    async fn write(self: Arc<Self>, shard: Group, writes: Vec<Write>, effort: Effort, _flight: OwnedSemaphorePermit) {
        let admits = self.view.lead(shard).map_or(Some(Class::Slow), |lead| lead.admits);
        // A pack does not show which traces are only related, or which later revisions are corrections.
        let is_crowded_out = |write: &Write| {
            (write.is_only_related() && !self.view.has_room_to_spare(shard))
                || (write.is_later_revision() && !write.fits(admits))
        };
        let (crowded_out, writes): (Vec<_>, Vec<_>) = writes.into_iter().partition(is_crowded_out);
        if !crowded_out.is_empty() {
            let refuse = |write: &Write| reply(write.receipt(), SealResult::Refused(RefusalReason::StoreFull));
            self.replies.send(crowded_out.iter().map(refuse).collect()).ok();
        }
        // What a filling disk will refuse goes in a pack of its own, which is then never written.
        let (wanted, unwanted) = writes.into_iter().partition(|write| write.fits(admits));
        tokio::join!(self.write_pack(shard, wanted, effort), self.write_pack(shard, unwanted, Effort::Fast));
    }

    async fn write_pack(&self, shard: Group, writes: Vec<Write>, effort: Effort) {
        if writes.is_empty() {
            return;
        }
        self.packs_in_flight.inc();
        let receipts: Vec<_> = writes.iter().map(Write::receipt).collect();
        // A seal is acknowledged only if its shard has its chunks, which it cannot tell of a body in another shard.
        let may_go_apart = matches!(writes[0], Write::Seal(_));
        let began = Instant::now();
        let pack = self.pack(writes, effort).await;
        let packed = Instant::now();
        self.pack_bytes.inc_by(pack.len() as u64);
        let apart = OptionFuture::from(may_go_apart.then(|| self.write_apart(shard, &pack)));
        let results = match apart.await.flatten() {
            Some(results) => results,
            None => self.write_home(shard, pack, receipts.len()).await,
        };
        self.packs_in_flight.dec();
        self.packs.inc();
        self.packing_seconds.inc_by((packed - began).as_secs_f64());
        self.call_seconds.inc_by(packed.elapsed().as_secs_f64());
        self.replies
            .send(receipts.into_iter().zip(results).map(|(receipt, result)| reply(receipt, result)).collect())
            .ok();
    }

    /// Tries until the shard answers, unless the pack has been damaged in this process's memory, and no leader would take it.
    async fn write_home(&self, shard: Group, pack: Bytes, entries: usize) -> Vec<SealResult> {
        if let Some(zone) = &self.zone
            && let Some(results) = self.view.write_through_gateway(shard, zone, &pack).await
        {
            return results;
        }
        loop {
            if let Some(results) = self.ask(shard, &Request::Write(shard), Some(pack.clone())).await {
                return results;
            }
            if Directory::verify(&pack).is_err() {
                tracing::error!(shard, "a pack was damaged before it was stored: check this machine's memory");
                return vec![SealResult::Refused(RefusalReason::Overload); entries];
            }
        }
    }

    /// Writes the pack to another shard and its head to `home`, for as long as that is the better way and works.
    async fn write_apart(&self, home: Group, pack: &Bytes) -> Option<Vec<SealResult>> {
        loop {
            let shard = choose_shard(&self.view, home)?;
            let (request, whole) = (Request::WriteBody(shard), Some(pack.clone()));
            let body = self.view.call_leader(shard, &request, whole, BODY_PATIENCE).await.ok()?;
            let head = pack.slice(..Directory::parse(pack).ok()?.head_len());
            if let Some(results) = self.ask(home, &Request::WriteHead(home, body), Some(head)).await {
                return Some(results);
            }
        }
    }

    async fn pack(&self, writes: Vec<Write>, effort: Effort) -> Bytes {
        let is_giant = matches!(writes[0], Write::Chunk(_));
        let _share = OptionFuture::from(is_giant.then(|| self.chunk_packers.acquire())).await;
        let _turn = self.packers.acquire().await;
        let mut packer = self.idle_packers.lock().pop().unwrap_or_default();
        packer.version = self.view.cluster_version();
        let (pack, packer) = backtrail_node::blocking(move || {
            (packer.pack(&writes.iter().map(Write::item).collect::<Vec<_>>(), effort), packer)
        })
        .await;
        self.idle_packers.lock().push(packer);
        pack.into()
    }

    async fn sync(self: Arc<Self>, fleet: Group, mut sync: Box<Sync>) {
        self.tell_refusals(&std::mem::take(&mut sync.refusals));
        let is_urgent = sync.registered.len() + sync.departed.len() + sync.manual_outcomes.len() > 0;
        if !is_urgent && sync.roster_version > 0 && self.coordinators(fleet) > 1 {
            beat::next(SYNC_PERIOD).await;
        }
        let id = sync.vitals.identity.id();
        let synced: Box<Synced> = self.insist(fleet, Request::Sync(sync.into()), None).await;
        self.weight.store(synced.tier.weight(id), Relaxed);
        self.replies.send(vec![StoreReply::Sync(synced)]).ok();
    }

    /// Each goes to its shard's nodes, live or not: just after this process was paused none counts as live, and these are
    /// not sent again.
    fn tell_refusals(&self, refusals: &[Refusal]) {
        let Some(layout) = self.view.layout().filter(|_| !refusals.is_empty()) else { return };
        let mut by_node = HashMap::<&String, Vec<Refusal>>::default();
        for refusal in refusals {
            let nodes = &layout.places[refusal.trace.shard(layout.shards()) as usize];
            nodes.iter().for_each(|node| by_node.entry(node).or_default().push(*refusal));
        }
        for (node, refusals) in by_node {
            self.tell(self.view.route_to(node), Message::new(&Request::Notes { refusals }, []));
        }
    }

    /// Reads one page at a time, since a coordinator's death is when the store is busiest.
    async fn read_watched(self: Arc<Self>, shards: u32, live: Vec<u64>, during_unix_us: std::ops::Range<u64>) {
        let (mut watched, mut is_put_off) = (Vec::new(), false);
        for shard in 0..shards {
            let mut from = None;
            loop {
                let request =
                    Request::Watched { shard, live: live.clone(), during_unix_us: during_unix_us.clone(), from };
                let page: Vec<Watched>;
                (page, from) = self.insist(shard, request, None).await;
                watched.extend(page);
                is_put_off |= from == Some(crate::protocol::PUT_OFF);
                if from.is_none_or(|next| next == crate::protocol::PUT_OFF) {
                    break;
                }
            }
        }
        let notice = is_put_off.then_some(StoreReply::WatchedInPart);
        self.replies.send(notice.into_iter().chain([StoreReply::Watched(watched)]).collect()).ok();
    }

    async fn rule(self: Arc<Self>, shards: u32, decree: Arc<Decree>) {
        let enter =
            |shard| self.insist::<()>(shard, Request::Rule(shard, decree.for_shard(shard, shards).into()), None);
        join_all((0..shards).map(enter)).await;
        self.replies.send(vec![StoreReply::Ruled(decree.serial)]).ok();
    }

    async fn insist<T: DeserializeOwned>(&self, group: Group, request: Request, pack: Option<Bytes>) -> T {
        loop {
            if let Some(answer) = self.ask(group, &request, pack.clone()).await {
                return answer;
            }
        }
    }

    async fn ask<T: DeserializeOwned>(&self, group: Group, request: &Request, pack: Option<Bytes>) -> Option<T> {
        let answer = self.view.call_leader(group, request, pack, PATIENCE).await;
        answer.inspect_err(|error| throttled!(warn, %error, "the store does not answer; still trying")).ok()
    }

    fn tell(&self, peer: Arc<Peer>, message: Message) {
        self.spawn(async move { drop(peer.control.exchange(message, Duration::from_secs(2)).await) });
    }

    fn answer(&self, answers: Vec<(u64, Option<AwaitedHosts>)>, unheard: Option<&Unheard>) {
        let unheard = unheard.map(|unheard| bytes::Bytes::from(backtrail_wire::tagged::encode(unheard)));
        let mut batches = HashMap::<String, (Arc<Peer>, Vec<_>)>::default();
        for (query, pending) in answers {
            if let Some(peer) = self.askers.lock().remove(&query) {
                batches.entry(peer.address.clone()).or_insert((peer, Vec::new())).1.push((query, pending));
            }
        }
        batches
            .into_values()
            .for_each(|(peer, batch)| self.tell(peer, Message::new(&Request::Answers(batch), unheard.clone())));
    }

    /// Keeps one conversation going with each live store node, and begins it again if it ends.
    async fn with_each_node<F>(self: Arc<Self>, converse: impl Fn(Arc<Self>, Arc<Peer>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let heard = Arc::new(Mutex::new(HashSet::default()));
        loop {
            for (peer, status) in self.view.live() {
                if heard.lock().insert(status.address.clone()) {
                    let (conversation, heard) = (converse(self.clone(), peer), heard.clone());
                    self.spawn(async move {
                        conversation.await;
                        heard.lock().remove(&status.address);
                    });
                }
            }
            beat::next(BEAT).await;
        }
    }

    /// Keeps a call open to each live store node, through which it asks whether traces are being collected.
    async fn listen(self: Arc<Self>, name: Text, zone: Option<Text>) {
        let client = rand::random();
        let listen_to = |shared: Arc<Self>, peer: Arc<Peer>| {
            let (name, zone) = (name.clone(), zone.clone());
            let poll = move |weight| Request::AwaitQueries {
                client,
                name: name.clone(),
                zone: zone.clone(),
                weight,
                build: Build::THIS,
            };
            async move {
                let request = || Message::new(&poll(shared.weight.load(Relaxed)), []);
                while let Ok((queries, _)) = peer.control.call(request(), PATIENCE).await {
                    shared.pass_on(&peer, queries);
                }
            }
        };
        self.with_each_node(listen_to).await
    }

    fn pass_on(&self, asker: &Arc<Peer>, queries: Vec<(u64, TraceId)>) {
        if !queries.is_empty() {
            self.askers.lock().extend(queries.iter().map(|(query, _)| (*query, asker.clone())));
            let queries = queries.into_iter().map(|(query, trace)| StoreReply::IsPending { query, trace });
            self.replies.send(queries.collect()).ok();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_no_leader_would_take_is_refused_and_not_sent_for_ever() {
    let node = Node::new(&<_>::default(), backtrail_node::Role::Coordinator).unwrap();
    let (client, _replies) = StoreClient::start(&[], &node);
    let results = tokio::time::timeout(3 * PATIENCE, client.shared.write_home(0, "damaged".into(), 1)).await;
    assert_eq!(results, Ok(vec![SealResult::Refused(RefusalReason::Overload)]));
}
