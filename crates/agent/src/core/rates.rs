//! Counts every request of every service on the host, in intervals of the store's clock.
//!
//! A request counts in the interval in which its own span reaches the agent, or in which its process dies. The counts are only in
//! memory, so a report says whether it is whole. See journal/true-rates.md.

mod callees;
mod copies;
mod polls;

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use backtrail_model::outcome::{KIND_CONSUMER, KIND_SERVER};
use backtrail_model::proto::SpanHead;
use backtrail_model::rates::{INTERVAL_MS, KEPT_REPORTS, MOST_OPERATIONS, RateReport, RateRow, ReportId};
use backtrail_model::record::{Body, Header, LOOSE_VISIT, flag};
use backtrail_model::trail::is_marked;
use backtrail_model::{OperationKey, Text, TraceId};
use backtrail_rules::{Role, bears_on_outcome, has_failed, is_nested, only_receives, record_has_failed};
use backtrail_span::{Places, Template, inline, timing};
use backtrail_wire::inquiry::HostAnswer;
use copies::{Copies, Counted};
use foldhash::fast::FixedState;
use polls::Polls;
use xxhash_rust::xxh3::xxh3_64;

use super::recent_requests::RecentRequests;
use super::suspects::{has_unknown_caller, operation_key};
use super::{Agent, Map, Now};

const MOST_ROWS: usize = 2048;
/// Past this many, all shortcuts are forgotten.
const MOST_SHORTCUTS: usize = 8192;
const REPORTS_AT_ONCE: usize = 3;
/// An agent that closes an interval this late was not running, and counts some of its requests in a later one.
const STALL_MS: u64 = 3_000;
/// A delayed question makes the store's clock seem behind, so the most advanced reading holds for this long.
const CLOCK_TRUSTED_MS: u64 = 60_000;
/// An interval that would end sooner than this after it opens is passed over, since only a new reading has brought it back.
const SHORTEST_MS: u64 = 500;
/// After the store's clock has gone back, intervals are marked as repeated for this long at most. Coordinators keep none longer.
const LONGEST_REPEAT_MS: i64 = 180_000;
const LONGEST_NS: u64 = 86_400_000_000_000;

#[derive(Default)]
pub struct Rates {
    /// Until then, a visit that began as a queue's delivery may end.
    pub deliveries_until_ms: u64,
    /// How far the store's clock is ahead of the boot clock, and when that was read. The wall clock stands in at first.
    ahead_ms: i64,
    clock_read_ms: Option<u64>,
    began_ms: u64,
    open: RateReport,
    /// The host's count when `open` began.
    dropped_records: u64,
    ends_ms: u64,
    /// A step of the store's clock has shortened or repeated the intervals that begin before this time.
    steady_from_ms: u64,
    /// The place of each row of `open`.
    places: Map<Text, Map<(OperationKey, bool), usize>>,
    /// By a source's generation, whether the request is an entry, and the hash of a template or a name.
    shortcuts: Map<(u32, bool, u64), Shortcut>,
    closed: VecDeque<Arc<RateReport>>,
    copies: Copies,
    recent: RecentRequests,
    polls: Polls,
    /// By the place of a row of entries, that of the row for its doubtful ones.
    doubtful_places: Map<usize, usize>,
    callees: callees::Callees,
    decoded: Vec<u8>,
}

/// What all requests with one template, or one name, have in common.
#[derive(Clone, Copy)]
struct Shortcut {
    row: Option<usize>,
    /// That row is only for those of which this is true.
    enters_fleet: bool,
    /// Set if a success needs no decoding: their kind, unless their values give it, and the fields that can show a failure.
    outline: Option<(Option<u8>, Places)>,
    /// The first of them was a queue's delivery to a server inside the fleet, or was cancelled, so each is examined.
    is_delivery: bool,
}

/// A request that a process was serving when it died.
pub struct Crashed {
    pub service: Text,
    pub operation: Text,
    /// Otherwise the name is the one with which it began, and a router might have changed it.
    pub is_name_final: bool,
    pub enters_fleet: bool,
    /// It had been answered, and counted as a success.
    pub is_counted: bool,
}

