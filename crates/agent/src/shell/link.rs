//! An open connection to a coordinator.

use std::io;
use std::task::Context;

use backtrail_model::{HostId, Text};
use backtrail_pack::parts::Batcher;
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{HEARTBEAT_MS, ToAgent, ToCoordinator};
use backtrail_wire::uplink::{Sender, Shared};

use super::dial::{Greeted, Way};
use super::pipe::Pipe;
use crate::core::SILENT_AFTER_MS;

/// Where a batch lies is told in the link's next frame, if that is expected within this time of the last one.
const LONGEST_FRAME_GAP_MS: u64 = 130;

pub struct Link {
    pub id: HostId,
    pub name: Text,
    pub way: Way,
    /// Until then a relayed link that works is not replaced by a direct one.
    pub kept_until_ms: u64,
    /// The coordinator has accepted this agent.
    pub is_welcome: bool,
    /// When the coordinator last showed that it hears this agent, and when it was asked to show it again.
    ponged_ms: u64,
    pinged_ms: Option<u64>,
    pub pipe: Pipe,
    pub shared: Shared,
    /// When the last frame with messages was sent, and until when the next is waited for.
    sent_ms: u64,
    next_frame_ms: u64,
}

impl Link {
    pub fn new(Greeted { stream, identity }: Greeted, way: Way, now_ms: u64) -> Self {
        Self {
            id: identity.id(),
            name: identity.name,
            way,
            kept_until_ms: now_ms,
            is_welcome: false,
            ponged_ms: now_ms,
            pinged_ms: None,
            pipe: Pipe::new(stream),
            shared: Shared::default(),
            sent_ms: 0,
            next_frame_ms: 0,
        }
    }

    /// Whether bytes have stopped getting through, in either direction.
    pub fn is_stalled(&self, now_ms: u64) -> bool {
        self.pinged_ms.is_some_and(|pinged_ms| now_ms >= pinged_ms + SILENT_AFTER_MS)
    }

    /// When a frame is to be sent just to say where batches lie. On a busy link that would double the frames.
    pub fn placed_due_ms(&self, now_ms: u64) -> Option<u64> {
        let may_come_due = self.shared.has_unplaced() && now_ms < self.next_frame_ms;
        (may_come_due || self.shared.has_placed()).then_some(self.next_frame_ms)
    }

    /// Takes the messages, and a ping if one is due, for the next [`Link::poll`] to write. Returns their size.
    pub fn send(
        &mut self,
        codec: &mut Codec,
        (sender, batcher): (&mut Sender, Option<&mut Batcher>),
        messages: &mut Vec<ToCoordinator>,
        now_ms: u64,
    ) -> u64 {
        if self.pinged_ms.is_none() && now_ms >= self.ponged_ms + HEARTBEAT_MS {
            self.pinged_ms = Some(now_ms);
            messages.push(ToCoordinator::Ping);
        }
        if !messages.is_empty() {
            let gap_ms = now_ms - std::mem::replace(&mut self.sent_ms, now_ms);
            self.next_frame_ms =
                now_ms + Some(gap_ms + gap_ms / 5).filter(|&ms| ms <= LONGEST_FRAME_GAP_MS).unwrap_or(0);
        } else if self.placed_due_ms(now_ms).is_none_or(|due_ms| now_ms < due_ms) {
            return 0;
        }
        let out = self.pipe.unsent();
        let before = out.len();
        sender.encode_uploading(codec, (&mut self.shared, batcher), messages, out);
        (out.len() - before) as u64
    }

    /// Writes and reads what it can without waiting, and adds the bytes read to `total`. An error ends the link.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        codec: &mut Codec,
        total: &mut u64,
        now_ms: u64,
        mut each: impl FnMut(ToAgent),
    ) -> io::Result<()> {
        let (mut is_welcome, mut has_pong) = (false, false);
        let result = self.pipe.poll(context, codec, total, |message| {
            is_welcome |= matches!(message, ToAgent::Welcome);
            has_pong |= matches!(message, ToAgent::Pong);
            each(message);
        });
        self.is_welcome |= is_welcome;
        if has_pong {
            (self.ponged_ms, self.pinged_ms) = (now_ms, None);
        }
        result
    }
}
