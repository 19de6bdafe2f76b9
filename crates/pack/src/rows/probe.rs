//! [Probing](crate::probe) a block's rows.

use std::ops::Range;

use backtrail_model::proto::{Value as Wire, read_varint};
use backtrail_span::{Role, SlotRef, tag};

use super::layout::{Field, Layout};
use super::selection::Selection;
use super::table::{RowContent, Table};
use crate::fact::{self, Intrinsic, Place, Scope, Subject, Value};
use crate::probe::{Probe, Prober};

/// What one probe has worked out about one table.
pub struct Memo<M> {
    /// The marks of each template's constants.
    by_template: Vec<Option<M>>,
    scratch: Vec<u8>,
}

fn scope_of(slot: SlotRef<'_>) -> Scope {
    if slot.in_event { Scope::Event } else { Scope::Span }
}

fn is_wanted(slot: SlotRef<'_>, probe: &impl Probe) -> bool {
    let wants = |intrinsic: Intrinsic| probe.wants(intrinsic.into());
    match (slot.role, slot.in_event, slot.tag) {
        (Role::Attribute, ..) => probe.wants(Subject::Attribute(scope_of(slot), slot.key)),
        (_, false, tag::NAME) => wants(Intrinsic::Name),
        (_, false, tag::KIND) => wants(Intrinsic::Kind),
        (_, false, tag::STATUS) => wants(Intrinsic::Status) || wants(Intrinsic::StatusMessage),
        (_, true, tag::EVENT_NAME) => wants(Intrinsic::EventName),
        // These may hold any key.
        (_, false, tag::ATTRIBUTE | tag::EVENT | tag::LINK) | (_, true, tag::EVENT_ATTRIBUTE) => true,
        _ => false,
    }
}

/// The fields that the probe wants. They are all of them if it wants a fact that several fields make together.
pub fn select<P: Probe>(layout: Layout, prober: &Prober<'_, P>) -> Selection {
    let has_events = || layout.template.slots().any(|slot| slot.tag == tag::EVENT);
    match prober.costly.failed && layout.may_fail || prober.costly.event_time && has_events() {
        true => Selection::whole(layout),
        false => {
            Selection::of(layout, |layout, field| is_wanted(layout.template.slot(field.place.into()), prober.probe))
        }
    }
}

/// The facts of one field, as [`fact::of_span`] finds them in OTLP.
#[inline]
pub(super) fn facts(slot: SlotRef<'_>, mut content: &[u8], each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    let value = match slot.tag & 7 {
        0 => read_varint(&mut content).map(Wire::Varint),
        1 => content.try_into().ok().map(|bytes| Wire::Fixed64(u64::from_le_bytes(bytes))),
        2 => Some(Wire::Bytes(content)),
        _ => None,
    };
    let Some(field) = value.map(|value| (u32::from(slot.tag >> 3), value)) else { return };
    if slot.role == Role::Attribute {
        fact::of_value_field(slot.key, field, 0, &mut |key, value| {
            each(Subject::Attribute(scope_of(slot), key), value)
        });
    } else if slot.in_event {
        fact::of_event_field(field, each);
    } else {
        fact::of_span_field(field, each);
    }
}

impl<M: Copy + Default> Memo<M> {
    pub fn new(table: &Table) -> Self {
        Self { by_template: vec![None; table.templates.len()], scratch: Vec::new() }
    }

    /// The table has the fields that were [selected](select) for this prober.
    pub fn probe<P: Probe<Marks = M>>(
        &mut self,
        table: &Table,
        rows: Range<usize>,
        prober: &Prober<'_, P>,
        each: &mut impl FnMut(Place, M),
    ) {
        let Self { by_template, scratch } = self;
        for row in &table.rows[rows] {
            let span = match row.content {
                RowContent::Span(span) => span,
                RowContent::Plain(ref range) => {
                    prober.spans(&table.otlp[range.clone()], each);
                    continue;
                }
            };
            let (definition, layout) = table.definition(span);
            if table.layouts[definition.layout as usize].is_whole {
                scratch.clear();
                table.append_span(span, scratch);
                let (place, marks) = prober.span(scratch);
                each(place, marks);
                continue;
            }
            let mut add = |fields: &[Field], first_cell: u32, marks: &mut M| {
                for (field, &cell) in fields.iter().zip(&table.cells[first_cell as usize..]) {
                    let mark = &mut |subject: Subject<'_>, value: Value<'_>| prober.probe.mark(subject, value, marks);
                    facts(layout.template.slot(field.place.into()), table.whole(cell, scratch), mark);
                }
            };
            let mut marks = *by_template[span.template as usize].get_or_insert_with(|| {
                let mut marks = M::default();
                add(&layout.constants, definition.first_cell, &mut marks);
                if prober.costly.failed {
                    prober.probe.mark(Intrinsic::Failed.into(), Value::Boolean(false), &mut marks);
                }
                marks
            });
            if !layout.variables.is_empty() {
                add(&layout.variables, span.first_cell, &mut marks);
            }
            let place = span.place();
            place.facts(prober.costly, &mut |subject, value| prober.probe.mark(subject, value, &mut marks));
            each(place, marks);
        }
    }
}
