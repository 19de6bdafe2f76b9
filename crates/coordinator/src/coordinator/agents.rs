//! What agents send. What concerns a link is handled here, and what concerns a trace is passed to its part.

use std::time::Duration;

use backtrail_model::version::Version;
use backtrail_wire::link::{FormerStatus, RollCall, Shares, ToAgent, ToCoordinator};
use backtrail_wire::store::HostReport;

use super::Coordinator;
use crate::fleet::Latecomers;
use crate::ids::{HostIndex, LinkId, part_of_ticket};
use crate::intake::{Inbound, Intake, IntakeError, Read, Share};
use crate::part::{Sender, Senders};
use crate::trace::Common;

impl Coordinator {
    pub fn handle_link_closed(&mut self, now: Duration, link: LinkId) {
        self.set_time(now);
        self.end_link(link);
    }

    /// Takes messages from one link, in order. A link begins with its first `Hello`. After an error, close it.
    pub fn handle_agent(
        &mut self,
        now: Duration,
        link: LinkId,
        intake: &mut Intake,
        messages: Vec<ToCoordinator>,
    ) -> Result<(), IntakeError> {
        self.handle_inbound(now, intake.pass(link, self.parts.len(), messages)?);
        Ok(())
    }

    pub(crate) fn handle_inbound(&mut self, now: Duration, Inbound { reads, messages, mut shares, .. }: Inbound) {
        self.set_time(now);
        let (mut messages, mut places) = (messages.into_iter(), 0..);
        let handle = |read: &Read| {
            self.check_clock(read, &messages.as_slice()[..read.messages]);
            self.handle_read(read, messages.by_ref().take(read.messages).zip(&mut places), &mut shares)
        };
        let senders: Senders = reads.iter().map(handle).collect();
        for (part, share) in self.parts.iter_mut().zip(shares).filter(|(_, share)| !share.is_empty()) {
            part.input.add(share, &senders);
        }
    }

    /// An agent of 0.8.0 sends a pong after the answers of its turn, so it is looked at before any of them is believed.
    fn check_clock(&mut self, read: &Read, messages: &[ToCoordinator]) {
        let Common { fleet, now, .. } = &mut self.common;
        let first_pong = messages.iter().find(|message| matches!(message, ToCoordinator::Pong { .. }));
        if let Some(&ToCoordinator::Pong { sent_at_ms, .. }) = first_pong
            && let Some(host) = read.link.and_then(|link| self.links.host(link))
            && fleet[host].note_standstill(sent_at_ms, *now)
            && let Some(message) = fleet[host].heard_of(fleet[host].info.epoch)
        {
            fleet.send(host, message);
        }
    }

    /// Each message comes with its place in the batch, by which its hits keep their order among the pieces in `shares`.
    fn handle_read(
        &mut self,
        read: &Read,
        messages: impl Iterator<Item = (ToCoordinator, u32)>,
        shares: &mut [Share],
    ) -> Option<Sender> {
        let mut host = read.link.and_then(|link| self.links.host(link));
        for (message, place) in messages {
            match (message, read.link, host) {
                (ToCoordinator::Hello(hello), Some(link), _) => {
                    let Common { settings, fleet, rounds, now, .. } = &mut self.common;
                    let rules = (hello.rules_serial, hello.awaits_rules);
                    let new = self.links.hello(link, *hello, settings.cluster_key, (fleet, rounds), *now);
                    new.into_iter().for_each(|new| self.rules.greet(new, rules, fleet));
                    new.into_iter().for_each(|new| self.greet(new));
                    host = self.links.host(link);
                }
                (message, _, Some(host)) => self.handle_message(host, message),
                (_, _, None) => {}
            }
            self.common
                .rounds
                .hits
                .drain(..)
                .for_each(|hit| shares[part_of_ticket(hit.ticket)].hits.push((place, hit)));
        }
        let (host, Common { fleet, now, .. }) = (host?, &mut self.common);
        self.last_reads.note_read(host, *now);
        self.stats.pieces += u64::from(read.pieces);
        self.stats.record_bytes += u64::from(read.record_bytes);
        if read.is_answering {
            fleet[host].link.iter_mut().for_each(|link| link.heard_at = *now);
        }
        if let Some(message) = fleet[host].link.as_mut().and_then(|link| link.count_offers(read.offers)) {
            fleet.send(host, message);
        }
        Some(Sender { host, generation: fleet[host].generation, epoch_tag: fleet[host].info.epoch.tag() })
    }

