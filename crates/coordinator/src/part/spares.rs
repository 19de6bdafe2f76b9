//! Dropping a trace that another coordinator has too. Its seal would cost as much as the first, and then lose to it.

use std::collections::BTreeSet;

use backtrail_model::{Ticket, TraceId};
use backtrail_wire::link::Outcome;
use foldhash::HashMap;

use super::Turn;
use crate::ids::HostIndex;
use crate::trace::Effect;

/// The hosts that have called each collection a [spare](backtrail_wire::link::ToCoordinator::Spare).
pub(super) type Spares = HashMap<Ticket, BTreeSet<HostIndex>>;

impl Turn<'_> {
    pub(super) fn handle_spare(&mut self, host: HostIndex, trace: TraceId) {
        let Some(ticket) = self.table.ticket_of(trace) else { return };
        self.recently.spares.entry(ticket).or_default().insert(host);
        if !self.is_spare(ticket) {
            return;
        }
        match self.table.get(ticket).is_some_and(|found| found.phase.is_committing()) {
            true => self.shared.defer(Effect::Spare(ticket)),
            false => self.drop_spare(ticket),
        }
    }

    /// Only a first revision is. A host that is silent says nothing, so the only copy of its spans is kept.
    pub(super) fn is_spare(&mut self, ticket: Ticket) -> bool {
        let Some(said) = self.recently.spares.get(&ticket) else { return false };
        if self.table.finished(ticket).is_some_and(|trace| trace.hosts().any(|host| !said.contains(&host))) {
            return false;
        }
        self.table.get(ticket).is_some_and(|found| {
            let is_first = found.base.is_none() && !found.history.is_known_stored && found.triggers.manual.is_empty();
            is_first && found.walk.iter().all(|stream| said.contains(&stream.host))
        })
    }

    pub(super) fn drop_spare(&mut self, ticket: Ticket) {
        self.shared.stats.spares += 1;
        self.finish(ticket, |_, _| Outcome::Later);
    }
}
