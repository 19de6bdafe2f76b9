//! Sorts a reading of the dead coordinators' seals into batches, a slice at a time.
//!
//! After a storm a reading has millions of seals. To take them in one tick would stall the heir for over a second, just as it
//! has the dead one's traces too.

use std::collections::BTreeMap;

use backtrail_model::{Class, ClusterKey, TraceId};
use backtrail_wire::store::Watched;
use foldhash::HashMap;

use super::{Batch, Inherited, OUTLIVED_BY, Reading, Replay, watch_began_unix_ms};
use crate::fleet::absences::{MOST_TRACES, Unsettled};
use crate::fleet::{Absences, RemoteClock, StoreStep};
use crate::time::{DEADLINE, DELIVERY, Instant, WATCH, millis};
use crate::trace::Common;

/// About 20 ms of work.
const SEALS_AT_ONCE: usize = 50_000;

/// When a batch's watch ends, its sealer, its round and whether notes narrowed that, and the number by which rulings name it.
type BatchKey = (u64, u64, (u64, bool), Option<u64>);
/// Its fingerprints by class, and its traces.
type Members = ([Vec<u8>; Class::ALL.len()], Vec<TraceId>);

#[derive(Debug, Default)]
pub(super) struct Sorting {
    unsorted: std::vec::IntoIter<Watched>,
    batches: BTreeMap<BatchKey, Members>,
    /// The last time at which each sealer is known to have run.
    alive_unix_ms: HashMap<u64, u64>,
    unsettled: Unsettled,
    /// The first revisions that took so long to commit that hosts may have given up their late work, each with its sealer and that time.
    slow: Vec<(TraceId, u64, u64)>,
}

impl Sorting {
    fn add(&mut self, &Watched { trace, class, sealer, watch, batch, stored_unix_ms, .. }: &Watched, key: ClusterKey) {
        if millis(stored_unix_ms.saturating_sub(watch_began_unix_ms(watch.until_unix_s))) > DEADLINE + DELIVERY {
            self.slow.push((trace, sealer, stored_unix_ms));
        }
        let alive = self.alive_unix_ms.entry(sealer).or_default();
        *alive = watch_began_unix_ms(watch.until_unix_s).max(*alive);
        let round = (watch.round_number(), watch.is_by_notes());
        let (fingerprints, traces) = self.batches.entry((watch.until_unix_s, sealer, round, batch)).or_default();
        key.fingerprint(trace).append_to(&mut fingerprints[class as usize]);
        traces.push(trace);
    }

    fn into_batches(self, clock: RemoteClock, step: StoreStep, now: Instant) -> Vec<Batch> {
        let date = |unix_ms| clock.latest(unix_ms, now).instant();
        let batch = |((until_unix_s, sealer, round, filed_under), (fingerprints, traces)): (BatchKey, Members)| Batch {
            sealer,
            round: round.0,
            is_by_notes: round.1,
            // Its time is rounded up to a second.
            began_at: date(step.earliest(watch_began_unix_ms(until_unix_s))) - millis(1000),
            watched_until: date(step.latest(watch_began_unix_ms(until_unix_s))) + WATCH,
            fingerprints,
            traces,
            filed_under,
            is_doubted: false,
            judged_at: None,
            kept_until: clock.earliest(step.earliest(self.alive_unix_ms[&sealer]), now).instant(),
        };
        self.batches.into_iter().map(batch).collect()
    }
}

impl Inherited {
    /// Takes the store's answer. The reading lasts until [`Self::sort`] has got through it.
    pub(crate) fn take(&mut self, watched: Vec<Watched>) {
        if let Some(Reading::Stragglers { sealed_by_unix_ms }) = self.reading {
            self.reading = None;
            let is_straggler = |seal: &Watched| {
                seal.batch.is_some() && watch_began_unix_ms(seal.watch.until_unix_s) <= sealed_by_unix_ms
            };
            self.is_outdated = watched.iter().any(is_straggler);
            return;
        }
        if self.reading == Some(Reading::Slot) {
            self.seals_read += watched.len();
            if self.seals_read >= MOST_TRACES {
                self.slots_unread.clear();
            }
        }
        let alive_unix_ms = self.succession.iter().flat_map(|it| &it.last_syncs_unix_ms).copied().collect();
        self.sorting = Some(Sorting { unsorted: watched.into_iter(), alive_unix_ms, ..Sorting::default() });
    }

    /// Sorts the next slice. A succession's reading has the seals of all the dead, so in the end it replaces the last.
    pub(crate) fn sort(&mut self, absences: &mut Absences, common: &mut Common) {
        let (Some(sorting), Common { settings, fleet, store_clock, store_step, now, .. }) = (&mut self.sorting, common)
        else {
            return;
        };
        for seal in Vec::from_iter(sorting.unsorted.by_ref().take(SEALS_AT_ONCE)) {
            absences.note_inherited(&seal, &mut sorting.unsettled);
            if self.reading != Some(Reading::Slot) {
                sorting.add(&seal, settings.cluster_key);
            }
        }
        let Some(mut sorting) = self.sorting.take_if(|sorting| sorting.unsorted.len() == 0) else { return };
        absences.inherit(std::mem::take(&mut sorting.unsettled), fleet, *store_clock, *now);
        if self.reading.take() != Some(Reading::Slot) {
            let is_unsought = |&&(_, sealer, unix_ms): &&(_, u64, u64)| {
                millis(sorting.alive_unix_ms[&sealer].saturating_sub(unix_ms)) < OUTLIVED_BY
            };
            self.doubted.extend(sorting.slow.iter().filter(is_unsought).map(|&(trace, ..)| trace));
            (self.batches, self.read_at) = (sorting.into_batches(*store_clock, *store_step, *now), *now);
            (self.looks, self.ruled) = Default::default();
            let by_notes = (0..self.batches.len()).filter(|&place| self.batches[place].is_by_notes);
            Vec::from_iter(by_notes).into_iter().for_each(|place| self.judge_again(place));
            fleet.hosts.iter_mut().for_each(|host| host.replay = Replay::Unasked);
            self.sealers = self.batches.iter().map(|batch| batch.sealer).collect();
            self.list_goodbyes(*store_clock, *now);
            self.note_absences(*store_clock, fleet, *now);
        }
    }
}
