//! The parts' turns: each works on its own traces while the fleet stands still, and then their effects are applied.

use std::sync::Mutex;

use rayon::iter::{IntoParallelRefMutIterator, ParallelIterator};
use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};

use super::Coordinator;
use crate::part::{Gate, Part};
use crate::shared::{Common, Effect};
use crate::table::PARTS;

/// Less work than this, about two milliseconds', does not pay for waking other threads.
const WORTH_SHARING: usize = 600;
/// Traces that move between cores cost more. So one thread takes every turn until it is this busy, which is before
/// admission would refuse for it, and again once the others leave it this idle.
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

    pub(super) fn choose_sharing(&mut self, strain: f64) {
        self.is_sharing = strain >= if self.is_sharing { SHARE_DOWN_TO } else { SHARE_FROM };
    }

    pub(super) fn waiting(&self) -> usize {
        self.parts.iter().map(Part::waiting).sum()
    }

    pub(super) fn take_turns(&mut self, decides: bool) {
        let is_much = self.waiting() >= if self.is_sharing { WORTH_SHARING } else { BURST };
        let gate = Gate { admission: Mutex::new(&mut self.admission), late_window: &self.late_window };
        let turn = |part: &mut Part| part.take_turn(&self.common, &gate, decides);
        match self.threads.as_ref().filter(|_| is_much) {
            Some(threads) => threads.install(|| self.parts.par_iter_mut().for_each(turn)),
            None => self.parts.iter_mut().for_each(turn),
        }
        self.common.stats.sum_up(self.parts.iter().map(|part| &part.stats));
        let Common { settings, fleet, rolls, credit, to_store, now, .. } = &mut self.common;
        for Part { output, .. } in &mut self.parts {
            to_store.append(&mut output.to_store);
            output.round_trips.drain(..).for_each(|time| self.admission.pressure.note_round_trip(time));
            for effect in output.effects.drain(..) {
                match effect {
                    Effect::Send(host, message) => fleet.send(host, message),
                    Effect::Allowed { host, sent, ahead } => credit.allowed(fleet, host, sent, ahead, *now),
                    Effect::Roll { ticket, trace, audience, watch } => {
                        rolls.call((ticket, trace), settings.cluster_key.fingerprint(trace), &audience, watch);
                    }
                    Effect::Backlog { trace, has_joined } => self.admission.pressure.slices.note(trace, has_joined),
                    Effect::Finished { had_queued } => self.admission.pressure.note_finished(had_queued),
                    Effect::Absent { host, trace, is_named } => self.returns.remember(host, trace, is_named),
                    Effect::PassedOver(trace, service) => self.newcomers.note(trace, &[service], *now),
                    Effect::Crowded(trace, round) => self.strangers.note(trace, round, rolls),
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
    use backtrail_wire::link::{Offer, OfferReason, ToAgent, ToCoordinator};

    use super::*;
    use crate::{Intake, LinkAction, LinkId, Settings};

    fn asks_for_a_burst(threads: usize) -> Vec<ToAgent> {
        let mut core = Coordinator::new(Settings::default());
        core.use_threads(threads).unwrap();
        let info = Box::new(HostInfo { name: "host".into(), epoch: Epoch(1), ..HostInfo::default() });
        let hello = ToCoordinator::Hello { info, key_check: ClusterKey::default().check(), pool_age_ms: 0 };
        let offer = |sequence: u64| {
            let id = TriggerId { host: HostId::of("host"), epoch: Epoch(1), sequence };
            let (trigger, cause) = (Trigger { id, class: Class::Error, kind: 0, unix_us: 1 }, Cause::default());
            let (trace, reason) = (u128::from(sequence).into(), OfferReason::Fired { trigger, cause });
            ToCoordinator::Offer(Box::new(Offer { trace, reason, waited_ms: 0, crumbs: Default::default() }))
        };
        let messages = [hello].into_iter().chain((1..=BURST as u64).map(offer)).collect();
        core.handle_agent(Duration::ZERO, LinkId(1), &mut Intake::default(), messages).unwrap();
        core.tick(Duration::from_millis(10));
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
