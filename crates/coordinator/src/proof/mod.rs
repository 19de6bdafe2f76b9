//! Reaching a verdict: what a trace lacks, which host has it, and why it is not here.

mod roll_call;

use backtrail_model::{Crumb, Gap, GapReason, HostId, Text};

use crate::edges::{Edge, Shape};
use crate::evidence::{End, Evidence, Visit};
use crate::fleet::{Fleet, HostIndex};
use crate::roll::Audience;
use crate::time::{LONG_AGO, NEVER, PATIENCE_NAMED, STALL, Time, millis};
use crate::verdict::{Finding, Verdict};
use crate::walk::{Asked, Walk};

/// A parent that is not here may have begun this long before the oldest piece that is, and may end this long after.
pub(crate) const PARENT_MARGIN: Time = millis(1000);
/// A beginning that was lost may be this much older than the oldest piece that any host remembers.
const UNDATED_MARGIN: Time = millis(60_000);
const NOT_EXPORTED: &str = "has not exported its visit, or its SDK dropped it";
const NOT_PULLED: &str = "took part as the trace was being sealed, and had yet to be pulled";

/// Everything that a verdict depends on, apart from the roll call.
pub(crate) struct Case<'a> {
    pub evidence: &'a Evidence,
    pub walk: &'a Walk,
    pub fleet: &'a Fleet,
    /// Those of the revision that this one builds on.
    pub stored_gaps: &'a [Gap],
    /// No record that is still to be found is older than this.
    pub born: Time,
    pub begun_by: Time,
    /// How long to wait for spans from an SDK that has not made itself known.
    pub default_export_delay: Time,
    /// When the hosts in doubt were asked for the last time. A silence that began later casts no doubt on an answer.
    pub last_asked_at: Time,
    pub now: Time,
}

