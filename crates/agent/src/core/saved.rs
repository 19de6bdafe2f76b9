//! What goes into the journal, and how an agent comes back from it.

use std::borrow::Cow;

use backtrail_model::plain::append;
use backtrail_model::record::kind;
use backtrail_model::{Epoch, HostId, Ledger, Rank, RefusedTriggers, Source, TraceId, TriggerId};
use backtrail_wire::link::FormerStatus;
use serde::{Deserialize, Serialize};

use super::long_visits::Key;
use super::open_counts::OpenCount;
use super::pin::{Asked, AskedPin, Bookmark, Doubts, Pending, Pin, SavedPin};
use super::sources::Held;
use super::steps::Steps;
use super::suspects::WitnessedList;
use super::visits::Visit;
use super::{Agent, new_map};
use crate::pool::Unusable;

/// At least the length of an [`Entry::Refusal`].
const REFUSAL_BYTES: usize = 32;
/// Witnessed lists and long visits leave one part in this many of the journal to refusals, and to the changes that follow a snapshot.
const UNFILLED_SHARE: usize = 16;

/// Figures that change with most transactions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub receipt: u64,
    pub ledger: Ledger,
    pub next_trigger: u64,
    /// Pending triggers that an earlier epoch has counted: each such epoch, oldest first, after the first sequence number past it.
    pub former_epochs: Vec<(u64, Epoch)>,
    pub status_sequence: u64,
    /// The refusals that were listed for the store, and how many of them it has acknowledged.
    pub refusals_made: u64,
    pub refusals_counted: u64,
    pub dropped_records: u64,
    /// The last moment at which a record may have been lost on its way into the pool.
    pub loss_ms: Option<u64>,
    /// When the pool was last found to be an older copy. It may lack the End of any visit from before.
    pub rewound_ms: u64,
    /// When that copy's newest record came.
    pub copy_ends_ms: Option<u64>,
    /// When a doubted visit was last given up. Those that had been in doubt for a horizon by then have had their turn to fire as hung.
    pub given_up_ms: u64,
    /// The longest export delay of late, and when it was last seen.
    pub exporter: Option<(u32, u64)>,
    /// When an exporter last sent anything.
    pub loose_ms: Option<u64>,
    pub steps: Box<Steps>,
    /// When the oldest request came that waits for its slow threshold.
    pub waiting_since_ms: Option<u64>,
    /// When a consumer's span last came without some of its links.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub dropped_links_ms: Option<u64>,
    /// Since when the host has served with no coordinator to expect its rates. After a goodbye, that is from the next agent's start.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub unreported_since_ms: Option<u64>,
    /// The host's provisional name, and the first sequence number past the triggers that it fired under that.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub former_name: Option<(HostId, u64)>,
    /// The visits that began by then have had their turn to fire as hung.
    #[serde(default, with = "backtrail_model::version::Since::<13>")]
    pub hangs_fired_ms: Option<u64>,
}

impl Totals {
    /// The epoch that has counted this trigger, unless that is the present one.
    pub fn former_epoch(&self, sequence: u64) -> Option<Epoch> {
        self.former_epochs.iter().find(|&&(end, _)| sequence < end).map(|&(_, epoch)| epoch)
    }

    pub fn trigger_id(&self, host: HostId, present: Epoch, sequence: u64) -> TriggerId {
        let host = self.former_name.filter(|&(_, end)| sequence < end).map_or(host, |(former, _)| former);
        TriggerId { host, epoch: self.former_epoch(sequence).unwrap_or(present), sequence }
    }
}

/// What the next commit must write.
#[derive(Debug, Default)]
pub struct Changes {
    /// Records or totals have changed.
    pub any: bool,
    pub refusals: Vec<RefusedTriggers>,
    pub former_statuses: bool,
    /// The number of the last commit.
    committed: u64,
    encoded: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)]
