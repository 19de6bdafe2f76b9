//! A shard's decisions: which seals and chunks of a pack are written, and what a trace's revisions are.
//!
//! Only the leader calls [`decide`]. Its choice goes into the log beside the pack, and every replica then records the
//! chosen entries under [`Key::of`] without looking anything up.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;

use backtrail_api::docket::Case;
use backtrail_api::{Docket, Revision, Stored};
use backtrail_model::ruling::Filing;
use backtrail_model::{Attempt, Awaits, Class, RefusalReason, Seal, TraceId, Watch};
use backtrail_pack::{Entry, Evidence, Part};
pub use backtrail_store_client::protocol::Horizon;
pub use backtrail_wire::store::MAX_REVISIONS;
use backtrail_wire::store::{Prior, SealResult, Watched};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Revision(TraceId, u32),
    Chunk(TraceId, Attempt, u32),
}

impl Key {
    pub fn of(entry: &Entry) -> Self {
        match entry.part {
            Part::Seal { base, .. } => Self::Revision(entry.trace, base.saturating_add(1)),
            Part::Chunk { index } => Self::Chunk(entry.trace, entry.attempt, index),
        }
    }
}

/// A written seal or chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub unix_us: u64,
    pub stored: Stored,
    pub attempt: Attempt,
    /// For a seal, the number of its attempt's chunks that belong to it.
    pub chunks: u32,
    pub complete: bool,
    /// Versions before 0.6.0 wrote none.
    pub filing: Filing,
}

impl Placed {
    pub fn of(entry: &Entry, position: u64, unix_us: u64) -> Self {
        let chunks = if let Part::Seal { chunks, .. } = entry.part { chunks } else { 0 };
        let stored = Stored { position, location: entry.location };
        Self { unix_us, stored, attempt: entry.attempt, chunks, complete: entry.complete, filing: entry.filing }
    }
}

/// What a shard has written.
pub trait Catalog {
    type Error;

    fn get(&self, key: Key) -> Result<Option<Placed>, Self::Error>;

    /// The same, but it may leave out what was written before this position.
    fn get_since(&self, key: Key, _position: u64) -> Result<Option<Placed>, Self::Error> {
        self.get(key)
    }

    /// The trace's seals in the bucket, on which its next builds. `None` if they cannot be read just now.
    fn moved(&self, _trace: TraceId) -> Option<&[Revision]> {
        Some(&[])
    }
}

pub type MemoryCatalog = BTreeMap<Key, Placed>;

impl Catalog for MemoryCatalog {
    type Error = Infallible;

    fn get(&self, key: Key) -> Result<Option<Placed>, Infallible> {
        Ok(BTreeMap::get(self, &key).copied())
    }
}

impl Placed {
    fn is_kept(&self, horizon: Horizon) -> bool {
        self.stored.position > horizon.position
    }

    pub fn is_forgotten(&self, horizon: Horizon) -> bool {
        is_forgotten(self.unix_us, self.stored.position, horizon)
    }
}

/// Whether the index may drop the key of an entry with this date and position.
pub fn is_forgotten(unix_us: u64, position: u64, horizon: Horizon) -> bool {
    position <= horizon.position && unix_us < horizon.forget_before_us
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    /// From the first; empty if the trace was never stored.
    Revisions(Vec<Revision>),
    /// A trace expires whole, with its oldest part.
    Expired,
    /// It has no whole revision, but a log entry that may have held one was damaged on every replica.
    MaybeLost,
    /// At this time. Only readers are told so: a later seal is decided as ever, and is hidden too.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Deleted(u64),
}

impl History {
    /// Those that can be read.
    pub fn revisions(self) -> Vec<Revision> {
        if let Self::Revisions(revisions) = self { revisions } else { Vec::new() }
    }
}

/// The trace's seals, with the revisions that rulings have made of them. The inner error is the docket's.
pub fn ruled_history<C: Catalog>(
    catalog: &C,
    docket: &Docket,
    trace: TraceId,
    horizon: Horizon,
) -> Result<io::Result<History>, C::Error> {
    let known = docket.last_position();
    let mut history = history(catalog, trace, horizon)?;
    let History::Revisions(revisions) = &mut history else { return Ok(Ok(history)) };
    Ok(docket.rule(trace, revisions, known).map(|()| history))
}

