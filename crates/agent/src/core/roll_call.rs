//! Roll calls: pinning the traces that a batch of fingerprints names, and saying which the host has.

use backtrail_model::{Class, Fingerprint, Rank, TraceId};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{HOLD_MS, Losses, RollAnswer, RollCall, ToCoordinator};

use super::Agent;
use super::pin::Hold;
use super::triggers::{LATER_RETRY_MS, UNFLAGGED_RETRIES};
use super::watch::{Ending, earliest};

/// Enough for a tier of 40 coordinators that has been restarted twice.
const MOST_CURSORS: usize = 128;

impl Agent {
    /// A call that cannot be restored ends its link, since an answer would say "no" to traces that the host never saw.
    pub(super) fn take_roll_call(&mut self, link: usize, mut call: Box<RollCall>) {
        if self.links[link].restorer.restore(&mut call).is_err() {
            return self.link_down(self.now, link);
        }
        self.hold(link, &call.held);
        self.links[link].roll_calls.push(*call);
    }

    pub(super) fn answer_roll_call(&mut self, link: usize, call: &RollCall) {
        let (mut answer, mut before) = (RollAnswer { round: call.round, ..RollAnswer::default() }, 0);
        let groups = [&call.asked, &call.noted, &call.standing].map(|group| group.each_ref().map(Fingerprints::to_vec));
        let is_watched = !call.is_last_look && self.watch(link, groups[..2].as_flattened());
        let batches = groups.iter().flat_map(|group| Class::ALL.into_iter().zip(group));
        for (class, batch) in batches.filter(|(_, batch)| !batch.is_empty()) {
            for (place, called) in self.pool.sift(batch) {
                if self.has_news(link, called, call.since_ms) {
                    answer.hits.push(before + place);
                    let found = self.find(called);
                    answer.evicted.extend(found.is_empty().then_some(before + place));
                    for (trace, hash) in found {
                        self.pin_hit(trace, hash, class.into(), call);
                    }
                } else if call.since_ms == 0 && self.holds_as_stored(called) {
                    answer.stored.push(before + place);
                }
            }
            before += batch.len() as u32;
        }
        if call.round < RollCall::INHERITED {
            answer.alerts = std::mem::take(&mut self.links[link].alerts).into_iter().collect();
        } else {
            answer.declined_at_ms = self.declined_ms;
        }
        answer.has_kept_accepted_watches = self.has_kept_accepted_watches();
        let horizon_ms = self.settings.horizon_ms;
        let watch_ms = if is_watched || call.is_last_look { horizon_ms } else { 0 };
        let has_kept_watches = self.has_kept_watches();
        if let Some(cursor) = call.cursor {
            self.cursors.retain(|known| known.sealer != cursor.sealer);
            self.cursors.push(cursor);
            self.cursors.drain(..self.cursors.len().saturating_sub(MOST_CURSORS));
        }
        let cursors = if call.round >= RollCall::INHERITED { self.cursors.clone() } else { Vec::new() };
        let (mut losses, is_short_of_pins) = (self.losses(), self.is_in_a_hurry || !self.pins.has_room_to_wait());
        // Such a coordinator takes the lack of a note for a "no". A drop makes it doubt this host for every trace instead.
        if self.links[link].is_narrowed || call.recall.is_some() {
            losses.dropped_at_ms = Some(self.now.ms);
        }
        let answer = RollAnswer { losses, watch_ms, has_kept_watches, is_short_of_pins, cursors, ..answer };
        let answer = RollAnswer {
            unstored_at_ms: self.unstored_ms,
            overlooked_at_ms: self.overlooked_ms,
            dropped_links_at_ms: self.totals.dropped_links_ms,
            is_crowded: self.pins.is_crowded(),
            ..answer
        };
        self.links[link].out.push(ToCoordinator::RollAnswer(answer));
    }

