//! Applying what a part has decided. The fleet may have changed since the snapshot on which it decided.

use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{RunningVisit, SealResult, StoreReply, StoreRequest};

use super::Coordinator;
use crate::fleet::{Fleet, Host, Revisit};
use crate::part::Errand;
use crate::rulings::Concerned;
use crate::time::Instant;
use crate::trace::{Common, Effect, Output};

/// Bounds the stages that nothing takes, as in the simulator.
const MOST_STAGES: usize = 1 << 14;

/// The time of a part's turn, and the round that was then being filled.
#[derive(Clone, Copy, Debug)]
pub(super) struct Assumed {
    pub now: Instant,
    round: u64,
}

impl Assumed {
    pub(super) fn of(common: &Common) -> Self {
        Self { now: common.now, round: common.rounds.next_number() }
    }

    /// Whether a host has lost work or left since then, when the turn's watches were not yet in the log.
    fn has_missed_a_loss(self, fleet: &Fleet, now: Instant) -> bool {
        let left_at = |host: &Host| host.departure.as_ref().map(|departure| departure.at).filter(|&at| at <= now);
        let lost_at = |host: &Host| if host.departure.is_some() { left_at(host) } else { host.lost_at(now) };
        self.now < now && fleet.iter().any(|(_, host)| lost_at(host) >= Some(self.now))
    }
}

impl Coordinator {
    pub(super) fn apply_output(&mut self, number: usize, output: &mut Output, assumed: Assumed) {
        let Common { settings, fleet, rounds, now, .. } = &mut self.common;
        self.names.note_seals(&output.to_store, settings.cluster_key, &self.merger);
        for request in output.to_store.drain(..) {
            let StoreRequest::Seal(seal) = request else {
                self.to_store.push(request);
                continue;
            };
            self.parts[number].committing += 1;
            self.to_store.extend(self.commits.push(seal, self.clock.running(*now)).map(StoreRequest::Seal));
        }
        self.stages.extend(output.stages.drain(..).take(MOST_STAGES - self.stages.len()));
        let (mut has_missed_a_loss, mut unsent) = (None, Vec::new());
        for effect in output.effects.drain(..) {
            match effect {
                Effect::Send(host, generation, message) => {
                    if let ToAgent::Ask { trace, .. } = message {
                        rounds.rulings.note_ask(fleet.id_of(host), trace, assumed.now);
                    }
                    fleet.outboxes.send(host, generation, message)
                }
                Effect::Silent(silent) => rounds.rulings.note_sent(silent, assumed.now),
                Effect::Unconfirmed(ticket, footing) => _ = self.unconfirmed.footings.insert(ticket, footing),
                Effect::Committed(batch, trace) => rounds.rulings.note_committed(batch, trace),
                Effect::Roll(entrant) => {
                    let (assumed, actual) = (assumed.round, rounds.next_number());
                    let missed = entrant.ticket.filter(|_| actual != assumed);
                    self.parts[number].input.errands.extend(missed.map(|ticket| Errand::Renumber {
                        ticket,
                        assumed,
                        actual,
                    }));
                    rounds.enter(entrant);
                }
                Effect::Unfiled(batch, trace) => rounds.rulings.unfiled.note_seal(batch, trace, Concerned::BY_ANY_HOST),
                Effect::Watch(trace, concerned) => {
                    let batch = rounds.next_number();
                    rounds.rulings.unfiled.note_seal(batch, trace, concerned);
                    rounds.watch(trace, settings.cluster_key.fingerprint(trace), assumed.now);
                    if *has_missed_a_loss.get_or_insert_with(|| assumed.has_missed_a_loss(fleet, *now)) {
                        self.absences.put_off(trace, Revisit::Search, *now);
                    }
                }
                Effect::Absent(hosts, trace) => self.absences.remember(hosts, [trace]),
                Effect::Running(pool, trace) => self.absences.running.note(RunningVisit { trace, pool }, *now),
                Effect::NothingRuns(trace) => self.absences.running.note_end(trace),
                Effect::AwaitExport(trace, until) => self.absences.await_export(trace, until),
                Effect::Revisit(trace, revisit) => self.absences.put_off(trace, revisit, *now),
                Effect::Unanswered(query, trace) => self.unanswered.push((query, trace)),
                Effect::Withdrawn(trace) => self.commits.note_withdrawn(trace, self.clock.running(*now)),
                Effect::Spare(ticket) => unsent.extend(self.commits.take_back(ticket)),
                Effect::Refusal(refusal) => self.report.add_refusal(refusal),
                Effect::Manual(trigger, outcome) => self.report.manual_outcomes.push((trigger, outcome)),
                Effect::PutBack(trigger) => self.report.put_back(trigger),
            }
        }
        for attempt in unsent {
            self.take_reply(StoreReply::Seal { attempt, result: SealResult::Conflict });
        }
    }
}
