//! Which fields of a [layout](super::layout) a reader keeps. It steps over the others.

use std::sync::Arc;

use super::layout::{Field, Kind, Layout};

/// About what OTLP adds to a slot's bytes in a template: tags, lengths, an ID or a time.
const SLOT_OVERHEAD: usize = 6;

/// How a reader takes one of a row's values.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    Text { is_kept: bool },
    Number { is_kept: bool },
    Time { is_kept: bool },
}

#[derive(Debug)]
pub struct Selection {
    /// Its constants and variables are only those that are kept.
    pub(super) layout: Layout,
    /// For each constant that is stored, whether it is kept.
    pub(super) constants: Box<[bool]>,
    pub(super) variables: Box<[Step]>,
    /// About the length as OTLP of all but a span's constants and values.
    pub(super) size: usize,
    /// It was asked to keep every field, so its spans can become OTLP.
    pub(super) is_whole: bool,
}

/// Gives the selection of a layout, from its template and the bytes that say which slots vary. `None` if those are corrupt.
pub type Select<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Option<Arc<Selection>>;

impl Selection {
    pub fn whole(layout: Layout) -> Self {
        Self { is_whole: true, ..Self::of(layout, |_, _| true) }
    }

    pub fn of(mut layout: Layout, keeps: impl Fn(&Layout, Field) -> bool) -> Self {
        let step = |&field: &Field| match (field.kind, keeps(&layout, field)) {
            (Kind::Text | Kind::Name | Kind::Sized, is_kept) => Step::Text { is_kept },
            (Kind::Integer | Kind::Scalar | Kind::Number, is_kept) => Step::Number { is_kept },
            (Kind::EventTime, is_kept) => Step::Time { is_kept },
        };
        let variables = layout.variables.iter().map(step).collect();
        let constants = layout.constants.iter().map(|&field| keeps(&layout, field)).collect();
        let kept = |all: Box<[Field]>, layout: &Layout| all.into_iter().filter(|&it| keeps(layout, it)).collect();
        layout.constants = kept(std::mem::take(&mut layout.constants), &layout);
        layout.variables = kept(std::mem::take(&mut layout.variables), &layout);
        let size = layout.template.as_bytes().len() + SLOT_OVERHEAD * (1 + layout.varies.len());
        Self { layout, constants, variables, size, is_whole: false }
    }
}
