//! One log entry on disk: whole pages, so that it can bypass the page cache and be rewritten alone.
//!
//! ```text
//! record  header, the header again, pack, note, zeros to the end of the page
//! header  eight u64 LE: checksum of the other seven; checksum of the note << 16 | version << 8 | kind; index;
//!         term; leader; time in µs; note length << 32 | pack length; checksum of pack and note
//! ```

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::num::NonZeroUsize;
use std::ops::Range;

use super::direct;
pub use super::direct::PAGE;
use backtrail_pack::{Directory, is_intact};
use bytes::Bytes;
use openraft::EntryPayload;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::raft::{Command, Entry, LogId, log_id};

/// The version of a record's format, which is older than the folder's.
const VERSION: u8 = 2;
const HEADER_LEN: usize = 64;
pub const PACK_OFFSET: usize = 2 * HEADER_LEN;

/// This much of a record holds the directory of a pack of several hundred traces.
pub const FIRST_READ: usize = 64 << 10;

/// A smaller pack is copied.
const LENT_BYTES: usize = 32 << 10;
/// A larger buffer is freed after each write.
const KEPT_BYTES: usize = 4 << 20;

const BLANK: u8 = 0;
const COMMAND: u8 = 1;
const MEMBERSHIP: u8 = 2;
/// A command whose loss must be declared, though it has no pack.
const DECREE: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub id: LogId,
    pub unix_us: u64,
    kind: u8,
    pack_len: usize,
    note_len: usize,
    note_checksum: u64,
    checksum: u64,
}

impl Header {
    pub fn parse(record: &[u8]) -> Option<Self> {
        record.as_chunks::<HEADER_LEN>().0.iter().take(2).find_map(|copy| {
            let word = |place: usize| u64::from_le_bytes(copy.as_chunks().0[place]);
            (word(0) == xxh3_64(&copy[8..]) && (word(1) >> 8) as u8 == VERSION).then(|| Self {
                id: log_id(word(3), word(4), word(2)),
                unix_us: word(5),
                kind: word(1) as u8,
                note_checksum: word(1) >> 16,
                pack_len: word(6) as u32 as usize,
                note_len: (word(6) >> 32) as usize,
                checksum: word(7),
            })
        })
    }

    pub fn record_len(&self) -> usize {
        (PACK_OFFSET + self.pack_len + self.note_len).next_multiple_of(PAGE)
    }

    pub fn has_pack(&self) -> bool {
        self.pack_len > 0
    }

    pub fn may_hold_revisions(&self) -> bool {
        self.has_pack() || self.kind == DECREE
    }

    pub fn is_membership(&self) -> bool {
        self.kind == MEMBERSHIP
    }
}

/// `None` if the record is damaged.
pub fn decode(record: &Bytes) -> Option<Entry> {
    let header = Header::parse(record)?;
    let body = record.get(PACK_OFFSET..PACK_OFFSET + header.pack_len + header.note_len)?;
    let (pack, note) = (xxh3_64(body) == header.checksum).then(|| body.split_at(header.pack_len))?;
    let payload = match header.kind {
        BLANK => EntryPayload::Blank,
        MEMBERSHIP => EntryPayload::Membership(postcard::from_bytes(note).ok()?),
        _ => {
            let (note, pack) = (record.slice_ref(note), record.slice_ref(pack));
            EntryPayload::Normal(Command { unix_us: header.unix_us, note, pack })
        }
    };
    Some(Entry { log_id: header.id, payload })
}

/// The pack of the record with this ID. Only the header is checked, since each part of a pack has its own checksum.
pub fn unchecked_pack(record: &Bytes, id: LogId) -> Option<Bytes> {
    let header = Header::parse(record).filter(|header| header.id == id)?;
    Some(record.slice_ref(record.get(PACK_OFFSET..PACK_OFFSET + header.pack_len)?))
}

