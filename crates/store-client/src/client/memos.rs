//! What coordinators remember of the store across their restarts.
//!
//! A coordinator has no disk. So it signs a *memo* of the layout and of what each group has committed, and its agents keep
//! that. Each hands its last memo to every coordinator that it links to, which so learns:
//!
//! - that a cluster is only a trial of the live one's backup, even while the live one is down;
//! - that the store had grown, if its first node is rolled back to when it was alone;
//! - the commits that the store must still have;
//! - that a restored cluster has come after this one, which therefore lacks all that was stored there.
//!
//! A commit stays in the memos until a later leader of its group has [accounted](Request::AccountFor) for it. So a rollback
//! is noticed however late its witness calls.
//!
//! The store [endorses](Request::Endorse) each memo's commits. They count by that alone once the signer's key is revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::Unavailable;
use backtrail_node::{Role, Security, blocking, throttled};
use backtrail_wire::store::Memo;
use backtrail_wire::tagged;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::untrusted::Untrusted;
use super::{Shared, StoreClient};
use crate::Group;
use crate::beat::BEAT;
use crate::cluster_id::ClusterId;
use crate::generation::Generation;
use crate::layout::Layout;
use crate::protocol::{ENDORSES_SINCE, Request};
use crate::view::Commit;

/// The fleet's group commits hosts' statuses all the time, so a memo with no other news is made only this often.
const QUIET_PERIOD: Duration = Duration::from_secs(2);
/// Agents that run have dialled a new coordinator by then.
pub(super) const FIRST_MEMO_WAIT: Duration = Duration::from_millis(2500);
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_PROVEN_AT_ONCE: usize = 256;

/// By group, the last known commit of each leader.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Commits(BTreeMap<Group, Vec<Commit>>);

