//! Dictionary compression for roll calls, so that a link carries each fingerprint once.
//!
//! A trace is named again by each renewed hold, by the roll call after a hold, and by a second roll call. So the fingerprints
//! that a coordinator's rounds ask about or hold are numbered in one sequence, and both ends of a link keep its last seconds.
//! A fingerprint that the link has carried is then sent as its *position* in that sequence, in a few bits.
//!
//! The agent restores each call exactly before it acts, so no pin, watch or answer depends on how the call was sent.
//! See journal/a-fingerprint-once.md.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use backtrail_model::{Class, Fingerprint, Rank};
use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::fingerprints::{Fingerprints, set_bits, word_at};
use crate::link::RollCall;

/// No call refers further back than this many positions, which take 5 MB on an agent.
const MOST_KEPT: u64 = 1 << 20;
/// A call's asked and held batches get positions. Its standing ones follow those, and get none, since few hosts are sent them.
const NUMBERED_BATCHES: usize = Class::ALL.len() + Rank::ALL.len();

/// What a call needs besides its batches to be restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeats {
    /// The position of the restored call's first fingerprint.
    pub first: u64,
    /// Neither this call nor a later one on the link refers to a position before this.
    pub kept_from: u64,
    /// The index of a batch in the call, and the positions of the fingerprints that were taken out of it. They descend from
    /// `first`, and each step is in the Elias gamma code.
    pub left_out: Vec<(u8, Bytes)>,
}

fn batches(call: &RollCall) -> impl Iterator<Item = &Fingerprints> {
    call.asked.iter().chain(&call.held).chain(&call.standing)
}

fn batches_mut(call: &mut RollCall) -> impl Iterator<Item = &mut Fingerprints> {
    call.asked.iter_mut().chain(&mut call.held).chain(&mut call.standing)
}

fn write_steps(mut from: u64, descending: impl Iterator<Item = u64>) -> Bytes {
    let (mut bytes, mut bit) = (Vec::new(), 0);
    for position in descending {
        let step = std::mem::replace(&mut from, position) - position;
        let width = step.ilog2() as usize;
        bytes.resize((bit + width) / 8 + 8, 0);
        set_bits(&mut bytes, bit + width, (step ^ 1 << width) << 1 | 1);
        bit += 2 * width + 1;
    }
    bytes.truncate(bit.div_ceil(8));
    bytes.into()
}

/// Returns `None` if the steps are corrupt, or as soon as `each` does.
fn read_steps(mut from: u64, bytes: &[u8], mut each: impl FnMut(u64) -> Option<()>) -> Option<()> {
    let mut bit = 0;
    loop {
        let word = word_at(bytes, bit / 8) >> (bit % 8);
        let width = word.trailing_zeros();
        if width > MOST_KEPT.ilog2() {
            return (bit.div_ceil(8) == bytes.len()).then_some(());
        }
        from = from.checked_sub(1 << width | word >> (width + 1) & ((1 << width) - 1))?;
        each(from)?;
        bit += 2 * width as usize + 1;
    }
}

/// The fingerprints of a coordinator's latest rounds.
#[derive(Debug, Default)]
pub struct Dictionary {
    /// The position of the first of `sequence`.
    kept_from: u64,
    sequence: VecDeque<Fingerprint>,
    /// Each one's last position.
    positions: HashMap<Fingerprint, u64>,
}

/// The short forms of one round's batches, which all links share.
#[derive(Debug)]
pub struct Abridgement {
    whole: RollCall,
    positions: Range<u64>,
    kept_from: u64,
    short: Vec<ShortBatch>,
}

#[derive(Debug)]
struct ShortBatch {
    index: usize,
    /// From the lowest position that it refers to, through the highest.
    needs: Range<u64>,
    rest: Fingerprints,
    steps: Bytes,
}

impl Dictionary {
    /// Takes the next round, whose batches must be sorted.
    pub fn add(&mut self, whole: RollCall) -> Abridgement {
        let first = self.end();
        self.forget_before(first.saturating_sub(MOST_KEPT));
        let listed = Vec::from_iter(batches(&whole).map(Fingerprints::to_vec));
        let short = listed.iter().enumerate().filter_map(|(index, batch)| self.shorten(index, batch)).collect();
        for batch in &listed[..NUMBERED_BATCHES] {
            self.positions.extend(batch.iter().copied().zip(self.end()..));
            self.sequence.extend(batch);
        }
        Abridgement { whole, positions: first..self.end(), kept_from: self.kept_from, short }
    }

    /// No later round will refer to this one, or to any before it.
    pub fn forget_through(&mut self, round: &Abridgement) {
        self.forget_before(round.positions.end);
        self.positions.shrink_to(4 * self.positions.len());
    }

    fn end(&self) -> u64 {
        self.kept_from + self.sequence.len() as u64
    }

    fn forget_before(&mut self, position: u64) {
        for fingerprint in self.sequence.drain(..position.saturating_sub(self.kept_from) as usize) {
            if self.positions.get(&fingerprint) == Some(&self.kept_from) {
                self.positions.remove(&fingerprint);
            }
            self.kept_from += 1;
        }
    }