impl Rates {
    pub fn new(run: u64, now: Now) -> Self {
        let mut rates = Self { ahead_ms: (now.unix_us / 1000).wrapping_sub(now.ms) as i64, ..Self::default() };
        (rates.open.id.run, rates.began_ms) = (run, now.ms);
        rates.date_open_interval(now.ms);
        rates
    }

    fn date_open_interval(&mut self, now_ms: u64) {
        let unix_ms = now_ms.saturating_add_signed(self.ahead_ms).saturating_add(SHORTEST_MS);
        self.open.start_unix_ms = unix_ms - unix_ms % INTERVAL_MS;
        self.ends_ms = now_ms + SHORTEST_MS + INTERVAL_MS - unix_ms % INTERVAL_MS;
    }

    pub fn set_clock(&mut self, store_unix_ms: u64, now_ms: u64) {
        let shift_ms = (store_unix_ms.wrapping_sub(now_ms) as i64).saturating_sub(self.ahead_ms);
        if shift_ms < 0 && self.clock_read_ms.is_some_and(|read_ms| now_ms < read_ms + CLOCK_TRUSTED_MS) {
            return;
        }
        self.ahead_ms += shift_ms;
        // No report has left before the first reading, so all can still be dated anew.
        if self.clock_read_ms.replace(now_ms).is_none() && shift_ms.unsigned_abs() > STALL_MS {
            for report in self.closed.iter_mut().map(Arc::make_mut) {
                let middle_ms = (report.start_unix_ms + INTERVAL_MS / 2).saturating_add_signed(shift_ms);
                (report.start_unix_ms, report.is_whole) = (middle_ms - middle_ms % INTERVAL_MS, false);
            }
            self.open.is_whole = false;
            self.date_open_interval(now_ms);
        } else if shift_ms.unsigned_abs() > STALL_MS {
            self.steady_from_ms = self.ends_ms + shift_ms.clamp(-LONGEST_REPEAT_MS, -1).unsigned_abs();
        }
    }

    pub fn reports_after(&self, after: Option<ReportId>) -> Vec<Arc<RateReport>> {
        let last = after.filter(|after| after.run == self.open.id.run).map(|after| after.sequence);
        self.closed
            .iter()
            .filter(|report| Some(report.id.sequence) > last && self.callees.are_placed(report))
            .take(REPORTS_AT_ONCE)
            .cloned()
            .collect()
    }

    /// Some request may have ended uncounted.
    pub fn doubt(&mut self) {
        self.open.is_whole = false;
    }

    /// Notes a request's span that was counted before the agent restarted.
    pub fn recall_copy(&mut self, trace: TraceId, head: &SpanHead<'_>, has_failed: bool) {
        let hash = Copies::hash(trace, head);
        if self.copies.get(hash).is_none() {
            self.copies.note(hash, Counted::before_restart(duration_ns(head), has_failed));
        }
    }

    /// `None` if even the service's row for other operations finds no room.
    fn row(&mut self, service: Text, operation: OperationKey, is_entry: bool) -> Option<usize> {
        let rows = &mut self.open.rows;
        if self.places.len() >= MOST_ROWS && !self.places.contains_key(&service) {
            self.open.is_whole = false;
            return None;
        }
        let places = self.places.entry(service.clone()).or_default();
        let has_room =
            places.len() < MOST_OPERATIONS && rows.len() < MOST_ROWS || places.contains_key(&(operation, is_entry));
        let operation = if has_room { operation } else { OperationKey::OTHERS };
        Some(*places.entry((operation, is_entry)).or_insert_with(|| {
            rows.push(RateRow { service, operation, is_entry, ..RateRow::default() });
            rows.len() - 1
        }))
    }

    #[cold]
    fn doubtful_row(&mut self, row: usize) -> usize {
        let rows = &mut self.open.rows;
        *self.doubtful_places.entry(row).or_insert_with(|| {
            rows.push(RateRow { requests: Default::default(), is_doubtful: true, ..rows[row].clone() });
            rows.len() - 1
        })
    }

