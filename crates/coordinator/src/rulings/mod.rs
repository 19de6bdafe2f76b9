//! Changing the doubts of stored traces in batches, with no trace being read or sealed again.
//!
//! A seal names its *batch*: the round of roll calls that its watch began with. This module turns what hosts later say
//! about a batch into [rulings](backtrail_model::ruling). It knows nothing of collections.
//!
//! | tell it | when | so that |
//! | --- | --- | --- |
//! | [`Rulings::doubt`] | A host may have lost late work of a batch. | Its seals get a gap for that host. |
//! | [`Rulings::note_sent`] | A seal leaves with silent hosts. | Their answers can lift their gaps. |
//! | [`Rulings::note_answer`], [`Rulings::note_ask`] | A host answers a round late, or is asked for a trace. | A lift leaves out what that host holds. |
//! | [`Rulings::note_committed`] | A seal is acknowledged. | The rulings that overtook it are made again. |
//!
//! A trace that a ruling cannot settle is handed back as [`Unsettled`], to be judged again when its hosts are back.

mod decrees;
mod silences;
mod unfiled;

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::ruling::{Change, Decree};
use backtrail_model::{Doubt, HostId, Text, TraceId};
use compact_str::format_compact;

use self::decrees::{Decrees, Draft, Subject};
use self::silences::Silences;
pub(crate) use self::silences::{Heard, Member, Silent};
pub(crate) use self::unfiled::Concerned;
use self::unfiled::Unfiled;
use crate::fleet::{Fleet, RemoteClock};
use crate::time::Instant;

/// The seals that began their watch with one round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Batch {
    pub sealer: u64,
    pub number: u64,
    /// No later than the round was called.
    pub asked_at: Instant,
}

/// A host has lost records that name no trace, or is gone with all that it had.
#[derive(Clone, Debug)]
pub(crate) struct Loss {
    pub host: Text,
    pub lost: Lost,
    /// No earlier than it happened.
    pub at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lost {
    Pool,
    /// Records, from a full or corrupt ring.
    Dropped,
    /// Records that it evicted and no longer remembers.
    Forgotten,
    /// It is out of the roster, and said no goodbye.
    Host,
    /// It has left, and no coordinator that kept the watch has read its goodbye.
    Goodbye,
    /// It is in the roster, and has not been heard since the watch.
    Contact,
    /// Its stock SDK may hold a visit that its agent knows nothing of.
    Counts,
}

/// Traces to judge again once all of these hosts are back.
pub(crate) type Unsettled = (Box<[HostId]>, Vec<TraceId>);

#[derive(Debug, Default)]
pub(crate) struct Rulings {
    sealer: u64,
    /// With the traces to judge again if a host that is gone comes back. They wait for the next [`Self::tick`].
    doubts: Vec<(Batch, Loss, Vec<TraceId>)>,
    silences: Silences,
    /// What has been ruled on each of its own batches. A seal that commits later needs it all again.
    standing: BTreeMap<u64, Vec<Draft>>,
    /// Such seals' batches and traces.
    overtaken: BTreeMap<u64, Vec<TraceId>>,
    decrees: Decrees,
    unsettled: Vec<Unsettled>,
    pub unfiled: Unfiled,
    /// Answers lift no gap while this is set.
    pub holds_lifts: bool,
}

impl Rulings {
    pub(crate) fn new(sealer: u64) -> Self {
        Self { sealer, ..Self::default() }
    }

    /// Adds the loss to each seal of the batch. `traces` are read only if the host is gone, since only its return ends that doubt.
    pub(crate) fn doubt(&mut self, batch: Batch, loss: &Loss, traces: impl Iterator<Item = TraceId>) {
        let is_gone = matches!(loss.lost, Lost::Host | Lost::Goodbye | Lost::Contact);
        let traces = if is_gone { traces.collect() } else { Vec::new() };
        self.doubts.push((batch, loss.clone(), traces));
    }

    /// `made_at` is the time of the snapshot on which the seal was made.
    pub(crate) fn note_sent(&mut self, silent: Silent, made_at: Instant) {
        self.unsettled.extend(self.silences.note_sent(silent, made_at));
    }

    /// Whether some seal of the batch waits for the host's answer to it.
    pub(crate) fn awaits(&self, host: HostId, batch: u64) -> bool {
        self.silences.awaits(host, batch)
    }

    /// `held` are the batch's traces that the host holds or has evicted, whether or not it thinks that they are stored.
    pub(crate) fn note_answer(&mut self, heard: Heard, held: impl Iterator<Item = TraceId>) {
        self.silences.note_answer(heard, held);
    }