enum Entry<'a> {
    /// Every commit has one.
    Totals {
        transaction: u64,
        totals: Cow<'a, Totals>,
    },
    Source {
        number: u32,
        process: Option<u64>,
        source: Cow<'a, Source>,
        since_ms: u64,
        #[serde(default, with = "backtrail_model::version::Since::<11>")]
        has_died: bool,
    },
    SourceGone {
        number: u32,
    },
    /// A restarted agent offers the triggers, and is asked again.
    FlaggedPin {
        trace: TraceId,
        doubts: Doubts,
        pending: Cow<'a, [Pending]>,
    },
    /// An [`AskedPin`].
    AskedPin(#[serde(borrow)] &'a serde_bytes::Bytes),
    LatePin {
        trace: TraceId,
        doubts: Doubts,
        bookmark: Option<Bookmark>,
    },
    PinGone {
        hash: u64,
    },
    Refusal(RefusedTriggers),
    /// The number's template, or that it has been retired.
    Template {
        number: u16,
        #[serde(borrow)]
        bytes: Option<&'a serde_bytes::Bytes>,
    },
    /// A long visit, or that it is no longer running.
    Visit {
        key: Key,
        visit: Option<Visit>,
    },
    /// How many visits a process has open, or that it is gone.
    OpenCount {
        process: u64,
        count: Option<OpenCount>,
    },
    /// All that the store has yet to acknowledge.
    FormerStatuses(Cow<'a, [FormerStatus]>),
    /// A list of other hosts' held triggers, or that it is settled.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Witnessed((u64, Option<Cow<'a, WitnessedList>>)),
}

impl Agent {
    /// The number of the pool's last commit. It only grows while the pool is kept.
    pub fn transaction(&self) -> u64 {
        self.changes.committed
    }

    /// Makes everything that was passed in so far survive a kill.
    pub fn commit(&mut self) {
        self.pool.journal.next_version().scope(|| self.write_changes());
        // Blocks take a new version only after the journal, by which an older agent knows to leave the pool alone.
        self.pool.log.version = self.pool.journal.version();
    }

    fn write_changes(&mut self) {
        self.save_waiting();
        let templates = self.templates.take_changed();
        let mut witnessed = std::mem::take(&mut self.suspects.witnessed.unsaved);
        witnessed.retain(|_| self.holds_triggers());
        self.changes.any |= !templates.is_empty() || !witnessed.is_empty();
        if !std::mem::take(&mut self.changes.any) && self.pins.unsaved.is_empty() && self.sources.unsaved.is_empty() {
            return;
        }
        let mut out = std::mem::take(&mut self.changes.encoded);
        let transaction = self.pool.log.end_transaction(&mut self.pool.memory);
        self.changes.committed = transaction;
        let totals = Entry::Totals { transaction, totals: Cow::Borrowed(&self.totals) };
        self.sources.unsaved.iter().for_each(|&number| append(&self.source_entry(number), &mut out));
        self.sources.unsaved.clear();
        self.visits.long.unsaved.iter().for_each(|&key| append(&self.visit_entry(key), &mut out));
        self.visits.long.unsaved.clear();
        self.visits.counts.take_changes(|process, count| append(&Entry::OpenCount { process, count }, &mut out));
        templates.into_iter().for_each(|number| append(&self.template_entry(number), &mut out));
        witnessed.into_iter().for_each(|place| append(&self.witnessed_entry(place), &mut out));
        for hash in self.pins.unsaved.drain(..) {
            match self.pins.all.get_mut(&hash) {
                Some(pin) if pin.listing.unsaved => {
                    pin.listing.unsaved = false;
                    append_pin(pin, &mut out);
                }
                Some(_) => {}
                None => append(&Entry::PinGone { hash }, &mut out),
            }
        }
        self.changes.refusals.drain(..).for_each(|refused| append(&Entry::Refusal(refused), &mut out));
        let former_statuses = Entry::FormerStatuses(Cow::Borrowed(&self.reports.former));
        if std::mem::take(&mut self.changes.former_statuses) {
            append(&former_statuses, &mut out);
        }
        append(&totals, &mut out);
        if self.pool.journal.takes(out.len()) {
            self.pool.journal.append(&mut self.pool.memory, &out);
        } else {
            out.clear();
            self.sources.numbers().for_each(|number| append(&self.source_entry(number), &mut out));
            self.templates.numbers().for_each(|number| append(&self.template_entry(number), &mut out));
            self.pins.all.values().for_each(|pin| append_pin(pin, &mut out));
            for (&process, &count) in &self.visits.counts.all {
                append(&Entry::OpenCount { process, count: Some(count) }, &mut out);
            }
            append(&former_statuses, &mut out);
            append(&totals, &mut out);
            self.append_witnessed(&mut out);
            self.append_long_visits(&mut out);
            // Refusals have no budget of their own, so the newest take the room that is left.
            let room = self.pool.journal.capacity().saturating_sub(out.len()) / REFUSAL_BYTES;
            let newest = self.reports.refusals.range(self.reports.refusals.len().saturating_sub(room)..);
            newest.for_each(|&refused| append(&Entry::Refusal(refused), &mut out));
            self.pool.journal.replace(&mut self.pool.memory, &out);
        }
        out.clear();
        out.shrink_to(64 << 10);
        self.changes.encoded = out;
    }

    /// The most bytes of a snapshot, before its refusals.
    fn most_filled(&self) -> usize {
        self.pool.journal.capacity() - self.pool.journal.capacity() / UNFILLED_SHARE
    }

    /// Lists take the room in a snapshot that the budgets leave unused. One that finds none stays only in memory.
    fn append_witnessed(&self, out: &mut Vec<u8>) {
        for place in self.suspects.witnessed.open_places().filter(|_| self.holds_triggers()) {
            let before = out.len();
            append(&self.witnessed_entry(place), out);
            if out.len() > self.most_filled() {
                out.truncate(before);
            }
        }
    }

    fn witnessed_entry(&self, place: u64) -> Entry<'_> {
        Entry::Witnessed((place, self.suspects.witnessed.get_open(place).map(Cow::Borrowed)))
    }

    /// Long visits take the room in a snapshot that is then left, those of pinned traces first. The next sweep
    /// brings back any that were left out.
    fn append_long_visits(&mut self, out: &mut Vec<u8>) {
        let most = self.most_filled();
        let mut keys = Vec::from_iter(self.visits.long.all.keys().copied());
        keys.sort_by_cached_key(|&(trace, _)| !self.is_pinned(trace));
        for key in keys {
            let before = out.len();
            append(&self.visit_entry(key), out);
            if out.len() > most {
                out.truncate(before);
                self.visits.long.all.remove(&key);
            }
        }
    }

    fn visit_entry(&self, key: Key) -> Entry<'_> {
        Entry::Visit { key, visit: self.visits.long.all.get(&key).copied() }
    }

    fn source_entry(&self, number: u32) -> Entry<'_> {
        self.sources.get(number).map_or(Entry::SourceGone { number }, |held| Entry::Source {
            number,
            process: held.process,
            source: Cow::Borrowed(&held.source),
            since_ms: held.since_ms,
            has_died: held.has_died,
        })
    }

    fn template_entry(&self, number: u16) -> Entry<'_> {
        Entry::Template { number, bytes: self.templates.get(number).map(|template| template.as_bytes().into()) }
    }

    pub(super) fn recover(&mut self) -> Result<(), Unusable> {
        let (key, now) = (self.settings.key, self.now);
        let (mut pins, mut open_counts, mut committed) = (new_map(key), new_map(key), 0);
        self.templates.set_time(now.ms);
        let mut rest = self.pool.journal.recover(&self.pool.memory)?;
        let version = self.pool.journal.version();
        while !rest.is_empty() {
            let entry;
            (entry, rest) = version.scope(|| postcard::take_from_bytes(rest)).map_err(|_| Unusable::Corrupt)?;
            match entry {
                Entry::Totals { transaction, totals } => (committed, self.totals) = (transaction, totals.into_owned()),
                Entry::Source { number, process, source, since_ms, has_died } => {
                    let held =
                        Held { source: source.into_owned().into(), process, has_died, since_ms, ..Held::default() };
                    self.sources.restore(number, Some(held), now.ms)?;
                }
                Entry::SourceGone { number } => self.sources.restore(number, None, now.ms)?,
                Entry::FlaggedPin { trace, doubts, pending } => {
                    pins.insert(
                        key.hash(trace),
                        SavedPin { pending: pending.into_owned(), ..SavedPin::new(trace, doubts) },
                    );
                }
                Entry::AskedPin(bytes) => {
                    let AskedPin { trace, doubts, trigger } = AskedPin::parse(bytes).ok_or(Unusable::Corrupt)?;
                    pins.insert(key.hash(trace), SavedPin { asked: Some(trigger), ..SavedPin::new(trace, doubts) });
                }
                Entry::LatePin { trace, doubts, bookmark } => {
                    pins.insert(key.hash(trace), SavedPin { bookmark, ..SavedPin::new(trace, doubts) });
                }
                Entry::PinGone { hash } => drop(pins.remove(&hash)),
                Entry::Template { number, bytes } => {
                    self.templates.restore(number, bytes.map(AsRef::as_ref)).map_err(|_| Unusable::Corrupt)?;
                }
                Entry::FormerStatuses(former) => self.reports.former = former.into_owned(),
                Entry::Witnessed((place, list)) => self.suspects.witnessed.restore(place, list.map(Cow::into_owned)),
                Entry::Refusal(refused) => self.reports.push_refusal(refused),
                Entry::Visit { key, visit: Some(visit) } => drop(self.visits.long.all.insert(key, visit)),
                Entry::Visit { key, visit: None } => drop(self.visits.long.all.remove(&key)),
                Entry::OpenCount { process, count: Some(count) } => drop(open_counts.insert(process, count)),
                Entry::OpenCount { process, count: None } => drop(open_counts.remove(&process)),
            }
        }
        self.changes.committed = committed;
        self.lost_waiting_ms = self.totals.waiting_since_ms;
        self.reports.keep_newest_refusals(self.totals.refusals_made.saturating_sub(self.totals.refusals_counted));
        let pool = &mut self.pool;
        pool.evicted.recover(&pool.memory)?;
        pool.stored.recover(&pool.memory)?;
        pool.called.recover(&pool.memory)?;
        [self.overlooked_ms, self.declined_ms] = [pool.called.forgotten_ms(&pool.memory); 2];
        let (visits, sources) = (&mut self.visits, &mut self.sources);
        pool.log.recover(&mut pool.memory, key, committed, |header, kind, came_ms| {
            match kind {
                kind::BEGIN => {
                    visits.begin(header, sources.named(header.source, came_ms).and_then(|held| held.process), came_ms);
                }
                kind::END => drop(visits.end(header, None, came_ms)),
                _ => {}
            }
            !matches!(kind, kind::BEGIN | kind::SPAN | kind::TEMPLATED) || sources.reach(header.source, now.ms)
        })?;
        let is_past = |visit: &Visit| visit.since_ms.max(visit.doubted_ms.unwrap_or(0)) <= now.ms;
        if !self.visits.long.all.values().all(is_past) {
            return Err(Unusable::Corrupt);
        }
        self.visits.restore_long();
        self.visits.counts.restore(open_counts);
        // The journal does not say which named losses a revision has yet to tell of.
        self.unnamed_loss_ms = self.totals.loss_ms;
        if let Some(loss_ms) = self.totals.loss_ms {
            self.visits.doubt(loss_ms, |visit| visit.since_ms <= loss_ms);
        }
        // A Begin that was carried round the log can outlive its End, unless its own trace is pinned.
        let forgotten_ms = pool.evicted.forgotten_ms(&pool.memory);
        self.visits.mark_rewound(self.totals.rewound_ms);
        self.visits.excuse_given_up(self.totals.given_up_ms, self.settings.horizon_ms);
        self.visits.disarm(now.ms, |trace, visit| {
            let may_lack_end = pins
                .get(&key.hash(trace))
                .map_or(Some(visit.since_ms) <= forgotten_ms, |pin| pin.doubts != Doubts::None);
            may_lack_end || pool.evicted.contains(&pool.memory, key.hash(trace))
        });
        // A pool of version 12 does not say which hangs have fired, and any of its pins may be for one.
        let due_ms = now.ms.saturating_sub(self.real_horizon_ms() / 2);
        let hangs_fired_ms = *self.totals.hangs_fired_ms.get_or_insert(due_ms);
        for (hash, SavedPin { trace, doubts, asked, pending, bookmark }) in pins {
            let mut pin = self.gather(trace, hash);
            (pin.asked, pin.pending) = (asked.map(|trigger| Asked::new(trigger, now.ms)), pending);
            pin.records.evicted |= doubts == Doubts::Evicted;
            // The journal does not say what became of the pin's collections, so any of them may have stored the trace.
            (pin.records.may_lack_ends, pin.revisions.may_exist) = (doubts != Doubts::None, true);
            bookmark.into_iter().for_each(|bookmark| pin.open_at(bookmark, &mut self.pool));
            let is_late_work = pin.is_late_work();
            pin.raise_rank(if is_late_work { Rank::Slow } else { Rank::Related });
            if !self.pins.restore(hash, pin) {
                return Err(Unusable::Corrupt);
            }
            self.visits.excuse(trace, hangs_fired_ms);
        }
        self.visits.assume_latest_arrivals(now.ms);
        // Late work that was put off is not in the journal, and what came while no agent ran may outlast its watch.
        if self.replaced.is_none() {
            self.need_last_looks();
        }
        Ok(())
    }
}

fn append_pin(pin: &Pin, out: &mut Vec<u8>) {
    let (trace, doubts) = (pin.trace, Doubts::of(pin));
    match pin.asked {
        _ if !pin.pending.is_empty() => {
            append(&Entry::FlaggedPin { trace, doubts, pending: Cow::Borrowed(&pin.pending) }, out)
        }
        // A collection that is under way may store more, and the next agent would not hear of it. So it gets no bookmark.
        Some(Asked { trigger, .. }) => {
            append(&Entry::AskedPin(AskedPin { trace, doubts, trigger }.to_bytes()[..].into()), out)
        }
        None => append(&Entry::LatePin { trace, doubts, bookmark: pin.revisions.bookmark.as_deref().copied() }, out),
    }
}

#[test]
fn golden_journal() {
    backtrail_golden::versioned::<Entry<'_>>("journal");
}
