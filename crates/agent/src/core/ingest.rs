//! The way of a record into the pool.

use backtrail_model::record::{
    Body, HEADER_LEN, Header, LOOSE_VISIT, MAX_LEN, REFUSED_VISIT, Record, flag, kind, records,
};
use backtrail_model::trail::TrailKey;
use backtrail_model::{Cause, Rank, RefusalReason, RefusedTriggers, Source, TraceId};
use backtrail_otlp::{LeftOut, Rejected};
use backtrail_ring::Fired;
use backtrail_span::inline;

use super::recent_calls::Call;
use super::suspects::Flagged;
use super::templates::{FeedTemplates, templated};
use super::watch::MaybeWatched;
use super::{Agent, Batch, Feed, Now, related};
use crate::pool::log::{Numbers, Surroundings};

/// Neighbouring records of one trace, which share their look-ups.
#[derive(Clone, Copy, Default)]
struct Run {
    trace: TraceId,
    hash: u64,
    pinned: bool,
}

impl Agent {
    /// Takes in a batch. It survives a kill after the next [`Agent::commit`] or [`Agent::advance`].
    pub fn ingest(&mut self, now: Now, batch: &Batch<'_>) -> LeftOut {
        self.now = now;
        self.changes.any = true;
        let process = batch.feed.process();
        if let Feed::Exporter { delay_ms } = batch.feed {
            // Any exporter may hold a visit that it has not told of, even one that stamps its spans.
            self.reports.info_stale |= self.totals.loose_ms.replace(now.ms).is_none();
            let known = self.totals.exporter.map(|(known, _)| known);
            if known <= Some(delay_ms) {
                self.totals.exporter = Some((delay_ms, now.ms));
                self.reports.info_stale |= known < Some(delay_ms);
            }
        }
        if self.could_evict_itself(batch.records.len()) {
            self.expect_triggers(batch.triggers);
        }
        let numbers = self.translate(batch.feed, batch.sources);
        let mut adopted = process.and_then(|process| self.adopted.remove(&process)).unwrap_or_default();
        adopted.resize(batch.templates.len(), 0);
        let mut templates = FeedTemplates { templates: batch.templates, adopted };
        let (left_out, malformed) = self.take_records(process, &numbers, &mut templates, batch.records);
        self.adopted.extend(process.filter(|_| !batch.closed).zip(Some(templates.adopted)));
        if left_out.without_source > 0 {
            self.judge_sourceless(batch, &numbers);
        }
        let dropped = batch.dropped_records.saturating_add(malformed.into());
        self.keep_translation(batch.feed, numbers);
        if dropped > 0 || batch.corrupt {
            self.totals.dropped_records = self.totals.dropped_records.saturating_add(dropped.max(1));
            let named = batch.dropped_traces.filter(|_| !malformed && !batch.corrupt);
            match named {
                Some(traces) => self.note_dropped(traces),
                None => self.note_unnamed_loss(),
            }
            self.visits.doubt_process(process, named, now.ms);
            self.visits.counts.allow_for_loss(process, (!batch.corrupt).then_some(dropped));
        }
        for fired @ Fired { trace, class, unix_us, cause } in batch.triggers {
            if fired.is_refusal() {
                self.list_refusal(RefusedTriggers {
                    trace: *trace,
                    class: *class,
                    reason: RefusalReason::LaneFull,
                    count: 1,
                });
                // The application has kept only the trace's ID.
                self.keep_unpinned(
                    *trace,
                    *class,
                    now.unix_us,
                    &Cause { rule: "lane_full".into(), ..Cause::default() },
                );
                continue;
            }
            if self.unchecked.takes_back(*trace, &cause.rule) {
                continue;
            }
            let Some((shown, message)) = self.judge.sdk_cause(*trace, cause) else { continue };
            self.fire(*trace, *class, *unix_us, shown, &message);
            self.fire_related(*trace, &cause.related);
        }
        for (counts, dropped) in self.totals.ledger.iter_mut().zip(batch.dropped_triggers) {
            // The figure is the application's, and may be nonsense.
            let dropped = dropped.min(u32::MAX.into());
            counts.fired += dropped;
            counts.refused[RefusalReason::LaneFull as usize] += dropped;
        }
        if let Some((process, listing)) = process.zip(batch.listing) {
            self.visits.settle(process, batch.open_visits, listing, now.ms);
        }
        if let Some(process) = process.filter(|_| batch.closed) {
            self.close_visits(process, batch.open_visits, batch.listing.is_some_and(|listing| listing.is_whole));
            self.sources.disown(process, now.ms);
        }
        left_out
    }

