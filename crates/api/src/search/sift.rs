//! Testing a shard's candidates on the shard's own node, a block at a time.
//!
//! Sifting only spares reads. A candidate that it cannot decide, for any reason, is read as if there were no sifting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use backtrail_model::TraceId;
use backtrail_pack::{Block, Extent, Part};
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

/// The entries to examine, by their block's part or else its pack's position, and then its offset.
type Blocks = BTreeMap<(Result<u32, u64>, u32), (Stored, Vec<Exhibit>)>;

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
            let sieve = self.sieve.take()?;
            let (trials, blocks) = self.locate(candidates).await;
            self.examine(sieve, trials, blocks).await
        };
        let outcomes = tokio::time::timeout_at(reply_at.into(), testing).await.ok().flatten();
        outcomes.unwrap_or_else(|| vec![None; candidates.len()])
    }

    /// Begins a trial for each candidate, and finds the entries of those that can be sifted.
    async fn locate(&self, candidates: &[Candidate]) -> (Vec<Trial>, Blocks) {
        let has_rulings = !self.store.docket(self.shard).is_ok_and(|docket| docket.last_position() == 0);
        let mut trials = Vec::from_iter(candidates.iter().map(|it| Trial::new(it.key.trace, 1, has_rulings)));
        let (lone, mut blocks, mut others) = (self.lone_seals(candidates).await, Blocks::new(), Vec::new());
        let mut add = |trial: usize, entry: Stored, is_seal: bool| {
            let (Extent { offset, len }, slot) = (entry.location.block, entry.location.slot);
            if len <= MOST_BLOCK_BYTES {
                let block = blocks.entry((entry.part().ok_or(entry.position), offset));
                block.or_insert((entry, Vec::new())).1.push(Exhibit { trial, slot, is_seal });
            }
        };
        for (place, candidate) in candidates.iter().enumerate() {
            match lone.get(&(candidate.position, candidate.key.trace)).filter(|_| candidate.revision == 1) {
                Some(&seal) => add(place, seal, true),
                None => others.push(place),
            }
        }
        let traces = Vec::from_iter(others.iter().map(|&place| candidates[place].key.trace));
        let histories = self.allowance.scheduler.read(self.reader.revisions(&traces)).await;
        for (place, revisions) in others.into_iter().zip(histories) {
            let (candidate, revisions) = (candidates[place], revisions.unwrap_or_default());
            let Some(revisions) = candidate.and_later(&revisions).map(|it| &revisions[..=it.start]) else { continue };
            let entries = Vec::from_iter(revisions.iter().flat_map(Revision::entries).take(MOST_ENTRIES + 1));
            // A sequel's evidence is joined to its earlier stay's.
            if entries.len() <= MOST_ENTRIES && !revisions.iter().any(|revision| revision.begins_sequel) {
                let is_ruled = revisions.last().is_some_and(|last| last.changes().next().is_some());
                trials[place] = Trial::new(candidate.key.trace, entries.len(), is_ruled);
                entries.into_iter().rev().enumerate().for_each(|(nth, entry)| add(place, entry, nth == 0));
            }
        }
        (trials, blocks)
    }

    /// The seals in the candidates' commits that are their traces' only entries, by position and trace. A commit's directory
    /// costs far less than looking up each of its traces.
    async fn lone_seals(&self, candidates: &[Candidate]) -> HashMap<(u64, TraceId), Stored> {
        let mut positions = Vec::from_iter(candidates.iter().filter(|it| it.revision == 1).map(|it| it.position));
        positions.sort_unstable();
        positions.dedup();
        let mut seals = HashMap::with_capacity_and_hasher(candidates.len(), <_>::default());
        let runs = positions.chunk_by(|one, next| one + 1 == *next);
        for run in Vec::from_iter(runs.flat_map(|run| run.chunks(COMMITS_AT_ONCE))) {
            let commits = self.store.commits(self.shard, run[0].saturating_sub(1), run.len());
            for commit in self.allowance.scheduler.read_in_bulk(commits).await.unwrap_or_default() {
                let position = commit.position;
                let lone = commit.seals().unwrap_or_default().into_iter().map(|(entry, _)| entry);
                let lone = lone.filter(|entry| entry.part == Part::Seal { base: 0, chunks: 0 });
                seals.extend(lone.map(|it| ((position, it.trace), Stored { position, location: it.location })));
            }
        }
        seals
    }

    /// Takes the last block first, so that each revision's seal comes before its other entries.
    async fn examine(
        &mut self,
        mut sieve: Sieve,
        mut trials: Vec<Trial>,
        mut blocks: Blocks,
    ) -> Option<Vec<Option<bool>>> {
        while !blocks.is_empty() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BYTES_AT_ONCE
                && let Some((_, (entry, exhibits))) = blocks.pop_last()
            {
                bytes += entry.location.block.len as usize;
                batch.push((entry, exhibits));
            }
            batch.reverse();
            let entries = Vec::from_iter(batch.iter().map(|&(entry, _)| entry));
            let (read, allowance) = (self.read(&entries).await, self.allowance.clone());
            (sieve, trials) = blocking(move || {
                allowance.scan(|| {
                    for (bytes, (_, exhibits)) in read.into_iter().zip(batch).rev() {
                        let block = bytes.and_then(|bytes| Block::open(&bytes).ok());
                        block.map(|block| sieve.examine(&block, &exhibits, &mut trials));
                    }
                });
                (sieve, trials)
            })
            .await;
        }
        self.sieve = Some(sieve);
        Some(trials.iter().map(Trial::is_met).collect())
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
