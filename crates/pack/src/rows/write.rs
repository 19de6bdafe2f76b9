//! Sorting spans' values into [rows](super), and hashing their search terms in the same pass.

use std::collections::hash_map::Entry;

use backtrail_model::fetch::fetch;
use backtrail_model::proto::{read_varint, write_varint};
use backtrail_span::group::Fixed;
use backtrail_span::{Text, tag, take_number, take_sized, unzigzag};
use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::code;
use super::layout::{Field, Kind, Layout};
use super::strings::Strings;
use crate::ample::{padded, push_short};
use crate::spans::Streams;
use crate::templates::Prepared;
use crate::{LinkOrigin, ODD, number, term};

const NOISE_SLOTS: usize = 1 << 10;
/// A number of more bytes than this is taken to be random.
const LONGEST_INLINE: usize = 2;

/// Writes the rows of one block after another, reusing its buffers.
#[derive(Default)]
pub struct RowWriter {
    shape: Vec<u8>,
    noise: Noise,
    strings: Strings,
    /// By a template's identity: its number, and the last entry that was given its terms.
    templates: HashMap<usize, (u32, u32)>,
    /// By a layout's address, its number.
    layouts: HashMap<usize, u32>,
    /// The entries begun in this block.
    entry: u32,
    otlp: Vec<u8>,
}

struct Noise {
    bytes: Vec<u8>,
    /// For each hash of a value's first bytes: more bits of the hash, and where the value was last put. It may be stale.
    slots: Box<[(u32, u32); NOISE_SLOTS]>,
}

impl Default for Noise {
    fn default() -> Self {
        Self { bytes: Vec::new(), slots: Box::new([(0, 0); _]) }
    }
}

impl Noise {
    /// Appends the first `len` bytes of `ample`, or the distance back to the same bytes. Returns true for a distance.
    #[inline(always)]
    fn push_or_repeat(&mut self, ample: &[u8], len: usize) -> bool {
        let first = u64::from_le_bytes(padded(ample)).unbounded_shl(64 - 8 * len.min(8) as u32);
        let (hash, end) = ((first ^ first >> 32).wrapping_mul(ODD), self.bytes.len());
        let (slot, check) = (&mut self.slots[(hash >> 54) as usize % NOISE_SLOTS], (hash >> 22) as u32);
        let place = slot.1 as usize;
        if slot.0 == check && self.bytes.get(place..place + len) == Some(&ample[..len]) {
            number::write(&mut self.bytes, (end - place) as u64);
            return true;
        }
        *slot = (check, end as u32);
        push_short(&mut self.bytes, ample, len);
        false
    }
}

impl RowWriter {
    pub fn begin_block(&mut self) {
        self.shape.clear();
        self.noise.bytes.clear();
        fetch(&*self.noise.slots);
        self.strings.begin_block();
        self.templates.clear();
        self.layouts.clear();
        self.entry = 0;
    }

    pub fn begin_entry(&mut self) {
        self.entry += 1;
    }

