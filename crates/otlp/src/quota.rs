//! How many traces of strangers' refused spans the agent is told of. Each takes a record of its pool.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(10);
/// In each period. A stock SDK that lacks its token exports every 5 s.
const FOR_EACH_PEER: usize = 5_000;
const FOR_ALL: usize = 20_000;

#[derive(Debug, Default)]
pub struct Quota {
    period_ends: Option<Instant>,
    used_by: HashMap<IpAddr, usize>,
    used: usize,
}

impl Quota {
    /// Returns how many of the `wanted` traces the peer has room for.
    pub fn take(&mut self, peer: IpAddr, wanted: usize, now: Instant) -> usize {
        if self.period_ends.is_none_or(|ends| now >= ends) {
            *self = Self { period_ends: Some(now + PERIOD), ..Self::default() };
        }
        let used_by_peer = self.used_by.get(&peer).copied().unwrap_or(0);
        let granted = wanted.min(FOR_EACH_PEER - used_by_peer).min(FOR_ALL - self.used);
        if granted > 0 {
            self.used_by.insert(peer, used_by_peer + granted);
            self.used += granted;
        }
        granted
    }
}

#[test]
fn a_flood_from_one_peer_leaves_room_for_the_others() {
    let (mut quota, now, peer) = (Quota::default(), Instant::now(), |last: u8| IpAddr::from([127, 0, 0, last]));
    assert_eq!([1_000_000, 1].map(|wanted| quota.take(peer(1), wanted, now)), [FOR_EACH_PEER, 0]);
    assert_eq!(quota.take(peer(2), 7, now), 7);
    let rest: usize = (3..100).map(|last| quota.take(peer(last), 1_000_000, now)).sum();
    assert_eq!(FOR_EACH_PEER + 7 + rest, FOR_ALL);
    assert_eq!(quota.take(peer(1), 7, now + PERIOD), 7);
}