/// The prior of a trace whose last seal, of so many, is `latest`. `evidence` gives a seal's by its number.
pub fn prior<E>(
    (seals, latest): (u32, &Revision),
    age_ms: u64,
    ruled_through: u64,
    evidence: impl FnMut(u32) -> Result<Evidence, E>,
) -> Result<Prior, E> {
    let mut chain = Prior::chain(seals).map(evidence).collect::<Result<Vec<_>, _>>()?;
    let skeletons = chain.iter_mut().map(|evidence| std::mem::take(&mut evidence.skeleton).into()).collect();
    let Evidence { mut gaps, triggers, trigger_count, headline, .. } = chain.swap_remove(0);
    latest.changes().for_each(|change| change.apply(&mut gaps));
    Ok(Prior {
        revision: seals,
        age_ms,
        triggers,
        trigger_count,
        gaps,
        ruled: latest.changes().cloned().collect(),
        ruled_through: latest.rulings.last().map_or(0, |last| last.position).max(ruled_through),
        headline,
        skeletons,
        may_have_lost_next: latest.may_have_lost_next || latest.is_unconfirmed,
    })
}

/// What a pack would keep of the seal, for a store that is kept in memory.
pub fn evidence_of(seal: &Seal) -> Evidence {
    let Seal { gaps, triggers, trigger_count, headline, as_of_unix_us, watched_until_unix_us, skeleton, .. } =
        seal.clone();
    Evidence {
        gaps,
        triggers,
        trigger_count,
        headline,
        as_of_unix_us,
        watched_until_unix_us,
        skeleton,
        unruled_gaps: None,
    }
}

/// What an heir needs of the seal that was committed at a position and a time, after the rulings on it.
pub fn watched(
    docket: &Docket,
    entry: &Entry,
    mut watch: Watch,
    (position, unix_us): (u64, u64),
) -> io::Result<Watched> {
    let (Entry { trace, class, .. }, sealer, cohort) = (*entry, entry.attempt.sealer, entry.filing.cohort);
    let case = cohort.map(|cohort| docket.case(trace, sealer, cohort, position)).transpose()?;
    if watch.awaits == Awaits::Host && case.as_ref().is_some_and(Case::is_cleared) {
        watch.awaits = Awaits::Nothing;
    }
    let gone = case.as_ref().map(Case::gone).unwrap_or_default();
    let stored_unix_ms = if matches!(entry.part, Part::Seal { base: 0, .. }) { unix_us / 1000 } else { 0 };
    Ok(Watched { trace, class, sealer, watch, batch: cohort.map(|cohort| cohort.batch), gone, stored_unix_ms })
}

/// The trace's seals alone.
pub fn history<C: Catalog>(catalog: &C, trace: TraceId, horizon: Horizon) -> Result<History, C::Error> {
    let mut revisions = Vec::new();
    let is_whole = add_later_seals(catalog, trace, horizon, &mut revisions)?;
    Ok(if is_whole { History::Revisions(revisions) } else { History::Expired })
}

