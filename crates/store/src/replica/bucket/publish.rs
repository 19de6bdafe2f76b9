//! How each group's leader keeps in the bucket what a [restore from it](crate::backup::published) needs.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_archive::{FIRST_VERSION, Mark, Marks};
use backtrail_node::throttled;
use openraft::LogIdOptionExt;

use super::LONGEST_PAUSE;
use crate::agreement::micros;
use crate::backup::published::{Published, Whole};
use crate::beat::{self, BEAT};
use crate::blocking;
use crate::disk::log::Base;
use crate::node::NodeBucket;
use crate::raft::Leader;
use crate::replica::Replica;
use crate::shard::Horizon;

const LONGEST_PERIOD: Duration = Duration::from_secs(60);
/// In a storm the fleet's state is tens of megabytes. It waits a period for each of these, up to ten.
const BYTES_A_PERIOD: usize = 4 << 20;

/// A group publishes at once when any of this changes.
pub(super) type News = (Leader, Option<u64>, Arc<Marks>);

/// Takes a shard's series away when its replica closes.
struct Gauges<'a>(&'a NodeBucket, String);

impl Drop for Gauges<'_> {
    fn drop(&mut self) {
        [&self.0.age, &self.0.overdue].into_iter().for_each(|gauge| _ = gauge.remove_label_values(&[&self.1]));
    }
}

impl Replica {
    pub(super) fn news(&self, leader: Leader) -> News {
        (leader, self.last_move().map(|(position, _)| position), self.marks())
    }

    pub(super) fn has_published(&self, news: &News) -> bool {
        self.shelving.published.lock().as_ref() == Some(news)
    }

    pub(super) async fn keep_publishing(self: &Arc<Self>) {
        let Some(settings) = &self.context.bucket else { return };
        let (mut pause, mut due_us) = (BEAT, 0_u64);
        let (mut gauges, mut lacks_since_us) = (None, None);
        loop {
            beat::next(pause).await;
            let is_able = self.context.view.cluster_version() >= FIRST_VERSION
                && self.context.layout().is_ok_and(|it| it.cluster.is_named() && !it.cluster.is_trial());
            let (Ok(leader), Ok(agreement), true) = (self.leadership(), self.agreement(), is_able) else {
                (gauges, lacks_since_us, *self.shelving.unswept_since_us.lock()) = (None, None, None);
                continue;
            };
            let (now_us, period) = (agreement.unix_us, settings.period().min(LONGEST_PERIOD));
            let news = self.news(leader);
            // The agreed time may jump back.
            if !self.has_published(&news) || !(due_us.saturating_sub(10 * micros(period))..due_us).contains(&now_us) {
                match Box::pin(self.publish(settings, &mut lacks_since_us)).await {
                    Ok(bytes) => {
                        let periods = bytes.div_ceil(BYTES_A_PERIOD).clamp(1, 10) as u64;
                        (pause, due_us) = (BEAT, now_us + periods * micros(period));
                        *self.shelving.published.lock() = Some(news);
                    }
                    Err(error) => {
                        pause = LONGEST_PAUSE.min(pause * 2);
                        throttled!(warn, group = self.group, %error, "a restore from the bucket would lack more");
                    }
                }
            }
            if let Some(since_us) = lacks_since_us.filter(|_| self.index.is_some()) {
                let Gauges(_, shard) = gauges.get_or_insert_with(|| Gauges(settings, self.group.to_string()));
                let oldest_us = self.marks().with(Mark::Deleted).map(|(_, unix_us)| unix_us).fold(since_us, u64::min);
                let seconds_since = |unix_us: u64| (now_us.saturating_sub(unix_us) / 1_000_000) as i64;
                settings.age.with_label_values(&[&shard]).set(seconds_since(since_us));
                let overdue = seconds_since(oldest_us.saturating_add(micros(settings.move_after)));
                let overdue = self.shelving.unswept_since_us.lock().map_or(0, seconds_since).max(overdue);
                settings.overdue.with_label_values(&[&shard]).set(overdue);
            }
        }
    }

    /// Returns the size of the group's state. `lacks_since_us` becomes the time from which the bucket lacks its commits, which is
    /// at best that of the oldest unmoved one until this leader has published.
    async fn publish(
        self: &Arc<Self>,
        to: &NodeBucket,
        lacks_since_us: &mut Option<u64>,
    ) -> Result<usize, Unavailable> {
        let (layout, replica) = (self.context.layout()?, self.clone());
        let since_us = match self.index {
            Some(_) => self.unmoved_since().await?,
            None => self.barrier().await.map(|_| self.context.now_us())?,
        };
        lacks_since_us.get_or_insert(since_us);
        let base = blocking(move || replica.base_without_log()).await;
        let whole = self.index.is_none().then(|| Whole::of(&layout, self.context.past()));
        let (bytes, published) = (base.state.len(), Published { base, lacks_since_us: since_us, whole });
        to.bucket
            .write_record(&Published::path(layout.cluster, self.group), layout.cluster_version, &published)
            .await?;
        *lacks_since_us = Some(since_us);
        Ok(bytes)
    }

    /// A base that ends with the last applied entry. A shard's has only the traces that have moved.
    fn base_without_log(&self) -> Base {
        if self.index.is_none() {
            return self.fleet_base();
        }
        let (_applying, last) = (self.applying.lock(), self.applied());
        self.base_with(last, Horizon { position: last.index().unwrap_or(0), ..self.horizon() })
    }
}
