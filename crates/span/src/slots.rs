//! A template's slots, for codecs that store constants and values in a form of their own.

use crate::Template;
use crate::field::{Field, Role};

#[derive(Clone, Copy, Debug)]
pub struct SlotRef<'a> {
    pub role: Role,
    pub tag: u8,
    pub has_rest: bool,
    pub in_event: bool,
    pub key: &'a [u8],
    pub constant: &'a [u8],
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

    /// The bytes of the template that has the same fields and keys, and no constants.
    pub fn without_constants(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.as_bytes().len());
        for SlotRef { role, tag, key, .. } in self.slots() {
            Self::write_slot(&Field { role, tag, key, content: &[] }, role.has_content().then_some(0), &mut bytes);
        }
        bytes
    }
}