    /// Returns whether the span has added a request and a failure, unless it is a further copy.
    #[inline]
    fn count(
        &mut self,
        row: Option<usize>,
        header: &Header,
        head: &SpanHead<'_>,
        role: Role,
        is_nested: bool,
        has_failed: bool,
    ) -> Option<(bool, bool)> {
        let (row, duration_ns) = (row?, duration_ns(head));
        let copy = (header.flags & flag::REPEATABLE != 0).then(|| Copies::hash(header.trace, head));
        if let Some(counted) = copy.and_then(|hash| self.copies.get(hash)) {
            counted.update(&mut self.open, row, duration_ns, has_failed);
            return None;
        }
        if u64::from(head.kind) == KIND_CONSUMER {
            self.polls.note(header.trace, head, row, &self.open.rows[row]);
        }
        let news = self.recent.note(header, head, is_nested, has_failed);
        let is_request = news.is_request && matches!(role, Role::Request { .. });
        let lacks_trail = is_request && role.enters_fleet() == Some(true) && header.visit != LOOSE_VISIT;
        // Backtrail made its caller's span, so a proxy has stripped its trail, or it comes from another fleet.
        let row = if lacks_trail && is_marked(head.parent) { self.doubtful_row(row) } else { row };
        if let Some(hash) = copy {
            self.copies.note(hash, Counted::new(&self.open, is_request.then_some(row), duration_ns, has_failed));
        }
        let requests = &mut self.open.rows[row].requests;
        requests.failed += u64::from(news.is_failure);
        if is_request {
            requests.count += 1;
            duration_ns.into_iter().for_each(|ns| requests.durations.count(ns));
        }
        Some((is_request, news.is_failure))
    }
}

#[inline]
fn duration_ns(head: &SpanHead<'_>) -> Option<u64> {
    head.duration_ns().filter(|&ns| ns <= LONGEST_NS)
}

/// Judges a span by the fields at these places alone. `buffer` only lends its room.
fn shows_success(template: &Template, places: Places, values: &[u8], buffer: &mut Vec<u8>) -> bool {
    buffer.clear();
    template.decode_only(places, values, buffer).is_ok() && !has_failed(buffer)
}

