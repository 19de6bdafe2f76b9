//! Notes: telling a coordinator which traces of its slots are here, so that its roll calls can leave out the rest.
//!
//! A coordinator remembers a note for a little over a minute. So a trace is noted again for as long as one of its visits runs.

use backtrail_model::Slot;
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{RollAnswer, RollCall, ToCoordinator};
use backtrail_wire::notes::{Notes, Slots, Wanted};

use super::Agent;
use crate::pool::chains::fingerprint;
use crate::pool::recent::Mark;

/// Notes leave with each answer to a frame, and by themselves after this long. It delays the pin of late work.
const LONGEST_WAIT_MS: u64 = 250;
/// Running visits are noted again this often, once they have run for [`LONG_VISIT_MS`].
const RENEWAL_MS: u64 = 30_000;
const LONG_VISIT_MS: u64 = 10_000;
/// An heir reads notes once a second, and then needs a round trip to pin what they show.
const LOOK_WAIT_MS: u64 = 1_500;
/// For a new link to a follower, or for its heir.
const HEIR_WAIT_MS: u64 = 10_000;

/// What the coordinator on one link follows.
#[derive(Debug, Default)]
pub struct Follower {
    /// With the point up to which they have been noted.
    slots: Option<(Slots, Mark)>,
    /// When the running visits are next noted.
    renewal_ms: u64,
    /// As it was last told.
    forgot_at_ms: Option<u64>,
    /// The pool's next extent at the link's last answer.
    answered_extent: Option<u64>,
}

impl Agent {
    pub(super) fn follow(&mut self, link: usize, Wanted { slots, since_ms }: Wanted) {
        self.send_notes(link);
        let (known, _) = self.links[link].follower.slots.take().unwrap_or_default();
        let is_new = |slot| slots.contains(slot) && !known.contains(slot);
        self.push_notes(link, notes_of(self.pool.hashes_since(since_ms), is_new), since_ms);
        self.links[link].follower.renewal_ms = self.now.ms;
        self.links[link].follower.slots = (!slots.is_empty()).then(|| (slots, self.pool.mark(self.now.ms)));
    }

    /// The traces with a visit that may have been running for long.
    fn running_hashes(&self) -> impl Iterator<Item = u64> {
        let tracked = self.visits.unended_since(self.now.ms.saturating_sub(LONG_VISIT_MS));
        // Only the pool has a visit that found the table full.
        let untracked = self.visits.untracked_since_ms.values().min().map(|&ms| self.pool.hashes_since(ms));
        tracked.map(|trace| self.settings.key.hash(trace)).chain(untracked.into_iter().flatten())
    }

    /// Call it before the link is sent pieces or answers.
    pub(super) fn send_notes_if_due(&mut self, place: usize) {
        let link = &self.links[place];
        let Some((_, mark)) = &link.follower.slots else { return };
        let is_answering = link.pings > 0 || !link.roll_calls.is_empty();
        let has_forgotten = link.follower.forgot_at_ms != self.losses().forgot_at_ms;
        if is_answering || has_forgotten || self.now.ms >= mark.ms + LONGEST_WAIT_MS {
            self.send_notes(place);
        }
        self.renew_notes_if_due(place);
    }

    fn renew_notes_if_due(&mut self, link: usize) {
        let Follower { slots: Some((slots, _)), renewal_ms, forgot_at_ms, .. } = &self.links[link].follower else {
            return;
        };
        if self.now.ms >= *renewal_ms {
            let running = notes_of(self.running_hashes(), |slot| slots.contains(slot));
            let notes =
                (!running.is_empty()).then(|| Notes { running, forgot_at_ms: *forgot_at_ms, ..Notes::default() });
            self.links[link].out.extend(notes.map(ToCoordinator::Notes));
            self.links[link].follower.renewal_ms = self.now.ms + RENEWAL_MS;
        }
    }

