//! Asks for the memory that some messages will need, so that their cache misses overlap. A pin has waited for seconds when its
//! release comes, and nothing of it is in the cache.

use backtrail_model::fetch::fetch;
use backtrail_wire::link::ToAgent;
use smallvec::SmallVec;

use super::Agent;
use crate::pool::chains::fingerprint;

/// What this many messages need stays in the cache until they are handled.
pub const FETCHED_TOGETHER: usize = 64;

impl Agent {
    /// It changes nothing but the time that [`Agent::receive`] takes for these.
    pub fn fetch_for<'a>(&self, messages: impl Iterator<Item = &'a ToAgent>) {
        let [mut asked, mut released] = [(); 2].map(|()| SmallVec::<[u64; FETCHED_TOGETHER]>::new());
        for message in messages {
            match *message {
                ToAgent::Ask { trace, .. } => asked.push(self.settings.key.hash(trace)),
                ToAgent::Release { trace, .. } => released.push(self.settings.key.hash(trace)),
                _ => {}
            }
        }
        let (pool, wanted) =
            (&self.pool, SmallVec::<[_; FETCHED_TOGETHER]>::from_iter(asked.iter().copied().map(fingerprint)));
        pool.stored.warm(asked.iter().chain(&released).copied().map(fingerprint));
        pool.evicted.warm(wanted.iter().copied());
        asked.iter().chain(&released).filter_map(|&hash| self.pins.get(hash)).for_each(fetch);
        pool.log.index().warm_matches(&wanted);
        released.iter().filter_map(|&hash| self.pins.get(hash)).for_each(|pin| fetch(&pin.pending[..]));
        asked
            .iter()
            .flat_map(|&hash| pool.log.extents(hash).take(2))
            .for_each(|extent| pool.log.fetch(&pool.memory, extent));
    }
}
