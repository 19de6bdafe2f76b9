//! Admission: a [`Limit`] on what is being pulled, a window that follows the store's [`Commits`], and one order,
//! the [`Queue`]'s, for the traces that must wait.
//!
//! A trace that waits is pinned on every host by its fingerprint, so only its bytes are delayed. It is refused only when
//! the queue has no [`Room`], the budget for such [`Holds`] is spent, or a host has no room for its pin. In a [`Flood`] the agents
//! refuse slow traces before they can wait, as [`Shedding`] tells them.

mod admitted;
mod commits;
mod crowding;
mod flood;
mod holds;
mod limit;
mod offers;
mod queue;
mod ramp;
mod room;
mod shedding;
mod walks;

pub(crate) use admitted::Admitted;
pub(crate) use commits::Commits;
pub(crate) use crowding::Crowding;
pub(crate) use flood::{Arrivals, Demand, Flood};
pub(crate) use holds::{HOLD_AFTER, Holds, RENEW_HOLDS_EVERY, most_held};
pub(crate) use limit::{Limit, Load, PERIOD, walk_time};
pub(crate) use offers::Offers;
pub(crate) use queue::{Admission, Place, Queue, Seat};
pub(crate) use ramp::Ramp;
pub(crate) use room::{Drain, Room};
pub(crate) use shedding::Shedding;
pub(crate) use walks::Walks;