    pub(super) fn notes_deadline_ms(&self) -> Option<u64> {
        let marks = self.links.iter().flat_map(|link| &link.follower.slots).map(|&(_, mark)| mark);
        let news = marks.filter(|&mark| self.pool.has_changed_after(mark)).map(|mark| mark.ms + LONGEST_WAIT_MS);
        let followers = self.links.iter().map(|link| &link.follower).filter(|follower| follower.slots.is_some());
        news.chain(followers.map(|follower| follower.renewal_ms)).min()
    }

    pub(super) fn send_notes(&mut self, link: usize) {
        let Some((slots, mark)) = &mut self.links[link].follower.slots else { return };
        let last = std::mem::replace(mark, self.pool.mark(self.now.ms));
        let fingerprints = notes_of(self.pool.hashes_after(last), |slot| slots.contains(slot));
        self.push_notes(link, fingerprints, last.ms);
    }

    fn push_notes(&mut self, link: usize, fingerprints: Fingerprints, since_ms: u64) {
        let (forgot_at_ms, link) = (self.losses().forgot_at_ms, &mut self.links[link]);
        let has_forgotten = std::mem::replace(&mut link.follower.forgot_at_ms, forgot_at_ms) != forgot_at_ms;
        let may_lack_some = forgot_at_ms >= Some(since_ms);
        if has_forgotten || may_lack_some || !fingerprints.is_empty() {
            link.out.push(ToCoordinator::Notes(Notes {
                fingerprints,
                forgot_at_ms,
                may_lack_some,
                ..Notes::default()
            }));
        }
    }

    /// Does the part of a roll call that concerns notes.
    pub(super) fn answer_for_notes(&mut self, link: usize, call: &RollCall, answer: &mut RollAnswer) {
        if let Some(Wanted { slots, since_ms }) = call.recall.as_deref() {
            answer.recalled = notes_of(self.pool.hashes_since(*since_ms), |slot| slots.contains(slot));
        }
        if call.recall.is_some() || call.cursor.is_some_and(|cursor| cursor.noted_until_ms.is_some()) {
            self.followed_ms = Some(self.now.ms);
        }
        let extent = self.pool.mark(self.now.ms).extent;
        let answered = self.links[link].follower.answered_extent.replace(extent);
        answer.visits = answered.map_or(0, |answered| extent - answered).try_into().unwrap_or(u32::MAX);
    }

    /// Whether a watch may still be running that a coordinator keeps in this host's place. The pool does not say whether the
    /// last agent knew of one.
    pub(super) fn was_followed(&self) -> bool {
        let taken_over_ms = self.replaced.is_none().then_some(self.links.started_ms);
        self.is_within_a_watch_of(self.followed_ms.max(taken_over_ms))
    }

    /// Whether a coordinator may have yet to say that work from that time is late work. Until then the work has no pin, so
    /// nothing else keeps a leaving host for it.
    pub fn may_await_a_look(&self, recorded_ms: u64) -> bool {
        let is_followed = self.links.iter().any(|link| link.follower.slots.is_some());
        let is_read = is_followed || self.is_within_a_watch_of(self.followed_ms);
        let awaits_heir = self.lost_follower_ms.is_some_and(|ms| self.now.ms < ms + HEIR_WAIT_MS);
        awaits_heir || is_read && self.now.ms < recorded_ms + LOOK_WAIT_MS
    }

    pub(super) fn lose_follower(&mut self, link: usize) {
        if self.links[link].follower.slots.is_some() {
            self.lost_follower_ms = Some(self.now.ms);
        }
    }

    fn is_within_a_watch_of(&self, time_ms: Option<u64>) -> bool {
        time_ms.is_some_and(|ms| self.now.ms < ms + 2 * self.watch_ms())
    }
}

fn notes_of(hashes: impl Iterator<Item = u64>, is_wanted: impl Fn(Slot) -> bool) -> Fingerprints {
    let mut notes = Vec::from_iter(hashes.filter(|&hash| is_wanted(Slot::in_hash(hash))).map(fingerprint));
    notes.sort_unstable();
    notes.dedup();
    Fingerprints::packed(&notes)
}
