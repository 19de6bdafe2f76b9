//! One host's way through the watches for late work.
//!
//! Watches are numbered in the order of their ends. A [`Cursor`] passes a watch only when the host has no late work of it that
//! is unpinned and has no gap. So a loss on that host concerns exactly the watches from [`Cursor::at_risk`] on.
//!
//! | the pool | the cursor passes when |
//! | --- | --- |
//! | was told of the watch, and had room for it | It has [vouched](Vouched) after the end, or has answered a last look. |
//! | had no room, or came after the end | It has answered a last look. Until the end it gets further looks, since it may forget. |
//!
//! A *look* asks a pool again about a watch's traces, for what has come since a given time. `tests/watch.rs` checks these rules.

use std::collections::BTreeMap;
use std::ops::Range;

use backtrail_model::time::Micros;

use crate::Instant;

/// The time in which a pool has overlooked no record of a trace that it was watching.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Vouched {
    during: Option<Range<Instant>>,
    has_failed: bool,
}

impl Vouched {
    /// Takes an answer's word, which speaks for the `reach` before it. A pool's first word speaks for all its past: a
    /// sealer has told it of no watch before, and an heir [distrusts](Cursor::distrust) by the same answer what the pool may have failed.
    pub fn take(&mut self, asked_at: Instant, has_kept: bool, reach: Micros) {
        let has_failed = std::mem::replace(&mut self.has_failed, !has_kept);
        let start = match &self.during {
            _ if !has_kept => return,
            None if !has_failed => Instant::MIN,
            Some(during) if !has_failed && asked_at - reach <= during.end => during.start,
            _ => asked_at - reach,
        };
        self.during = Some(start..asked_at.max(self.during.as_ref().map_or(asked_at, |during| during.end)));
    }

    pub fn covers(&self, watch: &Range<Instant>) -> bool {
        self.during.as_ref().is_some_and(|during| during.start <= watch.start && watch.end < during.end)
    }
}

/// Whether a pool has been told of a watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    Yes,
    NotYet,
    /// The host owes nothing to it.
    Needless,
}

/// A question about one watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Look {
    pub place: u64,
    pub since: Instant,
    pub kind: LookKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LookKind {
    /// It tells the pool of the watch.
    First,
    /// It names only some of the traces.
    Partial,
    Again,
    Last,
}

/// A pool's answer to a look. The pool has pinned what it holds of the traces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Word {
    pub asked_at: Instant,
    /// It had no room to watch the traces.
    pub has_declined: bool,
    /// As in [`Vouched::take`].
    pub has_kept: bool,
    /// When it last declined any watch or overlooked any record, if it says.
    pub failed_at: Option<Instant>,
    /// As in [`Answer::forgot_at`](crate::Answer::forgot_at).
    pub forgot_at: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cursor {
    /// It has passed the watches before this one.
    next: u64,
    /// The pool may hold late work of the watches from this one on, which is pinned and not yet stored.
    held_from: u64,
    /// The pool came after the end of the watches before this one.
    told_from: u64,
    /// The watches that the pool does not keep, each with the time of its last look. One that has the host's gap has no time.
    unwatched: BTreeMap<u64, Option<Instant>>,
}

impl Cursor {
    pub fn at(next: u64) -> Self {
        Self { next, held_from: u64::MAX, told_from: 0, unwatched: BTreeMap::new() }
    }

    pub fn next(&self) -> u64 {
        self.next
    }

    /// The first watch whose late work would be lost with the pool.
    pub fn at_risk(&self) -> u64 {
        self.next.min(self.held_from)
    }

    /// Takes the first watch of which the pool, by its last answer, may hold unstored work. Rule on its losses first.
    pub fn hold_from(&mut self, place: Option<u64>) {
        self.held_from = place.unwrap_or(u64::MAX);
    }

    /// A new pool is told of the watches from this one on.
    pub fn renew(&mut self, told_from: u64) {
        self.told_from = told_from;
        self.unwatched.clear();
    }

    /// The pool may not have kept the watch since then.
    pub fn distrust(&mut self, place: u64, since: Instant) {
        if place >= self.next {
            self.unwatched.entry(place).or_insert(Some(since));
        }
    }

    /// Moves on to this watch. The earlier ones have the host's gap, where they need it.
    pub fn skip_to(&mut self, place: u64) {
        self.next = self.next.max(place);
        while self.unwatched.first_entry().filter(|first| *first.key() < place).map(|first| first.remove()).is_some() {}
    }

    /// If not, the pool has never been asked about the watch, so its look asks about all time.
    pub fn was_told(&self, place: u64) -> bool {
        place >= self.told_from
    }

    /// If the pool has not kept the watch by itself: the time from which it may have unpinned work.
    pub fn blind_since(&self, place: u64, began_at: Instant) -> Option<Instant> {
        let unwatched = self.unwatched.get(&place).map(|since| since.unwrap_or(began_at));
        unwatched.or((!self.was_told(place)).then_some(began_at))
    }

    /// Passes the watches before `ended` that need nothing more, and returns the last looks that the following ones need.
    pub fn advance(
        &mut self,
        ended: u64,
        vouched: &Vouched,
        watch: impl Fn(u64) -> (Range<Instant>, Told),
    ) -> Vec<Look> {
        let mut looks = Vec::new();
        for place in self.next..ended {
            let (during, told) = watch(place);
            let since = self.blind_since(place, during.start).or((!vouched.covers(&during)).then_some(during.start));
            match (told, since) {
                (Told::NotYet, _) => break,
                (Told::Yes, Some(since)) => looks.push(Look { place, since, kind: LookKind::Last }),
                _ if looks.is_empty() => self.skip_to(place + 1),
                _ => {}
            }
        }
        looks
    }

    /// A look at each watch from `ended` on that the pool does not keep.
    pub fn looks_again(&self, ended: u64) -> impl Iterator<Item = Look> {
        let unwatched = self.unwatched.range(ended..);
        unwatched.filter_map(|(&place, &since)| Some(Look { place, since: since?, kind: LookKind::Again }))
    }

    /// Takes the answers to last looks in their order. Returns whether the watch needs the host's gap, for what it has forgotten.
    /// `is_vouched` says whether the pool has vouched for the watch, by this answer or an earlier one.
    pub fn take(&mut self, Look { place, since, kind }: Look, word: Word, is_vouched: bool) -> bool {
        let may_have_overlooked = !is_vouched && (!word.has_kept || word.failed_at >= Some(since));
        let is_blind = kind != LookKind::Last || may_have_overlooked || self.blind_since(place, since).is_some();
        let has_forgotten = is_blind && word.forgot_at >= Some(since);
        match kind {
            LookKind::Last => self.skip_to(place + 1),
            LookKind::Partial if !word.has_declined => {}
            LookKind::Partial => self.distrust(place, word.asked_at),
            _ if word.has_declined && place >= self.next => {
                self.unwatched.insert(place, (!has_forgotten).then_some(word.asked_at));
            }
            _ => _ = self.unwatched.remove(&place),
        }
        has_forgotten
    }
}
