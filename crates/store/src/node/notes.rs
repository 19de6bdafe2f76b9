//! What a node knows from coordinators without consensus: refused traces, and what is being collected.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::version::Build;
use backtrail_model::{Class, HostId, Refusal, RefusalReason, Text, TraceId};
use backtrail_wire::store::{AwaitedHosts, Unheard};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

/// Takes the answer for each place in a batch of queries.
type Asker = mpsc::UnboundedSender<(u64, Option<AwaitedHosts>, Arc<Unheard>)>;

/// Refusals are kept in two generations of this many. When the newer is full, the older is forgotten.
const GENERATION: usize = 1_800_000;
/// A coordinator's call for queries is answered after this long, even with none.
const LONGEST_POLL: Duration = Duration::from_secs(1);
/// A coordinator that has not called for this long is no longer asked.
const GONE: Duration = Duration::from_secs(2);
/// A coordinator that has stopped calling is listed as down for this long.
const LISTED_US: u64 = 24 * 3_600_000_000;
/// A coordinator that falls silent may have had traces that no report names yet. Their hosts report them, or offer them to
/// another, within this time.
const HANDED_ON: Duration = Duration::from_secs(5);
/// A coordinator with this many queries waiting is not asked more.
const MAX_QUERIES: usize = 65_536;

type Refusals = HashMap<TraceId, (Class, RefusalReason, HostId)>;

/// Whether a coordinator is collecting a trace.
#[derive(Debug, PartialEq, Eq)]
pub enum Collected {
    Yes(AwaitedHosts),
    /// With the hosts that each coordinator could not hear.
    No(Vec<Arc<Unheard>>),
    CannotKnow,
}

#[derive(Default)]
pub struct Notes {
    /// The newer generation first.
    refusals: Mutex<[Refusals; 2]>,
    coordinators: Mutex<HashMap<u64, Coordinator>>,
    /// When each coordinator last called this node or a peer, by the agreed time.
    heard: Mutex<BTreeMap<Text, u64>>,
    /// When each coordinator last called this node, by a clock that no peer's can disturb.
    called: Mutex<HashMap<Text, Instant>>,
    /// By the first of a run of queries.
    waiting: Mutex<BTreeMap<u64, Asker>>,
}

struct Coordinator {
    name: Text,
    zone: Option<Text>,
    weight: u8,
    build: Build,
    called: Instant,
    queries: Vec<(u64, TraceId)>,
    wake: Arc<Notify>,
}

/// Forgets a run of queries when their asker stops waiting.
struct Queries<'a>(&'a Notes, Range<u64>);

impl Drop for Queries<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1.start);
    }
}

impl Notes {
    pub fn add_refusals(&self, refusals: &[Refusal]) {
        let [newer, older] = &mut *self.refusals.lock();
        for &Refusal { trace, class, reason, host } in refusals {
            if newer.len() >= GENERATION {
                std::mem::swap(newer, older);
                newer.clear();
            }
            newer.insert(trace, (class, reason, host));
        }
    }

    pub fn refusals(&self, traces: &[TraceId]) -> Vec<Option<Refusal>> {
        let generations = self.refusals.lock();
        let find = |&trace: &TraceId| {
            let (class, reason, host) = *generations.iter().find_map(|generation| generation.get(&trace))?;
            Some(Refusal { trace, class, reason, host })
        };
        traces.iter().map(find).collect()
    }

    /// The names, weights and programs of the coordinators that are in touch.
    pub fn coordinators(&self) -> Vec<(Text, u8, Build)> {
        let mut coordinators = self.coordinators.lock();
        coordinators.retain(|_, coordinator| coordinator.called.elapsed() < GONE);
        let mut names: Vec<_> =
            coordinators.values().map(|known| (known.name.clone(), known.weight, known.build.clone())).collect();
        names.sort();
        names
    }

    /// The zone of each coordinator that is in touch.
    pub fn coordinator_zones(&self) -> Vec<Option<Text>> {
        let coordinators = self.coordinators.lock();
        coordinators.values().filter(|known| known.called.elapsed() < GONE).map(|known| known.zone.clone()).collect()
    }

    pub fn coordinators_heard(&self) -> Vec<(Text, u64)> {
        self.heard.lock().iter().map(|(name, &unix_us)| (name.clone(), unix_us)).collect()
    }

    /// Keeps the later time of each coordinator, and forgets those that have long been silent.
    pub fn merge_heard(&self, news: impl IntoIterator<Item = (Text, u64)>, now_unix_us: u64) {
        self.called.lock().retain(|_, called| called.elapsed() < HANDED_ON);
        let mut heard = self.heard.lock();
        for (name, unix_us) in news {
            let latest = heard.entry(name).or_default();
            *latest = unix_us.min(now_unix_us).max(*latest);
        }
        heard.retain(|_, unix_us| now_unix_us.saturating_sub(*unix_us) < LISTED_US);
    }

