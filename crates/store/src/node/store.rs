//! A node as the HTTP API sees it: any shard can be read through any node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use backtrail_api::{Absence, Commit, Docket, Fleet, Glance, Losses, Replica, Revision, Store, Unavailable};
use backtrail_model::{Class, HostId, Text, TraceId};
use backtrail_pack::Extent;
use backtrail_wire::inquiry::{Keep, SliceQuestion};
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::join_all;
use futures::stream::BoxStream;
use openraft::LogIdOptionExt;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::Context;
use crate::handshake::Testimony;
use crate::placement::Body;
use crate::protocol::{Inner, Request};
use crate::raft::Group;
use crate::rpc::Message;
use crate::shard::History;
use crate::unavailable;
use crate::view::{Live, Peer, View};

/// Long enough for an election, and another if a second fault spoils it.
pub(super) const PATIENCE: Duration = Duration::from_secs(4);
/// How long a replica is waited for when there is another way to answer.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_millis(400);
const ASK_PATIENCE: Duration = Duration::from_secs(10);
const OVERDUE_PAUSE: Duration = Duration::from_millis(100);

impl Context {
    pub async fn at_leader<T: DeserializeOwned>(&self, group: Group, request: Inner) -> Result<T, Unavailable> {
        self.view.call_leader(group, &request.into(), None, PATIENCE).await
    }

    /// The live nodes that hold some of the group: the leader, then the furthest ahead, and last any that are slow.
    pub(super) fn holders(&self, group: Group) -> Vec<Arc<Peer>> {
        self.holders_among(self.view.live(), group)
    }

    pub(super) fn holders_among(&self, live: Vec<Live>, group: Group) -> Vec<Arc<Peer>> {
        let live = View::in_latest_generation(live, group).into_iter();
        let mut holders: Vec<_> = live.filter_map(|(peer, one)| Some((one.replica(group)?.applied?, peer))).collect();
        let leader = self.view.leader(group).map(|leader| leader.address.clone());
        holders.sort_by_cached_key(|(applied, peer)| {
            let is_follower = leader.as_ref() != Some(&peer.address);
            (peer.is_late(), peer.is_slow(), is_follower, peer.is_avoided(), std::cmp::Reverse(*applied))
        });
        holders.into_iter().map(|(_, peer)| peer).collect()
    }

    fn is_own(&self, peer: &Peer) -> bool {
        peer.seen().status.is_some_and(|status| status.address == self.address)
    }

    pub(super) async fn current(
        &self,
        shard: Group,
        traces: &[TraceId],
        patience: Duration,
    ) -> Result<Vec<History>, Unavailable> {
        let own = async {
            let replica = self.replica(shard).ok()?;
            replica.leadership().ok()?;
            timeout(SHORT_PATIENCE, replica.barrier()).await.ok()?.ok()?;
            replica.histories(traces.into()).await.ok()
        };
        if let Some(histories) = own.await {
            return Ok(histories);
        }
        let request = Inner::Histories { shard, traces: traces.into(), current: true };
        self.view.call_leader(shard, &request.into(), None, patience).await
    }

