//! What the store answers. The roster is taken here, and the rest is passed to the part of its trace.

use std::time::Duration;

use backtrail_wire::store::{StoreReply, Synced};

use super::Coordinator;
use crate::part::Errand;
use crate::table::{part_of_ticket, part_of_trace};

impl Coordinator {
    pub fn handle_store(&mut self, now: Duration, reply: StoreReply) {
        self.set_time(now);
        let part = match reply {
            StoreReply::Sync(synced) => return self.handle_synced(*synced),
            StoreReply::Chunk { attempt, .. } | StoreReply::Seal { attempt, .. } => part_of_ticket(attempt.ticket),
            StoreReply::Prior { ticket, .. } => part_of_ticket(ticket),
            StoreReply::IsPending { trace, .. } => part_of_trace(trace),
        };
        self.parts[part].input.replies.push(reply);
    }

    fn handle_synced(&mut self, Synced { roster, manual }: Synced) {
        if let Some((version, roster)) = roster {
            self.common.fleet.load_roster(version, roster, self.common.now);
        }
        for manual in self.report.synced(manual) {
            self.parts[part_of_trace(manual.trace)].input.errands.push(Errand::Manual(manual));
        }
    }
}
