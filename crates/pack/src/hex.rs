//! Lower-case hex at two digits a byte.

use std::ops::Range;

use backtrail_model::cursor::Cursor;
use backtrail_span::{hex_bytes, hex_digits};
use wide::{bytemuck, u8x16};

use crate::ample::padded;

/// Anything shorter may well be a word.
const SHORTEST: usize = 12;
const UUID_LEN: usize = 36;
const UUID_DIGITS: [Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];

/// Packs the first `len` digits, and zeros after them.
#[inline(always)]
fn pack_32(digits: &[u8; 32], len: usize) -> Option<[u8; 16]> {
    static ONES_THEN_ZEROS: [[u8; 32]; 2] = [[0xff; 32], [0; 32]];
    let mask = &ONES_THEN_ZEROS.as_flattened()[32 - len.min(32)..][..32];
    let half = |half: usize| {
        let [digits, mask] = [digits.as_slice(), mask].map(|bytes| u8x16::from_array(bytes.as_chunks().0[half]));
        hex_bytes(&(digits & mask | u8x16::splat(b'0') & !mask).to_array())
    };
    Some(bytemuck::cast([half(0)?, half(1)?]))
}

/// Appends the first `len` bytes of `ample` if they are hex. At least 31 more must follow them.
#[inline(always)]
pub fn pack(ample: &[u8], len: usize, out: &mut Vec<u8>) -> bool {
    let (start, mut done) = (out.len(), 0);
    if len < SHORTEST {
        return false;
    }
    while done < len {
        let Some(bytes) = pack_32(ample[done..].first_chunk().expect("slack follows"), len - done) else {
            out.truncate(start);
            return false;
        };
        out.extend_from_slice(&bytes);
        done += 32;
    }
    out.truncate(start + len.div_ceil(2));
    true
}

/// If the text is a UUID, appends its digits.
#[inline(always)]
pub fn pack_uuid(text: &[u8], out: &mut Vec<u8>) -> bool {
    if text.len() != UUID_LEN || UUID_DIGITS[..4].iter().any(|part| text[part.end] != b'-') {
        return false;
    }
    let (mut digits, mut len) = ([0; 32], 0);
    for part in UUID_DIGITS {
        digits[len..][..part.len()].copy_from_slice(&text[part.clone()]);
        len += part.len();
    }
    pack(&digits, len, out)
}

#[inline(always)]
fn unpack_16(bytes: [u8; 16]) -> [u8; 32] {
    bytemuck::cast(bytemuck::cast::<_, [[u8; 8]; 2]>(bytes).map(hex_digits))
}

/// Takes `len` digits from the start of `bytes`.
#[inline(always)]
pub fn unpack(bytes: &mut &[u8], mut len: usize, out: &mut Cursor<'_>) -> Option<()> {
    let mut rest = *bytes;
    bytes.split_off(..len.div_ceil(2))?;
    while len > 32 {
        out.put(unpack_16(*rest.first_chunk()?))?;
        (rest, len) = (&rest[16..], len - 32);
    }
    out.put_cut(unpack_16(padded(rest)), len)
}

#[inline(always)]
pub fn unpack_uuid(bytes: &mut &[u8], out: &mut Cursor<'_>) -> Option<()> {
    let (mut uuid, digits) = ([b'-'; UUID_LEN], unpack_16(*bytes.split_off(..16)?.first_chunk()?));
    for (part, dashes) in UUID_DIGITS.into_iter().zip(0..) {
        uuid[part.clone()].copy_from_slice(&digits[part.start - dashes..part.end - dashes]);
    }
    out.put(uuid)
}
