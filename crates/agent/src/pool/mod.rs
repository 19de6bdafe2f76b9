//! The pool: what an agent keeps across its own restarts, in memory of a fixed size.
//!
//! ```text
//! header | control words | journal, two halves | evicted | stored | called | hot slots | cold ring
//! ```
//!
//! Records go into the [`log`]. Pins, triggers, counts, sources and templates go into the [`journal`], whose commit is the one
//! store that makes a transaction, records included, survive. The three sets of [`hashes`] need no transaction.
//!
//! A pool outlasts an upgrade and a rollback. The journal and each cold block carry the [version](backtrail_model::version) that
//! wrote them, which is never later than the cluster's. The header holds the parts' lengths, so a release may choose others.

mod callers;
pub mod chains;
pub mod hashes;
pub mod index;
pub mod journal;
pub mod log;
mod memory;
mod queue;
mod sieve;
mod table;

use backtrail_model::version::TooNew;
use backtrail_model::{Epoch, Fingerprint};
use callers::Callers;
use hashes::Hashes;
use journal::Journal;
use log::Log;
pub use memory::Memory;
use sieve::Sieve;

/// The smallest pool that has room for all its parts.
pub const MIN_POOL_BYTES: usize = 128 << 10;

/// Releases up to 0.5.0 have lower numbers. Another number would empty every pool, so later changes go by version.
const MAGIC: u64 = u64::from_le_bytes(*b"BTPOOL16");
const MAGIC_AT: usize = 0;
const IDENTITY_AT: usize = 8;
const SIZE_AT: usize = 16;
const EPOCH_AT: usize = 24;
const CREATED_AT: usize = 32;
const PART_LENS_AT: usize = 40;
/// The parts between the control words and the cold ring, which takes the rest.
const PARTS: usize = 5;
const CHECKSUM_AT: usize = PART_LENS_AT + 8 * PARTS;
pub const JOURNAL_CONTROL_AT: usize = 120;
const LOG_CONTROL_AT: usize = 128;
const HASHES_CONTROL_AT: usize = 256;
const CALLERS_AT: usize = HASHES_CONTROL_AT + 3 * hashes::CONTROL_LEN;
const HEADER_LEN: usize = CALLERS_AT + callers::LEN;

/// The room for watches. In the default pool they hold 80 s of a storm of 75,000 traces a second, at 6 bytes each.
/// A pool of a few MiB needs its room for records.
fn watch_bytes(pool_bytes: usize) -> usize {
    (pool_bytes.saturating_sub(8 << 20) / 7).min((36 << 20).max(pool_bytes / 12)).max(pool_bytes / 64).max(16 << 10)
}

/// The room for evicted traces. The default pool remembers over a minute of them on a host with three times the usual traffic.
fn evicted_bytes(pool_bytes: usize) -> usize {
    (pool_bytes / 32).max(pool_bytes.saturating_sub(200 << 20) / 10).min(pool_bytes / 23)
}

/// The room for stored traces. The default pool watches them for a horizon on a host that is in 14,000 a second.
fn stored_bytes(pool_bytes: usize) -> usize {
    (pool_bytes.saturating_sub(128 << 20) / 28).min(8 << 20).max(pool_bytes / 128)
}

/// A storm's pins do not depend on the pool's size. From 160 MiB, a half holds those of a host that is in 25,000 flagged traces a
/// second, while they wait for a first export.
fn journal_half_bytes(pool_bytes: usize) -> usize {
    (pool_bytes / 12).max(pool_bytes.saturating_sub(40 << 20) / 6).min(20 << 20)
}

/// In the default pool they hold over a second of the usual traffic, so that a storm's walks find their records unfolded.
fn hot_bytes(pool_bytes: usize) -> usize {
    (pool_bytes / 16).min(2 << 20).max(pool_bytes / 44).min(8 << 20)
}

fn part_lens(size: usize) -> [usize; PARTS] {
    let lens =
        [2 * journal_half_bytes(size), evicted_bytes(size), stored_bytes(size), watch_bytes(size), hot_bytes(size)];
    lens.map(|len| len / 1024 * 1024)
}

/// Why an agent did not keep the pool that it found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    #[error("there was no pool")]
    Absent,
    #[error("the pool has another format")]
    Version,
    #[error("the pool was made with another size, host name or cluster key, or before the last boot")]
    Foreign,
    #[error("the pool is corrupt")]
    Corrupt,
}

/// A range of the pool's bytes.
#[derive(Clone, Copy, Debug)]
pub struct Region {
    pub at: usize,
    pub len: usize,
}

#[derive(Debug)]
pub struct Pool {
    pub memory: Memory,
    pub epoch: Epoch,
    pub created_ms: u64,
    pub journal: Journal,
    pub log: Log,
    /// The traces of which records were evicted.
    pub evicted: Hashes,
    /// The traces that were stored or closed lately.
    pub stored: Hashes,
    /// The fingerprints that roll calls asked to have watched, each with its coordinator's place in `callers`.
    pub called: Hashes<6>,
    pub callers: Callers,
    sieve: Sieve,
}

fn header_checksum(memory: &Memory) -> u64 {
    xxhash_rust::xxh3::xxh3_64(memory.read(IDENTITY_AT, CHECKSUM_AT - IDENTITY_AT))
}

