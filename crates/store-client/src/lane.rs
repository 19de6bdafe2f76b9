//! What a coordinator has yet to write to one shard, in the order of its deadlines.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::{Attempt, Chunk, Class, Seal, Source};
use backtrail_pack::Item;
use foldhash::HashSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A pack leaves once its items take this much before compression.
pub const PACK_BYTES: usize = 4 << 20;
const PACK_ITEMS: usize = 4096;
/// With this much in each of its items, and one item of the largest size, a pack still fits in a message.
const USUAL_SOURCE_BYTES: usize = 16 << 10;
/// For each shard, the packs of seals and the packs of chunks that may be under way. Further items wait.
pub const PACKS_IN_FLIGHT: usize = 4;
/// A trace should be readable this long after its trigger.
const PROMISE: Duration = Duration::from_secs(10);
/// An item that has waited this long is unlikely to be in time.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A slow trace counts as having this much more time, so that a store which falls behind makes no error late.
const SLOW_YIELDS: Duration = Duration::from_secs(4);

pub enum Write {
    Seal(Arc<Seal>),
    Chunk(Chunk),
}

impl Write {
    pub fn item(&self) -> Item<'_> {
        match self {
            Self::Seal(seal) => Item::Seal(seal),
            Self::Chunk(chunk) => Item::Chunk(chunk),
        }
    }

    /// Its bytes before compression. Sources count only past a usual amount, each once.
    pub fn size(&self) -> usize {
        let item = self.item();
        let bytes = |source: &Source| source.resource.len() + source.scope.len();
        let (sources, mut seen) = (item.spans().groups().map(|(head, _)| head.origin.source()), HashSet::default());
        if sources.clone().map(bytes).sum::<usize>() <= USUAL_SOURCE_BYTES {
            return item.size();
        }
        let distinct: usize = sources.filter(|&source| seen.insert(std::ptr::from_ref(source))).map(bytes).sum();
        item.size() + distinct.saturating_sub(USUAL_SOURCE_BYTES)
    }

    pub fn class(&self) -> Class {
        match self {
            Self::Seal(seal) => seal.class,
            Self::Chunk(chunk) => chunk.class,
        }
    }

    /// Whether it is the first revision of a trace that has no trigger of its own.
    pub fn is_only_related(&self) -> bool {
        let Self::Seal(seal) = self else { return false };
        seal.base == 0
            && !seal.triggers.is_empty()
            && seal.triggers.iter().all(|note| note.cause.related_to.is_some() || note.cause.is_baseline())
    }

    /// Whether disks that have room for this class and the higher ones will take it.
    pub fn fits(&self, admits: Option<Class>) -> bool {
        match self {
            Self::Seal(seal) if seal.base > 0 => admits.is_some() || seal.is_correction,
            _ => admits.is_some_and(|lowest| self.class() >= lowest),
        }
    }

    pub fn is_later_revision(&self) -> bool {
        matches!(self, Self::Seal(seal) if seal.base > 0)
    }

    /// Its attempt, and its index if it is a chunk.
    pub fn receipt(&self) -> (Attempt, Option<u32>) {
        match self {
            Self::Seal(seal) => (seal.attempt, None),
            Self::Chunk(chunk) => (chunk.attempt, Some(chunk.index)),
        }
    }

    /// How long it may wait. A trace that was held for a silent host or a long request has little time left. Its
    /// trigger is dated by another host's clock, which can only change its place in the queue.
    fn time_left(&self, unix_us: u64) -> Duration {
        let fired_us = match self {
            Self::Seal(seal) if seal.base == 0 => seal.triggers.iter().map(|trigger| trigger.unix_us).min(),
            _ => None,
        };
        let age = fired_us.map(|fired_us| Duration::from_micros(unix_us.saturating_sub(fired_us)));
        let yielded = if self.class() == Class::Slow { SLOW_YIELDS } else { Duration::ZERO };
        age.and_then(|age| PROMISE.checked_sub(age)).map_or(LONGEST_WAIT, |left| left + yielded).min(LONGEST_WAIT)
    }
}

struct Waiting {
    write: Write,
    size: usize,
    since: Instant,
    deadline: Instant,
}

/// One shard's seals, or its chunks: they queue apart, so that a giant trace holds up no other.
pub struct Lane {
    writes: VecDeque<Waiting>,
    bytes: usize,
    /// The last pack filled early, so the timetable would only cut the next one short.
    fills: bool,
    flights: Arc<Semaphore>,
}

impl Lane {
    pub fn new() -> Self {
        Self { writes: VecDeque::new(), bytes: 0, fills: false, flights: Arc::new(Semaphore::new(PACKS_IN_FLIGHT)) }
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, write: Write, size: usize, now: Instant, unix_us: u64) {
        let deadline = now + write.time_left(unix_us);
        let place = self.writes.partition_point(|other| other.deadline <= deadline);
        self.writes.insert(place, Waiting { write, size, since: now, deadline });
        self.bytes += size;
    }

