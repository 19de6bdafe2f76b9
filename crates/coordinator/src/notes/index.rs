//! The index of notes: which hosts have lately recorded each fingerprint.
//!
//! It gets 240 notes for each look-up, so adding is the cheap side: one touch of a table that fits in the cache, and eight bytes
//! in sequence. Each second's notes are a *generation*, which leaves whole, and hands its filter to the [past](super::past).

use std::collections::VecDeque;

use backtrail_model::fetch::fetch;
use backtrail_model::{Fingerprint, HostId};

use super::filter::Filter;
use crate::time::{Instant, LONG_AGO, Micros, millis};

const GENERATION: Micros = millis(1000);
/// An entry has the number of its batch, that of the entry before it in its bucket, and in what is left the fingerprint's top bits.
const FIELD_BITS: u32 = 22;
const FIELD: u64 = (1 << FIELD_BITS) - 1;
/// A trace has about this many notes, which share a bucket in any case.
const NOTES_A_BUCKET: usize = 12;
const FEWEST_BUCKETS: usize = 64;

#[derive(Debug)]
struct Generation {
    filter: Filter,
    is_open: bool,
    /// The host of each batch.
    senders: Vec<HostId>,
    /// The number of each bucket's newest entry, from one.
    heads: Vec<u32>,
    entries: Vec<u64>,
}

fn tag(fingerprint: Fingerprint) -> u64 {
    fingerprint.0 >> 20
}

impl Generation {
    fn bucket(&self, fingerprint: Fingerprint) -> usize {
        fingerprint.0 as usize & (self.heads.len() - 1)
    }

    fn room(&self) -> usize {
        ((4 * NOTES_A_BUCKET * self.heads.len()).min(FIELD as usize) - self.entries.len()).min(self.filter.room())
    }

    fn extend(&mut self, host: HostId, notes: &[Fingerprint]) {
        notes.iter().for_each(|&note| fetch(&self.heads[self.bucket(note)]));
        self.filter.extend(notes);
        let batch = self.senders.len() as u64;
        self.senders.push(host);
        for &note in notes {
            let bucket = self.bucket(note);
            let before = std::mem::replace(&mut self.heads[bucket], self.entries.len() as u32 + 1);
            self.entries.push((tag(note) << FIELD_BITS | batch) << FIELD_BITS | u64::from(before));
        }
    }

    /// Walks all the chains a step at a time, so that their cache misses overlap.
    fn find(&self, sought: &[Sought], found: &mut impl FnMut(HostId, u32)) {
        let mut walks = Vec::from_iter(sought.iter().map(|it| (it, self.heads[self.bucket(it.fingerprint)] as usize)));
        walks.retain(|&(_, number)| number > 0);
        while !walks.is_empty() {
            walks.iter().for_each(|&(_, number)| fetch(&self.entries[number - 1]));
            walks.retain_mut(|(it, number)| {
                let entry = self.entries[*number - 1];
                if entry >> (2 * FIELD_BITS) == tag(it.fingerprint) {
                    found(self.senders[(entry >> FIELD_BITS & FIELD) as usize], it.place);
                }
                *number = (entry & FIELD) as usize;
                *number > 0
            });
        }
    }
}

/// A trace of a round. Notes from before its root count too, since an application may have reused the ID.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sought {
    pub fingerprint: Fingerprint,
    pub place: u32,
}

#[derive(Debug)]
pub(super) struct Index {
    /// Oldest first.
    generations: VecDeque<Generation>,
    /// It has every note that came after this.
    pub whole_after: Instant,
    /// The memory of the last generation that left, whose pages are already mapped.
    spare: Vec<u64>,
}

impl Default for Index {
    fn default() -> Self {
        Self { generations: VecDeque::new(), whole_after: LONG_AGO, spare: Vec::new() }
    }
}

