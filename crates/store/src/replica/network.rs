//! Raft's messages, sent and received.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_api::Unavailable;
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture, ready};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{BasicNode, EntryPayload, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::pipeline::pipeline;
use super::{Replica, storage};
use crate::beat::BEAT;
use crate::disk::log::LONGEST_ELECTION;
use crate::node::Context;
use crate::protocol::{Appended, Inner, RaftRequest, Request};
use crate::raft::{Command, Entry, Group, LogId, Types, Vote, node_id};
use crate::rpc::Message;
use crate::space::Disk;
use crate::view::Peer;

const SMALL_PATIENCE: Duration = Duration::from_secs(1);
/// A node that stops answering has its connections reset long before this.
const BULK_PATIENCE: Duration = Duration::from_secs(30);
const OVERTAKEN_PATIENCE: Duration = Duration::from_secs(10);
const FAR_BEHIND_US: u64 = 2_000_000;
const UNPACED_BYTES: usize = 128 << 10;
/// A follower catches up more slowly while a commit takes a quarter of the 2 s that a write may, or a poll of that
/// follower a quarter of the shortest wait for a heartbeat.
const STRAINED_COMMIT: Duration = Duration::from_millis(500);
const STRAINED_POLL: Duration = Duration::from_millis(100);

pub struct Network {
    pub group: Group,
    pub context: Arc<Context>,
}

pub struct Client {
    peer: Arc<Peer>,
    group: Group,
    context: Arc<Context>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, _: u64, node: &BasicNode) -> Client {
        Client { peer: self.context.view.member(&node.addr), group: self.group, context: self.context.clone() }
    }
}

/// The places for the entries' packs, which travel beside them.
fn packs(entries: &mut [Entry]) -> impl Iterator<Item = &mut Bytes> {
    entries.iter_mut().filter_map(|entry| match &mut entry.payload {
        EntryPayload::Normal(command) => Some(&mut command.pack),
        _ => None,
    })
}

/// Whether the entries were committed without this follower, and it is slow or they are old and many bytes.
fn is_catching_up(request: &AppendEntriesRequest<Types>, follower: &Peer, context: &Context) -> bool {
    let commands = || request.entries.iter().filter_map(Command::of);
    let is_far_behind = || {
        commands().map(|command| command.pack.len()).sum::<usize>() > UNPACED_BYTES
            && commands().map(|command| command.unix_us).max() < Some(context.now_us().saturating_sub(FAR_BEHIND_US))
    };
    request.entries.last().is_some_and(|last| Some(last.log_id) <= request.leader_commit)
        && (follower.is_slow() || is_far_behind())
}

/// Whether the follower with this ID and disk has to do without the entries.
///
/// A full disk takes no packs. The exception is a voter's, while the group cannot commit without a full one: its leader
/// then proposes only corrections, and those in the log would block the expiry that makes room.
fn lacks_room(follower: u64, disk: Disk, request: &AppendEntriesRequest<Types>, replica: &Replica) -> bool {
    let is_voter = || replica.log.membership_at(u64::MAX).voter_ids().any(|voter| voter == follower);
    let has_packs = request.entries.iter().filter_map(Command::of).any(|it| !it.pack.is_empty());
    disk.is_full() && has_packs && !(is_voter() && replica.needs_full_voter())
}

impl Client {
    async fn call<T: DeserializeOwned>(
        &self,
        request: RaftRequest,
        packs: Vec<Bytes>,
    ) -> Result<T, Unreachable<Types>> {
        let Self { peer, group, .. } = self;
        // The library's timers run on until the replica has closed.
        if self.context.replica(*group).ok().is_none_or(|replica| replica.is_rewound()) {
            return Err(Unreachable::new(&crate::unavailable("this replica is closing")));
        }
        let is_bulk = !packs.is_empty() || matches!(request, RaftRequest::Snapshot(..));
        // A voter answers only once its vote is on its disk.
        let patience = if matches!(request, RaftRequest::Vote(_)) { LONGEST_ELECTION } else { SMALL_PATIENCE };
        let message = Message::new(&Request::from(Inner::Raft(*group, request.into())), packs);
        let answer = match is_bulk {
            true => peer.call_bulk(message, BULK_PATIENCE).await,
            false => peer.control.call(message, patience).await.map(|(answer, _)| answer),
        };
        answer.map_err(|error| Unreachable::new(&error))
    }

