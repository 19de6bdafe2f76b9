//! A block's streams under a general compressor.
//!
//! ```text
//! stream  length: u32 LE, length before compression: u32 LE, compressed bytes
//! ```
//!
//! From format 3 on, a stream that did not shrink is left as it is, and both its lengths are the same.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;

use zstd::zstd_safe::CCtx;
use zstd::zstd_safe::CParameter::{CompressionLevel, HashLog, MinMatch};

const LZ4: u8 = 1;
const ZSTD: u8 = 2;
/// Neither can expand its input more than this.
const LZ4_MAX_RATIO: usize = 255;
const ZSTD_MAX_RATIO: usize = 32 << 10;
/// A shorter stream is not worth a try.
const SHORTEST: usize = 48;
/// The mean size of ordinary traces, as OTLP.
const ORDINARY_BYTES: Range<u64> = 8 << 10..128 << 10;
const REST_BLOCKS: u8 = 7;

/// Whether a pack saves CPU or bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    Fast,
    Small,
    Smallest,
}

impl Effort {
    /// The choice for a cluster that packs so many items and bytes a second. In a storm zstd costs a coordinator less than
    /// its saving is worth on three replicas. That is not so for items with few spans, which have little text, and a
    /// giant trace's chunks are in a hurry.
    pub fn for_rate(items_per_s: u64, bytes_per_s: u64) -> Self {
        match (items_per_s, bytes_per_s) {
            (..3_000, ..75_000_000) => Self::Smallest,
            (..20_000, ..500_000_000) => Self::Small,
            _ if ORDINARY_BYTES.contains(&(bytes_per_s / items_per_s.max(1))) => Self::Small,
            _ => Self::Fast,
        }
    }

    pub(crate) fn codec(self) -> u8 {
        if self == Self::Fast { LZ4 } else { ZSTD }
    }
}

/// Takes one stream off the front of `rest`.
pub fn decompress<'a>(version: u8, codec: u8, rest: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
    let (compressed, len) = take_stream(rest)?;
    let stream = match codec {
        _ if compressed.len() == len && version >= 3 => return Some(compressed.into()),
        LZ4 if len / LZ4_MAX_RATIO <= compressed.len() => lz4_flex::block::decompress(compressed, len).ok()?,
        ZSTD if len / ZSTD_MAX_RATIO <= compressed.len() => {
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, len)).ok()?
        }
        _ => return None,
    };
    (stream.len() == len).then_some(stream.into())
}

/// Takes one stream off `rest`: its bytes as they are stored, and its length when decompressed.
pub fn take_stream<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], usize)> {
    let mut length = || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) as usize);
    let (compressed_len, len) = (length()?, length()?);
    Some((rest.split_off(..compressed_len)?, len))
}

thread_local! {
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

#[derive(Default)]
pub struct Compressor {
    zstd: CCtx<'static>,
    buffer: Vec<u8>,
}

impl Compressor {
    /// `rest` counts the blocks in which this stream is not to be tried, since it hardly shrank before.
    pub fn append(&mut self, stream: &[u8], effort: Effort, rest: &mut u8, out: &mut Vec<u8>) {
        let is_tried = stream.len() >= SHORTEST && (effort != Effort::Fast || *rest == 0);
        *rest = rest.saturating_sub(1);
        let mut stored = stream;
        if is_tried {
            let compressed = self.compress(stream, effort);
            stored = if compressed.len() < stream.len() { compressed } else { stream };
            *rest = if stored.len() > stream.len() - stream.len() / 8 { REST_BLOCKS } else { 0 };
        }
        out.extend([stored.len(), stream.len()].into_iter().flat_map(|len| (len as u32).to_le_bytes()));
        out.extend_from_slice(stored);
    }

    fn compress(&mut self, stream: &[u8], effort: Effort) -> &[u8] {
        let room = lz4_flex::block::get_maximum_output_size(stream.len());
        let room = room.max(zstd::zstd_safe::compress_bound(stream.len()));
        if self.buffer.len() < room {
            self.buffer.resize(room, 0);
        }
        let len = match effort {
            Effort::Fast => lz4_flex::block::compress_into(stream, &mut self.buffer).ok(),
            Effort::Small => self.compress_in_cache(stream),
            Effort::Smallest => self.zstd.compress(&mut self.buffer[..], stream, 5).ok(),
        };
        &self.buffer[..len.expect("the buffer has room for the worst case")]
    }

    /// The fastest level, with a table no larger than the stream. By itself zstd gives a stream of 15 kB one of 128 KiB.
    fn compress_in_cache(&mut self, stream: &[u8]) -> Option<usize> {
        let slots_log = (stream.len() / size_of::<u32>()).clamp(1 << 10, 1 << 14).ilog2();
        for parameter in [CompressionLevel(1), MinMatch(6), HashLog(slots_log)] {
            self.zstd.set_parameter(parameter).ok()?;
        }
        self.zstd.compress2(&mut self.buffer[..], stream).ok()
    }
}

#[test]
fn a_storm_of_ordinary_traces_is_packed_small_and_bare_or_giant_ones_fast() {
    let efforts =
        [(75_000, 21_000), (75_000, 2_000), (600, 1 << 20)].map(|(items, size)| Effort::for_rate(items, items * size));
    assert_eq!(efforts, [Effort::Small, Effort::Fast, Effort::Fast]);
}