    pub fn finish(&mut self) -> Streams<'_> {
        Streams { shape: &self.shape, text: self.strings.finish(), noise: &self.noise.bytes }
    }

    /// Adds a row that stands for the next `len` bytes of the block's OTLP.
    pub fn add_plain(&mut self, len: usize) {
        self.shape.push(code::PLAIN as u8);
        number::write(&mut self.noise.bytes, len as u64);
    }

    /// Adds a span's row and the hashes of its terms, and returns its duration. The template must live until the block is
    /// finished. `None` means that the values do not fit their template, and then the block must be begun again.
    #[inline]
    pub fn add(
        &mut self,
        (template, origin): (&Prepared, &LinkOrigin),
        (fixed, all_values): (Fixed, &[u8]),
        terms: &mut Vec<u64>,
    ) -> Option<u64> {
        self.template(template, terms);
        for &name in &template.names {
            origin.services().iter().for_each(|&service| terms.push(term::endpoint_hash(service, name)));
        }
        let (layout, mut prefixes, values) = (&*template.layout, template.prefixes(), &mut &*all_values);
        let duration = unzigzag(read_varint(values)?);
        for &field in &layout.variables {
            match field.kind {
                Kind::Text | Kind::Name | Kind::Sized => {
                    self.text((layout, field, origin), take_sized(&mut prefixes)?, values, terms)?;
                }
                Kind::Integer | Kind::Scalar | Kind::Number => {
                    layout.terms(field, self.number(field.tag, values)?, "", &mut |hash| terms.push(hash));
                }
                Kind::EventTime => self.time(values)?,
            }
        }
        if template.has_failed((fixed, all_values), &mut self.otlp)? {
            terms.push(term::FAILED.hash());
        }
        values.is_empty().then_some(duration)
    }

    #[inline(always)]
    fn template(&mut self, template: &Prepared, terms: &mut Vec<u64>) {
        let count = self.templates.len() as u32;
        let (number, entry) = self.templates.entry(template.identity()).or_insert((count, 0));
        if std::mem::replace(entry, self.entry) != self.entry {
            template.terms.iter().for_each(|&term| terms.push(term));
        }
        if *number < count {
            return write_varint(&mut self.shape, code::KNOWN_TEMPLATE + u64::from(*number));
        }
        self.shape.push(code::NEW_TEMPLATE as u8);
        self.layout(&template.layout);
        template.constants().for_each(|constant| self.strings.write(constant, &mut self.shape, &mut self.noise.bytes));
    }

    #[inline(always)]
    fn layout(&mut self, layout: &Layout) {
        let count = self.layouts.len() as u32;
        match self.layouts.entry(std::ptr::from_ref(layout).addr()) {
            Entry::Occupied(known) => write_varint(&mut self.shape, 1 + u64::from(*known.get())),
            Entry::Vacant(new) => {
                new.insert(count);
                self.shape.push(0);
                self.string(layout.template.as_bytes());
                self.string(&layout.varies);
            }
        }
    }

    #[inline(never)]
    fn string(&mut self, text: &[u8]) {
        self.strings.write((text, xxh3_64(text)), &mut self.shape, &mut self.noise.bytes);
    }

    #[inline(always)]
    fn time(&mut self, values: &mut &[u8]) -> Option<()> {
        number::write_any(&mut self.noise.bytes, read_varint(values)?);
        Some(())
    }

    /// Takes a number off the values, and returns its bytes.
    #[inline(always)]
    fn number<'a>(&mut self, tag: u8, values: &mut &'a [u8]) -> Option<&'a [u8]> {
        let (ample, bytes) = (*values, take_number(tag, values)?);
        match *bytes {
            [small] => self.shape.push(small),
            _ if bytes.len() <= LONGEST_INLINE || tag == tag::FLAGS => {
                self.shape.push(code::INLINE + bytes.len() as u8);
                self.shape.extend_from_slice(bytes);
            }
            _ => {
                let is_repeat = self.noise.push_or_repeat(ample, bytes.len());
                self.shape.push(if is_repeat { code::REPEATED } else { code::NOISY } + bytes.len() as u8);
            }
        }
        Some(bytes)
    }

    /// Takes the rest of a field that has a length off the values. `prefix` is the part that its template has.
    #[inline(always)]
    fn text(
        &mut self,
        (layout, field, origin): (&Layout, Field, &LinkOrigin),
        prefix: &[u8],
        values: &mut &[u8],
        terms: &mut Vec<u64>,
    ) -> Option<()> {
        let header = read_varint(values)?;
        let (ample, rest) = (*values, Text::take_after(header, values)?);
        let is_packed = !matches!(rest, Text::Raw(_));
        if is_packed && !prefix.is_empty() {
            self.shape.push(code::PREFIXED as u8);
            self.string(prefix);
        }
        let (start, text) = (self.strings.bytes.len(), &mut self.strings.bytes);
        if !prefix.is_empty() {
            text.extend_from_slice(prefix);
        }
        rest.append_to(text);
        if is_packed || field.kind != Kind::Text {
            let service = if field.kind == Kind::Name { origin.service() } else { "" };
            layout.terms(field, &text[start..], service, &mut |hash| terms.push(hash));
        }
        if is_packed {
            text.truncate(start);
            if self.noise.push_or_repeat(ample, ample.len() - values.len()) {
                self.shape.push(code::EARLIER as u8);
            }
            write_varint(&mut self.shape, header);
        } else {
            let hash = self.strings.write_last(start, &mut self.shape, &mut self.noise.bytes);
            terms.extend((field.kind == Kind::Text).then(|| field.key.with_hashed_text(hash)));
        }
        Some(())
    }
}
