//! The triggers of one trace.

use std::collections::BTreeSet;

use backtrail_model::{
    Cause, Class, HostId, Rank, RuleTag, StoredBy, Text, TraceId, Trigger, TriggerCount, TriggerId, TriggerNote,
};
use smallvec::SmallVec;

use super::USUAL_TRIGGERS;
use super::heard::Heard;
use crate::fleet::Fleet;

/// A trace's triggers are counted up to this revision, so that counting cannot use up its revisions.
const LAST_COUNTING_REVISION: u32 = 256;
/// Further links are followed only if their hosts still have the spans.
const MOST_LINKS: usize = 1 << 16;

#[derive(Debug)]
pub(crate) struct Triggers {
    /// The one that stores the trace. `None` until the trace is known to be flagged. The ledger counts no baseline's trigger,
    /// so any other takes its place.
    pub first: Option<Trigger>,
    /// A stored revision counts for `first` in the ledger.
    pub is_in_ledger: bool,
    /// The first of the highest rank.
    highest: Option<Trigger>,
    pub class: Class,
    pub notes: Vec<TriggerNote>,
    /// The ID of each note's trigger. A stored note but the first has none, until its trigger is offered again.
    ids: SmallVec<[Option<TriggerId>; USUAL_TRIGGERS]>,
    /// Those whose origin has yet to be found in the roster, and put in the walk.
    pub unplaced: Vec<(Trigger, Cause)>,
    /// Those that came while a seal was in flight, which cannot list or count them, each with its count.
    after_seal: Vec<(Trigger, Cause, u32)>,
    pub count: TriggerCount,
    /// The highest count with which each trigger has come to this collection, apart from related ones.
    heard: Heard,
    /// The count differs from the stored one.
    is_count_unstored: bool,
    /// A stored note lacked its cause, which has now come.
    has_found_a_cause: bool,
    /// How many of the notes are stored.
    stored: usize,
    /// Those from the query API that wait for this collection.
    pub manual: Vec<TriggerId>,
    /// The links that each host has not followed, since the trace was only related. The host may have evicted them by the time
    /// that the trace is flagged.
    pub links: BTreeSet<(HostId, TraceId)>,
}

/// The built-in rules that only a request's span fires.
const SPAN_RULES: [&str; 4] = ["failed", "aborted", "cancelled", "slow"];

fn is_own(note: &TriggerNote) -> bool {
    note.cause.related_to.is_none() && (note.class > Class::Slow || !note.cause.rule.is_empty())
}

fn may_pass_for_healthy(note: &TriggerNote) -> bool {
    note.cause.is_baseline() || !note.cause.silent_host.is_empty()
}

impl Triggers {
    pub(crate) fn new() -> Self {
        Self {
            first: None,
            is_in_ledger: false,
            highest: None,
            class: Class::Slow,
            notes: Vec::new(),
            ids: SmallVec::new(),
            unplaced: Vec::new(),
            after_seal: Vec::new(),
            count: TriggerCount::default(),
            heard: Heard::default(),
            is_count_unstored: false,
            has_found_a_cause: false,
            stored: 0,
            manual: Vec::new(),
            links: BTreeSet::new(),
        }
    }

    /// The trigger stands for `count` in all, or zero if only its origin could say.
    /// The caller [lists](Self::list) it, or leaves it `unplaced`.
    pub(super) fn count_in(&mut self, trigger: Trigger, cause: &Cause, count: u32, is_sealing: bool) {
        let is_counted = cause.related_to.is_none() && self.count.add(trigger.id, count);
        self.is_count_unstored |= is_counted;
        if cause.related_to.is_none() && count > 0 {
            self.heard.raise(trigger.id, count);
        }
        let is_unlisted = || self.notes.len() < TriggerNote::MOST_LISTED && !self.ids.contains(&Some(trigger.id));
        if is_sealing && (is_counted || is_unlisted()) {
            self.after_seal.retain(|(known, _, less)| known.id != trigger.id || *less > count);
            self.after_seal.push((trigger, cause.clone(), count));
        }
        self.first.take_if(|first| first.is_baseline() && !trigger.is_baseline() && !is_sealing);
        self.first.get_or_insert(trigger);
        self.highest = self.highest.filter(|highest| highest.rank() >= trigger.rank()).or(Some(trigger));
        self.class = self.class.max(trigger.class);
    }

    /// The trigger that the next revision counts for in the ledger. One revision of a trace has one.
    pub(super) fn stored_by(&self) -> Option<StoredBy> {
        let first = self.first.filter(|first| !self.is_in_ledger && !first.is_baseline())?;
        Some(StoredBy { id: first.id, class: first.class })
    }