    /// Whether the last of so many bytes of records might push the first out of the pool.
    pub fn could_evict_itself(&self, bytes: usize) -> bool {
        bytes > 2 * self.pool.log.longest_record()
    }

    /// Pins the traces of triggers that wait behind a long backlog, until the next [`Agent::advance`]. They fire only after its
    /// records, which have the values that their causes must not repeat.
    #[cold]
    pub fn expect_triggers(&mut self, triggers: &[Fired]) {
        for Fired { trace, class, cause, .. } in triggers.iter().filter(|fired| !fired.is_refusal()) {
            let related = cause.related.iter().map(|&other| (other, Rank::Related));
            for (trace, rank) in [(*trace, Rank::from(*class))].into_iter().chain(related) {
                let Run { hash, pinned, .. } = self.start_run(trace, None);
                if self.pin(trace, hash, rank, 0) {
                    self.pins.get_mut(hash).expect("it was just pinned").ending |= !pinned;
                    self.pins.raise(hash, rank);
                }
            }
        }
    }

    /// The requests that were never compared with a slow threshold.
    pub fn unjudged_requests(&self) -> u64 {
        self.judge.timings.unjudged
    }

    /// Takes note of spans that the OTLP ports turned away: each leaves a gap in its trace, and still fires its rules.
    pub fn note_rejected(&mut self, now: Now, source: &Source, spans: &[Rejected]) {
        self.now = now;
        for Rejected { header, outline } in spans {
            self.totals.dropped_records = self.totals.dropped_records.saturating_add(1);
            self.note_refused(now, &[header.trace]);
            self.judge_at_once(header, outline, source);
        }
    }

    /// Gives each of these traces a visit that can never be whole, and so a gap for this host. Other traces are not in doubt.
    pub fn note_refused(&mut self, now: Now, traces: &[TraceId]) {
        (self.now, self.changes.any) = (now, true);
        let mut ends = Vec::new();
        for &trace in traces {
            let header = Header { trace, visit: REFUSED_VISIT, source: 0, flags: flag::REPEATABLE };
            Record { header, body: Body::End { records: 1 } }.append_to(&mut ends);
        }
        self.take_records(None, &[], &mut FeedTemplates::default(), &ends);
    }

    /// The key by which the signatures that a process could not check are checked, and by which a trace's ID names its entry.
    pub fn set_trail_key(&mut self, key: TrailKey) {
        (self.unchecked.key, self.losses.trail_key) = (Some(key), Some(key));
    }

    /// Fires the rules for the spans that were left out because their source found no room.
    #[cold]
    fn judge_sourceless(&mut self, batch: &Batch<'_>, numbers: &[Option<u32>]) {
        for (Record { header, body }, _) in records(batch.records).flatten() {
            let place = header.source as usize;
            let Some(source) = batch.sources.get(place).filter(|_| numbers[place].is_none()) else { continue };
            let mut decoded = Vec::new();
            match body {
                Body::Span(span) => self.judge_at_once(&header, span, source),
                Body::Templated { template, values }
                    if inline::decode(batch.templates, template, values, &mut decoded).is_ok() =>
                {
                    self.judge_at_once(&header, &decoded, source);
                }
                _ => {}
            }
        }
    }

    pub(super) fn judge_at_once(&mut self, header: &Header, span: &[u8], source: &Source) {
        if let Some((class, cause)) = self.judge.span(header, span, source, self.now.ms) {
            self.fire(header.trace, class, self.now.unix_us, cause, &self.judge.redactor().message_for_label(span));
        }
    }

