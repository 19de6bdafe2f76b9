//! Every timer that a collection can wait for.

use serde::Serialize;

use crate::time::{Instant, NEVER};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Timer {
    /// The store is being read, and the trace's pins must be renewed.
    Hold,
    /// The walk has taken so long that a roll call must pin the trace on every host.
    Pin,
    /// The hosts that owe records count as silent.
    Silence,
    /// A large trace may have another verdict.
    Pace,
    /// A new stock SDK's first export is due.
    FirstExport,
    /// Waiting can no longer discharge any open obligation.
    Expiry,
    /// The trace's idle hosts are pinged, so that the last call can tell a stall from a death.
    Ping,
    /// Nothing that has yet to happen is waited for any longer.
    LastCall,
    /// A sound host has answered the roll call that is under way.
    Answers,
    /// A host's silence has outlasted a stall.
    Stall,
    /// The revision is sealed with what it has.
    Deadline,
    /// The fleet is looked at again, since a host's change of state wakes no trace.
    Poll,
    /// Only a message can move the trace on.
    None,
}

/// A timer and its time. The lesser of two alarms is the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Alarm {
    pub at: Instant,
    pub timer: Timer,
}

impl Alarm {
    pub(crate) const NONE: Self = Timer::None.at(NEVER);

    /// The alarm, unless its time has come already.
    pub(super) fn after(self, now: Instant) -> Self {
        if self.at > now { self } else { Self::NONE }
    }
}

impl Default for Alarm {
    fn default() -> Self {
        Self::NONE
    }
}

impl Timer {
    pub(super) const fn at(self, at: Instant) -> Alarm {
        Alarm { at, timer: self }
    }
}
