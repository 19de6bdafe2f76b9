//! An exhaustive check of a host's cursor, on two watches and one piece of late work.
//!
//! The model tries every order of time passing, the work's arrival, the host's faults, questions whose answers come or are lost,
//! and the watcher's death. In every state, work that is not stored has its gap or is still the watcher's concern.

use std::collections::HashSet;
use std::ops::Range;

use backtrail_model::time::Micros;
use backtrail_proof::{Cursor, Instant, Look, LookKind, Told, Vouched, Word};

const WATCHES: [Range<Instant>; 2] = [Instant(0)..Instant(2), Instant(1)..Instant(3)];
const REACH: Micros = Micros(2);
const END: Instant = Instant(5);
const MOST_FAULTS: u8 = 3;

/// A false word or a forgotten step, which the check must notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    AnswerHidesForgetting,
    AnswerHidesItsDecline,
    AnswerHidesOverlooking,
    AnswerHidesOldFailure,
    AnswerHidesUnstoredWork,
    OldWordIsStretched,
    LossSparesHeldWork,
    HeirTrustsEveryWatch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Work {
    Unpinned,
    Pinned,
    Forgotten,
    /// It is stored, or its watch has the host's gap.
    Settled,
    /// With its pool, which the watcher has yet to learn.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Pool {
    watches: [bool; 2],
    declined_at: Option<Instant>,
    overlooked_at: Option<Instant>,
    forgot_at: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: Instant,
    faults: u8,
    /// Its watch and its time.
    work: Option<(u64, Instant, Work)>,
    pool: Pool,
    is_pool_new: bool,
    cursor: Cursor,
    vouched: Vouched,
    told: [bool; 2],
    has_gap: [bool; 2],
}

impl State {
    fn ended(&self) -> u64 {
        WATCHES.partition_point(|watch| watch.end < self.now) as u64
    }

    fn with(&self, faults: u8, change: impl FnOnce(&mut Self)) -> Option<Self> {
        let mut next = Self { faults: self.faults + faults, ..self.clone() };
        change(&mut next);
        (next.faults <= MOST_FAULTS).then_some(next)
    }

    fn change_work(&mut self, from: &[Work], to: Work) {
        self.work.iter_mut().filter(|(.., work)| from.contains(work)).for_each(|(.., work)| *work = to);
    }

    fn doubt(&mut self, place: u64) {
        self.has_gap[place as usize] = true;
    }

    /// The pool answers a question, which may be about no watch.
    fn ask(&mut self, look: Option<Look>, is_full: bool, is_heard: bool, bug: Option<Bug>) {
        if let Some(Look { place, since, kind }) = look {
            if self.work.is_some_and(|(of, at, _)| of == place && (at >= since || kind == LookKind::First)) {
                self.change_work(&[Work::Unpinned], Work::Pinned);
            }
            self.pool.watches[place as usize] |= !is_full && kind != LookKind::Last;
            self.pool.declined_at = self.pool.declined_at.max(is_full.then_some(self.now));
        }
        if !is_heard {
            return;
        }
        let has_kept = self.pool.overlooked_at < Some(self.now - REACH) || bug == Some(Bug::AnswerHidesOverlooking);
        self.vouched.take(self.now, has_kept, if bug == Some(Bug::OldWordIsStretched) { REACH * 9 } else { REACH });
        let unstored =
            self.work.filter(|&(.., work)| work == Work::Pinned && bug != Some(Bug::AnswerHidesUnstoredWork));
        self.cursor.hold_from(unstored.map(|(_, at, _)| WATCHES.partition_point(|watch| watch.end < at) as u64));
        let Some(look) = look else { return };
        let has_declined = is_full && bug != Some(Bug::AnswerHidesItsDecline);
        let forgot_at = self.pool.forgot_at.filter(|_| bug != Some(Bug::AnswerHidesForgetting));
        self.told[look.place as usize] = true;
        let failed_at =
            self.pool.declined_at.max(self.pool.overlooked_at).filter(|_| bug != Some(Bug::AnswerHidesOldFailure));
        let word = Word { asked_at: self.now, has_declined, has_kept, failed_at, forgot_at };
        if self.cursor.take(look, word, self.vouched.covers(&WATCHES[look.place as usize])) {
            self.doubt(look.place);
        }
    }

    fn meet_new_pool(&mut self, bug: Option<Bug>) {
        let from = if bug == Some(Bug::LossSparesHeldWork) { self.cursor.next() } else { self.cursor.at_risk() };
        (from..2).filter(|&it| WATCHES[it as usize].start <= self.now).for_each(|it| self.has_gap[it as usize] = true);
        self.cursor.renew(self.ended());
        (self.is_pool_new, self.vouched) = (false, Vouched::default());
        self.told = [0, 1].map(|place| place < self.ended());
    }

    /// The heir knows only which watches the dead had finished with, and what the pool tells it.
    fn succeed(&mut self, bug: Option<Bug>) {
        (self.cursor, self.vouched) = (Cursor::at(self.cursor.at_risk().min(2)), Vouched::default());
        self.ask(None, false, true, bug);
        let failed_at = self.pool.declined_at.max(self.pool.overlooked_at);
        for (place, watch) in (0..).zip(&WATCHES).filter(|_| bug != Some(Bug::HeirTrustsEveryWatch)) {
            if failed_at >= Some(watch.start) {
                self.cursor.distrust(place, watch.start);
            }
        }
    }