    /// The next pack's items, if they may leave and are many or have waited since before `departure`.
    ///
    /// After an outage, those that can still be in time go first. The overdue keep a third of each pack.
    pub fn take(&mut self, departure: Instant, period: Duration) -> Option<(Vec<Write>, OwnedSemaphorePermit)> {
        let (now, is_full) = (Instant::now(), self.bytes >= PACK_BYTES);
        let has_waited = |it: &Waiting| if self.fills { now - it.since >= period } else { it.since <= departure };
        let is_due = is_full || self.writes.iter().any(has_waited);
        let flight = is_due.then(|| self.flights.clone().try_acquire_owned().ok())??;
        let overdue = self.writes.partition_point(|waiting| waiting.deadline < now);
        let (mut writes, mut bytes) = (Vec::new(), 0);
        for (start, thirds) in [(overdue, 2), (0, 3)] {
            let mut count = 0;
            for waiting in self.writes.range(start..).take(PACK_ITEMS * thirds / 3 - writes.len()) {
                (count, bytes) = (count + 1, bytes + waiting.size);
                if bytes >= PACK_BYTES * thirds / 2 {
                    break;
                }
            }
            writes.extend(self.writes.drain(start..start + count).map(|waiting| waiting.write));
            if bytes >= PACK_BYTES * 3 / 2 {
                break;
            }
        }
        self.bytes -= bytes;
        self.fills = is_full && matches!(writes[0], Write::Seal(_));
        Some((writes, flight))
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::{Ticket, TriggerNote};

    use super::*;

    const UNIX_US: u64 = 100_000_000;

    /// The tickets in each pack, for seals that each came at some time, so many seconds after their triggers.
    fn packs(seals: &[(Instant, u64)]) -> Vec<Vec<u64>> {
        packs_by_class(seals, |_| Class::Error)
    }

    fn packs_by_class(seals: &[(Instant, u64)], class_of: fn(u64) -> Class) -> Vec<Vec<u64>> {
        let mut lane = Lane::new();
        for (&(since, age_s), ticket) in seals.iter().zip(0..) {
            let (class, unix_us) = (class_of(ticket), UNIX_US - age_s * 1_000_000);
            let triggers = vec![TriggerNote { host: "host".into(), class, unix_us, cause: <_>::default() }];
            let (trace, attempt) = (1.into(), Attempt { sealer: 1, ticket: Ticket(ticket) });
            let (base, chunks, spans, gaps, headline, skeleton) = <_>::default();
            let seal = Seal {
                trace,
                attempt,
                base,
                class,
                chunks,
                spans,
                gaps,
                triggers,
                headline,
                as_of_unix_us: 0,
                watched_until_unix_us: 0,
                trigger_count: Default::default(),
                stored_by: None,
                round: None,
                filing: Default::default(),
                is_correction: false,
                skeleton,
            };
            lane.push(Write::Seal(seal.into()), PACK_BYTES / 2, since, UNIX_US);
        }
        let packs = std::iter::from_fn(|| lane.take(Instant::now(), Duration::ZERO));
        let tickets = |pack: Vec<Write>| pack.iter().map(|write| write.receipt().0.ticket.0).collect();
        let packs = packs.map(|(pack, _)| tickets(pack)).collect();
        assert_eq!(lane.bytes(), 0);
        packs
    }

    #[test]
    fn after_an_outage_timely_items_go_first_and_overdue_ones_still_move() {
        let (overdue, timely) = (Instant::now() - LONGEST_WAIT * 2, Instant::now() + LONGEST_WAIT * 100);
        let seals = [vec![(overdue, 0); 4], vec![(timely, 0); 5]].concat();
        assert_eq!(packs(&seals), [[4, 5, 0], [6, 7, 1], [8, 2, 3]]);
    }

    #[test]
    fn an_error_overtakes_the_slow_traces_that_have_queued_for_three_seconds() {
        let since = Instant::now() + LONGEST_WAIT * 100;
        let seals = [0, 0, 0, 0, 0, 3].map(|later_s| (since + Duration::from_secs(later_s), 6));
        let class_of = |ticket| if ticket == 5 { Class::Error } else { Class::Slow };
        assert_eq!(packs_by_class(&seals, class_of), [[5, 0, 1], [2, 3, 4]]);
    }

    #[test]
    fn traces_with_the_least_time_left_go_first_unless_they_were_late_already() {
        let since = Instant::now() + LONGEST_WAIT * 100;
        assert_eq!(packs(&[0, 1, 60, 5, 0, 7].map(|age_s| (since, age_s))), [[5, 3, 0], [1, 2, 4]]);
    }
}