    /// Appends the records and fires the rules that they meet. Returns the spans that could not be kept, and whether
    /// a malformed record ended the batch.
    pub(super) fn take_records(
        &mut self,
        process: Option<u64>,
        numbers: &[Option<u32>],
        templates: &mut FeedTemplates<'_>,
        bytes: &[u8],
    ) -> (LeftOut, bool) {
        let (now_ms, longest) = (self.now.ms, self.pool.log.longest_record());
        let (mut run, mut malformed, mut flagged) = (Run::default(), false, Vec::new());
        let (mut left_out, mut buffer, mut receipts) = (LeftOut::default(), Vec::new(), Vec::new());
        let (mut decoded, mut last_visit) = (Vec::new(), None);
        self.templates.set_time(now_ms);
        let watched = self.find_watched(bytes);
        let (mut rest, mut left_when_flagged) = (bytes, 0);
        'records: while !rest.is_empty() {
            if flagged.is_empty() {
                left_when_flagged = rest.len();
            } else if self.could_evict_itself(left_when_flagged - rest.len()) {
                // A dead process's whole ring is one batch, whose rest could evict a failure before it is pinned.
                self.fire_flagged(std::mem::take(&mut flagged));
                run = Run::default();
                continue;
            }
            let Ok((record @ Record { header, body }, len)) = Record::parse(rest) else {
                malformed = true;
                break;
            };
            let mut bytes;
            (bytes, rest) = rest.split_at(len);
            if self.unchecked.may_concern(&record)
                && let Some(corrected) = self.unchecked.corrected(record, templates, now_ms)
            {
                let (lacked, _) = self.take_records(process, numbers, templates, &corrected);
                left_out.too_large += lacked.too_large;
                left_out.without_source += lacked.without_source;
                run = Run::default();
                continue;
            }
            let source =
                if body.has_source() { numbers.get(header.source as usize).copied().flatten() } else { Some(0) };
            let mut template = None;
            match (body, source) {
                (Body::Begin { trail, .. }, Some(source)) => {
                    self.sources.mark_used(source, now_ms);
                    if header.flags & (flag::ENTRY | flag::CONSUMER) == flag::ENTRY && !trail.is_empty() {
                        self.rates.deliveries_until_ms = now_ms + self.settings.horizon_ms;
                    }
                    self.visits.begin(&header, process, now_ms);
                    if let Some(call) = Call::of(&record, now_ms, self.now) {
                        self.note_call(call);
                    } else if header.flags & flag::AUTOMATIC != 0 && !trail.is_empty() {
                        self.checkpoints.has_consumers = true;
                    } else {
                        self.note_untrailed(&record);
                    }
                }
                (Body::Span(_) | Body::Templated { .. }, Some(source)) => 'span: {
                    self.sources.mark_used(source, now_ms);
                    if header.visit == LOOSE_VISIT {
                        self.note_untrailed(&record);
                    }
                    if let Some(process) = process
                        && last_visit.replace((header.trace, header.visit)) != Some((header.trace, header.visit))
                    {
                        self.visits.note_span(&header, process, now_ms);
                    }
                    let mut flags = header.flags;
                    if let Body::Span(span) = body
                        && self.came_before_restart(&header, span)
                    {
                        flags = 0;
                    } else if let Body::Span(span) = body
                        && let Some(held) = self.sources.get(source)
                        && self.relays.wants(&header, span, &held.source)
                    {
                        self.relays.hold(Header { source, ..header }, span, held, now_ms);
                        flags = if flags & flag::TOP == 0 { flags } else { 0 };
                    } else if flags & flag::TOP != 0 {
                        flags |= self.count_request(&header, body, source, templates.templates);
                    }
                    let span = match body {
                        Body::Templated { template: number, values } => {
                            template = templates.adopt(&mut self.templates, number, values);
                            if let Some(number) = template
                                && header.flags & flag::LINKS == 0
                                && (!self.judge.wants(flags) || self.judge_by_name(flags, source, number, values))
                            {
                                break 'span;
                            }
                            decoded.clear();
                            decoded.resize(HEADER_LEN, 0);
                            if inline::decode(templates.templates, number, values, &mut decoded).is_err() {
                                self.note_left_out(header.trace);
                                continue 'records;
                            }
                            if template.is_none() {
                                let header = header.to_bytes(kind::SPAN, decoded.len());
                                decoded[..HEADER_LEN].copy_from_slice(&header);
                                bytes = &decoded;
                            }
                            &decoded[HEADER_LEN..]
                        }
                        _ => &bytes[HEADER_LEN..],
                    };
                    if header.flags & flag::LINKS != 0 {
                        related::append_receipts(header, span, self.now, &mut receipts);
                        if backtrail_rules::has_dropped_received_links(span) {
                            self.totals.dropped_links_ms = Some(now_ms);
                        }
                    }
                    if self.judge.wants(flags) {
                        let held = self.sources.get(source).expect("the source was just translated");
                        let header = Header { source, flags, ..header };
                        if let Some(fired) = self.judge.span(&header, span, &held.source, now_ms) {
                            flagged.extend(self.flag(fired, &header, span, &held.source.clone(), now_ms));
                        }
                    }
                    if template.is_none() && bytes.len() <= MAX_LEN {
                        bytes = templated(&mut self.templates, header, span, &mut buffer).unwrap_or(bytes);
                    }
                }
                (Body::Call { number, .. }, _) => self.checkpoints.note_call(number, now_ms),
                (Body::End { .. }, _) if header.visit != REFUSED_VISIT && self.visits.end(&header, process, now_ms) => {
                    self.put_off(header.trace, Some(now_ms))
                }
                _ => {}
            }
            let Some(source) = source.filter(|_| bytes.len() <= longest) else {
                let spans = if source.is_some() { &mut left_out.too_large } else { &mut left_out.without_source };
                *spans += u64::from(matches!(body, Body::Span(_) | Body::Templated { .. }));
                self.note_left_out(header.trace);
                continue;
            };
            if header.trace != run.trace {
                run = self.start_run(header.trace, Some(&watched));
            }
            let pool = &mut self.pool;
            let mut around =
                Surroundings { memory: &mut pool.memory, evicted: &mut pool.evicted, keeper: &mut self.pins };
            let new_extent = pool.log.append(&mut around, run.hash, bytes, Numbers { source, template }, now_ms);
            if run.pinned {
                self.pins.arrived(run.hash, &record, bytes.len(), new_extent, self.now);
            }
        }
        self.fire_flagged(flagged);
        if !receipts.is_empty() {
            self.take_records(process, numbers, templates, &receipts);
        }
        (left_out, malformed)
    }

    fn fire_flagged(&mut self, flagged: Vec<Flagged>) {
        self.refuse_given_up();
        flagged.into_iter().for_each(|flagged| self.raise(flagged));
    }

    #[inline]
    fn start_run(&mut self, trace: TraceId, watched: Option<&MaybeWatched>) -> Run {
        let hash = self.settings.key.hash(trace);
        let is_unwatched = watched.is_some_and(|watched| !watched.has(hash)) && self.pins.put_off.is_empty();
        let pinned = if is_unwatched { self.pins.all.contains_key(&hash) } else { self.pin_if_watched(trace, hash) };
        Run { trace, hash, pinned }
    }

    /// A record that the pool cannot take counts as evicted at once, so that its trace is never called complete.
    /// Other traces are not in doubt.
    #[cold]
    fn note_left_out(&mut self, trace: TraceId) {
        self.totals.dropped_records = self.totals.dropped_records.saturating_add(1);
        let (hash, pool) = (self.settings.key.hash(trace), &mut self.pool);
        if !pool.evicted.contains(&pool.memory, hash) {
            pool.evicted.extend(&mut pool.memory, [hash], self.now.ms);
        }
        self.note_record(hash);
        self.note_lost_record(hash);
    }

    /// The same for the records that a full ring has dropped. Each is news to a watch, as it would have been on its arrival.
    #[cold]
    fn note_dropped(&mut self, traces: &[TraceId]) {
        self.totals.loss_ms = Some(self.now.ms);
        for &trace in traces {
            let Run { hash, .. } = self.start_run(trace, None);
            // An older entry would be passed over by a look, and be forgotten too soon.
            self.pool.evicted.add_undated(&mut self.pool.memory, hash, self.now.ms);
            self.note_lost_record(hash);
        }
    }

    fn note_lost_record(&mut self, hash: u64) {
        self.pins.mark_evicted(hash);
        self.note_late_loss(hash);
        self.doubt_ending(hash);
    }

    /// When a record was last lost whose trace is unknown, or may have been forgotten since.
    pub(super) fn untraceable_loss_ms(&self) -> Option<u64> {
        self.unnamed_loss_ms.max(self.totals.loss_ms.min(self.pool.evicted.forgotten_ms(&self.pool.memory)))
    }

    /// A record is lost that may be of any trace, so coordinators must doubt this host for all of them.
    pub(super) fn note_unnamed_loss(&mut self) {
        (self.totals.loss_ms, self.unnamed_loss_ms, self.changes.any) = (Some(self.now.ms), Some(self.now.ms), true);
    }
}
