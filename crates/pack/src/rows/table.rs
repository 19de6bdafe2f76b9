//! A block's rows once they have been read. Any of them can become OTLP, or give its search terms, without the others.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::proto;
use backtrail_rules::has_failed;
use backtrail_span::Text;
use bytes::Bytes;

use super::layout::{Field, Layout};
use super::selection::Selection;
use crate::fact::Place;
use crate::term;

#[derive(Debug, Default)]
pub struct Table {
    pub(super) rows: Vec<Row>,
    pub(super) layouts: Vec<Arc<Selection>>,
    pub(super) templates: Vec<Definition>,
    /// The constants of each template and the values of each span that were kept, each in the order of its layout.
    pub(super) cells: Vec<Cell>,
    pub(super) text: Vec<u8>,
    pub(super) noise: Vec<u8>,
    /// The spans that have no template.
    pub(super) otlp: Bytes,
}

#[derive(Debug)]
pub(super) struct Row {
    pub content: RowContent,
    /// About the length as OTLP of all rows up to this one's end.
    pub size_so_far: usize,
}

#[derive(Debug)]
pub(super) enum RowContent {
    /// A part of [`Table::otlp`].
    Plain(Range<usize>),
    Span(Span),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub template: u32,
    pub first_cell: u32,
    /// As [`backtrail_span::Template::assemble`] takes it.
    pub head: [u64; 4],
}

impl Span {
    #[inline]
    pub fn place(self) -> Place {
        let [id, parent, start_unix_ns, end_unix_ns] = self.head;
        Place { id: id.swap_bytes(), parent: parent.swap_bytes(), start_unix_ns, end_unix_ns }
    }
}

/// A template.
#[derive(Clone, Copy, Debug)]
pub(super) struct Definition {
    pub layout: u32,
    pub first_cell: u32,
    /// About the length as OTLP of all but a span's values.
    pub size: usize,
}

/// A field's content: a part of [`Table::text`], and then perhaps packed digits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cell {
    pub start: u32,
    pub len: u32,
    /// The header of the digits, or zero if there are none.
    pub header: u32,
    /// Where they are in [`Table::noise`].
    pub packed_at: u32,
}

/// Remembers the templates whose constants have given their terms.
#[derive(Default)]
pub struct TermsGiven<'a> {
    /// The service for which each template last gave them.
    by_template: Vec<Option<&'a str>>,
    scratch: Vec<u8>,
}

impl Table {
    /// A plain row for each of the lengths, which add up to that of `otlp`.
    pub fn of_otlp(otlp: Bytes, lens: impl Iterator<Item = usize>) -> Self {
        let mut end = 0;
        let row = |len| {
            end += len;
            Row { content: RowContent::Plain(end - len..end), size_so_far: end }
        };
        Self { rows: lens.map(row).collect(), otlp, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// About the rows' length as OTLP.
    pub fn size(&self, rows: Range<usize>) -> usize {
        let before = |row: usize| row.checked_sub(1).map_or(0, |last| self.rows[last].size_so_far);
        before(rows.end) - before(rows.start)
    }

    #[inline(always)]
    pub(super) fn content(&self, cell: Cell) -> (&[u8], Text<'_>) {
        let digits = Text::take_after(cell.header.into(), &mut &self.noise[cell.packed_at as usize..]);
        (&self.text[cell.start as usize..][..cell.len as usize], digits.expect("the cell was checked as it was read"))
    }

    /// A cell's content in one piece.
    #[inline(always)]
    pub(super) fn whole<'a>(&'a self, cell: Cell, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        let (content, digits) = self.content(cell);
        if cell.header == 0 {
            return content;
        }
        scratch.clear();
        scratch.extend_from_slice(content);
        digits.append_to(scratch);
        scratch
    }

    pub(super) fn definition(&self, span: Span) -> (Definition, &Layout) {
        let definition = self.templates[span.template as usize];
        (definition, &self.layouts[definition.layout as usize].layout)
    }

    /// The bytes of rows that are all plain, with no copy.
    fn plain(&self, rows: Range<usize>) -> Option<Bytes> {
        let mut ranges = self.rows[rows].iter().map(|row| match &row.content {
            RowContent::Plain(range) => Some(range.clone()),
            RowContent::Span(_) => None,
        });
        let first = ranges.next()??;
        Some(self.otlp.slice(ranges.try_fold(first, |all, next| Some(all.start..next?.end))?))
    }

    /// Rows as repeats of protobuf field 2.
    pub fn to_otlp(&self, rows: Range<usize>) -> Bytes {
        self.plain(rows.clone()).unwrap_or_else(|| {
            let mut out = Vec::with_capacity(self.size(rows.clone()));
            for row in &self.rows[rows] {
                match row.content {
                    RowContent::Plain(ref range) => out.extend_from_slice(&self.otlp[range.clone()]),
                    RowContent::Span(span) => proto::write_long_field(&mut out, 2, |out| self.append_span(span, out)),
                }
            }
            out.into()
        })
    }

    pub(super) fn append_span(&self, span: Span, out: &mut Vec<u8>) {
        let (definition, layout) = self.definition(span);
        let mut next_cells = [definition.first_cell, span.first_cell];
        let content = |place: usize| {
            let next = &mut next_cells[usize::from(layout.varies[place] != 0)];
            *next += 1;
            self.content(self.cells[*next as usize - 1])
        };
        layout.template.assemble(span.head, content, out);
    }

    /// Passes on the hashes of the terms in rows of one service, but for those that `given` knows to have been passed on.
    pub fn terms<'a>(
        &self,
        rows: Range<usize>,
        service: &'a str,
        given: &mut TermsGiven<'a>,
        each: &mut impl FnMut(u64),
    ) {
        let TermsGiven { by_template, scratch } = given;
        by_template.resize(self.templates.len(), None);
        for row in &self.rows[rows] {
            let span = match row.content {
                RowContent::Span(span) => span,
                RowContent::Plain(ref range) => {
                    term::of_span_bytes(service, &self.otlp[range.clone()], &mut |term| each(term.hash()));
                    continue;
                }
            };
            let (definition, layout) = self.definition(span);
            let mut give = |(&field, &cell): (&Field, &Cell)| {
                layout.terms(field, self.whole(cell, scratch), service, each);
            };
            // A name's terms depend on the service too.
            if by_template[span.template as usize].replace(service) != Some(service) {
                layout.constants.iter().zip(&self.cells[definition.first_cell as usize..]).for_each(&mut give);
            }
            layout.variables.iter().zip(&self.cells[span.first_cell as usize..]).for_each(give);
            if layout.may_fail {
                scratch.clear();
                self.append_span(span, scratch);
                has_failed(scratch).then(|| each(term::FAILED.hash()));
            }
        }
    }
}
