//! What the agent says about itself: its registration, its status and its sketches.

use std::cmp::Reverse;
use std::collections::VecDeque;

use backtrail_model::fleet_rules::HeldRules;
use backtrail_model::version::Build;
use backtrail_model::{Class, HostInfo, HostStatus, OpenTriggers, PendingTrigger, RefusedTriggers, TraceId};
use backtrail_wire::link::{FormerStatus, Goodbye, Hello, Lineage, ToCoordinator};

use super::pin::Pending;
use super::watch::Ending;
use super::{Agent, Now};

const CHANGED_STATUS_MS: u64 = 1_000;
const STEADY_STATUS_MS: u64 = 10_000;
const SKETCHES_MS: u64 = 1_000;
/// A prime, since a clock's last digits may be zeros.
const SEQUENCE_STEPS: u64 = 65_521;
/// A status names this many pending triggers at most, and three times as many refused traces, in 2 MB together. Further
/// pending triggers, of the lowest classes, are only counted, and further refusals wait for the next status.
const MOST_LISTED: usize = 16_384;
/// Of each class, as many refused traces wait to be named as the pool has traces, at about 500 bytes each.
const POOL_BYTES_FOR_EACH_REFUSAL: usize = 512;

#[derive(Debug, Default)]
pub struct Reports {
    hello: Hello,
    pub stays: super::kept_stays::KeptStays,
    /// `hello` may no longer be right.
    pub info_stale: bool,
    pub rules: Option<HeldRules>,
    /// The last status that was sent, when, and on which link.
    status: HostStatus,
    status_ms: Option<u64>,
    status_link: Option<usize>,
    /// That link has failed since, and the report may not have arrived. Or the store lacks traces that it left out.
    resend: bool,
    /// The refusals that the store has not acknowledged, oldest first, and how many of them each class has.
    pub refusals: VecDeque<RefusedTriggers>,
    refusals_by_class: [usize; Class::ALL.len()],
    pub former: Vec<FormerStatus>,
    /// The store knows the traces of the pending triggers with sequence numbers below this.
    named_below: u64,
    sketches_ms: u64,
    pub pins_given_up: u64,
    pub baselines_fired: u64,
    pub baselines_refused: u64,
    pub sent_bytes: u64,
}

impl Reports {
    pub fn new(now_ms: u64) -> Self {
        Self { info_stale: true, sketches_ms: now_ms, ..Self::default() }
    }

    pub fn push_refusal(&mut self, refused: RefusedTriggers) {
        self.refusals_by_class[refused.class as usize] += 1;
        self.refusals.push_back(refused);
    }

    pub fn keep_newest_refusals(&mut self, count: u64) {
        for refused in self.refusals.drain(..self.refusals.len().saturating_sub(count as usize)) {
            self.refusals_by_class[refused.class as usize] -= 1;
        }
    }

    pub fn set_named(&mut self, below: u64) {
        self.resend |= below < std::mem::replace(&mut self.named_below, below);
    }

    pub fn link_lost(&mut self, link: usize) {
        self.resend |= self.status_link == Some(link);
    }
}

impl Agent {
    /// The present state, with the sequence number of the last report.
    pub fn status(&self) -> HostStatus {
        HostStatus { history_ms: self.history_ms(), ..self.counts() }
    }

    /// The status apart from its history, which changes all the time.
    pub(crate) fn counts(&self) -> HostStatus {
        HostStatus {
            sequence: self.totals.status_sequence,
            ledger: self.ledger_with_held(),
            history_ms: 0,
            evicting: self.pool.log.is_evicting(),
            pins: self.pins.all.len() as u64,
            pinned_bytes: self.pins.bytes,
            dropped_records: self.totals.dropped_records,
            build: Some(Build::THIS),
            means_to_stay: self.stopping.is_none(),
            rules: self.reports.rules,
        }
    }

    pub(super) fn list_refusal(&mut self, refused: RefusedTriggers) {
        if self.reports.refusals_by_class[refused.class as usize]
            < MOST_LISTED.max(self.pool.memory.len() / POOL_BYTES_FOR_EACH_REFUSAL)
        {
            self.reports.push_refusal(refused);
            self.totals.refusals_made += 1;
            self.changes.refusals.push(refused);
        }
    }

    /// The store has the pool's first `counted` refusals.
    pub(super) fn forget_refusals(&mut self, counted: u64) {
        let totals = &mut self.totals;
        totals.refusals_counted = counted.clamp(totals.refusals_counted, totals.refusals_made);
        self.reports.keep_newest_refusals(totals.refusals_made - totals.refusals_counted);
    }

