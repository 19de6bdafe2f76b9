//! The checksummed envelope around every part of a pack.

use xxhash_rust::xxh3::xxh3_64;

use crate::Extent;

pub const VERSION: u8 = 7;
/// [`crate::format_2`] to [`crate::format_6`] say how the earlier formats differ.
const OLDEST_VERSION: u8 = 2;
const CHECKSUM_LEN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PackError {
    #[error("the pack is in format {0}, and this node reads formats {OLDEST_VERSION} to {VERSION}")]
    Version(u8),
    #[error("the pack is corrupt")]
    Corrupt,
}

impl From<postcard::Error> for PackError {
    fn from(_: postcard::Error) -> Self {
        Self::Corrupt
    }
}

/// Appends a section whose content `fill` appends.
pub(crate) fn write(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> Extent {
    let start = out.len();
    out.extend_from_slice(&[0; CHECKSUM_LEN]);
    out.push(VERSION);
    fill(out);
    let (checksum, rest) = out[start..].split_at_mut(CHECKSUM_LEN);
    checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
    let end = u32::try_from(out.len()).expect("a pack is under 4 GiB");
    Extent { offset: start as u32, len: end - start as u32 }
}

pub(crate) fn open(section: &[u8]) -> Result<&[u8], PackError> {
    Ok(open_versioned(section)?.1)
}

pub(crate) fn check_version(version: u8) -> Result<u8, PackError> {
    if (OLDEST_VERSION..=VERSION).contains(&version) { Ok(version) } else { Err(PackError::Version(version)) }
}

pub(crate) fn open_versioned(section: &[u8]) -> Result<(u8, &[u8]), PackError> {
    let (checksum, rest) = section.split_first_chunk::<CHECKSUM_LEN>().ok_or(PackError::Corrupt)?;
    match rest {
        _ if u64::from_le_bytes(*checksum) != xxh3_64(rest) => Err(PackError::Corrupt),
        [version, content @ ..] => Ok((check_version(*version)?, content)),
        [] => Err(PackError::Corrupt),
    }
}

/// Whether the bytes of a [`crate::Location`]'s note or block match their checksum.
pub fn is_intact(section: &[u8]) -> bool {
    open(section).is_ok()
}
