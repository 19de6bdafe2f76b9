//! Making spans of their [streams](super) again. It trusts nothing in them.

use backtrail_model::cursor::Cursor;
use backtrail_model::record::after_steps;

use super::head::{set_lengths, write_length};
use super::{SPAN_TAG, WIDEST_LENGTH, op};
use crate::{hex, number};

#[derive(Clone, Copy, Default)]
struct Stem {
    /// Where its last field is.
    last: usize,
    head_len: usize,
    value_len: usize,
    next: usize,
}

/// It is all one function once inlined, so that its places stay in registers.
struct Joiner<'a, 'b> {
    shape: &'a [u8],
    text: &'a [u8],
    noise: &'a [u8],
    stems: &'a mut Vec<Stem>,
    start_time: u64,
    last_id: u64,
    out: &'a mut Cursor<'b>,
}

/// Writes the bytes that were split into these streams.
#[inline(never)]
pub fn join(shape: &[u8], text: &[u8], noise: &[u8], out: &mut Cursor<'_>) -> Option<()> {
    let mut joiner = Joiner { shape, text, noise, stems: &mut vec![Stem::default()], start_time: 0, last_id: 0, out };
    while let Some(op) = joiner.op() {
        match op {
            op::RAW => joiner.raw()?,
            width @ ..=WIDEST_LENGTH => joiner.span(width.into())?,
            _ => return None,
        }
    }
    Some(())
}

impl Joiner<'_, '_> {
    #[inline(always)]
    fn op(&mut self) -> Option<u8> {
        self.shape.split_off_first().copied()
    }

    #[inline(always)]
    fn number(&mut self) -> Option<usize> {
        Some(number::read(&mut self.noise)? as usize)
    }

    #[inline(always)]
    fn raw(&mut self) -> Option<()> {
        let len = self.number()?;
        self.out.take(&mut self.text, len)
    }

    #[inline(always)]
    fn span(&mut self, width: usize) -> Option<()> {
        let (start, mut previous) = (self.out.len(), 0);
        self.out.put_cut([SPAN_TAG; 1 + WIDEST_LENGTH as usize], 1 + width)?;
        loop {
            match self.op()? {
                op::END => break,
                op::RAW => self.raw()?,
                op => previous = self.field(op, previous)?,
            }
        }
        let (length, span) = self.out.written_from(start + 1)?.split_at_mut(width);
        write_length(length, span.len());
        Some(())
    }

    /// Returns the number of the field's stem.
    #[inline(always)]
    fn field(&mut self, mut op: u8, previous: usize) -> Option<usize> {
        let (at, mut number) = (self.out.len(), self.stems[previous].next);
        let is_new = op == op::NEW_STEM;
        if is_new || op == op::STEM {
            number = if is_new { self.new_stem()? } else { number::read(&mut self.shape)? as usize };
            (self.stems[previous].next, op) = (number, self.op()?);
        }
        let stem = self.stems.get_mut(number)?;
        let distance = at - std::mem::replace(&mut stem.last, at);
        if op == op::SAME {
            return self.out.put_earlier(distance, stem.head_len + stem.value_len).map(|()| number);
        }
        if !is_new {
            self.out.put_earlier(distance, stem.head_len)?;
        }
        if op == op::LENGTH {
            stem.value_len = number::read(&mut self.noise)? as usize;
            set_lengths(self.out.written_from(at)?, stem.head_len + stem.value_len)?;
            op = *self.shape.split_off_first()?;
        }
        let len = stem.value_len;
        self.value(op, len).map(|()| number)
    }

    #[inline(always)]
    fn new_stem(&mut self) -> Option<usize> {
        let (head_len, value_len) = (self.number()?, self.number()?);
        self.stems.push(Stem { last: self.out.len(), head_len, value_len, next: 0 });
        self.out.take(&mut self.text, head_len).map(|()| self.stems.len() - 1)
    }

    #[inline(always)]
    fn value(&mut self, op: u8, len: usize) -> Option<()> {
        match op {
            op::NOISE => self.out.take(&mut self.noise, len),
            op::HEX => hex::unpack(&mut self.noise, len, self.out),
            op::UUID => hex::unpack_uuid(&mut self.noise, self.out),
            op::TEXT => self.out.take(&mut self.text, len),
            op::EARLIER => self.number().and_then(|distance| self.out.put_earlier(distance, len)),
            op::PREFIX => {
                let (distance, rest) = (self.number()?, self.number()?);
                self.out.put_earlier(distance, len.checked_sub(rest)?)?;
                self.out.take(&mut self.text, rest)
            }
            op::START | op::TIME => {
                let difference = number::read(&mut self.noise)?;
                let time = self.start_time.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg());
                self.start_time = if op == op::START { time } else { self.start_time };
                self.out.put(time.to_le_bytes())
            }
            op::FAR_TIME => {
                self.start_time = u64::from_le_bytes(*self.noise.first_chunk()?);
                self.out.take(&mut self.noise, 8)
            }
            op::NEAR_ID => {
                self.last_id = after_steps(self.last_id, *self.noise.split_off_first()? as i8);
                self.out.put(self.last_id.to_be_bytes())
            }
            op::FAR_ID => {
                self.last_id = u64::from_be_bytes(*self.noise.first_chunk()?);
                self.out.take(&mut self.noise, 8)
            }
            _ => None,
        }
    }
}