    /// Leaves out the traces of the triggers below that sequence number. One that has repeats may have been settled in between.
    pub(super) fn open_triggers(&self, named_below: u64) -> OpenTriggers {
        let all = self.pins.on_offer().flat_map(|pin| pin.pending.iter().map(|pending| (pin.trace, pending)));
        let mut all = Vec::from_iter(all.filter(|(_, it)| it.unsettled() > 0 && !it.cause.is_baseline()));
        if all.len() > MOST_LISTED {
            all.select_nth_unstable_by_key(MOST_LISTED, |(_, it)| (Reverse(it.class), it.sequence));
        }
        let (mut pending, mut known) = (Vec::new(), Vec::new());
        for (trace, it @ &Pending { sequence, class, .. }) in all.into_iter().take(MOST_LISTED) {
            match sequence < named_below && it.repeats == 0 {
                true => known.push(sequence),
                false => pending.push(PendingTrigger { trace, sequence, class, count: it.unsettled() }),
            }
        }
        let held_back = self.reports.refusals.len().saturating_sub(Class::ALL.len() * MOST_LISTED);
        OpenTriggers {
            next_sequence: self.totals.next_trigger,
            pending,
            refused: self.reports.refusals.iter().take(Class::ALL.len() * MOST_LISTED).copied().collect(),
            refusals_made: self.totals.refusals_made - held_back as u64,
            still_pending: OpenTriggers::abridge(known),
        }
    }

    /// The triggers for a baseline that this process has fired, and those of them that were refused.
    pub fn baselines(&self) -> (u64, u64) {
        (self.reports.baselines_fired, self.reports.baselines_refused)
    }

    /// The pins that this process had no room to make or keep.
    pub fn pins_given_up(&self) -> u64 {
        self.reports.pins_given_up
    }

    /// The record bytes that this process has sent, before compression.
    pub fn sent_bytes(&self) -> u64 {
        self.reports.sent_bytes
    }

    /// Whether a goodbye would lose nothing unseen: no trigger is pending, and no stored trace lacks work from here, unless it
    /// has the gap of a visit that is still running.
    pub fn may_say_goodbye(&self) -> bool {
        let has_late_work = !self.pins.put_off.is_empty()
            || self.pins.all.iter().any(|(&hash, pin)| self.is_owed_to_a_revision(hash, pin));
        !has_late_work && self.suspects.since_ms().is_none() && self.pins.all.values().all(|pin| pin.pending.is_empty())
    }

    /// Sends a last status and deregisters the host. Call it only if [`Self::may_say_goodbye`].
    pub fn goodbye(&mut self, now: Now, is_powering_off: bool) {
        self.now = now;
        if let Some(link) = self.status_link() {
            self.send_status(link);
            // The store tells two goodbyes of one pool apart by this status, whichever coordinator reaches it.
            let status = self.links[link].out.pop().expect("the status is the last message");
            self.links.iter_mut().filter(|link| link.up).for_each(|link| link.out.push(status.clone()));
        }
        self.send_last_rates();
        let is_stored = |hash| self.pins.get(hash).is_none() && matches!(self.ending(hash), Some(Ending::Stored(_)));
        let goodbye = ToCoordinator::Goodbye(Box::new(Goodbye {
            fingerprints: self.pool.fingerprints(|hash| !is_stored(hash)).into(),
            losses: self.losses(),
            has_kept_watches: self.has_kept_watches(),
            sent_at_ms: now.ms,
            status_sequence: self.totals.status_sequence,
            is_powering_off,
            was_followed: false,
        }));
        self.links.iter_mut().filter(|link| link.up).for_each(|link| link.out.push(goodbye.clone()));
        self.commit();
    }

    /// Says which rules are in force. Coordinators send the fleet's rules only to an agent that does.
    pub fn report_rules(&mut self, rules: HeldRules) {
        (self.reports.rules, self.reports.info_stale) = (Some(rules), true);
    }

    /// Call it before any link is up.
    pub fn set_lineage(&mut self, lineage: Lineage) {
        self.reports.hello.lineage = lineage;
    }

    pub(super) fn hello(&self) -> ToCoordinator {
        ToCoordinator::Hello(Box::new(self.reports.hello.clone()))
    }