    /// `None` if the batch repeats nothing.
    fn shorten(&self, index: usize, batch: &[Fingerprint]) -> Option<ShortBatch> {
        assert!(batch.is_sorted(), "the agent restores a batch's order by sorting it");
        let (mut repeated, mut rest) = (Vec::new(), Vec::new());
        for equal in batch.chunk_by(Fingerprint::eq) {
            let position = self.positions.get(&equal[0]).copied();
            repeated.extend(position);
            rest.extend(&equal[usize::from(position.is_some())..]);
        }
        repeated.sort_unstable();
        let needs = *repeated.first()?..repeated.last()? + 1;
        let steps = write_steps(self.end(), repeated.into_iter().rev());
        Some(ShortBatch { index, needs, rest: Fingerprints::packed(&rest), steps })
    }
}

/// The coordinator's end of one link: which positions the agent has.
#[derive(Clone, Debug, Default)]
pub struct Abridger {
    /// Apart from each other. There are several only if the link has skipped a round, as it does when it catches up newest first.
    carried: SmallVec<[Range<u64>; 1]>,
    kept_from: u64,
}

impl Abridger {
    /// Shortens a clone of a round's call, as far as the link's earlier calls allow. It must be sent before the next that is abridged.
    /// A call whose asked or held batches are no longer the round's own stays as it is.
    pub fn abridge(&mut self, call: &mut RollCall, round: &Abridgement) {
        if !batches(call).zip(batches(&round.whole)).take(NUMBERED_BATCHES).all(|(sent, own)| sent.is_clone_of(own)) {
            return;
        }
        self.kept_from = self.kept_from.max(round.kept_from);
        let mut left_out = Vec::new();
        for (index, (sent, own)) in batches_mut(call).zip(batches(&round.whole)).enumerate() {
            let short = round.short.iter().find(|short| short.index == index);
            if let Some(short) = short.filter(|short| sent.is_clone_of(own) && self.has_carried(&short.needs)) {
                *sent = short.rest.clone();
                left_out.push((index as u8, short.steps.clone()));
            }
        }
        self.note_carried(round.positions.clone());
        call.repeats = Some(Repeats { first: round.positions.start, kept_from: self.kept_from, left_out });
    }

    fn has_carried(&self, needs: &Range<u64>) -> bool {
        self.carried.iter().any(|run| run.start.max(self.kept_from) <= needs.start && needs.end <= run.end)
    }

    fn note_carried(&mut self, mut new: Range<u64>) {
        self.carried.retain(|run| {
            let touches = run.start <= new.end && new.start <= run.end;
            if touches {
                new = run.start.min(new.start)..run.end.max(new.end);
            }
            !touches && run.end > self.kept_from
        });
        self.carried.push(new);
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a roll call refers to a fingerprint that its link has not carried")]
pub struct UnknownPosition;

/// The agent's end of one link.
#[derive(Debug, Default)]
pub struct Restorer {
    /// By the position of the first fingerprint in each. A batch is unpacked only once a call refers to it, as few do.
    carried: BTreeMap<u64, Fingerprints>,
}

impl Restorer {
    /// Puts back what was left out of the link's next call. After an error the call must not be answered, and the link must end.
    pub fn restore(&mut self, call: &mut RollCall) -> Result<(), UnknownPosition> {
        let Some(Repeats { first, kept_from, left_out }) = call.repeats.take() else { return Ok(()) };
        if !left_out.is_sorted_by(|(one, _), (next, _)| one < next) {
            return Err(UnknownPosition);
        }
        for (index, steps) in left_out {
            let batch = batches_mut(call).nth(index.into()).ok_or(UnknownPosition)?;
            let mut all = self.look_up(first, &steps).ok_or(UnknownPosition)?;
            all.extend(batch.to_vec());
            // The stable sort merges the sorted runs that it finds.
            all.sort();
            *batch = all.into_iter().collect();
        }
        let mut position = first;
        for batch in batches(call).take(NUMBERED_BATCHES).filter(|batch| !batch.is_empty()) {
            self.carried.insert(position, batch.clone());
            position = position.checked_add(batch.len() as u64).ok_or(UnknownPosition)?;
        }
        while let Some(oldest) = self.carried.first_entry()
            && kept_from.saturating_sub(*oldest.key()) >= oldest.get().len() as u64
        {
            oldest.remove();
        }
        Ok(())
    }

    fn look_up(&mut self, first: u64, steps: &[u8]) -> Option<Vec<Fingerprint>> {
        let (mut found, mut start, mut listed) = (Vec::new(), first, Bytes::new());
        read_steps(first, steps, |position| {
            if position < start {
                let batch = self.carried.range_mut(..=position).next_back()?;
                (start, listed) = (*batch.0, batch.1.unpack());
            }
            let listed = listed.as_chunks::<{ Fingerprint::BYTES }>().0;
            found.extend(Fingerprint::read_all(listed.get(usize::try_from(position - start).ok()?)?));
            Some(())
        })?;
        Some(found)
    }
}

#[cfg(test)]
mod tests;