    /// A request may fail and fire nothing, as under an `[[ignore]]`. It is no healthy request, so the notes that would call it
    /// a baseline or cleared get an error, which changes their [category](TriggerNote::category_with).
    pub(super) fn note_failure_if(&mut self, has_failed: impl Fn() -> bool) {
        for note in self.notes.iter_mut().filter(|note| may_pass_for_healthy(note) && has_failed()) {
            note.cause.error = Text::const_new(Cause::REQUEST_FAILED);
        }
    }

    /// For a revision that adds no span to a stock SDK's. A span's trigger that repeats a stored one is then of a span that was
    /// exported again, to another agent or after a restart, so it gets the time of the first.
    pub(super) fn date_replays(&mut self) {
        let (stored, fresh) = self.notes.split_at_mut(self.stored);
        let names =
            |note: &TriggerNote| [&note.cause.rule, &note.cause.service, &note.cause.operation].map(Text::clone);
        for note in fresh.iter_mut().filter(|note| SPAN_RULES.contains(&&*note.cause.rule)) {
            note.unix_us = stored.iter().find(|first| names(first) == names(note)).unwrap_or(note).unix_us;
        }
    }

    /// Takes those that the seal which has just committed lacks. Their origins are not told that they are covered.
    pub(crate) fn take_after_seal(&mut self) -> Vec<(Trigger, Cause, u32)> {
        self.after_seal.iter().for_each(|(trigger, ..)| self.heard.remove(trigger.id));
        std::mem::take(&mut self.after_seal)
    }

    /// No further revision is made, so no host is told that a trigger is covered unless all are.
    pub(crate) fn give_up_storing(&mut self) {
        if self.has_unstored() {
            self.heard = Heard::default();
        }
    }

    /// The host's triggers that the store has, once the collection has ended as stored.
    pub(crate) fn covered(&self, host: HostId) -> SmallVec<[(TriggerId, u32); 1]> {
        self.heard.of(host)
    }

    /// A host that is short of room judges a pin by this trigger's rank. Hosts follow no links for a related trigger, so
    /// it loses that kind once the trace is itself flagged.
    pub(crate) fn for_asks(&self) -> Option<Trigger> {
        let first = self.first?;
        let first = self.highest.filter(|highest| highest.rank() > first.rank()).unwrap_or(first);
        Some(if first.is_related() && self.notes.iter().any(is_own) {
            Trigger::new(first.id, first.class, 0, first.unix_us)
        } else {
            first
        })
    }

    pub(crate) fn rank(&self) -> Rank {
        Rank::of(self.class, self.for_asks().is_some_and(|trigger| trigger.rank() == Rank::Related))
    }

    /// Takes them all for another collection, in whose walk no origin is yet. None of them may be stored.
    pub(crate) fn take_unplaced(&mut self) -> Self {
        let mut taken = std::mem::replace(self, Self::new());
        let listed =
            taken.ids.iter().zip(&taken.notes).filter_map(|(&id, TriggerNote { class, unix_us, cause, .. })| {
                Some((Trigger::of(id?, *class, cause, *unix_us), cause.clone()))
            });
        taken.unplaced.extend(listed);
        taken.after_seal.clear();
        taken
    }

    pub(crate) fn list(&mut self, trigger: Trigger, cause: Cause, fleet: &Fleet) {
        let unlisted = if trigger.id.host == HostId::API { "api" } else { "unknown" };
        let host = fleet.get(trigger.id.host).map_or(Text::const_new(unlisted), |origin| origin.info.name.clone());
        self.add_note(Some(trigger.id), TriggerNote { host, class: trigger.class, unix_us: trigger.unix_us, cause });
    }

    /// Whether a trigger is listed or counted here that the stored revision lacks. Being related is worth no revision.
    pub(crate) fn has_unstored(&self) -> bool {
        self.is_count_unstored
            || self.has_found_a_cause
            || self.notes[self.stored..].iter().any(|note| note.cause.related_to.is_none())
    }

    #[inline]
    pub(crate) fn keep_links(&mut self, links: impl Iterator<Item = (HostId, TraceId)>) {
        self.links.extend(links.take(MOST_LINKS - self.links.len()));
    }

    pub(crate) fn links_of(&self, host: HostId) -> Box<[TraceId]> {
        self.links.range((host, 0.into())..=(host, u128::MAX.into())).map(|&(_, trace)| trace).collect()
    }

    /// Whether a related trigger stored the trace, and it has one of its own too.
    pub(crate) fn was_related(&self) -> bool {
        self.first.is_some_and(|first| first.is_related()) && self.notes.iter().any(is_own)
    }

    /// The same, where the stored revision is only related.
    pub(crate) fn is_newly_flagged(&self) -> bool {
        self.was_related() && !self.notes[..self.stored].iter().any(is_own)
    }

    /// Goes on from the count of a stored revision.
    pub(crate) fn count_on(&mut self, mut stored: TriggerCount) {
        self.is_count_unstored = stored.merge(&self.count);
        self.count = stored;
    }

