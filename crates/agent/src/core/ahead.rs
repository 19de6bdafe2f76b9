//! Fetching what a turn's messages will touch. An agent that has slept has lost its caches, and misses that are asked
//! for together overlap.

use backtrail_model::fetch::fetch;
use backtrail_wire::link::ToAgent;
use smallvec::SmallVec;

use super::Agent;
use crate::pool::chains::fingerprint;

impl Agent {
    /// Changes nothing. It suits a few dozen messages that [`Agent::receive`] is about to get.
    pub fn foresee<'a>(&self, messages: impl Iterator<Item = &'a ToAgent>) {
        let (mut asked, mut released) = (SmallVec::<[_; 64]>::new(), SmallVec::<[_; 64]>::new());
        for message in messages {
            match message {
                ToAgent::Ask { trace, .. } => asked.push(self.settings.key.fingerprint(*trace)),
                ToAgent::Release { trace, .. } => released.push(self.settings.key.hash(*trace)),
                _ => {}
            }
        }
        let pool = &self.pool;
        pool.log.index().warm(asked.iter().copied());
        pool.stored.warm(released.iter().map(|&hash| fingerprint(hash)));
        released.iter().filter_map(|&hash| self.pins.get(hash)).for_each(fetch);
        pool.evicted.warm_matches(&pool.memory, &asked);
        pool.log.warm_newest(&pool.memory, &asked);
    }
}