    /// For each trace, the most revisions that any replica has applied, unless they are behind any replica's horizon. Slow
    /// replicas are asked only if the others lack a trace.
    async fn committed(&self, shard: Group, traces: &[TraceId], patience: Duration) -> Vec<Vec<Revision>> {
        // A node that has just started may have been away while these expired.
        timeout(SHORT_PATIENCE, self.view.until_all_tried()).await.ok();
        let request = Inner::Histories { shard, traces: traces.into(), current: false };
        let (request, live) = (Message::new(&Request::from(request), []), self.view.live_in_latest_generation(shard));
        let holders = live.iter().filter(|(_, status)| status.replica(shard).is_none_or(|one| one.applied.is_some()));
        let (slow, quick): (Vec<_>, Vec<_>) = holders.map(|(peer, _)| peer).partition(|peer| peer.is_slow());
        let horizons = live.iter().filter_map(|(_, status)| Some(status.replica(shard)?.horizon.position));
        let (horizon, mut most) = (horizons.max().unwrap_or(0), vec![Vec::new(); traces.len()]);
        let mut deleted = Vec::new();
        for peers in [quick, slow] {
            let calls = peers.iter().map(|peer| peer.questions.call::<Vec<History>>(request.clone(), patience));
            for (histories, _) in join_all(calls).await.into_iter().flatten() {
                for (place, (most, history)) in most.iter_mut().zip(histories).enumerate() {
                    deleted.extend(matches!(history, History::Deleted(_)).then_some(place));
                    let History::Revisions(revisions) = history else { continue };
                    let is_kept = revisions.iter().flat_map(Revision::entries).all(|part| part.position > horizon);
                    if is_kept && Revision::count(&revisions) > Revision::count(most) {
                        *most = revisions;
                    }
                }
            }
            if most.iter().all(|revisions| !revisions.is_empty()) {
                break;
            }
        }
        deleted.into_iter().for_each(|place| most[place].clear());
        most.iter_mut().flatten().for_each(|revision| revision.is_unconfirmed = true);
        most
    }

    /// The answer to a call that has one part beside it, from the first other replica that gives it.
    async fn elsewhere(
        &self,
        shard: Group,
        request: Message,
        patience: Duration,
        mut problem: Unavailable,
    ) -> Result<Bytes, Unavailable> {
        for peer in self.holders(shard).into_iter().filter(|peer| !self.is_own(peer)) {
            match part_from(&peer, request.clone(), patience).await {
                Ok(part) => return Ok(part),
                Err(error) => problem = error,
            }
        }
        Err(problem)
    }

    /// A part of a pack from another replica. A node whose status is only overdue may have it, and is waited for.
    async fn part_elsewhere(
        &self,
        shard: Group,
        request: Message,
        mut problem: Unavailable,
    ) -> Result<Bytes, Unavailable> {
        let (began, is_overdue) = (Instant::now(), || self.view.peers().iter().any(|peer| peer.is_overdue()));
        loop {
            let was_overdue = is_overdue();
            problem = match self.elsewhere(shard, request.clone(), PATIENCE, problem).await {
                Err(problem) if (was_overdue || is_overdue()) && began.elapsed() < PATIENCE => problem,
                answer => return answer,
            };
            sleep(OVERDUE_PAUSE).await;
        }
    }

    /// A checked part of a pack that another shard keeps.
    pub async fn read_body(&self, body: Body, extent: Extent) -> Result<Bytes, Unavailable> {
        let request = Message::new(&Request::from(Inner::BodyExtent(body, extent)), []);
        let here = async { self.replica(body.shard)?.body_extent(body, extent).await };
        here.or_else(|problem| self.part_elsewhere(body.shard, request, problem)).await
    }

    pub(super) async fn ask_here(&self, shard: Group, question: Bytes) -> Result<Bytes, Unavailable> {
        let replica = self.replica(shard)?;
        let api = self.api.lock().clone().filter(|_| replica.is_member());
        let api = api.ok_or_else(|| unavailable(format!("shard {shard} has no replica that answers")))?;
        let position = match timeout(SHORT_PATIENCE, replica.barrier()).await {
            Ok(Ok(applied)) => applied.index,
            _ => self.at_leader(shard, Inner::Barrier(shard)).await?,
        };
        let caught_up = timeout(SHORT_PATIENCE, replica.wait_until_applied(position)).await;
        caught_up.map_err(|_| unavailable(format!("shard {shard} on {} is behind", self.name)))?;
        api.answer(shard, question).await
    }
}

/// The one part that comes beside the node's answer.
pub(super) async fn part_from(peer: &Peer, request: Message, patience: Duration) -> Result<Bytes, Unavailable> {
    Ok(peer.while_live(peer.extents.call::<()>(request, patience)).await?.1.pop().unwrap_or_default())
}

#[async_trait]
impl Store for Context {
    fn shards(&self) -> u32 {
        self.view.layout().map_or(1, |layout| layout.shards())
    }

