//! Reading the traces of some commits again, for what their filters cannot give back.

use std::collections::BTreeMap;

use backtrail_pack::{Block, Extent, PackError, Part};
use backtrail_query::{Extremes, outline_hashes};
use foldhash::HashSet;

use super::distinct::Distinct;
use super::index::COMMITS_AT_ONCE;
use super::outdated::{self, Restated};
use super::segment::Commits;
use super::skip::ANY_TERM;
use crate::reader::blocking;
use crate::{Api, Commit, Revision, Stored, Unavailable};

/// About this many bytes of blocks are read together and then opened together, which spares most changes of thread.
const BYTES_AT_ONCE: usize = 2 << 20;
/// The terms that a segment's revisions inherit from before it are listed until their filters add up to this. A large
/// trace with many revisions would otherwise be listed in full for each of them.
const MOST_INHERITED_BYTES: u64 = 3 << 20;

/// The slots to index, by their block's position, offset and length.
type Blocks = BTreeMap<(u64, u32, u32), Vec<u32>>;

/// What some rows hold, with all that their revisions inherit.
pub(super) struct Harvest {
    /// Of the terms and outlines, if they are wanted.
    hashes: Option<Distinct>,
    pub extremes: Extremes,
    /// The sources that the extremes have.
    sources: HashSet<u64>,
}

impl Harvest {
    pub fn for_term_index() -> Self {
        Self { hashes: Some(Distinct::new()), ..Self::extending(Extremes::default()) }
    }

    pub fn extending(extremes: Extremes) -> Self {
        Self { hashes: None, extremes, sources: HashSet::default() }
    }

    /// All that the term index lists.
    pub fn into_hashes(self) -> Vec<u64> {
        let mut hashes = self.hashes.unwrap_or_else(Distinct::new);
        self.extremes.hashes(&mut |hash| hashes.insert(hash));
        hashes.into_sorted()
    }

    fn insert(&mut self, hash: u64) {
        self.hashes.iter_mut().for_each(|hashes| hashes.insert(hash));
    }

    fn add(&mut self, block: &Block, slots: Vec<u32>) -> Result<(), PackError> {
        self.extremes.add(block, &slots, &mut self.sources)?;
        self.hashes.as_mut().map_or(Ok(()), |hashes| block.terms(slots, &mut |hash| hashes.insert(hash)))
    }
}

impl Api {
    /// Adds the rows of these commits.
    pub(super) async fn harvest(
        &self,
        shard: u32,
        (start, through): Commits,
        mut harvest: Harvest,
    ) -> Result<Harvest, Unavailable> {
        let (mut after, mut inherited_bytes) = (start, 0);
        let (mut read, mut blocks) = (HashSet::default(), Blocks::new());
        while after < through {
            let commits = self.store.commits(shard, after, COMMITS_AT_ONCE).await?;
            after =
                commits.last().ok_or_else(|| Unavailable("the replica is behind its search index".into()))?.position;
            for commit in commits.iter().filter(|commit| commit.position <= through) {
                for (entry, is_earlier) in self.entries_to_harvest(shard, commit, &mut harvest).await? {
                    if !read.insert((entry.position, entry.location.note)) {
                        continue;
                    }
                    let is_inherited = is_earlier && entry.position <= start;
                    inherited_bytes += if is_inherited { u64::from(entry.location.note.len) } else { 0 };
                    if is_inherited && inherited_bytes > MOST_INHERITED_BYTES {
                        harvest.insert(ANY_TERM);
                        harvest.extremes.give_up();
                    } else {
                        let Extent { offset, len } = entry.location.block;
                        blocks.entry((entry.position, offset, len)).or_default().push(entry.location.slot);
                    }
                }
                if blocks.keys().map(|&(.., len)| len as usize).sum::<usize>() >= BYTES_AT_ONCE {
                    harvest = self.harvest_blocks(shard, std::mem::take(&mut blocks), harvest).await?;
                }
            }
        }
        self.harvest_blocks(shard, blocks, harvest).await
    }

    async fn harvest_blocks(
        &self,
        shard: u32,
        mut blocks: Blocks,
        mut harvest: Harvest,
    ) -> Result<Harvest, Unavailable> {
        while !blocks.is_empty() {
            let (mut parts, mut slots, mut bytes) = (Vec::new(), Vec::new(), 0);
            while bytes < 2 * BYTES_AT_ONCE
                && let Some(((position, offset, len), wanted)) = blocks.pop_first()
            {
                parts.push((position, Extent { offset, len }));
                slots.push(wanted);
                bytes += len as usize;
            }
            let read = self.store.read_once(shard, &parts).await;
            let add = move || {
                for (block, slots) in read.into_iter().zip(slots) {
                    harvest.add(&Block::open(&block?)?, slots)?;
                }
                Ok::<_, Unavailable>(harvest)
            };
            harvest = blocking(add).await?;
        }
        Ok(harvest)
    }

    /// The entries of the revisions that a commit made. These include the entries of the trace's earlier revisions,
    /// which come with `true`. Adds the hashes of the revisions' outlines.
    async fn entries_to_harvest(
        &self,
        shard: u32,
        commit: &Commit,
        harvest: &mut Harvest,
    ) -> Result<Vec<(Stored, bool)>, Unavailable> {
        let (mut entries, mut traces, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
        let seals = commit.seals()?;
        let restated = Restated::of(&*self.store, shard, commit, &seals).await?;
        for ((entry, number), restated) in seals.into_iter().zip(restated) {
            outline_hashes(&restated.outline).for_each(|hash| harvest.insert(hash));
            entries.push((Stored { position: commit.position, location: entry.location }, false));
            if entry.part != (Part::Seal { base: 0, chunks: 0 }) {
                traces.push(entry.trace);
                numbers.push((number as usize, restated.outline));
            }
        }
        if !traces.is_empty() {
            let histories = self.store.current_revisions(shard, &traces).await?;
            for ((number, mut outline), revisions) in numbers.into_iter().zip(histories) {
                // A current replica lacks a revision only if its trace's start has expired, or has moved to the bucket.
                let Some([earlier @ .., own]) = revisions.get(..number) else {
                    if self.store.moved().is_some() {
                        harvest.insert(ANY_TERM);
                        harvest.extremes.give_up();
                    }
                    continue;
                };
                outdated::rename(&mut outline, (&*self.store, &self.old_names), shard, revisions.get(..number)).await?;
                outline_hashes(&outline).for_each(|hash| harvest.insert(hash));
                entries.extend(own.chunks.iter().map(|&entry| (entry, false)));
                entries.extend(earlier.iter().flat_map(Revision::entries).map(|entry| (entry, true)));
            }
        }
        Ok(entries)
    }
}