    /// A host's answer leaves out what it has sent to a collection, which may not have stored it yet.
    pub(crate) fn note_ask(&mut self, host: HostId, trace: TraceId, now: Instant) {
        self.silences.note_ask(host, trace, now);
    }

    /// Some host holds more of these traces, so no answer lifts a gap of theirs.
    pub(crate) fn note_held(&mut self, traces: &[TraceId], now: Instant) {
        self.silences.note_held(traces, now);
    }

    /// Stands for the doubts that have been added so far.
    pub(crate) fn mark(&self) -> u64 {
        self.decrees.next_serial()
    }

    /// Whether the store has the doubts that the mark stands for.
    pub(crate) fn has_stored(&self, mark: u64) -> bool {
        self.is_idle() || self.decrees.is_acknowledged_through(mark)
    }

    pub(crate) fn note_committed(&mut self, batch: u64, trace: TraceId) {
        if self.standing.contains_key(&batch) {
            self.overtaken.entry(batch).or_default().push(trace);
        }
    }

    /// The store has committed a decree.
    pub(crate) fn acknowledge(&mut self, serial: u64) {
        self.unsettled.extend(self.decrees.acknowledge(serial));
    }

    /// No host will answer a batch before `first_batch`, and no seal of one is on its way. Every seal that was made before
    /// `noted_until` has been [noted](Self::note_sent).
    pub(crate) fn tick(
        &mut self,
        fleet: &Fleet,
        (first_batch, noted_until): (u64, Instant),
        clock: RemoteClock,
        now: Instant,
    ) -> Option<Arc<Decree>> {
        for (number, traces) in std::mem::take(&mut self.overtaken) {
            for draft in self.standing.get(&number).into_iter().flatten() {
                self.decrees.add(draft, &traces);
            }
        }
        for (batch, loss, traces) in std::mem::take(&mut self.doubts) {
            let subject = Subject { sealer: batch.sealer, silent: None, change: loss.change(clock, now) }.into();
            self.rule(Draft { subject, batch, except: Arc::default() }, &traces);
        }
        if !self.holds_lifts {
            let doubt = |loss: Loss| loss.change(clock, now);
            for draft in self.silences.settle(fleet, (first_batch, noted_until), &doubt, &mut self.unsettled) {
                self.rule(draft, &[]);
            }
        }
        self.silences.forget(noted_until);
        self.standing = self.standing.split_off(&first_batch);
        self.unfiled.forget_before(first_batch);
        self.decrees.take_due(self.sealer, clock, now)
    }

    fn rule(&mut self, draft: Draft, traces: &[TraceId]) {
        self.decrees.add(&draft, traces);
        if draft.batch.sealer == self.sealer {
            self.standing.entry(draft.batch.number).or_default().push(draft);
        }
    }

    pub(crate) fn take_unsettled(&mut self) -> std::vec::Drain<'_, Unsettled> {
        self.unsettled.drain(..)
    }

    /// The rulings that it has sent to the store.
    pub(crate) fn sent(&self) -> u64 {
        self.decrees.rulings_sent
    }

    /// Whether the store has every doubt that it knows of.
    pub(crate) fn is_idle(&self) -> bool {
        self.doubts.is_empty() && self.overtaken.is_empty() && self.decrees.is_idle()
    }
}

impl Loss {
    fn change(&self, clock: RemoteClock, now: Instant) -> Change {
        let (cause, detail) = match self.lost {
            Lost::Pool => {
                let when = clock.by(self.at, now);
                (
                    Doubt::Crashed,
                    format_compact!("lost its pool{when}, which may have held spans that this trace lacks"),
                )
            }
            Lost::Counts => {
                (Doubt::NoCounts, "has an SDK that keeps no counts, so it may hold spans that this trace lacks".into())
            }
            Lost::Dropped => (Doubt::Evicted, "dropped records that may have been of this request".into()),
            Lost::Forgotten => (Doubt::Evicted, "lost records that may have been of this request".into()),
            Lost::Host => (
                Doubt::Unreachable,
                "is out of the roster with no goodbye, so it may hold spans that this trace lacks".into(),
            ),
            Lost::Goodbye => {
                (Doubt::Unreachable, "left the fleet unheard, so it may have had spans that this trace lacks".into())
            }
            Lost::Contact => (
                Doubt::Unreachable,
                "has not answered for the watch, so it may hold spans that this trace lacks".into(),
            ),
        };
        Change::Doubt { host: self.host.clone(), cause, detail }
    }
}
