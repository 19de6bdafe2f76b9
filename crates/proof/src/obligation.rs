//! What a trace can owe.

use backtrail_model::{Crumb, Doubt, HostId};

use crate::facts::{Sent, Visit};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obligation {
    /// Show the visit at which the request entered the fleet.
    Entry,
    /// Show the rest of this visit.
    Visit(Visit),
    /// Show the visit that received this call from `caller`: on the `replier`, if the reply named one.
    Receiver { caller: HostId, sent: Sent, is_answered: bool, replier: Option<Crumb> },
    /// Show the call, made on this host, that a visit's trail names.
    Caller(Crumb),
    /// Show this span, which lies inside the request.
    Span(u64),
    /// Show a visit on this host, which a trail or a trigger names.
    Named(Crumb),
    /// Read the records that this pool says it holds.
    Unread(Crumb),
    /// Show the records that this host evicted.
    Evicted(HostId),
    /// Show that this host's stock SDK sent all its spans. No witness can.
    Counts(HostId),
    /// Ask every host for more, now that the latest fact is known.
    RollCall,
    /// Hear from this host that it has no more. The doubt is why it could not say so.
    NoMore(HostId, Doubt),
    /// The same from every host with a stock SDK, where they are too many to list.
    NoMoreFromStockSdks,
}

impl Obligation {
    /// The host that the evidence says has, or had, what is owed.
    pub fn named_host(&self) -> Option<HostId> {
        match *self {
            Self::Visit(visit) => Some(visit.id.host),
            Self::Receiver { replier, .. } => replier.map(|crumb| crumb.host),
            Self::Caller(crumb) | Self::Named(crumb) | Self::Unread(crumb) => Some(crumb.host),
            Self::Evicted(host) => Some(host),
            Self::Entry
            | Self::Span(_)
            | Self::Counts(_)
            | Self::RollCall
            | Self::NoMore(..)
            | Self::NoMoreFromStockSdks => None,
        }
    }
}