    /// Tells every coordinator of a change in the host's registration.
    pub(super) fn announce(&mut self) {
        if !std::mem::take(&mut self.reports.info_stale) {
            return;
        }
        let info = HostInfo {
            name: self.settings.name.clone(),
            epoch: self.pool.epoch,
            addresses: self.settings.addresses.clone(),
            services: self.sources.services(),
            export_delay_ms: self.totals.exporter.map_or(0, |(delay_ms, _)| delay_ms),
            uncounted: self.totals.loose_ms.is_some(),
        };
        let stock_services = if info.uncounted { self.sources.exported_services() } else { Vec::new() };
        let hello = Hello {
            info,
            key_check: self.settings.key.check(),
            pool_made_at_ms: self.pool.created_ms,
            horizon_ms: self.settings.horizon_ms,
            stock_services,
            unfit: Some(self.unfit_services()),
            copy_ends_at_ms: self.totals.copy_ends_ms,
            lineage: self.reports.hello.lineage,
            keeps_stays: true,
            takes_noted_holds: false,
            has_true_answers: true,
            rules_serial: self.reports.rules.map(|rules| rules.fleet_serial),
            awaits_rules: self.links.awaits_rules,
        };
        if hello != self.reports.hello {
            self.reports.hello = hello;
            let hello = self.hello();
            self.links.iter_mut().filter(|link| link.up).for_each(|link| link.out.push(hello.clone()));
        }
    }

    /// Hosts spread their reports over the coordinators as traces are spread.
    pub(super) fn status_link(&self) -> Option<usize> {
        let owner = self.links.owner(TraceId::from(u128::from(self.host.0)), None, u64::MAX);
        owner.filter(|&link| self.links[link].is_live())
    }

    fn has_news_to_report(&self) -> bool {
        let reports = &self.reports;
        let awaits_store = !reports.refusals.is_empty() || !reports.former.is_empty() || self.is_stop_unheard();
        reports.resend || awaits_store || self.counts() != reports.status
    }

    fn status_due_ms(&self) -> u64 {
        let interval_ms = if self.has_news_to_report() { CHANGED_STATUS_MS } else { STEADY_STATUS_MS };
        self.reports.status_ms.map_or(0, |sent_ms| sent_ms + interval_ms)
    }

    pub(super) fn report_deadline_ms(&self) -> Option<u64> {
        let sketches_ms =
            if self.judge.timings.has_samples() { self.reports.sketches_ms + SKETCHES_MS } else { u64::MAX };
        self.links.iter().any(|link| link.is_live()).then(|| self.status_due_ms().min(sketches_ms))
    }

    pub(super) fn report(&mut self) {
        let now_ms = self.now.ms;
        if self.report_deadline_ms().is_none_or(|due_ms| now_ms < due_ms) {
            return;
        }
        if let Some(link) = self.status_link().filter(|_| now_ms >= self.status_due_ms()) {
            self.send_status(link);
        }
        if self.judge.timings.has_samples() && now_ms >= self.reports.sketches_ms + SKETCHES_MS {
            self.reports.sketches_ms = now_ms;
            // Requests may be waiting for the thresholds that answer these.
            let is_heard = self.links.iter().any(|link| link.is_live());
            let sketches = if is_heard { self.judge.timings.take_sketches(now_ms) } else { Vec::new() };
            for link in self.links.iter_mut().filter(|link| link.is_live() && !sketches.is_empty()) {
                link.out.push(ToCoordinator::Sketches(sketches.clone()));
            }
        }
    }

    pub(super) fn send_status(&mut self, place: usize) {
        let is_news = self.has_news_to_report();
        self.send_former_statuses(place);
        // The steps are uneven, so that a restored snapshot does not use the numbers of the reports that it has forgotten.
        self.totals.status_sequence += 1 + self.now.unix_us % SEQUENCE_STEPS;
        self.changes.any = true;
        let (status, counts) = (Box::new(self.status()), self.counts());
        let open = Box::new(self.open_triggers(self.reports.named_below));
        let (reports, link) = (&mut self.reports, &mut self.links[place]);
        (reports.status, reports.status_ms, reports.status_link) = (counts, Some(self.now.ms), Some(place));
        reports.resend = false;
        link.out.push(ToCoordinator::Status { status, open, made_at_ms: self.now.ms });
        // News must not vanish into a paused coordinator, so it is followed up like an offer.
        if is_news {
            link.begin_expecting(self.now.ms);
            link.unconfirmed = true;
        }
    }
}
