//! The checksummed envelope around every part of a pack.

use backtrail_model::version::Version;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Extent;

/// From this format on, packs count with the [`Version`] of every other format.
const FIRST_VERSIONS_FORMAT: u8 = 7;
/// The newest format.
pub const VERSION: u8 = format_of(Version::NEWEST);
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

impl From<PackError> for backtrail_model::Unavailable {
    fn from(error: PackError) -> Self {
        Self(error.to_string())
    }
}

impl From<postcard::Error> for PackError {
    fn from(_: postcard::Error) -> Self {
        Self::Corrupt
    }
}

pub(crate) const fn format_of(version: Version) -> u8 {
    FIRST_VERSIONS_FORMAT + version.0.saturating_sub(Version::FIRST.0)
}

/// The format that is being written.
pub(crate) fn format_in_scope() -> u8 {
    format_of(Version::in_scope())
}

/// Reads a value from the start of a section's content.
#[inline]
pub(crate) fn take<'a, T: Deserialize<'a>>(format: u8, content: &'a [u8]) -> postcard::Result<(T, &'a [u8])> {
    let later_by = format.checked_sub(FIRST_VERSIONS_FORMAT);
    let version = later_by.map_or(Version::UNNUMBERED, |later_by| Version(Version::FIRST.0 + later_by));
    version.scope(|| postcard::take_from_bytes(content))
}

/// Appends a section whose content `fill` appends.
pub(crate) fn write(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> Extent {
    let start = out.len();
    out.extend_from_slice(&[0; CHECKSUM_LEN]);
    out.push(format_in_scope());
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
