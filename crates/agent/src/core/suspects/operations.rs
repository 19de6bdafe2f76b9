//! Where the parents of each operation's spans have lately been, which coordinators' findings teach.

use backtrail_model::OperationKey;
use backtrail_wire::ancestry::{Health, Position};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::core::Map;

/// An operation is probed as fast as the host may until it has this many findings. The last so many are kept.
const KEPT: u32 = u32::BITS;
/// Fewer findings make no operation a known entry.
const FEWEST_FOR_AN_ENTRY: u32 = 16;
/// An operation counts as called from inside for this long after the last such finding. Its callers may all be dying unseen.
const MEMORY_MS: u64 = 300_000;
const PROBE_INTERVAL_MS: u64 = 10_000;
/// An operation that [is spared](Operation::is_spared) has one slow request looked into in each such time.
const SLOW_INTERVAL_MS: u64 = 2_000;
/// An operation has this many strays probed at once, and then one in each [`PROBE_INTERVAL_MS`].
const STRAY_BURST: u64 = 8;
/// The host sends this many probes at once, and then one in each [`HOST_INTERVAL_MS`].
const HOST_BURST: u64 = 512;
const HOST_INTERVAL_MS: u64 = 100;
/// Past this, those with no recent span are forgotten. A further operation is never known, so nothing is spared for it.
const MOST_OPERATIONS: usize = 4_096;

pub fn key(service: &str, operation: OperationKey) -> u64 {
    xxh3_64_with_seed(service.as_bytes(), operation.0)
}

/// Takes one from an allowance of `burst` that regains one in each interval, unless it is used up.
#[inline]
pub(super) fn spend(whole_at_ms: &mut u64, burst: u64, interval_ms: u64, now_ms: u64) -> bool {
    let has_some = *whole_at_ms <= now_ms + burst * interval_ms;
    if has_some {
        *whole_at_ms = now_ms.max(*whole_at_ms) + interval_ms;
    }
    has_some
}

/// What is known of one operation's spans that have a parent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Operation {
    /// At most [`KEPT`].
    findings: u32,
    /// A bit for each finding, with the newest lowest.
    inner: u32,
    outside: u32,
    /// A bit for each finding of a `slow` trigger, which is set unless the trigger fired for want of proof.
    judged_above: u32,
    inner_until_ms: u64,
    inside_until_ms: u64,
    outside_until_ms: u64,
    probes_open: u32,
    next_probe_ms: u64,
    next_slow_ms: u64,
    /// When its allowance of strays is whole again.
    strays_whole_at_ms: u64,
}

impl Operation {
    pub fn is_always_inner(&self) -> bool {
        self.inner == u32::MAX
    }

    /// Whether its slow requests need no look. The census tests this belief, since it then lists the requests as calls.
    pub fn is_spared(&self, now_ms: u64) -> bool {
        self.is_always_inner() && self.judged_above == u32::MAX && self.enters_fleet(now_ms) == Some(false)
    }

    /// One exception does not count, since exporters drop spans.
    pub fn is_usually_inner(&self) -> bool {
        self.findings >= FEWEST_FOR_AN_ENTRY && self.inner.count_ones() + 1 >= self.findings
    }

    /// No request has lately been seen above it, so its triggers need not wait.
    pub fn is_entry(&self, now_ms: u64) -> bool {
        self.findings >= FEWEST_FOR_AN_ENTRY && now_ms >= self.inner_until_ms
    }

    pub fn is_called_from_outside(&self, now_ms: u64) -> bool {
        self.findings >= FEWEST_FOR_AN_ENTRY && now_ms >= self.inside_until_ms
    }

    /// Whether its requests enter the fleet here. `None` if some lately have, or if nothing is known.
    pub fn enters_fleet(&self, now_ms: u64) -> Option<bool> {
        let has_outside = self.outside != 0 || now_ms < self.outside_until_ms;
        let has_inside = self.outside.count_ones() < self.findings || now_ms < self.inside_until_ms;
        (has_outside != has_inside).then_some(has_outside)
    }

    pub fn awaits_first_finding(&self) -> bool {
        self.findings == 0 && self.probes_open > 0
    }
}

