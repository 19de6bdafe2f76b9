//! What coordinators have learned of routes. The store keeps it for their peers and successors.

use backtrail_model::{HostId, Text};
use serde::{Deserialize, Serialize};

/// One fact about a route. Lessons may be taken in any order, and more than once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lesson {
    /// One call had so many receivers in each of these services.
    Led { route: u64, receivers: Vec<(Text, u8)> },
    /// The route is no longer new, though it may lead unseen to these hosts.
    Known { route: u64, unheard: Vec<HostId> },
    /// As `Led`, of a call that was mirrored, retried or delivered again. The key covers one receiver's service too.
    Copied { key: u64, receivers: Vec<(Text, u8)> },
    /// Some call with a direct reply was copied, so such calls must be looked up too.
    DirectCallCopied,
}

/// Lessons in the order in which they were saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LessonPage {
    pub lessons: Vec<Lesson>,
    /// The next page begins after this version.
    pub read_version: u64,
}
