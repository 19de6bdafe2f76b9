//! Reads what `plugins/node/src/message.js` writes: a list of numbers, and one string with all the texts end to end.
//! A text's number is its length in UTF-16 units. Past its end a message reads as zeros and empty texts.

use backtrail_plugin::{Attributes, Event, Finished, Ids, Kind, Link, Status, TraceId, Value, remote_flags};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;

pub struct Message<'a> {
    numbers: &'a [f64],
    texts: &'a str,
    is_ascii: bool,
    /// The last text ended in half a surrogate pair, and took the next text's first unit with it.
    has_overrun: bool,
    arena: &'a Bump,
}

pub fn trace_id(hex: &str) -> Option<TraceId> {
    const_hex::decode_to_array(hex).ok().map(TraceId)
}

pub fn span_id(hex: &str) -> Option<u64> {
    const_hex::decode_to_array(hex).ok().map(u64::from_be_bytes)
}

impl<'a> Message<'a> {
    pub fn new(numbers: &'a [f64], texts: &'a str, arena: &'a Bump) -> Self {
        Self { numbers, texts, is_ascii: texts.is_ascii(), has_overrun: false, arena }
    }

    pub fn number(&mut self) -> f64 {
        self.numbers.split_off_first().copied().unwrap_or_default()
    }

    pub fn flag(&mut self) -> bool {
        self.number() != 0.0
    }

    /// Each item takes at least one number.
    fn count(&mut self) -> usize {
        (self.number() as usize).min(self.numbers.len())
    }

    pub fn text(&mut self) -> &'a str {
        let units = self.number() as usize;
        let bytes = if self.is_ascii { units.min(self.texts.len()) } else { self.bytes_of(units) };
        let (text, rest) = self.texts.split_at(bytes);
        self.texts = rest;
        text
    }

    fn bytes_of(&mut self, units: usize) -> usize {
        let (mut taken, mut characters) = (usize::from(self.has_overrun), self.texts.char_indices());
        while taken < units
            && let Some((_, character)) = characters.next()
        {
            taken += character.len_utf16();
        }
        self.has_overrun = taken > units;
        characters.offset()
    }

    /// Zero, which is OTLP's word for a time that is not known, if it is out of range.
    pub fn unix_ns(&mut self) -> u64 {
        let (seconds, nanoseconds) = (self.number(), self.number());
        let is_possible = (0.0..18e9).contains(&seconds) && (0.0..=1e9).contains(&nanoseconds);
        if is_possible { seconds as u64 * 1_000_000_000 + nanoseconds as u64 } else { 0 }
    }

    pub fn kind(&mut self) -> Option<Kind> {
        let number = self.number();
        let all = [Kind::Internal, Kind::Server, Kind::Client, Kind::Producer, Kind::Consumer];
        all.get(number as usize).copied().filter(|_| number >= 0.0)
    }

    pub fn attributes(&mut self) -> Attributes<'a> {
        self.arena.alloc_slice_fill_with(self.count(), |_| (self.text(), self.value()))
    }

    fn value(&mut self) -> Value<'a> {
        match self.number() as u8 {
            1 => Value::Text(self.text()),
            2 => match self.number() {
                whole if whole as i64 as f64 == whole && whole < i64::MAX as f64 => Value::Int(whole as i64),
                other => Value::Double(other),
            },
            3 => Value::Bool(self.flag()),
            4 => {
                let latin1 = self.text().chars().map(|byte| byte as u8);
                Value::Bytes(ArenaVec::from_iter_in(latin1, self.arena).into_bump_slice())
            }
            5 => Value::Array(self.arena.alloc_slice_fill_with(self.count(), |_| self.value())),
            6 => Value::Map(self.attributes()),
            _ => Value::Empty,
        }
    }

    pub fn span(&mut self, ids: Ids) -> Finished<'a> {
        let mut span = Finished {
            id: ids.span,
            parent: ids.parent,
            is_parent_remote: ids.is_parent_remote,
            trace_flags: self.number() as u8,
            trace_state: self.text(),
            name: self.text(),
            kind: self.kind(),
            start_unix_ns: self.unix_ns(),
            end_unix_ns: self.unix_ns(),
            status: match (self.number(), self.text()) {
                (1.0, _) => Status::Ok,
                (2.0, message) => Status::Error(message),
                _ => Status::Unset,
            },
            attributes: self.attributes(),
            ..Finished::default()
        };
        span.dropped[0] = self.number() as u32;
        span.events = self.arena.alloc_slice_fill_with(self.count(), |_| self.event());
        span.dropped[1] = self.number() as u32;
        let (count, arena) = (self.count(), self.arena);
        span.links = ArenaVec::from_iter_in((0..count).filter_map(|_| self.link()), arena).into_bump_slice();
        span.dropped[2] = (self.number() as u32).saturating_add((count - span.links.len()) as u32);
        span
    }

    fn event(&mut self) -> Event<'a> {
        Event {
            name: self.text(),
            unix_ns: self.unix_ns(),
            attributes: self.attributes(),
            dropped_attributes: self.number() as u32,
        }
    }

    /// `None` if its IDs are malformed.
    fn link(&mut self) -> Option<(Link<'a>, u32)> {
        let (trace, span, trace_state) = (trace_id(self.text()), span_id(self.text()), self.text());
        let flags = u32::from(self.number() as u8) | remote_flags(self.flag());
        let (attributes, dropped) = (self.attributes(), self.number() as u32);
        Some((Link { trace: trace?, span: span?, trace_state, flags, attributes }, dropped))
    }
}
