//! Memos whose signer is not trusted, as after its key was revoked, while the store's cluster version is too early to endorse any.
//!
//! They may be the only witnesses of a rollback, and they may be forged. So they count only if no trusted memo comes, once in a
//! process, and only to have the store check one commit of each group. A forgery can so cause a doubt, and nothing else.

use std::collections::BTreeMap;
use std::time::Instant;

use super::memos::FIRST_MEMO_WAIT;
use crate::Group;
use crate::cluster_id::ClusterId;
use crate::generation::Generation;
use crate::view::Commit;

/// A group notes a loss in a later generation than the commit's, so it must not be sent far into the future.
const MOST_AHEAD_S: u64 = 3600;

#[derive(Default)]
pub(super) enum Untrusted {
    #[default]
    None,
    Waiting(Instant, BTreeMap<(ClusterId, Group), Commit>),
    Closed,
}

impl Untrusted {
    pub fn add(&mut self, cluster: ClusterId, group: Group, commit: Commit) {
        if matches!(self, Self::None) {
            *self = Self::Waiting(Instant::now(), BTreeMap::new());
        }
        if let Self::Waiting(_, commits) = self
            && Generation::of(commit.term).start_unix_s() <= crate::unix_us() / 1_000_000 + MOST_AHEAD_S
        {
            commits.entry((cluster, group)).and_modify(|known| *known = commit.max(*known)).or_insert(commit);
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self, Self::Waiting(..))
    }

    /// The commits, once a trusted memo has had its time to come.
    pub fn take_due(&mut self) -> BTreeMap<(ClusterId, Group), Commit> {
        let due = match self {
            Self::Waiting(since, commits) if since.elapsed() > FIRST_MEMO_WAIT => std::mem::take(commits),
            _ => return BTreeMap::new(),
        };
        *self = Self::Closed;
        due
    }
}
