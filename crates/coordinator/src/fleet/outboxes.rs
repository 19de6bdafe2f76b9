//! The messages that wait for each link's next frame.

use backtrail_model::HostId;
use backtrail_model::fetch::fetch_end;
use backtrail_wire::link::ToAgent;

use super::PHASES;
use crate::ids::HostIndex;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    /// That of the host's link, or zero while it has none.
    generation: u32,
    phase: u8,
    pub messages: Vec<ToAgent>,
    /// It holds something that a walk is waiting for.
    pub is_urgent: bool,
    /// The flush interval that the host was last told of.
    pub interval_ms: u16,
    /// The messages that the host has lately been sent, which is its share of this coordinator's work.
    pub traffic: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Outboxes {
    pub(super) by_host: Vec<Outbox>,
    /// By phase, the hosts whose outbox may hold something.
    pub(super) to_flush: [Vec<HostIndex>; PHASES],
}

impl Outboxes {
    pub(super) fn open(&mut self, index: HostIndex, id: HostId, generation: u32) {
        self.by_host.resize_with(self.by_host.len().max(index as usize + 1), Outbox::default);
        self.by_host[index as usize] = Outbox { generation, phase: (id.0 % PHASES as u64) as u8, ..Outbox::default() };
    }

    pub(super) fn close(&mut self, index: HostIndex) {
        self.by_host[index as usize] = Outbox::default();
    }

    /// Queues a message for one of the host's links, unless that link has ended.
    pub(crate) fn send(&mut self, index: HostIndex, generation: u32, message: ToAgent) {
        let is_open = |outbox: &&mut Outbox| outbox.generation == generation && generation != 0;
        let Some(outbox) = self.by_host.get_mut(index as usize).filter(is_open) else { return };
        if outbox.messages.is_empty() {
            self.to_flush[usize::from(outbox.phase)].push(index);
        }
        outbox.is_urgent |=
            !matches!(message, ToAgent::Release { ticket: Some(_), .. } | ToAgent::Covered { .. } | ToAgent::Queued(_));
        match (outbox.messages.last_mut(), message) {
            (Some(ToAgent::Queued(batch)), ToAgent::Queued(more)) => batch.extend(more),
            (_, message) => outbox.messages.push(message),
        }
        fetch_end(&outbox.messages);
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.to_flush.iter().all(Vec::is_empty)
    }

    /// Call it once in each period.
    pub(super) fn age_traffic(&mut self) {
        self.by_host.iter_mut().for_each(|outbox| outbox.traffic = outbox.traffic * 3 / 4);
    }
}