    /// The coordinators that were once in touch and are no longer, each with the length of its silence.
    pub fn down_coordinators(&self, now_unix_us: u64) -> Vec<(Text, Duration)> {
        let silence = |(name, unix_us): (Text, u64)| (name, Duration::from_micros(now_unix_us.saturating_sub(unix_us)));
        let in_touch: Vec<Text> = self.coordinators().into_iter().map(|(name, ..)| name).collect();
        self.coordinators_heard().into_iter().filter(|(name, _)| !in_touch.contains(name)).map(silence).collect()
    }

    pub fn coordinator_count(&self) -> usize {
        self.coordinators.lock().values().filter(|coordinator| coordinator.called.elapsed() < GONE).count()
    }

    pub async fn await_queries(
        &self,
        client: u64,
        name: Text,
        zone: Option<Text>,
        weight: u8,
        build: Build,
        now_unix_us: u64,
    ) -> Vec<(u64, TraceId)> {
        self.heard.lock().insert(name.clone(), now_unix_us);
        self.called.lock().insert(name.clone(), Instant::now());
        let wake = {
            let (mut coordinators, called) = (self.coordinators.lock(), Instant::now());
            coordinators.retain(|_, coordinator| coordinator.called.elapsed() < GONE);
            let new = || Coordinator { name, zone, weight, build, called, queries: Vec::new(), wake: Arc::default() };
            let known = coordinators.entry(client).or_insert_with(new);
            (known.weight, known.called) = (weight, called);
            known.wake.clone()
        };
        timeout(LONGEST_POLL, wake.notified()).await.ok();
        self.coordinators.lock().get_mut(&client).map(|known| std::mem::take(&mut known.queries)).unwrap_or_default()
    }

    pub fn take_answers(&self, answers: Vec<(u64, Option<AwaitedHosts>)>, unheard: Arc<Unheard>) {
        let waiting = self.waiting.lock();
        for (query, pending) in answers {
            waiting
                .range(..=query)
                .next_back()
                .map(|(first, asker)| asker.send((query - first, pending, unheard.clone())));
        }
    }

    /// Whether a coordinator that may hold a trace cannot be asked: one has just fallen silent, or all have.
    pub fn lacks_coordinator(&self) -> bool {
        let has_just_left = self.called.lock().values().any(|called| (GONE..HANDED_ON).contains(&called.elapsed()));
        has_just_left || (self.coordinator_count() == 0 && !self.heard.lock().is_empty())
    }

    /// For each trace, what the coordinators that are in touch say within `patience`.
    pub async fn are_collected(&self, traces: &[TraceId], patience: Duration) -> Vec<Collected> {
        let ((sender, mut answers), first) = (mpsc::unbounded_channel(), rand::random::<u64>() / 2);
        let queries = Queries(self, first..first + traces.len() as u64);
        self.waiting.lock().insert(first, sender);
        let mut asked = 0;
        for coordinator in self.coordinators.lock().values_mut().filter(|it| it.called.elapsed() < GONE) {
            // One that is too far behind to be asked counts as not answering.
            if coordinator.queries.len() < MAX_QUERIES {
                coordinator.queries.extend(queries.1.clone().zip(traces.iter().copied()));
                coordinator.wake.notify_one();
            }
            asked += 1;
        }
        let (mut collected, mut awaited) = (vec![None; traces.len()], vec![asked; traces.len()]);
        let mut all_unheard = vec![Vec::new(); traces.len()];
        let mut open = if asked == 0 { 0 } else { traces.len() };
        let all = async {
            while open > 0
                && let Some((place, pending, unheard)) = answers.recv().await
            {
                if let Some(left) = awaited.get_mut(place as usize).filter(|left| **left > 0) {
                    *left = if pending.is_some() { 0 } else { *left - 1 };
                    collected[place as usize] = pending;
                    all_unheard[place as usize].extend((unheard.count > 0).then_some(unheard));
                    open -= usize::from(*left == 0);
                }
            }
        };
        timeout(patience, all).await.ok();
        let conclude = |(answer, unheard)| match answer {
            (Some(hosts), _) => Collected::Yes(hosts),
            (None, 0) => Collected::No(unheard),
            (None, _) => Collected::CannotKnow,
        };
        collected.into_iter().zip(awaited).zip(all_unheard).map(conclude).collect()
    }
}

#[test]
fn a_silent_coordinator_is_listed_by_a_node_that_only_heard_of_it_until_a_day_has_passed() {
    let (peer, restarted) = (Notes::default(), Notes::default());
    peer.merge_heard([("c".into(), 5_000_000), ("c".into(), 1_000_000)], 9_000_000);
    restarted.merge_heard(peer.coordinators_heard(), 9_000_000);
    assert_eq!(restarted.down_coordinators(9_000_000), [("c".into(), Duration::from_secs(4))]);
    restarted.merge_heard(peer.coordinators_heard(), 5_000_000 + LISTED_US);
    assert_eq!(restarted.coordinators_heard(), []);
}

#[tokio::test(start_paused = true)]
async fn a_peer_whose_clock_is_ahead_does_not_keep_a_retired_coordinator_awaited() {
    let notes = Notes::default();
    notes.await_queries(1, "present".into(), None, 1, Build::THIS, crate::unix_us()).await;
    notes.merge_heard([("retired".into(), u64::MAX)], crate::unix_us());
    assert!(!notes.lacks_coordinator());
}
