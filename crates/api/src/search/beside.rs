//! What an answer says beside its matches: the undecided traces that a search for errors leaves out, and the retention.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use backtrail_model::Category;
use futures::future::join_all;
use serde_json::{Value, json};

use super::shard::{self, Question, Seek};
use super::tally::Tallies;
use super::{Bounds, Page, Terms, Unreachable};
use crate::Api;
use crate::error::Failure;
use crate::json::time_us;

/// It is no longer than a breakdown takes.
const COUNTING_TIME: Duration = Duration::from_secs(2);

impl Api {
    /// Adds `undecided` and `expired_before` to the answer. It counts while the answer is made, under that one's admission.
    pub(super) async fn with_asides(
        &self,
        (bounds, terms): (&Bounds, &Terms),
        is_first_page: bool,
        answer: impl Future<Output = Result<Value, Failure>>,
    ) -> Result<Value, Failure> {
        let is_for_errors = is_first_page && bounds.class == Some(Category::Error) && bounds.kind.is_none();
        let count = async { Ok(if is_for_errors { self.count_undecided(bounds, terms).await } else { Value::Null }) };
        let (mut answer, undecided) = futures::try_join!(answer, count)?;
        answer["undecided"] = undecided;
        answer["expired_before"] = json!(self.class_expiry_after(bounds.class, *bounds.active_unix_ns.start()));
        Ok(answer)
    }

    /// The time before which traces have expired, if it is later than this one.
    pub(crate) fn expiry_after(&self, unix_ns: u64) -> Option<String> {
        self.class_expiry_after(None, unix_ns)
    }

    fn class_expiry_after(&self, class: Option<Category>, unix_ns: u64) -> Option<String> {
        let shorter_by = class.map(|class| {
            let retentions = self.store.retentions();
            retentions.into_iter().max().unwrap_or_default() - retentions[class as usize]
        });
        let longest_us = Some(self.store.expired_before_unix_us()).filter(|&unix_us| unix_us > 0)?;
        let expired_before_us = longest_us.saturating_add(shorter_by.unwrap_or_default().as_micros() as u64);
        (unix_ns / 1000 < expired_before_us).then(|| time_us(expired_before_us))
    }

    async fn count_undecided(&self, bounds: &Bounds, terms: &Terms) -> Value {
        let (bounds, deadline) =
            (Bounds { class: Some(Category::Undecided), ..bounds.clone() }, Instant::now() + COUNTING_TIME);
        // A count scans the whole range, where a search skips to the class. So a search first looks for any.
        let (seek, mut unreachable) = (Seek::new(&bounds, terms, 1), Unreachable::default());
        let (found, floor, silent) = self
            .candidates(
                &seek,
                &mut Page::default(),
                &mut unreachable,
                &mut BTreeSet::new(),
                deadline - COUNTING_TIME / 2,
            )
            .await;
        if found.is_empty() && floor.is_none() {
            return json!({"count": 0, "exact": unreachable.0.is_empty() && silent.is_empty()});
        }
        let ask = |shard| shard::ask::<Tallies>(&*self.store, shard, Question::tally(&bounds, terms), deadline);
        let answers = join_all((0..self.store.shards()).map(ask)).await;
        let is_whole = |it: &Tallies| it.unconfirmed + it.unread == 0 && it.searched_back_to_unix_ns.is_none();
        let count: u64 = answers.iter().flatten().flat_map(|it| it.kinds.values()).map(|tally| tally.count).sum();
        json!({"count": count, "exact": answers.iter().all(|answer| answer.as_ref().is_ok_and(is_whole))})
    }
}
