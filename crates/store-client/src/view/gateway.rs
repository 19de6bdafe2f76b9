//! Sending a pack to a leader in another zone through the shard's replica in the sender's own zone, its *gateway*.
//!
//! The gateway keeps the pack as it passes it on, so the leader need not send it back. A pack then crosses between zones
//! twice and not three times. The gateway only saves bytes: whenever it fails or is in doubt, the pack goes straight to the
//! leader, which takes a repeat as it takes any other. See journal/packs-cross-twice.md.

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::Unavailable;
use backtrail_wire::store::SealResult;
use bytes::Bytes;
use tokio::time::sleep;

use super::{Peer, View, detour};
use crate::protocol::{PASSES_ON_SINCE, Request};
use crate::rpc::Message;
use crate::{Group, node_id, unavailable};

/// A smaller pack would save less than its second call takes.
const FEWEST_BYTES: usize = 2 << 10;
const JUDGE_EVERY: Duration = Duration::from_millis(100);
/// A gateway gives a pack back once its path to the leader has held one up for this long.
const LONGEST_TRANSIT: Duration = Duration::from_millis(700);
/// As long as a coordinator waits for a leader.
const PATIENCE: Duration = Duration::from_secs(10);

async fn until(holds: impl Fn() -> bool) {
    sleep(JUDGE_EVERY).await;
    while !holds() {
        sleep(JUDGE_EVERY).await;
    }
}

impl Peer {
    fn sees_leader(&self, shard: Group) -> Option<bool> {
        self.fresh()?.sees_leaders.get(shard as usize).copied()
    }

    /// As a gateway, sends a request with a pack to this leader, and returns its answer.
    pub async fn pass_on(&self, request: Message) -> Result<Message, Unavailable> {
        tokio::select! {
            answer = Box::pin(self.passing.exchange(request, PATIENCE, |_| false)) => answer.map_err(unavailable),
            () = until(|| self.passing.backlog() > LONGEST_TRANSIT) => {
                self.note_slow_path();
                Err(unavailable(format!("the path to {} is slow", self.address)))
            }
        }
    }
}

impl View {
    /// A current follower in this zone that can take a pack at once, if the leader is in another zone.
    fn gateway(&self, shard: Group, zone: &str, leader: &Peer) -> Option<Arc<Peer>> {
        let (layout, status) = (self.layout()?, leader.fresh()?);
        let current = &status.replica(shard)?.lead.as_ref()?.current;
        (layout.cluster_version >= PASSES_ON_SINCE && status.zone.as_deref()? != zone).then_some(())?;
        let followers = layout.places[shard as usize].iter().filter(|address| current.contains(&node_id(address)));
        followers.map(|address| self.peer(address)).find(|peer| {
            peer.fresh().is_some_and(|status| status.zone.as_deref() == Some(zone) && !status.is_parting)
                && (peer.sees_leader(shard) == Some(true) && peer.has_quick_path() && peer.bulk.has_free_turn())
        })
    }

    /// Tries once to write a pack through the shard's gateway in `zone`. After `None` the pack may or may not be written.
    pub async fn write_through_gateway(&self, shard: Group, zone: &str, pack: &Bytes) -> Option<Vec<SealResult>> {
        let leader = self.leader(shard).filter(|_| (FEWEST_BYTES..=detour::MOST_BYTES).contains(&pack.len()))?;
        let gateway = self.gateway(shard, zone, &leader)?;
        // Where this process's own link is full, the leader is late too, and a second copy would only add to that.
        let is_in_doubt = || {
            self.leader(shard).is_some_and(|now| !Arc::ptr_eq(&now, &leader))
                || (gateway.is_slow() || gateway.sees_leader(shard) == Some(false))
                || (gateway.is_late() && !leader.is_late())
                || self.detour(shard, &gateway).is_some()
        };
        let request = Message::new(&Request::PassOn(shard), [pack.clone()]);
        tokio::select! {
            results = gateway.call_bulk(request, PATIENCE) => results.ok(),
            () = until(is_in_doubt) => None,
        }
    }
}