    fn successors(&self, bug: Option<Bug>) -> Vec<Self> {
        let mut next = vec![self.with(0, |it| it.now = END.min(it.now + Micros(1)))];
        for (place, _) in
            (0..).zip(&WATCHES).filter(|(_, it)| self.work.is_none() && (it.start..=it.end).contains(&self.now))
        {
            let work = if self.pool.watches[place as usize] { Work::Pinned } else { Work::Unpinned };
            next.push(self.with(0, |it| it.work = Some((place, it.now, work))));
            next.push(self.with(1, |it| {
                (it.work, it.pool.overlooked_at) = (Some((place, it.now, Work::Unpinned)), Some(it.now))
            }));
        }
        next.push(self.with(0, |it| it.change_work(&[Work::Pinned], Work::Settled)));
        if let Some((_, at, Work::Unpinned)) = self.work {
            next.push(self.with(1, |it| {
                it.change_work(&[Work::Unpinned], Work::Forgotten);
                it.pool.forgot_at = Some(at);
            }));
        }
        // Records that wait in a ring go to the next pool.
        for lost in [&[Work::Unpinned, Work::Pinned, Work::Forgotten][..], &[Work::Pinned, Work::Forgotten]] {
            next.push(self.with(1, |it| {
                it.change_work(lost, Work::Lost);
                (it.pool, it.is_pool_new) = (Pool::default(), true);
            }));
        }
        if self.is_pool_new {
            next.push(self.with(0, |it| it.meet_new_pool(bug)));
            return next.into_iter().flatten().collect();
        }
        next.push(self.with(1, |it| it.succeed(bug)));
        let mut advanced = self.clone();
        let watch = |place: u64| {
            (WATCHES[place as usize].clone(), if self.told[place as usize] { Told::Yes } else { Told::NotYet })
        };
        let last = advanced.cursor.advance(self.ended(), &self.vouched, watch);
        let untold = (0..).zip(&WATCHES).filter(|&(place, it)| !self.told[place as usize] && it.start <= self.now);
        let first = untold.map(|(place, it)| Look { place, since: it.start, kind: LookKind::First });
        let looks = first.chain(last.first().copied()).chain(advanced.cursor.looks_again(self.ended()));
        for look in looks.map(Some).chain([None]) {
            let may_decline = look.is_some_and(|look| look.kind != LookKind::Last);
            for (is_full, is_heard) in [(false, true), (false, false), (may_decline, true), (may_decline, false)] {
                next.push(advanced.with(u8::from(is_full || !is_heard), |it| it.ask(look, is_full, is_heard, bug)));
            }
        }
        next.into_iter().flatten().chain([advanced]).collect()
    }

    fn is_sound(&self) -> bool {
        let Some((place, _, work)) = self.work.filter(|&(place, ..)| !self.has_gap[place as usize]) else {
            return true;
        };
        match work {
            Work::Settled => true,
            Work::Pinned => place >= self.cursor.at_risk(),
            Work::Lost => place >= self.cursor.at_risk() && self.is_pool_new,
            Work::Unpinned | Work::Forgotten => place >= self.cursor.next(),
        }
    }
}

/// Every state that can be reached, or else one that is unsound.
fn explore(bug: Option<Bug>) -> Result<HashSet<State>, Box<State>> {
    let (pool, vouched, told, has_gap) = Default::default();
    let start = State {
        now: Instant(0),
        faults: 0,
        work: None,
        pool,
        is_pool_new: false,
        cursor: Cursor::at(0),
        vouched,
        told,
        has_gap,
    };
    let (mut seen, mut unexplored) = (HashSet::from([start.clone()]), vec![start]);
    while let Some(state) = unexplored.pop() {
        if !state.is_sound() {
            return Err(state.into());
        }
        unexplored.extend(state.successors(bug).into_iter().filter(|next| seen.insert(next.clone())));
    }
    Ok(seen)
}

#[test]
fn late_work_is_stored_or_has_its_gap_in_any_order_and_only_a_loss_makes_a_gap() {
    let states = explore(None).unwrap();
    println!("{} states", states.len());
    assert!(states.iter().all(|state| state.faults > 0 || state.has_gap == [false; 2]));
    let is_whole = |it: &&State| it.cursor.at_risk() == 2 && it.has_gap == [false; 2] && it.work.is_some();
    assert!(states.iter().filter(is_whole).any(|state| state.pool.declined_at.is_some()));
}

#[test]
fn each_false_word_is_caught() {
    use Bug::*;
    let planted = [
        AnswerHidesForgetting,
        AnswerHidesItsDecline,
        AnswerHidesOverlooking,
        AnswerHidesOldFailure,
        AnswerHidesUnstoredWork,
        OldWordIsStretched,
        LossSparesHeldWork,
        HeirTrustsEveryWatch,
    ];
    assert_eq!(Vec::from_iter(planted.into_iter().filter(|&bug| explore(Some(bug)).is_ok())), []);
}
