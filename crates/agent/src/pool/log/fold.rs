//! Records with what their neighbours repeat left out, which is how they lie in a cold block.
//!
//! A span's values are already as small as they get. What is left to save is the 32-byte header, which is a third of a
//! record, and the IDs and times that a visit's records share. Only long bodies, which have free text, go through LZ4.
//!
//! ```text
//! segment  length of the records: u32    records    the long bodies end to end, as one LZ4 block
//! record   op: u8    [place of its trace and visit: u16]    [source: u24]    [flags: u8]    body
//! op       the kind in the low three bits, and the bits in `op`
//! Begin    time    parent    start_boot_ms    trail after its length    place of the operation: u16
//! Call     span    number: varint    dialled after its length    place of the service: u16
//! Reply    number: varint    trail after its length
//! End      records: varint
//! span     template: varint    ID    [parent]    time    the other values as a tail
//! other    the body as a tail
//! tail     varint length, and that many bytes unless they are a long body
//! time     i32 nanoseconds after the last time, or i32::MIN and the u64
//! ```
//!
//! A *place* is an offset in the block's shared bytes, which hold each trace and visit, and each name, once.

use std::hash::BuildHasher;

use backtrail_model::cursor::Cursor;
use backtrail_model::proto::read_varint;
use backtrail_model::record::{HEADER_LEN, INVERSE_STEP, SPAN_ID_STEP, kind, take, take_short};
use backtrail_span::FIXED_LEN;
use foldhash::fast::FixedState;

/// A tail of this length is a long body.
const LONG_LEN: usize = 192;
/// A header's trace and visit.
const IDENTITY_LEN: usize = 24;
/// A Begin or Call of at most this length has a name whose length fits in a byte.
const LONGEST_NAMING: usize = 255;
const SLOTS: usize = 2048;
/// A trail begins with its version and the hex digits of the span that made the call, which is usually the parent.
const TRAIL_PARENT: std::ops::Range<usize> = 1..17;

mod op {
    pub const KIND: u8 = 7;
    /// Each of these three differs from the last record's. Sources and flags are remembered for each kind.
    pub const IDENTITY: u8 = 8;
    pub const SOURCE: u8 = 16;
    pub const FLAGS: u8 = 32;
    /// A span's ID, or a Call's span, is one of the visit's first 256, and takes a byte. A Begin's trail names its parent.
    pub const OWN: u8 = 64;
    /// A span's parent is the visit's own span.
    pub const CHILD: u8 = 128;
    /// In place of a kind: the kind is in the next byte, and the body is only a tail.
    pub const OTHER: u8 = 0;
}

/// What both sides remember of a segment so far.
#[derive(Default)]
struct Recent {
    identity: [u8; IDENTITY_LEN],
    /// By kind: the header's source and flags.
    marks: [[u8; 4]; 8],
    time: u64,
}

impl Recent {
    #[inline(always)]
    fn visit(&self) -> u64 {
        u64::from_le_bytes(*self.identity.last_chunk().expect("it ends with the visit"))
    }

    /// Returns the bit for the op.
    #[inline(always)]
    fn write_id(&self, id: u64, out: &mut Cursor<'_>) -> Option<u8> {
        let number = id.wrapping_sub(self.visit()).wrapping_mul(INVERSE_STEP);
        let (written, len, bit) = if number < 256 { (number, 1, op::OWN) } else { (id, 8, 0) };
        out.put_cut(written.to_le_bytes(), len).and(Some(bit))
    }

    #[inline(always)]
    fn read_id(&self, op: u8, bytes: &mut &[u8]) -> Option<u64> {
        if op & op::OWN == 0 {
            return take(bytes).map(u64::from_le_bytes);
        }
        take(bytes).map(|[number]| self.visit().wrapping_add(u64::from(number).wrapping_mul(SPAN_ID_STEP)))
    }

    #[inline(always)]
    fn write_time(&mut self, time: [u8; 8], out: &mut Cursor<'_>) -> Option<()> {
        let last = std::mem::replace(&mut self.time, u64::from_le_bytes(time));
        let offset = i32::try_from(self.time.wrapping_sub(last) as i64).unwrap_or(i32::MIN);
        out.put(offset.to_le_bytes())?;
        if offset == i32::MIN { out.put(time) } else { Some(()) }
    }

