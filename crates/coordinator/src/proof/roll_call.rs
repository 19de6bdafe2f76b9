//! The roll call's part in a verdict: who must be asked, and whose answer leaves a doubt.

use std::collections::BTreeSet;

use backtrail_model::{GapReason, HostId};

use super::{Case, PARENT_MARGIN, UNDATED_MARGIN};
use crate::edges::Shape;
use crate::evidence::End;
use crate::fleet::HostIndex;
use crate::roll::{Audience, Round};
use crate::time::{PATIENCE_UNNAMED, SILENCE, STALL, Time};
use crate::verdict::{Openings, Verdict};

/// Beyond this many, the silent hosts that nothing connects with a request are counted in one gap and not listed.
const STRANGERS_LISTED: usize = 32;
const LOST_RECORDS: &str =
    "has lost records from about the time of this request; nothing shows that they were part of it";
const LOST_EARLIER: &str =
    "has lost records, and the request may be older than it seems; nothing shows that they were part of it";

impl Case<'_> {
    /// Adds the hosts that could have received an open call and could not say whether they did.
    pub(crate) fn judge_roll(&self, round: &Round, verdict: &mut Verdict) {
        let found = verdict.findings.len();
        // What came through an exporter may be dated only by its arrival.
        let export_delay = self.fleet.export_delay(None);
        let margin = match (verdict.has_lost_entry, verdict.has_outside_parent) {
            (true, _) => UNDATED_MARGIN,
            (false, true) => PARENT_MARGIN,
            (false, false) => 0,
        };
        let mut case = self.older_by(margin + if found > 0 { export_delay } else { 0 });
        self.judge_suspects(round, case.born, verdict);
        // Such a host may have called any other, and may have had the entry.
        let wider = self.older_by(export_delay + if verdict.has_root { margin } else { UNDATED_MARGIN });
        if verdict.findings.len() > found && (verdict.openings.suspects != Audience::Fleet || wider.born < case.born) {
            (verdict.openings.suspects, case) = (Audience::Fleet, wider);
            verdict.findings.truncate(found);
            self.judge_suspects(round, case.born, verdict);
        }
        let is_declared = verdict.findings.iter().any(|finding| finding.reason != GapReason::Unverified);
        if let Some(suspect) = verdict.findings.get(found).filter(|_| verdict.has_nameless_caller && !is_declared) {
            let reason = match suspect.host {
                _ if suspect.is_for_silence() => GapReason::Unreachable,
                Some(host) if case.has_lost_only_a_pool(host) => GapReason::Crashed,
                _ => GapReason::Evicted,
            };
            verdict.add(None, reason, "a caller is missing, and may have run on any host that is unverified");
        }
    }

    /// A time until which some host that could have received an open call may still answer the round.
    pub(crate) fn hope_for_answer(&self, round: &Round, verdict: &Verdict) -> Option<Time> {
        if round.is_final {
            return None;
        }
        let suspects = round.awaiting().filter(|&host| verdict.openings.suspects.includes(self.fleet, host));
        suspects.map(|host| self.patience(host, PATIENCE_UNNAMED)).find(|&until| until > self.now)
    }

    /// Losses count from `since`, which is earlier than the birth where that is uncertain.
    fn judge_suspects(&self, round: &Round, since: Time, verdict: &mut Verdict) {
        let named = verdict.blamed();
        let suspects = verdict.openings.suspects.clone();
        // A host's list of services is lost with its pool.
        let may_have_served = |host| suspects.includes(self.fleet, host) || self.fleet[host].lost_pool_since(since);
        let is_suspect = |host: HostIndex| may_have_served(host) && named.binary_search(&host).is_err();
        let silent: Vec<_> = round.awaiting().filter(|&host| is_suspect(host)).take(STRANGERS_LISTED + 1).collect();
        // A host that is heard from and lags is never silent for long, so the round's own age counts too.
        let stalled_until = |host| self.patience(host, STALL).min(round.sent_at + SILENCE + STALL);
        if silent.len() > STRANGERS_LISTED {
            let detail = "many hosts did not answer the roll call; nothing shows that they served this request";
            let hope_until = if round.is_final { round.sent_at } else { self.now + PATIENCE_UNNAMED };
            let finding = verdict.add(None, GapReason::Unverified, detail);
            finding.hope_until = hope_until;
            finding.stalled_until = silent.iter().copied().map(stalled_until).fold(Time::MIN, Time::max);
            verdict.one_of_crowd = silent.first().copied();
        } else {
            for host in silent {
                let detail = "did not answer the roll call; nothing shows that it served this request";
                let finding = verdict.add(Some(host), GapReason::Unverified, detail);
                finding.hope_until = self.patience(host, PATIENCE_UNNAMED);
                finding.stalled_until = stalled_until(host);
            }
        }
        // These will never say more, so each is listed however many they are.
        let lossy = self.fleet.lossy_since(since).filter(|&host| !self.fleet[host].departed);
        // A loss that one revision has counted against the trace stands, however another coordinator dates the two.
        let stored = self.stored_gaps.iter().filter(|gap| gap.detail == LOST_RECORDS);
        let stored: BTreeSet<_> = stored.filter_map(|gap| self.fleet.find(HostId::of(gap.host.as_ref()?))).collect();
        // A receiver that its exporter dropped shows only through its callees, which may be on any host.
        let may_hide_receiver = suspects.export_delay(self.fleet) > 0;
        let may_have_lost =
            |&host: &HostIndex| is_suspect(host) || (may_hide_receiver && named.binary_search(&host).is_err());
        for host in lossy.chain(stored.iter().copied()).filter(may_have_lost) {
            let is_earlier = (since..self.born).contains(&self.fleet[host].lost_at) && !stored.contains(&host);
            verdict.add(Some(host), GapReason::Unverified, if is_earlier { LOST_EARLIER } else { LOST_RECORDS });
        }
    }

    pub(super) fn openings(&self, shape: &Shape<'_>) -> Openings {
        let mut openings = Openings { is_settled: true, ..Openings::default() };
        let is_blind = shape.has_blind_hop || !shape.orphans.is_empty() || self.evidence.loose().next().is_some();
        let mut awaits_stranger =
            shape.has_outside_parent() && shape.orphans.iter().all(|begin| begin.caller.is_none());
        let mut any_open = false;
        for edge in shape.edges.iter().filter(|edge| !edge.is_closed) {
            let service = edge.sent.service.filter(|&service| self.fleet.has_service(service));
            // A name that the call's receiver does not bear out may be wrong, so it narrows nothing. A message that
            // no consumer has is most likely still in its queue, and the last call puts it to the fleet.
            openings.audience.add(service.filter(|_| edge.reached_service || (edge.sent.message && !edge.is_matched)));
            openings.suspects.add(service.filter(|_| edge.reached_service || !edge.is_matched));
            openings.expects_more |= edge.sent.message || !edge.is_matched;
            openings.is_settled &= edge.is_settled;
            let state = edge.sent.span ^ u64::from(edge.call.number) << 1 ^ u64::from(edge.is_settled);
            openings.signature.edges = openings.signature.edges.wrapping_add(hash(state));
            awaits_stranger |= !edge.is_matched && edge.call.reply.is_some_and(|reply| reply.replier.is_none());
            awaits_stranger |= edge.passed_stranger;
            any_open = true;
        }
        if is_blind || !shape.has_root {
            (openings.audience, openings.suspects) = (Audience::Fleet, Audience::Fleet);
            openings.expects_more |= shape.has_outside_parent() || !any_open || self.evidence.loose().next().is_some();
            openings.is_settled &= shape.visits.iter().all(|visit| visit.end != End::Open);
            openings.signature.edges ^= 1;
            openings.signature.parents = shape.outside_parents.iter().fold(0, |sum, &parent| sum ^ hash(parent));
        }
        openings.export_delay = openings.suspects.export_delay(self.fleet);
        // A receiver whose records wait in an SDK may have called any host.
        if openings.export_delay > 0 {
            openings.audience = Audience::Fleet;
            if shape.edges.iter().any(|edge| !edge.is_matched) {
                openings.suspects = Audience::Fleet;
            }
        }
        if awaits_stranger {
            openings.export_delay = openings.export_delay.max(self.default_export_delay);
        }
        openings
    }
}

fn hash(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}
