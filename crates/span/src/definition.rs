//! Numbered definitions, in which templates cross links.
//!
//! Many templates differ from another only in where one text ends. Such a template is defined as an edit of an earlier
//! one, its *base*, and takes a few bytes instead of hundreds.
//!
//! ```text
//! definition  0, a template  |  1 + its base's number, an edit for each slot that differs
//! edit        2 place + has a rest    the length of the base's constant that stays    the bytes that follow, after their length
//! ```

use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::proto::{read_varint, write_varint};
use backtrail_model::record::Malformed;
use foldhash::HashMap;

use crate::Template;
use crate::field::{hash, take_sized};

/// Templates are of one *family* if they have the same slots, and their constants agree in so many bytes.
const FAMILY_BYTES: usize = 24;

/// Writes the definitions of one numbering, from zero.
#[derive(Debug, Default)]
pub struct Definer {
    /// The longest template of each family, with its number.
    bases: HashMap<u64, (Arc<Template>, u32)>,
    count: u32,
}

impl Definer {
    /// Appends the template's definition, and returns its number.
    pub fn define(&mut self, template: &Arc<Template>, out: &mut Vec<u8>) -> u32 {
        let (family, number) = (template.family(), self.count);
        self.count += 1;
        let is_longer = |base: &Template| template.as_bytes().len() > base.as_bytes().len();
        let base = self.bases.get(&family).filter(|(base, _)| template.has_slots_of(base));
        write_varint(out, base.map_or(0, |&(_, number)| u64::from(number) + 1));
        match base {
            Some((base, ..)) => template.write_edits(base, out),
            None => out.extend_from_slice(template.as_bytes()),
        }
        if base.is_none_or(|(base, ..)| is_longer(base)) {
            self.bases.insert(family, (Arc::clone(template), number));
        }
        number
    }
}

impl Template {
    /// The number of the template that a definition edits, if it does.
    pub fn base_of(mut definition: &[u8]) -> Option<u32> {
        read_varint(&mut definition)?.checked_sub(1)?.try_into().ok()
    }

    /// Reads a definition, given the template that [`Self::base_of`] names.
    pub fn from_definition(mut definition: &[u8], base: Option<&Self>) -> Result<Self, Malformed> {
        match (read_varint(&mut definition).ok_or(Malformed)?, base) {
            (0, _) => Self::parse(definition),
            (_, Some(base)) => Self::parse(&base.edited(definition).ok_or(Malformed)?),
            (_, None) => Err(Malformed),
        }
    }

    /// Asks for its memory ahead of use.
    #[inline]
    pub fn fetch(&self) {
        fetch(&self.slots[..]);
        fetch(self.as_bytes());
    }

    fn family(&self) -> u64 {
        self.slots.iter().fold(0, |seed, slot| {
            let constant = self.part(&slot.constant);
            hash(hash(seed ^ u64::from(slot.tag), self.part(&slot.key)), &constant[..constant.len().min(FAMILY_BYTES)])
        })
    }

    fn has_slots_of(&self, base: &Self) -> bool {
        self.slots.len() == base.slots.len()
            && self.slots.iter().zip(&base.slots).all(|(own, its)| {
                (own.role, own.tag) == (its.role, its.tag) && self.part(&own.key) == base.part(&its.key)
            })
    }

    fn write_edits(&self, base: &Self, out: &mut Vec<u8>) {
        for ((own, its), place) in self.slots.iter().zip(&base.slots).zip(0..) {
            let (constant, former) = (self.part(&own.constant), base.part(&its.constant));
            if (own.has_rest, constant) != (its.has_rest, former) {
                let kept = constant.iter().zip(former).take_while(|(one, other)| one == other).count();
                for number in [2 * place + u64::from(own.has_rest), kept as u64, (constant.len() - kept) as u64] {
                    write_varint(out, number);
                }
                out.extend_from_slice(&constant[kept..]);
            }
        }
    }

    fn edited(&self, mut edits: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.as_bytes().len() + edits.len());
        for (slot, place) in self.slots.iter().zip(0..) {
            let (mut has_rest, mut kept, mut added) = (slot.has_rest, self.part(&slot.constant), &[][..]);
            let mut rest = edits;
            if let Some(code) = read_varint(&mut rest).filter(|code| code / 2 == place) {
                (has_rest, kept) = (code % 2 == 1, kept.get(..usize::try_from(read_varint(&mut rest)?).ok()?)?);
                added = take_sized(&mut rest)?;
                edits = rest;
            }
            bytes.extend_from_slice(&[slot.role as u8, slot.tag, has_rest.into()]);
            for [start, end] in [[self.part(&slot.key), &[]], [kept, added]] {
                write_varint(&mut bytes, (start.len() + end.len()) as u64);
                bytes.extend_from_slice(start);
                bytes.extend_from_slice(end);
            }
        }
        edits.is_empty().then_some(bytes)
    }
}