    #[inline(always)]
    fn read_time(&mut self, bytes: &mut &[u8]) -> Option<[u8; 8]> {
        self.time = match i32::from_le_bytes(take(bytes)?) {
            i32::MIN => u64::from_le_bytes(take(bytes)?),
            offset => self.time.wrapping_add_signed(offset.into()),
        };
        Some(self.time.to_le_bytes())
    }
}

/// Folds the segments of one block after another.
#[derive(Debug)]
pub struct Folder {
    pub shared: Vec<u8>,
    /// By a hash of some bytes, where they may be in `shared`.
    places: Box<[u16; SLOTS]>,
    long_bodies: Vec<u8>,
}

impl Default for Folder {
    fn default() -> Self {
        Self { shared: Vec::new(), places: Box::new([0; _]), long_bodies: Vec::new() }
    }
}

impl Folder {
    /// Writes a segment of whole, well-formed records to the start of `room`, and returns its length. `None` if the
    /// room runs out, or the block's shared bytes outgrow their places.
    pub fn fold(&mut self, mut records: &[u8], room: &mut [u8]) -> Option<usize> {
        let (out, mut recent) = (&mut Cursor::new(room), Recent::default());
        out.put([0; 4])?;
        while let Some(&[a, b, c, kind, d, e, f, flags, ref identity @ ..]) = records.first_chunk::<HEADER_LEN>() {
            let len = u32::from_le_bytes([a, b, c, 0]) as usize;
            let body = Body { ample: records.get(HEADER_LEN..)?, len: len.checked_sub(HEADER_LEN)? };
            let form = if has_form(kind, body.len) { kind } else { op::OTHER };
            let (op_at, mut op) = (out.len(), form);
            out.put_cut([0, kind], 1 + usize::from(form == op::OTHER))?;
            if *identity != recent.identity {
                (op, recent.identity) = (op | op::IDENTITY, *identity);
                let hash =
                    u64::from_le_bytes(*identity[8..].first_chunk()?) ^ u64::from_le_bytes(*identity.last_chunk()?);
                out.put(self.share(hash, |held| held.first_chunk() == Some(identity), &[identity])?)?;
            }
            let changed = u32::from_le_bytes([d, e, f, flags])
                ^ u32::from_le_bytes(std::mem::replace(recent.marks.get_mut(usize::from(kind))?, [d, e, f, flags]));
            if changed << 8 != 0 {
                op |= op::SOURCE;
                out.put([d, e, f])?;
            }
            let has_flags = changed >> 24 != 0;
            out.put_cut([flags], has_flags.into())?;
            let bits = self.fold_body(form, body, &mut recent, out)?;
            out.amend(op_at, op | (u8::from(has_flags) * op::FLAGS) | bits);
            records = records.get(len..)?;
        }
        let len = out.len() as u32 - 4;
        out.written_from(0)?[..4].copy_from_slice(&len.to_le_bytes());
        if !self.long_bodies.is_empty() {
            let len = lz4_flex::block::compress_into(&self.long_bodies, out.room()).ok()?;
            out.advance(len);
            self.long_bodies.clear();
        }
        Some(out.len())
    }

    /// Forgets the last block.
    pub fn begin_block(&mut self) {
        self.shared.clear();
        self.long_bodies.clear();
        self.long_bodies.shrink_to(64 << 10);
    }

