//! Notes: learning which hosts have a trace, so that a roll call need not name it to the others.
//!
//! A coordinator may *follow* its slots. Each host then sends a *note*, the fingerprint, of every trace of those slots that it
//! records. Every host still answers every round, so the proof is the same. But a round is *narrowed*: a host is sent a trace
//! only if it has noted it, and the coordinator watches the other hosts' notes for it. [`crate::fleet`] does the asking.
//!
//! A trace is narrowed only if the index must have all its notes. Any other goes to every host, so coordinators need not agree
//! on who owns a slot.
//!
//! | the trace | has all its notes in the index if |
//! | --- | --- |
//! | has a root that made its ID | That root began after the slot was followed, and after the oldest note of the index. |
//! | is any other | Hosts have sent the slot's *history*, their notes from before it was followed, and the [past] lacks the trace. That covers its [`REACH`]. |
//!
//! A trace that is [held] keeps the hosts that it had by the second rule, and gains each that notes it later.

mod choice;
mod filter;
mod held;
mod index;
mod lingering;
mod past;
mod sheet;
mod tables;
mod watches;
mod worth;

use std::collections::BTreeMap;

use backtrail_model::tier::Tier;
use backtrail_model::{Fingerprint, Rank, Slot};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::notes::Slots;

use self::choice::Choice;
use self::held::{HELD, Held};
use self::index::Sought;
use self::lingering::Lingering;
pub(crate) use self::lingering::{LINGERS_FOR, most_watched};
pub(crate) use self::sheet::{Basis, Sheet};
use self::tables::TRACES_AT_ONCE;
pub(crate) use self::tables::Tables;
pub(crate) use self::watches::{Match, Watches};
use self::worth::{STANDING_BY, Worth};
use crate::fleet::Fleet;
use crate::ids::HostIndex;
use crate::settings::{Following, Settings};
use crate::time::{DELIVERY, HORIZON, Instant, LONG_AGO, Micros, NEVER, millis};

/// The index keeps notes for this long, or until all notes take half of the memory for spans.
pub(crate) const KEPT: Micros = DELIVERY;
/// A narrowed round finds every record of this long before it: a horizon before a request that is collected in time.
pub(crate) const REACH: Micros = Micros(HORIZON.0 + DELIVERY.0 * 3 / 2);
/// The past and a history cover this long. A record may have had its note a second before it, and a call takes time to arrive.
pub(crate) const REMEMBERED: Micros = Micros(REACH.0 + millis(2000).0);
/// The filter for a history is made as if each trace had this many notes. A wrong guess costs memory.
const NOTES_A_TRACE: usize = 10;

/// What is known of a trace that notes may serve.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub slot: Slot,
    /// No host can have had a record of it before then.
    pub unborn_at: Option<Instant>,
}

/// A trace that a round asks about or holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub fingerprint: Fingerprint,
    pub rank: Rank,
    /// With none, it goes to every host.
    pub origin: Option<Origin>,
}

#[derive(Clone, Copy, Debug)]
struct Followed {
    /// [`NEVER`] while the slot is not followed.
    since: Instant,
    /// The version of the slots that added it.
    version: u64,
    /// The last round that narrowed a trace of it.
    last_round: Option<u64>,
}

/// How a trace's hosts are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    /// The index is older than the trace.
    Dated,
    /// The index has them, unless the past has the trace.
    Undated,
    /// They have been gathered since then.
    Held(Instant),
}

#[derive(Debug, Default)]
pub(crate) struct Notebook {
    pub tables: Tables,
    held: Held,
    /// By round, until its watch has ended.
    sheets: BTreeMap<u64, Sheet>,
    lingering: Lingering,
    worth: Worth,
    chosen: Choice,
    /// The chosen slots, and each slot with a trace that is still watched.
    pub slots: Slots,
    by_slot: Vec<Followed>,
    /// Counts the changes of `slots`.
    pub version: u64,
    pub changed_at: Instant,
    /// Nearly every host has sent the history of the slots of this version.
    pub recalled_version: u64,
    /// The slots that were added after some version, as last asked for.
    added: Option<(u64, Slots)>,
    /// The notes and the narrowed traces so far.
    pub notes: u64,
    pub narrowed: u64,
    /// Its memory, as last measured.
    pub bytes: u64,
}