    fn now_unix_us(&self) -> u64 {
        self.now_us()
    }

    async fn revisions(&self, shard: u32, traces: &[TraceId]) -> Vec<Result<Vec<Revision>, Unavailable>> {
        let all_known = |histories: Vec<History>| histories.into_iter().map(History::revisions).map(Ok).collect();
        if self.view.leader(shard).is_some_and(|leader| !leader.is_slow())
            && let Ok(histories) = self.current(shard, traces, SHORT_PATIENCE).await
        {
            return all_known(histories);
        }
        let committed = self.committed(shard, traces, SHORT_PATIENCE).await;
        if committed.iter().all(|revisions| !revisions.is_empty()) {
            return committed.into_iter().map(Ok).collect();
        }
        match self.current(shard, traces, PATIENCE).await {
            Ok(histories) => all_known(histories),
            Err(problem) => {
                // No other way is left, so a replica that was too busy to answer is now waited for.
                let again = self.committed(shard, traces, PATIENCE).await;
                let known = |(first, second): (Vec<_>, Vec<_>)| {
                    [second, first].into_iter().find(|revisions| !revisions.is_empty()).ok_or_else(|| problem.clone())
                };
                committed.into_iter().zip(again).map(known).collect()
            }
        }
    }

    async fn glance(&self, traces: &[TraceId]) -> Vec<Option<Glance>> {
        self.glance_anywhere(traces).await
    }

    async fn current_revisions(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Vec<Revision>>, Unavailable> {
        Ok(self.current(shard, traces, PATIENCE).await?.into_iter().map(History::revisions).collect())
    }

    async fn absences(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Absence>, Unavailable> {
        self.explain_absences(shard, traces).await
    }

    async fn may_have_lost(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<bool>, Unavailable> {
        let absences: Vec<Absence> =
            self.at_leader(shard, Inner::Absences { shard, traces: traces.into(), current: true }).await?;
        Ok(absences.iter().map(|absence| *absence == Absence::MaybeLost).collect())
    }

    async fn host_names(&self, hosts: Vec<HostId>) -> Result<Vec<Option<Text>>, Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::HostNames(hosts)).await
    }

    async fn read(&self, shard: u32, position: u64, extent: Extent) -> Result<Bytes, Unavailable> {
        let problem = match async { self.replica(shard)?.extent(position, extent).await }.await {
            Ok(part) => return Ok(part),
            Err(problem) => problem,
        };
        let request = Message::new(&Request::from(Inner::Extent { shard, position, extent }), []);
        self.part_elsewhere(shard, request, problem).await
    }

    async fn is_lost(&self, shard: u32, position: u64, extent: Extent) -> bool {
        let Ok(replica) = self.replica(shard) else { return false };
        replica.has_lost(position, extent).await
    }

    async fn read_once(&self, shard: u32, parts: &[(u64, Extent)]) -> Vec<Result<Bytes, Unavailable>> {
        let mut here = async { self.replica(shard)?.extents_once(parts.into()).await }.await.unwrap_or_default();
        here.resize(parts.len(), None);
        let reading = parts.iter().zip(here).map(|(&(position, extent), here)| async move {
            if let Some(part) = here { Ok(part) } else { self.read(shard, position, extent).await }
        });
        join_all(Vec::from_iter(reading)).await
    }

    async fn packs(&self, shard: u32, wanted: &[(u64, usize)]) -> Vec<Option<Bytes>> {
        let here = async { self.replica(shard)?.packs_once(wanted.into()).await };
        here.await.unwrap_or_else(|_| vec![None; wanted.len()])
    }

    fn moved(&self) -> Option<&dyn backtrail_api::MovedTraces> {
        let may_move = self.bucket.is_some() && self.view.cluster_version() >= backtrail_archive::FIRST_VERSION;
        (may_move || self.has_moved.load(std::sync::atomic::Ordering::Relaxed)).then_some(self)
    }

    fn disk_bytes(&self) -> (u64, u64) {
        let disk = self.disk();
        (disk.used, disk.capacity)
    }

    fn replicas(&self) -> Vec<Replica> {
        let held = Context::replicas(self).into_iter().filter(|one| one.group < self.shards() && one.is_member());
        let describe = |replica: Arc<crate::replica::Replica>| Replica {
            shard: replica.group,
            leads: replica.leadership().is_ok(),
            oldest_position: replica.log.purged().next_index(),
            horizon: replica.horizon().position,
            forwarded: replica.forwarded.load(std::sync::atomic::Ordering::Relaxed),
        };
        held.map(describe).collect()
    }

    fn losses(&self, shard: u32) -> Result<Losses, Unavailable> {
        Ok(self.replica(shard)?.losses())
    }

    fn docket(&self, shard: u32) -> Result<Docket, Unavailable> {
        self.replica(shard)?.docket().cloned()
    }

    async fn commits(&self, shard: u32, after: u64, limit: usize) -> Result<Vec<Commit>, Unavailable> {
        self.replica(shard)?.commits(after, limit).await
    }

    async fn ask(&self, shard: u32, question: Bytes) -> Result<Bytes, Unavailable> {
        let request = Message::new(&Request::from(Inner::Ask(shard)), [question.clone()]);
        let quick_leader = self.view.leader(shard).filter(|it| !it.is_late() && !it.is_slow() && !self.is_own(it));
        if let Some(leader) = quick_leader
            && let Ok(answer) = part_from(&leader, request.clone(), ASK_PATIENCE).await
        {
            return Ok(answer);
        }
        match self.ask_here(shard, question).await {
            Err(problem) if self.view.leader(shard).is_some() => {
                self.elsewhere(shard, request, ASK_PATIENCE, problem).await
            }
            answer => answer,
        }
    }

    fn ask_coordinators(&self, question: Bytes, patience: Duration) -> BoxStream<'static, Option<Bytes>> {
        self.drafts.ask(&question, patience)
    }

