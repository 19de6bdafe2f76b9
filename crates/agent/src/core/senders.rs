//! Plug-ins that lack the agent's folder, and so export over OTLP. Only their silence shows that they have died.

use std::collections::BTreeSet;

use backtrail_model::ClusterKey;
use backtrail_model::record::{Body, Record, flag, records};

use super::long_visits::Key;
use super::{Agent, Map, Now, new_map};

/// Such a plug-in sends a note once a second.
const SILENT_AFTER_MS: u64 = 5_000;
/// An agent that was itself paused has yet to read what was sent meanwhile, so the silence must outlast this many sweeps.
const SILENT_AFTER_SWEEPS: u32 = 3;
const MOST_SENDERS: usize = 4_096;
/// Of one sender. A further visit fires only once it has been open too long.
const MOST_OPEN: usize = 1 << 16;

#[derive(Debug, Default)]
struct Sender {
    heard_ms: u64,
    silent_sweeps: u32,
    open: BTreeSet<Key>,
}

#[derive(Debug)]
pub(super) struct Senders(Map<u64, Sender>);

impl Senders {
    pub fn new(key: ClusterKey) -> Self {
        Self(new_map(key))
    }

    /// Forgets the senders that have fallen silent, and returns the visits that they left open.
    pub fn take_abandoned(&mut self, now_ms: u64) -> BTreeSet<Key> {
        let silent = self.0.extract_if(|_, sender| {
            sender.silent_sweeps += 1;
            sender.silent_sweeps >= SILENT_AFTER_SWEEPS && now_ms >= sender.heard_ms + SILENT_AFTER_MS
        });
        silent.flat_map(|(_, sender)| sender.open).collect()
    }
}

impl Agent {
    /// Takes note of an export, perhaps with no records, from the process that calls itself `sender`.
    pub fn note_sender(&mut self, now: Now, sender: u64, exported: &[u8]) {
        let senders = &mut self.senders.0;
        if senders.len() >= MOST_SENDERS && !senders.contains_key(&sender) {
            return;
        }
        let sender = senders.entry(sender).or_default();
        (sender.heard_ms, sender.silent_sweeps) = (now.ms, 0);
        for (Record { header, body }, _) in records(exported).flatten() {
            let visit = (header.trace, header.visit);
            match body {
                Body::Begin { .. } if header.flags & flag::AUTOMATIC != 0 && sender.open.len() < MOST_OPEN => {
                    sender.open.insert(visit);
                }
                Body::End { .. } => _ = sender.open.remove(&visit),
                _ => {}
            }
        }
    }
}
