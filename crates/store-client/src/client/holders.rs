//! Follows which keys hold the hosts' names that have changed hands, so that the coordinator refuses the former keys.
//!
//! A coordinator takes links before it has that list, since traces must be pinned while the store is down. But it sends
//! the store nothing until the fleet's leader has confirmed the list, and begins anew if it took a link that the list refuses.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use backtrail_node::{Issued, Security};
use bytes::Bytes;
use futures::future::join_all;

use super::{PATIENCE, Shared};
use crate::Group;
use crate::beat::{self, BEAT};
use crate::protocol::Request;
use crate::rpc::Message;

const ASK_EVERY: Duration = Duration::from_secs(2);

/// The number of changes of hands so far, and the names' holders. `None` if that number is the one that the caller knows.
type List = Option<(u64, Vec<Issued>)>;

impl Shared {
    /// Starts the writes once the list is confirmed.
    pub(super) async fn follow_name_holders(self: Arc<Self>, security: Security) {
        let fleet = self.first_layout().await.fleet_group();
        let confirming = async {
            let list: List = self.insist(fleet, Request::NameHolders { known_changes: 0 }, None).await;
            security.set_name_holders(list.unwrap_or_default().1, true)
        };
        let was_misled = tokio::select! {
            was_misled = confirming => was_misled,
            () = self.until_a_copy_refuses_a_link(&security) => true,
        };
        if was_misled {
            return self.misled.cancel();
        }
        self.spawn(self.clone().dispatch());
        self.spawn(self.clone().report_links(fleet, security.clone()));
        let mut known = None;
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            // A restored store counts its changes anew.
            let cluster = self.view.layout().map(|layout| layout.cluster);
            let known_changes = known.filter(|(of, _)| *of == cluster).map_or(0, |(_, changes)| changes);
            let request = Request::NameHolders { known_changes };
            if let Ok(Some((changes, holders))) = self.view.call_leader::<List>(fleet, &request, None, PATIENCE).await {
                known = Some((cluster, changes));
                security.set_name_holders(holders, true);
            }
        }
    }

    /// Shows each cluster each peer's certificate once, and gets a certificate from a cluster that replaces another.
    async fn report_links(self: Arc<Self>, fleet: Group, security: Security) {
        let (mut shown, mut shown_to) = (HashSet::new(), None);
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            let Some(layout) = self.view.layout() else { continue };
            if shown_to.replace(layout.cluster).is_some_and(|former| former != layout.cluster) {
                shown.clear();
                security.renew_soon();
            }
            let linked = HashSet::from_iter(security.linked_certificates().into_iter().map(Bytes::from));
            let news = Vec::from_iter(linked.difference(&shown).cloned());
            if news.is_empty()
                || self.view.call_leader::<()>(fleet, &Request::Linked(news), None, PATIENCE).await.is_ok()
            {
                shown = linked;
            }
        }
    }

    /// While there is no leader, the newest copy on any store node stands in.
    async fn until_a_copy_refuses_a_link(&self, security: &Security) {
        let mut known_changes = 0;
        loop {
            let (live, request) = (self.view.live(), Request::NameHolders { known_changes });
            let asking = live.iter().map(|(peer, _)| peer.control.call::<List>(Message::new(&request, []), ASK_EVERY));
            let copies = join_all(asking).await.into_iter().filter_map(|answer| answer.ok()?.0);
            if let Some((changes, holders)) = copies.filter(|copy| copy.0 > known_changes).max_by_key(|copy| copy.0) {
                known_changes = changes;
                if security.set_name_holders(holders, false) {
                    return;
                }
            }
            beat::next(BEAT).await;
        }
    }
}
