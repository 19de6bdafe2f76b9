//! The fate of every request, from the polls and the store's index, since a large run can read back only a sample.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use backtrail_model::TraceId;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::time::Instant;

use super::Promise;
use super::audit::{Audit, Audited, Fate, Outcome};
use super::deadlines::{DEADLINE_MS, complete_after_ms};
use crate::api::{Api, Stamp};
use crate::load::{Key, Load};
use crate::random::mix;
use crate::truth::{NEVER, Page};

/// So many of the requests that missed their deadline are read back before any other, and explained.
pub const MAX_SUSPECTS: usize = 500;
/// The store is asked when it committed so many of the requests: those whose pins or later revisions are in doubt, and those seen last.
const MAX_STAMPED: usize = 100_000;
const MAX_UNFLAGGED_CHECKED: u64 = 4_000_000;
const LOOKUPS_AT_ONCE: usize = 24;
const LOOKUP_TRIES: usize = 5;

impl Audit {
    /// Every flagged request in order of key, as stored if a poll found it and as missing if none did.
    pub async fn census(self: &Arc<Self>) -> Result<Vec<Outcome>> {
        let audit = self.clone();
        let count = move || {
            let of_page = |page: &&Page| {
                let keys: Vec<Key> = page.keys().collect();
                let requests: Vec<_> = keys.iter().map(|&key| audit.subject.schedule.request(key)).collect();
                let fate =
                    |key| if audit.watched.sighting(key).readable_ms == NEVER { Fate::Missing } else { Fate::Stored };
                let cases = keys.iter().zip(audit.cases(&keys, &requests));
                cases.filter_map(|(&key, case)| audit.outcome(key, &case, fate(key))).collect::<Vec<_>>()
            };
            let pages: Vec<&Page> = audit.watched.book.pages.values().collect();
            pages.par_iter().flat_map_iter(of_page).collect()
        };
        Ok(tokio::task::spawn_blocking(count).await?)
    }

    pub fn is_miss(&self, outcome: &Outcome) -> bool {
        complete_after_ms(outcome, self.watched.sighting(outcome.key)) > DEADLINE_MS
    }

    /// Misses, in order of key. Where there are too many, those that the faults and the load explain least.
    pub(super) fn suspects(&self, outcomes: &[Outcome]) -> Vec<Key> {
        let rank = |outcome: &Outcome| {
            let sighting = self.watched.sighting(outcome.key);
            let may_be_refused = self.circumstances.refuses && sighting.readable_ms == NEVER;
            let has_gap = !self.circumstances.harms.is_empty()
                && sighting.readable_ms.saturating_sub(sighting.fired_ms) <= DEADLINE_MS;
            let excuses = [may_be_refused, has_gap, !outcome.has_live_trigger(), outcome.is_harmed];
            (excuses, mix(outcome.key.bits(), 0), outcome.key)
        };
        let mut misses: Vec<_> = outcomes.iter().filter(|outcome| self.is_miss(outcome)).map(rank).collect();
        misses.par_sort_unstable();
        let mut keys: Vec<Key> = misses.into_iter().take(MAX_SUSPECTS).map(|(.., key)| key).collect();
        keys.sort_unstable();
        keys
    }

    /// Asks the store nodes about `keys`, a batch at a time.
    async fn look_up<T>(&self, keys: &[Key], ask: impl AsyncFn(&[TraceId]) -> Result<Vec<T>>) -> Result<Vec<T>> {
        let batch = async |keys: &[Key]| {
            let traces: Vec<TraceId> = keys.iter().map(|&key| self.subject.schedule.trace(key)).collect();
            for _ in 1..LOOKUP_TRIES {
                if let Ok(answers) = ask(&traces).await {
                    return Ok(answers);
                }
            }
            ask(&traces).await
        };
        // In no order, so that one slow answer holds up no others.
        let numbered = async |(number, keys)| anyhow::Ok((number, batch(keys).await?));
        let batches = stream::iter(keys.chunks(Api::MAX_BULK).enumerate()).map(numbered);
        let answers: BTreeMap<usize, Vec<T>> = batches.buffer_unordered(LOOKUPS_AT_ONCE).try_collect().await?;
        Ok(answers.into_values().flatten().collect())
    }

    async fn are_indexed(&self, keys: &[Key]) -> Result<Vec<bool>> {
        let statuses = self.look_up(keys, async |traces| self.subject.statuses(traces).await).await?;
        Ok(statuses.into_iter().map(|status| status.readable).collect())
    }

    pub(super) async fn stamps(&self, keys: &[Key]) -> Result<Vec<Vec<Stamp>>> {
        let stamps = self.look_up(keys, async |traces| self.subject.stamps(traces).await).await?;
        Ok(stamps.into_iter().map(Option::unwrap_or_default).collect())
    }

