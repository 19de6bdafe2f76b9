//! What callers and callees hand each other: the SDK's real header strings, and the place in the plan.

use std::sync::mpsc::Sender;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::load::Key;

/// A call that awaits its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId {
    pub machine: u32,
    pub thread: u32,
    pub slot: u32,
    /// Tells this call from a later one in the same slot.
    pub serial: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub key: Key,
    pub visit: u32,
    pub traceparent: SmallVec<[u8; 56]>,
    pub tracestate: SmallVec<[u8; 128]>,
    pub reply_to: Option<CallId>,
    pub sent_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Call(Delivery),
    Reply { call: CallId, trail: SmallVec<[u8; 128]> },
}

/// Hands messages from other machines to the player's threads.
#[derive(Clone, Debug)]
pub struct Inbox(Vec<Sender<Message>>);

impl Inbox {
    pub(super) fn new(threads: Vec<Sender<Message>>) -> Self {
        Self(threads)
    }

    pub fn deliver(&self, message: Message) {
        let thread = match &message {
            Message::Call(delivery) => delivery.key.index() as usize,
            Message::Reply { call, .. } => call.thread as usize,
        };
        self.0[thread % self.0.len()].send(message).ok();
    }
}
