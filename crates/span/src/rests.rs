//! The forms of a template's rests in one word, so that values can be checked without reading its slots from memory.

use backtrail_model::proto::read_varint;

use crate::FIXED_LEN;
use crate::field::{Role, take_number};
use crate::template::Slot;
use crate::text::Text;

const BITS: u32 = 3;
/// Any other form is its field's wire type.
const TIME: u8 = 3;
const TEXT: u8 = 2;

/// The first rest is in the lowest bits, and a set bit follows the last. It is zero if there are too many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rests(u64);

impl Rests {
    pub fn of(slots: &[Slot]) -> Self {
        let form = |slot: &Slot| if slot.role == Role::EventTime { TIME } else { slot.tag & 7 };
        let mut forms = slots.iter().rev().filter(|slot| slot.has_rest).map(form);
        Self(forms.try_fold(1_u64, |word, form| Some(word.checked_mul(1 << BITS)? | u64::from(form))).unwrap_or(0))
    }

    /// `None` if only the slots can tell.
    #[inline]
    pub fn fit(self, values: &[u8]) -> Option<bool> {
        (self.0 != 0).then(|| self.after(values).is_some_and(<[u8]>::is_empty))
    }

    #[inline]
    fn after(mut self, values: &[u8]) -> Option<&[u8]> {
        let mut rest = values.get(FIXED_LEN..)?;
        read_varint(&mut rest)?;
        while self.0 > 1 {
            match self.0 as u8 % (1 << BITS) {
                TEXT => _ = Text::take(&mut rest)?,
                TIME => _ = read_varint(&mut rest)?,
                wire_type => _ = take_number(wire_type, &mut rest)?,
            }
            self.0 >>= BITS;
        }
        Some(rest)
    }
}