    /// Gives a fate to the requests that were not read back. Those that the polls found are asked for too, since an
    /// acknowledged trace must stay.
    pub(super) async fn complete(&self, audited: &mut Audited) -> Result<()> {
        let has_refused = !audited.refusals.is_empty();
        let unread: Vec<&mut Outcome> = audited.outcomes.iter_mut().filter(|outcome| !outcome.is_read).collect();
        let indexed = self.are_indexed(&Vec::from_iter(unread.iter().map(|outcome| outcome.key))).await?;
        // The quick lookup may come from a replica that is behind, so an absence that would be a violation is confirmed.
        let may_be_absent = |outcome: &Outcome| outcome.fate != Fate::Stored && self.circumstances.refuses;
        let doubts =
            unread.iter().zip(&indexed).filter(|(outcome, is_indexed)| !**is_indexed && !may_be_absent(outcome));
        let doubts: Vec<Key> = doubts.map(|(outcome, _)| outcome.key).collect();
        let stamps = self.stamps(&doubts).await?;
        for (outcome, is_indexed) in unread.into_iter().zip(indexed) {
            let is_stamped = || doubts.binary_search(&outcome.key).is_ok_and(|place| !stamps[place].is_empty());
            let (fate, problem) = match (is_indexed || is_stamped(), outcome.fate) {
                (true, _) => (Fate::Stored, None),
                (_, Fate::Stored) if self.may_have_expired(outcome.key, self.subject.clock.ms()) => {
                    (Fate::Expired, None)
                }
                (_, Fate::Stored) => (Fate::Missing, Some((Promise::Durable, "acknowledged trace not in the index"))),
                _ if !outcome.is_owed => (Fate::Missing, None),
                // The ledger must have counted it.
                _ if self.circumstances.refuses => (Fate::Refused, None),
                _ if has_refused => (Fate::Refused, Some((Promise::Scenario, "refused"))),
                _ => (Fate::Missing, Some((Promise::Scenario, "not stored"))),
            };
            outcome.fate = fate;
            if let Some((promise, kind)) = problem {
                audited.findings.add(promise, kind, self.subject.schedule.trace(outcome.key).to_string());
            }
        }

        let mut stored: Vec<&mut Outcome> = audited.outcomes.iter_mut().filter(|o| o.fate == Fate::Stored).collect();
        let unsure = self.watched.pins.iter().filter(|probe| probe.last_missing_ms(0) != probe.last_missing_ms(NEVER));
        let unsure: HashSet<Key> = unsure.map(|probe| probe.key).collect();
        if stored.len() > MAX_STAMPED {
            stored.select_nth_unstable_by_key(MAX_STAMPED, |outcome| {
                let sighting = self.watched.sighting(outcome.key);
                let is_whole_later = outcome.whole_revision > 1 && sighting.complete_ms == NEVER;
                Reverse((
                    is_whole_later || unsure.contains(&outcome.key),
                    sighting.readable_ms.saturating_sub(sighting.fired_ms),
                ))
            });
            stored.truncate(MAX_STAMPED);
        }
        let keys: Vec<Key> = stored.iter().map(|outcome| outcome.key).collect();
        for (outcome, stamps) in stored.into_iter().zip(self.stamps(&keys).await?) {
            let committed_ms =
                |place| stamps.get(place).map_or(NEVER, |at: &Stamp| self.subject.clock.ms_at(at.stored_at));
            outcome.stamped_ms = committed_ms(0);
            if outcome.whole_revision > 1 {
                outcome.whole_ms = committed_ms(outcome.whole_revision as usize - 1);
            }
        }
        Ok(())
    }

    /// No unflagged request may be stored. Each stream is sampled evenly, for its share of the time to check.
    pub(super) async fn unflagged(&self) -> Result<Audited> {
        let (schedule, mut audited) = (&self.subject.schedule, Audited::default());
        let time = self.limits.sample_until.saturating_duration_since(Instant::now());
        let is_plain = |&number: &usize| !schedule.streams[number].tracked && !schedule.streams[number].flagged;
        let streams: Vec<usize> = (0..schedule.streams.len()).filter(is_plain).collect();
        for &number in &streams {
            let (start, requests) = (Instant::now(), schedule.streams[number].requests());
            let step = requests.div_ceil((Api::MAX_BULK * LOOKUPS_AT_ONCE) as u64);
            for first in 0..step.min(MAX_UNFLAGGED_CHECKED / (Api::MAX_BULK * LOOKUPS_AT_ONCE) as u64) {
                let keys: Vec<Key> =
                    (first..requests).step_by(step as usize).map(|index| Key::new(number, index)).collect();
                for (&key, _) in keys.iter().zip(self.are_indexed(&keys).await?).filter(|(_, is_stored)| *is_stored) {
                    audited.findings.add(
                        Promise::Scenario,
                        "unflagged request stored",
                        schedule.trace(key).to_string(),
                    );
                }
                audited.unflagged_checked += keys.len() as u64;
                if start.elapsed() > time / streams.len() as u32 {
                    break;
                }
            }
        }
        Ok(audited)
    }
}
