//! The traces whose records a full ring has dropped. An agent that has their IDs need not doubt any other trace.
//!
//! They lie in a hash set that takes the place of one large chunk. A writer adds the trace and then counts the drop. The reader
//! looks only when that count has moved, and empties the slots that it has read once its pool has them. Nobody waits.
//!
//! A drop is *unnamed* if the set has no room, if it may concern other traces too, or if the writer is older than the set.

use std::sync::atomic::{AtomicU64, Ordering};

use backtrail_model::TraceId;
use backtrail_model::record::{HEADER_LEN, flag};

use crate::layout::DROPPED_RECORDS;
use crate::mapping::Mapping;

/// With this many tries, the first trace finds no slot when about 85% of them are taken.
const TRIES: u64 = 64;
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A trace's [`words_of`], or zeros. The first word claims the slot, and the second completes it.
pub type Slot = [AtomicU64; 2];

#[repr(C)]
pub struct DropWords {
    /// Writer: it has used the set. An older writer keeps records in that chunk.
    is_used: AtomicU64,
    /// Writer; cumulative.
    unnamed: AtomicU64,
    /// Reader: the part of `unnamed` that it has accounted for.
    counted: AtomicU64,
}

/// The first word depends on the whole ID, so that words of two different traces never pass for a third.
fn words_of(trace: TraceId) -> [u64; 2] {
    let id = u128::from_le_bytes(trace.0);
    let second = id as u64 ^ MIXER;
    [(id >> 64) as u64 ^ second.wrapping_mul(MIXER), second]
}

fn trace_of([first, second]: [u64; 2]) -> TraceId {
    TraceId((u128::from(first ^ second.wrapping_mul(MIXER)) << 64 | u128::from(second ^ MIXER)).to_le_bytes())
}

/// Counts `count` records that found no room, and names their traces if it can. `parts` hold them whole, cut anywhere.
#[cold]
pub fn count_records(ring: &Mapping, parts: &[&[u8]], count: u64) {
    let (header, words) = (ring.header(), &ring.header().drops.0);
    // One unnamed drop puts every trace in doubt, so more names are useless until an agent has read it.
    let is_named = words.unnamed.load(Ordering::Relaxed) == words.counted.load(Ordering::Relaxed)
        && ring.provide_drop_slots()
        && name_all(ring.drop_slots(), parts, count).is_some();
    if !is_named {
        return count_unnamed(ring, count);
    }
    words.is_used.store(1, Ordering::Relaxed);
    header.dropped.0[DROPPED_RECORDS].fetch_add(count, Ordering::Release);
}

/// Counts lost records that may be of any trace.
pub fn count_unnamed(ring: &Mapping, count: u64) {
    ring.header().drops.0.unnamed.fetch_add(count, Ordering::Relaxed);
    ring.header().dropped.0[DROPPED_RECORDS].fetch_add(count, Ordering::Release);
}

fn name_all(slots: &[Slot], parts: &[&[u8]], count: u64) -> Option<()> {
    let mut bytes = parts.iter().copied().flatten().copied();
    for _ in 0..count {
        let mut header = [0; HEADER_LEN];
        header.iter_mut().try_for_each(|byte| bytes.next().map(|next| *byte = next))?;
        let [a, b, c, _, _, _, _, flags, ref rest @ ..] = header;
        // A span with links would have given a receipt to each trace that it links to.
        (flags & flag::LINKS == 0).then_some(())?;
        add(slots, TraceId(*rest.first_chunk()?))?;
        if let Some(last) = (u32::from_le_bytes([a, b, c, 0]) as usize).checked_sub(HEADER_LEN + 1) {
            bytes.nth(last)?;
        }
    }
    bytes.next().is_none().then_some(())
}

fn add(slots: &[Slot], trace: TraceId) -> Option<()> {
    let [first, second] = Some(words_of(trace)).filter(|words| !words.contains(&0))?;
    let hash = trace.spread(MIXER);
    let places = (0..TRIES).map(|nth| hash.wrapping_add(nth * (hash >> 32 | 1)) as usize & (slots.len() - 1));
    for slot in places.map(|place| &slots[place]) {
        let held = slot[0].load(Ordering::Acquire);
        if held == first && slot[1].load(Ordering::Acquire) == second {
            return Some(());
        }
        if held == 0 && slot[0].compare_exchange(0, first, Ordering::Acquire, Ordering::Relaxed).is_ok() {
            slot[1].store(second, Ordering::Release);
            return Some(());
        }
    }
    None
}

/// A reader's side of the set.
pub struct DropReader {
    counted: u64,
    /// The places of the slots that it has read and not emptied.
    read: Vec<u32>,
}

impl DropReader {
    pub fn new(ring: &Mapping) -> Self {
        Self { counted: ring.header().drops.0.counted.load(Ordering::Relaxed), read: Vec::new() }
    }

    /// Call it after the count of drops was seen to move. Returns whether `traces` then has those of all the new drops.
    pub fn read(&mut self, ring: &Mapping, traces: &mut Vec<TraceId>) -> bool {
        let words = &ring.header().drops.0;
        let unnamed = words.unnamed.load(Ordering::Relaxed);
        let is_used = words.is_used.load(Ordering::Relaxed) != 0;
        self.read.clear();
        for (place, slot) in (0..).zip(if is_used { ring.drop_slots() } else { &[] }) {
            let second = slot[1].load(Ordering::Acquire);
            if second != 0 {
                traces.push(trace_of([slot[0].load(Ordering::Relaxed), second]));
                self.read.push(place);
            }
        }
        std::mem::replace(&mut self.counted, unnamed) == unnamed && is_used
    }

    /// Until this call a writer takes a trace that was read for named already. So the agent must answer nobody in between.
    pub fn commit(&mut self, ring: &Mapping) {
        for slot in std::mem::take(&mut self.read).into_iter().map(|place| &ring.drop_slots()[place as usize]) {
            slot[1].store(0, Ordering::Relaxed);
            slot[0].store(0, Ordering::Release);
        }
        ring.header().drops.0.counted.store(self.counted, Ordering::Release);
    }
}
