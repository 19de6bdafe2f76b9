//! What a trace can owe.

use backtrail_model::{Crumb, Doubt, HostId};

use crate::facts::{Sent, Visit};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obligation {
    /// Show the visit at which the request entered the fleet.
    Entry,
    /// Show the rest of this visit.
    Visit(Visit),
    /// Show the visit that received this call from `caller`: on the `replier`, if the reply named one. Where it
    /// `is_ambiguous`, that visit may be here, and have no trail to say so.
    Receiver { caller: HostId, sent: Sent, is_answered: bool, is_ambiguous: bool, replier: Option<Crumb> },
    /// Show the call, made on this host, that a visit's trail names.
    Caller(Crumb),
    /// Show the call that this span made inside the fleet, on a host that nothing names.
    UnknownCaller(u64),
    /// Show this span, which lies inside the request. The host is known where a child says that it is local.
    Span(u64, Option<HostId>),
    /// Show a visit on this host, which a trail or a trigger names.
    Named(Crumb),
    /// Read the records that this pool says it holds.
    Unread(Crumb),
    /// Show the records that this host evicted.
    Evicted(HostId),
    /// Show that this host's stock SDK sent all its spans. No witness can.
    Counts(HostId),
    /// Wait until a stock SDK that its host does not know of would have exported.
    FirstExport,
    /// Ask every host for more, now that the latest fact is known.
    RollCall,
    /// Hear from this host that it has no more. The doubt is why it could not say so.
    NoMore(HostId, Doubt),
    /// The same from every host with a stock SDK, where they are too many to list.
    NoMoreFromStockSdks,
    /// Nothing dates the request, so hear the same from every host that has ever lost a record. They are too many to list.
    NoMoreFromThePast,
    /// Show that these hosts, which are in no other doubt, had no pool before their first known one. No witness can.
    NoEarlierPool(Vec<HostId>),
}

impl Obligation {
    /// Whether what is owed may come before every record that is here.
    pub(crate) fn may_hide_entry(&self) -> bool {
        match self {
            Self::Visit(visit) => visit.begin.is_none(),
            other => matches!(other, Self::Caller(_) | Self::UnknownCaller(_) | Self::Named(_) | Self::Evicted(_)),
        }
    }

    /// The host that the evidence says has, or had, what is owed.
    pub fn named_host(&self) -> Option<HostId> {
        match *self {
            Self::Visit(visit) => Some(visit.id.host),
            Self::Receiver { replier, .. } => replier.map(|crumb| crumb.host),
            Self::Caller(crumb) | Self::Named(crumb) | Self::Unread(crumb) => Some(crumb.host),
            Self::Evicted(host) => Some(host),
            Self::Entry
            | Self::UnknownCaller(_)
            | Self::Span(..)
            | Self::Counts(_)
            | Self::FirstExport
            | Self::RollCall
            | Self::NoMore(..)
            | Self::NoMoreFromStockSdks
            | Self::NoMoreFromThePast
            | Self::NoEarlierPool(_) => None,
        }
    }
}
