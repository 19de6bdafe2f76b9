//! The watch that dead coordinators kept in their hosts' place, by [notes](crate::notes).
//!
//! Sending each host a minute of a storm's fingerprints would take 8 GB at 2,000 hosts. So the heir *recalls* notes instead: each
//! second it asks a host for those of the dead's slots, from the time in the host's cursor on. The next call names the ones that matched.

use backtrail_model::{ClusterKey, Epoch, HostId, Slot, TraceId};
use backtrail_wire::link::{RollAnswer, RollCall};
use backtrail_wire::notes::{Slots, Wanted};
use foldhash::{HashMap, HashSet};

use super::{Inherited, Replay};
use crate::fleet::{Fleet, Host};
use crate::ids::HostIndex;
use crate::notes::{Watches, most_watched};
use crate::rulings::{Lost, Rulings};
use crate::time::{Instant, LONG_AGO, Micros, millis};

const RECALL_EVERY: Micros = millis(1000);

/// How far one host's notes have been read.
#[derive(Debug)]
struct Recall {
    /// Up to then, and the matches from before `settled_until` have been dealt with.
    read_until: Instant,
    settled_until: Instant,
    matched: Vec<TraceId>,
    /// The link's generation and the round of a call that has no answer yet.
    asked: Option<(u32, u64)>,
    asked_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Recalls {
    hosts: HashMap<HostId, Recall>,
    /// The traces of this many of the newest batches, and their slots.
    listed: usize,
    watches: Watches,
    slots: Slots,
    /// The first batch whose watch has room to linger for a stock SDK's spans.
    lingering_from: Option<usize>,
    /// The pools whose goodbye has been dealt with.
    goodbyes: HashSet<(HostId, Epoch)>,
}

impl Inherited {
    /// Takes the cursors of a pool's first answer.
    pub(super) fn begin_recall(&mut self, host: &Host, answer: &RollAnswer, now: Instant) {
        let noted = answer.cursors.iter().filter_map(|cursor| {
            let until = host.clock.earliest(cursor.noted_until_ms?, now).instant();
            let watched = &self.batches[self.first_watched_at(until - host.linger())..];
            watched.iter().any(|it| it.sealer == cursor.sealer).then_some(until)
        });
        let recall = noted.min().map(|until| Recall {
            read_until: until,
            settled_until: until,
            matched: Vec::new(),
            asked: None,
            asked_at: LONG_AGO,
        });
        self.recalls.hosts.remove(&host.id);
        self.recalls.hosts.extend(recall.map(|recall| (host.id, recall)));
    }

    /// A pool that was not sent a trace takes its late work with it, and only its goodbye lists that. So a goodbye that this
    /// coordinator did not hear leaves a doubt on the seals that were watched by notes.
    pub(super) fn rule_on_unheard_goodbye(&mut self, host: &Host, rulings: &mut Rulings, now: Instant) {
        let goodbye = match &host.departure {
            Some(left) => left.is_orderly.then_some((host.info.epoch, left.at, left.farewell.is_some())),
            None => {
                self.recalls.goodbyes.remove(&(host.id, host.info.epoch));
                let former =
                    host.lost_epochs.last().filter(|_| host.after_goodbye.is_some() && host.clock.is_measured());
                former.zip(host.pool_lost_at(now)).map(|(&epoch, at)| (epoch, at, false))
            }
        };
        let Some((epoch, at, was_heard)) = goodbye else { return };
        if self.recalls.goodbyes.insert((host.id, epoch)) && !was_heard {
            let unvouched = self.looked_until(host)..self.batches.len();
            let lost = if host.departure.is_some() { Lost::Goodbye } else { Lost::Pool };
            for place in Vec::from_iter(unvouched.filter(|&place| self.batches[place].is_by_notes)) {
                self.cast_doubt(place..place + 1, host, (lost, at), rulings, now);
            }
        }
    }

    /// Whether the host may have late work from before that time, which only its notes would show.
    pub(super) fn awaits_notes(&self, host: &Host, time: Instant) -> bool {
        matches!(host.replay, Replay::Unasked | Replay::Asked { next: 0, .. })
            || self.recalls.hosts.get(&host.id).is_some_and(|recall| recall.settled_until < time)
    }

