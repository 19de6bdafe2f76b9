//! Asking a pool again about the watches that it cannot keep alone. [`backtrail_proof::Cursor`] says which looks it needs.

use std::collections::VecDeque;

use backtrail_model::{Class, HostId};
use backtrail_proof::{Cursor, Look, LookKind, Told, Word};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{RollAnswer, RollCall, ToAgent};

use super::{Duty, Filing, Post, Source, TIME_TO_VOUCH, Turn, Watcher};
use crate::fleet::rounds::ROUND_BYTES;
use crate::fleet::{Fleet, Host};
use crate::ids::HostIndex;
use crate::rulings::Lost;
use crate::time::{Instant, LONG_AGO, Micros, millis};

/// With the walk that follows, this stores late work within the 10 s that a trigger has.
pub(in crate::fleet) const LOOK_EVERY: Micros = millis(4000);
/// The most that one watcher spends on such looks. A fleet of small pools in a storm gets them less often.
const LOOK_BYTES_PER_S: i64 = 8 << 20;
/// A host is sent about this much at once, and no more until it has answered. That leaves room for asks and for new rounds.
pub(in crate::fleet) const BYTES_AT_ONCE: usize = 512 << 10;

/// The looks of one host.
#[derive(Debug)]
pub(super) struct Looks {
    /// The calls that the link of this generation has yet to answer.
    generation: u32,
    unanswered: VecDeque<Call>,
    /// Each watch that the pool does not keep, and that was last looked at before then, is due a look.
    due_at: Instant,
    /// When the pool declined a watch while it kept all others. Its first look comes a whole interval later.
    filled_at: Instant,
    /// The pool has been found to keep the [unasked](Filing::Unasked) watches before this place, or has been given looks.
    unasked_from: u64,
}

#[derive(Debug)]
struct Call {
    round: u64,
    at: Instant,
    looks: Vec<Look>,
}

impl Default for Looks {
    fn default() -> Self {
        Self { generation: 0, unanswered: VecDeque::new(), due_at: LONG_AGO, filled_at: LONG_AGO, unasked_from: 0 }
    }
}

impl Host {
    /// Takes what an answer to a call of that time says of the pool's watches.
    pub(in crate::fleet) fn take_word(&mut self, answer: &RollAnswer, asked_at: Instant, now: Instant) -> Word {
        let (has_declined, has_kept) = (answer.watch_ms == 0, answer.has_kept_accepted_watches);
        self.vouched.take(asked_at, has_kept, crate::time::WATCH + TIME_TO_VOUCH);
        let watching = &mut self.watching;
        watching.answered_at = watching.answered_at.max(asked_at);
        watching.declined_at = if has_declined { now } else { watching.declined_at };
        let date = |at_ms: Option<u64>| at_ms.map(|at_ms| self.clock.latest(at_ms, now).instant());
        let (failed_at, forgot_at) = (date(answer.declined_at_ms), date(answer.losses.forgot_at_ms));
        Word { asked_at, has_declined, has_kept, failed_at, forgot_at }
    }
}

impl Watcher {
    /// A new pool is told of the watches from this place on.
    pub(in crate::fleet) fn renew(&mut self, host: &Host, told_from: u64) {
        self.with_post(host, |_, post| {
            post.cursor.renew(told_from);
            post.looks = Looks::default();
        });
    }

    /// The pool may not have kept these watches. It gets a look at each now, or else with its next looks.
    pub(in crate::fleet) fn distrust(&mut self, host: &Host, places: Vec<u64>, due_at: Instant) {
        self.with_post(host, |watcher, post| {
            for (place, watch) in places.into_iter().filter_map(|place| Some((place, watcher.get(place)?))) {
                post.cursor.distrust(place, watch.during.start);
            }
            post.looks.due_at = post.looks.due_at.max(due_at);
        });
    }

    /// Makes the next looks due, first those of the host that has waited longest.
    pub(super) fn plan_looks(&mut self, fleet: &Fleet, now: Instant) {
        let waiting_since = |(&id, post): (&HostId, &Post)| {
            let since = post.cursor.looks_again(self.ended).map(|look| look.since).min()?;
            let is_idle = fleet.get(id)?.link.as_ref()?.rounds.len() < 8 && since >= post.looks.due_at;
            (is_idle && now - since.max(post.looks.filled_at) >= LOOK_EVERY).then_some((since, id))
        };
        let mut due = Vec::from_iter(self.posts.iter().filter_map(waiting_since));
        due.sort_unstable();
        for (_, id) in due {
            if now < self.next_look_at {
                break;
            }
            let bytes: usize = self.posts[&id].cursor.looks_again(self.ended).map(|look| self.bytes(look)).sum();
            let takes = (ROUND_BYTES + bytes) as i64 * millis(1000) / LOOK_BYTES_PER_S;
            self.next_look_at = self.next_look_at.max(now - LOOK_EVERY / 8) + takes;
            self.posts.entry(id).and_modify(|post| post.looks.due_at = now);
        }
    }

    fn bytes(&self, look: Look) -> usize {
        self.get(look.place).map_or(0, |watch| watch.fingerprints.iter().map(Vec::len).sum())
    }

