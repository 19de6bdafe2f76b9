//! Admission. A coordinator learns its [`Capacity`], and tells agents which shares of the trace IDs fit into it.
//!
//! Two windows keep the work under way short: one on the [`Pulls`], and one on the [`Commits`]. A trace that waits for either does
//! so in a [`Queue`], and stays pinned on every host. See journal/one-rule-for-admission.md.

mod admitted;
mod capacity;
mod clock;
mod commits;
mod excess;
mod holds;
mod mean;
mod offers;
mod pulls;
mod queue;
mod ramp;
mod sizes;
#[cfg(test)]
mod tests;
mod wide;

pub(crate) use admitted::Admitted;
pub use capacity::Bottleneck;
pub(crate) use capacity::{Arrivals, Capacity, Load};
pub(crate) use clock::RunningClock;
pub(crate) use commits::Commits;
pub(crate) use holds::{HOLD_AFTER, HOLDS_COSTLY_FROM, Holds, RENEW_HOLDS_EVERY, most_held};
pub(crate) use offers::Offers;
pub(crate) use pulls::Pulls;
pub(crate) use queue::{Admission, Place, Queue, Seat};
pub(crate) use ramp::Ramp;
pub(crate) use sizes::Sizes;
pub(crate) use wide::{Precedence, Reservation, last_that_fits};

/// Admission is reviewed this often.
pub(crate) const PERIOD: crate::time::Micros = crate::time::millis(100);
