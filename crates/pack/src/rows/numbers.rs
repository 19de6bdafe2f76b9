//! The keys of a block's rows, and the least and greatest number under each.

use std::ops::Range;

use backtrail_model::proto::{read_varint, repeated};
use backtrail_span::Text;

use super::layout::{Field, Kind, Layout};
use super::probe::facts;
use super::table::{Cell, RowContent, Table};
use crate::comparison::number_in;
use crate::fact::{self, Costly, Intrinsic, Subject, Value};
use crate::term::{Key, Term};

/// Stands for the key of a span's duration.
const DURATION: u64 = 0x2545_f491_4f6c_dd1d;

/// The hash under which a subject's numbers are given. Only attributes, of any scope, and a span's duration have one. It is part of
/// the term index's format.
pub fn key_of(subject: Subject<'_>) -> Option<u64> {
    match subject {
        Subject::Attribute(_, key) => Some(Key::of(key).0),
        Subject::Intrinsic(intrinsic) => (intrinsic == Intrinsic::Duration).then_some(DURATION),
    }
}

/// Passes on the fact's key, with its number if it has one.
pub fn of_fact(subject: Subject<'_>, value: Value<'_>, each: &mut impl FnMut(u64, Option<f64>)) {
    key_of(subject).inspect(|&key| each(key, number_in(Term::attribute(&[], value))));
}

/// The least and the greatest integer so far.
#[derive(Clone, Copy)]
struct Ends(i64, i64);

impl Ends {
    const NONE: Self = Self(i64::MAX, i64::MIN);

    #[inline(always)]
    fn add(&mut self, number: i64) {
        *self = Self(self.0.min(number), self.1.max(number));
    }

    fn give(self, key: u64, each: &mut impl FnMut(u64, Option<f64>)) {
        [self.0, self.1].into_iter().for_each(|end| each(key, (self.0 <= self.1).then_some(end as f64)));
    }
}

impl Table {
    /// Passes on the key of each of the rows' facts at least once, and each key's least and greatest number.
    pub fn numbers(&self, rows: impl Iterator<Item = Range<usize>>, each: &mut impl FnMut(u64, Option<f64>)) {
        // For each layout that is used, the integers of its constants and then of its variables.
        let mut by_layout: Vec<Option<Vec<Ends>>> = vec![None; self.layouts.len()];
        let (mut is_given, mut durations, scratch) = (vec![false; self.templates.len()], Ends::NONE, &mut Vec::new());
        let costly = Costly::wanted(|intrinsic| intrinsic == Intrinsic::Duration);
        for row in rows.flat_map(|rows| &self.rows[rows]) {
            let span = match row.content {
                RowContent::Span(span) => span,
                RowContent::Plain(ref range) => {
                    for span in repeated(&self.otlp[range.clone()], 2) {
                        fact::of_span(span, costly, &mut |subject, value| of_fact(subject, value, each));
                    }
                    continue;
                }
            };
            let (definition, layout) = self.definition(span);
            let ends = by_layout[definition.layout as usize]
                .get_or_insert_with(|| vec![Ends::NONE; layout.constants.len() + layout.variables.len()]);
            let (constants, variables) = ends.split_at_mut(layout.constants.len());
            let mut add = |fields: &[Field], first_cell: u32, ends: &mut [Ends]| {
                for ((&field, &cell), ends) in fields.iter().zip(&self.cells[first_cell as usize..]).zip(ends) {
                    match field.kind {
                        Kind::Integer => _ = read_varint(&mut self.whole(cell, scratch)).map(|it| ends.add(it as i64)),
                        Kind::Text if self.is_plainly_no_number(cell) => {}
                        Kind::Number | Kind::Name | Kind::EventTime => {}
                        _ => of_field(layout, field, self.whole(cell, scratch), each),
                    }
                }
            };
            if !std::mem::replace(&mut is_given[span.template as usize], true) {
                add(&layout.constants, definition.first_cell, constants);
            }
            add(&layout.variables, span.first_cell, variables);
            span.place().facts(costly, &mut |_, value| {
                if let Value::Integer(duration_ns) = value {
                    durations.add(duration_ns);
                }
            });
        }
        for (layout, ends) in self.layouts.iter().map(|selection| &selection.layout).zip(by_layout) {
            let fields = layout.constants.iter().chain(&layout.variables).zip(ends.into_iter().flatten());
            let keyed = fields.filter(|(field, _)| matches!(field.kind, Kind::Integer | Kind::Text));
            keyed.for_each(|(field, ends)| ends.give(field.key.0, each));
        }
        durations.give(DURATION, each);
    }

    /// Whether the text shows near its start that it is no number, as nearly all text does. No digits are unpacked.
    #[inline(always)]
    fn is_plainly_no_number(&self, cell: Cell) -> bool {
        let (text, digits) = self.content(cell);
        let is_letter = |digit: u8| digit > 9 && digit != 0xe;
        // An odd count of digits leaves half of the first byte or the last unused.
        let has_letter = |packed: &[u8; 10]| {
            packed[1..9].iter().fold(false, |has, &two| has | is_letter(two >> 4) | is_letter(two & 15))
        };
        text.first().is_some_and(|&first| first > b'9' || first == b'/')
            || match digits {
                Text::Uuid(_) => true,
                Text::Hex { packed, .. } => packed.first_chunk().is_some_and(has_letter),
                Text::Raw(_) => false,
            }
    }
}

#[inline(never)]
fn of_field(layout: &Layout, field: Field, content: &[u8], each: &mut impl FnMut(u64, Option<f64>)) {
    facts(layout.template.slot(field.place.into()), content, &mut |subject, value| of_fact(subject, value, each));
}
