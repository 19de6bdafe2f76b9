//! Tells the story of one trace, for finding out why a seed fails.

use backtrail_model::record::{Body, records};
use backtrail_model::{Ticket, TraceId};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::{Piece, ToAgent, ToCoordinator};
use backtrail_wire::repeats::Restorer;
use backtrail_wire::store::{StoreReply, StoreRequest};

use super::World;
use crate::KEY;
use crate::agenda::SECOND;
use crate::application::Machine;
use crate::network::Link;

/// The trace to follow, and what stands for it in messages, by coordinator.
#[derive(Default)]
pub struct Follow {
    pub trace: TraceId,
    pub tickets: Vec<(usize, Ticket)>,
    pub rounds: Vec<(usize, u64)>,
    /// By link.
    pub restorers: std::collections::BTreeMap<usize, Restorer>,
}

impl World<'_> {
    pub(super) fn log(&self, line: impl FnOnce() -> String) {
        if self.follow.is_some() {
            println!("{:10.6} {}", self.now as f64 / SECOND as f64, line());
        }
    }

    pub(super) fn log_up(&self, link: usize, message: &ToCoordinator) {
        let (Some(follow), &Link { host, coordinator, .. }) = (&self.follow, &self.links[link]) else { return };
        let text = match message {
            ToCoordinator::Hello(hello) if self.now > 2 * SECOND => {
                format!("Hello {:?}, delay {}", hello.info.epoch, hello.info.export_delay_ms)
            }
            ToCoordinator::Offer(offer) if offer.trace == follow.trace => format!("Offer {:?}", offer.reason),
            ToCoordinator::Piece(piece) if follow.tickets.contains(&(coordinator, piece.ticket)) => {
                describe(piece, &self.applications.hosts[host])
            }
            ToCoordinator::GaveUp { trace, rank } if *trace == follow.trace => format!("GaveUp {rank:?}"),
            ToCoordinator::Withdrawn { trace } if *trace == follow.trace => "Withdrawn".into(),
            ToCoordinator::Spare(trace) if *trace == follow.trace => "Spare".into(),
            ToCoordinator::RollAnswer(answer)
                if follow.rounds.contains(&(coordinator, answer.round))
                    || answer.alerts.to_vec().contains(&KEY.fingerprint(follow.trace)) =>
            {
                format!("{answer:?}")
            }
            _ => return,
        };
        self.log(|| format!("host-{host} > coordinator-{coordinator}: {text}"));
    }

    pub(super) fn log_down(&mut self, link: usize, message: &ToAgent) {
        let (Some(follow), &Link { host, coordinator, .. }) = (&mut self.follow, &self.links[link]) else { return };
        let text = match message {
            ToAgent::Ask { trace, ticket, allowance, .. } if *trace == follow.trace => {
                follow.tickets.push((coordinator, *ticket));
                format!("Ask for {allowance}")
            }
            ToAgent::Release { trace, ticket, outcome } if *trace == follow.trace => {
                format!("Release {ticket:?} {outcome:?}")
            }
            ToAgent::Queued(traces) if traces.contains(&follow.trace) => "Queued".into(),
            ToAgent::Tier(tier) if host == 0 && self.now > 2 * SECOND => {
                format!("Weights {:?}", tier.members.iter().map(|&(_, weight)| weight).collect::<Vec<_>>())
            }
            ToAgent::RollCall(call) => {
                let mut call = call.clone();
                follow.restorers.entry(link).or_default().restore(&mut call).expect("the log sees every call");
                let has = |batch: &Fingerprints| batch.to_vec().contains(&KEY.fingerprint(follow.trace));
                if call.held.iter().any(has) {
                    "Hold".into()
                } else if call.asked.iter().chain(&call.standing).any(has) {
                    follow.rounds.push((coordinator, call.round));
                    format!("RollCall {}", call.round)
                } else {
                    return;
                }
            }
            _ => return,
        };
        self.log(|| format!("coordinator-{coordinator} > host-{host}: {text}"));
    }

    pub(super) fn log_store(&self, coordinator: usize, request: &StoreRequest, reply: Option<&StoreReply>) {
        let Some(follow) = &self.follow else { return };
        let text = match (request, reply) {
            (StoreRequest::Seal(seal), Some(StoreReply::Seal { result, .. })) if seal.trace == follow.trace => {
                format!(
                    "Seal on {}, {:?}, {} spans, {:?}: {result:?}",
                    seal.base, seal.class, seal.headline.spans, seal.gaps
                )
            }
            (StoreRequest::Prior { trace, .. }, Some(StoreReply::Prior { prior, .. })) if *trace == follow.trace => {
                format!("Prior: {:?}", prior.as_ref().map(|prior| prior.revision))
            }
            _ => return,
        };
        self.log(|| format!("coordinator-{coordinator} > store: {text}"));
    }

    pub(super) fn log_ruled(&self, coordinator: usize, ruled: &crate::store::Ruled) {
        if self.follow.as_ref().is_some_and(|follow| follow.trace == ruled.trace) {
            self.log(|| format!("coordinator-{coordinator} > store: Ruling, {:?}", ruled.gaps));
        }
    }

    pub(super) fn log_truth(&self) {
        let Some(trace) = self.follow.as_ref().and_then(|follow| self.truth.trace(follow.trace)) else { return };
        println!("flagged at {} us: {:?}", trace.flagged, trace.triggers);
        for (place, visit) in trace.visits.iter().enumerate() {
            let call = visit.call.map(|call| &trace.calls[call]);
            let spans = visit.spans.len();
            let call =
                call.map(|call| format!("visit {} at {} by {:?}", call.visit, call.sent, call.hop)).unwrap_or_default();
            let visit = crate::truth::Visit { spans: Vec::new(), names: visit.names.clone(), ..*visit };
            let line = format!("visit {place}: {visit:?}, {spans} spans, from {call}");
            println!("{}", line.replace(&crate::agenda::NEVER.to_string(), "never").replace("spans: [], ", ""));
        }
    }
}

/// A piece, with a letter for each record.
fn describe(piece: &Piece, machine: &Machine) -> String {
    let letter = |body| match body {
        Body::Begin { .. } => 'B',
        Body::Span(_) | Body::Templated { .. } => 's',
        Body::Call { .. } => 'c',
        Body::Reply { .. } => 'r',
        Body::End { .. } => 'E',
    };
    let letters: String = records(&piece.records).flatten().take(60).map(|(record, _)| letter(record.body)).collect();
    let Piece { asks, left, began_at_ms, evicted, is_stored, .. } = piece;
    let began = began_at_ms.map(|ms| machine.time_of(ms));
    format!("Piece [{letters}] asks {asks}, left {left}, began {began:?}, evicted {evicted}, stored {is_stored}")
}
