//! Reading one ring: copy, then check. Nothing in the file is trusted.

use std::sync::atomic::Ordering;

use backtrail_model::record::Record;
use backtrail_model::{Crumb, Epoch, HostId, Source, TraceId};
use backtrail_span::Template;

use crate::drops::DropReader;
use crate::fired::{self, Fired};
use crate::layout::{ALL_CHUNKS, CHUNKS, COUNTERS, DROPPED_RECORDS, LANES, chunks_in};
use crate::listing::Listing;
use crate::mapping::Mapping;
use crate::tables::Tables;

/// How often to look for two equal readings of the cursors before settling for the last.
const SNAPSHOT_TRIES: usize = 4;
/// More drops than this between two drains mean a damaged counter, which must not reach the ledger.
const MAX_PLAUSIBLE_DROPS: u64 = 1 << 40;

/// Names a ring for its whole life, across restarts of the agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RingId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("the agent's user may not open it; make the rings' folder set-group-ID, with the agent in its group")]
    Permission,
    #[error("it has another format; build the application with the agent's version of the SDK")]
    Version,
}

/// What one ring had that is new. Apply the records before the triggers.
#[derive(Debug)]
pub struct Batch<'a> {
    pub ring: RingId,
    /// All the ring's sources. The list only grows, and every record's `source` is a place in it.
    pub sources: &'a [Source],
    /// All the ring's templates, which records number from 1. This list too only grows.
    pub templates: &'a [Template],
    /// Whole records that parse, in no particular order between threads.
    pub records: &'a mut [u8],
    pub triggers: &'a [Fired],
    pub dropped_records: u64,
    /// The traces of all those records, if the ring could name them. It may list some that an earlier batch did.
    pub dropped_traces: Option<&'a [TraceId]>,
    /// Indexed by `Class as usize`.
    pub dropped_triggers: [u64; LANES],
    /// The ring is damaged, so an unknown number of records is lost.
    pub corrupt: bool,
    /// The writer is gone, and this is the ring's last batch. It may come again after a restart.
    pub closed: bool,
    /// The trace and the ID of each visit that is open, with `closed` or a `listing`. Past the table's size, some are missing.
    pub open_visits: &'a [(TraceId, u64)],
    /// It comes soon after a ring is found or has lost records, and as it closes.
    pub listing: Option<&'a Listing>,
    /// Why none of the ring's records can be read, though its writer sees nothing wrong. It is then `corrupt` too.
    pub unreadable: Option<Unreadable>,
}

/// The owned side of a [`Batch`], used again for each.
#[derive(Default)]
pub struct Harvest {
    pub records: Vec<u8>,
    pub triggers: Vec<Fired>,
    pub open_visits: Vec<(TraceId, u64)>,
    pub listing: Option<Listing>,
    pub dropped: [u64; COUNTERS],
    pub dropped_traces: Option<Vec<TraceId>>,
    pub corrupt: bool,
    /// Writers moved while the cursors were read, so a record may have overtaken an earlier one of another thread.
    pub raced: bool,
    pub unreadable: Option<Unreadable>,
}

impl Harvest {
    pub fn clear(&mut self) {
        self.records.clear();
        self.triggers.clear();
        self.open_visits.clear();
        (self.unreadable, self.listing, self.dropped_traces) = (None, None, None);
        (self.dropped, self.corrupt, self.raced) = ([0; COUNTERS], false, false);
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.triggers.is_empty() && self.dropped == [0; COUNTERS] && !self.corrupt
    }

    pub fn as_batch<'a>(&'a mut self, ring: RingId, tables: Option<&'a Tables>, closed: bool) -> Batch<'a> {
        Batch {
            ring,
            sources: tables.map_or(&[], |tables| &tables.sources),
            templates: tables.map_or(&[], |tables| &tables.templates),
            records: &mut self.records,
            triggers: &self.triggers,
            dropped_records: self.dropped[DROPPED_RECORDS],
            dropped_traces: self.dropped_traces.as_deref(),
            dropped_triggers: std::array::from_fn(|class| self.dropped[class]),
            corrupt: self.corrupt,
            closed,
            open_visits: &self.open_visits,
            listing: self.listing.as_ref(),
            unreadable: self.unreadable,
        }
    }

    /// Checks the bytes from `start` on, and moves the triggers out. Returns how many are sound, and drops the rest.
    fn check(&mut self, start: usize, sources: &[Source]) -> usize {
        let (mut read, mut kept) = (start, start);
        while read < self.records.len() {
            let rest = &self.records[read..];
            if rest.get(3) == Some(&fired::KIND) {
                let Some((fired, len)) = Fired::parse(rest, sources) else { break };
                self.triggers.push(fired);
                read += len;
                continue;
            }
            let record = Record::parse(rest).ok().filter(|(record, _)| (record.header.source as usize) < sources.len());
            let Some((_, len)) = record else { break };
            if kept != read {
                self.records.copy_within(read..read + len, kept);
            }
            (read, kept) = (read + len, kept + len);
        }
        self.records.truncate(kept);
        read - start
    }
}