impl Notebook {
    pub(crate) fn sheet(&self, round: u64) -> Option<&Sheet> {
        self.sheets.get(&round)
    }

    pub(crate) fn count_visits(&mut self, visits: u32) {
        self.worth.visits += u64::from(visits);
    }

    /// Whether some host waits for a hold that only a round can bring.
    pub(crate) fn wants_round(&self) -> bool {
        self.held.wants_round
    }

    /// The holds that only this host is to be sent, by rank.
    pub(crate) fn take_holds(&mut self, host: HostIndex) -> Option<[Fingerprints; Rank::ALL.len()]> {
        let holds = self.held.take_unsent(host)?;
        Some(Rank::ALL.map(|rank| holds.iter().filter(|hold| hold.0 == rank).map(|hold| hold.1).collect()))
    }

    pub(crate) fn slots_added_after(&mut self, version: u64) -> Slots {
        let is_added = |followed: &Followed| followed.since < NEVER && followed.version > version;
        let slots = || Slot::all().zip(&self.by_slot).filter(|(_, it)| is_added(it)).map(|(slot, _)| slot).collect();
        self.added.take_if(|(known, _)| *known != version);
        self.added.get_or_insert_with(|| (version, slots())).1.clone()
    }

    /// About how many notes the fleet's history of these slots has.
    pub(crate) fn history_len(&self, slots: &Slots) -> usize {
        self.worth.visits_per_s as usize * (REMEMBERED / millis(1000)) as usize * slots.len() / Slot::COUNT
    }

    /// Makes the round's sheet, if any of its traces can be narrowed, and watches those. Each list is in order.
    pub(crate) fn narrow(&mut self, round: u64, [asked, held]: [&[Candidate]; 2], fleet: &Fleet, now: Instant) {
        self.worth.traces += asked.iter().filter(|it| it.origin.is_some()).count() as u64;
        self.held.wants_round = false;
        if self.by_slot.is_empty() {
            return;
        }
        let mut basis = None;
        let broad_held = self.narrow_holds(round, held, &mut basis, fleet, now);
        let (mut sources, mut found) = (self.sources(asked, now), Vec::new());
        found.extend(self.look_up(asked, &mut sources, |place| (round, place), fleet));
        let mut broad = Vec::new();
        for ((place, candidate), source) in (0..).zip(asked).zip(sources) {
            let Some(source) = source else {
                broad.push(place);
                continue;
            };
            self.rest_on(source, candidate, round, &mut basis, now);
            let Some(trace) = self.held.traces.get_mut(&candidate.fingerprint) else { continue };
            trace.rank = None;
            if let Source::Held(_) = source {
                self.tables.recent().watches.add(candidate.fingerprint, round, place);
                found.extend(trace.hosts.iter().map(|&host| (place, host)));
            }
        }
        if broad.len() < asked.len() || basis.is_some() {
            self.narrowed += (asked.len() - broad.len()) as u64;
            let found = found.into_iter().map(|(place, host)| u64::from(host) << 32 | u64::from(place));
            let sheet = self.sheets.entry(round).or_insert(Sheet::new(asked, broad, found.collect()));
            (sheet.basis, sheet.broad_held) = (basis, broad_held);
        }
    }

    /// Returns the holds that every host needs.
    fn narrow_holds(
        &mut self,
        round: u64,
        held: &[Candidate],
        basis: &mut Option<Basis>,
        fleet: &Fleet,
        now: Instant,
    ) -> [Fingerprints; Rank::ALL.len()] {
        let (mut sources, mut broad) = (self.sources(held, now), <[Vec<_>; Rank::ALL.len()]>::default());
        let found = self.look_up(held, &mut sources, |_| (HELD, 0), fleet);
        for hosts in found.chunk_by(|one, next| one.0 == next.0) {
            let fingerprint = held[hosts[0].0 as usize].fingerprint;
            if self.held.traces.contains_key(&fingerprint) {
                self.tables.recent().watches.remove(fingerprint, HELD, 0);
            }
            self.held.begin(fingerprint, hosts.iter().map(|&(_, host)| host), now);
        }
        for (candidate, source) in held.iter().zip(sources) {
            match source {
                Some(source) => {
                    self.rest_on(source, candidate, round, basis, now);
                    self.held.renew(candidate.fingerprint, candidate.rank, now);
                }
                None => broad[candidate.rank as usize].push(candidate.fingerprint),
            }
        }
        broad.map(|batch| Fingerprints::packed(&batch))
    }

