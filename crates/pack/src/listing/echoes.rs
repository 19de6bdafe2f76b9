//! *Echoes*: the parts of a skeleton that only repeat its entry's [heads](super::heads) and sources.
//!
//! A skeleton's facts name visits by span IDs and hosts by a hash. Its digest has a *node* for about every second span, with
//! that span's IDs, process and times. A compressor finds little of this, since heads have another form. So each such
//! part is left out, and an echo names the head from which to make it again. The bytes that are left are *literals*.
//!
//! ```text
//! echo  16 × the literals before it + its kind, [its head's place - that of the last echo, zigzag]
//! node  ID, [parent], [host, service], start or start - the last node's start, duration
//! ```
//!
//! The writer compares each echo with the bytes that it stands for, so any skeleton comes back as it was. One in a new
//! form only takes more room.

use std::ops::Range;

use backtrail_model::proto::{read_varint, varint_len, write_varint};
use backtrail_span::{unzigzag, zigzag};

use super::Head;
use super::sources::host_id;
use crate::ample::push_short;

mod kind {
    pub const ID: u64 = 0;
    /// The parent of the last echo's head. No place follows.
    pub const PARENT: u64 = 1;
    /// The six bytes of a `HostId`.
    pub const HOST: u64 = 2;
    /// A node, with any of the three bits below.
    pub const NODE: u64 = 8;
    pub const WITH_PARENT: u64 = 1;
    pub const WITH_PROCESS: u64 = 2;
    /// Its start counts from the last node's.
    pub const FOLLOWING: u64 = 4;
}

const HOST_LEN: usize = 6;
const SLOTS: usize = 1 << 13;
/// So many heads at most are looked for.
const MOST_HEADS: usize = SLOTS / 2;
/// Twice the largest skeleton that a store takes.
const MOST_BYTES: usize = 256 << 20;

/// What an entry's echoes are made from.
#[derive(Clone, Copy)]
pub struct Spans<'a> {
    pub heads: &'a [Head],
    /// For each source, where `text` has its host and service, each after its length.
    pub names: &'a [Range<usize>],
    pub text: &'a [u8],
}

impl<'a> Spans<'a> {
    #[inline(always)]
    fn process(self, head: &Head) -> &'a [u8] {
        &self.text[self.names[head.source as usize].clone()]
    }
}

/// Finds echoes, reusing its table.
pub struct Finder {
    /// By a hash of its word, the word's first two bytes and the place of its key. It may be stale.
    slots: Box<[(u16, u16); SLOTS]>,
    keys: Vec<Key>,
}

#[derive(Clone, Copy)]
struct Key {
    /// The first six bytes of an echo, in the high bits.
    word: u64,
    head: u16,
    is_host: bool,
}

impl Default for Finder {
    fn default() -> Self {
        Self { slots: Box::new([(0, 0); _]), keys: Vec::new() }
    }
}