impl Agent {
    /// Counts a visit's own span. `templates` are those of its feed.
    ///
    /// If a queue has pushed this request with its message's trail, no caller waits for it. Returns the further flags by
    /// which it must then be judged. Unless a Begin has lately shown such a request, only a template's first span and
    /// those that fail are examined for that.
    #[inline(never)]
    pub(super) fn count_request(&mut self, header: &Header, body: Body<'_>, source: u32, templates: &[Template]) -> u8 {
        self.close_interval_if_due();
        let (holds_triggers, mut stock_request) = (self.holds_triggers(), None);
        let (Some(held), rates) = (self.sources.get(source), &mut self.rates) else { return 0 };
        let is_inner = header.flags & flag::ENTRY == 0;
        let expects_deliveries = self.now.ms < rates.deliveries_until_ms;
        let by_template = |template: &Template| (held.generation, !is_inner, template.id());
        let (mut template, mut shortcut) = (None, None);
        if let Body::Templated { template: number, values } = body {
            template = templates.get(usize::from(number).wrapping_sub(1));
            shortcut = template.and_then(|template| rates.shortcuts.get(&by_template(template)).copied());
            if let Some(Shortcut { row, enters_fleet, outline: Some((kind, places)), is_delivery: false }) = shortcut
                && !(is_inner && (expects_deliveries || header.flags & flag::FAILED != 0))
                && let Some(head) = timing(values).map(|head| SpanHead { kind: kind.unwrap_or(head.kind), ..head })
                && let Some(role) = Role::of_head(header, &head).filter(|it| it.enters_fleet() == Some(enters_fleet))
                && (places.is_empty()
                    || header.visit != LOOSE_VISIT
                        && template.is_some_and(|it| shows_success(it, places, values, &mut rates.decoded)))
            {
                rates.count(row, header, &head, role, false, header.flags & flag::FAILED != 0);
                return 0;
            }
            rates.decoded.clear();
            if inline::decode(templates, number, values, &mut rates.decoded).is_err() {
                return 0;
            }
        }
        let decoded = std::mem::take(&mut rates.decoded);
        let span = if let Body::Span(span) = body { span } else { &decoded };
        let head = SpanHead::scan(span);
        let (role, mut is_delivery) = (Role::of_span(header, &head, span), false);
        let is_cancelled = || backtrail_rules::is_cancelled(span);
        if let Some(enters_fleet) = role.enters_fleet() {
            if rates.shortcuts.len() >= MOST_SHORTCUTS {
                rates.shortcuts.clear();
            }
            let by_name = (held.generation, enters_fleet, xxh3_64(head.name));
            let row = rates.shortcuts.get(&by_name).map(|shortcut| shortcut.row).unwrap_or_else(|| {
                let names = self.judge.cause("", span, &held.source);
                // A browser's or a phone's request enters the fleet where it is served.
                let is_entry = enters_fleet && !held.source.is_a_devices();
                let row = rates.row(names.service, self.settings.key.operation(&names.operation), is_entry);
                rates.polls.rows.extend(
                    row.filter(|&row| rates.open.rows[row].operation != OperationKey::OTHERS && only_receives(span)),
                );
                rates.shortcuts.insert(by_name, Shortcut { row, enters_fleet, outline: None, is_delivery: false });
                row
            });
            let has_failed = record_has_failed(header.flags, span);
            is_delivery = is_inner
                && u64::from(head.kind) == KIND_SERVER
                && (has_failed || expects_deliveries || shortcut.is_none_or(|shortcut| shortcut.is_delivery))
                && self.judge.is_delivery(&held.source.service, span);
            if let Some(template) = template.filter(|_| shortcut.is_none()) {
                let outline =
                    template.name_and_kind().map(|(_, kind)| kind).zip(template.outcome_places(bears_on_outcome));
                let is_delivery = is_delivery || is_inner && is_cancelled();
                rates.shortcuts.insert(by_template(template), Shortcut { row, enters_fleet, outline, is_delivery });
            }
            let stock = row.filter(|_| holds_triggers && header.visit == LOOSE_VISIT);
            let key = |row: &RateRow| operation_key(&row.service, row.operation);
            stock_request = stock.map(|row| (key(&rates.open.rows[row]), enters_fleet));
            let placer = stock_request.filter(|_| has_unknown_caller(header, &head)).map(|(operation, _)| operation);
            let entries = stock.filter(|&row| rates.open.rows[row].is_entry);
            let candidate = entries.map(|entries| rates.candidate(header.trace, &head, entries, placer));
            let (row, is_nested) = (candidate.map(|it| rates.row_of(it)).or(row), is_nested(header, &head, span));
            if let Some((added, candidate)) =
                rates.count(row, header, &head, role, is_nested, has_failed).zip(candidate)
            {
                rates.place_by_top(header.trace, &head, (candidate, is_nested), added);
            }
        }
        let flags = match is_delivery {
            true if is_cancelled() => flag::ENTRY | flag::CANCELLED,
            true => flag::ENTRY,
            false => 0,
        };
        if let Some((operation, may_enter_fleet)) = stock_request {
            self.enrol(header.trace, &head, operation);
            if may_enter_fleet {
                self.probe(header.trace, &head, operation);
            }
        }
        self.rates.decoded = decoded;
        flags
    }

