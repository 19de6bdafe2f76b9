//! The proof that a trace is complete.
//!
//! A trace owes an [`Obligation`] for its entry, and each fact adds more. Only a witness discharges one: another fact, a
//! host's piece ([`Lead::read`]) or a host's [`Answer`] to a [`RollCall`]. Time passing discharges nothing. A revision
//! is complete exactly when [`Case::judge`] leaves no obligation open.
//!
//! | the evidence has | so the trace owes | witness |
//! | --- | --- | --- |
//! | nothing | its entry | a visit or span whose caller is not a visit of the trace |
//! | a record of a visit | the visit's beginning, its end and as many records as the end counts | those records |
//! | a call with no reply, or with a reply that has a trail | the receiver's visit | that visit, or for a message a receipt |
//! | a visit whose trail names a call | that call | the call, or the named host's word that it never lost one |
//! | a visit with a marked parent, a trail without crumbs, or any missing parent under a marked trace ID | the call, and "no more" over all time | the call |
//! | a crumb | a visit on its host | the same |
//! | a host's claim to hold records | those records | a piece that leaves nothing behind, from the same pool |
//! | anything | "no more" from every host | an answer that vouches for the request's whole life, or closed edges where all calls are declared direct |
//! | a host with a stock SDK | the same | declared routes that avoid it, if nothing else is owed |
//!
//! The crate has no clock, timer, queue or link. It does not know why an obligation is open, or how long to wait.

mod closing;
mod facts;
mod judge;
mod lead;
mod obligation;
mod roll_call;
mod search;
mod shape;
mod sorted;

pub use backtrail_model::time::Instant;
pub use closing::{Closing, Start};
pub use facts::{Begin, Call, CallId, FRESH, Facts, Mark, Reply, Sent, Target, Visit, VisitId};
pub use judge::{Case, Verdict};
pub use lead::Lead;
pub use obligation::Obligation;
pub use roll_call::{Answer, RollCall, Since};
pub use search::{MOST_LISTED, Search};
