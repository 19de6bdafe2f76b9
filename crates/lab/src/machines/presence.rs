//! What befell a machine, as far as its bulletins tell.

use crate::check::Harm;
use crate::cluster::Death;
use crate::link::Bulletin;
use crate::truth::NEVER;
use crate::usage::machine::Ticks;

/// Bulletins come five times a second, so this is several missed in a row.
pub const SILENCE_MS: u32 = 1500;
const DIED: Harm = Harm { application_died: true, pool_lost: true, ..Harm::SILENT };

#[derive(Clone, Debug, Default)]
pub struct Presence {
    next_sequence: u64,
    /// Of the last bulletin.
    sent_ms: u32,
    heard_ms: u32,
    is_done: bool,
    harms: Vec<Harm>,
    /// Nodes that ended while the machine ran on, and when that was noticed.
    pub deaths: Vec<(u32, Death)>,
    /// For each second that it reported.
    pub ticks: Vec<Ticks>,
}

impl Presence {
    pub fn hear(&mut self, bulletin: &Bulletin, now_ms: u32) {
        let span = |harm: Harm| Harm { from_ms: self.sent_ms.min(self.heard_ms), until_ms: now_ms, ..harm };
        if bulletin.sequence != self.next_sequence {
            self.harms.push(span(DIED));
        } else if now_ms > self.heard_ms + SILENCE_MS {
            self.harms.push(span(Harm::SILENT));
        }
        (self.next_sequence, self.sent_ms, self.heard_ms) = (bulletin.sequence + 1, bulletin.sent_ms, now_ms);
        self.deaths.extend(bulletin.deaths.iter().map(|death| (bulletin.sent_ms, death.clone())));
        self.ticks.extend(bulletin.usage.iter().map(|usage| usage.ticks));
        self.is_done = bulletin.is_last;
    }

    /// It has not finished, and was heard within `patience_ms`.
    pub fn has_more(&self, now_ms: u32, patience_ms: u32) -> bool {
        !self.is_done && now_ms < self.heard_ms + patience_ms
    }

    pub fn was_heard(&self) -> bool {
        self.next_sequence > 0
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// In order. A machine that did not finish is taken to have died when it was last heard.
    pub fn harms(&self) -> impl Iterator<Item = Harm> {
        let end = Harm { from_ms: self.sent_ms.min(self.heard_ms), until_ms: NEVER, ..DIED };
        self.harms.iter().copied().chain((!self.is_done).then_some(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each bulletin is (sequence, sent, heard). Each harm is (from, until, died).
    fn harms(bulletins: &[(u64, u32, u32)], finishes: bool) -> Vec<(u32, u32, bool)> {
        let mut presence = Presence::default();
        for (place, &(sequence, sent_ms, heard_ms)) in bulletins.iter().enumerate() {
            let is_last = finishes && place + 1 == bulletins.len();
            presence.hear(&Bulletin { sequence, sent_ms, is_last, ..Bulletin::default() }, heard_ms);
        }
        presence.harms().map(|harm| (harm.from_ms, harm.until_ms, harm.application_died)).collect()
    }

    #[test]
    fn a_cut_a_restart_and_a_death_are_told_apart() {
        assert_eq!(harms(&[(0, 0, 0), (1, 200, 210), (2, 400, 900)], true), []);
        assert_eq!(harms(&[(0, 0, 0), (1, 200, 210), (2, 400, 20_000)], true), [(200, 20_000, false)]);
        assert_eq!(harms(&[(0, 0, 0), (1, 200, 210), (0, 900, 910)], true), [(200, 910, true)]);
        assert_eq!(harms(&[(0, 0, 0), (1, 200, 210)], false), [(200, NEVER, true)]);
        assert_eq!(harms(&[], false), [(0, NEVER, true)]);
    }
}
