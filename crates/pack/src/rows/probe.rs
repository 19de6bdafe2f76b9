//! [Probing](crate::probe) a block's rows.

use std::ops::Range;

use backtrail_model::proto::{Value as Wire, read_varint};
use backtrail_span::{Role, SlotRef, tag};

use super::layout::{Field, Layout};
use super::table::{Cell, RowContent, Table};
use crate::fact::{self, Intrinsic, Place, Scope, Subject, Value};
use crate::probe::{Probe, Prober};

/// The fields of one layout that a probe wants, each with its number among the constants or the variables.
struct Plan {
    constants: Vec<(u32, Field)>,
    variables: Vec<(u32, Field)>,
    /// The probe wants a fact that several fields make together.
    needs_otlp: bool,
}

/// What one probe has worked out about one table.
pub struct Plans<M> {
    by_layout: Vec<Option<Plan>>,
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

impl Plan {
    fn new<P: Probe>(layout: &Layout, prober: &Prober<'_, P>) -> Self {
        let wanted = |fields: &[Field]| {
            let numbered = (0..).zip(fields.iter().copied());
            numbered.filter(|(_, field)| is_wanted(layout.template.slot(field.place.into()), prober.probe)).collect()
        };
        let has_events = || layout.template.slots().any(|slot| slot.tag == tag::EVENT);
        Self {
            constants: wanted(&layout.constants),
            variables: wanted(&layout.variables),
            needs_otlp: prober.costly.failed && layout.may_fail || prober.costly.event_time && has_events(),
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

impl<M: Copy + Default> Plans<M> {
    pub fn new(table: &Table) -> Self {
        let by_layout = table.layouts.iter().map(|_| None).collect();
        Self { by_layout, by_template: vec![None; table.templates.len()], scratch: Vec::new() }
    }

    pub fn probe<P: Probe<Marks = M>>(
        &mut self,
        table: &Table,
        rows: Range<usize>,
        prober: &Prober<'_, P>,
        each: &mut impl FnMut(Place, M),
    ) {
        let Self { by_layout, by_template, scratch } = self;
        for row in &table.rows[rows] {
            let span = match row.content {
                RowContent::Span(span) => span,
                RowContent::Plain(ref range) => {
                    prober.spans(&table.otlp[range.clone()], each);
                    continue;
                }
            };
            let (definition, layout) = table.definition(span);
            let plan = by_layout[definition.layout as usize].get_or_insert_with(|| Plan::new(layout, prober));
            if plan.needs_otlp {
                scratch.clear();
                table.append_span(span, scratch);
                let (place, marks) = prober.span(scratch);
                each(place, marks);
                continue;
            }
            let mut add = |fields: &[(u32, Field)], first_cell: u32, marks: &mut M| {
                for &(number, field) in fields {
                    let cell: Cell = table.cells[(first_cell + number) as usize];
                    let mark = &mut |subject: Subject<'_>, value: Value<'_>| prober.probe.mark(subject, value, marks);
                    facts(layout.template.slot(field.place.into()), table.whole(cell, scratch), mark);
                }
            };
            let mut marks = *by_template[span.template as usize].get_or_insert_with(|| {
                let mut marks = M::default();
                add(&plan.constants, definition.first_cell, &mut marks);
                if prober.costly.failed {
                    prober.probe.mark(Intrinsic::Failed.into(), Value::Boolean(false), &mut marks);
                }
                marks
            });
            add(&plan.variables, span.first_cell, &mut marks);
            let place = span.place();
            place.facts(prober.costly, &mut |subject, value| prober.probe.mark(subject, value, &mut marks));
            each(place, marks);
        }
    }
}
