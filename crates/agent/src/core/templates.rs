//! Spans in the pool are templates' values: making them on the way in, and redacting them on the way out.
//!
//! The Rust SDK makes most values itself. The pool then takes the template from the ring, and the record is copied with
//! only its template's number changed.
//!
//! A template is saved in the same transaction as the first record that names it. It is retired only once the log has
//! evicted every block that was open at its last use, or those that it still carries do not name it, so a record never outlives its template.

use std::borrow::Cow;

use backtrail_model::Source;
use backtrail_model::record::{Body, HEADER_LEN, Header, LOOSE_VISIT, Record, flag, kind};
use backtrail_model::trail::began_inside;
use backtrail_rules::{Judge, Redactor};
use backtrail_span::{FIXED_LEN, Learner, Template};
use backtrail_wire::link::Piece;

use super::Agent;
use super::plain_spans::{name_if_nothing_is_hidden, template_if_nothing_is_hidden};

/// Longer values are decoded on the way in, which shows whether their span fits in a record.
const LONGEST_COPIED: usize = 1 << 20;

/// One feed's templates, and the pool's number for each.
#[derive(Default)]
pub struct FeedTemplates<'a> {
    pub templates: &'a [Template],
    pub adopted: Vec<u16>,
}

impl FeedTemplates<'_> {
    /// The pool's number for a record's template, if the values can be copied as they are.
    #[inline]
    pub fn adopt(&mut self, pool: &mut Learner, number: u16, values: &[u8]) -> Option<u16> {
        let place =
            usize::from(number).checked_sub(1).filter(|_| (FIXED_LEN..LONGEST_COPIED).contains(&values.len()))?;
        let adopted = self.adopted.get_mut(place)?;
        match *adopted {
            0 => *adopted = pool.adopt(self.templates.get(place)?)?,
            known => pool.touch(known),
        }
        Some(*adopted)
    }
}

/// The span's record as values, if a template fits it. `buffer` only lends its room.
#[inline]
pub fn templated<'a>(
    templates: &mut Learner,
    header: Header,
    span: &[u8],
    buffer: &'a mut Vec<u8>,
) -> Option<&'a [u8]> {
    const VALUES_AT: usize = HEADER_LEN + 2;
    if buffer.len() < VALUES_AT + Learner::room_for(span) {
        buffer.resize(VALUES_AT + Learner::room_for(span), 0);
    }
    let (number, len) =
        templates.encode_into(span, &mut buffer[VALUES_AT..]).filter(|(_, len)| 2 + len <= span.len())?;
    buffer[..HEADER_LEN].copy_from_slice(&header.to_bytes(kind::TEMPLATED, VALUES_AT + len));
    buffer[HEADER_LEN..VALUES_AT].copy_from_slice(&number.to_le_bytes());
    Some(&buffer[..VALUES_AT + len])
}

/// The OTLP of a span's record. `None` for any other record, and for values that a damaged pool has spoilt.
pub fn span_of<'a>(templates: &Learner, body: Body<'a>) -> Option<Cow<'a, [u8]>> {
    match body {
        Body::Span(span) => Some(span.into()),
        Body::Templated { template, values } => {
            let mut span = Vec::new();
            templates.get(template)?.decode(values, &mut span).ok()?;
            Some(span.into())
        }
        _ => None,
    }
}