/// A pack's entry with the pack cut down to its head, which is all that indexing needs. `read` gives a range of the
/// record. `None` if the entry has no pack, or what was read is damaged.
pub fn decode_head(read: impl Fn(Range<usize>) -> Option<Bytes>) -> Option<Entry> {
    let start = read(0..FIRST_READ)?;
    let header = Header::parse(&start).filter(Header::has_pack)?;
    let part = |range: Range<usize>| if range.end <= start.len() { Some(start.slice(range)) } else { read(range) };
    let directory = Directory::parse(&start[PACK_OFFSET..]).ok()?;
    let pack = part(PACK_OFFSET..PACK_OFFSET + directory.head_len())?;
    let note = part(PACK_OFFSET + header.pack_len..PACK_OFFSET + header.pack_len + header.note_len)?;
    let are_notes_intact = directory.entries.iter().all(|entry| entry.location.note.of(&pack).is_ok_and(is_intact));
    let is_whole = are_notes_intact && xxh3_64(&note) << 16 >> 16 == header.note_checksum;
    let payload = EntryPayload::Normal(Command { unix_us: header.unix_us, note, pack });
    is_whole.then_some(Entry { log_id: header.id, payload })
}

/// A pack's entry whose damage, if any, is in the pack's blocks. Each block has its own checksum, so the others still read.
pub fn decode_despite_blocks(record: &Bytes) -> Option<Entry> {
    let header = Header::parse(record).filter(|header| header.record_len() == record.len())?;
    let mut entry = decode_head(|range| (range.start == 0).then(|| record.clone()))?;
    let EntryPayload::Normal(command) = &mut entry.payload else { return None };
    command.pack = record.slice(PACK_OFFSET..PACK_OFFSET + header.pack_len);
    Some(entry)
}

/// A buffer for a pack of this length, placed so that [`Records`] can write it from where it lies. The pack begins at
/// the buffer's present length.
pub fn pack_buffer(len: usize) -> Vec<u8> {
    if len < LENT_BYTES { Vec::with_capacity(len) } else { direct::buffer(len, PACK_OFFSET) }
}

/// Consecutive records on their way to a file. The whole pages of a pack in a [`pack_buffer`] are not copied.
#[derive(Default)]
pub struct Records {
    pages: Pages,
    copied: usize,
    /// Each with the place in `pages` before which it belongs.
    lent: Vec<(usize, Bytes)>,
}

impl Records {
    /// Returns the record's length.
    pub fn push(&mut self, entry: &Entry) -> usize {
        let (kind, command) = match &entry.payload {
            EntryPayload::Blank => (BLANK, Command::default()),
            EntryPayload::Normal(command) => (if command.is_decree() { DECREE } else { COMMAND }, command.clone()),
            EntryPayload::Membership(nodes) => {
                (MEMBERSHIP, Command { note: crate::encode(nodes).into(), ..<_>::default() })
            }
        };
        let Command { unix_us, note, pack } = &command;
        let LogId { leader_id, index } = entry.log_id;
        let (format, lengths) = (
            xxh3_64(note) << 16 | u64::from(VERSION) << 8 | u64::from(kind),
            (note.len() as u64) << 32 | pack.len() as u64,
        );
        let mut body = Xxh3Default::new();
        body.update(pack);
        body.update(note);
        let words = [format, index, leader_id.term, leader_id.node_id, *unix_us, lengths, body.digest()];
        let words = words.map(u64::to_le_bytes);
        let header = [&xxh3_64(words.as_flattened()).to_le_bytes(), words.as_flattened()].concat();

        let mut lent = 0..0;
        if pack.len() >= LENT_BYTES && pack.as_ptr().addr() % PAGE == PACK_OFFSET {
            lent = PAGE - PACK_OFFSET..(PACK_OFFSET + pack.len()) / PAGE * PAGE - PACK_OFFSET;
            self.lent.push((self.copied + PAGE, pack.slice(lent.clone())));
        }
        let (len, start) = ((PACK_OFFSET + pack.len() + note.len()).next_multiple_of(PAGE), self.copied);
        self.copied += len - lent.len();
        let mut rest = &mut self.pages.first(self.copied)[start..];
        for part in [&header[..], &header, &pack[..lent.start], &pack[lent.end..], note] {
            rest.write_all(part).expect("the record has room for its parts");
        }
        rest.fill(0);
        len
    }

