//! Why a trace has no revision. It is `unknown` only if everyone who could know better has said no.
//!
//! A trigger passes from a coordinator and its host's reports to the fleet's queue of refusals, and from there or as a
//! commit to its shard. They are asked in that order, so that a trigger that moves on meanwhile is not missed.

use std::time::{Duration, Instant};

use backtrail_api::{Absence, BlindSpots, Stretch, Unavailable};
use backtrail_model::TraceId;
use backtrail_wire::store::Unheard;
use futures::future::join_all;

use super::Context;
use super::notes::Collected;
use super::store::{PATIENCE, SHORT_PATIENCE};
use crate::beat::BEAT;
use crate::protocol::{Inner, Request};
use crate::raft::Group;
use crate::rpc::Message;
use crate::unavailable;

/// How long the coordinators are waited for at first, and then when nothing else explains a trace.
const COORDINATOR_PATIENCE: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(2)];

fn is_unexplained(absence: &Absence) -> bool {
    matches!(absence, Absence::Unknown | Absence::MaybeLost)
}

fn is_pending(absence: &Absence) -> bool {
    matches!(absence, Absence::Pending | Absence::Awaiting(_))
}

impl Context {
    pub(super) async fn explain_absences(&self, shard: Group, traces: &[TraceId]) -> Result<Vec<Absence>, Unavailable> {
        let began = Instant::now();
        match self.try_to_explain(shard, traces, COORDINATOR_PATIENCE[0], SHORT_PATIENCE).await {
            Err(_) if began.elapsed() < PATIENCE => {
                // A node that has just started hears from the coordinators within two beats.
                while (self.lacks_coordinator() || self.notes.coordinator_count() == 0) && began.elapsed() < BEAT * 4 {
                    tokio::time::sleep(BEAT / 8).await;
                }
                self.try_to_explain(shard, traces, COORDINATOR_PATIENCE[1], PATIENCE).await
            }
            answer => answer,
        }
    }

    /// Whether a coordinator cannot be asked, also one that is in touch only with other nodes.
    fn lacks_coordinator(&self) -> bool {
        let (own, live) = (self.notes.coordinator_count(), self.view.live());
        let mut others = live.iter().filter(|(_, status)| status.address != self.address);
        self.notes.lacks_coordinator() || others.any(|(_, status)| status.coordinators > own)
    }

    async fn try_to_explain(
        &self,
        shard: Group,
        traces: &[TraceId],
        coordinator_patience: Duration,
        fleet_patience: Duration,
    ) -> Result<Vec<Absence>, Unavailable> {
        let (lacks_coordinator, asks_nobody) = (self.lacks_coordinator(), self.notes.coordinator_count() == 0);
        let asked_unix_ms = self.now_us() / 1000;
        let collected = self.notes.are_collected(traces, coordinator_patience).await;
        let pending = |collected: &Collected| match collected {
            Collected::Yes(hosts) if hosts.is_empty() => Absence::Pending,
            Collected::Yes(hosts) => Absence::Awaiting(hosts.clone()),
            Collected::No(_) | Collected::CannotKnow => Absence::Unknown,
        };
        let mut absences: Vec<_> = collected.iter().map(pending).collect();
        if absences.iter().all(is_pending) {
            return Ok(absences);
        }
        let (fleet, request) = (self.layout()?.fleet_group(), Inner::Triggered(traces.into()).into());
        let by_fleet =
            self.view.call_leader::<(Vec<Absence>, BlindSpots, bool)>(fleet, &request, None, fleet_patience).await;
        by_fleet.iter().for_each(|(found, ..)| fill(&mut absences, found));
        if absences.iter().all(is_pending) {
            return Ok(absences);
        }
        let request = |current| Inner::Absences { shard, traces: traces.into(), current };
        let by_shard: Vec<Absence> = self.at_leader(shard, request(true)).await?;
        // What the shard has filed is the same on every node, and so goes before the fleet's queue.
        for (absence, found) in absences.iter_mut().zip(by_shard) {
            if absence == &Absence::Unknown || !(is_pending(absence) || is_unexplained(&found)) {
                *absence = found;
            }
        }
        if absences.iter().any(is_unexplained) {
            self.ask_around(request(false), &mut absences).await;
        }
        for (absence, collected) in absences.iter_mut().zip(collected).filter(|(absence, _)| is_unexplained(absence)) {
            let (_, blind_spots, has_hosts) = by_fleet.as_ref().map_err(Unavailable::clone)?;
            // After a restart of every node, only the roster shows that there have been coordinators.
            if lacks_coordinator || (asks_nobody && *has_hosts) || collected == Collected::CannotKnow {
                return Err(unavailable("a coordinator that may be collecting it does not answer"));
            }
            if self.may_have_grown() {
                return Err(unavailable(
                    "this node waits for a coordinator to confirm that it is the store's only one",
                ));
            }
            let mut blind_spots = blind_spots.clone();
            if let Collected::No(unheard) = collected {
                unheard.iter().for_each(|unheard| add_unheard(&mut blind_spots, unheard, asked_unix_ms));
            }
            if *absence == Absence::Unknown && blind_spots != BlindSpots::default() {
                *absence = Absence::UnknownDespite(blind_spots);
            }
        }
        Ok(absences)
    }

    /// Other nodes may know more than a leader: a refusal that no host has reported yet, or a trace that expired before the
    /// leader's replica was rebuilt.
    async fn ask_around(&self, request: Inner, absences: &mut [Absence]) {
        let (request, live) = (Message::new(&Request::from(request), []), self.view.live());
        let quick = live.iter().filter(|(peer, _)| !peer.is_slow());
        let calls = quick.map(|(peer, _)| peer.questions.call::<Vec<Absence>>(request.clone(), SHORT_PATIENCE));
        join_all(calls).await.into_iter().flatten().for_each(|(found, _)| fill(absences, &found));
    }

    pub(super) async fn absences_here(
        &self,
        shard: Group,
        traces: Vec<TraceId>,
        current: bool,
    ) -> Result<Vec<Absence>, Unavailable> {
        let (noted, replica) = (self.notes.refusals(&traces), self.replica(shard)?);
        if current {
            replica.barrier().await?;
        }
        let mut absences = replica.absences(traces).await?;
        // Only a leader may say that a trace has just been stored. On another replica it may be about to expire.
        absences.iter_mut().filter(|it| !current && is_pending(it)).for_each(|absence| *absence = Absence::Unknown);
        let noted: Vec<_> =
            noted.into_iter().map(|refusal| refusal.map_or(Absence::Unknown, Absence::Refused)).collect();
        fill(&mut absences, &noted);
        Ok(absences)
    }
}

/// Gives each host a stretch up to `unix_ms`, unless it has one.
fn add_unheard(spots: &mut BlindSpots, unheard: &Unheard, unix_ms: u64) {
    for (host, from_unix_ms) in unheard.latest.iter().rev().cloned() {
        if !spots.stretches.iter().any(|(known, stretch)| *known == host && stretch.to_unix_ms >= unix_ms) {
            spots.stretches.insert(0, (host, Stretch { from_unix_ms, to_unix_ms: unix_ms }));
            spots.stretch_count += 1;
        }
    }
    spots.stretches.truncate(Unheard::MOST_NAMED);
    spots.stretch_count = spots.stretch_count.max(unheard.count);
}

/// Takes what `found` explains of the traces that are still unexplained.
fn fill(absences: &mut [Absence], found: &[Absence]) {
    for (absence, found) in absences.iter_mut().zip(found) {
        if is_unexplained(absence) && !is_unexplained(found) {
            *absence = found.clone();
        }
    }
}
