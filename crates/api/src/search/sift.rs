//! Testing a shard's candidates on the shard's own node, a block at a time.
//!
//! Sifting only spares reads. A candidate that it cannot decide, for any reason, is read as if there were no sifting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use backtrail_model::TraceId;
use backtrail_pack::{Directory, Entry, Extent, Part};
use backtrail_query::{Exhibit, Sieve, Terms, Trial};
use foldhash::HashMap;
use futures::future::join_all;

use super::index::COMMITS_AT_ONCE;
use super::scheduler::Allowance;
use super::shard::{Candidate, Candidates};
use crate::reader::{Reader, blocking};
use crate::{Revision, Store, Stored};

/// A larger trace is left to a reader, which bounds its memory and stops at the first match.
const MOST_ENTRIES: usize = 32;
const MOST_BLOCK_BYTES: u32 = 1 << 20;
/// About this many bytes of blocks are read together, and then tested in one turn.
const BYTES_AT_ONCE: usize = 1 << 20;
/// Reading this much of a pack costs about as much as looking up a candidate and reading its block.
const BYTES_FOR_A_CANDIDATE: usize = 128 << 10;

/// The entries to examine, by their block's part or else its pack's position, and then its offset.
type Blocks = BTreeMap<(Result<u32, u64>, u32), (Stored, Vec<Exhibit>)>;

/// The test of some candidates, each of which has the same place in `trials` and `is_located`.
struct Work {
    sieve: Sieve,
    trials: Vec<Trial>,
    is_located: Vec<bool>,
    /// What is yet to be read.
    blocks: Blocks,
}

impl Work {
    fn add(&mut self, trial: usize, entry: Stored, is_seal: bool) {
        let (Extent { offset, len }, slot) = (entry.location.block, entry.location.slot);
        if len <= MOST_BLOCK_BYTES {
            let block = self.blocks.entry((entry.part().ok_or(entry.position), offset));
            block.or_insert((entry, Vec::new())).1.push(Exhibit { trial, slot, is_seal });
        }
    }

    /// `places` has the candidates whose first revision is in the pack. If a trace has two entries there, only a lookup can tell
    /// which one became the revision.
    fn examine_pack(&mut self, position: u64, pack: &[u8], places: &HashMap<TraceId, usize>) {
        let Ok(Directory { entries, .. }) = Directory::parse(pack) else { return };
        let mut counts = HashMap::<TraceId, u32>::with_capacity_and_hasher(entries.len(), <_>::default());
        entries.iter().for_each(|entry| *counts.entry(entry.trace).or_default() += 1);
        let exhibit = |entry: &Entry| {
            let is_lone = entry.part == (Part::Seal { base: 0, chunks: 0 }) && counts[&entry.trace] == 1;
            Some(Exhibit {
                trial: *places.get(&entry.trace).filter(|_| is_lone)?,
                slot: entry.location.slot,
                is_seal: true,
            })
        };
        for same in entries.chunk_by(|one, next| one.location.block == next.location.block) {
            let (exhibits, location) = (Vec::from_iter(same.iter().filter_map(exhibit)), same[0].location);
            exhibits.iter().for_each(|exhibit| self.is_located[exhibit.trial] = true);
            if exhibits.is_empty() || location.block.len > MOST_BLOCK_BYTES {
                continue;
            }
            // Another shard may have the block, and another replica a copy that is not damaged.
            if location.block.of(pack).and_then(|block| self.sieve.examine(block, &exhibits, &mut self.trials)).is_err()
            {
                self.blocks.insert((Err(position), location.block.offset), (Stored { position, location }, exhibits));
            }
        }
    }
}

/// One question's sifting of one shard.
pub(super) struct Sifter<'a> {
    store: &'a dyn Store,
    reader: &'a Reader,
    shard: u32,
    allowance: &'a Allowance,
    /// `None` once time has run out.
    sieve: Option<Sieve>,
}

impl<'a> Sifter<'a> {
    pub fn new(store: &'a Arc<dyn Store>, reader: &'a Reader, shard: u32, terms: &Terms, time: &'a Allowance) -> Self {
        Self { store: &**store, reader, shard, allowance: time, sieve: Some(Sieve::new(terms)) }
    }

    pub fn has_time(&self) -> bool {
        self.sieve.is_some() && Instant::now() < self.allowance.scan_until
    }

    /// Drops the candidates that differ, greatest first, until `wanted` are left or time is up. It raises the floor to where it
    /// stopped, which is never above the first candidate.
    pub async fn sift(&mut self, candidates: &mut Candidates, wanted: usize) {
        let mut all = std::mem::take(&mut candidates.found);
        all.sort_unstable_by(|one, other| other.cmp(one));
        // A commit's candidates share blocks, so they are tested together, however far apart their keys are.
        let mut untested = HashMap::<u64, Vec<usize>>::default();
        all.iter().enumerate().for_each(|(place, it)| untested.entry(it.position).or_default().push(place));
        let (mut differs, mut commits) = (vec![false; all.len()], 1);
        for (place, candidate) in all.iter().enumerate() {
            let is_untested = untested.contains_key(&candidate.position);
            let last = all[..place].last().map(|last| last.key).filter(|&last| last != candidate.key);
            if last.is_some() && (candidates.found.len() >= wanted || is_untested && !self.has_time()) {
                candidates.floor = last;
                return;
            } else if is_untested {
                let places = all[place..].iter().filter_map(|next| untested.remove(&next.position)).take(commits);
                let places = Vec::from_iter(places.flatten());
                let outcomes = self.test(&Vec::from_iter(places.iter().map(|&place| all[place]))).await;
                places.into_iter().zip(outcomes).for_each(|(place, is_met)| differs[place] = is_met == Some(false));
                commits = COMMITS_AT_ONCE.min(2 * commits);
            }
            candidates.found.extend((!differs[place]).then_some(candidate));
        }
    }

