//! A store of real packs in memory, with faults that a test can switch on.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use backtrail_api::{
    Absence, Api, Commit, Docket, Entered, Fleet, Glance, Replica, Revision, Store, Stored, Unavailable,
};
use backtrail_model::ruling::Decree;
use backtrail_model::{Attempt, HostId, Seal, Text, TraceId};
use backtrail_pack::{Directory, Effort, Extent, Item, Note, Packer, Part};
use backtrail_query::drafts::{DraftQuestion, Drafts, pack_draft};
use backtrail_wire::inquiry::{Inquiry, Keep, SliceQuestion};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};

pub const SHARDS: u32 = 3;
pub const DISK_BYTES: u64 = 1 << 40;

type Inquirer = Box<dyn FnMut(Inquiry) -> Vec<Option<Bytes>> + Send>;

#[derive(Default)]
pub struct State {
    pub api: Option<Api>,
    /// What commits are packed in.
    pub version: backtrail_model::version::Version,
    pub absences: HashMap<TraceId, Absence>,
    /// Each coordinator's drafts, or `None` for one that is silent.
    pub drafts: Vec<Option<Vec<Seal>>>,
    pub fleet: Fleet,
    pub triggered: Vec<TraceId>,
    pub kept: Vec<Keep>,
    /// Gives the coordinators' answers to an inquiry.
    pub inquirer: Option<Inquirer>,
    /// The other store nodes.
    pub peers: Vec<Api>,
    pub down: BTreeSet<u32>,
    /// The positions of packs that cannot be read.
    pub lost: BTreeSet<u64>,
    /// The position of a pack whose reads take a while.
    pub slow: u64,
    /// The positions of packs whose reads never end.
    pub stuck: BTreeSet<u64>,
    /// The reads that have begun of such packs.
    pub stuck_reads: usize,
    /// The shards that never answer a question.
    pub silent: BTreeSet<u32>,
    /// How far the clock is past the time of the first commit.
    pub elapsed_us: u64,
    /// How long after 08:00 commits are dated. By default it is when their seals' latest work or trigger ends.
    pub commits_at_us: Option<u64>,
    /// The bytes on the disk, of [`DISK_BYTES`].
    pub disk_used: u64,
    pub lacks_quorum: bool,
    pub is_follower: bool,
    pub forwarded: [u64; SHARDS as usize],
    pub commits_read: usize,
    pub replicas_listed: usize,
    pub bytes_read: usize,
    position: u64,
    oldest_position: u64,
    horizon: u64,
    packs: BTreeMap<(u32, u64), Commit>,
    revisions: HashMap<TraceId, Vec<Revision>>,
    chunks: HashMap<Attempt, Vec<Stored>>,
    dockets: [Docket; SHARDS as usize],
}

#[derive(Default)]
pub struct Memory(Mutex<State>);

impl Memory {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Commits one pack for each shard that has any of the items, and returns the last position.
    pub fn commit(&self, items: &[Item<'_>]) -> u64 {
        let state = &mut *self.state();
        let trace = |item: &Item<'_>| match item {
            Item::Seal(seal) => seal.trace,
            Item::Chunk(chunk) => chunk.trace,
        };
        for shard in 0..SHARDS {
            let own: Vec<_> = items.iter().copied().filter(|item| trace(item).shard(SHARDS) == shard).collect();
            if !own.is_empty() {
                let effort = if state.position.is_multiple_of(2) { Effort::Fast } else { Effort::Small };
                let mut packer = Packer::default();
                packer.version = state.version;
                state.apply(shard, packer.pack(&own, effort).into());
            }
        }
        state.position
    }

    /// Commits the decree in every shard.
    pub fn rule(&self, decree: &Decree) {
        let state = &mut *self.state();
        for shard in 0..SHARDS {
            state.position += 1;
            let (position, decree) = (state.position, decree.for_shard(shard, SHARDS));
            let entered = Arc::new(Entered { position, committed_unix_us: 1_800_000_100_000_000, after: 0, decree });
            state.dockets[shard as usize].enter(&entered);
            state.packs.insert((shard, position), entered.into());
        }
    }

    /// Expires traces, and keeps their commits.
    pub fn hide_through(&self, position: u64) {
        let mut state = self.state();
        state.horizon = position;
        state.revisions.retain(|_, revisions| revisions[0].entries().all(|entry| entry.position > position));
    }

    pub fn expire_through(&self, position: u64) {
        self.hide_through(position);
        let mut state = self.state();
        state.oldest_position = position + 1;
        state.packs.retain(|&(_, kept), _| kept > position);
    }

    fn reach(&self, shard: u32) -> Result<MutexGuard<'_, State>, Unavailable> {
        let state = self.state();
        if state.down.contains(&shard) { Err(Unavailable(format!("shard {shard} is down"))) } else { Ok(state) }
    }
}

