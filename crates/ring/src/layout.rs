//! The ring file, version 3. Integers have the host's byte order.
//!
//! ```text
//! 0        Header
//! 16 KiB   sources: postcard `Source`s, one after another; one with no resource has the first one's
//! 64 KiB   chunks, in units of 1/128 of the ring:
//!            3 trigger lanes of 1 unit, one a class
//!           43 small chunks of 1 unit, where threads start; the last now holds the table of `open_visits`
//!            5 large chunks of 8, 8, 16, 16 and 32 units, for large spans and for bursts; the second now holds the set of `drops`
//!            2 units of templates: `backtrail_span` definitions, each after a u16 length
//! ```
//!
//! A chunk holds whole records as in [`backtrail_model::record`], and trigger records as in `fired`. A record may
//! wrap around the chunk's end. The writer holds an exclusive `flock` on the file for as long as it lives, and the
//! one reader holds an open-file-description lock.

use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use backtrail_model::Class;

use crate::cursor::Cursor;
use crate::drops::DropWords;
use crate::listing::ListingWords;

/// The last byte is the version.
pub const MAGIC: u64 = u64::from_le_bytes(*b"BTRING\x00\x03");
pub const MIN_RING_BYTES: usize = 64 << 10;
pub const MAX_RING_BYTES: usize = 1 << 30;

const SOURCES_OFFSET: usize = 16 << 10;
pub const CHUNKS_OFFSET: usize = 64 << 10;

pub const LANES: usize = Class::ALL.len();
pub const SMALL_CHUNKS: usize = 43;
pub const VISITS_CHUNK: usize = LANES + SMALL_CHUNKS - 1;
/// In a sparse ring, this large chunk takes records only from a lane that [may use it](crate::Lane::may_use_reserve).
pub const RESERVE_CHUNK: usize = LANES + SMALL_CHUNKS;
pub const DROPS_CHUNK: usize = RESERVE_CHUNK + 1;
const LARGE_UNITS: [usize; 5] = [8, 8, 16, 16, 32];
pub const CHUNKS: usize = LANES + SMALL_CHUNKS + LARGE_UNITS.len();
pub const ALL_CHUNKS: u64 = (1 << CHUNKS) - 1;
const TEMPLATE_UNITS: usize = 2;
const UNITS: usize = 128;

/// The drop counters: one for each class of trigger, then one for records.
pub const COUNTERS: usize = LANES + 1;
pub const DROPPED_RECORDS: usize = LANES;

#[repr(C, align(128))]
pub struct Line<T>(pub T);

#[repr(C)]
pub struct Header {
    pub magic: AtomicU64,
    /// Writer: the length of each [`Table`].
    pub table_lens: [AtomicU64; 2],
    /// Both sides, as `cursor` says: the chunks that the reader must look at.
    pub active: AtomicU64,
    /// Reader: the text of its crumb, stored after the rest of its greeting.
    pub crumb_host: AtomicU64,
    pub crumb_epoch: AtomicU32,
    /// Reader: its name, padded with zeros.
    pub host_name: [AtomicU8; 256],
    /// Writer; cumulative.
    pub dropped: Line<[AtomicU64; COUNTERS]>,
    /// Reader: the part of `dropped` that it has accounted for.
    pub counted: Line<[AtomicU64; COUNTERS]>,
    pub staged: Line<Staged>,
    pub cursors: [Cursor; CHUNKS],
    /// Writer. Older writers leave it zero, and older readers do not look.
    pub listing: Line<ListingWords>,
    /// Both sides. Likewise unknown to older ones.
    pub drops: Line<DropWords>,
}

/// Reader: where it will be once the drain `sequence` of the pool `epoch` is committed. Sequence zero is no drain.
#[repr(C)]
pub struct Staged {
    pub epoch: AtomicU64,
    pub sequence: AtomicU64,
    pub counted: [AtomicU64; COUNTERS],
    pub consumed: [AtomicU64; CHUNKS],
}

const _: () = assert!(size_of::<Header>() <= SOURCES_OFFSET);

/// Each chunk's first unit and number of units.
const PLACES: [(u8, u8); CHUNKS] = {
    let mut places = [(0, 0); CHUNKS];
    let (mut chunk, mut start) = (0, 0);
    while chunk < CHUNKS {
        let units = if chunk < LANES + SMALL_CHUNKS { 1 } else { LARGE_UNITS[chunk - LANES - SMALL_CHUNKS] };
        places[chunk] = (start as u8, units as u8);
        (chunk, start) = (chunk + 1, start + units);
    }
    assert!(start + TEMPLATE_UNITS == UNITS);
    places
};

/// What records name by number. A table only grows, and stays in the ring, so any agent that comes can read it.
#[derive(Clone, Copy)]
pub enum Table {
    Sources,
    Templates,
}

/// Where the chunks lie. It follows from the file's length alone, so a client cannot bend it afterwards.
#[derive(Clone, Copy)]
pub struct Geometry {
    unit: usize,
}

impl Geometry {
    /// `None` unless `ring_bytes` is a power of two within the limits.
    pub fn new(ring_bytes: usize) -> Option<Self> {
        let fits = ring_bytes.is_power_of_two() && (MIN_RING_BYTES..=MAX_RING_BYTES).contains(&ring_bytes);
        fits.then_some(Self { unit: ring_bytes / UNITS })
    }

    pub fn of_file(len: u64) -> Option<Self> {
        Self::new(usize::try_from(len).ok()?.checked_sub(CHUNKS_OFFSET)?)
    }

    pub fn file_len(self) -> usize {
        CHUNKS_OFFSET + self.unit * UNITS
    }

    /// The table's offset in the file, and its capacity.
    pub fn table(self, table: Table) -> (usize, usize) {
        match table {
            Table::Sources => (SOURCES_OFFSET, CHUNKS_OFFSET - SOURCES_OFFSET),
            Table::Templates => (self.file_len() - TEMPLATE_UNITS * self.unit, TEMPLATE_UNITS * self.unit),
        }
    }

    /// The chunk's offset in the file, and its capacity, which is a power of two.
    #[inline]
    pub fn place(self, chunk: usize) -> (usize, usize) {
        let (start, units) = PLACES[chunk];
        (CHUNKS_OFFSET + usize::from(start) * self.unit, usize::from(units) * self.unit)
    }
}

/// The chunks whose bits are set, lanes first.
pub fn chunks_in(mut bits: u64) -> impl Iterator<Item = usize> {
    bits &= ALL_CHUNKS;
    std::iter::from_fn(move || {
        let chunk = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(chunk)
    })
}