    /// Counts each as a failure with no duration. One whose name is in doubt counts among its service's other operations,
    /// so that no operation's rates lack it unmarked.
    pub(super) fn count_crashed(&mut self, crashed: Vec<Crashed>) {
        if crashed.is_empty() {
            return;
        }
        let rates = &mut self.rates;
        let rows = rates.closed.iter().flat_map(|report| &report.rows).chain(&rates.open.rows);
        let counted = HashSet::<_, FixedState>::from_iter(rows.map(|row| (row.service.clone(), row.operation)));
        for Crashed { service, operation, is_name_final, enters_fleet, is_counted } in crashed {
            let [service, operation] = [service, operation].map(|name| backtrail_rules::name(name.as_bytes()));
            let key = self.settings.key.operation(&operation);
            let is_bare_method = operation.trim_start_matches("HTTP ").bytes().all(|byte| byte.is_ascii_uppercase());
            let is_sure = is_name_final || !is_bare_method && counted.contains(&(service.clone(), key));
            if let Some(row) = rates.row(service, if is_sure { key } else { OperationKey::OTHERS }, enters_fleet) {
                rates.open.rows[row].requests.count += u64::from(!is_counted);
                rates.open.rows[row].requests.failed += 1;
            }
        }
    }

    pub(super) fn note_start_of_counting(&mut self) {
        // A pool that has met no coordinator keeps its journal in a version that lacks the field.
        let since_ms = self.totals.unreported_since_ms.or((!self.has_reported()).then_some(self.pool.created_ms));
        self.totals.unreported_since_ms = since_ms.map(|since_ms| since_ms.min(self.now.ms));
    }

    /// Has the oldest report say since when the host has served unasked, if that was before its interval.
    pub(super) fn own_up_to_unreported_time(&mut self) {
        if let Some(oldest) = self.rates.closed.front_mut()
            && let Some(since_ms) = self.totals.unreported_since_ms.take()
        {
            let is_lost = oldest.id.sequence > 0 || since_ms < self.rates.began_ms;
            Arc::make_mut(oldest).unreported_since_unix_ms =
                is_lost.then(|| since_ms.saturating_add_signed(self.rates.ahead_ms));
            self.changes.any = true;
        }
    }

    /// A host that leaves cannot be asked again. Its applications may still be serving, so its last report is not whole.
    pub(super) fn send_last_rates(&mut self) {
        if self.rates.clock_read_ms.is_some() {
            self.close_interval_if_due();
            self.rates.doubt();
            self.close_interval();
            self.place_callees(false);
            self.own_up_to_unreported_time();
            let last = Vec::from_iter(self.rates.closed.iter().rev().take(REPORTS_AT_ONCE).rev().cloned());
            (0..self.links.len()).for_each(|link| self.answer(link, HostAnswer::Rates(last.clone())));
        }
        (self.totals.unreported_since_ms, self.changes.any) = (Some(u64::MAX), true);
    }

    #[inline]
    pub(super) fn close_interval_if_due(&mut self) {
        if self.now.ms >= self.rates.ends_ms {
            self.close_interval();
        }
    }

    #[cold]
    fn close_interval(&mut self) {
        let (rates, now_ms) = (&mut self.rates, self.now.ms);
        let (id, is_on_time) = (rates.open.id, now_ms < rates.ends_ms + STALL_MS);
        let id = ReportId { sequence: id.sequence + 1, ..id };
        let is_whole = is_on_time && rates.ends_ms >= rates.steady_from_ms;
        let mut report = std::mem::replace(&mut rates.open, RateReport { id, is_whole, ..<_>::default() });
        report.is_whole &= is_on_time && self.totals.dropped_records == rates.dropped_records;
        rates.polls.strike_from(&mut report.rows);
        rates.callees.end_interval(&mut report, id.sequence.saturating_sub(KEPT_REPORTS as u64), now_ms);
        for row in report.rows.iter_mut().filter(|row| row.is_entry || callees::is_unplaced(row)) {
            row.requests.slow_ns = self.judge.timings.slow_ns(&row.service, row.operation);
        }
        if rates.closed.len() == KEPT_REPORTS {
            rates.closed.pop_front();
        }
        rates.closed.push_back(report.into());
        rates.places.clear();
        rates.doubtful_places.clear();
        rates.shortcuts.clear();
        rates.dropped_records = self.totals.dropped_records;
        rates.date_open_interval(now_ms);
    }
}