impl State {
    pub fn apply(&mut self, shard: u32, pack: Bytes) {
        self.position += 1;
        let (position, entries, mut sealed) = (self.position, Directory::verify(&pack).unwrap().entries, Vec::new());
        let outlines =
            entries.iter().filter_map(|entry| Note::parse(entry.location.note.of(&pack).unwrap()).unwrap().outline);
        let ended_unix_us = outlines.map(|outline| outline.last_unix_ns() / 1000).max().unwrap_or(0);
        let committed_unix_us = match self.commits_at_us {
            Some(after_us) => 1_800_000_000_000_000 + after_us,
            None => ended_unix_us.max(1_800_000_000_000_000 + position),
        };
        for (place, entry) in (0..).zip(entries) {
            let seal = Stored { position, location: entry.location };
            let revisions = self.revisions.get(&entry.trace).map_or(0, Vec::len);
            match entry.part {
                Part::Chunk { .. } => self.chunks.entry(entry.attempt).or_default().push(seal),
                Part::Seal { base, .. } if base as usize == revisions => {
                    let chunks = self.chunks.remove(&entry.attempt).unwrap_or_default();
                    let revision = Revision {
                        committed_unix_us,
                        complete: entry.complete,
                        chunks,
                        seal,
                        is_unconfirmed: false,
                        may_have_lost_next: false,
                        begins_sequel: false,
                        lifetime: <_>::default(),
                        earlier_loss_unix_us: None,
                        sealer: entry.attempt.sealer,
                        filing: entry.filing,
                        carried: Vec::new(),
                        rulings: Vec::new(),
                    };
                    self.revisions.entry(entry.trace).or_default().push(revision);
                    sealed.push(place);
                }
                Part::Seal { .. } => {}
            }
        }
        self.packs.insert((shard, position), Commit { position, committed_unix_us, head: pack, sealed, decree: None });
    }
}

#[async_trait]
impl Store for Memory {
    fn now_unix_us(&self) -> u64 {
        1_800_000_000_000_000 + self.state().elapsed_us
    }

    fn shards(&self) -> u32 {
        SHARDS
    }

    async fn revisions(&self, shard: u32, traces: &[TraceId]) -> Vec<Result<Vec<Revision>, Unavailable>> {
        let ruled = |&trace: &TraceId| {
            let state = self.reach(shard)?;
            let mut revisions = state.revisions.get(&trace).cloned().unwrap_or_default();
            state.dockets[shard as usize].rule(trace, &mut revisions, state.position).unwrap();
            Ok(revisions)
        };
        traces.iter().map(ruled).collect()
    }