    /// Tells a new link what the others have been told.
    fn greet(&mut self, host: HostIndex) {
        let news = [
            (self.tier.version > 0).then(|| ToAgent::Tier(self.tier.clone())),
            Some(self.common.cluster_version).filter(|&it| it > Version::FIRST).map(ToAgent::ClusterVersion),
            self.is_draining.then_some(ToAgent::Draining),
            Some(self.capacity.shares()).filter(|&shares| shares != Shares::default()).map(ToAgent::Shares),
        ];
        news.into_iter().flatten().for_each(|message| self.common.fleet.send(host, message));
    }

    fn handle_message(&mut self, host: HostIndex, message: ToCoordinator) {
        let Common { settings, fleet, rounds, store_clock, now, .. } = &mut self.common;
        match message {
            ToCoordinator::RollAnswer(_) | ToCoordinator::Goodbye(_) if fleet[host].is_rewound() => {}
            ToCoordinator::RollAnswer(answer) => {
                fleet[host].note_answer(&answer, *now);
                fleet[host].is_crowded = answer.is_crowded;
                match answer.round >= RollCall::INHERITED {
                    true if answer.round >= Latecomers::FIRST_ROUND => {
                        self.latecomers.take_answer(&fleet[host], &answer, &mut rounds.rulings, *now)
                    }
                    true => self.inherited.take_answer(fleet, &mut rounds.rulings, host, &answer, *now),
                    false => rounds.take_answer(fleet, host, &answer, *now),
                }
            }
            ToCoordinator::Notes(_) => {}
            ToCoordinator::Status { status, open, made_at_ms } => {
                let (id, epoch) = (fleet[host].id, fleet[host].info.epoch);
                let report = HostReport { host: id, epoch, status: *status, open: *open, unix_ms: 0 };
                // A status with no time of its own was made after the pong before it, so the next one gets a recent pong.
                if made_at_ms == 0 {
                    fleet.send(host, ToAgent::Ping);
                }
                self.report.add_status(report, made_at_ms.max(fleet[host].clock.last_pong_ms));
            }
            ToCoordinator::FormerStatus(former) => {
                let FormerStatus { epoch, status, open } = *former;
                // Its counts are of an unknown time, so it does not shorten the stretch that the ledger calls unknown.
                self.report.add_status(HostReport { host: fleet[host].id, epoch, status, open, unix_ms: 0 }, 0);
            }
            ToCoordinator::Sketches(sketches) => {
                let unix_ms = store_clock.remote_us(*now, *now) / 1000;
                if let Some(thresholds) = self.merger.merge(fleet[host].id, &sketches, unix_ms) {
                    fleet.send(host, ToAgent::Thresholds(thresholds));
                }
            }
            ToCoordinator::Answer(answer) => {
                _ = self.answers.as_ref().map(|to| to.unbounded_send((fleet[host].id, *answer)))
            }
            ToCoordinator::Memo(memo) => self.memos.hand_in(host, fleet[host].generation, memo),
            ToCoordinator::Stays(kept) => self.newcomers.hand_in(host, kept, fleet, *now),
            ToCoordinator::Ancestry(message) => self.ancestry.take(host, message, &mut self.common),
            ToCoordinator::Ping => fleet.send(host, ToAgent::Pong),
            ToCoordinator::Pong { sent_at_ms, unix_us, stepped_ms } => {
                let woke_at = fleet.woke_at;
                fleet[host].take_pong(sent_at_ms, woke_at, *now);
                fleet[host].clock.note_wall(sent_at_ms, unix_us, stepped_ms, *now);
            }
            ToCoordinator::Progress { transaction } => {
                fleet[host].progress = Some((fleet[host].info.epoch, transaction))
            }
            ToCoordinator::Checkpoint(checkpoint) => self.entries.take(&mut fleet[host], checkpoint, *now),
            ToCoordinator::Goodbye(goodbye) => {
                let status_sequence = goodbye.status_sequence;
                fleet.depart(host, goodbye, *now);
                self.report.add_goodbye(&fleet[host], status_sequence, *now);
                let own = rounds.review_duty(&mut fleet[host]).then_some(settings.sealer);
                let sealers = own.into_iter().chain(self.inherited.finished_sealers()).collect();
                self.report.settled_goodbyes.extend(fleet[host].settled_goodbye(sealers));
                rounds.catch_up(fleet, host, *now);
            }
            ToCoordinator::Hello(_)
            | ToCoordinator::Source { .. }
            | ToCoordinator::Piece(_)
            | ToCoordinator::Offer(_)
            | ToCoordinator::GaveUp { .. }
            | ToCoordinator::Withdrawn { .. }
            | ToCoordinator::Spare(_) => {}
        }
    }
}
