//! Sorts a reading of the dead coordinators' seals into batches, a slice at a time.
//!
//! After a storm a reading has millions of seals. To take them in one tick would stall the heir for over a second, just as it
//! has the dead one's traces too.

use std::collections::BTreeMap;

use backtrail_model::{ClusterKey, TraceId};
use backtrail_wire::store::Watched;
use foldhash::HashMap;

use super::{Inherited, OUTLIVED_BY, Reading, Replay, watch_began_unix_ms};
use crate::fleet::absences::{MOST_TRACES, Unsettled};
use crate::fleet::watcher::{Filing, Watch};
use crate::fleet::{Absences, RemoteClock, StoreStep};
use crate::time::{DEADLINE, DELIVERY, Instant, WATCH, millis};
use crate::trace::Common;

/// About 20 ms of work.
const SEALS_AT_ONCE: usize = 50_000;

/// When a batch's watch ends, its sealer, its round and whether notes narrowed that, and the number by which rulings name it.
type BatchKey = (u64, u64, (u64, bool), Option<u64>);

#[derive(Debug, Default)]
pub(super) struct Sorting {
    unsorted: std::vec::IntoIter<Watched>,
    batches: BTreeMap<BatchKey, Watch>,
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
        self.batches.entry((watch.until_unix_s, sealer, round, batch)).or_default().add(
            trace,
            key.fingerprint(trace),
            class,
        );
    }

    fn into_watches(self, clock: RemoteClock, step: StoreStep, now: Instant) -> Vec<Watch> {
        let date = |unix_ms| clock.latest(unix_ms, now).instant();
        let watch = |((until_unix_s, sealer, (round, is_by_notes), batch), watch): (BatchKey, Watch)| {
            let began_unix_ms = watch_began_unix_ms(until_unix_s);
            // Its time is rounded up to a second.
            let during = date(step.earliest(began_unix_ms)) - millis(1000)..date(step.latest(began_unix_ms)) + WATCH;
            Watch { sealer, round, is_by_notes, during, filing: Filing::of(batch), ..watch }
        };
        self.batches.into_iter().map(watch).collect()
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
            self.watcher.doubted.extend(sorting.slow.iter().filter(is_unsought).map(|&(trace, ..)| trace));
            let date = |unix_ms| store_clock.earliest(store_step.earliest(unix_ms), *now).instant();
            let sealers = sorting.batches.keys().map(|&(_, sealer, ..)| sealer);
            self.dead.kept_until = sealers.map(|sealer| (sealer, date(sorting.alive_unix_ms[&sealer]))).collect();
            self.watcher.inherit(sorting.into_watches(*store_clock, *store_step, *now), *now);
            (self.read_at, self.dead.recalls) = (*now, Default::default());
            fleet.hosts.iter_mut().for_each(|host| host.replay = Replay::Unasked);
            self.list_goodbyes(*store_clock, *now);
            self.note_absences(*store_clock, fleet, *now);
        }
    }
}