    /// Sends the host its next call, if one is due.
    pub(super) fn recall(&mut self, fleet: &mut Fleet, index: HostIndex, key: ClusterKey, now: Instant) {
        let host @ &Host { id, generation, .. } = &fleet[index];
        let Some(recall) = self.recalls.hosts.get(&id).filter(|_| host.link.is_some()) else { return };
        let is_asked = recall.asked.is_some_and(|(asked_on, _)| asked_on == generation);
        if is_asked || recall.matched.is_empty() && now - recall.asked_at < RECALL_EVERY {
            return;
        }
        let (mut call, since) = (RollCall::default(), recall.read_until);
        call.asked[0] = recall.matched.iter().map(|&trace| key.fingerprint(trace)).collect();
        self.list_watches(self.first_watched_at(since), key);
        if host.info.uncounted {
            let with_room = self.recalls.lingering_from.unwrap_or_else(|| self.first_with_room_to_linger());
            self.recalls.lingering_from = Some(with_room);
            self.list_watches(self.first_watched_at(since - host.linger()).max(with_room), key);
        }
        let since_ms = host.clock.remote_us(since, now) / 1000;
        call.recall = Some(Box::new(Wanted { slots: self.recalls.slots.clone(), since_ms }));
        let asked = Some((generation, self.call(fleet, index, call)));
        self.recalls.hosts.entry(id).and_modify(|recall| (recall.asked, recall.asked_at) = (asked, now));
    }

    fn first_with_room_to_linger(&self) -> usize {
        let newest = self.batches.iter().rev().flat_map(|batch| &batch.traces).take(8 * Slot::COUNT);
        let mut room = most_watched(newest.map(|&trace| Slot::of(trace)).collect::<Slots>().len());
        let fits = |batch: &&super::Batch| room.checked_sub(batch.traces.len()).map(|left| room = left).is_some();
        self.batches.len() - self.batches.iter().rev().take_while(fits).count()
    }

    /// Watches the traces of the batches from this place on.
    fn list_watches(&mut self, first: usize, key: ClusterKey) {
        let unlisted = first..self.batches.len() - self.recalls.listed;
        if unlisted.is_empty() {
            return;
        }
        let Recalls { listed, watches, slots, .. } = &mut self.recalls;
        for (number, batch) in unlisted.clone().zip(&self.batches[unlisted.clone()]) {
            (0..)
                .zip(&batch.traces)
                .for_each(|(place, &trace)| watches.add(key.fingerprint(trace), number as u64, place));
        }
        let traces = self.batches[unlisted.clone()].iter().flat_map(|batch| &batch.traces);
        *slots = Slot::all().filter(|&slot| slots.contains(slot)).chain(traces.map(|&trace| Slot::of(trace))).collect();
        *listed += unlisted.len();
    }

    pub(super) fn take_recalled(&mut self, host: &Host, answer: &RollAnswer, rulings: &mut Rulings, now: Instant) {
        let is_awaited = |recall: &&mut Recall| recall.asked.is_some_and(|(_, round)| round == answer.round);
        let Some(recall) = self.recalls.hosts.get_mut(&host.id).filter(is_awaited) else { return };
        // Only a collection can give the gap for what the host has evicted.
        self.doubted.extend(answer.evicted.iter().filter_map(|&place| recall.matched.get(place as usize)));
        let watches = self.recalls.watches.matching(&answer.recalled.to_vec()).into_iter();
        recall.matched = watches.map(|it| self.batches[it.batch as usize].traces[it.place as usize]).collect();
        recall.matched.sort_unstable();
        recall.matched.dedup();
        let unsettled_since = recall.settled_until;
        recall.settled_until = if recall.matched.is_empty() { recall.asked_at } else { recall.read_until };
        (recall.read_until, recall.asked) = (recall.asked_at, None);
        if self.batches.last().is_none_or(|last| last.watched_until + host.linger() < recall.settled_until) {
            self.recalls.hosts.remove(&host.id);
        }
        let forgot_at = answer.losses.forgot_at_ms.map(|at_ms| host.clock.latest(at_ms, now).instant());
        if let Some(at) = forgot_at.filter(|&at| at >= unsettled_since) {
            let end = self.batches.partition_point(|batch| batch.began_at <= at);
            let ruled = self.ruled.insert((host.id, Lost::Forgotten), end).unwrap_or_default();
            self.rule(self.first_watched_at(unsettled_since).max(ruled)..end, host, (Lost::Forgotten, at), rulings);
        }
    }
}
