//! One store node as this process sees it: the connections to it, its last status, and how quick it is.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use backtrail_model::Unavailable;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{HURRIED_POLL, View};
use crate::addressee::Addressee;
use crate::beat::BEAT;
use crate::bulk::{Bulk, FREE_COPY_AFTER};
use crate::catch_up::CatchUp;
use crate::delays::{Kind, Trouble};
use crate::protocol::Status;
use crate::rpc::{Dialer, Link, Message, outcome};
use crate::unavailable;

/// A poll has been missed once the last status is this old.
const LATE: Duration = Duration::from_millis(600);
/// A status counts for this long.
const FRESH: Duration = Duration::from_millis(1500);
/// A node's round trip is the median of its last few, of which at most one is taken in each beat.
const ROUND_TRIPS_KEPT: usize = 5;
/// A busy node's round trips are long for a second or two now and then, which delays its writes less than a takeover would.
const PASSING_SLOWNESS: Duration = Duration::from_secs(3);
/// Likewise a disk that stalls for a moment. Moving its node's leads and packs away and back takes 10 s of extra work.
const PASSING_LAG: Duration = Duration::from_millis(700);

/// What a process has heard from an address since it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contact {
    Never,
    /// A node that it must not hear.
    Foreign,
    /// A node whose disk has the layout of this version.
    Heard {
        saved_version: u64,
        is_live: bool,
    },
}

impl Contact {
    pub fn is_live(self) -> bool {
        matches!(self, Self::Heard { is_live: true, .. })
    }
}

pub struct Peer {
    pub address: String,
    view: Weak<View>,
    pub(super) addressee: Arc<Addressee>,
    /// For small calls, which never wait behind a pack.
    pub control: Link,
    pub(super) bulk: Bulk,
    /// For the packs that a gateway passes on. Their answers wait for appends, so appends must not wait for them.
    pub(super) passing: Bulk,
    /// For the API's questions and coordinators' reads, and for the bytes that the API reads.
    pub questions: Link,
    pub extents: Link,
    pub catch_up: CatchUp,
    /// Has the node polled now.
    pub(super) hurry: Notify,
    pub(super) seen: Mutex<Seen>,
    /// When each recent poll began, and how long it took.
    round_trips: Mutex<VecDeque<(Instant, Duration)>>,
    pub(super) slowness: Mutex<Trouble>,
    /// When that last began.
    pub(super) slow_since: Mutex<Instant>,
    /// It is slow, and falls behind on writes.
    pub(super) lagging: Mutex<Trouble>,
    /// When this process last found its own packs to the node to be slow.
    pub(super) slow_path_since: Mutex<Option<Instant>>,
}

#[derive(Clone)]
pub struct Seen {
    pub status: Option<Arc<Status>>,
    /// The last answer, if it came from a node that this process must not hear. The node then counts as gone.
    pub foreign: Option<Arc<Status>>,
    /// When that status was asked for, or else when this process learned of the node.
    pub asked: Instant,
    /// When its disk last had room for every class, or else when this process learned of the node.
    pub had_room: Instant,
    /// When that status arrived.
    pub answered: Instant,
    /// Since when no node of this cluster has listened at the address.
    pub refused: Option<Instant>,
    /// At least one poll has ended.
    pub was_tried: bool,
    /// It has answered before, and the last poll failed.
    pub(super) is_down: bool,
    /// Its last answer came from another cluster, however long ago.
    pub(super) is_elsewhere: bool,
}

impl Seen {
    pub fn fresh(&self) -> Option<&Arc<Status>> {
        self.status.as_ref().filter(|_| self.refused.is_none() && self.asked.elapsed() < FRESH)
    }
}

impl Peer {
    pub(super) fn new(view: Weak<View>, addressee: Arc<Addressee>, dialer: &Dialer, readers_dialer: &Dialer) -> Self {
        let (asked, had_room) = (Instant::now(), Instant::now());
        let seen = Seen {
            status: None,
            foreign: None,
            asked,
            answered: asked,
            had_room,
            refused: None,
            was_tried: false,
            is_down: false,
            is_elsewhere: false,
        }
        .into();
        let [questions, extents] = [(); _].map(|()| Link::new(&addressee, readers_dialer));
        let (control, [bulk, passing]) =
            (Link::new(&addressee, dialer), [(); _].map(|()| Bulk::new(&addressee, dialer)));
        let (address, (catch_up, round_trips, slowness, lagging, slow_path_since)) =
            (addressee.address.clone(), <_>::default());
        Self {
            address,
            view,
            addressee,
            control,
            bulk,
            passing,
            questions,
            extents,
            catch_up,
            hurry: Notify::new(),
            seen,
            round_trips,
            slowness,
            slow_since: asked.into(),
            lagging,
            slow_path_since,
        }
    }

    /// For a request or an answer with packs. A second copy would not help with a node that is silent altogether, and would
    /// only add to a full link.
    pub async fn exchange_bulk(&self, request: Message, patience: Duration) -> std::io::Result<Message> {
        let is_link_full = |took| self.view.upgrade().is_some_and(|view| view.are_most_paths_slow(self, took));
        let may_resend = |took| !self.is_late() && (took > FREE_COPY_AFTER || !is_link_full(took));
        Box::pin(self.bulk.exchange(request, patience, may_resend)).await
    }

    pub async fn call_bulk<T: DeserializeOwned>(&self, request: Message, patience: Duration) -> Result<T, Unavailable> {
        Ok(outcome(&self.address, self.exchange_bulk(request, patience).await)?.0)
    }

    pub fn seen(&self) -> Seen {
        self.seen.lock().clone()
    }

