//! What agents send. What concerns a link is handled here, and what concerns a trace is passed to its part.

use std::time::Duration;

use backtrail_model::Shedding;
use backtrail_wire::link::{RollAnswer, ToAgent, ToCoordinator};
use backtrail_wire::uplink::Received;

use super::Coordinator;
use crate::fleet::{HostIndex, LinkId};
use crate::inbound::{Inbound, Read};
use crate::intake::{Intake, IntakeError};
use crate::part::{Errand, Senders};
use crate::roll::RoundState;
use crate::shared::Common;
use crate::table::part_of_ticket;
use crate::time::millis;

impl Coordinator {
    pub fn handle_link_closed(&mut self, now: Duration, link: LinkId) {
        self.set_time(now);
        // Its last messages still count.
        self.take_turns(false);
        self.links.forget(link, &mut self.common);
    }

    /// Takes messages from one link, in order. A link begins with its first `Hello`. After an error, close it.
    pub fn handle_agent(
        &mut self,
        now: Duration,
        link: LinkId,
        intake: &mut Intake,
        messages: Vec<ToCoordinator>,
    ) -> Result<(), IntakeError> {
        let (mut received, mut inbound) = (Received::default(), Inbound::default());
        messages.into_iter().for_each(|message| received.push(message));
        intake.digest(link, &mut received, &mut inbound)?;
        self.handle_inbound(now, inbound);
        Ok(())
    }

    pub(crate) fn handle_inbound(&mut self, now: Duration, Inbound { reads, messages, shares }: Inbound) {
        self.set_time(now);
        let mut messages = messages.into_iter();
        let handle = |read: &Read| self.handle_read(read, messages.by_ref().take(read.messages));
        let senders: Senders = reads.iter().map(handle).collect();
        for (part, share) in self.parts.iter_mut().zip(shares).filter(|(_, share)| !share.items.is_empty()) {
            part.input.add(share, &senders);
        }
        // The last places go to the offers that came first, whatever their part.
        if self.common.stats.traces as usize + self.waiting() >= self.common.settings.max_traces {
            self.take_turns(false);
        }
    }

    /// Returns the host, and the generation of its link.
    fn handle_read(&mut self, read: &Read, messages: impl Iterator<Item = ToCoordinator>) -> Option<(HostIndex, u32)> {
        let mut host = read.link.and_then(|link| self.links.host(link));
        // Before its pongs are taken.
        host.inspect(|&host| self.common.fleet[host].note_resumption(self.common.now));
        for message in messages {
            match (message, read.link, host) {
                (ToCoordinator::Hello { info, key_check, pool_age_ms }, Some(link), _) => {
                    let pool_born = self.common.now - millis(pool_age_ms);
                    if let Some(new) = self.links.hello(link, *info, key_check, pool_born, &mut self.common) {
                        self.welcome(new);
                    }
                    host = self.links.host(link);
                }
                (message, _, Some(host)) => self.handle_message(host, message),
                (_, _, None) => {}
            }
        }
        let (host, Common { fleet, rolls, credit, stats, now, .. }) = (host?, &mut self.common);
        if let Some(ago) = read.loss_ms_ago {
            fleet[host].dropped_at = *now - millis(ago);
            fleet.note_loss(host, *now - millis(ago));
        }
        if read.pieces > 0 {
            stats.pieces += u64::from(read.pieces);
            stats.record_bytes += u64::from(read.record_bytes);
            credit.received(fleet, host, read.record_bytes, read.has_more, *now);
        }
        if read.is_answering {
            fleet[host].link.iter_mut().for_each(|link| link.heard_at = *now);
            rolls.catch_up(fleet, host, *now);
        }
        Some((host, fleet[host].generation))
    }

    fn welcome(&mut self, host: HostIndex) {
        // The ping tells the agent that it was accepted.
        self.common.fleet.send(host, if self.is_draining { ToAgent::Draining } else { ToAgent::Ping });
        if self.admission.is_shedding() || self.balance.passed_on() > 0 {
            self.advertise(host);
        }
    }

    pub(super) fn advertise(&mut self, host: HostIndex) {
        let shedding = Some(self.admission.advertised.clone()).filter(|shedding| shedding.class.is_some());
        for policy in [Shedding::passing_on(self.balance.passed_on())].into_iter().chain(shedding) {
            self.common.fleet.send(host, ToAgent::Shed(Box::new(policy)));
        }
    }

    fn handle_message(&mut self, host: HostIndex, message: ToCoordinator) {
        let Common { fleet, now, .. } = &mut self.common;
        match message {
            ToCoordinator::RollAnswer(answer) => self.handle_roll_answer(host, &answer),
            ToCoordinator::Status { status, refusals } => {
                self.report.add_status(fleet[host].id, fleet[host].info.epoch, *status, refusals);
            }
            ToCoordinator::Sketches(sketches) => {
                let thresholds = self.merger.merge(&sketches, *now as u64 / 1000);
                if !thresholds.is_empty() {
                    fleet.send(host, ToAgent::Thresholds(thresholds));
                }
            }
            ToCoordinator::Ping => fleet.send(host, ToAgent::Pong),
            ToCoordinator::Pong => fleet[host].take_pong(),
            ToCoordinator::Goodbye => {
                fleet[host].departed = true;
                self.report.departed.push(fleet[host].id);
            }
            ToCoordinator::Hello { .. }
            | ToCoordinator::Source { .. }
            | ToCoordinator::Piece(_)
            | ToCoordinator::Offer(_)
            | ToCoordinator::GaveUp { .. } => {}
        }
    }

    fn handle_roll_answer(&mut self, host: HostIndex, answer: &RollAnswer) {
        if let Some(traces) = self.strangers.answer(host, answer) {
            return traces.for_each(|trace| self.returns.remember(host, trace, true));
        }
        let Common { rolls, fleet, .. } = &mut self.common;
        let is_late = matches!(rolls.state(answer.round), RoundState::Sent(round) if round.is_settled);
        for (ticket, trace) in rolls.answer(fleet, host, answer.round, &answer.hits) {
            self.parts[part_of_ticket(ticket)].input.errands.push(Errand::Hit { host, ticket, trace, is_late });
        }
    }
}
