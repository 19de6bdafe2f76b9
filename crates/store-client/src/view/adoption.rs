//! Which cluster a process belongs to, when the nodes that it reaches are not all of one.

use std::sync::Arc;

use backtrail_model::version::{TooNew, Version};
use backtrail_node::throttled;

use super::{Peer, View};
use crate::cluster_id::ClusterId;
use crate::layout::Layout;
use crate::protocol::Status;

impl View {
    /// Whether the status is of a node that this process must not hear: one of another cluster, or one whose folder is
    /// from before it was removed or abandoned, or from before a restore.
    pub(super) fn is_foreign(&self, status: &Status) -> bool {
        let Some((layout, cluster)) = self.layout().zip(status.cluster) else { return false };
        if !layout.cluster.matches(cluster) {
            let advice =
                "if that cluster is retired, stop that node or empty its data folder; if this one is, do so here";
            throttled!(error, store = status.address, its = %cluster, own = %layout.cluster, "a store node is in another cluster: {advice}");
            return true;
        }
        self.shuts_out(status) || self.is_left_over(&layout, status)
    }

    pub(super) fn shuts_out(&self, status: &Status) -> bool {
        self.layout().zip(status.joined).is_some_and(|(layout, joined)| layout.shuts_out(&status.address, joined))
    }

    /// Whether the status shows that this process's cluster requires a version that this program lacks.
    pub(super) fn is_too_new(&self, status: &Status) -> bool {
        let Some(Err(too_new)) = status.required_version.map(Version::known) else { return false };
        let is_own = self.layout().zip(status.cluster).is_none_or(|(layout, its)| layout.cluster.matches(its));
        if is_own {
            self.too_new.send_replace(Some(too_new));
        }
        is_own
    }

    pub fn check_version(&self) -> Result<(), TooNew> {
        self.too_new.borrow().map_or(Ok(()), Err)
    }

    pub async fn until_too_old(&self) -> TooNew {
        self.too_new.subscribe().wait_for(Option::is_some).await.ok();
        self.check_version().expect_err("it is never taken back")
    }

    /// Keeps this node out of every other cluster. False if it is in a cluster already.
    pub fn pledge(&self, cluster: ClusterId) -> bool {
        let layout = self.layout.borrow();
        if layout.is_none() {
            *self.pledged.lock() = Some(cluster);
        }
        layout.is_none()
    }

    /// The status of a node whose cluster was restored from a backup of this one.
    pub fn successor(&self, cluster: ClusterId) -> Option<Arc<Status>> {
        let statuses = self.peers().into_iter().map(|peer| peer.seen()).filter_map(|seen| seen.foreign.or(seen.status));
        statuses.into_iter().find(|status| status.cluster.is_some_and(|its| its.replaces(cluster)))
    }

    /// A process that has no cluster takes the one that most of its seeds are in. A store node never changes it. A
    /// client does when most of its seeds are in another, and outnumber the nodes of its own: the store was made anew.
    /// A restored cluster beats the one that it replaces, however many nodes are left of that.
    pub(super) fn choose_cluster(&self) {
        let own = self.layout();
        if own.is_some() && self.own.is_some() {
            return;
        }
        let successor = own.as_ref().and_then(|own| self.successor(own.cluster));
        if let Some(restored) = successor.as_ref().and_then(|status| status.layout.as_ref()) {
            return self.adopt(restored, own.as_deref());
        }
        let is_other = |peer: &Arc<Peer>| self.own.as_ref() != Some(&peer.advertised());
        let mut asked: Vec<_> = self.seeds().filter(is_other).collect();
        let are_all_tried = asked.iter().all(|peer| peer.seen().was_tried);
        // An emptied node whose settings name no live node learns of its cluster from the members that call it.
        if own.is_none() && are_all_tried && asked.iter().all(|peer| peer.fresh().is_none()) {
            asked = self.peers();
        }
        let offer = |peer: &Arc<Peer>| if own.is_some() { peer.seen().foreign } else { peer.fresh() };
        let statuses: Vec<_> = asked.iter().filter_map(offer).collect();
        let is_new = |layout: &&Layout| own.as_ref().is_none_or(|own| !own.cluster.matches(layout.cluster));
        let layouts = statuses.iter().filter_map(|status| status.layout.as_ref()).filter(is_new);
        let is_replaced = |cluster| {
            own.as_ref().is_some_and(|own| own.cluster.replaces(cluster)) || self.successor(cluster).is_some()
        };
        let layouts: Vec<_> = layouts.filter(|it| !is_replaced(it.cluster) && !self.is_given_up(it)).collect();
        let support = |layout: &Layout| layouts.iter().filter(|other| other.cluster.matches(layout.cluster)).count();
        let Some(best) = layouts.iter().max_by_key(|layout| (support(layout), layout.version)) else { return };
        let is_majority = 2 * support(best) > asked.len();
        let is_chosen = match &own {
            None => is_majority || (are_all_tried && 2 * support(best) > layouts.len()),
            Some(_) => is_majority && support(best) > self.live().len(),
        };
        if is_chosen {
            self.adopt(best, own.as_deref());
        } else if own.is_none() && are_all_tried {
            throttled!(warn, "the store nodes that answer are in different clusters, and none has most of them");
        }
    }

    /// Turns to the layout's cluster, unless this process no longer has the layout `own`.
    fn adopt(&self, layout: &Layout, own: Option<&Layout>) {
        self.take_layout(layout, |known| known == own);
        if own.is_some() {
            (*self.sightings.lock(), *self.led_generation.lock()) = <_>::default();
        }
        let is_stranger = |peer: &&Arc<Peer>| peer.seen().status.is_some_and(|status| self.is_foreign(&status));
        self.peers().iter().filter(is_stranger).for_each(|peer| peer.seen.lock().status = None);
        self.hurry();
    }

    /// Returns once the store has been made anew with another number of shards.
    pub async fn until_resharded(&self, shards: u32) {
        self.layout.subscribe().wait_for(|layout| layout.as_ref().is_some_and(|it| it.shards() != shards)).await.ok();
    }
}