impl Pool {
    /// Says whether the memory holds a pool that an agent with this identity made.
    pub fn check(memory: &Memory, identity: u64) -> Result<(), Unusable> {
        match memory.load(MAGIC_AT) {
            0 => Err(Unusable::Absent),
            MAGIC if memory.load(CHECKSUM_AT) != header_checksum(memory) => Err(Unusable::Corrupt),
            MAGIC if (memory.load(IDENTITY_AT), memory.load(SIZE_AT)) == (identity, memory.len() as u64) => Ok(()),
            MAGIC => Err(Unusable::Foreign),
            _ => Err(Unusable::Version),
        }
    }

    /// Fails if the memory holds a pool that only a newer agent can read.
    pub fn check_version(memory: &Memory) -> Result<(), TooNew> {
        let version = Journal::stored_version(memory, JOURNAL_CONTROL_AT).filter(|_| memory.load(MAGIC_AT) == MAGIC);
        version.map_or(Ok(()), |version| version.known().map(drop))
    }

    /// Makes the memory an empty pool.
    pub fn format(memory: &mut Memory, identity: u64, epoch: Epoch, now_ms: u64) {
        Self::format_with(memory, identity, epoch, now_ms, part_lens(memory.len()));
    }

    pub fn format_with(memory: &mut Memory, identity: u64, epoch: Epoch, now_ms: u64, part_lens: [usize; PARTS]) {
        memory.store(MAGIC_AT, 0);
        memory.write(0, &[0; HEADER_LEN]);
        memory.store(IDENTITY_AT, identity);
        memory.store(SIZE_AT, memory.len() as u64);
        memory.store(EPOCH_AT, epoch.0);
        memory.store(CREATED_AT, now_ms);
        for (part, len) in part_lens.into_iter().enumerate() {
            memory.store(PART_LENS_AT + 8 * part, len as u64);
        }
        memory.store(CHECKSUM_AT, header_checksum(memory));
        memory.store(MAGIC_AT, MAGIC);
    }

    /// Gives the pool another epoch, as if it had been made now. A kill halfway leaves a pool that is not kept.
    pub fn renew(&mut self, epoch: Epoch, now_ms: u64) {
        (self.epoch, self.created_ms) = (epoch, now_ms);
        self.memory.store(EPOCH_AT, epoch.0);
        self.memory.store(CREATED_AT, now_ms);
        let checksum = header_checksum(&self.memory);
        self.memory.store(CHECKSUM_AT, checksum);
    }

    /// Lays out the parts. Each must then be recovered before it is used.
    pub fn new(memory: Memory) -> Self {
        let size = memory.len();
        assert!(size >= MIN_POOL_BYTES, "a pool needs at least {MIN_POOL_BYTES} bytes");
        let mut end = HEADER_LEN;
        let [journal, evicted, stored, called, hot]: [Region; PARTS] = std::array::from_fn(|part| {
            let region = Region { at: end.next_multiple_of(64), len: memory.load(PART_LENS_AT + 8 * part) as usize };
            end = region.at + region.len;
            region
        });
        let journal = Journal::new(JOURNAL_CONTROL_AT, journal);
        let control = |place: usize| HASHES_CONTROL_AT + place * hashes::CONTROL_LEN;
        let (evicted, stored) = (Hashes::new(control(0), evicted), Hashes::new(control(1), stored));
        let (called, callers) = (Hashes::new(control(2), called), Callers { at: CALLERS_AT });
        let cold_at = end.next_multiple_of(64);
        let log = Log::new(LOG_CONTROL_AT, hot, Region { at: cold_at, len: (size - cold_at) / 8 * 8 });
        let (epoch, created_ms) = (Epoch(memory.load(EPOCH_AT)), memory.load(CREATED_AT));
        Self { memory, epoch, created_ms, journal, log, evicted, stored, called, callers, sieve: Sieve::default() }
    }

    /// Those of the wanted traces that it holds or remembers evicting, as a sorted batch.
    pub fn fingerprints(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<u8> {
        let index = self.log.index();
        let held = index.numbers().map(|number| index.get(number).hash);
        let evicted = self.evicted.numbers().map(|number| self.evicted.get(&self.memory, number));
        let wanted = held.chain(evicted).filter(|&hash| is_wanted(hash));
        let (mut all, mut batch): (Vec<_>, _) = (wanted.map(chains::fingerprint).collect(), Vec::new());
        all.sort_unstable();
        all.dedup();
        all.into_iter().for_each(|fingerprint| fingerprint.append_to(&mut batch));
        batch
    }

    /// The fingerprints of a batch that the log or the evicted set may have, and their places in it.
    pub fn sift(&mut self, batch: &[Fingerprint]) -> Vec<(u32, Fingerprint)> {
        let (index, evicted, memory) = (self.log.index(), &self.evicted, &self.memory);
        let queues = [index.numbers(), evicted.numbers()];
        if !self.sieve.is_worth_updating(&queues, batch.len()) {
            return self.warmed((0..).zip(batch.iter().copied()).collect());
        }
        let [extents, lost] = self.sieve.begin_update(queues);
        self.sieve.extend(extents.map(|number| index.get(number).hash));
        self.sieve.extend(lost.map(|number| evicted.get(memory, number)));
        self.warmed(self.sieve.sift(batch))
    }

    fn warmed(&self, placed: Vec<(u32, Fingerprint)>) -> Vec<(u32, Fingerprint)> {
        let wanted = Vec::from_iter(placed.iter().map(|&(_, fingerprint)| fingerprint));
        self.log.index().warm_matches(&wanted);
        self.evicted.warm_matches(&wanted);
        placed
    }
}
