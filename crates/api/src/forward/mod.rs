//! Forwarding stored traces to another backend.
//!
//! Each shard's leader reads the shard's commits after a replicated cursor, and moves the cursor once the backend has
//! taken them. The store's log is the queue, so a slow backend costs little memory and holds up nothing.

mod backend;
mod labelled;
mod news;
mod outbox;
mod progress;
mod request;
mod sender;
mod unsettled;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use backend::Backend;
pub use backend::Config;
use futures::future::join_all;
use progress::Progress;
pub(crate) use progress::{export, status};
use sender::{Sender, Shard};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::reader::ahead;
use crate::{Api, Replica};

const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// The cursor goes through consensus, so it is not saved for every batch.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A leader that steps down has this long to finish its commit, and then this long to save its cursor.
const FINISH_LIMIT: Duration = Duration::from_secs(5);
const SAVE_LIMIT: Duration = Duration::from_millis(800);
/// A new leader waits at least this long for that cursor.
const SHORTEST_HANDOVER: Duration = Duration::from_secs(2);

pub(crate) struct Forwarder {
    backend: Backend,
    progress: Mutex<Progress>,
}

/// This node's replica of the shard, while it leads.
fn led(api: &Api, shard: u32) -> Option<Replica> {
    api.store.replicas().into_iter().find(|replica| replica.shard == shard && replica.leads)
}

impl Forwarder {
    pub fn new(config: Config) -> anyhow::Result<Option<Arc<Self>>> {
        Ok(Backend::new(config)?.map(|backend| Self { backend, progress: Mutex::default() }.into()))
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("no holder panics")
    }

    /// Returns after `shutdown`, once each shard has been handed over.
    pub async fn run(self: Arc<Self>, api: &Api, shutdown: &CancellationToken) {
        let spawn = |shard| {
            let (forwarder, api, shutdown) = (self.clone(), api.clone(), shutdown.clone());
            ahead(async move { forwarder.follow(&api, shard, &shutdown).await })
        };
        join_all((0..api.store.shards()).map(spawn)).await;
    }

    /// Forwards a shard whenever this node leads it.
    async fn follow(&self, api: &Api, number: u32, shutdown: &CancellationToken) {
        let mut cursor = 0;
        while let Some(Replica { forwarded, .. }) = shutdown.run_until_cancelled(take_over(api, number)).await {
            cursor = forwarded.max(cursor);
            let shard = Shard { forwarder: self, api, number, cursor: cursor.into(), holds_expired: false.into() };
            shard.lead(forwarded, shutdown.child_token()).await;
            cursor = shard.cursor.into_inner();
            self.progress().waiting_since_unix_us.remove(&number);
        }
    }
}

/// Waits until this node leads the shard, and the leader before it has had the time to save its cursor.
async fn take_over(api: &Api, shard: u32) -> Replica {
    loop {
        while led(api, shard).is_none() {
            sleep(IDLE_INTERVAL).await;
        }
        let longest = 2 * IDLE_INTERVAL + FINISH_LIMIT + SAVE_LIMIT;
        let _ = tokio::join!(sleep(SHORTEST_HANDOVER), timeout(longest, earlier_commits_sent(api, shard)));
        if let Some(replica) = led(api, shard) {
            return replica;
        }
    }
}

/// Waits until the cursor has passed every commit from before now, since the last leader may still be sending those.
async fn earlier_commits_sent(api: &Api, shard: u32) {
    let now_unix_us = api.store.now_unix_us();
    while let Some(Replica { forwarded, .. }) = led(api, shard) {
        let next = api.store.commits(shard, forwarded, 1).await;
        if next.is_ok_and(|next| next.iter().all(|commit| commit.committed_unix_us > now_unix_us)) {
            return;
        }
        sleep(IDLE_INTERVAL).await;
    }
}

impl Shard<'_> {
    /// Forwards until this node no longer leads or `stop` is cancelled, and then saves the cursor.
    async fn lead(&self, mut saved: u64, stop: CancellationToken) {
        let stepping_down = async {
            while led(self.api, self.number).is_some() && stop.run_until_cancelled(sleep(IDLE_INTERVAL)).await.is_some()
            {
            }
            stop.cancel();
            sleep(FINISH_LIMIT).await;
        };
        let saving = async {
            loop {
                sleep(SAVE_INTERVAL).await;
                self.save(&mut saved).await;
            }
        };
        tokio::select! {
            () = Sender::new(self).run(&stop) => {}
            () = stepping_down => {}
            () = saving => {}
        }
        timeout(SAVE_LIMIT, self.save(&mut saved)).await.ok();
    }

    fn expired_through(&self) -> u64 {
        led(self.api, self.number).map_or(0, |replica| replica.horizon)
    }

    /// The store keeps expired commits that are after the cursor, for as long as it goes on being saved.
    async fn save(&self, saved: &mut u64) {
        let cursor = self.cursor.load(Relaxed);
        let is_due = self.holds_expired.swap(false, Relaxed) || *saved < cursor;
        if is_due && self.api.store.set_forwarded(self.number, cursor).await.is_ok() {
            *saved = cursor;
        }
    }
}
