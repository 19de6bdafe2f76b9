//! Serving a group's committed log to a [backup](crate::backup).

use std::sync::Arc;

use backtrail_api::Unavailable;
use openraft::LogIdOptionExt;

use super::Replica;
use crate::backup::Page;
use crate::raft::LogId;

impl Replica {
    /// What follows `after`, up to the position `through`. `None` if the group has gone on without that entry.
    pub async fn page(self: &Arc<Self>, after: Option<LogId>, through: u64) -> Result<Option<Page>, Unavailable> {
        if self.applied().index() < Some(through) {
            return Err(self.problem("is behind"));
        }
        if self.log.base_last().index() > after.index() {
            return Ok(Some(Page::Base(self.log.base())));
        }
        let entries = self.entries(after.next_index()..through.saturating_add(1)).await;
        let entries = entries.map_err(|error| self.problem(format!("cannot read its log: {error:?}")))?;
        let own = after.map(|after| self.log.log_id(after.index).ok_or_else(|| self.problem("has dropped the entry")));
        Ok((own.transpose()? == after).then_some(Page::Entries(entries)))
    }
}
