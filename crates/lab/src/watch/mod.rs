//! Watching a cluster from outside while it is loaded: when traces become readable, when hosts pin them, and what
//! on-call's reads return.

mod drafts;
mod pins;
mod poller;
mod readers;
mod tier;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use backtrail_model::tier::Identity;
use backtrail_model::{TraceId, rendezvous};
use bytes::Bytes;
pub use pins::PinProbe;
pub use poller::{Polling, Sighting, Watched, Watcher, is_finely_polled};
pub use readers::{Read, Reads};
pub use tier::{OwnWork, Work};

use crate::api::{Api, Ledger, Refused, Stamp, Status};
use crate::load::Schedule;
use crate::truth::Clock;

/// How long a store node that failed a request is left alone, as a load balancer would leave it.
const AVOID: Duration = Duration::from_secs(3);

/// The load, and the cluster that it is played into.
pub struct Subject {
    pub schedule: Schedule,
    pub clock: Clock,
    pub store_api: Api,
    /// Readers ask for drafts. Timing those takes hundreds of reads a second, which would distort other runs' costs.
    pub takes_drafts: bool,
    pub stores: Stores,
    pub agent_api: Api,
    /// The URL of each host's agent.
    pub agents: Vec<String>,
    pub coordinator_api: Api,
    pub coordinators: Vec<String>,
    /// The addresses by which agents know those.
    pub coordinator_addresses: Vec<String>,
}

/// The URLs of the store nodes that belong to the cluster.
#[derive(Debug, Default)]
pub struct Stores {
    /// With the time of each one's last failure.
    nodes: Mutex<Vec<(String, Option<Instant>)>>,
    turn: AtomicUsize,
}

impl Stores {
    pub fn new(urls: impl IntoIterator<Item = String>) -> Self {
        Self { nodes: Mutex::new(urls.into_iter().map(|url| (url, None)).collect()), ..Self::default() }
    }

    fn nodes(&self) -> MutexGuard<'_, Vec<(String, Option<Instant>)>> {
        self.nodes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn all(&self) -> Vec<String> {
        self.nodes().iter().map(|(url, _)| url.clone()).collect()
    }

    pub fn set_member(&self, url: &str, is_member: bool) {
        let mut nodes = self.nodes();
        nodes.retain(|(other, _)| other != url);
        nodes.extend(is_member.then(|| (url.to_owned(), None)));
    }

    /// The next node in turn, passing over those that failed lately and, if there is another, `except`.
    fn next(&self, except: Option<&str>) -> anyhow::Result<String> {
        let (nodes, turn) = (self.nodes(), self.turn.fetch_add(1, Ordering::Relaxed));
        let order = nodes.iter().cycle().skip(turn % nodes.len().max(1)).take(nodes.len());
        let faults = |(url, failed): &&(String, Option<Instant>)| {
            (except == Some(url), failed.is_some_and(|at| at.elapsed() <= AVOID))
        };
        Ok(order.min_by_key(faults).ok_or_else(|| anyhow::anyhow!("no store node is left"))?.0.clone())
    }

    /// Asks the next node in turn.
    pub async fn ask<T, F>(&self, request: impl FnOnce(String) -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        self.ask_at(self.next(None)?, request).await
    }

    async fn ask_at<T, F>(&self, url: String, request: impl FnOnce(String) -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let result = request(url.clone()).await;
        if result.is_err() {
            self.nodes().iter_mut().filter(|node| node.0 == url).for_each(|node| node.1 = Some(Instant::now()));
        }
        result
    }
}

impl Subject {
    /// From any store node.
    pub async fn statuses(&self, traces: &[TraceId]) -> anyhow::Result<Vec<Status>> {
        self.statuses_at(self.stores.next(None)?, traces).await
    }

    async fn statuses_at(&self, store: String, traces: &[TraceId]) -> anyhow::Result<Vec<Status>> {
        self.stores.ask_at(store, |store| async move { self.store_api.statuses(&store, traces).await }).await
    }

    pub async fn stamps(&self, traces: &[TraceId]) -> anyhow::Result<Vec<Option<Vec<Stamp>>>> {
        self.stores.ask(|store| async move { self.store_api.stamps(&store, traces).await }).await
    }

    /// `None` where the store cannot say.
    pub async fn is_stored(&self, trace: TraceId) -> Option<bool> {
        Some(!self.stamps(&[trace]).await.ok()?.pop()??.is_empty())
    }

    /// A plain read from any store node.
    pub async fn read(&self, trace: TraceId) -> anyhow::Result<Bytes> {
        self.stores.ask(|store| async move { self.store_api.trace(&store, trace).await }).await
    }

    /// The coordinator that agents choose while all have the same weight. It only explains misses, and judges nothing.
    pub fn owner(&self, trace: TraceId) -> usize {
        let addresses = self.coordinator_addresses.iter().enumerate();
        let id = |place, address| Identity { name: format!("coordinator-{place}").into(), address }.id();
        addresses
            .max_by_key(|&(place, address)| rendezvous(trace, id(place, address.into())))
            .map_or(0, |(place, _)| place)
    }

    /// Empty if the store cannot say.
    pub async fn shards(&self) -> Vec<Vec<String>> {
        self.stores.ask(|store| async move { self.store_api.shards(&store).await }).await.unwrap_or_default()
    }

    pub async fn ledger(&self) -> anyhow::Result<(Ledger, Vec<Refused>)> {
        self.stores.ask(|store| async move { self.store_api.ledger(&store).await }).await
    }
}

#[test]
fn a_second_poll_never_goes_to_the_node_that_has_not_answered_the_first() {
    let stores = Stores::new(["a", "b"].map(String::from));
    assert_eq!([(); 3].map(|()| stores.next(None).unwrap()), ["a", "b", "a"]);
    assert_eq!([(); 3].map(|()| stores.next(Some("a")).unwrap()), ["b"; 3]);
    stores.set_member("b", false);
    assert_eq!(stores.next(Some("a")).unwrap(), "a");
}
