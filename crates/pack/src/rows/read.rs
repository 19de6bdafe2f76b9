//! Reading [rows](super) from their streams. It trusts nothing in them.

use std::ops::Range;

use backtrail_model::proto::read_varint;
use backtrail_span::{Text, unzigzag};
use bytes::Bytes;

use super::code;
use super::selection::{Select, Step};
use super::table::{Cell, Definition, Row, RowContent, Span, Table};
use crate::ample::{padded, push_cut};
use crate::block::MOST_BYTES;
use crate::listing::Head;
use crate::number;

/// What a block's rows are read from.
pub struct Streams<'a> {
    pub shape: &'a [u8],
    /// The rows' new text follows the first `text_start` bytes.
    pub text: Vec<u8>,
    pub text_start: usize,
    pub noise: &'a [u8],
    /// Without them every span's IDs and times are zero.
    pub heads: Option<&'a [Head]>,
    /// The spans that the plain rows stand for.
    pub otlp: Bytes,
}

struct Reader<'a> {
    shape: &'a [u8],
    /// A string that has no base stays where it is in the new text. Other contents are appended.
    text: Vec<u8>,
    /// The part of it that is unread.
    new_text: Range<usize>,
    all_noise: &'a [u8],
    /// Likewise.
    noise: &'a [u8],
    /// The start and length of each in `text`.
    strings: Vec<(u32, u32)>,
    heads: Option<&'a [Head]>,
    /// About the length as OTLP of all that has been kept.
    size: usize,
}

pub fn read(Streams { shape, text, text_start, noise, heads, otlp }: Streams<'_>, select: Select<'_>) -> Option<Table> {
    let (strings, new_text) = (Vec::with_capacity(shape.len() / 4), text_start..text.len());
    (text.len() <= MOST_BYTES).then_some(())?;
    let mut reader = Reader { shape, new_text, all_noise: noise, noise, strings, text, heads, size: 0 };
    let (mut table, mut plain_end) = (Table { otlp, ..Table::default() }, 0);
    table.cells.reserve(shape.len());
    table.rows.reserve(heads.map_or(shape.len() / 8, <[_]>::len));
    table.templates.reserve(shape.len() / 16);
    while !reader.shape.is_empty() {
        let content = match read_varint(&mut reader.shape)? {
            code::PLAIN => {
                let len = number::read(&mut reader.noise)? as usize;
                (plain_end, reader.size) = (plain_end + len, reader.size + len);
                RowContent::Plain(plain_end - len..plain_end)
            }
            code => RowContent::Span(reader.span(code, &mut table, select)?),
        };
        (reader.size <= MOST_BYTES).then(|| table.rows.push(Row { content, size_so_far: reader.size }))?;
    }
    (plain_end == table.otlp.len()).then(|| Table { text: reader.text, noise: noise.to_vec(), ..table })
}

impl<'a> Reader<'a> {
    #[inline(always)]
    fn span(&mut self, code: u64, table: &mut Table, select: Select<'_>) -> Option<Span> {
        let template = match code {
            code::NEW_TEMPLATE => self.template(table, select)?,
            _ => (code - code::KNOWN_TEMPLATE) as usize,
        };
        let (definition, first_cell) = (*table.templates.get(template)?, table.cells.len());
        let Head { id, parent, start, duration, .. } =
            self.heads.as_mut().map_or(Some(Head::default()), |heads| heads.split_off_first().copied())?;
        let head = [id.swap_bytes(), parent.swap_bytes(), start, start.wrapping_add(duration)];
        self.size += definition.size;
        for &step in &table.layouts[definition.layout as usize].variables {
            let cell = match step {
                Step::Text { is_kept } => Some(self.text()?).filter(|_| is_kept),
                Step::Number { is_kept } => {
                    let (ample, len) = self.number()?;
                    is_kept.then(|| self.short_cell(padded(ample), len))
                }
                Step::Time { is_kept } => {
                    let time = start.wrapping_add(unzigzag(number::read_any(&mut self.noise)?));
                    is_kept.then(|| self.short_cell(u128::from(time).to_le_bytes(), 8))
                }
            };
            if let Some(cell) = cell {
                self.size += cell.len as usize;
                table.cells.push(cell);
            }
        }
        Some(Span { template: template as u32, first_cell: first_cell as u32, head })
    }

