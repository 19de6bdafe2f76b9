//! The list of a pack's entries.

use std::ops::Range;

use backtrail_model::ruling::Filing;
use backtrail_model::version::Version;
use backtrail_model::{Attempt, Class, StoredBy, TraceId, Watch};
use serde::{Deserialize, Serialize};

use crate::directory_rows::{self, DirectoryWriter};
use crate::section::{self, PackError};
use crate::{format_3, format_6};

const MAGIC: [u8; 3] = *b"BTP";
const PREFIX_LEN: usize = Directory::PREFIX_LEN;

/// A range of a pack's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u32,
    pub len: u32,
}

impl Extent {
    pub fn range(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.len as usize
    }

    /// These bytes of `pack`.
    pub fn of(self, pack: &[u8]) -> Result<&[u8], PackError> {
        pack.get(self.range()).ok_or(PackError::Corrupt)
    }

    fn moved(self, by: u32) -> Result<Self, PackError> {
        Ok(Self { offset: self.offset.checked_add(by).ok_or(PackError::Corrupt)?, ..self })
    }
}

/// Where an entry lies in its pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// For [`crate::Note::parse`].
    pub note: Extent,
    /// With `slot`, for [`crate::Content::read`].
    pub block: Extent,
    pub slot: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Seal { base: u32, chunks: u32 },
    Chunk { index: u32 },
}

/// One seal or chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub trace: TraceId,
    pub attempt: Attempt,
    pub class: Class,
    pub part: Part,
    /// It is a seal with no gaps.
    pub complete: bool,
    pub location: Location,
    /// Formats before 7 have none.
    #[serde(skip)]
    pub filing: Filing,
}

/// A pack's entries, in the order in which they were given to the [`crate::Packer`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    pub entries: Vec<Entry>,
    /// For each entry, its [`backtrail_model::Seal::stored_by`]. Empty in formats before 4.
    pub stored_by: Vec<Option<StoredBy>>,
    /// Likewise its [`backtrail_model::Seal::watch`].
    pub watches: Vec<Option<Watch>>,
}

impl Directory {
    /// The bytes at a pack's start that give its directory's [length](Self::len).
    pub const PREFIX_LEN: usize = 8;

    /// Reads and checks the directory alone. `pack` may stop anywhere after it.
    pub fn parse(pack: &[u8]) -> Result<Self, PackError> {
        Ok(Self::parse_with_end(pack)?.0)
    }

    /// Reads the directory of a whole pack, and checks every byte of the pack. Nothing is decompressed.
    pub fn verify(pack: &[u8]) -> Result<Self, PackError> {
        Self::verify_sections(pack, true)
    }

    /// The same for a pack that was cut off after its [head](Self::head_len).
    pub fn verify_head(head: &[u8]) -> Result<Self, PackError> {
        Self::verify_sections(head, false)
    }

    fn verify_sections(pack: &[u8], has_blocks: bool) -> Result<Self, PackError> {
        let (directory, mut checked) = Self::parse_with_end(pack)?;
        let locations = || directory.entries.iter().map(|entry| entry.location);
        let blocks = locations().filter(|location| has_blocks && location.slot == 0).map(|location| location.block);
        for extent in locations().map(|location| location.note).chain(blocks) {
            if extent.range().start != checked {
                return Err(PackError::Corrupt);
            }
            section::open(extent.of(pack)?)?;
            checked = extent.range().end;
        }
        if checked == pack.len() { Ok(directory) } else { Err(PackError::Corrupt) }
    }

    /// The length of the pack's *head*: the bytes up to the end of its last note.
    pub fn head_len(&self) -> usize {
        self.entries.last().map_or(0, |entry| entry.location.note.range().end)
    }

    /// The bytes that [`Self::parse`] needs.
    pub fn len(pack: &[u8]) -> Result<usize, PackError> {
        Ok(Self::locate(pack)?.1.range().end)
    }

    /// Whether every node of a cluster of this version reads the pack's format.
    pub fn is_known_in(pack: &[u8], version: Version) -> bool {
        Self::locate(pack).is_ok_and(|(format, _)| format <= section::format_of(version))
    }

    /// The pack's format, and where its directory lies.
    fn locate(pack: &[u8]) -> Result<(u8, Extent), PackError> {
        let &[b, t, p, version, w, x, y, z] = pack.first_chunk::<PREFIX_LEN>().ok_or(PackError::Corrupt)?;
        if [b, t, p] != MAGIC {
            return Err(PackError::Corrupt);
        }
        section::check_version(version)?;
        Ok((version, Extent { offset: PREFIX_LEN as u32, len: u32::from_le_bytes([w, x, y, z]) }))
    }

    fn parse_with_end(pack: &[u8]) -> Result<(Self, usize), PackError> {
        let (version, extent) = Self::locate(pack)?;
        let content = section::open(extent.of(pack)?)?;
        let end = extent.offset.checked_add(extent.len).ok_or(PackError::Corrupt)?;
        if version > format_6::VERSION {
            return Ok((directory_rows::read(version, content, end).ok_or(PackError::Corrupt)?, end as usize));
        }
        let ((notes_len, mut entries), rest): ((u32, Vec<Entry>), _) = section::take(version, content)?;
        let ((stored_by, watches), _) =
            if version > format_3::VERSION { section::take(version, rest)? } else { Default::default() };
        for Entry { location, .. } in &mut entries {
            location.note = location.note.moved(end)?;
            location.block = location.block.moved(end)?.moved(notes_len)?;
        }
        Ok((Self { entries, stored_by, watches }, end as usize))
    }
}

/// Joins a pack.
pub(crate) fn join(directory: &mut DirectoryWriter, notes: &[u8], blocks: &[u8]) -> Vec<u8> {
    let mut pack = Vec::with_capacity(32 + directory.len() + notes.len() + blocks.len());
    pack.extend_from_slice(&MAGIC);
    pack.extend_from_slice(&[section::format_in_scope(), 0, 0, 0, 0]);
    let extent = section::write(&mut pack, |out| directory.finish(notes.len(), out));
    pack[4..PREFIX_LEN].copy_from_slice(&extent.len.to_le_bytes());
    pack.extend_from_slice(notes);
    pack.extend_from_slice(blocks);
    pack
}
