//! The traces that were sealed while too many hosts were silent to list, and which of those hosts have yet to be asked.
//!
//! Any of them may come back alone, holding a visit that nothing names. It is given the roll calls that it missed, and
//! only the traces that it holds are collected again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use backtrail_model::{ClusterKey, TraceId};
use backtrail_wire::link::{RollAnswer, ToAgent};

use crate::fleet::{Fleet, HostIndex};
use crate::returns::GIVE_UP;
use crate::roll::{Rolls, RoundState};
use crate::time::Time;

/// Past this many, at 16 bytes each, the oldest are forgotten.
const MAX_SEALED: usize = 2_000_000;
/// Each review sends at most so many roll calls, of so many traces.
const CALLS_A_REVIEW: usize = 32;
const TRACES_A_CALL: u64 = 8192;
/// A roll call's number is this and the number of its first trace, which no ordinary round reaches.
const FIRST_ROUND: u64 = 1 << 62;

#[derive(Debug)]
struct Debt {
    /// The numbers of the traces that the host has yet to answer for.
    traces: Range<u64>,
    /// The link on which the first of them were sent, and the end of those.
    asked: Option<(u32, u64)>,
}

#[derive(Debug, Default)]
pub(crate) struct Strangers {
    sealed: VecDeque<TraceId>,
    /// The number of the first of `sealed`.
    first: u64,
    /// Since the last review: for each round, the hosts that had not answered it, and its traces' numbers.
    rounds: BTreeMap<u64, (Vec<HostIndex>, Range<u64>)>,
    debts: BTreeMap<HostIndex, Debt>,
}

impl Strangers {
    /// A trace is being sealed without the hosts that have not answered this round.
    pub(crate) fn note(&mut self, trace: TraceId, round: u64, rolls: &Rolls) {
        let RoundState::Sent(sent) = rolls.state(round) else { return };
        let number = self.end();
        self.rounds.entry(round).or_insert_with(|| (sent.awaiting().collect(), number..number)).1.end = number + 1;
        self.sealed.push_back(trace);
    }

    fn end(&self) -> u64 {
        self.first + self.sealed.len() as u64
    }

    /// Asks the hosts that answer again, and forgets what no host owes.
    pub(crate) fn review(&mut self, fleet: &mut Fleet, key: ClusterKey, now: Time) {
        for (hosts, noted) in std::mem::take(&mut self.rounds).into_values() {
            for host in hosts {
                let debt = self.debts.entry(host).or_insert(Debt { traces: noted.clone(), asked: None });
                debt.traces = debt.traces.start.min(noted.start)..debt.traces.end.max(noted.end);
            }
        }
        let (kept_from, mut calls) = (self.end().saturating_sub(MAX_SEALED as u64), 0);
        self.debts.retain(|&index, Debt { traces, asked }| {
            let host = &fleet[index];
            traces.start = traces.start.max(kept_from);
            if traces.is_empty() || host.quiet_since().is_some_and(|since| now - since > GIVE_UP) {
                return false;
            }
            let is_asked = asked.is_some_and(|(generation, _)| generation == host.generation);
            if !is_asked && !host.is_silent(now) && calls < CALLS_A_REVIEW {
                let (end, mut fingerprints) = (traces.end.min(traces.start + TRACES_A_CALL), Vec::new());
                for &trace in self.sealed.range((traces.start - self.first) as usize..(end - self.first) as usize) {
                    key.fingerprint(trace).append_to(&mut fingerprints);
                }
                (*asked, calls) = (Some((host.generation, end)), calls + 1);
                let (round, fingerprints) = (FIRST_ROUND + traces.start, fingerprints.into());
                fleet.send(index, ToAgent::RollCall { round, watched: 0, fingerprints });
            }
            true
        });
        let oldest = self.debts.values().map(|debt| debt.traces.start).fold(self.end(), u64::min);
        self.sealed.drain(..(oldest - self.first) as usize);
        self.first = oldest;
    }

    /// Takes the answer if it is to one of these roll calls, and returns the traces that the host holds.
    pub(crate) fn answer(&mut self, host: HostIndex, answer: &RollAnswer) -> Option<impl Iterator<Item = TraceId>> {
        let (start, debt) = (answer.round.checked_sub(FIRST_ROUND)?, self.debts.get_mut(&host)?);
        debt.traces.start = debt.traces.start.max(debt.asked.take()?.1);
        let place = move |first: u64, hit: u32| (start + u64::from(hit)).checked_sub(first);
        Some(answer.hits.iter().filter_map(move |&hit| self.sealed.get(place(self.first, hit)? as usize).copied()))
    }
}
