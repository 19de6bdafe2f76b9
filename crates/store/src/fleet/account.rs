//! One origin's counts: what it reported, corrected by what the shards committed.

use backtrail_api::Stretch;
use backtrail_model::{ByReason, Class, Counts, Ledger, OpenTriggers, PendingTrigger, RefusalReason};
use serde::{Deserialize, Serialize};

const MOST_DROPS: usize = 4;

/// What the store knows of one pool's triggers, beyond the counts in its last status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Account {
    /// The first revisions that name one of its triggers, by the class of that trigger.
    stored: [u64; Class::ALL.len()],
    /// The sequence numbers from this one on had not fired at the last status.
    next_sequence: u64,
    /// The triggers that stored a trace and that no status has counted as fired.
    unreported: Vec<(u64, Class)>,
    /// Those of the last status, by sequence number, each with whether its trace is known to be stored.
    pending: Vec<(PendingTrigger, bool)>,
    /// The refused triggers whose trace is stored, by class and reason.
    overturned: [ByReason; Class::ALL.len()],
    /// How many of the pool's refusals have been read. A status repeats them until it is acknowledged.
    pub refusals_read: u64,
    pub reported_unix_ms: Option<u64>,
    pub end: Option<End>,
    /// `pending` has each trigger of the last status whose sequence number is below this.
    #[serde(default, with = "backtrail_model::version::Since::<10>")]
    pub named_below: u64,
    /// The times in which the pool's host dropped records, on which no rule could fire. Oldest first. No count depends on them.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub drops: Vec<Stretch>,
    /// When the store first heard of the pool, if it had not registered by then. No count depends on it.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub unregistered_unix_ms: Option<u64>,
}

/// The pool was lost, or its host expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct End {
    pub unix_ms: u64,
    /// The host had said goodbye, so its last status was final.
    pub is_clean: bool,
}

impl Account {
    /// For an origin that was counting before the books were opened, and whose word stands for that time.
    pub fn carried_over(reported: &Ledger, reported_unix_ms: Option<u64>) -> Self {
        Self { stored: reported.map(|counts| counts.stored), reported_unix_ms, ..Self::default() }
    }

    /// Takes the pending triggers of a newer status.
    pub fn set_pending(&mut self, open @ &OpenTriggers { next_sequence, .. }: &OpenTriggers) {
        let former =
            std::mem::replace(&mut self.pending, Vec::with_capacity(open.pending.len() + open.still_pending.len()));
        (self.next_sequence, self.named_below) = (next_sequence, next_sequence);
        let mut known = former.iter().map(|(trigger, _)| trigger).peekable();
        for sequence in open.abridged() {
            while known.next_if(|trigger| trigger.sequence < sequence).is_some() {}
            match known.next_if(|trigger| trigger.sequence == sequence) {
                Some(&trigger) => self.pending.push((PendingTrigger { count: 1, ..trigger }, false)),
                None => self.named_below = self.named_below.min(sequence),
            }
        }
        self.pending.extend(open.pending.iter().map(|&trigger| (trigger, false)));
        self.pending.sort_by_key(|(trigger, _)| trigger.sequence);
        let reported: Vec<_> = self.unreported.extract_if(.., |(sequence, _)| *sequence < next_sequence).collect();
        let found = former.into_iter().filter(|(_, is_stored)| *is_stored).map(|(trigger, _)| trigger.sequence);
        found.chain(reported.into_iter().map(|(sequence, _)| sequence)).for_each(|sequence| self.cover(sequence));
    }

    /// Records were dropped since the last status, and by this time. Too many stretches are joined, the oldest first.
    pub fn note_drop(&mut self, to_unix_ms: u64) {
        let joined = self.drops.pop_if(|last| self.reported_unix_ms <= Some(last.to_unix_ms));
        let from_unix_ms = joined.map_or(self.reported_unix_ms, |last| last.from_unix_ms);
        self.drops.push(Stretch { from_unix_ms, to_unix_ms });
        if self.drops.len() > MOST_DROPS {
            self.drops[0].from_unix_ms = self.drops.remove(0).from_unix_ms;
        }
    }