    /// `None` for each trace that goes to every host.
    fn sources(&self, candidates: &[Candidate], now: Instant) -> Vec<Option<Source>> {
        let has_past = self.tables.past().has_all_since(now - REMEMBERED);
        let indexed_after = self.tables.recent().index.whole_after;
        let source = |candidate: &Candidate| {
            let Origin { slot, unborn_at } = candidate.origin.filter(|it| self.chosen.slots.contains(it.slot))?;
            let followed = self.by_slot[slot.index()];
            // A new link's notes reach back no further than `KEPT`, whatever the index still has of the others'.
            if unborn_at.is_some_and(|at| followed.since <= at && indexed_after.max(now - KEPT) < at) {
                return Some(Source::Dated);
            }
            match self.held.traces.get(&candidate.fingerprint) {
                Some(trace) if followed.since <= trace.since => Some(Source::Held(trace.since)),
                _ => (has_past && followed.version <= self.recalled_version).then_some(Source::Undated),
            }
        };
        candidates.iter().map(source).collect()
    }

    /// Watches the traces whose hosts the index has, each as the batch and the place that `watch` gives for its own place.
    /// Returns their places with those hosts, in order. An undated trace loses its source if it has an older note. So does one with
    /// no note at all, which may be older than the past.
    fn look_up(
        &self,
        candidates: &[Candidate],
        sources: &mut [Option<Source>],
        watch: impl Fn(u32) -> (u64, u32),
        fleet: &Fleet,
    ) -> Vec<(u32, HostIndex)> {
        let having = |sources: &[Option<Source>], wanted: &[Source]| {
            let all = (0..).zip(candidates).map(|(place, it)| Sought { fingerprint: it.fingerprint, place });
            Vec::from_iter(all.filter(|it| sources[it.place as usize].is_some_and(|source| wanted.contains(&source))))
        };
        for some in having(sources, &[Source::Undated]).chunks(TRACES_AT_ONCE) {
            let are_old = self.tables.past().may_have(&Vec::from_iter(some.iter().map(|it| it.fingerprint)));
            some.iter()
                .zip(are_old)
                .filter(|(_, is_old)| *is_old)
                .for_each(|(it, _)| sources[it.place as usize] = None);
        }
        let mut found = Vec::new();
        for some in having(sources, &[Source::Undated, Source::Dated]).chunks(TRACES_AT_ONCE) {
            let (mut recent, before) = (self.tables.recent(), found.len());
            recent.index.find(some, |host, place| found.extend(fleet.find(host).map(|index| (place, index))));
            found[before..].sort_unstable();
            for &Sought { fingerprint, place } in some {
                let source = &mut sources[place as usize];
                if *source == Some(Source::Dated) || found[before..].binary_search_by_key(&place, |it| it.0).is_ok() {
                    let (batch, place) = watch(place);
                    recent.watches.add(fingerprint, batch, place);
                } else {
                    *source = None;
                }
            }
        }
        found.dedup();
        found
    }

    /// Notes what a narrowed trace needs: that its slot stays followed, and perhaps the hosts' histories.
    fn rest_on(&mut self, source: Source, trace: &Candidate, round: u64, basis: &mut Option<Basis>, now: Instant) {
        let followed = &mut self.by_slot[trace.origin.expect("it has a source").slot.index()];
        followed.last_round = Some(round);
        let since = match source {
            Source::Dated => return,
            Source::Undated => now,
            Source::Held(since) => since,
        };
        let basis = basis.get_or_insert(Basis { version: 0, since });
        (basis.version, basis.since) = (basis.version.max(followed.version), basis.since.min(since));
    }