    /// Pins the traces that wait their turn at a coordinator, or renews their pins.
    fn hold(&mut self, link: usize, batches: &[Fingerprints; Rank::ALL.len()]) {
        for (rank, batch) in Rank::ALL.into_iter().zip(batches).rev().filter(|(_, batch)| !batch.is_empty()) {
            for (trace, hash) in self.find_all(batch) {
                if !self.pin(trace, hash, rank, 0) {
                    self.reports.pins_given_up += 1;
                    self.links[link].out.push(ToCoordinator::GaveUp { trace, rank });
                    continue;
                }
                // Late work must still be offered when the hold has ended.
                let is_watched = self.ending(hash).is_some() || self.was_called(hash);
                let held = (!is_watched).then_some(Hold { link: link as u16, until_ms: self.now.ms + HOLD_MS });
                let pin = self.pins.get_mut(hash).expect("it was just pinned");
                pin.held = held;
                if pin.subscription(link).is_none() {
                    pin.asked.iter_mut().for_each(|asked| asked.queued_ms = self.now.ms);
                }
                self.pins.raise(hash, rank);
            }
        }
    }

    pub(super) fn losses(&self) -> Losses {
        Losses { dropped_at_ms: self.unnamed_loss_ms, forgot_at_ms: self.pool.evicted.forgotten_ms(&self.pool.memory) }
    }

    /// Whether the host holds or has evicted anything with this fingerprint that neither the link nor the store has. What
    /// came before `since_ms` was dealt with then, though the host may no longer remember how.
    #[inline]
    fn has_news(&self, link: usize, called: Fingerprint, since_ms: u64) -> bool {
        let is_news = |hash| match self.pins.get(hash) {
            Some(pin) => !pin.has_told_all(link),
            None => !matches!(self.ending(hash), Some(Ending::Stored(_) | Ending::Closed)),
        };
        let log = &self.pool.log;
        log.matches(called).any(|(number, extent)| is_news(extent.hash) && log.extent_last_ms(number) >= since_ms)
            || self.pool.evicted.matches_since(&self.pool.memory, called, since_ms).any(is_news)
    }

    /// Whether the host's "no" rests on a revision that it was told of.
    fn holds_as_stored(&self, called: Fingerprint) -> bool {
        let held = self.pool.log.matches(called).map(|(_, extent)| extent.hash);
        let evicted = self.pool.evicted.matches(&self.pool.memory, called);
        held.chain(evicted).any(|hash| self.pins.get(hash).is_none())
    }

    /// Pins the trace for the `Ask` that should follow. If none does, the pin is offered as late work.
    fn pin_hit(&mut self, trace: TraceId, hash: u64, rank: Rank, call: &RollCall) {
        let is_last_look = call.is_last_look;
        if is_last_look {
            self.unstored_ms = earliest(self.unstored_ms, self.oldest_record_ms(hash));
        }
        if !self.pin(trace, hash, rank, 0) {
            return self.put_off(trace, None);
        }
        let pin = self.pins.get_mut(hash).expect("it was just pinned");
        (pin.held, pin.late.not_before_ms) = (None, pin.late.not_before_ms.max(self.now.ms + LATER_RETRY_MS));
        pin.revisions.may_exist |= is_last_look || call.since_ms > 0;
        // No seal can still be on its way, so one denial is final.
        pin.late.denials = if is_last_look { UNFLAGGED_RETRIES } else { pin.late.denials };
        self.pins.raise(hash, rank);
    }

    pub(super) fn find_all(&mut self, batch: &Fingerprints) -> Vec<(TraceId, u64)> {
        self.pool.sift(&batch.to_vec()).into_iter().flat_map(|(_, called)| self.find(called)).collect()
    }

    /// The traces in the pool with this fingerprint, and their hashes. The host cannot tell which of several is meant.
    pub(super) fn find(&mut self, called: Fingerprint) -> Vec<(TraceId, u64)> {
        let mut newest_extents: Vec<(_, u64)> = Vec::new();
        for (number, extent) in self.pool.log.matches(called) {
            if newest_extents.iter().all(|&(_, hash)| hash != extent.hash) {
                newest_extents.push((number, extent.hash));
            }
        }
        let named = newest_extents.into_iter().filter_map(|(number, hash)| {
            if let Some(pin) = self.pins.get(hash) {
                return Some((pin.trace, hash));
            }
            let mut traces = self.pool.log.read_all(&self.pool.memory, number).map(|(record, _)| record.header.trace);
            traces.find(|&trace| self.settings.key.hash(trace) == hash).map(|trace| (trace, hash))
        });
        named.collect()
    }
}