    /// Returns the bits for the op.
    #[inline(always)]
    fn fold_body(&mut self, kind: u8, mut body: Body<'_>, recent: &mut Recent, out: &mut Cursor<'_>) -> Option<u8> {
        if kind == kind::TEMPLATED {
            out.put_varint(u16::from_le_bytes(body.take()?).into())?;
            let own = recent.write_id(u64::from_be_bytes(body.take()?), out)?;
            let parent = body.take()?;
            let is_child = u64::from_be_bytes(parent) == recent.visit();
            out.put_cut(parent, 8 * usize::from(!is_child))?;
            recent.write_time(body.take()?, out)?;
            self.write_tail(body, out)?;
            Some(own | (u8::from(is_child) * op::CHILD))
        } else if kind == kind::BEGIN {
            recent.write_time(body.take()?, out)?;
            let (parent, boot_and_len @ [.., trail_len]) = (body.take()?, body.take::<5>()?);
            out.put(parent)?;
            out.put(boot_and_len)?;
            let mut trail = body.take_part(trail_len.into())?;
            let names_parent = trail.len >= TRAIL_PARENT.end && trail.ample[TRAIL_PARENT] == hex(parent);
            if names_parent {
                out.put([trail.take::<{ TRAIL_PARENT.end }>()?[0]])?;
            }
            out.put_start(trail.ample, trail.len)?;
            out.put(self.share_name(body)?)?;
            Some(u8::from(names_parent) * op::OWN)
        } else if kind == kind::CALL {
            let own = recent.write_id(u64::from_le_bytes(body.take()?), out)?;
            out.put_varint(u32::from_le_bytes(body.take()?) as usize)?;
            let dialled = body.take_part(1 + usize::from(*body.ample.first()?))?;
            out.put_start(dialled.ample, dialled.len)?;
            out.put(self.share_name(body)?)?;
            Some(own)
        } else if kind == kind::REPLY || kind == kind::END {
            out.put_varint(u32::from_le_bytes(body.take()?) as usize)?;
            if kind == kind::REPLY {
                self.write_tail(body, out)?;
            }
            Some(0)
        } else {
            self.write_tail(body, out).and(Some(0))
        }
    }

    #[inline(always)]
    fn write_tail(&mut self, tail: Body<'_>, out: &mut Cursor<'_>) -> Option<()> {
        out.put_varint(tail.len)?;
        if tail.len < LONG_LEN {
            return out.put_start(tail.ample, tail.len);
        }
        self.long_bodies.extend_from_slice(tail.ample.get(..tail.len)?);
        Some(())
    }

    #[inline(always)]
    fn share_name(&mut self, name: Body<'_>) -> Option<[u8; 2]> {
        let name = name.ample.get(..name.len)?;
        let is_it = |mut held: &[u8]| take_short(&mut held) == Some(name);
        self.share(FixedState::default().hash_one(name), is_it, &[&[name.len() as u8], name])
    }

    /// The place of some bytes among the shared ones, to which `parts` are added if they are not found.
    #[inline(always)]
    fn share(&mut self, hash: u64, is_it: impl Fn(&[u8]) -> bool, parts: &[&[u8]]) -> Option<[u8; 2]> {
        let place = &mut self.places[(hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize % SLOTS];
        if !self.shared.get(usize::from(*place)..).is_some_and(is_it) {
            *place = self.shared.len().try_into().ok()?;
            parts.iter().for_each(|part| self.shared.extend_from_slice(part));
        }
        Some(place.to_le_bytes())
    }
}

/// Whether a body of this kind and length is folded field by field.
#[inline(always)]
fn has_form(kind: u8, len: usize) -> bool {
    (kind == kind::TEMPLATED) & (len >= 2 + FIXED_LEN)
        | matches!(kind, kind::BEGIN | kind::CALL) & (len <= LONGEST_NAMING)
        | (kind == kind::REPLY)
        | (kind == kind::END) & (len == 4)
}

/// The first `len` bytes of `ample`. Those after them let a short copy have a fixed length.
#[derive(Clone, Copy)]
struct Body<'a> {
    ample: &'a [u8],
    len: usize,
}

impl Body<'_> {
    #[inline(always)]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take_part(N)?.ample.first_chunk().copied()
    }

    #[inline(always)]
    fn take_part(&mut self, len: usize) -> Option<Self> {
        let rest = Self { ample: self.ample.get(len..)?, len: self.len.checked_sub(len)? };
        Some(Self { len, ..std::mem::replace(self, rest) })
    }
}