    /// Takes the notes that [`Tables::sift`] has left. Returns each watch among them that lingers, or that its sheet does not give that host.
    pub(crate) fn take(&mut self, host: HostIndex, notes: &[Fingerprint]) -> Vec<Match> {
        let mut matches = if notes.is_empty() { Vec::new() } else { self.tables.recent().watches.matching(notes) };
        matches.extract_if(.., |it| it.batch == HELD).for_each(|it| self.held.take_note(it.fingerprint, host));
        matches.retain(|it| {
            self.sheet(it.batch).is_none_or(|sheet| sheet.noted_by(host).binary_search(&it.place).is_err())
        });
        matches
    }

    /// Ends the watch of the rounds before `watched_from`, and chooses the slots to follow. Returns whether those have changed.
    /// `hosts` are those that notes can spare a fingerprint.
    pub(crate) fn review(
        &mut self,
        (settings, tier): (&Settings, &Tier),
        (fleet, hosts): (&Fleet, usize),
        watched_from: u64,
        now: Instant,
    ) -> bool {
        let table_bytes = self.trim_tables(settings.memory as usize / 2, now);
        for (round, sheet) in self.sheets.extract_if(..watched_from, |_, _| true) {
            self.lingering.add(round, sheet.narrowed().collect(), now);
        }
        if self.lingering.first_round().is_some() {
            let has_stock_sdk = fleet.iter().any(|(_, host)| host.info.uncounted);
            let before = if self.chosen.slots == self.slots { LONG_AGO } else { now - LINGERS_FOR };
            self.lingering.trim(&self.tables, if has_stock_sdk { most_watched(self.slots.len()) } else { 0 }, before);
        }
        let watched_from = self.lingering.first_round().unwrap_or(watched_from);
        let (id, weights) = (settings.identity.id(), tier.members.iter().map(|&(_, weight)| f64::from(weight)));
        let has_ended = self.worth.end_period(hosts, f64::from(tier.weight(id)) / weights.sum::<f64>().max(1.0), now);
        if has_ended {
            self.held.trim(&self.tables, |host| fleet[host].link.is_some(), now);
            let sheet_bytes: usize = self.sheets.values().map(Sheet::bytes).sum();
            self.bytes = (table_bytes + self.held.bytes() + self.lingering.bytes() + sheet_bytes) as u64;
        }
        let depth = match settings.notes {
            Following::Auto => self.worth.depth,
            Following::Always => STANDING_BY,
            Following::Never => 0,
        };
        let is_new = self.chosen.review((id, tier), depth, now);
        (is_new || has_ended) && self.chosen.slots != self.slots && self.follow_chosen(settings, watched_from, now)
    }

    /// The past has the first claim on memory, since notes that leave the index early only pass to it. Returns the bytes that are left.
    fn trim_tables(&mut self, most_bytes: usize, now: Instant) -> usize {
        let (mut recent, mut past) = (self.tables.recent(), self.tables.past());
        let aged = recent.index.review(now - KEPT, most_bytes.saturating_sub(past.bytes()).max(most_bytes / 2), now);
        aged.into_iter().for_each(|filter| past.add_aged(filter));
        past.review(now - REMEMBERED, most_bytes / 2, now);
        self.notes = recent.notes;
        recent.index.bytes() + recent.watches.bytes() + past.bytes()
    }

    fn follow_chosen(&mut self, settings: &Settings, watched_from: u64, now: Instant) -> bool {
        self.by_slot.resize(Slot::COUNT, Followed { since: NEVER, version: 0, last_round: None });
        for (slot, followed) in Slot::all().zip(&mut self.by_slot) {
            if !self.chosen.slots.contains(slot) && followed.last_round < Some(watched_from) {
                followed.since = NEVER;
            } else if followed.since == NEVER {
                (followed.since, followed.version) = (now, self.version + 1);
            }
        }
        let slots: Slots = Slot::all().filter(|slot| self.by_slot[slot.index()].since < NEVER).collect();
        let has_changed = slots != self.slots;
        if has_changed {
            (self.slots, self.version, self.changed_at, self.added) = (slots, self.version + 1, now, None);
            let added = self.slots_added_after(self.version - 1);
            self.tables.past().expected = (self.history_len(&added) / NOTES_A_TRACE).min(settings.memory as usize / 64);
        }
        has_changed
    }
}