    /// The pending triggers whose trace is not known to be stored.
    pub fn uncovered(&self) -> impl Iterator<Item = PendingTrigger> + '_ {
        self.pending.iter().filter(|(_, is_stored)| !is_stored).map(|(trigger, _)| *trigger)
    }

    /// Notes that this trigger's trace is stored, if the trigger is pending.
    pub fn cover(&mut self, sequence: u64) {
        if let Ok(place) = self.pending.binary_search_by_key(&sequence, |(trigger, _)| trigger.sequence) {
            self.pending[place].1 = true;
        }
    }

    /// Counts a first revision that names this trigger.
    pub fn count_stored(&mut self, sequence: u64, class: Class, is_reported: bool) {
        self.stored[class as usize] += 1;
        self.cover(sequence);
        if !is_reported && sequence >= self.next_sequence {
            self.unreported.push((sequence, class));
        }
    }

    pub fn falls_short_of(&self, claimed: &[u64; Class::ALL.len()]) -> bool {
        self.stored.iter().zip(claimed).any(|(stored, claimed)| stored < claimed)
    }

    /// Adds the claims that no commit bears out to `lost`.
    pub fn grant(&mut self, claimed: [u64; Class::ALL.len()], lost: &mut [u64; Class::ALL.len()]) {
        for ((stored, claimed), lost) in self.stored.iter_mut().zip(claimed).zip(lost) {
            *lost = lost.saturating_add(claimed.saturating_sub(*stored));
            *stored = claimed.max(*stored);
        }
    }

    pub fn overturn(&mut self, class: Class, reason: RefusalReason, count: u64) {
        self.overturned[class as usize].0[reason as usize] += count;
    }

    /// The time in which the pool's triggers may have fired and been counted nowhere.
    pub fn unknown(&self) -> Option<Stretch> {
        let end = self.end.filter(|end| !end.is_clean)?;
        Some(Stretch { from_unix_ms: self.reported_unix_ms, to_unix_ms: end.unix_ms })
    }

    /// Whether the pool had pending triggers that its last status had no room to name.
    pub fn has_unnamed(&self, reported: &Ledger) -> bool {
        let named: u64 = self.pending.iter().map(|(trigger, _)| u64::from(trigger.count)).sum();
        reported.iter().map(Counts::pending).fold(0, u64::saturating_add) > named
    }

    pub fn correct(&self, reported: Ledger) -> Ledger {
        let mut found = [0; Class::ALL.len()];
        for (trigger, _) in self.pending.iter().filter(|(_, is_stored)| *is_stored) {
            found[trigger.class as usize] += u64::from(trigger.count);
        }
        Class::ALL.map(|class| self.correct_class(class, reported[class as usize], found[class as usize]))
    }

    /// The traces of `learned` of the pending triggers are stored.
    fn correct_class(&self, class: Class, reported: Counts, mut learned: u64) -> Counts {
        let stored = self.stored[class as usize];
        let unreported = self.unreported.iter().filter(|(_, of)| *of == class).count() as u64;
        let mut counts = Counts { fired: reported.fired + unreported, stored, merged: 0, ..reported };
        for (refused, overturned) in counts.refused.iter_mut().zip(self.overturned[class as usize].0) {
            learned += take(refused, overturned);
        }
        // Of the triggers whose trace is stored, each trace has one that stored it, and the rest are merged.
        let covered = reported.merged + reported.stored + unreported + learned;
        counts.merged = covered.saturating_sub(stored);
        if self.end.is_none() {
            // What the origin calls stored stays pending for the moment that the commit takes to be counted.
            counts.merged = counts.merged.min(reported.merged + learned);
        }
        let mut excess = (counts.stored + counts.merged + counts.refused_total()).saturating_sub(counts.fired);
        // A coordinator fires the held triggers of a lost origin.
        let adopted = if self.end.is_some() { take(&mut counts.held, excess) } else { 0 };
        (counts.fired, excess) = (counts.fired + adopted, excess - adopted);
        // A trigger that stored a trace is in the refused count until its refusal has been looked up.
        counts.refused.iter_mut().for_each(|refused| excess -= take(refused, excess));
        counts.fired += excess;
        counts
    }
}

/// Subtracts up to `most`, and returns how much that was.
fn take(count: &mut u64, most: u64) -> u64 {
    let taken = most.min(*count);
    *count -= taken;
    taken
}

/// The counts of an origin that is gone: what was pending or held is refused.
pub(super) fn close(ledger: Ledger) -> Ledger {
    ledger.map(|mut counts| {
        counts.refused[RefusalReason::OriginLost as usize] += counts.pending();
        counts.refused[RefusalReason::Unproven as usize] += counts.held;
        counts.fired += std::mem::take(&mut counts.held);
        counts
    })
}

pub(super) fn add(sum: Ledger, more: Ledger) -> Ledger {
    combine(sum, more, u64::saturating_add)
}

pub(super) fn combine(mut sum: Ledger, more: Ledger, each: fn(u64, u64) -> u64) -> Ledger {
    for (sum, more) in sum.iter_mut().zip(more) {
        let sums =
            [&mut sum.fired, &mut sum.merged, &mut sum.stored, &mut sum.dismissed].into_iter().chain(&mut sum.refused);
        let more = [more.fired, more.merged, more.stored, more.dismissed].into_iter().chain(more.refused);
        sums.zip(more).for_each(|(sum, more)| *sum = each(*sum, more));
    }
    sum
}

#[test]
fn a_lost_origins_held_triggers_are_stored_by_a_coordinator_or_counted_as_refused() {
    let mut account = Account { next_sequence: 9, end: Some(End { unix_ms: 0, is_clean: false }), ..<_>::default() };
    account.count_stored(4, Class::Error, false);
    let mut reported = Ledger::default();
    reported[Class::Error as usize].held = 3;
    let counts = close(account.correct(reported))[Class::Error as usize];
    assert_eq!([counts.fired, counts.stored, counts.refused[RefusalReason::Unproven as usize]], [3, 1, 2]);
}

/// Its coordinator is lost with it, so another host fires for the trace.
#[test]
#[should_panic(expected = "KNOWN ISSUE: the refusal names no trace")]
fn known_issue_a_lost_origins_held_trigger_is_not_refused_if_a_witness_stores_its_trace() {
    let lost = Account { end: Some(End { unix_ms: 0, is_clean: false }), ..<_>::default() };
    let (mut witness, mut reported) = (Account::default(), Ledger::default());
    reported[Class::Error as usize].held = 1;
    witness.count_stored(0, Class::Error, false);
    let sum = add(close(lost.correct(reported)), witness.correct(Ledger::default()))[Class::Error as usize];
    assert_eq!(sum.stored, 1);
    assert_eq!(sum.refused_total(), 0, "KNOWN ISSUE: the refusal names no trace");
}