#[derive(Debug, Default)]
pub struct Operations {
    all: Map<u64, Operation>,
    /// When the host's allowance of probes is whole again.
    whole_at_ms: u64,
    next_sweep_ms: u64,
}

impl Operations {
    pub fn get(&self, key: u64) -> Operation {
        self.all.get(&key).copied().unwrap_or_default()
    }

    /// Whether to probe this span of the operation. Each probe must [end](Self::end_probe).
    #[inline]
    pub fn begin_probe(&mut self, key: u64, has_parent: bool, now_ms: u64) -> bool {
        if self.all.len() >= MOST_OPERATIONS && !self.all.contains_key(&key) && !self.make_room(now_ms) {
            return false;
        }
        let known = self.all.entry(key).or_default();
        // The part of the allowance that it may use. The rest is kept for probes that matter more.
        let burst = match known.findings + known.probes_open {
            0 => HOST_BURST,
            so_far if so_far < KEPT || now_ms >= known.next_probe_ms => HOST_BURST / 2,
            // Dismissals rest on the belief that nothing in the fleet calls it, so that is tested as often as may be.
            _ if has_parent && known.is_called_from_outside(now_ms) => HOST_BURST / 4,
            _ => return false,
        };
        if !spend(&mut self.whole_at_ms, burst, HOST_INTERVAL_MS, now_ms) {
            return false;
        }
        (known.probes_open, known.next_probe_ms) = (known.probes_open + 1, now_ms + PROBE_INTERVAL_MS);
        true
    }

    /// The same for a request that the census has found without an entry.
    pub fn begin_stray_probe(&mut self, key: u64, now_ms: u64) -> bool {
        let Some(known) = self.all.get_mut(&key) else { return false };
        let begins = spend(&mut known.strays_whole_at_ms, STRAY_BURST, PROBE_INTERVAL_MS, now_ms)
            && spend(&mut self.whole_at_ms, HOST_BURST, HOST_INTERVAL_MS, now_ms);
        known.probes_open += u32::from(begins);
        begins
    }

    #[cold]
    fn make_room(&mut self, now_ms: u64) -> bool {
        if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms + PROBE_INTERVAL_MS;
            self.all.retain(|_, known| known.probes_open > 0 || now_ms < known.next_probe_ms + MEMORY_MS);
        }
        self.all.len() < MOST_OPERATIONS
    }

    pub fn end_probe(&mut self, key: u64) {
        self.all.get_mut(&key).expect("an operation stays while it has a probe").probes_open -= 1;
    }

    /// Whether a slow request of the operation is looked into.
    pub fn takes_slow(&mut self, key: u64, now_ms: u64) -> bool {
        let Some(known) = self.all.get_mut(&key).filter(|known| known.is_spared(now_ms)) else { return true };
        let is_due = now_ms >= known.next_slow_ms;
        if is_due {
            known.next_slow_ms = now_ms + SLOW_INTERVAL_MS;
        }
        is_due
    }

    pub fn learn_of_slow(&mut self, key: u64, health: Health) {
        if let Some(known) = self.all.get_mut(&key) {
            known.judged_above = known.judged_above << 1 | u32::from(health != Health::Unproven);
        }
    }

    pub fn learn(&mut self, key: u64, position: Position, now_ms: u64) {
        let Some(known) = self.all.get_mut(&key) else { return };
        known.findings = KEPT.min(known.findings + 1);
        known.inner = known.inner << 1 | u32::from(position == Position::Inner);
        known.outside = known.outside << 1 | u32::from(position == Position::Outside);
        match position {
            Position::Outside => known.outside_until_ms = now_ms + MEMORY_MS,
            Position::Called => known.inside_until_ms = now_ms + MEMORY_MS,
            Position::Inner => [known.inside_until_ms, known.inner_until_ms] = [now_ms + MEMORY_MS; 2],
        }
    }

    /// Some host's spans of these operations, as suspects name them, have had a request above them.
    pub fn refute(&mut self, operations: &[u32], now_ms: u64) {
        for (_, known) in self.all.iter_mut().filter(|&(&key, _)| operations.contains(&(key as u32))) {
            known.inside_until_ms = now_ms + MEMORY_MS;
        }
    }
}