impl Commits {
    fn add(&mut self, group: Group, commit: Commit) {
        let known = self.0.entry(group).or_default();
        if !known.iter().any(|known| known.covers(commit)) {
            known.retain(|&known| !commit.covers(known));
            known.push(commit);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Contents {
    layout: Layout,
    commits: Commits,
    /// If the cluster is a restored one, those that coordinators used before it.
    #[serde(default)]
    former: BTreeSet<ClusterId>,
    /// The store's MAC on [`Self::testimony`].
    #[serde(default)]
    endorsement: Option<Bytes>,
}

impl Contents {
    /// What it says of the store's history.
    fn testimony(&self) -> Bytes {
        crate::encode(&(self.layout.cluster, self.layout.version, &self.commits, &self.former)).into()
    }

    /// With a checksum, since there is no signature without TLS.
    fn sign(&self, security: &Security) -> Option<Bytes> {
        let bytes = tagged::encode(self);
        security.sign([&xxh3_64(&bytes).to_le_bytes()[..], &bytes].concat().into())
    }

    /// With whether its signer is trusted.
    fn read(memo: &[u8], security: &Security) -> Option<(Self, bool)> {
        let verified = security.verify(memo, Role::Coordinator);
        let message = verified.clone().or_else(|| Security::unverified(memo))?;
        let (checksum, bytes) = message.split_first_chunk()?;
        Some((tagged::decode(bytes).ok().filter(|_| *checksum == xxh3_64(bytes).to_le_bytes())?, verified.is_some()))
    }

    fn has_same_shards(&self, other: &Self) -> bool {
        let shards = ..self.layout.shards();
        self.commits.0.range(shards).eq(other.commits.0.range(shards))
    }
}

#[derive(Default)]
pub(super) struct Memos {
    state: Mutex<State>,
    arrival: Notify,
    first_wait: CancellationToken,
}

#[derive(Default)]
struct State {
    unread: Vec<Bytes>,
    /// `None` unless it takes account of every memo that has come.
    present: Option<Memo>,
    commits: BTreeMap<ClusterId, Commits>,
    /// For each recalled cluster, its layout's version and its [`Contents::former`].
    lineages: BTreeMap<ClusterId, (u64, BTreeSet<ClusterId>)>,
    /// The memos whose signer is not trusted, until the store has been asked about them.
    unproven: Vec<Contents>,
    untrusted: Untrusted,
}

impl State {
    fn believe(&mut self, Contents { layout, commits, former, .. }: Contents) {
        let (version, all_former) = self.lineages.entry(layout.cluster).or_default();
        *version = layout.version.max(*version);
        all_former.extend(former);
        let known = self.commits.entry(layout.cluster).or_default();
        commits.0.into_iter().for_each(|(group, all)| all.into_iter().for_each(|commit| known.add(group, commit)));
    }

    /// Gives the cluster's groups the commits to account for that come from no believed memo of its own.
    fn add_other_commits(&mut self, layout: &Layout) {
        let known = self.commits.entry(layout.cluster).or_default();
        let untrusted = self.untrusted.take_due().into_iter().filter(|((cluster, _), _)| *cluster == layout.cluster);
        untrusted.for_each(|((_, group), commit)| known.add(group, commit));
        let present = layout.cluster;
        let later = self.lineages.extract_if(.., |cluster, (_, former)| {
            !cluster.is_trial() && (cluster.replaces(present) || former.contains(&present))
        });
        for (_, (term, _)) in later {
            let elsewhere = Commit { term, leader: 0, position: u64::MAX, first_dated: None };
            (0..=layout.fleet_group()).for_each(|group| known.add(group, elsewhere));
        }
    }

    fn former(&self, present: ClusterId) -> BTreeSet<ClusterId> {
        let known = self.commits.keys().chain(self.lineages.values().flat_map(|(_, former)| former)).copied();
        known.filter(|cluster| present.is_restored() && *cluster != present).collect()
    }
}

/// The last memo that this process made.
struct Made {
    memo: Memo,
    contents: Contents,
    at: Instant,
}

impl StoreClient {
    /// Takes a memo that an agent has kept.
    pub fn recall(&self, memo: Bytes) {
        let mut state = self.shared.memos.state.lock();
        state.unread.push(memo);
        state.present = None;
        self.shared.memos.arrival.notify_one();
    }

    /// The memo for agents to keep in place of theirs. There is none while this client does not see the store at work.
    pub fn memo(&self) -> Option<Memo> {
        self.shared.memos.state.lock().present.clone()
    }
}

impl Shared {
    /// The layout with which this client begins to write. If that may be a trial's, it first gives a memo the time to say so.
    pub(super) async fn first_layout(self: &Arc<Self>) -> Arc<Layout> {
        let layout = self.view.wait_for_layout().await;
        if layout.cluster.is_restored()
            && self.view.seeds().any(|seed| !layout.members.contains_key(&seed.advertised()))
        {
            timeout(FIRST_MEMO_WAIT, self.memos.first_wait.cancelled()).await.ok();
            self.memos.first_wait.cancel();
        }
        let (layout, this) = (self.view.wait_for_layout().await, self.clone());
        let first = layout.cluster;
        self.spawn(async move {
            this.view.until_back_from_trial(first).await;
            this.misled.cancel();
        });
        layout
    }

    pub(super) async fn keep_memos(self: Arc<Self>, security: Security) {
        let (mut made, mut checks) = (None, BTreeMap::<Group, JoinHandle<()>>::new());
        loop {
            self.read_memos(&security).await;
            let layout = self.view.layout().filter(|layout| layout.cluster.is_closed());
            if let Some(layout) = &layout {
                self.prove_memos(layout).await;
                self.memos.state.lock().add_other_commits(layout);
            }
            for (layout, group) in layout.iter().flat_map(|it| (0..=it.fleet_group()).map(move |group| (it, group))) {
                let due = self.observe(layout, group).unwrap_or_default();
                if !due.is_empty() && checks.get(&group).is_none_or(JoinHandle::is_finished) {
                    checks.insert(group, tokio::spawn(self.clone().check(layout.cluster, group, due)));
                }
            }
            let memo = async { self.make_memo(&*layout?, &mut made, &security).await }.await;
            {
                let mut state = self.memos.state.lock();
                let is_waiting = !state.unread.is_empty() || !state.unproven.is_empty() || state.untrusted.is_waiting();
                state.present = memo.filter(|_| !is_waiting);
            }
            timeout(BEAT / 2, self.memos.arrival.notified()).await.ok();
        }
    }

    async fn read_memos(self: &Arc<Self>, security: &Security) {
        let unread = std::mem::take(&mut self.memos.state.lock().unread);
        for memo in unread {
            let security = security.clone();
            let Some((contents, is_trusted)) = blocking(move || Contents::read(&memo, &security)).await else {
                throttled!(warn, "an agent's memo of the store is damaged; ignoring it");
                continue;
            };
            if is_trusted {
                self.view.recall(&contents.layout);
                self.memos.first_wait.cancel();
                let mut state = self.memos.state.lock();
                state.untrusted = Untrusted::Closed;
                state.believe(contents);
            } else {
                throttled!(warn, "the signer of an agent's memo of the store is not trusted");
                self.memos.state.lock().unproven.push(contents);
            }
        }
    }

    async fn endorse(&self, layout: &Layout, contents: &Contents) -> Result<Option<Bytes>, Unavailable> {
        if layout.cluster_version < ENDORSES_SINCE {
            return Ok(None);
        }
        self.view.call_leader(layout.fleet_group(), &Request::Endorse(contents.testimony()), None, BEAT).await
    }

    /// Believes the unproven memos that the store has endorsed. Those about which it cannot be asked stay.
    async fn prove_memos(&self, layout: &Layout) {
        let some: Vec<_> = {
            let State { unproven, untrusted, .. } = &mut *self.memos.state.lock();
            if layout.cluster_version < ENDORSES_SINCE {
                for Contents { layout, commits, .. } in unproven.drain(..) {
                    for (group, all) in commits.0 {
                        all.into_iter().for_each(|commit| untrusted.add(layout.cluster, group, commit));
                    }
                }
            }
            unproven.retain(|contents| contents.endorsement.is_some());
            unproven.split_off(unproven.len().saturating_sub(MOST_PROVEN_AT_ONCE))
        };
        let answers = join_all(some.iter().map(|contents| self.endorse(layout, contents))).await;
        let mut state = self.memos.state.lock();
        for (contents, answer) in some.into_iter().zip(answers) {
            match answer {
                Ok(endorsement) if endorsement == contents.endorsement => state.believe(contents),
                Ok(_) => {}
                Err(_) => state.unproven.push(contents),
            }
        }
    }

    /// Notes what the group's leader has applied, and returns the commits that this does not cover.
    ///
    /// A leader in an earlier era may be a node that was rolled back alone. It must wait for the others, and not go on without them.
    fn observe(&self, layout: &Layout, group: Group) -> Option<Vec<Commit>> {
        let leader = self.view.leader(group)?.fresh().filter(|status| status.cluster == Some(layout.cluster))?;
        let is_behind = Generation::of(leader.layout_version).has_earlier_era_than(Generation::of(layout.version));
        let &(_, applied) = leader.commits.iter().find(|(led, _)| *led == group && !is_behind)?;
        let mut state = self.memos.state.lock();
        let known = state.commits.entry(layout.cluster).or_default();
        known.add(group, applied);
        Some(known.0[&group].iter().copied().filter(|&commit| !applied.covers(commit)).collect())
    }

    async fn check(self: Arc<Self>, cluster: ClusterId, group: Group, due: Vec<Commit>) {
        let request = Request::AccountFor((cluster, group, due.clone()));
        if self.view.call_leader::<()>(group, &request, None, PATIENCE).await.is_ok() {
            let mut state = self.memos.state.lock();
            state.commits.entry(cluster).or_default().0.entry(group).or_default().retain(|it| !due.contains(it));
        }
    }

    async fn make_memo(&self, layout: &Layout, made: &mut Option<Made>, security: &Security) -> Option<Memo> {
        self.view.leader(layout.fleet_group())?.fresh().filter(|leader| leader.layout_version == layout.version)?;
        let commits = self.memos.state.lock().commits.get(&layout.cluster)?.clone();
        let former = self.memos.state.lock().former(layout.cluster);
        let mut contents = Contents { layout: layout.clone(), commits, former, endorsement: None };
        let alike = made.as_ref().filter(|made| made.contents.layout == *layout);
        let is_current = |made: &Made| {
            let is_same = (&made.contents.commits, &made.contents.former) == (&contents.commits, &contents.former);
            (is_same || (made.contents.has_same_shards(&contents) && made.at.elapsed() < QUIET_PERIOD))
                && (made.contents.endorsement.is_some() || layout.cluster_version < ENDORSES_SINCE)
        };
        if !alike.is_some_and(is_current) {
            let serial = made.as_ref().map_or(0, |made| made.memo.serial) + 1;
            let layout_serial = alike.map_or(serial, |made| made.memo.layout_serial);
            // A memo with newer commits is worth more than an endorsement, which the next round asks for again.
            contents.endorsement = self.endorse(layout, &contents).await.ok().flatten();
            let memo = Memo { bytes: contents.sign(security)?, serial, layout_serial };
            *made = Some(Made { memo, contents, at: Instant::now() });
        }
        made.as_ref().map(|made| made.memo.clone())
    }
}