/// Adds a record of the pool to a piece, as it may leave the host, and returns its [size](Piece::size). A span that
/// redaction changes goes as OTLP, since its template may hold the secret. Returns `None` if the record cannot be read.
/// A record that [`is_plain`](super::plain_spans::is_plain) is not looked at again.
#[inline]
pub fn append_outbound(
    templates: &Learner,
    (judge, redactor): (&Judge, &Redactor),
    (record, bytes): (Record<'_>, &[u8]),
    is_plain: bool,
    piece: &mut Piece,
) -> Option<usize> {
    let start = piece.records.len();
    let Body::Templated { template: number, values } = record.body else {
        if redactor.may_change(&record.body) && !(is_plain && matches!(record.body, Body::Span(_))) {
            append_redacted(redactor, bytes, piece);
        } else {
            piece.records.extend_from_slice(bytes);
        }
        if let Body::Begin { operation, .. } = record.body
            && !redactor.is_empty()
            && let Cow::Owned(name) = judge.bare_name(operation, redactor)
        {
            piece.originals.rename_begin(start, name);
        }
        return Some(piece.records.len() - start);
    };
    let template = templates.get(number).filter(|_| values.len() >= FIXED_LEN)?;
    let is_unchanged = is_plain
        || redactor.is_empty()
        || redactor.changes_only_by_key()
            && template_if_nothing_is_hidden(templates, number, values, redactor).is_some();
    if !is_unchanged {
        let mut unredacted = vec![0; HEADER_LEN];
        template.decode(values, &mut unredacted).ok()?;
        let header = record.header.to_bytes(kind::SPAN, unredacted.len());
        unredacted[..HEADER_LEN].copy_from_slice(&header);
        if append_redacted(redactor, &unredacted, piece) {
            return Some(piece.records.len() - start);
        }
        piece.records.truncate(start);
    }
    piece.records.extend_from_slice(bytes);
    piece.templates.push(template.clone());
    Some(bytes.len() + template.as_bytes().len())
}

/// Whether the record is the span of a counted visit that seems to enter the fleet here, and is a queue's delivery.
#[inline]
pub fn is_delivery(templates: &Learner, judge: &Judge, Record { header, body }: Record<'_>, source: &Source) -> bool {
    const REQUEST: u8 = flag::TOP | flag::ENTRY;
    header.flags & REQUEST == REQUEST
        && header.visit != LOOSE_VISIT
        && !began_inside(header.trace)
        && span_of(templates, body).is_some_and(|span| judge.is_delivery(&source.service, &span))
}

/// Returns whether redaction changed the record.
fn append_redacted(redactor: &Redactor, record: &[u8], piece: &mut Piece) -> bool {
    let start = piece.records.len();
    redactor.records(record, &mut piece.records);
    let is_changed = !redactor.is_empty() && piece.records[start..] != *record;
    if is_changed && record[3] == kind::SPAN {
        piece.originals.keep(start, &record[HEADER_LEN..], redactor);
    }
    is_changed
}

impl Agent {
    /// Returns whether the judge can do without the decoded span.
    pub(super) fn judge_by_name(&mut self, flags: u8, source: u32, template: u16, values: &[u8]) -> bool {
        self.sources.get(source).is_some_and(|held| {
            self.judge.span_by_name(flags, &held.source, |redactor| {
                name_if_nothing_is_hidden(&self.templates, template, values, redactor)
            })
        })
    }

    /// A pin carries old records round the log, and their age must not keep a crowded table from retiring other templates. So
    /// once in a lap their own templates count as used. Returns the time before which the log then has no other records.
    fn touch_carried_templates(&mut self) -> Option<u64> {
        let Self { pool, templates, .. } = self;
        let lap_ms =
            pool.log.whole_since_ms().filter(|&lap_ms| lap_ms > self.carried_read_ms && templates.is_crowded())?;
        self.carried_read_ms = self.now.ms;
        templates.set_time(self.now.ms);
        pool.log.scan(&pool.memory, 0..=lap_ms, |record, _| {
            if let Body::Templated { template, .. } = record.body {
                templates.touch(template);
            }
        });
        Some(lap_ms)
    }

    pub(super) fn retire_templates(&mut self) {
        let unused_before_ms = self.touch_carried_templates().or(self.pool.log.oldest_ms());
        if unused_before_ms.is_some_and(|time_ms| self.templates.retire(time_ms)) {
            // A retired number may go to another template.
            self.adopted.clear();
        }
    }
}
