//! Parts: spans that an agent has uploaded straight to the store, and that a seal or chunk only names.
//!
//! ```text
//! batch  parts, and a page of the dictionary if they need a new one. Each is a section.
//! part   its source's number, its number of spans, a `backtrail_span::group`
//! page   the addresses of the earlier pages, and further sources and template definitions
//! ```
//!
//! Each agent numbers its sources and templates in one *dictionary*. A part is read with the page that was the last when
//! its batch left, and with the earlier pages that this one lists. All of those commit no later than the part does.

mod read;
mod write;

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use backtrail_model::{Source, SpanGroup};
use serde::{Deserialize, Serialize};

pub use self::read::{Page, read_part};
pub use self::write::{Batch, Batcher};
use crate::compress::LZ4_MAX_RATIO;
use crate::note::{TERM_BYTES, from_short};
use crate::{Extent, PackError, section};

/// Where a section lies in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    pub shard: u32,
    pub position: u64,
    pub extent: Extent,
}

/// Where a batch begins in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub shard: u32,
    pub position: u64,
    pub offset: u32,
}

impl Start {
    /// Of a section of the batch.
    pub fn address(self, Extent { offset, len }: Extent) -> Address {
        let extent = Extent { offset: self.offset.saturating_add(offset), len };
        Address { shard: self.shard, position: self.position, extent }
    }
}

/// A committed batch, and the last page of its dictionary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub start: Start,
    pub page: Address,
}

/// One line of a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartAddress {
    pub spans: Address,
    pub page: Address,
}

/// What a coordinator knows of a batch: nothing yet, its placement, or that its link ended without one.
pub type Upload = OnceLock<Option<Placement>>;

/// What a coordinator is sent in place of a group's spans.
#[derive(Clone, Copy, Debug)]
pub struct Stub<'a> {
    pub batch: u32,
    pub extent: Extent,
    terms: &'a [u8],
}

impl<'a> Stub<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let ((batch, extent), terms) = postcard::take_from_bytes(bytes).ok()?;
        Some(Self { batch, extent, terms })
    }
}

/// The batch that has the group's spans, if the group is only a [`Stub`].
pub fn upload_of(group: &SpanGroup) -> Option<&Upload> {
    group.compact.as_ref()?.templates.downcast_ref()
}

/// Where a stub's spans lie, and its terms. Its batch must have been placed.
pub(crate) fn placed(group: &SpanGroup) -> Option<(PartAddress, impl Iterator<Item = u64>)> {
    let Placement { start, page } = upload_of(group)?.get().copied().flatten().expect("parts commit first");
    let stub = Stub::parse(&group.bytes).expect("a link checks its stubs");
    let terms = stub.terms.as_chunks::<TERM_BYTES>().0.iter().map(|&short| from_short(short));
    Some((PartAddress { spans: start.address(stub.extent), page }, terms))
}

/// One line of a dictionary. Sources and templates are each numbered from zero.
#[derive(Serialize, Deserialize)]
enum Definition<'a> {
    Source(Arc<Source>),
    Template(#[serde(with = "serde_bytes")] &'a [u8]),
}

fn write_section(content: &[u8], compress: bool, out: &mut Vec<u8>) -> Extent {
    section::write(out, |out| {
        out.push(compress.into());
        match compress {
            true => out.extend_from_slice(&lz4_flex::compress_prepend_size(content)),
            false => out.extend_from_slice(content),
        }
    })
}

fn open_section(bytes: &[u8]) -> Result<Cow<'_, [u8]>, PackError> {
    match section::open(bytes)? {
        [0, content @ ..] => Ok(content.into()),
        [1, a, b, c, d, compressed @ ..] => {
            let len = Some(u32::from_le_bytes([*a, *b, *c, *d]) as usize);
            let len = len.filter(|len| len / LZ4_MAX_RATIO <= compressed.len()).ok_or(PackError::Corrupt)?;
            Ok(lz4_flex::decompress(compressed, len).map_err(|_| PackError::Corrupt)?.into())
        }
        _ => Err(PackError::Corrupt),
    }
}
