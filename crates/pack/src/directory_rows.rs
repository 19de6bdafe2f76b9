//! A [`Directory`] from format 7 on. A store node reads one several times for each pack, so it is quick to read.
//!
//! ```text
//! directory  length of the notes, count of rows, and the traits, as postcard; then a row for each entry
//! row        trace ID, place of its traits, ticket - the last ticket, length of its note, length of its block, [trigger]
//! trigger    host, epoch: u64 LE, sequence
//! ```
//!
//! The rest are [numbers](number). A block's length is zero in all its rows but the first.

use backtrail_model::record::take;
use backtrail_model::ruling::Filing;
use backtrail_model::{Attempt, Class, Epoch, HostId, StoredBy, Ticket, TraceId, TriggerId, Watch, plain};
use backtrail_span::{unzigzag, zigzag};
use serde::{Deserialize, Serialize};

use crate::{Directory, Entry, Extent, Item, Location, Part, number, section};

/// The writer looks this far back for the same traits.
const RECENT_TRAITS: usize = 24;
const SHORTEST_ROW: usize = 20;

/// What many entries of a pack have in common.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Traits {
    class: Class,
    watch: Option<Watch>,
    filing: Filing,
    sealer: u64,
    part: Part,
    complete: bool,
    /// The class of the trigger in its row.
    stored_as: Option<Class>,
}

/// Writes one directory after another, reusing its buffers.
#[derive(Default)]
pub struct DirectoryWriter {
    traits: Vec<Traits>,
    rows: Vec<u8>,
    count: usize,
    last_ticket: u64,
}

impl DirectoryWriter {
    /// Notes and blocks must be in the order of their entries.
    pub fn add(&mut self, item: Item<'_>, location: Location) {
        let Entry { trace, attempt: Attempt { sealer, ticket }, class, part, complete, filing, .. } =
            item.entry(location);
        let (stored_by, watch) = item.seal().map_or((None, None), |seal| (seal.stored_by, seal.watch()));
        let traits = Traits { class, watch, filing, sealer, part, complete, stored_as: stored_by.map(|it| it.class) };
        let known = self.traits.iter().rev().take(RECENT_TRAITS).position(|known| *known == traits);
        self.traits.extend(known.is_none().then_some(traits));
        let (out, last_ticket) = (&mut self.rows, std::mem::replace(&mut self.last_ticket, ticket.0));
        out.extend_from_slice(&trace.0);
        number::write(out, (self.traits.len() - 1 - known.unwrap_or(0)) as u64);
        number::write_any(out, zigzag(ticket.0.wrapping_sub(last_ticket)));
        number::write(out, location.note.len.into());
        number::write(out, if location.slot == 0 { location.block.len.into() } else { 0 });
        if let Some(StoredBy { id: TriggerId { host, epoch, sequence }, .. }) = stored_by {
            number::write_any(out, host.0);
            out.extend_from_slice(&epoch.0.to_le_bytes());
            number::write_any(out, sequence);
        }
        self.count += 1;
    }

    pub fn finish(&mut self, notes_len: usize, out: &mut Vec<u8>) {
        plain::append(&(notes_len, self.count, &self.traits), out);
        out.append(&mut self.rows);
        self.traits.clear();
        (self.count, self.last_ticket) = (0, 0);
    }

    /// Ample for what [`Self::finish`] appends.
    pub fn len(&self) -> usize {
        16 + self.rows.len() + size_of_val(&self.traits[..])
    }
}

/// The notes begin at `notes_from` in the pack.
pub fn read(format: u8, content: &[u8], notes_from: u32) -> Option<Directory> {
    let ((notes_len, count, traits), mut rest): ((u32, usize, Vec<Traits>), _) = section::take(format, content).ok()?;
    let (count, rest) = (Some(count).filter(|&count| count <= rest.len() / SHORTEST_ROW)?, &mut rest);
    let (mut entries, mut stored_by) = (Vec::with_capacity(count), Vec::with_capacity(count));
    let (mut watches, mut ticket) = (Vec::with_capacity(count), 0u64);
    let (note, block) = (Extent { offset: notes_from, len: 0 }, Extent { offset: notes_from, len: notes_len });
    let mut location = Location { note, block, slot: u32::MAX };
    let after =
        |last: Extent, len: u64| Some(Extent { offset: last.offset.checked_add(last.len)?, len: len.try_into().ok()? });
    for _ in 0..count {
        let trace = TraceId(take(rest)?);
        let Traits { class, watch, filing, sealer, part, complete, stored_as } =
            *traits.get(number::read(rest)? as usize)?;
        ticket = ticket.wrapping_add(unzigzag(number::read_any(rest)?));
        location.note = after(location.note, number::read(rest)?)?;
        (location.block, location.slot) = match number::read(rest)? {
            0 => (location.block, location.slot.checked_add(1)?),
            len => (after(location.block, len)?, 0),
        };
        let attempt = Attempt { sealer, ticket: Ticket(ticket) };
        entries.push(Entry { trace, attempt, class, part, complete, location, filing });
        watches.push(watch);
        stored_by.push(match stored_as {
            Some(class) => Some(StoredBy { id: trigger(rest)?, class }),
            None => None,
        });
    }
    rest.is_empty().then_some(Directory { entries, stored_by, watches })
}

#[inline(always)]
fn trigger(rest: &mut &[u8]) -> Option<TriggerId> {
    let (host, epoch) = (HostId(number::read_any(rest)?), Epoch(u64::from_le_bytes(take(rest)?)));
    Some(TriggerId { host, epoch, sequence: number::read_any(rest)? })
}
