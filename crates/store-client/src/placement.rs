//! Free placement: keeping a pack's spans away from a shard with a node that cannot keep up.
//!
//! A slow follower delays nobody, but it falls ever further behind, and its shard stalls if either other replica is then
//! lost. So a client writes the whole pack to a shard of quick nodes, where it is only a *body*: nothing indexes it. The
//! traces' own shard then gets the pack's *head*, which is its directory and search notes, and the body's address. That
//! shard still decides which seals win, and a body that no head names is never read.

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::Class;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::Group;
use crate::protocol::Lead;
use crate::view::{Peer, View};
use crate::zones::Exposure;

/// Where a pack was committed as a body, and when by the nodes' agreed clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub shard: Group,
    /// The three parts of its log entry's ID.
    pub term: u64,
    pub leader: u64,
    pub position: u64,
    pub unix_us: u64,
}

/// A head is committed at most this long after its body, and the body is kept for as much longer. A client whose head is
/// refused writes the body again.
pub fn max_body_age(retention: Duration) -> Duration {
    Duration::from_secs(10).min(retention / 4)
}

/// Another shard for the next pack of `home`, if it should go elsewhere and can.
///
/// Packs come home gradually as the slow node recovers. A node that is still slow then falls behind by little before it
/// is found out, and one that is not has carried its full load by the time that it leads again.
pub fn choose_shard(view: &View, home: Group) -> Option<Group> {
    let layout = view.layout()?;
    let live = |shard: Group| {
        let peers = layout.places[shard as usize].iter().map(|address| view.peer(address));
        peers.filter(|peer| peer.fresh().is_some())
    };
    if rand::random_bool(live(home).map(|peer| peer.write_share()).fold(1.0, f64::min)) {
        return None;
    }
    // What the home shard refuses for lack of room would be kept for nothing.
    view.lead(home).is_none_or(|lead| lead.admits == Some(Class::Slow)).then_some(())?;
    let can_help = |peer: Arc<Peer>| !peer.is_avoided() && peer.fresh().is_some_and(|status| status.disk.is_roomy());
    // While a store spreads itself over its zones, a shard that is spread already must not depend on one that is not.
    let is_safe = |lead: Lead| lead.exposure < Exposure::Data || !layout.spread().is_full();
    let able = (0..layout.shards()).filter(|&shard| view.lead(shard).is_some_and(is_safe) && live(shard).all(can_help));
    able.choose(&mut rand::rng())
}
