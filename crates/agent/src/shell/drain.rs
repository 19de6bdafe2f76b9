//! Emptying the applications' rings into the pool, as often as their traffic needs.

use std::path::Path;
use std::time::Instant;

use backtrail_ring::{Drained, RingId, Rings};

use crate::{Agent, Batch, Feed, Now};

/// Drains aim to find no ring fuller than this, which leaves room for a burst and for a late wake-up.
const TARGET_FULLNESS: f32 = 1.0 / 24.0;
/// The longest that a trigger waits in its ring on a host with traffic.
const ACTIVE_MS: u64 = 40;
/// The same on a host that has had none for [`IDLE_AFTER_MS`].
const IDLE_MS: u64 = 100;
const IDLE_AFTER_MS: u64 = 2_000;

pub struct Drain {
    rings: Rings,
    last_ms: u64,
    active_ms: u64,
    interval_ms: u64,
    pub bytes: u64,
}

impl Drain {
    pub fn open(data_dir: &Path, name: &str, agent: &mut Agent, now: Now) -> std::io::Result<Self> {
        let rings = Rings::open(data_dir, name, agent.epoch(), agent.receipt())?;
        // A ring that was removed while no agent ran may have held records.
        for process in agent.processes().into_iter().filter(|&process| !rings.contains(RingId(process))) {
            agent.ingest(now, &Batch { corrupt: true, closed: true, ..Batch::new(Feed::Process(process)) });
        }
        Ok(Self { rings, last_ms: now.ms, active_ms: 0, interval_ms: 0, bytes: 0 })
    }

    pub fn rings(&self) -> usize {
        self.rings.len()
    }

    pub fn due_ms(&self) -> u64 {
        self.last_ms + self.interval_ms
    }

    /// Afterwards the pool holds every record and trigger that was committed before the call.
    pub fn run(&mut self, agent: &mut Agent, now: Now) {
        let drained = self.once(agent, now);
        if drained.again {
            self.once(agent, now);
        }
        if drained.bytes > 0 {
            self.active_ms = now.ms;
        }
        let longest_ms = if now.ms < self.active_ms + IDLE_AFTER_MS { ACTIVE_MS } else { IDLE_MS };
        let wanted_ms = ((now.ms - self.last_ms).max(1) as f32 * TARGET_FULLNESS / drained.fullest) as u64;
        // It speeds up at once and slows down by steps, since bursts come in groups.
        self.interval_ms = wanted_ms.min(2 * self.interval_ms + 1).clamp(1, longest_ms);
        self.last_ms = now.ms;
    }

    fn once(&mut self, agent: &mut Agent, now: Now) -> Drained {
        let (sequence, mut found) = (agent.receipt() + 1, false);
        let drained = self.rings.drain(Instant::now(), sequence, |batch| {
            found = true;
            let batch = Batch {
                feed: Feed::Process(batch.ring.0),
                sources: batch.sources,
                records: batch.records,
                triggers: batch.triggers,
                dropped_records: batch.dropped_records,
                dropped_triggers: batch.dropped_triggers,
                corrupt: batch.corrupt,
                closed: batch.closed,
            };
            agent.ingest(now, &batch);
        });
        if found {
            agent.set_receipt(sequence);
            agent.commit();
        }
        self.rings.commit();
        self.bytes += drained.bytes as u64;
        drained
    }
}