    /// The bytes that are held in copies.
    pub fn copied(&self) -> usize {
        self.copied
    }

    /// Writes the records, and forgets them even if that fails.
    pub fn write(&mut self, file: &File, mut offset: u64) -> io::Result<()> {
        let (lent, mut start) = (std::mem::take(&mut self.lent), 0);
        let (copied, mut slices) = (&*self.pages.first(std::mem::take(&mut self.copied)), Vec::new());
        for (place, pages) in &lent {
            slices.extend([&copied[start..*place], pages].map(IoSlice::new));
            start = *place;
        }
        slices.push(IoSlice::new(&copied[start..]));
        slices.retain(|slice| !slice.is_empty());
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, rest, offset))?;
            offset += NonZeroUsize::new(written).ok_or(io::ErrorKind::WriteZero)?.get() as u64;
            IoSlice::advance_slices(&mut rest, written);
        }
        if self.pages.memory.len() > KEPT_BYTES {
            self.pages = Pages::default();
        }
        Ok(())
    }
}

/// Page-aligned memory, as direct I/O needs.
#[derive(Default)]
pub struct Pages {
    memory: Vec<u8>,
    start: usize,
}

impl Pages {
    /// The first `len` bytes. Growing keeps the content.
    pub fn first(&mut self, len: usize) -> &mut [u8] {
        if self.memory.len() - self.start < len {
            let mut memory = vec![0; len.max(self.memory.len() * 3 / 2) + PAGE];
            let (start, old) = (memory.as_ptr().addr().wrapping_neg() % PAGE, &self.memory[self.start..]);
            memory[start..][..old.len()].copy_from_slice(old);
            *self = Self { memory, start };
        }
        &mut self.memory[self.start..][..len]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn a_pack_written_from_where_it_lies_gives_the_same_file_as_a_copy() {
        let whole_pages = 9 * PAGE - PACK_OFFSET;
        let lens = [0, 100, LENT_BYTES, whole_pages - 1, whole_pages, whole_pages + 1, 300_000];
        let files = [true, false].map(|is_placed| {
            let (file, mut records, mut entries) =
                (tempfile::NamedTempFile::new().unwrap(), Records::default(), vec![]);
            for (len, note) in lens.into_iter().flat_map(|len| [(len, ""), (len, "note")]) {
                let mut buffer = pack_buffer(len + 1);
                let start = buffer.len() + usize::from(!is_placed);
                buffer.resize(start, 0);
                buffer.extend((0..len).map(|place| (place % 251) as u8));
                let command = Command { unix_us: 9, note: note.into(), pack: Bytes::from(buffer).slice(start..) };
                let entry = Entry { log_id: log_id(1, 2, 3), payload: EntryPayload::Normal(command) };
                entries.push((records.push(&entry), entry));
            }
            assert_eq!(records.lent.len(), if is_placed { 10 } else { 0 });
            records.write(&crate::disk::segment::open(file.path(), true).unwrap(), 0).unwrap();
            let whole = Bytes::from(std::fs::read(file.path()).unwrap());
            let mut rest = whole.clone();
            entries.into_iter().for_each(|(len, entry)| assert_eq!(decode(&rest.split_to(len)), Some(entry)));
            whole
        });
        assert_eq!(files[0], files[1]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]
        #[test]
        fn a_damaged_record_is_never_misread(pack_len in 0..5000usize, bit in 0..PAGE * 8, cut in 0..3 * PAGE) {
            let command = Command { unix_us: 9, note: "note".into(), pack: vec![7; pack_len].into() };
            let entry = Entry { log_id: log_id(1, 2, 3), payload: EntryPayload::Normal(command) };
            let mut records = Records::default();
            let len = records.push(&entry);
            let mut record = records.pages.first(len).to_vec();
            record[bit / 8] ^= 1 << (bit % 8);
            record.truncate(cut);
            let body = PACK_OFFSET..PACK_OFFSET + pack_len + 4;
            let is_whole = cut >= body.end && !body.contains(&(bit / 8));
            prop_assert_eq!(decode(&record.into()), is_whole.then_some(entry));
        }
    }
}
