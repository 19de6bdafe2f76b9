//! What a template says of all its spans, so that their values need not be decoded to place them in a trace.

use backtrail_model::proto::{SpanHead, read_varint};
use backtrail_model::record::EXCEPTION_EVENT;

use crate::field::{Role, tag};
use crate::template::unzigzag;
use crate::{FIXED_LEN, Places, Template};

impl Template {
    /// Whether one of its spans may tell how it ended: by a status, an exception event, or an attribute whose key `is_outcome`.
    pub fn may_tell_outcome(&self, is_outcome: impl Fn(&[u8]) -> bool) -> bool {
        self.outcome_places(is_outcome).is_none_or(|places| !places.is_empty())
    }

    /// The slots of its status and of those attributes. `None` if another field may tell how a span ended.
    pub fn outcome_places(&self, is_outcome: impl Fn(&[u8]) -> bool) -> Option<Places> {
        self.slots().enumerate().try_fold(Places::default(), |places, (place, slot)| match (slot.role, slot.tag) {
            (Role::Plain, tag::EVENT_NAME) if slot.in_event => {
                let may_be_exception = if slot.has_rest {
                    EXCEPTION_EVENT.starts_with(slot.constant)
                } else {
                    slot.constant == EXCEPTION_EVENT
                };
                (!may_be_exception).then_some(places)
            }
            _ if slot.in_event => Some(places),
            (Role::Attribute, _) if is_outcome(slot.key) => places.with(place),
            (Role::Plain, tag::STATUS) => places.with(place),
            (Role::Plain, tag::ATTRIBUTE | tag::EVENT) => None,
            _ => Some(places),
        })
    }

    /// The name that all its spans have, and their kind unless [`timing`] gives that. `None` if these have to be decoded,
    /// or if a span [may tell how it ended](Self::may_tell_outcome).
    pub fn outline(&self, is_outcome: impl Fn(&[u8]) -> bool) -> Option<(&[u8], Option<u8>)> {
        self.name_and_kind().filter(|_| !self.may_tell_outcome(is_outcome))
    }

    /// As [`Template::outline`], whatever its spans tell of their outcome.
    pub fn name_and_kind(&self) -> Option<(&[u8], Option<u8>)> {
        let (mut name, mut kind) = (&[][..], Some(0));
        let first_rest = self.slots.iter().find(|slot| slot.has_rest);
        for slot in self.slots.iter().filter(|slot| !slot.in_event) {
            let mut constant = self.part(&slot.constant);
            match (slot.role, slot.tag) {
                (Role::Plain, tag::KIND) if first_rest.is_some_and(|first| std::ptr::eq(first, slot)) => kind = None,
                (Role::Plain, tag::NAME | tag::KIND) if slot.has_rest => return None,
                (Role::Plain, tag::NAME) => name = constant,
                (Role::Plain, tag::KIND) => kind = Some(read_varint(&mut constant)? as u8),
                _ => {}
            }
        }
        Some((name, kind))
    }
}

/// The IDs and times with which any template's values begin. The number after them is taken for the kind.
#[inline]
pub fn timing(values: &[u8]) -> Option<SpanHead<'static>> {
    let (fixed, mut rest) = values.split_at_checked(FIXED_LEN)?;
    let &[id, parent, start] = fixed.as_chunks().0 else { return None };
    let (id, parent, start_unix_ns) = (u64::from_be_bytes(id), u64::from_be_bytes(parent), u64::from_le_bytes(start));
    let end_unix_ns = start_unix_ns.wrapping_add(unzigzag(read_varint(&mut rest)?));
    let kind = read_varint(&mut rest).unwrap_or(0) as u8;
    Some(SpanHead { id, parent, kind, start_unix_ns, end_unix_ns, ..SpanHead::default() })
}
