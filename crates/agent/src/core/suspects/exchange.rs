//! Sending suspects to coordinators, and acting on their findings or their silence.

use std::collections::{BTreeMap, VecDeque};

use backtrail_model::TraceId;
use backtrail_model::proto::SpanHead;
use backtrail_model::version::Version;
use backtrail_wire::ancestry::{ANSWERED_MS, Finding, FromHost, Health, Position, Suspect, ToHost, VERSION, span_key};
use backtrail_wire::link::ToCoordinator;

use super::fates::Fate;
use super::triggers::SLOW_RULE;
use super::{Flagged, Open, is_call};
use crate::core::Agent;

/// A usually inner operation's trigger waits this long for a coordinator that is live and behind. To fire would add to its load.
const PATIENT_MS: u64 = 20_000;
/// A suspect that is late when it is sent has this long for its finding.
const LEAST_WAIT_MS: u64 = 1_000;
/// A coordinator tells of a false entry within this time of its span, even if its caller's span came an export later.
const REFUTED_MS: u64 = 15_000;
const REVIEW_INTERVAL_MS: u64 = 200;

impl Agent {
    /// Has a share of the operation's spans looked into, so that the host knows where their parents are. The look
    /// also shows which operations they call, so a new gateway's roots are probed too.
    #[inline]
    pub(in crate::core) fn probe(&mut self, trace: TraceId, head: &SpanHead<'_>, operation: u64) {
        let operation = if head.parent == 0 { !operation } else { operation };
        if self.suspects.operations.begin_probe(operation, head.parent != 0, self.now.ms) {
            let suspect = Suspect { is_message: !is_call(head), ..self.new_suspect(trace, head.parent, operation) };
            self.open_suspect(trace, suspect, operation, self.now.ms, None);
        }
    }

    pub(super) fn new_suspect(&mut self, trace: TraceId, parent: u64, operation: u64) -> Suspect {
        let (number, is_usually_inner) =
            (self.totals.next_trigger, self.suspects.operations.get(operation).is_usually_inner());
        (self.totals.next_trigger, self.changes.any) = (number + 1, true);
        let (key, operation) = (self.settings.key, operation as u32);
        let (fingerprint, parent) = (key.fingerprint(trace).0, span_key(key, trace, parent));
        Suspect {
            number,
            fingerprint,
            parent,
            operation,
            waited_ms: 0,
            trigger: None,
            is_usually_inner,
            is_message: false,
            own: <_>::default(),
        }
    }

    pub(super) fn open_suspect(
        &mut self,
        trace: TraceId,
        suspect: Suspect,
        operation: u64,
        came_ms: u64,
        held: Option<Box<Flagged>>,
    ) -> &mut Open {
        let answered_ms = (came_ms + ANSWERED_MS).max(self.now.ms + LEAST_WAIT_MS);
        let open = Open { trace, suspect, operation, came_ms, answered_ms, held, is_stray: false, sent: None };
        self.suspects.unsent.push(suspect.number);
        self.suspects.open.entry(suspect.number).insert_entry(open).into_mut()
    }

    pub(super) fn withdraw(&mut self, number: u64) -> Open {
        let open = self.suspects.remove(number).expect("only an open suspect is withdrawn");
        if let Some((link, _)) = open.sent.filter(|&(link, since_ms)| self.links[link].is_as_of(since_ms)) {
            self.links[link].out.push(ToCoordinator::Ancestry(FromHost::Fired(vec![number])));
        }
        open
    }

    pub(in crate::core) fn note_cluster_version(&mut self, link: usize, version: Version) {
        self.changes.any |= self.pool.journal.raise_version(version);
        if version >= VERSION && !std::mem::replace(&mut self.links[link].takes_suspects, true) {
            self.links[link].out.push(ToCoordinator::Ancestry(FromHost::Ready));
        }
    }

    pub(in crate::core) fn take_ancestry(&mut self, link: usize, message: ToHost) {
        match message {
            ToHost::Keep(traces) => {
                self.keep_all(link, &traces);
                self.witness(link, traces);
            }
            ToHost::Witness { standing, traces } => {
                self.note_standing(link, standing);
                self.witness(link, traces);
            }
            ToHost::CalledFromInside(operations) => {
                self.suspects.operations.refute(&operations, self.now.ms);
                let came_ms = self.now.ms.saturating_sub(REFUTED_MS + self.suspects.late_ms);
                self.rates.contradict(|operation| operations.contains(&(operation as u32)), true, came_ms);
            }
            ToHost::Strays(strays) => strays.into_iter().for_each(|stray| self.probe_stray(stray)),
            ToHost::Look { number, traces } => {
                let outlines = self.outline(&traces);
                self.links[link].out.push(ToCoordinator::Ancestry(FromHost::Outlines { look: number, outlines }));
            }
            ToHost::Findings(findings) => findings.into_iter().for_each(|finding| self.take_finding(finding)),
        }
    }