    async fn ask_about_rates(&self, question: SliceQuestion, patience: Duration) -> Vec<Option<Bytes>> {
        let request = &Message::new(&Request::from(Inner::Rates(question)), []);
        let others = self.view.live().into_iter().filter(|(peer, _)| !self.is_own(peer));
        let ask = |(peer, _): (Arc<Peer>, _)| async move {
            peer.extents.call::<()>(request.clone(), patience).await.ok()?.1.pop()
        };
        futures::future::join_all(others.map(ask)).await
    }

    fn expired_before_unix_us(&self) -> u64 {
        let poll = self.poll_clocks();
        let has_quorum = self.view.layout().is_some_and(|layout| 2 * poll.opinions.len() > layout.members.len());
        if has_quorum { self.act_on(&poll).expired_before_us } else { 0 }
    }

    fn retentions(&self) -> backtrail_api::Retentions {
        let retention = self.class_retention(self.poll_clocks().agreement);
        backtrail_model::Category::ALL.map(|class| retention(Some(class)))
    }

    async fn keep(&self, keep: Keep) -> Result<(), Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::Keep(keep.into())).await
    }

    fn abandoned_revisions(&self) -> u64 {
        self.metrics.unforwarded.get()
    }

    async fn set_forwarded(&self, shard: u32, position: u64) -> Result<(), Unavailable> {
        self.at_leader(shard, Inner::Forwarded { shard, position }).await
    }

    async fn trigger(&self, trace: TraceId, related: Vec<TraceId>) -> Result<(), Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::Trigger { trace, sequence: rand::random(), related }).await
    }

    async fn remove_host(&self, host: HostId) -> Result<(), Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::RemoveHost(host)).await
    }

    async fn declare(&self, declaration: backtrail_api::Declaration) -> Result<(), Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::Declare(declaration)).await
    }

    async fn fleet(&self) -> Result<Fleet, Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::Fleet).await
    }

    async fn thresholds(
        &self,
        news_since_unix_ms: Option<u64>,
    ) -> Result<Vec<backtrail_model::ThresholdSummary>, Unavailable> {
        self.at_leader(self.layout()?.fleet_group(), Inner::Thresholds(news_since_unix_ms)).await
    }

    async fn cluster(&self) -> serde_json::Value {
        let Ok(layout) = self.layout() else { return json!({}) };
        let poll = self.poll_clocks();
        let stores = layout.members.iter().map(|(address, standing)| {
            let seen = self.view.peer(address).seen();
            let (fresh, places) = (seen.fresh(), layout.places.iter().filter(|nodes| nodes.contains(address)));
            let replicas = fresh.iter().flat_map(|status| status.replicas.iter().flatten());
            // A node loses its places as soon as it is told to leave, long before the others have its replicas.
            let still_held = if layout.is_leaving(address) { self.view.groups_with(address).len() } else { 0 };
            let dissent = poll.dissent(address).filter(|_| fresh.is_some());
            let subjects = dissent.iter().flat_map(|dissent| dissent.subjects());
            json!({
                "name": seen.status.as_ref().map(|status| &status.name),
                "address": address,
                "zone": layout.zones.get(address),
                "build": seen.status.as_ref().map(|status| &status.build),
                "up": fresh.is_some(),
                "standing": standing,
                "abandoned": layout.is_abandoned(address),
                "slow": fresh.is_some() && self.view.peer(address).is_slow(),
                "replicas": places.count().max(still_held),
                "leads": replicas.clone().filter(|replica| replica.lead.is_some()).count(),
                "waiting": replicas.filter(|replica| !replica.is_running).count(),
                "disk_used_bytes": fresh.map(|status| status.disk.used),
                "disk_capacity_bytes": fresh.map(|status| status.disk.capacity),
                "clock_offset_ms": dissent.map(|dissent| dissent.clock_offset_us / 1000),
                "retention_seconds": fresh.map(|status| status.retention.as_secs()),
                "disagrees": subjects.filter_map(|(name, disagrees)| disagrees.then_some(name)).collect::<Vec<_>>(),
                "admits": fresh.and_then(|status| status.disk.admits()).map(Class::name),
            })
        });
        let voters = |group| {
            let status = self.view.leader(group)?.fresh()?;
            let membership = Testimony::of(status.replica(group)?)?.membership;
            let addresses = membership.voter_ids().filter_map(|id| Some(membership.get_node(&id)?.addr.clone()));
            Some(addresses.collect::<Vec<_>>())
        };
        let groups = layout.places.iter().zip(0..).map(|(nodes, group)| {
            json!({
                "shard": (group < layout.shards()).then_some(group),
                "nodes": nodes,
                "voters": voters(group),
                "leader": self.view.leader(group).map(|leader| leader.address.clone()),
                "current": self.view.lead(group).map_or(0, |lead| lead.current.len()),
                "settled": self.view.lead(group).is_some_and(|lead| lead.is_settled),
            })
        });
        let coordinators = self
            .notes
            .coordinators()
            .into_iter()
            .map(|(name, weight, build)| json!({ "name": name, "weight": weight, "build": build }));
        let down = self.notes.down_coordinators(poll.agreement.unix_us).into_iter();
        let down = down.map(|(name, silence)| json!({ "name": name, "silent_ms": silence.as_millis() as u64 }));
        let by_class = backtrail_model::Category::ALL.into_iter().zip(self.retentions());
        let by_class = by_class.map(|(class, time)| (class.name().into(), time.as_secs().into()));
        json!({
            "id": layout.cluster.to_string(),
            "cluster_version": layout.cluster_version,
            "stores": stores.collect::<Vec<_>>(),
            "groups": groups.collect::<Vec<_>>(),
            "zones": self.zone_outlooks(&layout),
            "coordinators": coordinators.collect::<Vec<_>>(),
            "down_coordinators": down.collect::<Vec<_>>(),
            "missing_replicas": self.missing_replicas(&layout),
            "leaderless_groups": self.leaderless_groups(&layout),
            "retention_seconds": poll.agreement.retention.as_secs(),
            "class_retention_seconds": serde_json::Map::from_iter(by_class),
            "has_bucket": self.moved().is_some(),
        })
    }
}