/// A reader's private copy of its place in a ring.
pub struct Reader {
    pub tables: Tables,
    consumed: [u64; CHUNKS],
    /// The positions at the last snapshot, and the chunks that have not been read so far.
    ends: [u64; CHUNKS],
    unread: u64,
    was_corrupt: bool,
    counted: [u64; COUNTERS],
    drops: DropReader,
    /// The chunks read since the last commit, and since the last audit.
    uncommitted: u64,
    lively: u64,
}

impl Reader {
    /// Starts where the last reader committed.
    pub fn new(mapping: &Mapping) -> Self {
        let header = mapping.header();
        // The last reader may have been killed halfway through parking a chunk.
        header.active.fetch_or(ALL_CHUNKS, Ordering::Relaxed);
        Self {
            tables: Tables::default(),
            consumed: std::array::from_fn(|chunk| header.cursors[chunk].consumed()),
            ends: [0; CHUNKS],
            unread: 0,
            was_corrupt: false,
            counted: std::array::from_fn(|counter| header.counted.0[counter].load(Ordering::Relaxed)),
            drops: DropReader::new(mapping),
            uncommitted: 0,
            lively: 0,
        }
    }

    /// Starts after the last drain that the pool committed, and tells the writer who is reading.
    pub fn resume(mapping: &Mapping, host: &str, epoch: Epoch, committed_sequence: u64) -> Self {
        let header = mapping.header();
        let staged = &header.staged.0;
        let mut reader = Self::new(mapping);
        let sequence = staged.sequence.load(Ordering::Acquire);
        if staged.epoch.load(Ordering::Relaxed) == epoch.0 && (1..=committed_sequence).contains(&sequence) {
            reader.consumed = std::array::from_fn(|chunk| staged.consumed[chunk].load(Ordering::Relaxed));
            reader.counted = std::array::from_fn(|counter| staged.counted[counter].load(Ordering::Relaxed));
        }
        reader.uncommitted = ALL_CHUNKS;
        reader.commit(mapping);
        for (staged, &consumed) in staged.consumed.iter().zip(&reader.consumed) {
            staged.store(consumed, Ordering::Relaxed);
        }

        for (shared, byte) in header.host_name.iter().zip(host.bytes().chain(std::iter::repeat(0))) {
            shared.store(byte, Ordering::Relaxed);
        }
        let [host @ .., a, b, c, d] = Crumb::new(HostId::of(host), epoch).to_text();
        header.crumb_epoch.store(u32::from_ne_bytes([a, b, c, d]), Ordering::Relaxed);
        header.crumb_host.store(u64::from_ne_bytes(host), Ordering::Release);
        reader
    }

    /// Adds what is new to `harvest`. An audit does not rely on the `active` bits, and parks the idle chunks.
    ///
    /// It stops after about `most_bytes`. Further calls then go on to the same snapshot, whose triggers come last.
    pub fn read(&mut self, mapping: &Mapping, audit: bool, most_bytes: usize, harvest: &mut Harvest) {
        const LANE_BITS: u64 = (1 << LANES) - 1;
        let header = mapping.header();
        if !self.is_partway() {
            self.ends = self.consumed;
            let (moved, steady) = Self::snapshot(mapping, audit, &mut self.ends);
            (self.unread, self.lively, harvest.raced) = (moved, self.lively | moved, !steady);
            // After the cursors: a source or template is published before any record that uses it.
            harvest.corrupt |= !self.tables.update(mapping);
        }
        for chunk in chunks_in(self.unread & !LANE_BITS).chain(chunks_in(self.unread & LANE_BITS)) {
            if harvest.records.len() >= most_bytes || !self.read_chunk(mapping, chunk, most_bytes, harvest) {
                break;
            }
            self.unread &= !(1 << chunk);
        }

        // Losses are told after all the records that they may concern. Damage is told at once too, as it leaves no count.
        harvest.corrupt |= self.was_corrupt;
        self.was_corrupt = harvest.corrupt && self.is_partway();
        let counters = if self.is_partway() { 0 } else { COUNTERS };
        for (counter, counted) in self.counted.iter_mut().enumerate().take(counters) {
            let dropped = header.dropped.0[counter].load(Ordering::Acquire);
            match dropped.wrapping_sub(std::mem::replace(counted, dropped)) {
                new @ 0..MAX_PLAUSIBLE_DROPS => harvest.dropped[counter] = new,
                _ => harvest.corrupt = true,
            }
        }
        if harvest.dropped[DROPPED_RECORDS] > 0 {
            let mut traces = Vec::new();
            harvest.dropped_traces = self.drops.read(mapping, &mut traces).then_some(traces);
        }
        if audit {
            self.audit(mapping, harvest);
        }
    }

