//! A template's slots, for codecs that store constants and values in a form of their own.

use backtrail_model::record::Malformed;

use crate::Template;
use crate::field::{Field, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotRef<'a> {
    pub role: Role,
    pub tag: u8,
    pub has_rest: bool,
    pub in_event: bool,
    pub key: &'a [u8],
    pub constant: &'a [u8],
}

/// Some of a template's first 64 slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Places(u64);

impl Places {
    /// `None` if the place is past those that it can hold.
    pub fn with(self, place: usize) -> Option<Self> {
        Some(Self(self.0 | 1_u64.checked_shl(place.try_into().ok()?)?))
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether it has the place 0. Each other place then moves down by one.
    #[inline(always)]
    pub(crate) fn take_first(&mut self) -> bool {
        let has_first = self.0 & 1 != 0;
        self.0 >>= 1;
        has_first
    }
}

impl Template {
    /// It panics if there is no slot at that place.
    #[inline]
    pub fn slot(&self, place: usize) -> SlotRef<'_> {
        let slot = &self.slots[place];
        let (key, constant) = (self.part(&slot.key), self.part(&slot.constant));
        SlotRef { role: slot.role, tag: slot.tag, has_rest: slot.has_rest, in_event: slot.in_event, key, constant }
    }

    pub fn slots(&self) -> impl ExactSizeIterator<Item = SlotRef<'_>> {
        (0..self.slots.len()).map(|place| self.slot(place))
    }

    pub fn from_slots<'a>(slots: impl Iterator<Item = SlotRef<'a>>) -> Result<Self, Malformed> {
        Self::parse(&bytes_of(slots))
    }

    /// The bytes of the template that has the same fields and keys, and no constants.
    pub fn without_constants(&self) -> Vec<u8> {
        bytes_of(self.slots().map(|slot| SlotRef { has_rest: slot.role.has_content(), constant: &[], ..slot }))
    }
}

fn bytes_of<'a>(slots: impl Iterator<Item = SlotRef<'a>>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(512);
    for SlotRef { role, tag, has_rest, key, constant, .. } in slots {
        Template::write_slot(
            &Field { role, tag, key, content: constant },
            has_rest.then_some(constant.len()),
            &mut bytes,
        );
    }
    bytes
}
