//! Nodes that work, but slowly: a narrow network link, a starved agent or coordinator, and a slow store.

use std::collections::BTreeMap;

use backtrail_wire::frame::Codec;
use backtrail_wire::link::ToAgent;
use rand::Rng;
use rand::rngs::SmallRng;

use super::World;
use crate::agenda::{MS, SECOND, Time};
use crate::network::{Frame, Link};

/// What each frame costs beyond its messages: TCP, IP and TLS headers.
const FRAME_OVERHEAD: usize = 80;
/// What a seal takes of a capped link. The frames of its trace add about a tenth.
const SEAL_BYTES: usize = 5_000;
/// A capped link's queue is at most this long. Further seals wait in their sockets.
const LONGEST_QUEUE: Time = 80 * MS;
const TLS_RECORD: usize = 16 << 10;

/// A cost that applies until some time.
#[derive(Clone, Copy, Default)]
pub struct Drag {
    pub each: Time,
    pub until: Time,
}

impl Drag {
    pub fn at(self, now: Time) -> Time {
        if now < self.until { self.each } else { 0 }
    }
}

/// An agent's shortage of CPU. The agent takes turns, and between two it neither drains nor reads.
#[derive(Default)]
pub struct Starvation {
    cpu: Drag,
    slice_halvings: u32,
    /// When it next has a core.
    pub waits_until: Time,
    /// The frames that have come since its last turn, each with its link.
    pub unread: Vec<(usize, Vec<ToAgent>)>,
}

impl Starvation {
    pub fn begin(&mut self, cpu: Drag, slice_halvings: u32) {
        (self.cpu, self.slice_halvings) = (cpu, slice_halvings);
    }

    /// Whether a frame must wait for the next turn.
    pub fn defers(&self, now: Time) -> bool {
        now < self.cpu.until || !self.unread.is_empty()
    }

    pub fn slice_halvings(&self, now: Time) -> u32 {
        if now < self.cpu.until { self.slice_halvings } else { 0 }
    }

    /// Ends a turn that read and sent so many messages. A crowded machine sometimes adds a long stretch.
    pub fn charge(&mut self, messages: usize, now: Time, rng: &mut SmallRng) {
        if now < self.cpu.until {
            let stretch = if rng.random_bool(0.03) { rng.random_range(200 * MS..4 * SECOND) } else { 0 };
            self.waits_until = self.cpu.until.min(now + self.cpu.each * (1 + messages as Time) + stretch);
        }
    }
}

/// A node's network link, while it is narrow. Its connections share it equally, as TCP's do.
#[derive(Default)]
pub struct Bottleneck {
    bytes_per_s: u64,
    until: Time,
    /// By direction (true is up) and connection: when the frames that are waiting will have passed.
    busy_until: BTreeMap<(bool, usize), Time>,
    /// If it is capped: when all that it has been given to send will have passed.
    sent_by: Option<Time>,
}

impl Bottleneck {
    pub fn narrow(&mut self, bytes_per_s: u64, until: Time) {
        (self.bytes_per_s, self.until) = (bytes_per_s, until);
    }

    pub fn cap(&mut self, seals_per_s: u64, until: Time) {
        self.narrow(seals_per_s * SEAL_BYTES as u64 * 11 / 10, until);
        self.sent_by.get_or_insert(0);
    }

    /// When a seal that is sent now has passed.
    pub fn pass_seal(&mut self, now: Time) -> Time {
        self.send_capped(SEAL_BYTES, now).unwrap_or(now)
    }

    fn send_capped(&mut self, bytes: usize, now: Time) -> Option<Time> {
        let sent_by = self.sent_by.as_mut().filter(|_| now < self.until)?;
        *sent_by = now.max(*sent_by) + bytes as u64 * SECOND / self.bytes_per_s;
        Some(*sent_by)
    }

    /// When a frame that is sent now has passed. Whatever still waits when the link recovers passes at once.
    fn pass(&mut self, is_up: bool, link: usize, bytes: usize, now: Time) -> Time {
        if now >= self.until || (is_up && self.sent_by.is_some()) {
            return now;
        }
        if let Some(sent_by) = self.send_capped(bytes, now) {
            return sent_by.min(now + LONGEST_QUEUE);
        }
        self.busy_until.retain(|_, until| *until > now);
        let others = self.busy_until.keys().filter(|&&(up, other)| up == is_up && other != link).count() as u64;
        let busy_until = self.busy_until.entry((is_up, link)).or_insert(now);
        *busy_until = self.until.min(*busy_until + bytes as u64 * (others + 1) * SECOND / self.bytes_per_s);
        *busy_until
    }
}

impl World<'_> {
    /// How long narrow links hold up a frame that is sent now, and in how many TLS records it then trickles in.
    pub(super) fn queueing<T: serde::Serialize>(&mut self, link: usize, is_up: bool, frame: &Frame<T>) -> (Time, u64) {
        let Link { host, coordinator, .. } = self.links[link];
        let ends = [&mut self.hosts[host].bottleneck, &mut self.coordinators[coordinator].bottleneck];
        let Frame::Messages(messages) = frame else { return (0, 1) };
        if ends.iter().all(|end| self.now >= end.until) {
            return (0, 1);
        }
        let mut bytes = Vec::new();
        Codec::default().encode(messages, false, &mut bytes);
        let passed = ends.map(|end| end.pass(is_up, link, bytes.len() + FRAME_OVERHEAD, self.now));
        (passed[0].max(passed[1]) - self.now, bytes.len().div_ceil(TLS_RECORD) as u64)
    }

    /// A starved coordinator does nothing else while it handles these messages.
    pub(super) fn charge_cpu(&mut self, coordinator: usize, messages: usize) {
        let state = &mut self.coordinators[coordinator];
        let done = (state.paused_until.max(self.now) + state.cpu.at(self.now) * messages as Time).min(state.cpu.until);
        state.paused_until = state.paused_until.max(done);
    }
}