    /// For each candidate, whether it meets the terms, apart from their `cause`. `None` where only a read can tell.
    pub async fn test(&mut self, candidates: &[Candidate]) -> Vec<Option<bool>> {
        let reply_at = self.allowance.reply_at();
        let testing = async {
            let has_rulings = !self.store.docket(self.shard).is_ok_and(|docket| docket.last_position() == 0);
            let trials = Vec::from_iter(candidates.iter().map(|it| Trial::new(it.key.trace, 1, has_rulings)));
            let is_located = vec![false; candidates.len()];
            let work = Work { sieve: self.sieve.take()?, trials, is_located, blocks: Blocks::new() };
            let mut work = self.examine_packs(candidates, work).await;
            self.look_up(candidates, &mut work).await;
            let Work { sieve, trials, .. } = self.examine_blocks(work).await;
            self.sieve = Some(sieve);
            Some(trials.iter().map(Trial::is_met).collect())
        };
        let outcomes = tokio::time::timeout_at(reply_at.into(), testing).await.ok().flatten();
        outcomes.unwrap_or_else(|| vec![None; candidates.len()])
    }

    /// Reads the packs that have many first revisions among the candidates, and tests those that have only one entry.
    async fn examine_packs(&self, candidates: &[Candidate], mut work: Work) -> Work {
        let mut by_position = BTreeMap::<u64, HashMap<TraceId, usize>>::new();
        for (place, candidate) in candidates.iter().enumerate().filter(|(_, candidate)| candidate.revision == 1) {
            by_position.entry(candidate.position).or_default().insert(candidate.key.trace, place);
        }
        while !by_position.is_empty() {
            let wanted = by_position.iter().map(|(&position, places)| (position, places.len() * BYTES_FOR_A_CANDIDATE));
            let wanted = Vec::from_iter(wanted.take(COMMITS_AT_ONCE));
            let packs = self.allowance.scheduler.read_in_bulk(self.store.packs(self.shard, &wanted)).await;
            let read = packs.into_iter().filter_map(|pack| by_position.pop_first().zip(pack));
            let read = Vec::from_iter(read);
            let examine = |work: &mut Work| {
                read.into_iter().for_each(|((position, places), pack)| work.examine_pack(position, &pack, &places));
            };
            work = self.in_turn(work, examine).await;
        }
        work
    }

    /// Finds the entries of the candidates that are not yet located, if they can be sifted.
    async fn look_up(&self, candidates: &[Candidate], work: &mut Work) {
        let others = Vec::from_iter((0..candidates.len()).filter(|&place| !work.is_located[place]));
        let traces = Vec::from_iter(others.iter().map(|&place| candidates[place].key.trace));
        let histories = self.allowance.scheduler.read(self.reader.revisions(&traces)).await;
        for (place, revisions) in others.into_iter().zip(histories) {
            let (candidate, revisions) = (candidates[place], revisions.unwrap_or_default());
            let Some(revisions) = candidate.and_later(&revisions).map(|it| &revisions[..=it.start]) else { continue };
            let entries = Vec::from_iter(revisions.iter().flat_map(Revision::entries).take(MOST_ENTRIES + 1));
            // A sequel's evidence is joined to its earlier stay's.
            if entries.len() <= MOST_ENTRIES && !revisions.iter().any(|revision| revision.begins_sequel) {
                let is_ruled = revisions.last().is_some_and(|last| last.changes().next().is_some());
                work.trials[place] = Trial::new(candidate.key.trace, entries.len(), is_ruled);
                entries.into_iter().rev().enumerate().for_each(|(nth, entry)| work.add(place, entry, nth == 0));
            }
        }
    }

    /// Takes the last block first, so that each revision's seal comes before its other entries.
    async fn examine_blocks(&self, mut work: Work) -> Work {
        while !work.blocks.is_empty() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BYTES_AT_ONCE
                && let Some((_, (entry, exhibits))) = work.blocks.pop_last()
            {
                bytes += entry.location.block.len as usize;
                batch.push((entry, exhibits));
            }
            batch.reverse();
            let read = self.read(&Vec::from_iter(batch.iter().map(|&(entry, _)| entry))).await;
            let examine = |work: &mut Work| {
                for (block, (_, exhibits)) in read.into_iter().zip(batch).rev() {
                    block.map(|block| work.sieve.examine(&block, &exhibits, &mut work.trials));
                }
            };
            work = self.in_turn(work, examine).await;
        }
        work
    }

    async fn in_turn(&self, mut work: Work, step: impl FnOnce(&mut Work) + Send + 'static) -> Work {
        let allowance = self.allowance.clone();
        blocking(move || {
            allowance.scan(|| step(&mut work));
            work
        })
        .await
    }

    /// The blocks of these entries, of which the moved ones come first.
    async fn read(&self, entries: &[Stored]) -> Vec<Option<bytes::Bytes>> {
        let scheduler = &self.allowance.scheduler;
        let (moved, logged) = entries.split_at(entries.partition_point(|entry| entry.part().is_some()));
        let parts = Vec::from_iter(logged.iter().map(|entry| (entry.position, entry.location.block)));
        let moved =
            join_all(Vec::from_iter(moved.iter().map(|entry| scheduler.read(entry.block(self.store, self.shard)))))
                .await;
        let logged = scheduler.read_in_bulk(self.store.read_once(self.shard, &parts)).await;
        moved.into_iter().chain(logged).map(Result::ok).collect()
    }
}