    /// The address that the node gives as its own, if it has ever answered. A seed may be another name for it.
    pub fn advertised(&self) -> String {
        self.seen.lock().status.as_ref().map_or(&self.address, |status| &status.address).clone()
    }

    /// Notes that the address is a node's own, and forgets what any other node has said there.
    pub(super) fn rule_out_alias(&self) {
        let seen = &mut *self.seen.lock();
        self.addressee.rule_out_alias();
        for status in [&mut seen.status, &mut seen.foreign] {
            status.take_if(|status| status.address != self.address);
        }
    }

    pub fn fresh(&self) -> Option<Arc<Status>> {
        self.seen.lock().fresh().cloned()
    }

    /// Polls the node now. `None` if it is silent.
    pub async fn next_status(&self) -> Option<Arc<Status>> {
        let began = Instant::now();
        while self.seen.lock().asked < began {
            self.fresh()?;
            self.hurry.notify_waiters();
            sleep(HURRIED_POLL / 5).await;
        }
        self.fresh()
    }

    pub fn contact(&self) -> Contact {
        let seen = self.seen.lock();
        match (&seen.status, &seen.foreign) {
            (Some(status), _) => {
                Contact::Heard { saved_version: status.saved_version, is_live: seen.fresh().is_some() }
            }
            (None, Some(_)) => Contact::Foreign,
            (None, None) => Contact::Never,
        }
    }

    /// Its last status still counts, but the next one is late.
    pub fn is_late(&self) -> bool {
        self.seen.lock().asked.elapsed() > LATE
    }

    /// Its last status no longer counts, but no poll has failed since.
    pub fn is_overdue(&self) -> bool {
        let seen = self.seen.lock();
        seen.status.is_some() && !seen.is_down && seen.fresh().is_none()
    }

    pub fn is_slow(&self) -> bool {
        self.slowness.lock().is_present()
    }

    /// `lags` is `None` unless the node is slow. Returns whether it has just become slow.
    pub(super) fn note_verdict(&self, lags: Option<bool>, now: Instant) -> bool {
        let (has_begun, mut since) = (self.slowness.lock().update(lags.is_some()), self.slow_since.lock());
        if has_begun {
            *since = now;
        }
        let lagging = &mut *self.lagging.lock();
        lagging.update(lags == Some(true) && (now - *since > PASSING_LAG || lagging.recovery() < 1.0));
        has_begun
    }

    /// Whether it is slow in a way that holds up writes, or has been for a while.
    pub fn is_too_slow_to_lead(&self) -> bool {
        let delays_writes = || self.write_share() == 0.0 || self.round_trip() > Kind::Replication.slack();
        self.is_slow() && (delays_writes() || self.slow_since.lock().elapsed() > PASSING_SLOWNESS)
    }

    /// Whether it is slow, or was too lately to be relied on.
    pub fn is_avoided(&self) -> bool {
        self.slowness.lock().recovery() < 1.0
    }

    /// The share of its usual writes that it should be sent.
    pub fn write_share(&self) -> f64 {
        self.lagging.lock().recovery()
    }

    /// How long a poll takes. For a node that has missed one, it is the time since the last answered poll began.
    pub fn round_trip(&self) -> Duration {
        let mut times: Vec<_> = self.round_trips.lock().iter().map(|(_, took)| *took).collect();
        times.resize(ROUND_TRIPS_KEPT, Duration::ZERO);
        times.sort_unstable();
        if self.is_late() { self.seen.lock().asked.elapsed() } else { times[ROUND_TRIPS_KEPT / 2] }
    }

    pub(super) fn note_round_trip(&self, asked: Instant) {
        let mut round_trips = self.round_trips.lock();
        if round_trips.front().is_none_or(|(last, _)| asked - *last > BEAT / 2) {
            round_trips.truncate(ROUND_TRIPS_KEPT - 1);
            round_trips.push_front((asked, asked.elapsed()));
        }
    }

    /// Gives up a call to this node as soon as its status no longer counts.
    pub async fn while_live<T>(&self, call: impl Future<Output = Result<T, Unavailable>>) -> Result<T, Unavailable> {
        let silence = async {
            while self.fresh().is_some() {
                sleep(FRESH.saturating_sub(self.seen().asked.elapsed())).await;
            }
        };
        tokio::select! {
            biased;
            () = silence => Err(unavailable(format!("store node {} is silent", self.address))),
            answer = call => answer,
        }
    }
}

#[tokio::test]
async fn a_leader_outlasts_long_round_trips_that_pass_unless_it_lags() {
    use backtrail_node::{Role, Security};

    let dialer = Dialer::new(Security::new(None, Role::Store).unwrap(), <_>::default());
    let peer = Peer::new(Weak::new(), Addressee::new("never-dialled:1", false).into(), &dialer, &dialer);
    // No time has passed since then, however slowly the test runs.
    let just_now = Instant::now() + Duration::from_secs(3600);
    (peer.seen.lock().asked, *peer.slow_since.lock()) = (just_now, just_now);
    for (lags, after) in [(true, Duration::ZERO), (true, PASSING_LAG), (false, 2 * PASSING_LAG)] {
        peer.note_verdict(Some(lags), just_now + after);
        assert!(!peer.is_too_slow_to_lead());
    }
    peer.note_verdict(Some(true), just_now + 2 * PASSING_LAG);
    assert!(peer.is_too_slow_to_lead());
    (*peer.lagging.lock(), *peer.slow_since.lock()) = (Trouble::Never, Instant::now() - 2 * PASSING_SLOWNESS);
    assert!(peer.is_too_slow_to_lead());
}