impl Finder {
    /// Appends the skeleton's echoes to `codes`, and the rest of it to `literals`. `hosts` has each source's `HostId`.
    pub fn split(
        &mut self,
        skeleton: &[u8],
        (spans, hosts): (Spans<'_>, &[u64]),
        codes: &mut Vec<u8>,
        literals: &mut Vec<u8>,
    ) {
        let last_slot = self.index(&spans.heads[..spans.heads.len().min(MOST_HEADS)], hosts);
        let (mut done, mut at, mut last_place, mut last_start) = (0, 0, 0, 0);
        while let Some((skipped, word, key)) = self.next_key(&skeleton[at..], last_slot) {
            at += skipped;
            let (place, rest) = (usize::from(key.head), &skeleton[at..]);
            let head = &spans.heads[place];
            let (kind, len) = if key.is_host {
                (kind::HOST, HOST_LEN)
            } else if word != head.id {
                at += 1;
                continue;
            } else if let Some(node) = match_node(rest, head, spans.process(head), last_start) {
                last_start = head.start;
                node
            } else {
                (if word == spans.heads[last_place].parent { kind::PARENT } else { kind::ID }, 8)
            };
            write_varint(codes, 16 * (at - done) as u64 + kind);
            if kind != kind::PARENT {
                write_varint(codes, zigzag((place as u64).wrapping_sub(last_place as u64)));
                last_place = place;
            }
            push_short(literals, &skeleton[done..], at - done);
            (at, done) = (at + len, at + len);
        }
        literals.extend_from_slice(&skeleton[done..]);
    }

    /// The first place in `bytes` at which a key's word begins, the eight bytes there, and that key.
    #[inline(always)]
    fn next_key(&self, bytes: &[u8], last_slot: usize) -> Option<(usize, u64, Key)> {
        bytes.array_windows().map(|&word| u64::from_le_bytes(word)).enumerate().find_map(|(at, word)| {
            let (start, place) = self.slots[slot_of(word) & last_slot];
            let key = if start == word as u16 { *self.keys.get(usize::from(place))? } else { return None };
            (key.word == word << 16).then_some((at, word, key))
        })
    }

    /// Returns the last slot in use. A usual trace uses few, which then stay in the cache.
    fn index(&mut self, heads: &[Head], hosts: &[u64]) -> usize {
        let (last_slot, mut source) = (((32 * heads.len()).next_power_of_two() - 1) % SLOTS, None);
        self.keys.clear();
        for (&Head { id, source: its_source, .. }, head) in heads.iter().zip(0..) {
            let mut add = |word: u64, is_host| {
                self.slots[slot_of(word) & last_slot] = (word as u16, self.keys.len() as u16);
                self.keys.push(Key { word: word << 16, head, is_host });
            };
            add(id, false);
            if source.replace(its_source) != Some(its_source) {
                add(hosts[its_source as usize], true);
            }
        }
        last_slot
    }
}

/// Only the first six bytes count. The factor is not that by which near IDs differ.
#[inline(always)]
fn slot_of(word: u64) -> usize {
    (word.wrapping_mul(0xbf58_476d_1ce5 << 16) >> (64 - SLOTS.ilog2())) as usize
}

/// `bytes` begin with the head's ID. If that begins its node, returns the node's kind and length.
#[inline(always)]
fn match_node(bytes: &[u8], head: &Head, process: &[u8], last_start: u64) -> Option<(u64, usize)> {
    let rest = &mut &bytes[8..];
    let mut skip = |part: &[u8], bit: u64| match rest.first() == part.first() && rest.starts_with(part) {
        true => rest.split_off(..part.len()).map_or(0, |_| bit),
        false => 0,
    };
    let kind = kind::NODE + skip(&head.parent.to_le_bytes(), kind::WITH_PARENT) + skip(process, kind::WITH_PROCESS);
    let (before, step, duration) = (rest.len(), read_varint(rest)?, read_varint(rest)?);
    let base = head.start.wrapping_sub(unzigzag(step));
    let is_shortest = before - rest.len() == varint_len(step) + varint_len(duration);
    let kind = kind + if base == 0 { 0 } else { kind::FOLLOWING };
    (is_shortest && duration == head.duration && [0, last_start].contains(&base))
        .then_some((kind, bytes.len() - rest.len()))
}

/// Undoes [`Finder::split`].
pub fn join(mut codes: &[u8], mut literals: &[u8], spans: Spans<'_>) -> Option<Vec<u8>> {
    let (mut out, mut place, mut last_start) = (Vec::with_capacity(literals.len() + 8 * codes.len()), 0u64, 0);
    while !codes.is_empty() {
        let code = read_varint(&mut codes).filter(|_| out.len() <= MOST_BYTES)?;
        out.extend_from_slice(literals.split_off(..usize::try_from(code / 16).ok()?)?);
        if code % 16 != kind::PARENT {
            place = place.wrapping_add(unzigzag(read_varint(&mut codes)?));
        }
        let (head, has) = (spans.heads.get(place as usize)?, |bit: u64| code & bit != 0);
        match code % 16 {
            kind::ID => out.extend_from_slice(&head.id.to_le_bytes()),
            kind::PARENT => out.extend_from_slice(&head.parent.to_le_bytes()),
            kind::HOST => out.extend_from_slice(&host_id(spans.process(head))?.to_le_bytes()[..HOST_LEN]),
            kind::NODE.. => {
                out.extend_from_slice(&head.id.to_le_bytes());
                has(kind::WITH_PARENT).then(|| out.extend_from_slice(&head.parent.to_le_bytes()));
                has(kind::WITH_PROCESS).then(|| out.extend_from_slice(spans.process(head)));
                let base = if has(kind::FOLLOWING) { last_start } else { 0 };
                write_varint(&mut out, zigzag(head.start.wrapping_sub(base)));
                write_varint(&mut out, head.duration);
                last_start = head.start;
            }
            _ => return None,
        }
    }
    out.extend_from_slice(literals);
    Some(out)
}