    /// Reads a template's definition, and returns its number.
    #[inline(always)]
    fn template(&mut self, table: &mut Table, select: Select<'_>) -> Option<usize> {
        let number = match read_varint(&mut self.shape)?.checked_sub(1) {
            Some(number) => number as usize,
            None => {
                let parts = [self.string()?, self.string()?];
                let [template, varies] = parts.map(|cell| &self.text[cell.start as usize..][..cell.len as usize]);
                table.layouts.push(select(template, varies)?);
                table.layouts.len() - 1
            }
        };
        let (selection, first_cell) = (table.layouts.get(number)?, table.cells.len() as u32);
        let mut size = selection.size;
        for &is_kept in &selection.constants {
            let constant = self.string()?;
            if is_kept {
                size += constant.len as usize;
                table.cells.push(constant);
            }
        }
        table.templates.push(Definition { layout: number as u32, first_cell, size });
        Some(table.templates.len() - 1)
    }

    #[inline(always)]
    fn short_cell(&mut self, bytes: [u8; 16], len: usize) -> Cell {
        let start = self.text.len() as u32;
        push_cut(&mut self.text, bytes, len);
        Cell { start, len: len as u32, ..Cell::default() }
    }

    /// Reads a distance, and returns the noise from that far back.
    #[inline(always)]
    fn earlier_noise(&mut self) -> Option<&'a [u8]> {
        let here = self.all_noise.len() - self.noise.len();
        Some(&self.all_noise[here.checked_sub(number::read(&mut self.noise)? as usize)?..])
    }

    /// Returns bytes that begin with the number, and its length.
    #[inline(always)]
    fn number(&mut self) -> Option<(&'a [u8], usize)> {
        let (small, first) = (self.shape, *self.shape.split_off_first()?);
        let len = usize::from(first % 16);
        let take = |from: &mut &'a [u8]| Some((*from, len)).filter(|_| from.split_off(..len).is_some());
        match first - first % 16 {
            ..code::INLINE => Some((small, 1)),
            code::INLINE => take(&mut self.shape),
            code::NOISY => take(&mut self.noise),
            code::REPEATED => take(&mut self.earlier_noise()?),
            _ => None,
        }
    }

    #[inline(always)]
    fn text(&mut self) -> Option<Cell> {
        let (mut code, mut prefix, mut earlier) = (read_varint(&mut self.shape)?, Cell::default(), None);
        if code == code::PREFIXED {
            (prefix, code) = (self.string()?, read_varint(&mut self.shape)?);
        }
        if code == code::EARLIER {
            (earlier, code) = (Some(self.earlier_noise()?), read_varint(&mut self.shape)?);
        }
        if code.is_multiple_of(2) {
            return self.string_with(code);
        }
        let packed = earlier.as_mut().unwrap_or(&mut self.noise);
        let packed_at = (self.all_noise.len() - packed.len()) as u32;
        self.size += Text::take_after(code, packed)?.len();
        Some(Cell { header: code.try_into().ok()?, packed_at, ..prefix })
    }

    #[inline(always)]
    fn string(&mut self) -> Option<Cell> {
        let code = read_varint(&mut self.shape)?;
        self.string_with(code)
    }

    #[inline(always)]
    fn string_with(&mut self, code: u64) -> Option<Cell> {
        let (start, len) = match code {
            code::NEW_STRING => self.new_string()?,
            _ => *self.strings.get((code.checked_sub(code::KNOWN_STRING)? / 2) as usize)?,
        };
        Some(Cell { start, len, ..Cell::default() })
    }

    #[inline(always)]
    fn new_string(&mut self) -> Option<(u32, u32)> {
        let header = read_varint(&mut self.shape)?;
        let len = Some((header / 2) as usize).filter(|&len| len <= self.new_text.len())?;
        let mut string = self.new_text.start..self.new_text.start + len;
        self.new_text.start = string.end;
        if header % 2 == 1 {
            let (start, (base, base_len)) =
                (self.text.len(), *self.strings.get(number::read(&mut self.noise)? as usize)?);
            let kept = number::read(&mut self.noise).filter(|&kept| kept <= base_len.into())?;
            self.text.extend_from_within(base as usize..base as usize + kept as usize);
            self.text.extend_from_within(string);
            string = Some(start..self.text.len()).filter(|string| string.end <= 2 * MOST_BYTES)?;
        }
        self.strings.push((string.start as u32, string.len() as u32));
        Some((string.start as u32, string.len() as u32))
    }
}