    fn take_finding(&mut self, Finding { number, health, position, is_presumed }: Finding) {
        let fires = health != Health::Healthy && self.suspects.open.get(&number).is_some_and(|it| it.held.is_some());
        let open = if fires { Some(self.withdraw(number)) } else { self.suspects.remove(number) };
        let Some(Open { suspect, operation, held, came_ms, is_stray, .. }) = open else { return };
        if let Some(position) = position {
            self.rates.contradict(|other| other == operation, position != Position::Outside, came_ms);
        }
        if is_stray && position != Some(Position::Outside) {
            return;
        }
        let (operations, now_ms) = (&mut self.suspects.operations, self.now.ms);
        let was_spared = operations.get(operation).is_spared(now_ms);
        position.into_iter().for_each(|position| operations.learn(operation, position, now_ms));
        if held.as_ref().is_some_and(|held| held.cause.rule == SLOW_RULE) {
            operations.learn_of_slow(operation, health);
        }
        let known = operations.get(operation);
        let fate = match health {
            Health::Healthy if is_presumed => Fate::Presumed,
            Health::Healthy => Fate::Dismissed,
            Health::Unwell => Fate::Fired,
            Health::Unproven => {
                Fate::Unproven { is_usually_inner: suspect.is_usually_inner && known.is_usually_inner() }
            }
        };
        held.into_iter().for_each(|held| self.conclude(*held, fate));
        if was_spared && !known.is_spared(now_ms) {
            let all = std::mem::take(&mut self.suspects.spared).into_iter();
            let (own, others): (VecDeque<_>, _) = all.partition(|&(of, _)| of == operation);
            self.suspects.spared = others;
            for (_, flagged) in own {
                self.suspects.spared_bytes -= flagged.charge();
                self.raise(flagged);
            }
        }
    }

    /// Sends the new suspects and those whose coordinator is lost, and fires the triggers that can wait no longer.
    pub(in crate::core) fn review_suspects(&mut self) {
        let now_ms = self.now.ms;
        if now_ms >= self.suspects.review_ms {
            self.suspects.review_ms = now_ms + REVIEW_INTERVAL_MS;
            self.suspects.forget_spared(now_ms);
            self.suspects.unsent.clear();
            let longest_ms = if self.is_in_a_hurry { 0 } else { self.real_horizon_ms() / 2 };
            self.review_witnessed(longest_ms);
            let mut overdue = Vec::new();
            for (&number, open) in &self.suspects.open {
                let is_in_hand = open
                    .sent
                    .is_some_and(|(link, since_ms)| self.links[link].is_as_of(since_ms) && self.links[link].is_live());
                let patience_ms = if open.suspect.is_usually_inner { PATIENT_MS } else { ANSWERED_MS };
                let is_patient = is_in_hand && now_ms < open.came_ms + patience_ms + self.suspects.late_ms;
                let may_be_evicted = open.held.is_some() && now_ms >= open.came_ms + longest_ms;
                if may_be_evicted || now_ms >= open.answered_ms && !is_patient {
                    overdue.push(number);
                } else if !is_in_hand {
                    self.suspects.unsent.push(number);
                }
            }
            for number in overdue {
                if let Open { held: Some(held), suspect, .. } = self.withdraw(number) {
                    self.conclude(*held, Fate::Unproven { is_usually_inner: suspect.is_usually_inner });
                }
            }
        }
        self.send_suspects();
        self.send_census();
    }

    /// The link that takes the trace's suspects.
    pub(super) fn taker_of(&self, trace: TraceId) -> Option<usize> {
        let owner = self.links.owner(trace, None, self.now.ms);
        owner.filter(|&link| self.links[link].is_live() && self.links[link].takes_suspects)
    }

    fn send_suspects(&mut self) {
        let (now_ms, mut by_link) = (self.now.ms, BTreeMap::<usize, Vec<Suspect>>::new());
        for number in std::mem::take(&mut self.suspects.unsent) {
            if let Some(link) = self.suspects.open.get(&number).and_then(|open| self.taker_of(open.trace))
                && let Some(open) = self.suspects.open.get_mut(&number)
            {
                open.sent = Some((link, self.links[link].up_since_ms));
                let waited_ms = now_ms.saturating_sub(open.came_ms).try_into().unwrap_or(u32::MAX);
                by_link.entry(link).or_default().push(Suspect { waited_ms, ..open.suspect });
            }
        }
        for (link, suspects) in by_link {
            self.links[link].out.push(ToCoordinator::Ancestry(FromHost::Suspects(suspects)));
        }
    }
}