impl Index {
    pub(super) fn add(&mut self, host: HostId, mut notes: &[Fingerprint]) {
        while !notes.is_empty() {
            match self.generations.back_mut() {
                Some(last) if last.is_open && last.room() > 0 => {
                    let (taken, rest) = notes.split_at(notes.len().min(last.room()).min(256));
                    last.extend(host, taken);
                    notes = rest;
                }
                last => {
                    let buckets = last.as_ref().map_or(0, |it| it.entries.len() / NOTES_A_BUCKET).max(FEWEST_BUCKETS);
                    // One that is still open has filled before its time.
                    let traces = last.map_or(0, |it| it.filter.traces * if it.is_open { 8 } else { 5 } / 4);
                    self.generations.push_back(Generation {
                        filter: Filter::with_room_for(traces.min(FIELD as usize)),
                        is_open: true,
                        senders: Vec::new(),
                        heads: vec![0; buckets.next_power_of_two()],
                        entries: std::mem::take(&mut self.spare),
                    });
                }
            }
        }
    }

    /// Gives each host that has noted one of these, with that one's place. A pair may come twice, and rarely a needless one comes.
    pub(super) fn find(&self, sought: &[Sought], mut found: impl FnMut(HostId, u32)) {
        for generation in &self.generations {
            sought.chunks(128).for_each(|some| generation.find(some, &mut found));
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let bytes = |it: &Generation| size_of_val(&it.entries[..]) + size_of_val(&it.heads[..]) + it.filter.bytes();
        self.generations.iter().map(bytes).sum()
    }

    /// Gives up the notes from before that time, and further old ones while it has over `most_bytes`. Returns their filters.
    pub(super) fn review(&mut self, before: Instant, most_bytes: usize, now: Instant) -> Vec<Filter> {
        let mut aged = Vec::new();
        for generation in &mut self.generations {
            generation.filter.review(now);
            generation.is_open &= now - generation.filter.began_at < GENERATION;
        }
        while let Some(last_at) = self.generations.front().map(|oldest| oldest.filter.last_at())
            && (last_at < before || last_at <= now && self.bytes() > most_bytes)
            && let Some(oldest) = self.generations.pop_front()
        {
            (self.whole_after, self.spare) = (self.whole_after.max(last_at), oldest.entries);
            self.spare.clear();
            aged.push(oldest.filter);
        }
        if self.generations.is_empty() {
            self.spare = Vec::new();
        }
        aged
    }
}

#[test]
fn every_host_of_a_trace_is_found_until_the_index_says_that_it_has_passed_some_on() {
    use std::collections::BTreeSet;
    let (mut index, at) = (Index::default(), |trace: u32| Instant::START + millis(trace.into()));
    let fingerprint = |trace: u32| backtrail_model::ClusterKey(7).fingerprint(u128::from(trace).into());
    let (host, mut aged) = (|step: u32| HostId((step % 2_000).into()), Vec::new());
    for step in 0..5_000 {
        index.add(host(step), &Vec::from_iter((step.saturating_sub(11)..=step).map(fingerprint)));
        aged.extend(index.review(LONG_AGO, usize::MAX, at(step)));
    }
    for (most_bytes, kept) in [(usize::MAX, 4_900..=4_900), (300_000, 1_000..=3_200), (0, 0..=0)] {
        aged.extend(index.review(LONG_AGO, most_bytes, at(5_000)));
        let traces = (0..4_900).filter(|&trace| index.whole_after < at(trace));
        let sought = traces.clone().map(|place| Sought { fingerprint: fingerprint(place), place });
        let (sought, mut found) = (Vec::from_iter(sought), BTreeSet::new());
        index.find(&sought, |host, place| _ = found.insert((host, place)));
        assert!(found == traces.flat_map(|trace| (trace..trace + 12).map(move |step| (host(step), trace))).collect());
        assert!(kept.contains(&sought.len()) && index.bytes() <= most_bytes, "{}", sought.len());
    }
    assert!((0..5_000).all(|trace| aged.iter().any(|filter| filter.may_have(fingerprint(trace)))));
}
