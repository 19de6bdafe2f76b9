//! Reading the sections that a manifest names, with one call to each node that is needed.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Store, Unavailable};
use backtrail_pack::parts::Address;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};

use super::Context;
use crate::blocking;
use crate::protocol::{Inner, Request};
use crate::replica::Replica;
use crate::rpc::Message;
use crate::view::Peer;

/// A node that takes longer is passed over for the other replicas.
const PATIENCE: Duration = Duration::from_millis(400);
const MOST_IN_A_CALL: usize = 1024;
/// Each holds a file open.
const READS_AT_ONCE: usize = 32;

impl Context {
    /// Those that this node has committed and intact. The others are empty.
    pub(super) async fn sections_here(&self, addresses: Vec<Address>) -> Vec<Bytes> {
        let held: Vec<_> = addresses.into_iter().map(|address| (self.replica(address.shard).ok(), address)).collect();
        let read = |some: &[(Option<Arc<Replica>>, Address)]| {
            let begun = some.iter().map(|(replica, at)| replica.as_ref()?.begin_read(at.position, at.extent));
            Vec::from_iter(begun).into_iter().map(|read| read.and_then(|read| read()).unwrap_or_default())
        };
        blocking(move || held.chunks(READS_AT_ONCE).flat_map(|some| Vec::from_iter(read(some))).collect()).await
    }

    pub(super) async fn sections(&self, addresses: &[Address]) -> Result<Vec<Bytes>, Unavailable> {
        let mut found = vec![Bytes::new(); addresses.len()];
        let calls = self.plan(addresses);
        let asking = calls.iter().map(|(node, places)| async move {
            let wanted = places.iter().map(|&place| addresses[place]).collect();
            let Some(node) = node else { return self.sections_here(wanted).await };
            let request = Message::new(&Request::from(Inner::Sections(wanted)), []);
            node.extents.call::<()>(request, PATIENCE).await.unwrap_or_default().1
        });
        for ((_, places), sections) in calls.iter().zip(join_all(asking).await) {
            places.iter().zip(sections).for_each(|(&place, section)| found[place] = section);
        }
        let lacking = found.iter_mut().zip(addresses).filter(|(section, _)| section.is_empty());
        try_join_all(lacking.map(|(section, address)| async move {
            *section = self.read(address.shard, address.position, address.extent).await?;
            Ok::<(), Unavailable>(())
        }))
        .await?;
        Ok(found)
    }

    /// The places in `addresses` to ask each node for, with `None` for this one. A node that is being called anyway goes
    /// before another.
    fn plan(&self, addresses: &[Address]) -> Vec<(Option<Arc<Peer>>, Vec<usize>)> {
        let mut calls: Vec<(Option<Arc<Peer>>, Vec<usize>)> = vec![(None, Vec::new())];
        let is_current = |peer: &Peer, shard| {
            !peer.is_slow() && peer.fresh().is_some_and(|it| it.replica(shard).is_some_and(|it| it.applied.is_some()))
        };
        for (place, address) in addresses.iter().enumerate() {
            let is_here = || self.replica(address.shard).is_ok_and(|it| it.has_applied(address.position));
            let serves = |(node, places): &&mut (Option<Arc<Peer>>, Vec<usize>)| match node {
                None => is_here(),
                Some(node) => places.len() < MOST_IN_A_CALL && is_current(node, address.shard),
            };
            if let Some((_, places)) = calls.iter_mut().find(serves) {
                places.push(place);
            } else if let Some(leader) = self.view.leader(address.shard).filter(|it| is_current(it, address.shard)) {
                calls.push((Some(leader), vec![place]));
            }
        }
        calls.retain(|(_, places)| !places.is_empty());
        calls
    }
}
