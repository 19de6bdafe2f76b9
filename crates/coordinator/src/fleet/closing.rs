//! Closing rounds: asking about a trace a second time without sending its fingerprint again.
//!
//! A trace that waits for a first export *stands* on the round that named it. A host that watches that round sends an
//! *alert*, the trace's fingerprint, when a further record of it comes, no later than with its next answer. Such a host is
//! *covered*: it is sent nothing for a round's standing traces, and its alerts are its hits. Any other host is sent them all.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use backtrail_model::Fingerprint;
use backtrail_wire::link::RollAnswer;

use super::host::SentRound;
use super::{Host, Rounds};
use crate::time::{DELIVERY, Instant, Micros};

/// Alerts are kept for this long, so no host is covered for an older round.
const ALERTS_KEPT: Micros = DELIVERY;

/// How a round's standing traces were put to one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Its alerts answer for them.
    Covered,
    Sent,
    /// No seal and no ruling waits for its answer.
    LeftOut,
}

/// The alerts that have come on one link.
#[derive(Clone, Debug, Default)]
pub(crate) struct Alerts {
    /// Oldest first.
    alerts: VecDeque<Alert>,
    /// The highest round that the link has answered.
    answered: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Alert {
    pub fingerprint: Fingerprint,
    /// The answers to later rounds than this have told of its record themselves.
    pub after_round: u64,
    heard_at: Instant,
}

impl Alerts {
    pub(super) fn take(&mut self, answer: &RollAnswer, sent: SentRound, now: Instant) {
        while self.alerts.pop_front_if(|alert| alert.heard_at < sent.at - ALERTS_KEPT).is_some() {}
        answer.alerts.to_vec().into_iter().for_each(|fingerprint| self.add(fingerprint, now));
        self.answered = self.answered.max(answer.round);
    }

    pub(super) fn add(&mut self, fingerprint: Fingerprint, now: Instant) {
        self.alerts.push_back(Alert { fingerprint, after_round: self.answered, heard_at: now });
    }

    /// Those that the answer to this round did not make needless.
    pub(super) fn after(&self, round: u64) -> impl Iterator<Item = Alert> {
        self.alerts.iter().rev().take_while(move |alert| alert.after_round >= round).copied()
    }
}

impl Rounds {
    /// A round and those that close it. A seal is filed under its closing round, though its watch is the first one's.
    pub(super) fn with_closing_rounds(&self, named: u64) -> Vec<u64> {
        [named].iter().chain(self.get(named).into_iter().flat_map(|round| &round.closed_by)).copied().collect()
    }

    /// How the standing traces of a round are put to a host that is sent it for the first time.
    pub(super) fn standing_for(&self, host: &Host, number: u64, now: Instant) -> Standing {
        let is_awaited = |round: &&super::Round| round.tally.is_some() || self.rulings.awaits(host.id, number);
        match self.get(number).filter(is_awaited).and_then(|round| round.stands_on.clone()) {
            Some(named) if self.is_covered(host, named.clone(), now) => Standing::Covered,
            Some(_) => Standing::Sent,
            None => Standing::LeftOut,
        }
    }

    /// Whether the host has answered each of these rounds on its present link, and has had room to watch them all.
    fn is_covered(&self, host: &Host, named: RangeInclusive<u64>, now: Instant) -> bool {
        let Some((link, oldest)) = host.link.as_deref().zip(self.get(*named.start())) else { return false };
        let is_owed = |sent: &SentRound| sent.look_since.is_none() && named.contains(&sent.number);
        (link.opened_at.max(host.watching.declined_at).max(now - ALERTS_KEPT) < oldest.asked_at)
            && now - oldest.asked_at < host.horizon.unwrap_or_default()
            && !link.rounds.iter().any(is_owed)
            && host.rounds_unsent.range(named).next().is_none()
    }
}
