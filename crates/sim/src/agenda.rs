//! Simulated time, and events in its order.

use std::collections::BTreeMap;

/// Microseconds since the run began.
pub type Time = u64;

pub const MS: Time = 1000;
pub const SECOND: Time = 1000 * MS;
pub const NEVER: Time = Time::MAX / 2;

/// Events that share a time come out in the order in which they went in.
pub struct Agenda<E> {
    events: BTreeMap<(Time, u64), E>,
    added: u64,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self { events: BTreeMap::new(), added: 0 }
    }
}

impl<E> Agenda<E> {
    pub fn add(&mut self, at: Time, event: E) {
        self.added += 1;
        self.events.insert((at, self.added), event);
    }

    pub fn next_time(&self) -> Time {
        self.events.first_key_value().map_or(NEVER, |(&(at, _), _)| at)
    }

    pub fn pop(&mut self) -> Option<E> {
        self.events.pop_first().map(|(_, event)| event)
    }
}
