//! How a flagged span ends. Each is stored, dismissed on its own trace's evidence, or counted as refused.

use backtrail_model::{Cause, Class, Ledger, RefusalReason, RefusedTriggers};
use backtrail_wire::ancestry::PRESUMING_VERSION;

use super::Flagged;
use super::operations::spend;
use crate::core::{Agent, Map};

/// A host stores this many presumed errors at once, and then one in each [`STORED_INTERVAL_MS`].
const STORED_BURST: u64 = 256;
const STORED_INTERVAL_MS: u64 = 1_000;
/// A kind is less rare for this long after each of its traces, and for [`MOST_RECENT`] times as long at most.
const RECENT_MS: u64 = 60_000;
const MOST_RECENT: u64 = 32;
/// Further kinds count as common.
const MOST_KINDS: usize = 4_096;
/// The same for the refused errors whose traces it names. The store keeps a row for each, for as long as it keeps traces.
const NAMED_BURST: u64 = 1_024;
const NAMED_INTERVAL_MS: u64 = 500;

#[derive(Clone, Copy, Debug)]
pub(super) enum Fate {
    Fired,
    /// It fires, since nothing shows its request to be healthy.
    Unproven {
        is_usually_inner: bool,
    },
    Dismissed,
    /// Only a belief shows its request to be healthy. An error is stored within the [`Allowance`], and the rest are refused.
    Presumed,
    /// It is presumed healthy with no look, and is raised again if its operation turns out to need looks.
    Spared {
        operation: u64,
    },
}

#[derive(Debug, Default)]
pub(super) struct Allowance {
    stored_whole_at_ms: u64,
    named_whole_at_ms: u64,
    /// By [kind](Cause::kind), when its last trace is no longer recent.
    recent_until_ms: Map<u32, u64>,
    next_sweep_ms: u64,
}

impl Allowance {
    /// Any kind may use half of the burst. Of the other half, one with `n` recent traces may use `1 / (1 + n)`.
    fn stores(&mut self, kind: u32, now_ms: u64) -> bool {
        let kinds = &mut self.recent_until_ms;
        if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms + RECENT_MS;
            kinds.retain(|_, until_ms| *until_ms > now_ms);
        }
        let mut common_until_ms = now_ms + MOST_RECENT * RECENT_MS;
        let has_room = kinds.len() < MOST_KINDS || kinds.contains_key(&kind);
        let until_ms = if has_room { kinds.entry(kind).or_default() } else { &mut common_until_ms };
        let recent = until_ms.saturating_sub(now_ms).div_ceil(RECENT_MS);
        let burst = STORED_BURST / 2 + STORED_BURST / 2 / (1 + recent);
        let stores = spend(&mut self.stored_whole_at_ms, burst, STORED_INTERVAL_MS, now_ms);
        if stores {
            spend(until_ms, MOST_RECENT, RECENT_MS, now_ms);
        }
        stores
    }
}

impl Agent {
    pub(super) fn conclude(&mut self, mut flagged: Flagged, fate: Fate) {
        match fate {
            Fate::Fired => self.fire_as_of(flagged),
            // Most such requests of an inner operation were healthy, so they have only an undecided trigger's allowance.
            Fate::Unproven { is_usually_inner } => {
                if is_usually_inner && !flagged.cause.is_undecided {
                    let undecided = Cause { is_undecided: true, ..flagged.cause.clone() };
                    if self.undecided.priority(flagged.class, &undecided, self.now.ms) < flagged.class {
                        (flagged.class, flagged.cause) = (Class::Slow, undecided);
                    }
                }
                self.fire_as_of(flagged);
            }
            Fate::Dismissed => self.count_dismissed(flagged.class),
            Fate::Presumed if self.stores_presumed(&flagged) => {
                (flagged.class, flagged.cause.is_undecided) = (Class::Slow, true);
                self.fire_as_of(flagged);
            }
            Fate::Presumed => self.refuse_presumed(&flagged),
            Fate::Spared { operation } => {
                self.refuse_presumed(&flagged);
                self.suspects.spared_total += 1;
                self.suspects.spared_bytes += flagged.charge();
                self.suspects.spared.push_back((operation, flagged));
                self.suspects.forget_spared(self.now.ms);
            }
        }
    }

    fn fire_as_of(&mut self, Flagged { trace, class, cause, message, came_ms, .. }: Flagged) {
        let (sequence, waited_us) = (self.totals.next_trigger, self.now.ms.saturating_sub(came_ms) * 1000);
        self.fire(trace, class, self.now.unix_us.saturating_sub(waited_us), cause, &message);
        if waited_us > 0
            && let Some(pin) = self.pins.get_mut(self.settings.key.hash(trace))
            && let Some(pending) = pin.pending.last_mut().filter(|pending| pending.sequence == sequence)
        {
            pending.since_ms = came_ms;
        }
    }

    fn count_dismissed(&mut self, class: Class) {
        self.totals.ledger[class as usize].dismissed += 1;
        self.changes.any = true;
    }

    /// It takes only spare room, so it displaces no other trace. A trace that is kept as slow keeps that class.
    fn stores_presumed(&mut self, flagged: &Flagged) -> bool {
        let is_shedding = self.links.iter().any(|link| link.is_live() && link.shares.highest_shed().is_some());
        let has_room = self.pins.has_spare_room() && !is_shedding;
        flagged.class == Class::Error
            && has_room
            && !self.has_fired(flagged.trace)
            && self.suspects.allowance.stores(flagged.cause.kind(), self.now.ms)
    }

    fn refuse_presumed(&mut self, &Flagged { trace, class, .. }: &Flagged) {
        if !self.counts_unproven() {
            return self.count_dismissed(class);
        }
        let (counts, reason) = (&mut self.totals.ledger[class as usize], RefusalReason::Unproven);
        counts.fired += 1;
        counts.refused[reason as usize] += 1;
        self.changes.any = true;
        // The store counts a named refusal as merged once its trace is stored.
        if self.has_fired(trace)
            || class == Class::Error
                && spend(&mut self.suspects.allowance.named_whole_at_ms, NAMED_BURST, NAMED_INTERVAL_MS, self.now.ms)
        {
            self.list_refusal(RefusedTriggers { trace, class, reason, count: 1 });
        }
    }

    /// Until then, some store node may not know the reason.
    fn counts_unproven(&self) -> bool {
        self.pool.journal.next_version() >= PRESUMING_VERSION
    }

    pub(in crate::core) fn ledger_with_held(&self) -> Ledger {
        let mut ledger = self.totals.ledger;
        if self.counts_unproven() {
            ledger.iter_mut().zip(self.suspects.held).for_each(|(counts, held)| counts.held = held);
        }
        ledger
    }
}