    /// It `may_overtake` an earlier append that has no answer yet.
    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
        may_overtake: bool,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let replica = self.context.replica(self.group).map_err(|error| Unreachable::new(&error))?;
        replica.leading.announced.fetch_max(request.leader_commit.map_or(0, |id| id.index), Relaxed);
        if self.peer.fresh().is_some_and(|status| lacks_room(node_id(&status.address), status.disk, &request, &replica))
        {
            return Err(Unreachable::new(&crate::unavailable("the follower has a full disk")).into());
        }
        let (is_paced, previous) = (is_catching_up(&request, &self.peer, &self.context), request.prev_log_id);
        // The library purges nothing that it is sending. Once the stream has failed, it purges and sends a snapshot.
        let expiring = async {
            sleep(if is_paced { Duration::ZERO } else { SMALL_PATIENCE }).await;
            while previous >= replica.log.base_last() {
                sleep(BEAT).await;
            }
            Err(Unreachable::new(&crate::unavailable("the entries that the follower lacks have expired")).into())
        };
        let sending = async {
            let append = self.append_now(request, may_overtake);
            let is_strained = || {
                replica.log.age(replica.applied().next_index()) > STRAINED_COMMIT
                    || self.peer.round_trip() > STRAINED_POLL
            };
            if is_paced { Box::pin(self.peer.catch_up.pace(append, is_strained)).await } else { append.await }
        };
        tokio::select! {
            biased;
            answer = sending => answer,
            failure = expiring => failure,
        }
    }

    async fn append_now(
        &self,
        mut request: AppendEntriesRequest<Types>,
        may_overtake: bool,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let packs =
            Vec::from_iter(packs(&mut request.entries).map(std::mem::take).chain(may_overtake.then(Bytes::new)));
        let token_of = |pack| self.context.passing.token_of(&self.peer.address, pack);
        let kept = Vec::from_iter(packs.iter().enumerate().filter_map(|(place, pack)| Some((place, token_of(pack)?))));
        if !kept.is_empty() {
            let mut others = packs.clone();
            kept.iter().for_each(|&(place, _)| others[place] = Bytes::new());
            let answer: Option<Appended> = self.call(RaftRequest::AppendKept((request.clone(), kept)), others).await?;
            if let Some(appended) = answer {
                return Ok(appended.into());
            }
        }
        Ok(self.call::<Appended>(RaftRequest::Append(request), packs).await?.into())
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.append(request, false).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        let is_empty = |request: &AppendEntriesRequest<Types>| request.entries.is_empty();
        let answers =
            pipeline(requests, is_empty, |request, may_overtake| client.append(request, may_overtake).boxed());
        ready(Ok(answers.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftRequest::Vote(request), Vec::new()).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftRequest::PreVote(request), Vec::new()).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        _cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        Ok(self.call(RaftRequest::Snapshot(vote, storage::base(&snapshot.meta, snapshot.snapshot)), Vec::new()).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftRequest::Transfer(request), Vec::new()).await?)
    }
}

impl Replica {
    pub async fn receive(&self, request: RaftRequest, beside: Vec<Bytes>) -> Result<Message, Unavailable> {
        self.while_open(self.handle(request, beside)).await?
    }

    async fn handle(&self, request: RaftRequest, beside: Vec<Bytes>) -> Result<Message, Unavailable> {
        let raft = self.raft()?;
        match request {
            RaftRequest::Append(request) => Ok(Message::answer(self.append_packs(request, beside).await?, [])),
            RaftRequest::AppendKept((request, kept)) => {
                let appending = self.with_kept(beside, &kept).map(|beside| self.append_packs(request, beside));
                Ok(Message::answer(OptionFuture::from(appending).await.transpose()?, []))
            }
            RaftRequest::Vote(request) | RaftRequest::PreVote(request) if request.last_log_id < self.least_backed() => {
                Err(self.problem("may have acknowledged entries that the candidate lacks"))
            }
            RaftRequest::Vote(request) => self.reply(raft.vote(request).await),
            RaftRequest::PreVote(request) => self.reply(raft.pre_vote(request).await),
            RaftRequest::Snapshot(vote, base) => {
                self.check_generation(&vote)?;
                self.reply(raft.install_full_snapshot(vote, storage::snapshot(base)).await)
            }
            RaftRequest::Transfer(_) if self.log.last() < *self.floor.lock() => {
                Err(self.problem("may have acknowledged entries that it lacks"))
            }
            RaftRequest::Transfer(request) => self.reply(raft.handle_transfer_leader(request).await),
        }
    }

    /// Puts the packs that this node has kept in their places. `None` if it lacks one.
    fn with_kept(&self, mut beside: Vec<Bytes>, kept: &[(usize, u64)]) -> Option<Vec<Bytes>> {
        for &(place, token) in kept {
            *beside.get_mut(place)? = self.context.passing.take(token)?;
        }
        self.context.metrics.spared_bytes.inc_by(kept.iter().map(|&(place, _)| beside[place].len() as u64).sum());
        Some(beside)
    }

    async fn append_packs(
        &self,
        mut request: AppendEntriesRequest<Types>,
        beside: Vec<Bytes>,
    ) -> Result<Appended, Unavailable> {
        self.check_generation(&request.vote)?;
        let mut beside = beside.into_iter();
        packs(&mut request.entries).zip(&mut beside).for_each(|(place, pack)| *place = pack);
        if self.lacks_room_for(&request) {
            return Err(self.problem("has a full disk"));
        }
        if beside.next().is_some() {
            let waiting = timeout(OVERTAKEN_PATIENCE, self.wait_until_appended(request.prev_log_id));
            waiting.await.map_err(|_| self.problem("still lacks the entries before these"))?;
        }
        self.raft()?.append_entries(request).await.map(Appended::from).map_err(|error| self.problem(error))
    }

    fn lacks_room_for(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let bytes: u64 = request.entries.iter().filter_map(Command::of).map(|it| it.pack.len() as u64).sum();
        let disk = (bytes > 0).then(|| self.context.expect_packs(bytes)).filter(|disk| disk.is_full());
        disk.is_some_and(|disk| self.context.has_just_filled() || lacks_room(self.context.id, disk, request, self))
    }

    async fn wait_until_appended(&self, id: Option<LogId>) {
        loop {
            let appended = self.appended.notified();
            if self.log.last() >= id {
                return;
            }
            appended.await;
        }
    }

    fn reply(&self, result: Result<impl serde::Serialize, impl std::fmt::Display>) -> Result<Message, Unavailable> {
        result.map(|answer| Message::answer(answer, [])).map_err(|error| self.problem(error))
    }
}