impl Case<'_> {
    pub(crate) fn verdict(&self) -> Verdict {
        let shape = Shape::of(self.evidence);
        let mut verdict = Verdict { openings: self.openings(&shape), ..Verdict::default() };
        (verdict.has_outside_parent, verdict.has_root) = (shape.has_outside_parent(), shape.has_root);
        shape.visits.iter().filter(|visit| !visit.is_whole()).for_each(|visit| self.judge_visit(visit, &mut verdict));
        if verdict.findings.is_empty() && verdict.openings.audience.is_empty() {
            self.judge_cut_streams(&mut verdict);
            return verdict;
        }
        let short_hosts = verdict.blamed();
        for orphan in &shape.orphans {
            let caller = orphan.caller.and_then(|crumb| Some((self.older_by(UNDATED_MARGIN).known(crumb)?, crumb)));
            if let Some((host, crumb)) = caller.filter(|(host, _)| short_hosts.binary_search(host).is_err()) {
                self.judge_absent(host, Some(crumb), Absent::Caller, &mut verdict);
            }
        }
        verdict.has_nameless_caller =
            shape.orphans.iter().any(|orphan| orphan.call.is_some() && orphan.caller.is_none());
        let mut nameless = Vec::new();
        for edge in shape.edges.iter().filter(|edge| !edge.is_matched || edge.missing_replier.is_some()) {
            if !self.judge_named_callee(edge, &mut verdict) {
                nameless.push(edge);
            }
        }
        shape.edges.iter().filter(|edge| edge.is_guessed).for_each(|edge| self.judge_guess(edge, &shape, &mut verdict));
        // A piece that is known to be evicted answers for one call whose receiver nothing else names.
        let evicted = self.judge_asked_hosts(&mut verdict);
        nameless.into_iter().skip(evicted).for_each(|edge| self.unanswered(edge, None, &mut verdict));
        self.judge_loose_spans(&shape, &mut verdict);
        if verdict.findings.is_empty() && !shape.has_root && !shape.has_outside_parent() {
            verdict.add(None, GapReason::Unverified, "the request's entry was not found");
        }
        for finding in verdict.findings.iter_mut().filter(|finding| finding.reason == GapReason::Evicted) {
            if finding.host.is_some_and(|host| self.has_lost_only_a_pool(host)) {
                finding.reason = GapReason::Crashed;
                finding.detail = Text::const_new("lost its pool, and some of this request with it");
            }
        }
        // The records that a host lacks, or has yet to get from an exporter, may be calls to any other.
        let may_hide_calls = |finding: &Finding| match finding.reason {
            GapReason::Crashed | GapReason::Evicted | GapReason::Unreachable => true,
            GapReason::Running => finding.host.is_some_and(|host| self.fleet[host].info.export_delay_ms > 0),
            GapReason::Unanswered => finding.host.is_some_and(|host| self.fleet[host].lost_at >= self.born),
            GapReason::Unverified => false,
        };
        let has_hidden_calls = verdict.findings.iter().any(may_hide_calls);
        if has_hidden_calls {
            let openings = &mut verdict.openings;
            (openings.audience, openings.suspects, openings.expects_more) = (Audience::Fleet, Audience::Fleet, true);
            openings.export_delay = openings.export_delay.max(self.fleet.export_delay(None));
            openings.signature.has_hidden_calls = true;
        }
        verdict.has_lost_entry = !shape.has_root && (has_hidden_calls || !self.is_entry_outside(&shape));
        verdict
    }

    fn older_by(&self, margin: Time) -> Self {
        Self { born: self.born - margin, ..*self }
    }

    /// Whether all that stands in the entry's place is a parent from outside, with no sign that it was one of ours.
    fn is_entry_outside(&self, shape: &Shape<'_>) -> bool {
        let is_empty_handed = |asked: &Asked| asked.has_claimed && !self.evidence.has_host(self.fleet[asked.host].id);
        shape.has_outside_parent()
            && shape.orphans.iter().all(|orphan| orphan.call.is_none())
            && !self.walk.iter().any(is_empty_handed)
            && (self.evidence.loose().next().is_some() || !self.fleet.has_uncounted_spans())
    }

    /// Whether a lost pool is the one thing that can explain records missing from the host.
    fn has_lost_only_a_pool(&self, index: HostIndex) -> bool {
        let host = &self.fleet[index];
        let may_lack_exports = host.info.export_delay_ms > 0 && self.evidence.has_host(host.id);
        let has_no_other_loss = !host.has_dropped_from_this_pool() && !may_lack_exports;
        let is_undated = |visit: &Visit| visit.id.host == host.id && !self.evidence.has_begin(visit.id);
        let margin = if may_lack_exports && self.evidence.visits.iter().any(is_undated) { UNDATED_MARGIN } else { 0 };
        let is_in_time = host.lost_pool_since(self.born - margin) && host.dropped_at < self.born;
        !self.has_evicted(index) && !host.lost_epochs.is_empty() && (has_no_other_loss || is_in_time)
    }

    /// Whether a pool that was lost since then is the likeliest reason for missing records. A delayed message makes the
    /// request seem older or the pool younger, so the dates yield to any other reason.
    fn blames_pool(&self, index: HostIndex, since: Time) -> bool {
        let host = &self.fleet[index];
        let has_other_loss =
            self.has_evicted(index) || (host.has_dropped_from_this_pool() && host.dropped_at >= self.born);
        host.lost_pool_since(since) && !has_other_loss
    }

    /// The host of a crumb that some pool really issued. Any other crumb is forged, or from another fleet.
    fn known(&self, crumb: Crumb) -> Option<HostIndex> {
        // A silent host may have a new pool that has not registered yet.
        let is_silent = |index| self.is_unreachable(index) || self.fleet[index].is_silent(self.now);
        self.fleet.find(crumb.host).filter(|&index| self.may_have_issued(index, crumb.epoch_tag) || is_silent(index))
    }

    /// A process between pools knows no epoch, and a pool can be lost before it has registered.
    fn may_have_issued(&self, index: HostIndex, epoch_tag: u32) -> bool {
        let host = &self.fleet[index];
        epoch_tag == host.info.epoch.tag() || host.has_lost(epoch_tag) || host.lost_pool_since(self.born)
    }

    fn asked(&self, host: HostIndex) -> Option<&Asked> {
        self.walk.get(host)
    }

    /// Whether the host's last word on this trace is missing or may be out of date.
    fn is_unreachable(&self, index: HostIndex) -> bool {
        let host = &self.fleet[index];
        let Some(asked) = self.asked(index) else { return host.is_silent(self.now) };
        (host.is_silent(self.now) && host.quiet_since() <= Some(self.last_asked_at))
            || !(asked.is_current(host) || asked.is_trailing(host))
    }

    /// Whether the host has yet to send its late work. A stream that has brought a whole piece brings the rest unasked.
    fn is_trailing(&self, host: HostIndex) -> bool {
        let has_sent_piece = |asked: &Asked| asked.has_streamed() && (asked.received > 0 || asked.evicted);
        self.asked(host).is_some_and(|asked| asked.is_trailing(&self.fleet[host]) && !has_sent_piece(asked))
    }

    fn patience(&self, host: HostIndex, patience: Time) -> Time {
        let host = &self.fleet[host];
        if host.departed { LONG_AGO } else { host.quiet_since().unwrap_or(self.now) + patience }
    }

    fn unreachable<'v>(&self, host: HostIndex, verdict: &'v mut Verdict) -> &'v mut Finding {
        let finding = verdict.add(Some(host), GapReason::Unreachable, "did not answer in time");
        finding.hope_until = self.patience(host, PATIENCE_NAMED);
        finding.stalled_until = self.patience(host, STALL);
        finding
    }

    fn has_evicted(&self, host: HostIndex) -> bool {
        self.asked(host).is_some_and(|asked| asked.evicted)
    }

    fn judge_visit(&self, visit: &Visit, verdict: &mut Verdict) {
        let parent_span = visit.begin.map_or(0, |begin| begin.parent_span);
        let Some(index) = self.fleet.find(visit.id.host) else {
            verdict.add(None, GapReason::Unreachable, "a visit is unfinished on a host that has left the fleet");
            return;
        };
        let host = &self.fleet[index];
        let mut add = |reason, detail, hope_until| {
            let finding = verdict.add(Some(index), reason, detail);
            (finding.parent_span, finding.hope_until) = (parent_span, hope_until);
        };
        let exports_until = if host.info.export_delay_ms > 0 { NEVER } else { LONG_AGO };
        match visit.end {
            End::Crashed => add(GapReason::Crashed, "its process died during the visit", LONG_AGO),
            _ if visit.epoch_tag != host.info.epoch.tag() => {
                add(GapReason::Crashed, "lost its pool before the visit was collected in full", LONG_AGO);
            }
            End::Open if visit.begin.is_none() && host.lost_pool_since(self.born) => {
                add(GapReason::Crashed, "lost its pool during the visit", LONG_AGO);
            }
            _ if self.is_unreachable(index) => self.unreachable(index, verdict).parent_span = parent_span,
            _ if self.is_trailing(index) => add(GapReason::Running, NOT_PULLED, NEVER),
            End::Counted(_) => add(GapReason::Evicted, "no longer has all of the visit's records", exports_until),
            End::Open if self.has_evicted(index) => add(GapReason::Evicted, "evicted part of this request", NEVER),
            // A missing beginning may be older than anything that is here.
            End::Open if host.dropped_at >= if visit.begin.is_some() { self.born } else { LONG_AGO + 1 } => {
                add(GapReason::Evicted, "dropped records during the visit, which may also still be running", NEVER);
            }
            // An exporter may send a Begin again, after its End.
            End::Open if host.info.export_delay_ms > 0 && host.lost_pool_since(self.begun_by) => {
                add(
                    GapReason::Crashed,
                    "lost its pool during the request, and the visit may also still be running",
                    NEVER,
                );
            }
            End::Open => {
                add(GapReason::Running, "the visit had not ended", NEVER);
                verdict.running = verdict.running.filter(|_| parent_span != 0).or(Some(visit.id));
            }
        }
    }

    /// Explains why a host that the evidence names has no visit for it. Returns false if it has no such reason.
    fn judge_absent(&self, index: HostIndex, crumb: Option<Crumb>, role: Absent, verdict: &mut Verdict) -> bool {
        let host = &self.fleet[index];
        let is_present = crumb.is_some_and(|crumb| crumb.epoch_tag == host.info.epoch.tag());
        // The pool that issued the crumb most likely has the visit, so an earlier pool's loss counts only after its
        // answer.
        let is_only_silent = is_present && self.is_unreachable(index);
        // A dialled host may never have had the call, so only a loss during the request is evidence against it.
        let since = match role {
            Absent::Dialled => self.begun_by,
            Absent::Caller if !is_present => self.born - UNDATED_MARGIN,
            _ => self.born,
        };
        let lost_pool = (self.blames_pool(index, since) && !is_only_silent)
            || crumb.is_some_and(|crumb| host.has_lost(crumb.epoch_tag));
        if lost_pool {
            verdict.add(Some(index), GapReason::Crashed, "lost its pool, and its part of this request with it");
        } else if self.is_unreachable(index) || (crumb.is_some() && !is_present && host.is_silent(self.now)) {
            self.unreachable(index, verdict);
        } else if self.has_evicted(index) {
            verdict.add(Some(index), GapReason::Evicted, "evicted its part of this request");
        } else if self.is_trailing(index) && !matches!(role, Absent::Dialled) {
            verdict.add(Some(index), GapReason::Running, NOT_PULLED).hope_until = NEVER;
        } else {
            // A missing caller may be older than anything that is here, and so may a call with no date.
            let may_be_older = matches!(role, Absent::Caller | Absent::Replier { is_dated: false });
            // Under the present pool's crumb, an exporter is likelier to hold the visit than an earlier pool to have had it.
            let is_awaited = is_present && host.info.export_delay_ms > 0 && self.evidence.has_host(host.id);
            let lost_at = if is_awaited { host.dropped_at } else { host.lost_at };
            let dropped = lost_at >= if may_be_older { LONG_AGO + 1 } else { self.born };
            let (reason, detail) = match role {
                Absent::Dialled => return false,
                Absent::Replier { .. } if !dropped && host.info.export_delay_ms > 0 => {
                    (GapReason::Running, NOT_EXPORTED)
                }
                Absent::Replier { .. } if !dropped => (GapReason::Running, "answered a call after it was last asked"),
                Absent::Replier { .. } => (GapReason::Evicted, "answered a call, but has no record of it"),
                Absent::Caller if dropped => (GapReason::Evicted, "made a call, but has no record of it"),
                Absent::Caller if host.info.export_delay_ms > 0 => (GapReason::Running, NOT_EXPORTED),
                Absent::Caller if self.evidence.has_host(host.id) => {
                    (GapReason::Running, "made a call after it was last asked")
                }
                // Only a request from outside brings a forged trail.
                Absent::Caller if verdict.has_root => (GapReason::Running, NOT_EXPORTED),
                Absent::Caller => (GapReason::Unverified, "a trail names it as a caller, but it has no such record"),
            };
            // An SDK that has never exported before is not known to hold spans, so there is always hope.
            verdict.add(Some(index), reason, detail).hope_until = if dropped { LONG_AGO } else { NEVER };
        }
        true
    }

    /// Returns false where nothing names the host that the call went to.
    fn judge_named_callee(&self, edge: &Edge<'_>, verdict: &mut Verdict) -> bool {
        let replier = edge.missing_replier.and_then(|crumb| Some((self.known(crumb)?, crumb)));
        if let Some((host, crumb)) = replier {
            let is_dated = self.evidence.has_begin(edge.call.visit);
            self.judge_absent(host, Some(crumb), Absent::Replier { is_dated }, verdict);
        } else if let Some(host) = self.fleet.dialled_by(edge.sent).filter(|_| !edge.is_matched) {
            if !self.judge_absent(host, None, Absent::Dialled, verdict) {
                self.unanswered(edge, Some(host), verdict);
            }
        } else {
            return false;
        }
        verdict.findings.last_mut().expect("each branch adds one").parent_span = edge.sent.span;
        true
    }

    /// A match by parent span may be to a sibling's receiver, so it does not clear a dialled host that is in doubt.
    fn judge_guess(&self, edge: &Edge<'_>, shape: &Shape<'_>, verdict: &mut Verdict) {
        let Some(index) = self.fleet.dialled_by(edge.sent) else { return };
        let host = &self.fleet[index];
        if shape.bare_parents.binary_search(&(edge.sent.span, host.id)).is_err()
            && !self.judge_absent(index, None, Absent::Dialled, verdict)
            && (host.lost_at >= self.born || (host.info.export_delay_ms > 0 && edge.call.reply.is_none()))
        {
            self.unanswered(edge, Some(index), verdict);
        }
    }

    fn unanswered(&self, edge: &Edge<'_>, host: Option<HostIndex>, verdict: &mut Verdict) {
        let caller = self.name(edge.call.visit.host);
        let sort = if edge.sent.message { "a message" } else { "a call" };
        let target = match edge
            .sent
            .target
            .as_ref()
            .map_or(("", ""), |target| (target.service.as_str(), target.dialled.as_str()))
        {
            ("", "") => Text::default(),
            (name, "") | ("", name) => compact_str::format_compact!(" to {name}"),
            (service, dialled) => compact_str::format_compact!(" to {service} at {dialled}"),
        };
        let finding = verdict.add(host, GapReason::Unanswered, "");
        // A visit that has lost its beginning does not say which call it came from.
        let has_stray_visit = self.evidence.best_visits().iter().any(|visit| visit.begin.is_none());
        let what = if has_stray_visit { "the beginning of its visit" } else { "it" };
        finding.detail =
            compact_str::format_compact!("{caller} sent {sort}{target}, and no host that answered has {what}");
        finding.parent_span = edge.sent.span;
        finding.hope_until = if edge.call.reply.is_none() { NEVER } else { LONG_AGO };
    }

    fn name(&self, host: HostId) -> &str {
        self.fleet.find(host).map_or("a departed host", |index| &self.fleet[index].info.name)
    }

    /// Judges the hosts that only a trail, a roll call or a trigger names. Returns how many had evicted their piece.
    fn judge_asked_hosts(&self, verdict: &mut Verdict) -> usize {
        let named = verdict.blamed();
        let mut evicted = 0;
        for asked in self.walk.iter().filter(|asked| named.binary_search(&asked.host).is_err()) {
            let host = &self.fleet[asked.host];
            let has_visit_of = |tag: u32| {
                let first = self.evidence.visits.partition_point(|visit| visit.id.host < host.id);
                let visits = self.evidence.visits[first..].iter().take_while(|visit| visit.id.host == host.id);
                visits.into_iter().any(|visit| visit.epoch_tag == tag)
            };
            let is_only_silent = asked.epoch_tags[..] == [host.info.epoch.tag()] && self.is_unreachable(asked.host);
            let lost_before_answer = !is_only_silent
                && self.has_served(asked)
                && self.blames_pool(asked.host, self.born)
                && !self.evidence.has_host(host.id);
            if lost_before_answer || asked.epoch_tags.iter().any(|&tag| host.has_lost(tag) && !has_visit_of(tag)) {
                verdict.add(
                    Some(asked.host),
                    GapReason::Crashed,
                    "lost its pool, and its part of this request with it",
                );
            } else if asked.evicted {
                verdict.add(Some(asked.host), GapReason::Evicted, "evicted its part of this request");
                evicted += 1;
            } else if asked.has_more && !self.is_unreachable(asked.host) {
                verdict.add(Some(asked.host), GapReason::Running, "recorded more after it was last asked");
            } else if asked.is_trailing(host) && !self.is_unreachable(asked.host) {
                // A late trigger alone shows no late visit.
                if (asked.has_late_work || !asked.epoch_tags.is_empty()) && self.is_trailing(asked.host) {
                    verdict.add(Some(asked.host), GapReason::Running, NOT_PULLED).hope_until = NEVER;
                }
            } else if asked.is_named() && asked.lacks_piece(host) {
                self.unreachable(asked.host, verdict);
            } else if self.has_forgotten(asked) && !self.evidence.has_host(host.id) {
                verdict.add(Some(asked.host), GapReason::Evicted, "served this request, but has no record of it");
            } else if host.info.export_delay_ms > 0
                && self.has_served(asked)
                && !self.evidence.has_host(host.id)
                && !asked.has_claimed
            {
                verdict.add(Some(asked.host), GapReason::Running, NOT_EXPORTED).hope_until = NEVER;
            }
        }
        evicted
    }

    /// Whether a host that served the request may have lost its piece without remembering.
    fn has_forgotten(&self, asked: &Asked) -> bool {
        let lost_at = self.fleet[asked.host].lost_at;
        // With no piece at all, the trace's age is unknown.
        let is_past_horizon = asked.has_claimed && lost_at != LONG_AGO && self.evidence.len() == 0;
        // The part that a crumb stands for may be older than anything that is here.
        let since = if asked.epoch_tags.is_empty() { self.born } else { LONG_AGO + 1 };
        is_past_horizon || (self.has_served(asked) && lost_at >= since)
    }

    /// Whether the host's own word, or a crumb that it really issued, shows that it served the request.
    fn has_served(&self, asked: &Asked) -> bool {
        let is_genuine = |&tag: &u32| self.may_have_issued(asked.host, tag);
        asked.has_claimed || asked.has_more || asked.epoch_tags.iter().any(is_genuine)
    }

    /// A closed proof accounts for every host that a trail names, but not for one that said it holds more.
    fn judge_cut_streams(&self, verdict: &mut Verdict) {
        for asked in self.walk.iter().filter(|asked| asked.has_more && self.is_unreachable(asked.host)) {
            self.unreachable(asked.host, verdict);
        }
    }

    fn judge_loose_spans(&self, shape: &Shape<'_>, verdict: &mut Verdict) {
        let mut hosts: Vec<HostId> = self.evidence.loose().map(|mark| mark.visit.host).collect();
        hosts.dedup();
        for &host in &hosts {
            verdict.add(self.fleet.find(host), GapReason::Unverified, "its SDK keeps no counts");
        }
        let is_lost = |finding: &Finding| matches!(finding.reason, GapReason::Evicted | GapReason::Crashed);
        // A request that began here has no parent outside, and a second such parent may be a visit that began too
        // late for the wait for exports to cover it.
        let lacks_parent = (shape.has_outside_parent() && shape.has_root)
            || (shape.outside_parents.len() > 1 && self.fleet.export_delay(None) > 0);
        // What is missing may be a later visit to a host whose earlier ones are stored.
        let may_lack_visit = lacks_parent || shape.outside_parents.len() > 1 || verdict.findings.iter().any(is_lost);
        for asked in self.walk.iter().filter(|asked| asked.evicted_stored && may_lack_visit) {
            verdict.add(Some(asked.host), GapReason::Unverified, "evicted this request, perhaps with a later visit");
        }
        // Records that are known to be lost explain a missing parent.
        let may_hide_stock_sdk =
            (shape.has_outside_parent() || shape.has_blind_hop) && !verdict.findings.iter().any(is_lost);
        // A hop between two visits is never outside.
        let lacks_span = lacks_parent || shape.edges.iter().any(|edge| edge.passed_stranger);
        if hosts.is_empty() && lacks_span {
            if verdict.findings.is_empty() {
                verdict.add(
                    None,
                    GapReason::Unverified,
                    "a span inside this request was not found, and no host has it",
                );
            }
        } else if hosts.is_empty() && may_hide_stock_sdk && self.fleet.has_uncounted_spans() {
            let detail = "a parent span was not found, and may belong to an SDK that keeps no counts";
            verdict.add(None, GapReason::Unverified, detail);
        }
    }
}

/// How the evidence names a host that lacks a visit.
#[derive(Clone, Copy)]
enum Absent {
    Caller,
    /// Only the beginning of the caller's visit says how old the call can be.
    Replier {
        is_dated: bool,
    },
    /// The caller dialled it, and had no reply that names a host.
    Dialled,
}