    async fn current_revisions(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Vec<Revision>>, Unavailable> {
        if self.state().lacks_quorum {
            return Err(Unavailable("no replica is known to be current".into()));
        }
        self.revisions(shard, traces).await.into_iter().collect()
    }

    async fn glance(&self, traces: &[TraceId]) -> Vec<Option<Glance>> {
        let mut glances = Vec::new();
        for &trace in traces {
            let shard = trace.shard(SHARDS);
            let revisions = self.revisions(shard, &[trace]).await.remove(0).ok();
            glances.push(revisions.map(|revisions| Glance::of(&revisions)));
        }
        glances
    }

    async fn absences(&self, _: u32, traces: &[TraceId]) -> Result<Vec<Absence>, Unavailable> {
        Ok(traces.iter().map(|trace| self.state().absences.get(trace).cloned().unwrap_or(Absence::Unknown)).collect())
    }

    async fn may_have_lost(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<bool>, Unavailable> {
        Ok(self.absences(shard, traces).await?.iter().map(|absence| *absence == Absence::MaybeLost).collect())
    }

    async fn host_names(&self, hosts: Vec<HostId>) -> Result<Vec<Option<Text>>, Unavailable> {
        let names: Vec<_> = self.fleet().await?.hosts.into_iter().map(|host| host.entry.info.name).collect();
        Ok(hosts.into_iter().map(|host| names.iter().find(|name| HostId::of(name) == host).cloned()).collect())
    }

    async fn read(&self, shard: u32, position: u64, extent: Extent) -> Result<Bytes, Unavailable> {
        tokio::task::yield_now().await;
        if self.state().stuck.contains(&position) {
            self.state().stuck_reads += 1;
            return std::future::pending().await;
        }
        if self.state().slow == position {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        let mut state = self.reach(shard)?;
        state.bytes_read += extent.range().len();
        let pack = state.packs.get(&(shard, position)).filter(|_| !state.lost.contains(&position));
        Ok(pack.ok_or_else(|| Unavailable("the pack is lost".into()))?.head.slice(extent.range()))
    }

    /// Every third pack comes without its blocks, and every seventh not at all.
    async fn packs(&self, shard: u32, wanted: &[(u64, usize)]) -> Vec<Option<Bytes>> {
        let read = async |&(position, most_bytes): &(u64, usize)| {
            let pack = self.state().packs.get(&(shard, position))?.head.clone();
            let len = if position % 3 == 0 { Directory::parse(&pack).ok()?.head_len() } else { pack.len() };
            (len <= most_bytes && position % 7 != 0).then_some(())?;
            self.read(shard, position, Extent { offset: 0, len: len as u32 }).await.ok()
        };
        futures::future::join_all(Vec::from_iter(wanted.iter().take(4).map(read))).await
    }

    fn disk_bytes(&self) -> (u64, u64) {
        (self.state().disk_used, DISK_BYTES)
    }

    fn replicas(&self) -> Vec<Replica> {
        let mut state = self.state();
        state.replicas_listed += 1;
        let (leads, oldest_position, horizon) = (!state.is_follower, state.oldest_position, state.horizon);
        (0..)
            .zip(state.forwarded)
            .map(|(shard, forwarded)| Replica { shard, leads, oldest_position, horizon, forwarded })
            .collect()
    }

    fn losses(&self, _: u32) -> Result<backtrail_api::Losses, Unavailable> {
        Ok(<_>::default())
    }

    fn docket(&self, shard: u32) -> Result<Docket, Unavailable> {
        Ok(self.state().dockets[shard as usize].clone())
    }

    async fn commits(&self, shard: u32, after: u64, limit: usize) -> Result<Vec<Commit>, Unavailable> {
        let mut state = self.reach(shard)?;
        let commits: Vec<_> =
            state.packs.range((shard, after + 1)..(shard + 1, 0)).take(limit).map(|(_, c)| c.clone()).collect();
        state.commits_read += commits.len();
        Ok(commits)
    }

    async fn ask(&self, shard: u32, question: Bytes) -> Result<Bytes, Unavailable> {
        if self.state().silent.contains(&shard) {
            return std::future::pending().await;
        }
        let api = self.reach(shard)?.api.clone().unwrap();
        api.answer(shard, question).await
    }

    fn ask_coordinators(&self, question: Bytes, _: Duration) -> BoxStream<'static, Option<Bytes>> {
        if let DraftQuestion::Inquiry(inquiry) = backtrail_wire::tagged::decode(&question).unwrap() {
            return stream::iter(self.state().inquirer.as_mut().map(|ask| ask(*inquiry)).unwrap_or_default()).boxed();
        }
        let answer = |seals: Vec<Seal>| match backtrail_wire::tagged::decode(&question).unwrap() {
            DraftQuestion::Read(trace) => pack_draft(seals.iter().find(|it| it.trace == trace), &mut Packer::default()),
            DraftQuestion::Inquiry(_) => unreachable!(),
            // It has no time, and so examines only the first few hundred.
            DraftQuestion::Search(search) | DraftQuestion::Query(search) => {
                Drafts::new(seals.into_iter().map(Arc::new).collect()).search(&search, Instant::now())
            }
        };
        let answers: Vec<_> = self.state().drafts.iter().map(|seals| seals.clone().map(answer)).collect();
        stream::iter(answers).boxed()
    }

    async fn ask_about_rates(&self, question: SliceQuestion, _: Duration) -> Vec<Option<Bytes>> {
        let peers = self.state().peers.clone();
        let answers = futures::future::join_all(peers.iter().map(|peer| peer.answer_about_rates(question.clone())));
        answers.await.into_iter().map(Some).collect()
    }

    fn retentions(&self) -> backtrail_api::Retentions {
        [std::time::Duration::from_hours(72); _]
    }

    fn expired_before_unix_us(&self) -> u64 {
        self.now_unix_us() - 72 * 3_600_000_000
    }

    async fn keep(&self, keep: Keep) -> Result<(), Unavailable> {
        self.reach(0).map(|mut state| state.kept.push(keep))
    }

    fn abandoned_revisions(&self) -> u64 {
        0
    }

    async fn set_forwarded(&self, shard: u32, position: u64) -> Result<(), Unavailable> {
        self.reach(shard)?.forwarded[shard as usize] = position;
        Ok(())
    }

    async fn trigger(&self, trace: TraceId, related: Vec<TraceId>) -> Result<(), Unavailable> {
        self.reach(0)?.triggered.extend([trace].into_iter().chain(related));
        Ok(())
    }

    async fn remove_host(&self, id: backtrail_model::HostId) -> Result<(), Unavailable> {
        self.reach(0)?.fleet.hosts.retain(|host| backtrail_model::HostId::of(&host.entry.info.name) != id);
        Ok(())
    }

    async fn declare(&self, declaration: backtrail_api::Declaration) -> Result<(), Unavailable> {
        let fleet = &mut self.reach(0)?.fleet;
        fleet.is_unconfirmed = declaration == backtrail_api::Declaration::RosterInDoubt;
        if let backtrail_api::Declaration::Inventory(hosts) = declaration {
            fleet.inventory = Some(hosts);
        }
        Ok(())
    }

    async fn thresholds(&self, _: Option<u64>) -> Result<Vec<backtrail_model::ThresholdSummary>, Unavailable> {
        self.reach(0).map(|_| Vec::new())
    }

    async fn fleet(&self) -> Result<Fleet, Unavailable> {
        Ok(self.reach(0)?.fleet.clone())
    }

    async fn cluster(&self) -> serde_json::Value {
        serde_json::json!({})
    }
}
