//! The parts' turns: each works on its own traces while the fleet stands still, and then their effects are applied.

use backtrail_wire::link::ToAgent;
use rayon::iter::{IntoParallelRefMutIterator, ParallelIterator};
use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};

use super::Coordinator;
use crate::ids::{PARTS, part_of_ticket};
use crate::part::{Errand, Part};
use crate::trace::{Common, Effect};

/// Less work than this, about two milliseconds', does not pay for waking other threads.
const WORTH_SHARING: usize = 600;
/// Traces that move between cores cost more. So one thread takes every turn until it is this busy, and
/// again once the others leave it this idle.
const SHARE_FROM: f64 = 0.85;
const SHARE_DOWN_TO: f64 = 0.45;
/// A burst of this much is shared before its strain has been measured.
const BURST: usize = 8000;

impl Coordinator {
    /// Lets up to so many threads decide at once, when there is much to do.
    pub fn use_threads(&mut self, count: usize) -> Result<(), ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new().num_threads(count.min(PARTS)).thread_name(|_| "parts".into());
        self.threads = (count > 1).then(|| builder.build()).transpose()?;
        Ok(())
    }

    /// The share of its time that the busiest thread between the links and this has lately been at work.
    pub fn set_strain(&mut self, strain: f64) {
        self.is_sharing = strain >= if self.is_sharing { SHARE_DOWN_TO } else { SHARE_FROM };
    }

    pub(super) fn waiting(&self) -> usize {
        self.parts.iter().map(Part::waiting).sum()
    }

    pub(super) fn take_turns(&mut self, decides: bool) {
        let is_much = self.waiting() >= if self.is_sharing { WORTH_SHARING } else { BURST };
        // A round's tally counts a host's answer, so its hits must reach their traces before those are judged.
        for hit in self.common.rounds.hits.drain(..) {
            self.parts[part_of_ticket(hit.ticket)].input.errands.push(Errand::Hit(hit));
        }
        let turn = |part: &mut Part| part.take_turn(&self.common, self.limit.bytes(), self.room.traces(), decides);
        match self.threads.as_ref().filter(|_| is_much) {
            Some(threads) => threads.install(|| self.parts.par_iter_mut().for_each(turn)),
            None => self.parts.iter_mut().for_each(turn),
        }
        let (refused, Common { settings, fleet, rounds, now, .. }) = (self.stats.refused, &mut self.common);
        self.stats.sum_up(self.parts.iter().map(|part| &part.stats));
        if self.stats.refused != refused {
            self.refused_at = *now;
        }
        for Part { output, .. } in &mut self.parts {
            self.names.note_seals(&output.to_store, settings.cluster_key, &self.merger);
            self.to_store.append(&mut output.to_store);
            self.commits.append(&mut output.commits);
            for effect in output.effects.drain(..) {
                match effect {
                    Effect::Send(host, message) => {
                        if let ToAgent::Ask { trace, .. } = message {
                            rounds.rulings.note_ask(fleet[host].id, trace);
                        }
                        fleet.send(host, message)
                    }
                    Effect::Silent(silent) => rounds.rulings.note_sent(silent),
                    Effect::Committed(batch, trace) => rounds.rulings.note_committed(batch, trace),
                    Effect::Roll(entrant) => rounds.enter(entrant),
                    Effect::Watch(trace) => rounds.watch(trace, settings.cluster_key.fingerprint(trace), *now),
                    Effect::Absent(hosts, trace) => self.absences.remember(hosts, [trace]),
                    Effect::Running(pool, trace) => self.absences.note_running(pool, trace),
                    Effect::AwaitExport(trace, until) => self.absences.await_export(trace, until),
                    Effect::Revisit(trace, revisit) => self.absences.put_off(trace, revisit, *now),
                    Effect::Unanswered(query, trace) => self.unanswered.push((query, trace)),
                    Effect::Refusal(refusal) => self.report.add_refusal(refusal),
                    Effect::Manual(trigger, outcome) => self.report.manual_outcomes.push((trigger, outcome)),
                    Effect::PutBack(trigger) => self.report.put_back(trigger),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use backtrail_model::{Cause, Class, ClusterKey, Epoch, HostId, HostInfo, Trigger, TriggerId};
    use backtrail_wire::link::{Hello, Offer, OfferReason, ToCoordinator};

    use super::*;
    use crate::{Intake, LinkAction, LinkId, Settings};

    /// One host has offered it so many traces at once.
    fn offered(count: usize, class: Class, threads: usize) -> Coordinator {
        let mut core = Coordinator::new(Settings::default());
        core.use_threads(threads).unwrap();
        let info = HostInfo { name: "host".into(), epoch: Epoch(1), ..HostInfo::default() };
        let hello = ToCoordinator::Hello(Box::new(Hello {
            info,
            key_check: ClusterKey::default().check(),
            ..Hello::default()
        }));
        let offer = |sequence: u64| {
            let id = TriggerId { host: HostId::of("host"), epoch: Epoch(1), sequence };
            let (trigger, cause) = (Trigger { id, class, kind: 0, unix_us: 1 }, Cause::default());
            let (trace, reason) = (u128::from(sequence).into(), OfferReason::Fired { trigger, cause, repeats: 0 });
            ToCoordinator::Offer(Box::new(Offer { trace, reason, waited_ms: 0, crumbs: Default::default() }))
        };
        let messages = [hello].into_iter().chain((1..=count as u64).map(offer)).collect();
        core.handle_agent(Duration::ZERO, LinkId(1), &mut Intake::default(), messages).unwrap();
        core
    }

    #[test]
    fn errors_wait_on_where_slow_traces_are_refused() {
        let refused = |class: Class| {
            let mut core = offered(50_000, class, 1);
            (1..=20).for_each(|tick| core.tick(Duration::from_millis(tick)));
            assert_eq!(core.stats().offers, 50_000);
            core.stats().refused[class as usize]
        };
        assert!(refused(Class::Slow) > 10_000);
        assert_eq!(refused(Class::Error), 0);
    }

    fn asks_for_a_burst(threads: usize) -> Vec<ToAgent> {
        let mut core = offered(BURST, Class::Error, threads);
        (1..=2).for_each(|tick| core.tick(Duration::from_millis(200 * tick)));
        assert_eq!(core.stats().traces, BURST as u64);
        let sent = core.poll_links().flat_map(|(_, action)| match action {
            LinkAction::Send(messages) => messages,
            LinkAction::Close => panic!("the link was closed"),
        });
        sent.filter(|message| matches!(message, ToAgent::Ask { .. })).collect()
    }

    #[test]
    fn several_threads_ask_what_one_would() {
        let alone = asks_for_a_burst(1);
        assert_eq!(alone.len(), BURST);
        assert_eq!(asks_for_a_burst(4), alone);
    }
}
