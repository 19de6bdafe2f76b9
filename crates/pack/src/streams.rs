//! The three streams into which spans are split, so that the compressor sees only what it can shrink.
//!
//! Spans are cut into *pieces*, one for each field. Most pieces repeat an earlier one of the block. The others are a
//! *stem* that repeats (tags, lengths and an attribute's key) and a new *tail*.
//!
//! | stream | holds | compressed |
//! | --- | --- | --- |
//! | shape | a token for each piece | yes |
//! | text | new stems, and tails that are text | yes |
//! | noise | IDs, numbers, times as differences, and hex strings at two digits a byte | no |
//!
//! A token is a `u16`, little-endian. From [`REPEAT`] up it numbers an earlier piece, and below [`NEW_STEM`] an
//! earlier stem. Both are numbered as they appear, until the numbers run out. Decoding only joins pieces, so any
//! bytes come back exactly, whether or not they are protobuf.

use std::ops::Range;

use backtrail_model::proto::read_varint;

use crate::hex::{self, UUID_DIGITS};

/// Followed in the shape by the tail's form, the stem's length and the tail's length.
pub(crate) const NEW_STEM: u16 = 0x7f00;
/// Plus the tag of a time field, whose difference from the last time is in the noise.
pub(crate) const TIME: u16 = 0x7f00;
pub(crate) const REPEAT: u16 = 0x8000;

/// How a tail is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    Text,
    Noise,
    Hex,
    Uuid,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stem<'a> {
    pub bytes: &'a [u8],
    pub form: Form,
    pub tail_len: usize,
}

#[derive(Default)]
pub(crate) struct Streams {
    pub shape: Vec<u8>,
    pub text: Vec<u8>,
    pub noise: Vec<u8>,
}

/// Copying this many bytes and cutting them back is quicker than copying fewer.
const SHORT: usize = 32;

/// Moves `len` bytes from the start of `from` to `out`.
#[inline(always)]
fn take(from: &mut &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
    let (short, bytes) = (from.first_chunk::<SHORT>().filter(|_| len <= SHORT), from.split_off(..len)?);
    let end = out.len() + len;
    match short {
        Some(short) => out.extend_from_slice(short),
        None => out.extend_from_slice(bytes),
    }
    out.truncate(end);
    Some(())
}

/// The bytes that were split into these streams, which must come to `len`.
pub(crate) fn join(mut shape: &[u8], mut text: &[u8], mut noise: &[u8], len: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(len.min(64 << 20) + SHORT);
    let (mut pieces, mut stems, mut time) = (Vec::<Range<usize>>::new(), Vec::new(), 0u64);
    pieces.reserve(shape.len() / 4);
    while out.len() < len {
        // Each stem comes with the text from its start on.
        let (stem, mut from) = match u16::from_le_bytes(shape.split_off(..2)?.try_into().ok()?) {
            token @ REPEAT.. => {
                let piece = pieces.get(usize::from(token - REPEAT))?.clone();
                let end = out.len() + piece.len();
                match out[piece.start..].first_chunk::<SHORT>().filter(|_| piece.len() <= SHORT) {
                    Some(&bytes) => out.extend_from_slice(&bytes),
                    None => out.extend_from_within(piece),
                }
                out.truncate(end);
                continue;
            }
            token @ ..NEW_STEM => *stems.get(usize::from(token))?,
            NEW_STEM => {
                let form =
                    *[Form::Text, Form::Noise, Form::Hex, Form::Uuid].get(usize::from(*shape.split_off_first()?))?;
                let (stem_len, tail_len) = (read_varint(&mut shape)? as usize, read_varint(&mut shape)? as usize);
                let from = text;
                let stem = (Stem { bytes: text.split_off(..stem_len)?, form, tail_len }, from);
                stems.push(stem);
                stem
            }
            token => {
                let difference = read_varint(&mut noise)?;
                time = time.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg());
                out.push((token - TIME) as u8);
                out.extend_from_slice(&time.to_le_bytes());
                continue;
            }
        };
        let start = out.len();
        take(&mut from, stem.bytes.len(), &mut out)?;
        match stem.form {
            Form::Text => take(&mut text, stem.tail_len, &mut out)?,
            Form::Noise => take(&mut noise, stem.tail_len, &mut out)?,
            Form::Hex => hex::unpack(&mut noise, stem.tail_len / 2, &mut out)?,
            Form::Uuid => {
                for digits in UUID_DIGITS {
                    out.extend((digits.start > 0).then_some(b'-'));
                    hex::unpack(&mut noise, digits.len() / 2, &mut out)?;
                }
            }
        }
        pieces.push(start..out.len());
    }
    (out.len() == len).then_some(out)
}
