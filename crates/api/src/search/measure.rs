//! The [`Extremes`] of the rows that the term index lacks, in the memory of their shard's leader.
//!
//! The term index lacks a shard's last two minutes and its unfinished segment, which may be all of a small store. Measuring those
//! rows reads them one more time, so only a calm node does it. A search sifts the rows that have not been measured.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_node::throttled;
use backtrail_query::Extremes;
use foldhash::HashMap;

use super::harvest::Harvest;
use super::index::View;
use super::segment::Commits;
use crate::{Api, Unavailable};

/// A node is calm once its index has grown more slowly than this for a while. It is about 2,500 traces a second.
const CALM_BYTES_PER_US: u64 = 3;
const CALM_AFTER_US: u64 = 10_000_000;
/// Only a shard's newest segments are measured. A calm node has no more that wait for the term index.
const MOST_SEGMENTS: usize = 8;
const RETRY_AFTER_US: u64 = 60_000_000;

/// By the position that their segment or draft follows.
pub(super) type Measurements = BTreeMap<u64, Arc<Measured>>;

pub(super) struct Measured {
    /// Later rows have not been measured.
    pub through: u64,
    pub extremes: Extremes,
}

/// Its times are the store's.
pub(super) struct Measurer {
    /// When it last looked at the size of the index, and that size.
    looked: (u64, u64),
    calm_from_unix_us: u64,
    /// For each shard that could not be measured, when to try again.
    retries: HashMap<u32, u64>,
}

impl Measurer {
    pub fn new(api: &Api) -> Self {
        let now_unix_us = api.store.now_unix_us();
        Self { looked: (now_unix_us, 0), calm_from_unix_us: now_unix_us + CALM_AFTER_US, retries: <_>::default() }
    }

    /// Measures at most one segment or draft of each shard. True if there are more.
    pub async fn round(&mut self, api: &Api) -> bool {
        let (now_unix_us, bytes) = (api.store.now_unix_us(), &api.index.bytes);
        let bytes = bytes.written.load(Relaxed) + bytes.drafted.load(Relaxed);
        let (looked_unix_us, before) = self.looked;
        // Commits come in bursts, so a rate is taken over at least a second.
        let passed_us = now_unix_us.abs_diff(looked_unix_us);
        if bytes.saturating_sub(before) > CALM_BYTES_PER_US * passed_us.max(1_000_000) {
            (self.looked, self.calm_from_unix_us) = ((now_unix_us, bytes), now_unix_us + CALM_AFTER_US);
        } else if passed_us >= 1_000_000 {
            self.looked = (now_unix_us, bytes);
        }
        if now_unix_us < self.calm_from_unix_us {
            return false;
        }
        self.retries.retain(|_, &mut retry_unix_us| now_unix_us < retry_unix_us);
        let mut has_more = false;
        for replica in api.store.replicas().into_iter().filter(|replica| replica.leads) {
            let shard = replica.shard;
            if self.retries.contains_key(&shard) {
                continue;
            }
            match measure(api, shard).await {
                Ok(more) => has_more |= more,
                Err(error) => {
                    throttled!(warn, shard, %error, "the newest traces could not be measured, so searches read them");
                    self.retries.insert(shard, now_unix_us + RETRY_AFTER_US);
                }
            }
        }
        has_more
    }
}

/// Measures one of the shard's segments, or else its draft. True if there are more.
async fn measure(api: &Api, shard: u32) -> Result<bool, Unavailable> {
    let View { segments, draft, runs, mut measured, .. } = api.index.view(shard).await?;
    let is_indexed = |commits: &Commits| runs.iter().any(|run| run.segments().binary_search(commits).is_ok());
    let newest = segments.iter().rev().take(MOST_SEGMENTS).map(|segment| segment.commits());
    let unindexed =
        Vec::from_iter([(draft.after, draft.through)].into_iter().chain(newest.filter(|it| !is_indexed(it))));
    measured.retain(|&after, it| unindexed.iter().any(|commits| commits.0 == after && commits.1 >= it.through));
    let start = |after: u64| measured.get(&after).map_or(after, |it| it.through);
    let mut lacking = Vec::from_iter(unindexed.into_iter().filter(|&(after, through)| start(after) < through));
    // The draft always has news, so it comes last.
    if let Some((after, through)) = lacking.pop() {
        let so_far = measured.get(&after).map(|it| it.extremes.clone()).unwrap_or_default();
        let extremes = api.harvest(shard, (start(after), through), Harvest::extending(so_far)).await?.extremes;
        measured.insert(after, Measured { through, extremes }.into());
    }
    api.index.set_measured(shard, measured).await;
    Ok(!lacking.is_empty())
}
