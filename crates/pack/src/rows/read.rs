//! Reading [rows](super) from their streams. It trusts nothing in them.

use backtrail_model::proto::read_varint;
use backtrail_span::{Text, unzigzag};
use bytes::Bytes;

use super::code;
use super::layout::{Kind, Layout};
use super::table::{Cell, Definition, Row, RowContent, Span, Table};
use crate::ample::{padded, push_cut};
use crate::block::MOST_BYTES;
use crate::listing::Head;
use crate::number;

/// About what OTLP adds to a slot's bytes in a template: tags, lengths, an ID or a time.
const SLOT_OVERHEAD: usize = 6;

struct Reader<'a> {
    shape: &'a [u8],
    new_text: &'a [u8],
    all_noise: &'a [u8],
    /// The part of it that is unread.
    noise: &'a [u8],
    /// The start and length of each in `text`.
    strings: Vec<(u32, u32)>,
    text: Vec<u8>,
    heads: &'a [Head],
    /// About the length as OTLP of all that has been read.
    size: usize,
}

/// `otlp` has the spans that the plain rows stand for.
pub fn read(shape: &[u8], new_text: &[u8], noise: &[u8], heads: &[Head], otlp: Bytes) -> Option<Table> {
    let (strings, text) = (Vec::with_capacity(shape.len() / 8), Vec::with_capacity(2 * new_text.len()));
    let mut reader = Reader { shape, new_text, all_noise: noise, noise, strings, text, heads, size: 0 };
    let (mut table, mut plain_end) = (Table { otlp, ..Table::default() }, 0);
    table.cells.reserve(shape.len());
    table.rows.reserve(heads.len());
    while !reader.shape.is_empty() {
        let content = match read_varint(&mut reader.shape)? {
            code::PLAIN => {
                let len = number::read(&mut reader.noise)? as usize;
                (plain_end, reader.size) = (plain_end + len, reader.size + len);
                RowContent::Plain(plain_end - len..plain_end)
            }
            code => RowContent::Span(reader.span(code, &mut table)?),
        };
        (reader.size <= MOST_BYTES).then(|| table.rows.push(Row { content, size_so_far: reader.size }))?;
    }
    (plain_end == table.otlp.len()).then(|| Table { text: reader.text, noise: noise.to_vec(), ..table })
}

impl<'a> Reader<'a> {
    #[inline(always)]
    fn span(&mut self, code: u64, table: &mut Table) -> Option<Span> {
        let template = match code {
            code::NEW_TEMPLATE => self.template(table)?,
            _ => (code - code::KNOWN_TEMPLATE) as usize,
        };
        let (definition, first_cell) = (*table.templates.get(template)?, table.cells.len());
        let Head { id, parent, start, duration, .. } = *self.heads.split_off_first()?;
        let head = [id.swap_bytes(), parent.swap_bytes(), start, start.wrapping_add(duration)];
        self.size += definition.size;
        for field in &table.layouts[definition.layout as usize].variables {
            let cell = match field.kind {
                Kind::Text | Kind::Name | Kind::Sized => self.text()?,
                Kind::Integer | Kind::Scalar | Kind::Number => self.number()?,
                Kind::EventTime => {
                    let time = self.time_after(start)?;
                    self.short_cell(u128::from(time).to_le_bytes(), 8)
                }
            };
            self.size += cell.len as usize;
            table.cells.push(cell);
        }
        Some(Span { template: template as u32, first_cell: first_cell as u32, head })
    }

    /// Reads a template's definition, and returns its number.
    fn template(&mut self, table: &mut Table) -> Option<usize> {
        let number = match read_varint(&mut self.shape)?.checked_sub(1) {
            Some(number) => number as usize,
            None => {
                let parts = [self.string()?, self.string()?];
                let [template, varies] = parts.map(|cell| &self.text[cell.start as usize..][..cell.len as usize]);
                table.layouts.push(Layout::parse(template, varies)?);
                table.layouts.len() - 1
            }
        };
        let (layout, first_cell) = (table.layouts.get(number)?, table.cells.len() as u32);
        let mut size = layout.template.as_bytes().len() + SLOT_OVERHEAD * (1 + layout.varies.len());
        for _ in &layout.constants {
            let constant = self.string()?;
            size += constant.len as usize;
            table.cells.push(constant);
        }
        table.templates.push(Definition { layout: number as u32, first_cell, size });
        Some(table.templates.len() - 1)
    }

    #[inline(always)]
    fn time_after(&mut self, time: u64) -> Option<u64> {
        Some(time.wrapping_add(unzigzag(number::read_any(&mut self.noise)?)))
    }

    #[inline(always)]
    fn short_cell(&mut self, bytes: [u8; 16], len: usize) -> Cell {
        let start = self.text.len() as u32;
        push_cut(&mut self.text, bytes, len);
        Cell { start, len: len as u32, ..Cell::default() }
    }

    /// Reads a distance, and returns the noise from that far back.
    fn earlier_noise(&mut self) -> Option<&'a [u8]> {
        let here = self.all_noise.len() - self.noise.len();
        Some(&self.all_noise[here.checked_sub(number::read(&mut self.noise)? as usize)?..])
    }

    #[inline(always)]
    fn number(&mut self) -> Option<Cell> {
        let first = *self.shape.split_off_first()?;
        let len = usize::from(first % 16);
        let take = |from: &mut &[u8]| Some(padded(from)).filter(|_| from.split_off(..len).is_some());
        let (bytes, len) = match first - first % 16 {
            ..code::INLINE => (u128::from(first).to_le_bytes(), 1),
            code::INLINE => (take(&mut self.shape)?, len),
            code::NOISY => (take(&mut self.noise)?, len),
            code::REPEATED => (take(&mut self.earlier_noise()?)?, len),
            _ => return None,
        };
        Some(self.short_cell(bytes, len))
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
        let (start, header) = (self.text.len(), read_varint(&mut self.shape)?);
        if header % 2 == 1 {
            let (base, len) = *self.strings.get(number::read(&mut self.noise)? as usize)?;
            let kept = number::read(&mut self.noise).filter(|&kept| kept <= len.into())?;
            self.text.extend_from_within(base as usize..base as usize + kept as usize);
        }
        self.text.extend_from_slice(self.new_text.split_off(..(header / 2) as usize)?);
        let string = (start as u32, (self.text.len() - start) as u32);
        self.strings.push(string);
        (self.text.len() <= MOST_BYTES).then_some(string)
    }
}
