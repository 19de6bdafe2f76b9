//! The slow thresholds that coordinators have saved. They are replicated, and change only by [`Thresholds::save`].

use std::collections::BTreeMap;

use backtrail_model::{OperationKey, SavedThreshold, SavedThresholds, Text, ThresholdSummary, ThresholdsToSave};
use serde::{Deserialize, Serialize};

/// As many as a coordinator holds. Past this, the entry that was saved longest ago goes.
const MOST_ENTRIES: usize = 32_768;
/// An operation that has requests is saved far more often than this.
const FORGET_US: u64 = 7 * 86_400_000_000;
/// About 800 kB.
const PAGE_LEN: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thresholds {
    /// By version. A version is its commit's date, or just after the last, so versions still grow after a restore.
    entries: BTreeMap<u64, SavedThreshold>,
    versions: BTreeMap<(Text, OperationKey), u64>,
}

fn key_of(entry: &SavedThreshold) -> (Text, OperationKey) {
    (entry.summary.service.clone(), entry.summary.operation)
}

impl Thresholds {
    /// Takes each entry, unless its writer had not read the one that it would replace.
    pub fn save(&mut self, entries: Vec<SavedThreshold>, unix_us: u64) {
        for entry in entries {
            if self.newer_than(&entry).is_none() {
                let version = self.entries.last_key_value().map_or(1, |(last, _)| last + 1).max(unix_us);
                self.versions.insert(key_of(&entry), version).and_then(|former| self.entries.remove(&former));
                self.entries.insert(version, SavedThreshold { version, ..entry });
            }
        }
        while let Some((&version, oldest)) = self.entries.first_key_value()
            && (self.entries.len() > MOST_ENTRIES || version + FORGET_US < unix_us)
        {
            self.versions.remove(&key_of(oldest));
            self.entries.remove(&version);
        }
    }

    fn newer_than(&self, entry: &SavedThreshold) -> Option<&SavedThreshold> {
        self.entries.get(self.versions.get(&key_of(entry)).filter(|&&version| version > entry.version)?)
    }

    /// The entries that the coordinator has not read. Leaves in `request` only those that are worth saving.
    pub fn answer(&self, request: &mut ThresholdsToSave) -> SavedThresholds {
        let mut unread = self.entries.range(request.read_version.saturating_add(1)..).map(|(_, entry)| entry);
        let mut entries = Vec::from_iter(unread.by_ref().take(PAGE_LEN).cloned());
        let read_version = entries.last().map_or(request.read_version, |last| last.version);
        request.entries.retain(|entry| {
            let newer = self.newer_than(entry);
            // The coordinator had no room for that one when it read it, or has forgotten it since.
            entries.extend(newer.filter(|newer| newer.version <= request.read_version).cloned());
            newer.is_none()
        });
        SavedThresholds { entries, read_version, has_more: unread.next().is_some() }
    }

    pub fn summaries(&self, news_since_unix_ms: Option<u64>) -> Vec<ThresholdSummary> {
        let all = self.entries.values().map(|entry| &entry.summary);
        all.filter(|summary| news_since_unix_ms.is_none_or(|unix_ms| summary.has_news_since(unix_ms)))
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(operation: u64, version: u64, slow_ns: u64) -> SavedThreshold {
        let summary = ThresholdSummary { operation: OperationKey(operation), slow_ns, ..Default::default() };
        SavedThreshold { summary, version, ..Default::default() }
    }

    #[test]
    fn the_first_of_two_writers_wins_and_the_other_is_told() {
        let mut thresholds = Thresholds::default();
        thresholds.save(vec![entry(1, 0, 10), entry(1, 0, 20)], 500);
        let mut late = ThresholdsToSave { read_version: 500, entries: vec![entry(1, 0, 30), entry(2, 0, 40)] };
        assert_eq!(thresholds.answer(&mut late).entries, [entry(1, 500, 10)]);
        assert_eq!(late.entries, [entry(2, 0, 40)]);
        thresholds.save(vec![entry(1, 500, 50)], 400);
        assert_eq!(thresholds.answer(&mut late).entries, [entry(1, 501, 50)]);
    }

    #[test]
    fn entries_are_bounded_in_number_and_age_and_are_read_in_pages() {
        let mut thresholds = Thresholds::default();
        thresholds.save((0..MOST_ENTRIES as u64 + 5).map(|operation| entry(operation, 0, 1)).collect(), 1);
        let (mut request, mut read) = (ThresholdsToSave::default(), 0);
        loop {
            let page = thresholds.answer(&mut request);
            (request.read_version, read) = (page.read_version, read + page.entries.len());
            if !page.has_more {
                break;
            }
        }
        assert_eq!(read, MOST_ENTRIES);
        thresholds.save(vec![entry(0, 0, 2)], 2 * FORGET_US);
        assert_eq!((thresholds.summaries(None).len(), thresholds.versions.len()), (1, 1));
    }
}
