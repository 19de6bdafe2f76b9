//! Sharing the work of the term index: a shard's leader reads the spans, and its followers copy its run.
//!
//! A copy only saves time. A follower that gets none, for whatever reason, reads the spans itself.

use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::index::View;
use super::segment::Commits;
use super::shard::{Question, ask};
use crate::Store;

/// A new run is not merged for this long, since only the run of a single segment can be copied.
pub(super) const OFFERED_FOR: Duration = Duration::from_secs(30);
/// How long a follower waits for the leader to index one segment.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(60);
const ASK_PATIENCE: Duration = Duration::from_secs(10);

/// What the leader has of one segment's terms.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Offer {
    /// The file of the segment's run.
    Ready(Bytes),
    Later,
    /// It has merged them with others, or its segments end at other commits.
    Never,
}

impl Offer {
    pub async fn ask_for(store: &dyn Store, shard: u32, segment: Commits) -> Self {
        ask(store, shard, Question::Terms(segment), Instant::now() + ASK_PATIENCE).await.unwrap_or(Self::Never)
    }
}

impl View {
    pub(super) fn offer(&self, segment: Commits) -> Offer {
        match self.runs.iter().find(|run| run.segments().binary_search(&segment).is_ok()) {
            Some(run) if run.segments().len() == 1 => run.export().map_or(Offer::Later, Offer::Ready),
            None if self.segments.iter().any(|own| own.commits() == segment) => Offer::Later,
            _ => Offer::Never,
        }
    }
}