/// Appends the `len` bytes of records that a segment holds. `None` if it is corrupt.
pub fn unfold(mut segment: &[u8], shared: &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
    let records_len = u32::from_le_bytes(take(&mut segment)?) as usize;
    let (bytes, mut recent, end) = (&mut segment.split_off(..records_len)?, Recent::default(), out.len() + len);
    let long_bodies = if segment.is_empty() { Vec::new() } else { lz4_flex::block::decompress(segment, len).ok()? };
    let mut long_bodies = &long_bodies[..];
    let take_shared = |bytes: &mut &[u8]| shared.get(usize::from(u16::from_le_bytes(take(bytes)?))..);
    let take_number = |bytes: &mut &[u8]| u32::try_from(read_varint(bytes)?).ok().map(u32::to_le_bytes);
    let mut copy_tail = |bytes: &mut &[u8], out: &mut Vec<u8>| {
        let len = usize::try_from(read_varint(bytes)?).ok()?;
        out.extend_from_slice(if len < LONG_LEN { bytes.split_off(..len) } else { long_bodies.split_off(..len) }?);
        Some(())
    };
    out.reserve(len);
    while let Some([op]) = take(bytes).filter(|_| out.len() < end) {
        let (start, form) = (out.len(), op & op::KIND);
        let [kind] = if form == op::OTHER { take(bytes)? } else { [form] };
        if op & op::IDENTITY != 0 {
            recent.identity = *take_shared(bytes)?.first_chunk()?;
        }
        let marks = recent.marks.get_mut(usize::from(kind))?;
        if op & op::SOURCE != 0 {
            marks[..3].copy_from_slice(&take::<3>(bytes)?);
        }
        if op & op::FLAGS != 0 {
            [marks[3]] = take(bytes)?;
        }
        out.extend_from_slice([[0, 0, 0, kind], *marks].as_flattened());
        out.extend_from_slice(&recent.identity);
        match form {
            op::OTHER => copy_tail(bytes, out)?,
            kind::TEMPLATED => {
                out.extend_from_slice(&take_number(bytes)?[..2]);
                let id = recent.read_id(op, bytes)?.to_be_bytes();
                let parent = if op & op::CHILD != 0 { recent.visit().to_be_bytes() } else { take(bytes)? };
                let fixed: [_; FIXED_LEN / 8] = [id, parent, recent.read_time(bytes)?];
                out.extend_from_slice(fixed.as_flattened());
                copy_tail(bytes, out)?;
            }
            kind::BEGIN => {
                let (time, parent, boot_and_len) = (recent.read_time(bytes)?, take(bytes)?, take::<5>(bytes)?);
                let mut trail_len = usize::from(boot_and_len[4]);
                out.extend_from_slice([time, parent].as_flattened());
                out.extend_from_slice(&boot_and_len);
                if op & op::OWN != 0 {
                    out.extend(take::<1>(bytes)?);
                    out.extend_from_slice(&hex(parent));
                    trail_len = trail_len.checked_sub(TRAIL_PARENT.end)?;
                }
                out.extend_from_slice(bytes.split_off(..trail_len)?);
                out.extend_from_slice(take_short(&mut take_shared(bytes)?)?);
            }
            kind::CALL => {
                out.extend_from_slice(&recent.read_id(op, bytes)?.to_le_bytes());
                out.extend_from_slice(&take_number(bytes)?);
                let dialled = take_short(bytes)?;
                out.push(dialled.len() as u8);
                out.extend_from_slice(dialled);
                out.extend_from_slice(take_short(&mut take_shared(bytes)?)?);
            }
            _ => {
                out.extend_from_slice(&take_number(bytes)?);
                if kind == kind::REPLY {
                    copy_tail(bytes, out)?;
                }
            }
        }
        let len = (out.len() - start) as u32;
        out[start..][..3].copy_from_slice(&len.to_le_bytes()[..3]);
    }
    (out.len() == end).then_some(())
}

/// The digits of a little-endian number.
#[inline(always)]
fn hex(number: [u8; 8]) -> [u8; 16] {
    backtrail_span::hex_digits(u64::from_le_bytes(number).to_be_bytes())
}
