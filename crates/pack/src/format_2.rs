//! Reading the blocks of format 2, which versions before 0.3.0 wrote.
//!
//! ```text
//! block  codec: u8, shape, text, noise
//! ```
//!
//! The shape and the text are [compressed](crate::compress), and the text begins with the [listing](crate::listing).
//! Each field is a *piece*: an earlier one again, or a *stem* that repeats and a new *tail*. The shape has a token for
//! each, a `u16` in little-endian. From [`REPEAT`] up it numbers an earlier piece, and below [`NEW_STEM`] an earlier stem.

use std::ops::Range;

use backtrail_model::cursor::Cursor;
use backtrail_model::proto::read_varint;

use crate::hex;

/// Followed in the shape by the tail's form, the stem's length and the tail's length.
const NEW_STEM: u16 = 0x7f00;
/// Plus the tag of a time field, whose difference from the last time is in the noise.
const TIME: u16 = 0x7f00;
const REPEAT: u16 = 0x8000;

/// How a tail is stored.
#[derive(Clone, Copy)]
enum Form {
    Text,
    Noise,
    Hex,
    Uuid,
}

#[derive(Clone, Copy)]
struct Stem<'a> {
    /// The text from the stem's start on.
    bytes: &'a [u8],
    len: usize,
    form: Form,
    tail_len: usize,
}

/// Writes the bytes that were split into these streams.
pub fn join(mut shape: &[u8], mut text: &[u8], mut noise: &[u8], out: &mut Cursor<'_>) -> Option<()> {
    let (mut pieces, mut stems, mut time) = (Vec::<Range<usize>>::new(), Vec::new(), 0u64);
    pieces.reserve(shape.len() / 4);
    while !shape.is_empty() {
        let stem: Stem<'_> = match u16::from_le_bytes(shape.split_off(..2)?.try_into().ok()?) {
            token @ REPEAT.. => {
                let piece = pieces.get(usize::from(token - REPEAT))?;
                out.put_earlier(out.len() - piece.start, piece.len())?;
                continue;
            }
            token @ ..NEW_STEM => *stems.get(usize::from(token))?,
            NEW_STEM => {
                let form =
                    *[Form::Text, Form::Noise, Form::Hex, Form::Uuid].get(usize::from(*shape.split_off_first()?))?;
                let (len, tail_len) = (read_varint(&mut shape)? as usize, read_varint(&mut shape)? as usize);
                let stem = Stem { bytes: text, len, form, tail_len };
                text = text.get(len..)?;
                stems.push(stem);
                stem
            }
            token => {
                let difference = read_varint(&mut noise)?;
                time = time.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg());
                out.put([(token - TIME) as u8])?;
                out.put(time.to_le_bytes())?;
                continue;
            }
        };
        let start = out.len();
        out.put_start(stem.bytes, stem.len)?;
        match stem.form {
            Form::Text => out.take(&mut text, stem.tail_len)?,
            Form::Noise => out.take(&mut noise, stem.tail_len)?,
            Form::Hex => hex::unpack(&mut noise, stem.tail_len, out)?,
            Form::Uuid => hex::unpack_uuid(&mut noise, out)?,
        }
        pieces.push(start..out.len());
    }
    Some(())
}