    /// Moves the host's cursor, and returns the calls that it is due.
    pub(super) fn look(&mut self, post: &mut Post, host: &Host, source: &dyn Source, now: Instant) -> Vec<ToAgent> {
        if std::mem::replace(&mut post.looks.generation, host.generation) != host.generation {
            post.looks.unanswered.clear();
        }
        if post.duty != Duty::Present || !host.clock.is_measured() || !post.looks.unanswered.is_empty() {
            return Vec::new();
        }
        let is_away = host.link.is_none();
        let watch = |place| match self.get(place).filter(|_| !post.listed.contains(&place)) {
            // No look can be sent, so the cursor need not see beyond the first.
            Some(watch) if is_away && !host.vouched.covers(&watch.during) => (watch.during.clone(), Told::NotYet),
            Some(watch) => (watch.during.clone(), source.told(host, watch)),
            None => (now..now, Told::Needless),
        };
        let last = post.cursor.advance(self.ended, &host.vouched, watch);
        let again = post.cursor.looks_again(self.ended).filter(|look| look.since < post.looks.due_at);
        let (mut calls, mut bytes) = (VecDeque::<Call>::new(), 0);
        for look in last.into_iter().chain(again).take_while(|_| !is_away) {
            match calls.back_mut().filter(|call| (call.looks[0].since, call.looks[0].kind) == (look.since, look.kind)) {
                _ if bytes >= BYTES_AT_ONCE => break,
                Some(call) => call.looks.push(look),
                None => {
                    (self.last_round, bytes) = (self.last_round + 1, bytes + ROUND_BYTES);
                    calls.push_back(Call { round: self.last_round, at: now, looks: vec![look] });
                }
            }
            bytes += self.bytes(look);
        }
        post.looks.unanswered = calls;
        post.looks.unanswered.iter().map(|call| self.message(call, &post.cursor, host, now)).collect()
    }

    fn message(&self, Call { round, looks, .. }: &Call, cursor: &Cursor, host: &Host, now: Instant) -> ToAgent {
        let watches = || looks.iter().filter_map(|look| self.get(look.place));
        let of_class = |class: Class| Vec::from_iter(watches().map(|it| &it.fingerprints[class as usize][..])).concat();
        ToAgent::RollCall(Box::new(RollCall {
            round: *round,
            asked: Class::ALL.map(|class| Fingerprints::Listed(of_class(class).into())),
            is_last_look: looks[0].kind == LookKind::Last,
            since_ms: if cursor.was_told(looks[0].place) {
                host.clock.remote_us(looks[0].since, now) / 1000
            } else {
                0
            },
            ..RollCall::default()
        }))
    }

    /// Takes the answer if it is to one of this watcher's calls, and returns whether it is.
    pub(in crate::fleet) fn take_answer(
        &mut self,
        (fleet, index): (&mut Fleet, HostIndex),
        answer: &RollAnswer,
        turn: &mut Turn<'_>,
    ) -> bool {
        let post = self.posts.get_mut(&fleet[index].id);
        let Some(call) = post.and_then(|it| it.looks.unanswered.pop_front_if(|call| call.round == answer.round)) else {
            return false;
        };
        let word = fleet[index].take_word(answer, call.at, turn.now);
        // The cursor may pass watches by this answer, so the losses come first.
        let host = &fleet[index];
        self.with_post(host, |watcher, post| watcher.rule_on_losses(post, host, turn));
        // Only a collection can give the gap for what the host has evicted.
        let watches = Vec::from_iter(call.looks.iter().map_while(|look| self.get(look.place)));
        let asked =
            Class::ALL.into_iter().flat_map(|class| watches.iter().flat_map(move |it| &it.traces[class as usize]));
        let evicted = (0..).zip(asked).filter(|(place, _)| answer.evicted.contains(place));
        let evicted = Vec::from_iter(evicted.take(answer.evicted.len()).map(|(_, &trace)| trace));
        self.doubted.extend(evicted);
        let host = &fleet[index];
        let calls = self.with_post(host, |watcher, post| {
            call.looks.iter().for_each(|&look| watcher.take_look(post, host, (look, word), turn));
            watcher.look(post, host, turn.source, turn.now)
        });
        calls.into_iter().for_each(|call| fleet.send(index, call));
        true
    }

    /// Takes the answer to a call of the turn.source's own, which was about the watch at that place, if any.
    pub(in crate::fleet) fn take_told(
        &mut self,
        host: &mut Host,
        (look, asked_at): (Option<Look>, Instant),
        answer: &RollAnswer,
        turn: &mut Turn<'_>,
    ) {
        let word = host.take_word(answer, asked_at, turn.now);
        // The turn.source may deal with a loss itself for as long as it awaits this answer.
        if host.dropped_at.is_some() || !host.lost_epochs.is_empty() {
            self.with_post(host, |watcher, post| watcher.rule_on_losses(post, host, turn));
        }
        let Some(look) = look else { return };
        self.with_post(host, |watcher, post| {
            if word.has_declined && post.cursor.looks_again(watcher.ended).next().is_none() {
                post.looks.filled_at = turn.now;
            }
            watcher.take_look(post, host, (look, word), turn);
            // A trace that had no roll call is watched only by its hosts' memory of what is stored.
            if !answer.has_kept_watches {
                let from = std::mem::replace(&mut post.looks.unasked_from, watcher.end()).max(watcher.ended);
                let unasked = (from..watcher.end()).filter_map(|place| Some((place, watcher.get(place)?)));
                for (place, watch) in unasked.filter(|(_, watch)| watch.filing == Filing::Unasked) {
                    post.cursor.distrust(place, watch.during.start);
                }
            }
        });
    }

    fn take_look(&mut self, post: &mut Post, host: &Host, (look, word): (Look, Word), turn: &mut Turn<'_>) {
        let is_vouched = self.get(look.place).is_some_and(|watch| host.vouched.covers(&watch.during));
        if post.cursor.take(look, word, is_vouched)
            && let Some(at) = word.forgot_at
        {
            self.doubt(self.with_closing([look.place]), host, (Lost::Forgotten, at), turn);
        }
    }
}
