//! What a search means. Store nodes test stored traces with this crate, and coordinators their [`drafts`].

mod bounds;
pub mod drafts;
mod extremes;
mod sieve;
pub mod slices;
mod terms;
pub mod traceql;

use backtrail_model::TraceId;
pub use bounds::{Bounds, Hashes, Judgement, all_of, outline_hashes};
pub use extremes::{Extremes, Reach, Reaches};
use serde::{Deserialize, Serialize};
pub use sieve::{Exhibit, Sieve, Trial};
pub use terms::{Seen, Terms};

/// Begins what a count by host shows for a call that reached no host. No host's name has a space.
pub const NO_ANSWER: &str = "no answer from ";

/// A trace's place in the results, which come greatest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// See [`backtrail_pack::Outline::listed_unix_ns`]. In a search for the longest traces it is the duration.
    pub unix_ns: u64,
    pub trace: TraceId,
}

impl Key {
    #[inline]
    pub fn of(trace: TraceId, outline: &backtrail_pack::Outline) -> Self {
        Self { unix_ns: outline.listed_unix_ns(), trace }
    }
}