/// Adds the seals that follow these. Returns false if it stops at one that is behind the horizon.
pub fn add_later_seals<C: Catalog>(
    catalog: &C,
    trace: TraceId,
    horizon: Horizon,
    revisions: &mut Vec<Revision>,
) -> Result<bool, C::Error> {
    let mut last_position = revisions.last().map_or(0, |last| last.seal.position);
    while let Some(seal) = catalog.get_since(Key::Revision(trace, revisions.len() as u32 + 1), last_position)? {
        // An ID that is stored again after it expired may still have later revisions from its former life.
        if std::mem::replace(&mut last_position, seal.stored.position) > seal.stored.position {
            break;
        }
        match chunks(catalog, trace, seal.attempt, seal.chunks, horizon)? {
            Some(chunks) if seal.is_kept(horizon) => {
                revisions.push(Revision {
                    committed_unix_us: seal.unix_us,
                    complete: seal.complete,
                    chunks,
                    seal: seal.stored,
                    is_unconfirmed: false,
                    may_have_lost_next: false,
                    earlier_loss_unix_us: None,
                    sealer: seal.attempt.sealer,
                    filing: seal.filing,
                    carried: Vec::new(),
                    rulings: Vec::new(),
                    begins_sequel: false,
                    lifetime: <_>::default(),
                });
            }
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// `None` unless the shard still has them all.
fn chunks<C: Catalog>(
    catalog: &C,
    trace: TraceId,
    attempt: Attempt,
    count: u32,
    horizon: Horizon,
) -> Result<Option<Vec<Stored>>, C::Error> {
    let chunk = |index| {
        let placed = catalog.get(Key::Chunk(trace, attempt, index))?;
        Ok(placed.filter(|placed| placed.is_kept(horizon)).map(|placed| placed.stored))
    };
    (0..count).map(chunk).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    /// For each entry, its answer once the written ones have committed. A chunk never conflicts.
    pub results: Vec<SealResult>,
    /// The places of the entries to write.
    pub written: Vec<u32>,
}

/// Decides a pack's entries in order. `admits` is the lowest class for which the disks have room.
///
/// A later revision needs only room for some class. With no room at all, a pack is written only if it may be one of
/// [corrections](backtrail_model::Seal::is_correction) alone, since its refused entries would take their space too.
///
/// No other pack with a seal of the same trace may be decided until this one is in the catalog or abandoned.
pub fn decide<C: Catalog>(
    catalog: &C,
    entries: &[Entry],
    horizon: Horizon,
    admits: Option<Class>,
) -> Result<Decision, C::Error> {
    let mut ahead = Ahead { catalog, written: HashMap::with_capacity_and_hasher(entries.len(), <_>::default()) };
    let mut decision = Decision::default();
    let are_corrections = may_be_corrections(entries);
    let has_room = |entry: &Entry| {
        admits.map_or(are_corrections, |lowest| {
            entry.class >= lowest || matches!(entry.part, Part::Seal { base: 1.., .. })
        })
    };
    for (entry, place) in entries.iter().zip(0..) {
        decision.results.push(match settled(&ahead, entry, horizon)? {
            Some(result) => result,
            None if !has_room(entry) => SealResult::Refused(RefusalReason::StoreFull),
            None => {
                ahead.written.insert(Key::of(entry), Placed::of(entry, u64::MAX, u64::MAX));
                decision.written.push(place);
                SealResult::Committed
            }
        });
    }
    Ok(decision)
}

/// A directory does not show whether a seal has spans.
pub fn may_be_corrections(entries: &[Entry]) -> bool {
    entries.iter().all(|entry| matches!(entry.part, Part::Seal { base: 1.., chunks: 0 }) && !entry.complete)
}

/// The entry's answer, unless it is to be written.
fn settled<C: Catalog>(catalog: &C, entry: &Entry, horizon: Horizon) -> Result<Option<SealResult>, C::Error> {
    let Part::Seal { base, chunks: count } = entry.part else {
        return Ok(catalog.get(Key::of(entry))?.filter(|chunk| chunk.is_kept(horizon)).map(|_| SealResult::Committed));
    };
    let mut seals = history(catalog, entry.trace, horizon)?.revisions();
    if seals.is_empty() {
        // Its sealer then asks for the prior, which waits for the bucket and holds up no other trace.
        let Some(moved) = catalog.moved(entry.trace) else { return Ok(Some(SealResult::Conflict)) };
        if !moved.is_empty() {
            seals = moved.into();
            add_later_seals(catalog, entry.trace, horizon, &mut seals)?;
        }
    }
    let latest = seals.len() as u32;
    if base != latest {
        let is_repeat = base < latest && catalog.get(Key::of(entry))?.is_some_and(|won| won.attempt == entry.attempt);
        return Ok(Some(if is_repeat { SealResult::Committed } else { SealResult::Conflict }));
    }
    // Chunks are acknowledged before their seal is sent, so they are missing only if it took longer than retention.
    let fits = base < MAX_REVISIONS && chunks(catalog, entry.trace, entry.attempt, count, horizon)?.is_some();
    Ok((!fits).then_some(SealResult::Refused(RefusalReason::TooLarge)))
}

/// A catalog as it will be once the entries decided so far are written.
struct Ahead<'a, C> {
    catalog: &'a C,
    written: HashMap<Key, Placed>,
}

impl<C: Catalog> Catalog for Ahead<'_, C> {
    type Error = C::Error;

    fn get(&self, key: Key) -> Result<Option<Placed>, C::Error> {
        self.get_since(key, 0)
    }

    fn get_since(&self, key: Key, position: u64) -> Result<Option<Placed>, C::Error> {
        self.written.get(&key).map_or_else(|| self.catalog.get_since(key, position), |placed| Ok(Some(*placed)))
    }

    fn moved(&self, trace: TraceId) -> Option<&[Revision]> {
        self.catalog.moved(trace)
    }
}

#[cfg(test)]
mod tests {
    use SealResult::{Committed, Conflict, Refused};

    use super::*;

    const TRACE: TraceId = TraceId([1; 16]);

    fn entry(sealer: u64, part: Part) -> Entry {
        let attempt = Attempt { sealer, ..Default::default() };
        Entry {
            trace: TRACE,
            attempt,
            class: Class::Error,
            part,
            complete: true,
            location: <_>::default(),
            filing: <_>::default(),
        }
    }

    fn seal(sealer: u64, base: u32, chunks: u32) -> Entry {
        entry(sealer, Part::Seal { base, chunks })
    }

    /// A shard whose clock and position both count packs.
    #[derive(Default)]
    struct Shard {
        catalog: MemoryCatalog,
        now: u64,
        horizon: Horizon,
    }

    impl Shard {
        fn write(&mut self, entries: &[Entry], admits: Option<Class>) -> Vec<SealResult> {
            let Ok(decision) = decide(&self.catalog, entries, self.horizon, admits);
            self.now += 1;
            for entry in decision.written.iter().map(|&place| &entries[place as usize]) {
                self.catalog.insert(Key::of(entry), Placed::of(entry, self.now, self.now));
            }
            decision.results
        }

        /// The positions of each revision's chunks and seal, or `None` if the trace has expired.
        fn read(&self) -> Option<Vec<Vec<u64>>> {
            let Ok(History::Revisions(revisions)) = history(&self.catalog, TRACE, self.horizon) else { return None };
            let parts = |one: &Revision| one.chunks.iter().chain([&one.seal]).map(|part| part.position).collect();
            Some(revisions.iter().map(parts).collect())
        }
    }

    const ALL: Option<Class> = Some(Class::Slow);

    #[test]
    fn the_first_seal_wins_and_its_repeats_write_nothing() {
        let mut shard = Shard::default();
        assert_eq!(shard.write(&[seal(1, 0, 0), seal(2, 0, 0), seal(1, 0, 0)], ALL), [Committed, Conflict, Committed]);
        assert_eq!(shard.write(&[seal(2, 2, 0), seal(2, 1, 0), seal(1, 0, 0)], ALL), [Conflict, Committed, Committed]);
        assert_eq!(shard.read().unwrap(), [[1], [2]]);
    }

    #[test]
    fn chunks_show_only_with_a_seal_of_their_attempt_and_outlive_a_conflict() {
        let mut shard = Shard::default();
        assert_eq!(shard.write(&[entry(2, Part::Chunk { index: 0 })], ALL), [Committed]);
        assert_eq!(shard.read(), Some(vec![]));
        assert_eq!(shard.write(&[seal(1, 0, 1)], ALL), [Refused(RefusalReason::TooLarge)]);
        assert_eq!(shard.write(&[seal(1, 0, 0), seal(2, 0, 1)], ALL), [Committed, Conflict]);
        assert_eq!(shard.write(&[seal(2, 1, 1)], ALL), [Committed]);
        assert_eq!(shard.read().unwrap(), [vec![3], vec![1, 4]]);
    }

    #[test]
    fn a_full_disk_refuses_by_class_but_still_confirms_a_repeat() {
        let mut shard = Shard::default();
        assert_eq!(shard.write(&[seal(1, 0, 0)], Some(Class::Manual)), [Refused(RefusalReason::StoreFull)]);
        assert_eq!(shard.write(&[seal(1, 0, 0)], Some(Class::Error)), [Committed]);
        assert_eq!(shard.write(&[seal(1, 0, 0), seal(1, 1, 0)], None), [Committed, Refused(RefusalReason::StoreFull)]);
    }

    #[test]
    fn a_filling_disk_takes_later_revisions_and_a_full_one_takes_corrections() {
        let (mut shard, full) = (Shard::default(), Refused(RefusalReason::StoreFull));
        shard.write(&[seal(1, 0, 0)], ALL);
        assert_eq!(shard.write(&[seal(2, 1, 0)], Some(Class::Manual)), [Committed]);
        let [complete, partial] = [true, false].map(|complete| Entry { complete, ..seal(3, 2, 0) });
        assert_eq!(shard.write(&[complete, partial], None), [full; 2]);
        assert_eq!(shard.write(&[partial], None), [Committed]);
    }

    #[test]
    fn a_trace_expires_whole_and_its_id_starts_afresh() {
        let mut shard = Shard::default();
        shard.write(&[seal(1, 0, 0)], ALL);
        shard.write(&[seal(2, 1, 0)], ALL);
        shard.horizon.position = 1;
        assert_eq!(shard.read(), None);
        assert_eq!(shard.write(&[seal(3, 2, 0), seal(3, 0, 0)], ALL), [Conflict, Committed]);
        assert_eq!(shard.read().unwrap(), [[3]]);
    }
}
