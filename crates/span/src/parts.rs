//! A span's fields without making OTLP of them: those that a template fixes, and those that its values complete.

use backtrail_model::fetch::fetch;
use backtrail_model::proto::read_varint;
use backtrail_model::record::Malformed;

use crate::Template;
use crate::field::{Role, tag, take_number};
use crate::template::Slot;
use crate::text::Text;

/// One field of a span or of its event, apart from its IDs and times.
#[derive(Clone, Copy, Debug)]
pub struct Part<'a> {
    /// Set for an attribute. The tag is then that of the value within its `AnyValue`.
    pub key: Option<&'a [u8]>,
    pub in_event: bool,
    pub tag: u8,
    /// Without a tag or length.
    pub content: &'a [u8],
}

impl Template {
    #[inline(always)]
    fn part_of<'a>(&'a self, slot: &Slot, content: &'a [u8]) -> Part<'a> {
        let key = (slot.role == Role::Attribute).then(|| self.part(&slot.key));
        Part { key, in_event: slot.in_event, tag: slot.tag, content }
    }

    /// The fields that are the same in all its spans.
    pub fn constants(&self) -> impl Iterator<Item = Part<'_>> {
        let whole =
            self.slots.iter().filter(|slot| !slot.has_rest && matches!(slot.role, Role::Plain | Role::Attribute));
        whole.map(|slot| self.part_of(slot, self.part(&slot.constant)))
    }

    /// Passes on the other fields. `rest` is a span's values after the first [`crate::FIXED_LEN`].
    #[inline]
    pub fn variables(
        &self,
        mut rest: &[u8],
        scratch: &mut Vec<u8>,
        mut each: impl FnMut(Part<'_>),
    ) -> Result<(), Malformed> {
        read_varint(&mut rest).ok_or(Malformed)?;
        for slot in self.slots.iter().filter(|slot| slot.has_rest) {
            if slot.role == Role::EventTime {
                read_varint(&mut rest).ok_or(Malformed)?;
            } else if tag::has_length(slot.tag) {
                scratch.clear();
                scratch.extend_from_slice(self.part(&slot.constant));
                Text::take(&mut rest).ok_or(Malformed)?.append_to(scratch);
                each(self.part_of(slot, scratch));
            } else {
                each(self.part_of(slot, take_number(slot.tag, &mut rest).ok_or(Malformed)?));
            }
        }
        Ok(())
    }

    /// Asks for its memory ahead of use.
    #[inline]
    pub fn fetch(&self) {
        fetch(&self.slots[..]);
        fetch(self.as_bytes());
    }
}
