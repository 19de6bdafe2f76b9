//! Copying the IDs of expired traces from another replica.
//!
//! An index that was built from a snapshot and the log after it lacks them, and would call those traces unknown.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_model::TraceId;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Replica;
use super::life::SAVE_KEYS;
use crate::beat::{self, BEAT};
use crate::disk::index::Index;
use crate::protocol::{Inner, Request};
use crate::raft::node_id;
use crate::rpc::Message;
use crate::shard::{Catalog, Key, Placed};
use crate::view::Peer;

const PATIENCE: Duration = Duration::from_secs(10);
/// The keys that are looked at for one page.
const PAGE_KEYS: usize = 16_384;

#[derive(Serialize, Deserialize)]
pub struct Page {
    first_revisions: Vec<(TraceId, Placed)>,
    /// Where the next page begins, if there is one.
    next: Option<TraceId>,
    /// The replica that gave it may lack some too.
    is_partial: bool,
}

impl Replica {
    pub fn lacks_expired(&self) -> bool {
        self.skipped_to.load(Relaxed) > 0
    }

    /// A page of the traces whose first revision is at position `through` or a lower one.
    pub async fn expired_page(self: &Arc<Self>, through: u64, from: Option<TraceId>) -> Result<Page, Unavailable> {
        if self.applied().index() < Some(through) {
            return Err(self.problem("is behind"));
        }
        let is_partial = self.lacks_expired();
        let (mut first_revisions, next) =
            self.with_index(move |index, _| index.first_revisions(from, PAGE_KEYS)).await?;
        first_revisions.retain(|(_, placed)| placed.stored.position <= through);
        Ok(Page { first_revisions, next, is_partial })
    }

    /// Copies them whenever this replica lacks them, from one replica that has them all or else from each.
    pub(super) async fn keep_expired<Never>(self: &Arc<Self>) -> Never {
        loop {
            beat::next(BEAT).await;
            let through @ 1.. = self.skipped_to.load(Relaxed) else { continue };
            let (membership, mut is_done) = (self.log.membership_at(u64::MAX), true);
            for (peer, status) in self.context.view.live() {
                if status.address == self.context.address || membership.get_node(&node_id(&status.address)).is_none() {
                    continue;
                }
                match self.copy_expired(&peer, through).await {
                    Ok(true) => {}
                    Ok(false) => {
                        is_done = true;
                        break;
                    }
                    Err(_) => is_done = false,
                }
            }
            if is_done {
                // A later snapshot may have come meanwhile.
                self.skipped_to.compare_exchange(through, 0, Relaxed, Relaxed).ok();
            }
        }
    }

    /// Returns whether that replica may lack some too.
    async fn copy_expired(self: &Arc<Self>, peer: &Peer, through: u64) -> Result<bool, Unavailable> {
        let (mut from, mut is_partial) = (None, false);
        loop {
            let request = Message::new(&Request::from(Inner::Expired { shard: self.group, through, from }), []);
            let ((page, _), replica) = (peer.extents.call::<Page>(request, PATIENCE).await?, self.clone());
            (from, is_partial) = (page.next, is_partial || page.is_partial);
            let insert = move |index: &Index, _| {
                page.first_revisions.into_iter().try_for_each(|(trace, placed)| {
                    // The ID may have been stored again.
                    let (_applying, key) = (replica.applying.lock(), Key::Revision(trace, 1));
                    index.get(key).map(|known| index.insert(known.is_none().then_some((key, placed))))
                })
            };
            self.with_index(insert).await?;
            if from.is_none() {
                return Ok(is_partial);
            }
            while self.index.as_ref().is_some_and(|index| index.unsaved_keys() > 2 * SAVE_KEYS) {
                sleep(BEAT).await;
            }
        }
    }
}