    /// The bytes that are committed and unread.
    pub fn backlog(&self, mapping: &Mapping) -> usize {
        let header = mapping.header();
        let unread = |chunk: usize| header.cursors[chunk].committed().wrapping_sub(self.consumed[chunk]) as usize;
        chunks_in(header.active.load(Ordering::Acquire)).map(|chunk| unread(chunk).min(mapping.capacity(chunk))).sum()
    }

    /// Adds the triggers in the rest of the snapshot to `harvest`, and leaves them unread.
    pub fn peek_triggers(&self, mapping: &Mapping, harvest: &mut Harvest) {
        for chunk in chunks_in(self.unread) {
            let len = self.ends[chunk].wrapping_sub(self.consumed[chunk]) as usize;
            mapping.read(chunk, self.consumed[chunk], len.min(mapping.capacity(chunk)), &mut harvest.records);
            harvest.check(0, &self.tables.sources);
            harvest.records.clear();
        }
    }

    pub fn is_partway(&self) -> bool {
        self.unread != 0
    }

    /// Returns whether it reached the chunk's end. Whatever follows a malformed record is lost.
    fn read_chunk(&mut self, mapping: &Mapping, chunk: usize, most_bytes: usize, harvest: &mut Harvest) -> bool {
        self.uncommitted |= 1 << chunk;
        let (position, len) = (self.consumed[chunk], self.ends[chunk].wrapping_sub(self.consumed[chunk]));
        let mut read = |len: usize| {
            let start = harvest.records.len();
            mapping.read(chunk, position, len, &mut harvest.records);
            harvest.check(start, &self.tables.sources) as u64
        };
        let is_plausible = len <= mapping.capacity(chunk) as u64;
        // A cut that has no whole record before it is in a long record, or a malformed one.
        let cuts = std::iter::successors(Some(most_bytes), |cut| cut.checked_mul(2));
        let cuts = cuts.take_while(|&cut| is_plausible && (cut as u64) < len);
        if let Some(sound) = cuts.map(&mut read).find(|&sound| sound > 0) {
            self.consumed[chunk] = position.wrapping_add(sound);
            return false;
        }
        harvest.corrupt |= !is_plausible || read(len as usize) < len;
        self.consumed[chunk] = self.ends[chunk];
        true
    }

    /// Moves `ends` to the committed positions. Returns the chunks that moved, and whether two readings agreed.
    /// Positions only grow, so readings that agree were all true at one instant: nothing is seen before a record
    /// that was written ahead of it.
    fn snapshot(mapping: &Mapping, audit: bool, ends: &mut [u64; CHUNKS]) -> (u64, bool) {
        let header = mapping.header();
        let mut moved = 0;
        for _ in 0..SNAPSHOT_TRIES {
            let mut steady = true;
            for chunk in chunks_in(if audit { ALL_CHUNKS } else { header.active.load(Ordering::Acquire) }) {
                let end = header.cursors[chunk].committed();
                if std::mem::replace(&mut ends[chunk], end) != end {
                    (moved, steady) = (moved | 1 << chunk, false);
                }
            }
            if steady {
                return (moved, true);
            }
        }
        (moved, false)
    }

    fn audit(&mut self, mapping: &Mapping, harvest: &mut Harvest) {
        let header = mapping.header();
        for chunk in chunks_in(!self.uncommitted) {
            if header.cursors[chunk].consumed() != self.consumed[chunk] {
                harvest.corrupt = true;
                self.uncommitted |= 1 << chunk;
            }
        }
        let lively = std::mem::take(&mut self.lively);
        for chunk in chunks_in(header.active.fetch_or(lively, Ordering::Relaxed) & !lively) {
            header.cursors[chunk].park(self.consumed[chunk], &header.active, 1 << chunk);
        }
    }

    /// Notes in the ring how far the drain `sequence` has read, without freeing anything.
    pub fn stage(&self, mapping: &Mapping, epoch: Epoch, sequence: u64) {
        let staged = &mapping.header().staged.0;
        staged.sequence.store(0, Ordering::Release);
        staged.epoch.store(epoch.0, Ordering::Release);
        for chunk in chunks_in(self.uncommitted) {
            staged.consumed[chunk].store(self.consumed[chunk], Ordering::Release);
        }
        for (staged, &counted) in staged.counted.iter().zip(&self.counted) {
            staged.store(counted, Ordering::Release);
        }
        staged.sequence.store(sequence, Ordering::Release);
    }

    /// Gives what has been read back to the writer.
    pub fn commit(&mut self, mapping: &Mapping) {
        let header = mapping.header();
        for chunk in chunks_in(std::mem::take(&mut self.uncommitted)) {
            header.cursors[chunk].consume(self.consumed[chunk]);
        }
        for (shared, &counted) in header.counted.0.iter().zip(&self.counted) {
            shared.store(counted, Ordering::Release);
        }
        self.drops.commit(mapping);
        header.staged.0.sequence.store(0, Ordering::Release);
    }
}
