//! Notes: learning which hosts have a trace, so that a roll call need not name it to the others.
//!
//! A coordinator may *follow* its slots. Each host then sends a *note*, the fingerprint, of every trace of those slots that it
//! records. Every host still answers every round, so the proof is the same. But a round is *narrowed*: a host is sent a trace
//! only if it has noted it, and the coordinator watches the other hosts' notes for it. [`crate::fleet`] does the asking.
//!
//! A trace is narrowed only if the index must have all its notes: its ID is known to have been made after its slot was followed,
//! and after the oldest note that is kept. Any other trace goes to every host. So coordinators need not agree on who owns a
//! slot, and the index need hold only a few seconds.

mod index;
mod sheet;
mod watches;
mod worth;

use std::collections::BTreeMap;

use backtrail_model::tier::Tier;
use backtrail_model::{Class, Fingerprint, Slot, TraceId};
use backtrail_wire::notes::Slots;

use self::index::{Index, Sought};
pub(crate) use self::sheet::Sheet;
pub(crate) use self::watches::Watches;
use self::worth::Worth;
use crate::ids::HostIndex;
use crate::settings::{Following, Settings};
use crate::time::{DELIVERY, Instant, Micros, NEVER};

/// The index keeps notes for this long, or until they take a quarter of the memory for spans.
pub(crate) const KEPT: Micros = DELIVERY;

/// A trace that a round asks about.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub fingerprint: Fingerprint,
    pub class: Class,
    /// Its ID, and a time before which no host can have had a record of it, if one is known.
    pub dated: Option<(TraceId, Instant)>,
}

#[derive(Clone, Copy, Debug)]
struct Followed {
    /// [`NEVER`] while the slot is not followed.
    since: Instant,
    /// The last round that narrowed a trace of it.
    last_round: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Notebook {
    index: Index,
    watches: Watches,
    /// By round, until its watch has ended.
    sheets: BTreeMap<u64, Sheet>,
    worth: Worth,
    /// The slots whose new traces are narrowed, and the version of the tier that gave them.
    chosen: Slots,
    tier_version: Option<u64>,
    /// Those, and each slot with a trace that is still watched.
    pub slots: Slots,
    by_slot: Vec<Followed>,
    /// Counts the changes of `slots`.
    pub version: u64,
    pub changed_at: Instant,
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

    /// Makes the round's sheet, if any of its traces can be narrowed, and watches those.
    pub(crate) fn narrow(&mut self, round: u64, asked: &[Candidate], now: Instant) {
        // A new link's notes reach back no further, whatever the index still has of the others'.
        let is_young = |&(_, since): &(TraceId, Instant)| now - since < KEPT;
        self.worth.traces += asked.iter().filter_map(|it| it.dated).filter(is_young).count() as u64;
        if self.tier_version.is_none() {
            return;
        }
        let (mut sought, mut broad, mut found) = (Vec::new(), Vec::new(), Vec::new());
        for (place, &Candidate { fingerprint, dated, .. }) in (0..).zip(asked) {
            match dated.filter(is_young).map(|(trace, since)| (Slot::of(trace), since)) {
                Some((slot, since)) if self.chosen.contains(slot) && self.has_all_notes(slot, since) => {
                    self.by_slot[slot.index()].last_round = Some(round);
                    self.watches.add(fingerprint, round, place);
                    sought.push(Sought { fingerprint, place });
                }
                _ => broad.push(place),
            }
        }
        if !sought.is_empty() {
            self.index.find(&sought, |host, place| found.push(u64::from(host) << 32 | u64::from(place)));
            self.sheets.insert(round, Sheet::new(asked, broad, found));
            self.narrowed += sought.len() as u64;
        }
    }

    fn has_all_notes(&self, slot: Slot, since: Instant) -> bool {
        self.by_slot[slot.index()].since <= since && self.index.has_all_since(since)
    }

    /// Takes a host's notes. Returns the round and the place of each watched trace among them that its sheet does not give that host.
    pub(crate) fn take(&mut self, host: HostIndex, notes: &[Fingerprint], now: Instant) -> Vec<(u64, u32)> {
        self.notes += notes.len() as u64;
        self.index.add(host, notes, now);
        let mut matches = self.watches.matching(notes);
        matches.retain(|(round, place)| self.sheets[round].noted_by(host).binary_search(place).is_err());
        matches
    }

    /// Ends the watch of the rounds before `watched_from`, and chooses the slots to follow. Returns whether those have changed.
    pub(crate) fn review(
        &mut self,
        (settings, tier): (&Settings, &Tier),
        hosts: usize,
        watched_from: u64,
        now: Instant,
    ) -> bool {
        self.index.trim(now - KEPT, settings.memory as usize / 4);
        for (round, sheet) in self.sheets.extract_if(..watched_from, |_, _| true) {
            sheet.narrowed().for_each(|(place, fingerprint)| self.watches.remove(fingerprint, round, place));
        }
        let (id, weights) = (settings.identity.id(), tier.members.iter().map(|&(_, weight)| f64::from(weight)));
        if !self.worth.end_period(hosts, f64::from(tier.weight(id)) / weights.sum::<f64>().max(1.0), now) {
            return false;
        }
        let sheet_bytes: usize = self.sheets.values().map(Sheet::bytes).sum();
        self.bytes = (self.index.bytes() + self.watches.bytes() + sheet_bytes) as u64;
        let is_wanted = match settings.notes {
            Following::Auto => self.worth.is_worthwhile,
            Following::Always => true,
            Following::Never => false,
        };
        let version = is_wanted.then_some(tier.version);
        if std::mem::replace(&mut self.tier_version, version) != version {
            self.chosen = if is_wanted { tier.slots_of(id).collect() } else { Slots::default() };
        }
        self.chosen != self.slots && self.follow_chosen(watched_from, now)
    }

    fn follow_chosen(&mut self, watched_from: u64, now: Instant) -> bool {
        self.by_slot.resize(Slot::COUNT, Followed { since: NEVER, last_round: None });
        for (slot, followed) in Slot::all().zip(&mut self.by_slot) {
            let is_needed = self.chosen.contains(slot) || followed.last_round >= Some(watched_from);
            followed.since = if is_needed { followed.since.min(now) } else { NEVER };
        }
        let slots: Slots = Slot::all().filter(|slot| self.by_slot[slot.index()].since < NEVER).collect();
        let has_changed = slots != self.slots;
        if has_changed {
            (self.slots, self.version, self.changed_at) = (slots, self.version + 1, now);
        }
        has_changed
    }
}