    /// The count for the revision that follows `base`. No later trigger is counted if that `is_last`.
    pub(crate) fn count_after(&self, base: u32, is_last: bool) -> TriggerCount {
        let mut count = self.count.clone();
        if is_last || self.is_count_unstored && base >= LAST_COUNTING_REVISION {
            count.stop();
        }
        count
    }

    /// Puts a stored revision's triggers before these.
    pub(crate) fn build_on(&mut self, first: Trigger, stored: Vec<TriggerNote>) {
        let class = self.class;
        self.stored = stored.len();
        let counted = [Some(first), self.first, self.highest].into_iter().flatten().find(|it| !it.is_baseline());
        (self.first, self.is_in_ledger) = (counted.or(Some(first)), !first.is_baseline());
        self.class = stored.iter().map(|note| note.class).fold(first.class, Class::max);
        let ids = std::mem::replace(&mut self.ids, smallvec::smallvec![None; stored.len()]);
        let is_first = |note: &TriggerNote| {
            (note.unix_us, note.class, HostId::of(&note.host)) == (first.unix_us, first.class, first.id.host)
        };
        if let Some(place) = stored.iter().position(is_first) {
            self.ids[place] = Some(first.id);
        }
        std::iter::zip(ids, std::mem::replace(&mut self.notes, stored)).for_each(|(id, note)| self.add_note(id, note));
        self.class = self.class.max(class);
    }

    /// Triggers are told apart by their IDs, since those of one export share host and time. Each stored note stands for
    /// one trigger that matches it.
    fn add_note(&mut self, id: Option<TriggerId>, note: TriggerNote) {
        // An orphaned pin's offer knows the trigger but not its cause.
        let is_blank = |note: &TriggerNote| note.cause.is_forgotten();
        // A seal may have changed the error.
        let is_reworded = |known: &TriggerNote| {
            may_pass_for_healthy(known)
                && (&known.cause.rule, &known.cause.silent_host) == (&note.cause.rule, &note.cause.silent_host)
        };
        let matches = |known: &TriggerNote| {
            (known.unix_us, known.class, &known.host) == (note.unix_us, note.class, &note.host)
                && (known.cause == note.cause || is_reworded(known) || is_blank(known) || is_blank(&note))
        };
        let by_id = self.ids.iter().position(|known| known.is_some() && *known == id);
        let stored = || self.ids.iter().zip(&self.notes).position(|(id, known)| id.is_none() && matches(known));
        let is_first_of_category = self.notes.iter().all(|known| known.category() != note.category());
        // An application can name any number of rules of its own.
        let is_first_of_rule = self.notes.iter().all(|known| known.cause.rule != note.cause.rule)
            && (self.notes.len() < 2 * TriggerNote::MOST_LISTED || RuleTag::of(&note.cause).is_built_in());
        let known = by_id.or_else(stored);
        self.class = self.class.max(note.class);
        if let Some(place) = known {
            self.ids[place] = id;
            let adds_a_rule = self.notes[place].cause.rule.is_empty() && !note.cause.rule.is_empty();
            if is_blank(&self.notes[place]) && (adds_a_rule || !is_blank(&note)) {
                self.has_found_a_cause |= place < self.stored;
                self.notes[place] = note;
            }
        } else if self.notes.len() < TriggerNote::MOST_LISTED || is_first_of_category || is_first_of_rule {
            self.ids.push(id);
            self.notes.push(note);
        }
    }
}

#[test]
fn a_failure_is_listed_behind_a_manual_trigger_and_a_full_list() {
    let mut triggers = Triggers::new();
    let classes = [Class::Manual].into_iter().chain([Class::Slow; 40]).chain([Class::Error; 2]);
    for (unix_us, class) in (0..).zip(classes) {
        triggers.add_note(None, TriggerNote { host: "h".into(), class, unix_us, cause: Cause::default() });
    }
    assert_eq!(TriggerNote::main(&triggers.notes, &[]).map(|note| note.class), Some(Class::Error));
    assert_eq!(triggers.notes.len(), TriggerNote::MOST_LISTED + 1);
}

#[test]
fn a_failure_is_listed_behind_any_number_of_other_errors() {
    let mut triggers = Triggers::new();
    let rules = (0..140).map(|place| format!("rule {}", place.max(40))).chain(["failed".into(), "failed".into()]);
    for (unix_us, rule) in (0..).zip(rules) {
        let cause = Cause { rule: rule.into(), ..Cause::default() };
        triggers.add_note(None, TriggerNote { host: "h".into(), class: Class::Error, unix_us, cause });
    }
    assert_eq!(triggers.notes.last().map(|note| &*note.cause.rule), Some("failed"));
    assert_eq!(triggers.notes.len(), 2 * TriggerNote::MOST_LISTED + 1);
}
